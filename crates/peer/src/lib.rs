//! The protocol between nodes.
//!
//! A *link* is a connection from a relay to an owner, which multiplexes any number of requests and
//! delivers them in order. It begins with a [`handshake`], and then carries the messages of [`wire`]
//! in [`packets`]. A [`probe`] uses a connection of its own. The relay dials and the listener
//! accepts; this module knows neither of them.

#![allow(rustdoc::private_intra_doc_links, reason = "only maintainers read these pages")]

pub mod admission;
mod bulk;
mod caller;
pub mod cut_schedule;
pub mod deadline;
pub mod feed_cursor;
pub mod handshake;
mod local_owner;
pub mod outbox;
mod packets;
pub mod probe;
pub mod receiver;
pub mod send_buffer;
pub mod silence;
pub mod waits;
pub mod wal_witness;
pub mod watched_stems;
pub mod wire;
pub mod witness;

pub use caller::{Caller, KeyedUpdates, OwnRelay};
pub use local_owner::LocalOwner;
