//! The protocol between nodes.
//!
//! A *link* is a connection from a relay to an owner, which multiplexes any number of requests and
//! delivers them in order. It begins with a [`handshake`], and then carries the messages of [`wire`]
//! in [`packets`]. A [`probe`] uses a connection of its own. The relay dials and the listener
//! accepts; this module knows neither of them.

mod bulk;
mod caller;
pub(crate) mod cut_schedule;
pub(crate) mod deadline;
pub(crate) mod feed_cursor;
pub(crate) mod handshake;
mod local_owner;
pub(crate) mod outbox;
mod packets;
pub(crate) mod probe;
pub(crate) mod receiver;
pub(crate) mod send_buffer;
pub(crate) mod silence;
pub(crate) mod wal_witness;
pub mod wire;
pub(crate) mod witness;

pub(crate) use caller::{Caller, KeyedUpdates, OwnRelay};
pub(crate) use local_owner::LocalOwner;
