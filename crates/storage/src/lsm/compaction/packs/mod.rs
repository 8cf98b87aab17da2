//! Packs: objects that hold the records of many short streams, each stream's in a block of its own.
//!
//! Records in a run are written again by every merge, and an object for each short stream would cost too many
//! PUTs. Records in a pack stay where they are, and merges move only their extents. This is the separation of keys
//! and values in WiscKey (Lu and others, 2016).
//!
//! | Step | Where |
//! |---|---|
//! | A compaction chooses the streams, and groups those that will expire together | [`policy`] |
//! | It fills packs, and uploads them before the table that refers to them | [`writer`] |
//! | A later compaction first reads the directories, to find the blocks that are still in use | [`survey`] |
//! | It copies those out of the packs that also have dead blocks, and gives their extents the new places | [`repacking`] |
//! | After its commit, a sweep deletes the packs that no extent refers to | [`crate::pack_sweep`] |
//!
//! So a pack whose streams have all expired is deleted without being read.

mod policy;
mod repacking;
mod survey;
mod writer;

pub use self::policy::PackPolicy;
pub(super) use self::policy::{PackJudge, StreamShape};
pub(super) use self::repacking::Repacking;
pub(super) use self::writer::PackWriter;
