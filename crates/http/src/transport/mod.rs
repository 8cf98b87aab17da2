//! HTTP/1.1 and HTTP/2, plain or in TLS, under [admission control](freshet_admission).
//!
//! A request is admitted on its head alone, and becomes an [`RequestContext`]. Whatever it then holds or
//! does is charged to its tenant. While its tenant is short of processor time or memory, its
//! [`socket`] is not read.

mod body;
mod connection;
mod context;
mod evictable;
mod executor;
mod frame_counter;
mod listener;
mod priority;
mod socket;
mod state;
mod upload;

pub use connection::{ConnectionHandler, RequestHandler};
pub use context::RequestContext;
pub use evictable::EvictableMemory;
pub use executor::ConnectionExecutor;
pub use listener::{serve, serve_one};
pub use priority::SMALL_BODY_BYTES;
pub use upload::{ReceivedBody, Upload};
