//! HTTP/1.1 and HTTP/2, plain or in TLS, under [admission control](freshet_admission).
//!
//! A request is admitted on its head alone, and becomes an [`Exchange`]. Whatever it then holds or
//! does is charged to its tenant. While its tenant is short of processor time or memory, its
//! [`socket`] is not read.

mod connection;
mod content;
mod exchange;
mod frames;
mod holding;
mod line;
mod listener;
mod priority;
mod socket;
mod turns;
mod upload;

pub use connection::{Handler, Session};
pub use content::Content;
pub use exchange::Exchange;
pub use holding::Holding;
pub use listener::{serve, serve_one};
pub use priority::SMALL_BYTES;
pub use turns::ConnectionExecutor;
pub use upload::{Received, Upload};
