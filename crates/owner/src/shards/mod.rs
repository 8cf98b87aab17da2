//! The shards that this node epoch owns, and its commits of their manifests to the database.

mod committer;
mod damage;
mod load_meter;
mod markers;
mod owned;
mod recent_reads;
mod shard_set;

pub(super) use committer::Committer;
pub(super) use damage::CompactionStrategy;
pub(super) use markers::Markers;
pub(super) use owned::OwnedShards;
pub(super) use shard_set::{OwnedShard, ShardSet};
