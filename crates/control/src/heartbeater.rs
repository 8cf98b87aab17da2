//! Writes this node's heartbeat to the database: that it is alive, and a report of how it is doing.
//!
//! The report makes the database a witness of the WAL. So a batch that waits for one has a heartbeat sent at once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::cluster::failure_detector::heartbeat_interval;
use freshet_core::cluster::{ClusterMap, Heartbeats, Moment, NodeReport, ShardLoad, WakeDelay};
use freshet_core::timing::WAL_STUCK_TIMEOUT;
use freshet_host::{Instant, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::{
    FREE_SHARD_ENDS_PROBATION_AFTER, REPORT_BEHIND_FOR, longest_heartbeat_gap,
};
use freshet_owner::Owner;
use freshet_relay::Relay;
use parking_lot::Mutex;

use super::peer_witnesses;
use super::relay_watch::RelayWatch;
use super::run_probe::RunProbe;

pub struct Heartbeater {
    context: Arc<NodeContext>,
    relay: Arc<Relay>,
    owner: Arc<Owner>,
    pub(super) relay_watch: Arc<RelayWatch>,
    run_probe: Arc<RunProbe>,
    contact: Mutex<Option<DatabaseContact>>,
    /// How long the last two answered heartbeats took.
    round_trips: Mutex<[Duration; 2]>,
    /// The latest measurement of the shards' loads.
    loads: Mutex<Vec<ShardLoad>>,
    index_percent: Mutex<u16>,
    wal_bytes: Mutex<u64>,
    /// When the owner was last seen to be working off a backlog.
    last_behind: Mutex<Option<Instant>>,
    strain: Mutex<Strain>,
}

/// The reliever's part of the [`NodeReport`].
#[derive(Clone, Copy, Default)]
pub(super) struct Strain {
    pub busy_percent: u8,
    pub wake_delay: WakeDelay,
    pub waived_parts: u8,
}

/// A period in which this node's heartbeats have reached the database without a break.
#[derive(Clone, Copy)]
struct DatabaseContact {
    first: Instant,
    last: Instant,
}

impl Heartbeater {
    pub(super) fn new(
        context: Arc<NodeContext>,
        relay: Arc<Relay>,
        owner: Arc<Owner>,
        relay_watch: Arc<RelayWatch>,
    ) -> Self {
        Self {
            run_probe: RunProbe::new(context.clone()),
            context,
            relay,
            owner,
            relay_watch,
            contact: Mutex::default(),
            round_trips: Mutex::default(),
            loads: Mutex::default(),
            index_percent: Mutex::default(),
            wal_bytes: Mutex::default(),
            last_behind: Mutex::default(),
            strain: Mutex::default(),
        }
    }

    pub(super) fn set_strain(&self, strain: Strain) {
        *self.strain.lock() = strain;
    }

    /// Sends heartbeats. During `probation` they ask for no shards, unless no other node takes them.
    pub async fn run_forever(self: Arc<Self>, probation: Duration) -> ! {
        let context = &self.context;
        let peers = &self.relay.peers;
        let begun = context.host.now();
        // Whether the node is ready to be given shards. Once true, it stays so.
        let mut is_settled = false;
        let mut shard_free_since = None;
        let _runs = context.host.spawn(ThreadPool::Control, self.run_probe.clone().run_forever());
        let mut stored = Bytes::new();
        let _loads = context.host.spawn(ThreadPool::Requests, self.clone().measure_loads_forever());
        let tell_peers = peer_witnesses::tell_forever(peers.dialer.clone(), self.owner.clone());
        let _peer_witnesses = context.host.spawn(ThreadPool::Control, tell_peers);
        loop {
            let map = context.map();
            let interval = context.host.sleep(heartbeat_interval(&map));
            // A node whose request threads have hung sends no heartbeat, so that it is sealed.
            if context.pause_detector.is_hung() {
                interval.await;
                continue;
            }
            let now = context.host.now();
            let is_shard_free = !is_settled && map.free_shards().next().is_some();
            shard_free_since = is_shard_free.then(|| shard_free_since.unwrap_or(now));
            let is_needed = shard_free_since
                .is_some_and(|since| now - since >= FREE_SHARD_ENDS_PROBATION_AFTER);
            let has_passed = now - begun >= probation && self.run_probe.stall().is_none();
            is_settled |=
                (is_needed || has_passed) && self.has_joined() && peers.has_tried_neighbours(&map);
            let may_hurry = self.send(&map, &mut stored, &self.report(&map, is_settled, now)).await;
            tokio::select! {
                biased;
                () = interval => {}
                () = self.owner.wal.witnesses.until_database_is_needed(), if may_hurry => {}
            }
        }
    }

    /// Whether the node has passed the checks that follow its `Join`, and so may have clients.
    fn has_joined(&self) -> bool {
        self.relay.peers.link(self.owner.epoch).is_some()
    }

    fn report(&self, map: &ClusterMap, settled: bool, now: Instant) -> NodeReport {
        let mut failing = self.context.log_stores.failing_requests();
        failing.extend(self.owner.wal.buckets.losses());
        let Moment { time, last_step } = self.context.clock.moment();
        // This comes first, so that `durable` covers all that a peer which is left out has vouched for.
        let witnesses = peer_witnesses::choose(map, &self.context.config.peer_address);
        self.owner.wal.witnesses.name_peers(&witnesses);
        let durable = self.owner.wal.stored();
        let [earlier_round_trip, round_trip] = *self.round_trips.lock();
        let Strain { busy_percent, wake_delay, waived_parts } = *self.strain.lock();
        // No node is worth sealing for the sake of a node that serves no client yet.
        let (unreachable, mut doubted) = match self.has_joined() {
            true => (self.relay.peers.unreachable(map), self.relay.peers.suspected()),
            false => (Vec::new(), Vec::new()),
        };
        doubted.extend(self.relay.isolation.is_still_at_fault(map).then_some(self.owner.epoch));
        let mut report = NodeReport {
            settled: settled && !self.owner.refuser.is_refusing(),
            unreachable,
            doubted,
            stalled: self.stalled(map),
            log_lag: self.log_lag(),
            behind: self.last_behind.lock().is_some_and(|at| now - at < REPORT_BEHIND_FOR),
            durable,
            loads: self.loads.lock().clone(),
            ready_for: self.owner.adopter.ready_for(),
            failing,
            time,
            database_round_trip: round_trip.min(earlier_round_trip),
            last_step,
            rings: self.owner.wal.rings.current(),
            requests: self.context.log_stores.billed_requests(),
            busy_percent,
            waived_parts,
            latencies: self.context.latencies.lock().clone(),
            index_percent: *self.index_percent.lock(),
            witnesses,
            wal_bytes: *self.wal_bytes.lock(),
            awaited: self.relay_watch.awaited(map, now),
            wake_delay,
        };
        // If this heartbeat is the last, the recovery must still learn when the shards were last served.
        report.time = time - self.owner.shards.unstored_outage().saturating_sub(report.out_for());
        report
    }

    /// For how long the store has been silent. The runs alone count only if another node might serve this one's
    /// shards better, since they may be silent for all nodes, which would then all be unfit.
    fn stalled(&self, map: &ClusterMap) -> Duration {
        let own = self.owner.epoch;
        let of_runs = self.run_probe.stall().filter(|_| {
            map.shards_of(own).next().is_some()
                && map.live().any(|(node, _)| node != own && map.takes_shards(node))
        });
        self.owner.store_silence().max(of_runs.unwrap_or_default())
    }

    /// The WAL's lag. While the node is busy, the store's answers may be waiting for a thread. So a
    /// busy node reports its WAL as stuck, which gets it sealed, only if the writer has had its turns.
    fn log_lag(&self) -> Duration {
        let lag = self.owner.wal.step_lag();
        let is_excused =
            self.context.pause_detector.is_busy() && !self.owner.wal.has_waited_in_vain();
        if is_excused { lag.min(WAL_STUCK_TIMEOUT) } else { lag }
    }

    /// Sends one heartbeat in place of the `stored` one. If that fails, returns only once the database has said
    /// what it stores.
    ///
    /// Returns `false` if the next is likely to fail too. Each failure costs the database a new connection.
    async fn send(&self, map: &ClusterMap, stored: &mut Bytes, report: &NodeReport) -> bool {
        let context = &self.context;
        let answer = context.metadata.write_heartbeat(self.owner.epoch, stored, report).await;
        if let Ok((is_unsealed, round_trip)) = answer {
            self.owner.wal.witnesses.note_heartbeat(report, is_unsealed);
            let mut round_trips = self.round_trips.lock();
            *round_trips = [round_trips[1], round_trip];
            let now = context.host.now();
            let mut contact = self.contact.lock();
            let unbroken = contact.filter(|it| now - it.last <= self.longest_gap(map));
            let first = unbroken.map_or(now, |it| it.first);
            *contact = Some(DatabaseContact { first, last: now });
            true
        } else {
            // The heartbeats may be arriving, and only the answers lost. A node that cannot hear the
            // database adopts and releases no shards, so it must fall silent and be sealed.
            let rows = loop {
                match context.metadata.read_heartbeat_rows().await {
                    Ok(rows) => break rows,
                    Err(_) => context.host.sleep(heartbeat_interval(map)).await,
                }
            };
            let own = rows.into_iter().find(|row| row.node == self.owner.epoch);
            own.is_some_and(|own| std::mem::replace(stored, own.report) != *stored)
        }
    }

    fn longest_gap(&self, map: &ClusterMap) -> Duration {
        longest_heartbeat_gap(heartbeat_interval(map)) + self.context.metadata.heartbeat_allowance()
    }

    /// For how long this node's heartbeats have reached the database without a break. Another
    /// node's silence counts against it only for that long.
    ///
    /// A break shows in two ways, and both are needed. No heartbeat has been answered lately: a
    /// heartbeat that was stuck during an outage can still land at its end and look fresh. Or the
    /// node's own entry in `heartbeats` is old: a database that answers reads can be stuck on writes.
    pub(super) fn time_in_contact(&self, map: &ClusterMap, heartbeats: &Heartbeats) -> Duration {
        let now = self.context.host.now();
        let oldest_entry = longest_heartbeat_gap(heartbeat_interval(map));
        let mut contact = self.contact.lock();
        if contact.is_some_and(|it| now - it.last > self.longest_gap(map))
            || heartbeats.get(&self.owner.epoch).is_none_or(|own| own.lateness() > oldest_entry)
        {
            *contact = None;
        }
        contact.map_or(Duration::ZERO, |it| it.last - it.first)
    }

    /// Makes [`Self::time_in_contact`] count anew from the next heartbeat.
    pub(super) fn break_contact(&self) {
        *self.contact.lock() = None;
    }

    /// Measures the loads in a task of its own, because that takes locks which busy request threads
    /// hold, and a heartbeat must never wait for those.
    async fn measure_loads_forever(self: Arc<Self>) -> ! {
        loop {
            let loads = self.owner.shards.loads();
            *self.loads.lock() = loads;
            let index_percent = self.owner.shards.index_percent();
            *self.index_percent.lock() = index_percent;
            let wal_bytes = self.owner.wal.backlog().map_or(0, |(_, bytes)| bytes as u64);
            *self.wal_bytes.lock() = wal_bytes;
            if self.owner.is_behind() {
                *self.last_behind.lock() = Some(self.context.host.now());
            }
            self.context.host.sleep(self.context.map_watcher.peek(heartbeat_interval)).await;
        }
    }
}
