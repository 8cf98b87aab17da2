//! Links between a relay and an owner. Each carries any number of requests at once, in order.

mod caller;
pub(crate) mod handshake;
pub(crate) mod pipe;
pub(crate) mod probe;
pub mod wire;

pub(crate) use caller::Caller;
