//! Refusing shards that this epoch has been assigned and cannot serve, so that another node gets them.
//!
//! A shard that was never opened has no entries here, so it is released without a checkpoint. The
//! epoch's heartbeats then ask for no more shards, until the cause is gone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use freshet_core::cluster::{Command, NewOwner, Shard};
use freshet_core::codec::Versioned;
use freshet_core::timing::late_after;
use freshet_membership::context::NodeContext;
use freshet_membership::new_owners;
use freshet_membership::timing::owner::ADOPTION_PATIENCE;
use freshet_meta::Commit;
use freshet_storage::keys;
use futures::future::{join, maybe_done};
use tokio::sync::Notify;

use super::handoff::Handoff;
use crate::serve::StreamServer;
use crate::shards::Committer;
use crate::wal::WalBuffer;

pub struct ShardRefuser {
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    committer: Arc<Committer>,
    server: Arc<StreamServer>,
    handoff: Arc<Handoff>,
    /// How many adoptions are waiting for a marker whose upload keeps failing.
    hung_markers: AtomicU32,
    /// How many adoptions in a row have been given up for a request that kept failing. Each doubles the patience, or shards
    /// would go round for ever on a store that is slow for every node.
    given_up: AtomicU32,
    wal_lost: Notify,
}

impl ShardRefuser {
    pub fn new(
        context: &Arc<NodeContext>,
        wal: &Arc<WalBuffer>,
        committer: &Arc<Committer>,
        server: &Arc<StreamServer>,
        handoff: &Arc<Handoff>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            wal: wal.clone(),
            committer: committer.clone(),
            server: server.clone(),
            handoff: handoff.clone(),
            hung_markers: AtomicU32::new(0),
            given_up: AtomicU32::new(0),
            wal_lost: Notify::new(),
        })
    }

    /// Whether the epoch should be given no shards.
    pub fn is_refusing(&self) -> bool {
        self.hung_markers.load(Relaxed) > 0 || self.wal.buckets.has_lost_majority()
    }

    /// Releases the shards if too many of the WAL's log buckets have been emptied, which a node that
    /// writes nothing does not notice. Returns whether it did.
    pub(super) async fn refuse_if_wal_is_lost(&self, shards: &[Shard]) -> bool {
        if self.wal.buckets.is_majority_intact().await {
            return false;
        }
        self.wal_lost.notify_one();
        self.release(shards, Vec::new()).await;
        true
    }

    /// Ends the epoch of a standby that has found its WAL lost while making keys. Its heartbeats ask for
    /// no shards from then on, so no adoption would come to end it.
    pub(super) fn retire_if_wal_is_lost(&self) {
        if self.wal.buckets.has_lost_majority() {
            self.wal_lost.notify_one();
        }
    }

    /// Returns, and so ends the epoch, once its WAL is known to be lost and its shards have left. The
    /// next epoch has new cookies. An epoch that ended with shards would have them stopped.
    pub async fn until_retired(self: Arc<Self>) {
        let NodeContext { host, map_watcher, .. } = &*self.context;
        let node = self.committer.epoch;
        self.wal_lost.notified().await;
        tracing::warn!("this node's log buckets have been emptied; giving up its shards");
        self.handoff.drain();
        // An assignment that was decided on an older heartbeat may still be on its way.
        host.sleep(late_after(self.context.map().members.len())).await;
        map_watcher.wait_for(|map| map.shards_of(node).next().is_none()).await;
    }

    /// Waits for the `marker` of an adoption, and for the `replay` of its WALs. Returns `None` if a request of either
    /// kept failing, so that the shards have meanwhile been released to other nodes. A replay is kept while it gets
    /// any answers: the next owner would have to begin again, on the same slow store.
    pub(super) async fn refuse_if_hung<M, R>(
        &self,
        shards: &[Shard],
        marker: impl Future<Output = M>,
        replay: impl Future<Output = R>,
    ) -> Option<(M, R)> {
        let NodeContext { host, bucket, log_stores, recovery_budget, .. } = &*self.context;
        let (mut marker, mut replay) = (Box::pin(maybe_done(marker)), Box::pin(maybe_done(replay)));
        let patience = ADOPTION_PATIENCE.doubled(self.given_up.load(Relaxed));
        let mut answers = recovery_budget.answers();
        while host.timeout(patience, join(&mut marker, &mut replay)).await.is_none() {
            let mut failing = Vec::new();
            if marker.as_mut().output_mut().is_none() {
                failing
                    .extend([keys::MARKERS, keys::RECEIPTS].map(|it| bucket.longest_failing(it)));
            }
            let is_stuck = std::mem::replace(&mut answers, recovery_budget.answers()) == answers;
            if replay.as_mut().output_mut().is_none() && is_stuck {
                let wals = shards[0].deferred.iter().map(|log| log.wal.node);
                // The copy of a WAL's last batches lies among its progress reports.
                let wals = wals.flat_map(|it| [keys::log_prefix(it), keys::progress_prefix(it)]);
                failing.extend(wals.map(|prefix| log_stores.longest_failing(&prefix)));
            }
            if let Some(reason) = failing.into_iter().flatten().next()
                && let Some(new_owners) = self.other_owners(shards).await
            {
                tracing::warn!(reason, "an adoption hangs; releasing its shards to other nodes");
                drop(replay);
                self.given_up.fetch_add(1, Relaxed);
                self.hung_markers.fetch_add(1, Relaxed);
                self.release(shards, new_owners).await;
                marker.await;
                self.hung_markers.fetch_sub(1, Relaxed);
                return None;
            }
        }
        self.given_up.store(0, Relaxed);
        marker.as_mut().take_output().zip(replay.as_mut().take_output())
    }

    /// `None` if no other node is fit to take the shards.
    async fn other_owners(&self, shards: &[Shard]) -> Option<Vec<NewOwner>> {
        let heartbeats = self.context.metadata.read_heartbeats().await.ok()?;
        let mut chosen = new_owners::choose(&self.context, self.committer.epoch, &heartbeats);
        chosen.retain(|to| shards.iter().any(|shard| shard.id() == to.shard));
        let first = chosen.first()?.node;
        // Each new owner would read their WALs again.
        if !shards[0].deferred.is_empty() {
            chosen.iter_mut().for_each(|to| to.node = first);
        }
        Some(chosen)
    }

    async fn release(&self, shards: &[Shard], new_owners: Vec<NewOwner>) {
        let ids = shards.iter().map(Shard::id).collect();
        let command = Command::Release { node: self.committer.epoch, shards: ids, new_owners };
        let commit = Commit { command: Some(command.to_bytes()), ..Commit::default() };
        let position = self.committer.lock().await.commit(commit).await;
        self.context.map_watcher.reach(position).await;
        // This also dispatches the calls that wait for the shards, to be sent elsewhere.
        self.server.change_shards(|set| {
            set.arriving.retain(|manifest| shards.iter().all(|it| it.range != manifest.range));
        });
    }
}
