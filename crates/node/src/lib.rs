//! A Freshet node. It plays three parts:
//!
//! - the [`relay`] takes any request, and sees it through to the stream's owner, wherever that is;
//! - the [`owner`] serves the shards of one node epoch, and is replaced when that epoch is sealed;
//! - the [`watch`] looks after the cluster: it beats, seals, recovers, balances and sweeps.
//!
//! Relays reach owners over [`peer`] links.

mod admission;
mod adopt_copy;
mod base;
mod brake;
mod bucket_check;
mod catalog;
mod claims;
mod config;
mod follower;
mod heirs;
mod life;
mod marks;
mod memory;
mod node;
mod owner;
mod peer;
mod pulse;
mod quarantine;
mod relay;
mod streams;
mod stripes;
mod table_hash;
mod verify;
mod watch;

pub use admission::Requester;
pub use adopt_copy::adopt_copy;
pub use base::World;
pub use brake::{Fatal, Mismatch};
pub use config::{Config, Tuning};
pub use node::{Gauges, Node};
pub use peer::wire;
pub use relay::{Series, Tail};
pub use streams::Streams;
pub use verify::{Verification, verify};
