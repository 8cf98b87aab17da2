//! What all of a node's feeds share: the table of polls in flight, and the claim on tombstones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{MemoryPermit, Priority, Tenant};
use freshet_core::cluster::Command;
use freshet_core::feed::{
    FeedError, FeedKind, FeedSigner, HistoryStatus, SeenHistory, StreamChange,
};
use freshet_core::stream::{Refusal, Shortage};
use freshet_core::{NodeEpoch, StreamName};
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::{FEED_CHECK_INTERVAL, TOMBSTONE_CLAIM_RETRY_PAUSE};
use freshet_peer::admission::Requester;
use freshet_peer::feed_cursor::FeedResponse;
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;

use super::lags::GroupLags;
use crate::calls::CallTable;

/// The priority of changes that wait for their reader. It leaves room for the responses that they become.
const READ_AHEAD: Priority = Priority::fraction(1, 3).beside_transfers();

/// The outcome of a poll.
pub(super) struct PollOutcome {
    pub owner: NodeEpoch,
    pub serial: u64,
    pub result: Result<(FeedResponse, MemoryPermit), Refusal>,
}

/// The feed that waits for a poll. It has one poll at a time for each owner, which bounds its channel.
pub(super) struct PollWaiter {
    pub owner: NodeEpoch,
    pub tenant: Tenant,
    pub kind: FeedKind,
    pub outcomes: UnboundedSender<PollOutcome>,
}

pub struct FeedClient {
    pub(super) context: Arc<NodeContext>,
    pub(super) calls: Arc<CallTable>,
    /// By the poll's serial.
    pub(super) waiters: Mutex<BTreeMap<u64, PollWaiter>>,
    /// The groups for which a task of this node is writing a snapshot.
    pub(super) snapshotting: Mutex<BTreeSet<StreamName>>,
    pub(super) lags: Mutex<GroupLags>,
    next_tombstone_claim: Mutex<Instant>,
}

impl FeedClient {
    pub fn new(calls: Arc<CallTable>) -> Arc<Self> {
        Arc::new(Self {
            context: calls.context.clone(),
            calls,
            waiters: Mutex::default(),
            snapshotting: Mutex::default(),
            lags: Mutex::default(),
            next_tombstone_claim: Mutex::default(),
        })
    }

    /// The lag of each group whose commits or status this node has served.
    pub fn group_lags(&self) -> Vec<(StreamName, Duration)> {
        self.lags.lock().at(self.context.host.wall())
    }

    pub(super) fn signer<'a>(&self, prefix: &'a str) -> FeedSigner<'a> {
        FeedSigner { seed: self.context.identity.seed, life: self.context.life(), prefix }
    }

    /// Refuses a position from a history that has been discarded. After a full stop, it waits for the recovery that tells.
    pub(super) async fn check_history(
        &self,
        requester: Requester,
        history: &SeenHistory,
    ) -> Result<(), FeedError> {
        let (host, now) = (&self.context.host, self.context.host.now());
        let judged = host.timeout(requester.deadline(now) - now, self.judge_history(history));
        judged.await.ok_or(Refusal::Unavailable)?
    }

    async fn judge_history(&self, history: &SeenHistory) -> Result<(), FeedError> {
        let NodeContext { host, map_watcher, claims, .. } = &*self.context;
        let mut is_map_current = false;
        loop {
            let seen = map_watcher.peek(|map| map.position);
            let is_running = |&owner: &NodeEpoch| self.calls.pool.ready_link(owner).is_some();
            match history.status(&self.context.map(), self.calls.pool.table.own_epoch()) {
                HistoryStatus::BeyondMap if !is_map_current => {
                    // A database that has been rolled back answers too, and knows no more than the map.
                    is_map_current = match map_watcher.current().await {
                        Some((_, incarnation)) => claims.is_held_by(incarnation).await,
                        None => false,
                    };
                    if !is_map_current {
                        host.sleep(FEED_CHECK_INTERVAL).await;
                    }
                }
                HistoryStatus::BeyondMap | HistoryStatus::Discarded => {
                    return Err(FeedError::BadPosition);
                }
                HistoryStatus::KeptIfRunning(owners) if owners.iter().all(is_running) => {
                    return Ok(());
                }
                HistoryStatus::KeptIfRunning(_) => {
                    map_watcher.refresh_soon();
                    let has_changed = map_watcher.wait_for(|map| map.position > seen);
                    host.timeout(FEED_CHECK_INTERVAL, has_changed).await;
                }
            }
        }
    }

    /// Takes an owner's response to the poll with this serial. If the tenant has no memory for it, it is
    /// dropped, and the feed asks again.
    pub fn receive(&self, serial: u64, result: Result<FeedResponse, Refusal>) {
        let Some(PollWaiter { owner, tenant, kind, outcomes }) =
            self.waiters.lock().remove(&serial)
        else {
            return;
        };
        let result = result.and_then(|response| {
            let bytes = response.changes.iter().map(StreamChange::bytes).sum();
            let pool = &self.context.admission.responses;
            // A response without changes needs no room, so a feed can find its start while others are stalled.
            // Nor do hints, which are dealt with at once, and for which all of the node's live views wait.
            let memory = match bytes == 0 || kind == FeedKind::Hints {
                true => Some(pool.charge(tenant, bytes)),
                false => pool.try_take(tenant, bytes, READ_AHEAD),
            };
            Ok((response, memory.ok_or(Refusal::Overloaded(Shortage::Memory))?))
        });
        let _ = outcomes.send(PollOutcome { owner, serial, result });
    }

    /// Has compactions keep tombstones for a reader that leaves now. The claim reaches a little further
    /// than it must, so that it is seldom renewed.
    pub(super) fn claim_tombstones(&self) {
        let NodeContext { host, config, map_watcher, .. } = &*self.context;
        let needed = host.wall() + config.feed_retention;
        if map_watcher.peek(|map| map.keeps_tombstones_until >= needed) {
            return;
        }
        let mut next_claim = self.next_tombstone_claim.lock();
        if host.now() < *next_claim {
            return;
        }
        *next_claim = host.now() + TOMBSTONE_CLAIM_RETRY_PAUSE;
        let command = Command::KeepTombstones { until: needed + config.feed_retention / 64 };
        let context = self.context.clone();
        host.detach(async move { drop(context.metadata.propose(&command).await) });
    }
}
