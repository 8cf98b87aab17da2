//! HTTP/1.1 and HTTP/2, plain or in TLS, under [admission control](freshet_admission). It knows
//! nothing of streams.
//!
//! The [`listener`] accepts a [`connection`], which speaks [`http1`] or [`http2`]. Each [`request`]
//! is admitted or refused by its headers alone. An admitted one gets a [`RequestContext`], through
//! which all the memory and CPU that it uses are charged to its tenant. While that tenant is short
//! of either, the connection's [`socket`] is not read.

mod body;
mod connection;
mod context;
mod dismissal;
mod evictable;
mod executor;
mod frame_counter;
mod frame_filter;
mod gap_wait;
mod http1;
mod http2;
mod listener;
mod live;
mod metering;
mod priority;
mod producer_turn;
mod receive_queue;
mod request;
mod shedding;
mod socket;
mod state;
mod upload;
mod wakeups;

pub use context::RequestContext;
pub use evictable::EvictableMemory;
pub use executor::ConnectionExecutor;
pub use gap_wait::GapWait;
pub use listener::{serve, serve_one};
pub use metering::CountedConnection;
pub use priority::SMALL_BODY_BYTES;
pub use producer_turn::ProducerTurn;
pub use request::{ConnectionHandler, RequestHandler};
pub use shedding::serve_shedding_forever;
pub use upload::{ReceivedBody, Upload};
pub use wakeups::{coalesce_wakeups, only_when_woken};
