//! A node's two HTTP ports: the one that serves streams to clients, and the operator's.
//!
//! `transport` moves bytes within bounds and knows nothing of streams, `door` routes by path, and
//! `streams` turns Durable Streams requests into calls on the node, as `batch` does batch calls.
//! `admin` is the other port, and `auth` says who gets in at either.

mod admin;
mod auth;
mod batch;
mod compression;
mod error;
mod header;
mod notation;
mod offset;
mod openapi;
mod port;
mod records;
mod response;
mod router;
mod streams;
mod timing;
mod transport;

pub use admin::AdminServer;
pub use auth::{
    AllowedHosts, AllowedOrigins, BadHost, BadKeys, BadOrigin, BadScope, Grant, Keyring, Scope,
    TokenClaims,
};
pub use port::Port;
pub use router::{serve, serve_one};
pub use transport::ConnectionExecutor;
