//! Probes the store, to tell a node that is cut off from it from a store that is slow for all.
//!
//! A probe is an empty PUT from the control pool, so it gets through when the node is short of CPU or
//! the store of bandwidth. A node probes in two cases. If its own requests go unanswered, it reports
//! itself as stalled only once the probes fail too. If another node reports a stall, this node seals
//! it only once its own probes have shown that the store works.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Heartbeats;
use freshet_host::Instant;
use futures::future::join;
use parking_lot::Mutex;

use crate::context::NodeContext;
use crate::owner::Owner;
use crate::timing::control::{
    PROBE_STORE_AFTER_OWN_SILENCE, PROBE_STORE_AFTER_PEER_STALL_FOR, STORE_PROBE_INTERVAL,
    STORE_PROBE_TIMEOUT,
};

pub(super) struct StoreProbe {
    context: Arc<NodeContext>,
    owner: Arc<Owner>,
    /// Since when every probe has succeeded. `None` while the node has no reason to probe.
    healthy_since: Mutex<Option<Instant>>,
    /// When the heartbeats were last read, if they showed a node that may be stalled.
    stall_seen_at: Mutex<Option<Instant>>,
}

impl StoreProbe {
    pub fn new(context: Arc<NodeContext>, owner: Arc<Owner>) -> Self {
        Self { context, owner, healthy_since: Mutex::default(), stall_seen_at: Mutex::default() }
    }

    pub fn note_heartbeats(&self, heartbeats: &Heartbeats) {
        let has_stall = heartbeats.values().any(|heartbeat| heartbeat.report.may_be_stalled());
        *self.stall_seen_at.lock() = has_stall.then_some(self.context.host.now());
    }

    /// For how long the store has answered every probe, and kept up with this node's own WAL.
    pub fn healthy_for(&self, now: Instant) -> Duration {
        self.healthy_since.lock().map_or(Duration::ZERO, |since| now - since)
    }

    pub async fn run_forever(self: Arc<Self>) -> ! {
        let NodeContext { host, bucket, .. } = &*self.context;
        loop {
            let is_recent = |at| host.now() - at < PROBE_STORE_AFTER_PEER_STALL_FOR;
            let must_probe = self.stall_seen_at.lock().is_some_and(is_recent)
                || self.owner.store_silence() > PROBE_STORE_AFTER_OWN_SILENCE;
            let probes = join(bucket.probe(), self.owner.wal.buckets.until_probed());
            let is_healthy = must_probe
                && host.timeout(STORE_PROBE_TIMEOUT, probes).await == Some((true, ()))
                && self.owner.wal.lag() < STORE_PROBE_TIMEOUT;
            {
                let mut since = self.healthy_since.lock();
                *since = is_healthy.then(|| since.unwrap_or(host.now()));
            }
            host.sleep(STORE_PROBE_INTERVAL).await;
        }
    }
}
