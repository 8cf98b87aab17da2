//! An owner's commits to the database.
//!
//! It makes one at a time, each a compare-and-swap on its epoch's commit counter. A shard leaves an
//! epoch only by a commit or a seal, so a commit that succeeds was made by the shards' owner.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_core::cluster::{Command, Rings};
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, LogPosition, NodeEpoch};
use freshet_membership::context::NodeContext;
use freshet_membership::fatal::Fatal;
use freshet_meta::{Commit, MetadataSnapshot, Wanted};
use freshet_storage::EpochLiveness;
use freshet_storage::ObjectIdAllocator;
use tokio::sync::{Mutex, MutexGuard, Notify};

pub struct Committer {
    context: Arc<NodeContext>,
    pub epoch: NodeEpoch,
    /// Allocates the IDs of this epoch's objects. Each commit records which IDs are settled.
    pub object_ids: Arc<ObjectIdAllocator>,
    /// The first batch that a recovery must replay. Its mutex is the commit lock.
    trim_point: Mutex<BatchNo>,
    commits: AtomicU64,
    /// The floor of the object IDs, as the last commit recorded it.
    committed_floor: AtomicU64,
    /// The rings of the WAL, as the database last heard of them.
    named_rings: parking_lot::Mutex<Option<Rings>>,
    epoch_ended: Notify,
}

impl Committer {
    pub fn new(
        context: &Arc<NodeContext>,
        epoch: NodeEpoch,
        liveness: Arc<dyn EpochLiveness>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            epoch,
            object_ids: ObjectIdAllocator::new(epoch, context.host.random(), Some(liveness)),
            trim_point: Mutex::default(),
            commits: AtomicU64::new(0),
            committed_floor: AtomicU64::new(0),
            named_rings: parking_lot::Mutex::default(),
            epoch_ended: Notify::new(),
        })
    }

    /// Takes the commit lock. Hold it until the set of shards in memory shows what was committed.
    pub async fn lock(&self) -> CommitGuard<'_> {
        CommitGuard { committer: self, trim_point: self.trim_point.lock().await }
    }

    /// The number of commits that are known to have succeeded.
    pub fn commits(&self) -> u64 {
        self.commits.load(Relaxed)
    }

    /// Commits the floor, if it has moved. A commit records the floor while its own lease is held, so
    /// until another follows, no sweep may delete an upload of that lease which has landed late.
    pub async fn commit_floor(&self) {
        if self.object_ids.floor() > self.committed_floor.load(Relaxed) {
            self.lock().await.commit(Commit::default()).await;
        }
    }

    /// [Names the rings](CommitGuard::name_rings), unless this epoch has done that before.
    pub async fn name_first_ring(&self, current: impl FnOnce() -> Rings) {
        let is_named = self.named_rings.lock().is_some();
        if !is_named {
            self.lock().await.name_rings(current).await;
        }
    }

    /// Reads a snapshot of the metadata in which this epoch is live and has all of its commits.
    /// Ends the epoch if it is sealed, and stops the node if the database has lost commits.
    pub async fn checked_snapshot(&self, wanted: Wanted) -> MetadataSnapshot {
        let commits = self.commits();
        let snapshot = self.context.claims.trusted_snapshot(&wanted).await.0;
        match snapshot.epoch(self.epoch) {
            Some(row) if row.commits < commits => {
                self.context
                    .fatal
                    .stop_node(Fatal::behind("it has lost commits of this node"))
                    .await
            }
            Some(row) if !row.is_sealed() => snapshot,
            _ => self.end_epoch_and_hang().await,
        }
    }

    /// Ends the epoch. This never returns: the caller's task is dropped with the owner's others.
    pub async fn end_epoch_and_hang(&self) -> ! {
        self.epoch_ended.notify_one();
        std::future::pending().await
    }

    /// Waits for a call of [`Self::end_epoch_and_hang`].
    pub async fn epoch_ended(&self) {
        self.epoch_ended.notified().await
    }
}

/// The commit lock, which is the right to make the next commit.
pub struct CommitGuard<'a> {
    committer: &'a Committer,
    pub trim_point: MutexGuard<'a, BatchNo>,
}

impl CommitGuard<'_> {
    /// Commits the `current` rings of the WAL, if one has begun or gone, or if the first keys have been
    /// made. Returns whether it did. This must precede each commit that moves the trim point.
    pub async fn name_rings(&mut self, current: impl FnOnce() -> Rings) -> bool {
        let rings = current();
        let window = BatchNo(self.committer.context.config.tuning.window.into());
        let begun = |rings: &Rings| rings.ready.map(|ready| ready > window);
        let is_alike = |it: &Rings| it.firsts() == rings.firsts() && begun(it) == begun(&rings);
        if self.committer.named_rings.lock().as_ref().is_some_and(is_alike) {
            return false;
        }
        let command = Command::NameRings { node: self.committer.epoch, rings: rings.clone() };
        self.commit(Commit { command: Some(command.to_bytes()), ..Commit::default() }).await;
        *self.committer.named_rings.lock() = Some(rings);
        true
    }

    /// Commits the tables and the command of `change`, with the current trim point. Ends the epoch
    /// if it has been sealed.
    pub async fn commit(&mut self, change: Commit) -> LogPosition {
        let committer = self.committer;
        let commit = Commit {
            node: committer.epoch,
            number: committer.commits() + 1,
            trim: *self.trim_point,
            floor: committer.object_ids.floor(),
            ..change
        };
        let Some(position) = committer.context.metadata.commit(&commit).await else {
            committer.end_epoch_and_hang().await
        };
        let before = committer.commits.swap(commit.number, Relaxed);
        assert_eq!(before + 1, commit.number, "a node must make one commit at a time");
        committer.committed_floor.store(commit.floor, Relaxed);
        position
    }
}
