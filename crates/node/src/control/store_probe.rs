//! Probes the store, to tell a node that is cut off from it from a store that is slow for all.
//!
//! A probe is an empty PUT from the control pool, so it gets through when the node is short of CPU or
//! the store of bandwidth. A node probes in two cases. If its own requests go unanswered, it reports
//! itself as stalled only once the probes fail too. If another node reports a stall, this node seals
//! it only once its own probes have shown that the store works.
//!
//! If several WALs lag, the store may be short of bandwidth. A few nodes then upload large probes too.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Heartbeats;
use freshet_core::timing::{STORE_STALL_TIMEOUT, late_after};
use freshet_host::Instant;
use futures::future::join;
use parking_lot::Mutex;

use crate::context::NodeContext;
use crate::owner::Owner;
use crate::timing::control::{
    BANDWIDTH_PROBE_INTERVAL, PROBE_STORE_AFTER_OWN_SILENCE, PROBE_STORE_AFTER_PEER_STALL_FOR,
    STORE_PROBE_INTERVAL, STORE_PROBE_TIMEOUT,
};

/// How many nodes upload large probes, which add to the load of a store that may be short already.
const BANDWIDTH_PROBERS: usize = 2;

pub(super) struct StoreProbe {
    context: Arc<NodeContext>,
    owner: Arc<Owner>,
    /// Since when every probe has succeeded. `None` while the node has no reason to probe.
    healthy_since: Mutex<Option<Instant>>,
    /// The unbroken series of probes that have succeeded, even if slowly.
    answered_probes: ProbeSeries,
    /// When the heartbeats were last read, if they showed a node that may be stalled.
    stall_seen_at: Mutex<Option<Instant>>,
    /// The same, if they showed that this node should probe the store's bandwidth.
    lags_seen_at: Mutex<Option<Instant>>,
    large_probes: ProbeSeries,
}

/// The time that an unbroken series of successful probes covers.
#[derive(Default)]
struct ProbeSeries(Mutex<Option<(Instant, Instant)>>);

impl ProbeSeries {
    /// Extends the series by the time of a success, or ends it.
    fn note(&self, success: Option<Range<Instant>>) {
        let mut series = self.0.lock();
        *series = success.map(|it| (series.map_or(it.start, |(first, _)| first), it.end));
    }

    fn duration(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |(first, last)| last - first)
    }
}

impl StoreProbe {
    pub fn new(context: Arc<NodeContext>, owner: Arc<Owner>) -> Self {
        Self {
            context,
            owner,
            healthy_since: Mutex::default(),
            stall_seen_at: Mutex::default(),
            lags_seen_at: Mutex::default(),
            answered_probes: ProbeSeries::default(),
            large_probes: ProbeSeries::default(),
        }
    }

    pub fn note_heartbeats(&self, heartbeats: &Heartbeats) {
        let has_stall = heartbeats.values().any(|heartbeat| heartbeat.report.may_be_stalled());
        *self.stall_seen_at.lock() = has_stall.then_some(self.context.host.now());
        let must_probe = has_stall && self.is_bandwidth_prober(heartbeats);
        *self.lags_seen_at.lock() = must_probe.then_some(self.context.host.now());
    }

    /// Whether several WALs lag, and this node is among the oldest healthy ones.
    fn is_bandwidth_prober(&self, heartbeats: &Heartbeats) -> bool {
        let lagging = heartbeats.values().filter(|it| it.report.is_lagging()).count();
        let late_after = late_after(heartbeats.len());
        let healthy = heartbeats
            .iter()
            .filter(|(_, it)| it.lateness() < late_after && !it.report.is_lagging());
        lagging > 1 && healthy.take(BANDWIDTH_PROBERS).any(|(&node, _)| node == self.owner.epoch)
    }

    /// For how long the store has taken every large probe promptly.
    pub fn has_bandwidth_for(&self) -> Duration {
        self.large_probes.duration()
    }

    /// For how long the store has answered every probe, and kept up with this node's own WAL.
    pub fn healthy_for(&self, now: Instant) -> Duration {
        self.healthy_since.lock().map_or(Duration::ZERO, |since| now - since)
    }

    /// The same, with more time for each probe and for the WAL.
    pub fn answering_for(&self) -> Duration {
        self.answered_probes.duration()
    }

    pub async fn run_forever(self: Arc<Self>) -> ! {
        join(self.probe_forever(), self.probe_bandwidth_forever()).await.0
    }

    async fn probe_bandwidth_forever(&self) -> ! {
        let host = &self.context.host;
        loop {
            let is_recent = |at| host.now() - at < PROBE_STORE_AFTER_PEER_STALL_FOR;
            let must_probe = self.lags_seen_at.lock().is_some_and(is_recent);
            let probe = self.owner.wal.buckets.until_bandwidth_probed();
            let is_prompt = must_probe && host.timeout(STORE_PROBE_TIMEOUT, probe).await.is_some();
            self.large_probes.note(is_prompt.then(|| host.now()..host.now()));
            host.sleep(BANDWIDTH_PROBE_INTERVAL).await;
        }
    }

    async fn probe_forever(&self) -> ! {
        let host = &self.context.host;
        loop {
            let is_recent = |at| host.now() - at < PROBE_STORE_AFTER_PEER_STALL_FOR;
            let must_probe = self.stall_seen_at.lock().is_some_and(is_recent)
                || self.owner.store_silence() > PROBE_STORE_AFTER_OWN_SILENCE;
            if must_probe {
                self.probe().await;
            } else {
                self.note_health(false);
                self.answered_probes.note(None);
            }
            host.sleep(STORE_PROBE_INTERVAL).await;
        }
    }

    async fn probe(&self) {
        let NodeContext { host, bucket, .. } = &*self.context;
        let wal = &self.owner.wal;
        let sent = host.now();
        let mut probes = pin!(join(bucket.probe(), wal.buckets.until_probed()));
        let mut answer = host.timeout(STORE_PROBE_TIMEOUT, &mut probes).await;
        self.note_health(answer == Some((true, ())) && wal.step_lag() < STORE_PROBE_TIMEOUT);
        // A node that is probing for its own silence sends another instead, in case this one is lost.
        if answer.is_none()
            && self.owner.store_silence() < STORE_PROBE_TIMEOUT + PROBE_STORE_AFTER_OWN_SILENCE
        {
            answer = host.timeout(STORE_STALL_TIMEOUT - STORE_PROBE_TIMEOUT, probes).await;
        }
        let is_answered = answer == Some((true, ())) && wal.step_lag() < STORE_STALL_TIMEOUT;
        self.answered_probes.note(is_answered.then(|| sent..host.now()));
    }

    fn note_health(&self, is_healthy: bool) {
        let mut since = self.healthy_since.lock();
        *since = is_healthy.then(|| since.unwrap_or(self.context.host.now()));
    }
}
