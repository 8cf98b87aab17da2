//! The owned shards.

pub(super) mod committer;
pub(super) mod damage;
pub(super) mod markers;
pub(super) mod owned;
pub(super) mod recent_reads;
