//! The relay's maintenance loop, which keeps links, readers and held calls in step with the cluster
//! map.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_core::cluster::ClusterMap;
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::{
    ASK_PEERS_FOR_MAP_AFTER, MAINTENANCE_BUSY_INTERVAL, MAINTENANCE_DEBOUNCE,
    MAINTENANCE_IDLE_INTERVAL,
};

use super::calls::{CallTable, HeldCalls, HoldReason};
use super::peers::IsolationDetector;
use super::tails::{CutOffReporter, Subscriptions, resubscribe_interrupted_readers};

/// How many peers are asked for the map at a time.
const PEERS_ASKED_FOR_MAP: usize = 3;

pub(super) struct Maintenance {
    context: Arc<NodeContext>,
    calls: Arc<CallTable>,
    subscriptions: Arc<Subscriptions>,
    isolation: Arc<IsolationDetector>,
    held_calls: HeldCalls,
    cut_off_reporter: CutOffReporter,
    /// The map as of the last run.
    map: Arc<ClusterMap>,
    /// The map's position and the peers that could take calls, as of the last scan of the calls.
    scanned_routes: Option<(LogPosition, Vec<NodeEpoch>)>,
    next_scan: Instant,
    next_map_refresh: Instant,
    last_asked_peers: Instant,
}

impl Maintenance {
    pub fn new(
        calls: Arc<CallTable>,
        subscriptions: Arc<Subscriptions>,
        isolation: Arc<IsolationDetector>,
    ) -> Self {
        Self {
            context: calls.context.clone(),
            held_calls: HeldCalls::new(calls.clone(), isolation.clone()),
            cut_off_reporter: CutOffReporter::default(),
            calls,
            subscriptions,
            isolation,
            map: Arc::default(),
            scanned_routes: None,
            next_scan: Instant::default(),
            next_map_refresh: Instant::default(),
            last_asked_peers: Instant::default(),
        }
    }

    pub async fn run_forever(mut self) -> Infallible {
        let context = self.context.clone();
        let host = &context.host;
        let mut maps = context.map_watcher.maps();
        self.last_asked_peers = host.now();
        loop {
            let map = maps.borrow_and_update().clone();
            self.apply_map(map);
            self.subscriptions.reclaim_memory();
            resubscribe_interrupted_readers(&self.subscriptions);
            self.subscriptions.end_lingering();
            self.cut_off_reporter.run(&self.subscriptions, &self.map);
            self.scan_calls_if_due();
            let is_holding = self.calls.hold_signal.reason() != HoldReason::None;
            if is_holding {
                self.refresh_map();
            }
            self.ask_peers_for_map_if_due();

            let busy_interval = (context.map_watcher.query_interval() * 2)
                .clamp(MAINTENANCE_BUSY_INTERVAL, MAINTENANCE_IDLE_INTERVAL);
            let interval = if is_holding { busy_interval } else { MAINTENANCE_IDLE_INTERVAL };
            host.sleep(MAINTENANCE_DEBOUNCE).await;
            let interval = interval.min(self.next_scan - host.now());
            tokio::select! {
                biased;
                _ = maps.changed() => {}
                () = self.calls.hold_signal.raised() => {}
                () = host.sleep(interval) => {}
            }
        }
    }

    /// Updates the links, and interrupts the readers whose subscriptions may have ended.
    fn apply_map(&mut self, map: Arc<ClusterMap>) {
        self.calls.pool.apply_map(&map);
        if self.isolation.update(&map) {
            tracing::warn!("this node is cut off from its peers, and is not ready");
            self.subscriptions.interrupt(|_| true);
        }
        if map.position != self.map.position {
            self.subscriptions.interrupt(|hash| {
                let before = self.map.shard_of(hash);
                let after = map.shard_of(hash);
                before.epoch != after.epoch || before.ownership != after.ownership
            });
            self.map = map;
        }
    }

    /// Scans the calls if any of them may be able to go on, or may have passed its deadline. A dead
    /// owner leaves tens of thousands of calls held, which is too many to scan on every run.
    fn scan_calls_if_due(&mut self) {
        let now = self.context.host.now();
        let signal = &self.calls.hold_signal;
        let routes = Some((self.map.position, self.calls.pool.table.ready_peers()));
        if routes != self.scanned_routes
            || now >= self.next_scan
            || signal.reason() == HoldReason::Other
        {
            self.scanned_routes = routes;
            self.next_scan = now + MAINTENANCE_IDLE_INTERVAL;
            signal.begin_scan();
            signal.end_scan(self.held_calls.scan());
        }
    }

    /// Has the map read from the database, but only at a quarter of the map watcher's top rate: in
    /// a failover every node holds calls, and the database has more urgent work.
    fn refresh_map(&mut self) {
        let NodeContext { host, map_watcher, .. } = &*self.context;
        if host.now() >= self.next_map_refresh {
            self.next_map_refresh = host.now() + map_watcher.query_interval() * 4;
            map_watcher.refresh_soon();
        }
    }

    /// Asks some random peers for a newer map, if the database has been silent for a while. The wait
    /// grows with the cluster, because the map does, and a slow database makes every node ask.
    fn ask_peers_for_map_if_due(&mut self) {
        let NodeContext { host, map_watcher, .. } = &*self.context;
        let wait = ASK_PEERS_FOR_MAP_AFTER.max(map_watcher.query_interval() * 25);
        if map_watcher.silence() > wait && host.now() - self.last_asked_peers >= wait {
            self.last_asked_peers = host.now();
            let links = self.calls.pool.table.links();
            let shuffled = links.iter().cycle().skip(host.random() as usize % 1024);
            for link in shuffled.take(links.len().min(PEERS_ASKED_FOR_MAP)) {
                link.ask_for_map(self.map.position);
            }
        }
    }
}
