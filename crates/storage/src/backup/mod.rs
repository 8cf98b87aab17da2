//! Backups: copies of a cluster's state in another bucket, taken by only reading the cluster's.
//!
//! A [`Backup`] is a manifest for each shard, and the objects that those need. Objects never change
//! and keep their keys, so backups share them, as RocksDB's share their SST files. A backup has no
//! WAL: what was only there is written out as a checkpoint.
//!
//! Nothing holds the cluster's objects for a backup. So [`take`] starts from the same
//! [roots](crate::markers::Roots) as a rebuild, and begins a shard again, from its new root, whenever
//! garbage collection has got to an object first.

mod ancestry;
mod carried_logs;
mod copier;
mod cut;
mod cut_note;
mod deletions;
mod eras;
mod erasures;
mod error;
mod forks;
mod hold;
mod inherited;
mod left_out;
mod original;
mod progress;
mod prune;
mod reader;
mod restore;
mod restored_copies;
mod rounds;
mod shard;
mod spool;
mod store;
mod succession;

pub use ancestry::Ancestry;
pub use cut::check_wals;
pub use cut_note::CutNote;
pub use eras::reserve_era;
pub use erasures::{ErasedStreams, KnownErasures};
pub use error::BackupError;
pub use hold::BackupHold;
pub use left_out::LeftOut;
pub use progress::{BackupProgress, CopyCounts};
pub use prune::{PruneNote, Pruned, prune};
pub use reader::{BackupReader, DamagedBackups, SavedStream};
pub use restore::{fill_bucket, verify};
pub use rounds::{BackupSource, take};
pub use shard::EarlierCopies;
pub use spool::{Spool, SpoolError, SpooledCopy, SpooledOp};
pub use store::{Backup, BackupStore, SourceIdentity};
pub use succession::{RestorePurpose, Succession};
