//! Links between a relay and an owner. Each carries any number of requests at once, in order.

mod dial;
mod handshake;
mod link;
mod links;
mod listen;
mod pipe;
mod probe;
pub mod wire;

pub(crate) use link::{Caller, Link};
pub(crate) use links::Links;
pub(crate) use listen::listen;
