//! The progress of a *purge*, which removes all deleted records from the bucket now, and confirms it.
//!
//! Left alone, deleted records leave within `--reclaim-within`, and nothing says when. A purge goes
//! through three [stages](PurgeStage). Its progress is in the cluster map, so every node can report it
//! and no failover loses it. It rests on no clock.

use serde::{Deserialize, Serialize};

use super::shard::Shard;
use super::shards_done::ShardsDone;
use crate::{HashRange, LogPosition, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purges {
    /// The latest purge to have completed. It has done the work of all earlier requests too.
    pub completed: Option<PurgeRequest>,
    pub running: Option<Purge>,
    /// The latest request that came while a purge was running, which may have passed its records.
    pub queued: Option<PurgeRequest>,
}

/// A request to purge all that was deleted before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeRequest {
    /// The position of its command.
    pub id: LogPosition,
    /// Only for people to read.
    pub at: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub request: PurgeRequest,
    pub stage: PurgeStage,
    /// The shards that have done this stage.
    done: ShardsDone,
}

/// Each stage begins when all shards have done the one before. Shards share checkpoint objects, so a
/// shard that was compacted early could otherwise come to keep another's deleted records in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PurgeStage {
    /// Each owner drops the references of deleted forks, and waits until the deletions are in committed runs.
    Checkpoint,
    /// Each owner compacts the deleted records away, and deletes its unreferenced stream objects.
    Compaction,
    /// The coordinator sweeps, until the WAL objects and unreferenced runs that it first saw are gone.
    Sweep,
    /// The sweep is over, but the bucket keeps old versions of deleted objects. The coordinator reports
    /// this stage when it begins, and `Sweep` once they are gone.
    OldVersions,
}

impl Purge {
    fn new(request: PurgeRequest, stage: PurgeStage) -> Self {
        Self { request, stage, done: ShardsDone::default() }
    }

    /// Whether the purge waits for the owner of this shard.
    pub fn awaits(&self, shard: &Shard) -> bool {
        matches!(self.stage, PurgeStage::Checkpoint | PurgeStage::Compaction)
            && !self.done.contains(shard)
    }
}

impl Purges {
    /// Whether a purge waits for any work of the nodes.
    pub fn is_deleting(&self) -> bool {
        self.running.as_ref().is_some_and(|purge| purge.stage != PurgeStage::OldVersions)
    }

    /// The position of the latest request, whether or not its purge has begun or ended.
    pub fn latest_request(&self) -> Option<LogPosition> {
        let running = self.running.as_ref().map(|purge| purge.request);
        self.queued.or(running).or(self.completed).map(|request| request.id)
    }

    pub(super) fn request(&mut self, request: PurgeRequest) {
        // Old versions may stay for days, which must not keep a later purge from deleting.
        match self.is_deleting() {
            true => self.queued = Some(request),
            false => self.running = Some(Purge::new(request, PurgeStage::Checkpoint)),
        }
    }

    /// Records that the shards with these `ranges` have done a stage, of all the cluster's `shards`.
    pub(super) fn advance(
        &mut self,
        id: LogPosition,
        stage: PurgeStage,
        ranges: &[HashRange],
        shards: &[Shard],
    ) {
        let is_meant = |purge: &&mut Purge| {
            let has_waited = purge.stage == PurgeStage::OldVersions && stage == PurgeStage::Sweep;
            let must_wait = purge.stage == PurgeStage::Sweep && stage == PurgeStage::OldVersions;
            purge.request.id == id && (purge.stage == stage || has_waited || must_wait)
        };
        let Some(purge) = self.running.as_mut().filter(is_meant) else { return };
        purge.done.extend(ranges);
        if shards.iter().any(|shard| purge.awaits(shard)) {
            return;
        }
        match stage {
            PurgeStage::Checkpoint => *purge = Purge::new(purge.request, PurgeStage::Compaction),
            PurgeStage::Compaction => *purge = Purge::new(purge.request, PurgeStage::Sweep),
            PurgeStage::OldVersions => {
                *purge = Purge::new(purge.request, stage);
                self.queued.take().into_iter().for_each(|queued| self.request(queued));
            }
            PurgeStage::Sweep => {
                self.completed = Some(purge.request);
                self.running = self.queued.take().map(|it| Purge::new(it, PurgeStage::Checkpoint));
            }
        }
    }
}
