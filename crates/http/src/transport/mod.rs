//! HTTP/1.1 and HTTP/2, plain or in TLS, under [admission control](freshet_admission). It knows
//! nothing of streams.
//!
//! The [`listener`] accepts a [`connection`], which admits or refuses each request by its headers
//! alone. An admitted request gets a [`RequestContext`], through which all the memory and CPU that
//! it uses are charged to its tenant. While that tenant is short of either, the connection's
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
