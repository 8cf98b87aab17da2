//! Clients that reach the cluster through any node, and keep a transcript.

mod calls;
mod extensions;
mod feeds;
mod listing;
mod occasional;
mod records;
mod stream;
mod timestamps;
mod transcript;
mod views;
mod workload;

pub use calls::Clients;
pub use feeds::FeedReader;
pub use stream::Stream;
pub use transcript::micros;
pub use views::ViewClients;
pub use workload::Workload;
