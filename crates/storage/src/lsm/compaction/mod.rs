//! Compaction: several runs of a shard become one. Long streams get objects of their own, and short ones share packs.

mod damage;
mod due;
mod gathering;
mod ordinary;
mod output;
mod packs;
mod portion;
mod purge;
mod salvage;
mod spill;
mod spill_policy;
mod tiers;

use std::sync::Arc;
use std::time::Duration;

use freshet_core::{HashRange, HashSeed, Timestamp};

pub use self::due::{DuePage, DueScan};
pub use self::packs::PackPolicy;
pub use self::purge::{PurgeGoal, may_have_costly_fork_refs, may_have_kept_streams};
pub use self::spill_policy::SpillPolicy;
pub use self::tiers::{DueCompaction, Tiers};
use crate::lsm::{Run, RunReader, Table, TableSizes};
use crate::{ObjectIdLease, ReadError};

pub struct Compaction {
    pub run_reader: Arc<RunReader>,
    pub lease: Arc<ObjectIdLease>,
    pub seed: HashSeed,
    pub sizes: TableSizes,
    pub spill: SpillPolicy,
    pub range: HashRange,
    /// Neighbours in the manifest, oldest first.
    pub inputs: Vec<Run>,
    /// The first input is the shard's oldest run, so the compaction sees every stream whole.
    pub from_oldest: bool,
    /// How long a tombstone is kept for the change feed, although it hides nothing any more.
    pub tombstone_retention: Option<Duration>,
    /// How long a tombstone is kept otherwise. Once it is dropped, every free name of the shard counts as deleted at
    /// its time, which refuses the creations that were looked up before that.
    pub tombstone_grace: Duration,
    /// The keys that were used before this time are left out.
    pub keys_expired_before: Timestamp,
}

#[derive(Default)]
pub struct CompactionOutput {
    pub tables: Vec<Table>,
    /// Every object that was written: to be deleted if the compaction is abandoned.
    pub created: Vec<String>,
    /// Stream objects that the output no longer refers to: to be deleted once it is committed.
    pub retired: Vec<String>,
    /// Whether there may be more such objects, which a sweep must find.
    pub needs_sweep: bool,
    /// Whether the inputs had packs that the output may have let go of, for a sweep to find.
    pub frees_packs: bool,
    /// Whether a [`DueScan`] of the tables would find anything.
    pub has_due: bool,
    /// Why some stream object or pack that was due to be rewritten was left as it is.
    pub damage: Option<ReadError>,
}
