//! Probes the store, to tell a node that is cut off from it from a store that is slow for all.
//!
//! A probe is an empty PUT and two GETs from the control pool, so it gets through when the node is short
//! of CPU or the store of bandwidth. A node probes in three cases. If its own requests go unanswered, it
//! reports itself as stalled only once the probes fail too. If another node reports a stall, this node
//! seals it only once its own probes have shown that the store works. And if it is losing contact with every
//! owner, its report must show whether it could take their shards.
//!
//! If several WALs lag, the store may be short of bandwidth. A few nodes then upload large probes too.
//! The same nodes [read the keys](StuckWalProbe) of a WAL that is stuck.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::cluster::Heartbeats;
use freshet_core::timing::{STORE_STALL_TIMEOUT, late_after};
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::{
    BANDWIDTH_PROBE_INTERVAL, DISTRUST_KEYS_AFTER_OWN_LAG_FOR, PROBE_STORE_AFTER_OWN_SILENCE,
    PROBE_STORE_AFTER_PEER_STALL_FOR, SLOW_STORE_PROBE_TIMEOUT, STORE_PROBE_INTERVAL,
    STORE_PROBE_TIMEOUT, WRITER_READ_PROBE_INTERVAL,
};
use freshet_owner::Owner;
use freshet_relay::Relay;
use futures::future::{join, join_all, join4, join5};
use parking_lot::Mutex;

use super::stuck_wal_probe::StuckWalProbe;

/// How many nodes send large or many probes, which add to the load of a store that may be short already.
const COSTLY_PROBERS: usize = 2;
/// How many more probes a node sends at once, just before it would report a stall.
const WIDE_PROBES: usize = 3;

pub(super) struct StoreProbe {
    context: Arc<NodeContext>,
    owner: Arc<Owner>,
    relay: Arc<Relay>,
    /// Since when every probe has succeeded. `None` while the node has no reason to probe.
    healthy_since: Mutex<Option<Instant>>,
    /// The unbroken series of probes that have succeeded, even if slowly.
    answered_probes: ProbeSeries,
    /// When the heartbeats were last read, if they showed a node that may be stalled.
    stall_seen_at: Mutex<Option<Instant>>,
    /// The same, if they showed that this node should probe the store's bandwidth.
    lags_seen_at: Mutex<Option<Instant>>,
    large_probes: ProbeSeries,
    /// Whether every writer that reports a stall is stuck in its WAL, and so has lost more than the runs. The probes
    /// then read no run, since the runs may be slow for all nodes while the rest of the store is well.
    leaves_out_runs: AtomicBool,
    pub stuck_wal: StuckWalProbe,
}

/// The time that an unbroken series of successful probes covers, and the highest latency in it.
#[derive(Default)]
struct ProbeSeries(Mutex<Option<(Range<Instant>, Duration)>>);

impl ProbeSeries {
    /// Extends the series by the time of a success, or ends it. A new one begins once the store has
    /// become much quicker, or the latency of an outage would count for as long as the series lasts.
    fn note(&self, success: Option<Range<Instant>>, latency: Duration) {
        let mut series = self.0.lock();
        let is_alike = |(_, highest): &(_, _)| *highest < latency.max(STORE_STALL_TIMEOUT) * 2;
        let earlier = series.take().filter(is_alike);
        *series = success.map(|span| match earlier {
            Some((earlier, highest)) => (earlier.start..span.end, highest.max(latency)),
            None => (span, latency),
        });
    }

    fn duration(&self) -> Duration {
        self.0.lock().as_ref().map_or(Duration::ZERO, |(span, _)| span.end - span.start)
    }

    /// The probe that is still under way counts too, or the series would vouch for a store that is down.
    fn latency(&self, now: Instant) -> Duration {
        let series = self.0.lock();
        series.as_ref().map_or(Duration::ZERO, |(span, highest)| (now - span.end).max(*highest))
    }
}

impl StoreProbe {
    pub fn new(context: Arc<NodeContext>, owner: Arc<Owner>, relay: Arc<Relay>) -> Self {
        Self {
            stuck_wal: StuckWalProbe::new(context.clone()),
            context,
            owner,
            relay,
            healthy_since: Mutex::default(),
            stall_seen_at: Mutex::default(),
            lags_seen_at: Mutex::default(),
            answered_probes: ProbeSeries::default(),
            large_probes: ProbeSeries::default(),
            leaves_out_runs: AtomicBool::new(false),
        }
    }

    pub fn note_heartbeats(&self, heartbeats: &Heartbeats) {
        let has_stall = heartbeats.values().any(|heartbeat| heartbeat.report.may_be_stalled());
        *self.stall_seen_at.lock() = has_stall.then_some(self.context.host.now());
        let reports = heartbeats.values().map(|heartbeat| &heartbeat.report);
        let mut stalled =
            reports.filter(|it| it.may_be_stalled() && !it.loads.is_empty()).peekable();
        let are_all_stuck =
            stalled.peek().is_some() && stalled.all(|it| it.log_lag * 2 >= it.stalled);
        self.leaves_out_runs.store(are_all_stuck, Relaxed);
        let is_prober = has_stall && self.is_costly_prober(heartbeats);
        let lagging = heartbeats.values().filter(|it| it.report.is_lagging()).count();
        *self.lags_seen_at.lock() = (is_prober && lagging > 1).then_some(self.context.host.now());
        if heartbeats.get(&self.owner.epoch).is_some_and(|own| own.report.is_lagging()) {
            self.stuck_wal.distrust_for(DISTRUST_KEYS_AFTER_OWN_LAG_FOR);
        }
        self.stuck_wal.choose_wal(is_prober.then_some(heartbeats));
    }

    /// Whether this node is among the oldest healthy ones.
    fn is_costly_prober(&self, heartbeats: &Heartbeats) -> bool {
        let late_after = late_after(heartbeats.len());
        let healthy = heartbeats.iter().filter(|(_, it)| {
            it.lateness() < late_after
                && !it.report.is_lagging()
                && it.report.stalled < STORE_STALL_TIMEOUT
        });
        healthy.take(COSTLY_PROBERS).any(|(&node, _)| node == self.owner.epoch)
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

    /// The longest that a probe, or a step of the WAL, has taken in that time or since.
    pub fn latency(&self, now: Instant) -> Duration {
        self.answered_probes.latency(now)
    }

    pub async fn run_forever(self: Arc<Self>) -> ! {
        let bandwidth = self.probe_bandwidth_forever();
        let reads = join(self.probe_reads_while_writing(), self.probe_widely_before_a_stall());
        let keys = self.stuck_wal.run_forever();
        join5(self.probe_forever(), self.probe_patiently_forever(), bandwidth, reads, keys).await.0
    }

    /// An append needs no GET, so a writer whose GETs hang might not notice until its next checkpoint.
    async fn probe_reads_while_writing(&self) -> ! {
        let NodeContext { host, bucket, .. } = &*self.context;
        let mut written = self.owner.wal.written();
        loop {
            if std::mem::replace(&mut written, self.owner.wal.written()) < written {
                let interval = host.sleep(WRITER_READ_PROBE_INTERVAL);
                host.timeout(SLOW_STORE_PROBE_TIMEOUT, bucket.probe_reads()).await;
                interval.await;
            } else {
                host.sleep(STORE_PROBE_INTERVAL).await;
            }
        }
    }

    /// If the store leaves some keys hanging, a quiet node's few requests can all hang by chance.
    async fn probe_widely_before_a_stall(&self) -> ! {
        loop {
            if (STORE_PROBE_TIMEOUT..STORE_STALL_TIMEOUT).contains(&self.owner.store_silence()) {
                join_all([(); WIDE_PROBES].map(|()| self.probe_within(STORE_PROBE_TIMEOUT))).await;
            }
            let until_due = STORE_PROBE_TIMEOUT.saturating_sub(self.owner.store_silence());
            self.context.host.sleep(until_due.max(STORE_PROBE_INTERVAL)).await;
        }
    }

    async fn probe_bandwidth_forever(&self) -> ! {
        let host = &self.context.host;
        loop {
            let is_recent = |at| host.now() - at < PROBE_STORE_AFTER_PEER_STALL_FOR;
            let must_probe = self.lags_seen_at.lock().is_some_and(is_recent);
            let probe = self.owner.wal.buckets.until_bandwidth_probed();
            let is_prompt = must_probe && host.timeout(STORE_PROBE_TIMEOUT, probe).await.is_some();
            self.large_probes.note(is_prompt.then(|| host.now()..host.now()), Duration::ZERO);
            host.sleep(BANDWIDTH_PROBE_INTERVAL).await;
        }
    }

    fn must_probe(&self) -> bool {
        let is_recent = |at| self.context.host.now() - at < PROBE_STORE_AFTER_PEER_STALL_FOR;
        self.stall_seen_at.lock().is_some_and(is_recent)
            || self.owner.store_silence() > PROBE_STORE_AFTER_OWN_SILENCE
            || self.relay.peers.is_losing_every_owner(&self.context.map())
    }

    /// Sends probes that are soon given up, so that a lost one does not pass for a stall.
    async fn probe_forever(&self) -> ! {
        loop {
            let is_healthy = self.must_probe()
                && self.probe_within(STORE_PROBE_TIMEOUT).await
                && self.owner.wal.step_lag() < STORE_PROBE_TIMEOUT;
            self.note_health(is_healthy);
            self.context.host.sleep(STORE_PROBE_INTERVAL).await;
        }
    }

    /// Sends probes that wait for a slow store, and measures how slow it is. While it is slow and the WAL
    /// waits for it, they go on through any lull in the reasons to probe: a new series would take seconds.
    async fn probe_patiently_forever(&self) -> ! {
        let host = &self.context.host;
        let mut was_slow = false;
        loop {
            let sent = host.now();
            let must_probe = self.must_probe() || was_slow && !self.owner.wal.step_lag().is_zero();
            let interval =
                host.sleep(if must_probe { STORE_PROBE_TIMEOUT } else { STORE_PROBE_INTERVAL });
            let is_answered = must_probe && self.probe_within(SLOW_STORE_PROBE_TIMEOUT).await;
            was_slow = host.now() - sent > STORE_PROBE_TIMEOUT;
            let latency = (host.now() - sent).max(self.owner.wal.step_lag());
            self.answered_probes.note(is_answered.then(|| sent..host.now()), latency);
            interval.await;
        }
    }

    async fn probe_within(&self, timeout: Duration) -> bool {
        let NodeContext { host, bucket, .. } = &*self.context;
        let log_buckets = self.owner.wal.buckets.until_probed();
        let runs =
            async { self.leaves_out_runs.load(Relaxed) || bucket.probe_reads_of_runs().await };
        let probes = join4(bucket.probe(), bucket.probe_reads(), runs, log_buckets);
        host.timeout(timeout, probes).await == Some((true, true, true, ()))
    }

    fn note_health(&self, is_healthy: bool) {
        let mut since = self.healthy_since.lock();
        *since = is_healthy.then(|| since.unwrap_or(self.context.host.now()));
    }
}
