//! Reads the keys of another node's stuck WAL, to tell a fault of that node from a slow partition of
//! the store.
//!
//! They are the keys that the writer waits for, and that its recovery would begin with. If they do not
//! answer this node either, a seal cannot help. `journal/decisions/slow-partition.md` has the alternatives.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{Heartbeats, Rings};
use freshet_core::timing::STORE_STALL_TIMEOUT;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::{
    DISTRUST_SLOW_KEYS_FOR, PROBE_STORE_AFTER_PEER_STALL_FOR, STORE_PROBE_INTERVAL,
};
use freshet_storage::keys::WalKeys;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;

/// How many slots' keys one round reads. It misses a partition with a sixteenth of all keys once in 2,500 times.
const PROBED_SLOTS: usize = 160;
/// Few enough for a small store, and enough to end a round before the seal is due on one that takes 0.7 s.
const READS_AT_ONCE: usize = 64;
/// A recovery can do without one key, and only a seal gets a writer past it.
const EXCUSED_KEYS: usize = 1;
/// A key that takes so many times the median lies in a slow partition.
const SLOW_KEY_FACTOR: u32 = 3;

pub(super) struct StuckWalProbe {
    context: Arc<NodeContext>,
    chosen: Mutex<Option<StuckWal>>,
    /// Since when every round has succeeded. `None` while the node has no reason to probe.
    readable_since: Mutex<Option<Instant>>,
    /// No round that ends before this time succeeds.
    trusted_from: Mutex<Instant>,
}

/// What a heartbeat has said of a WAL that may be stuck.
#[derive(Clone)]
struct StuckWal {
    node: NodeEpoch,
    durable: BatchNo,
    rings: Rings,
    seen_at: Instant,
}

impl StuckWalProbe {
    pub fn new(context: Arc<NodeContext>) -> Self {
        Self {
            context,
            chosen: Mutex::default(),
            readable_since: Mutex::default(),
            trusted_from: Mutex::default(),
        }
    }

    /// Chooses the owner's WAL that has been stuck for longest, which then stands for all. A node that is
    /// not to probe passes no `heartbeats`.
    pub fn choose_wal(&self, heartbeats: Option<&Heartbeats>) {
        let map = self.context.map();
        let stuck = heartbeats.into_iter().flatten().filter(|&(&node, it)| {
            it.report.may_be_stuck() && map.is_live(node) && map.shards_of(node).next().is_some()
        });
        *self.chosen.lock() =
            stuck.max_by_key(|(_, it)| it.report.log_lag).map(|(&node, it)| StuckWal {
                node,
                durable: it.report.durable,
                rings: it.report.rings.clone(),
                seen_at: self.context.host.now(),
            });
    }

    /// Notes a sign of trouble in the store, which a stuck writer may need this long to get over.
    pub fn distrust_for(&self, duration: Duration) {
        let mut trusted_from = self.trusted_from.lock();
        *trusted_from = (self.context.host.now() + duration).max(*trusted_from);
    }

    /// For how long the keys have been known to answer promptly.
    pub fn readable_for(&self, now: Instant) -> Duration {
        self.readable_since.lock().map_or(Duration::ZERO, |since| now - since)
    }

    pub async fn run_forever(&self) -> ! {
        let host = &self.context.host;
        loop {
            let began = host.now();
            let is_recent = |wal: &StuckWal| {
                began - wal.seen_at < PROBE_STORE_AFTER_PEER_STALL_FOR
                    && self.context.map().is_live(wal.node)
            };
            let chosen = self.chosen.lock().clone().filter(is_recent);
            let (is_readable, pause) = match chosen {
                // A store that is short of requests gets at least half of its time for others.
                Some(wal) => {
                    if !self.is_readable(&wal).await {
                        self.distrust_for(DISTRUST_SLOW_KEYS_FOR);
                    }
                    (
                        host.now() >= *self.trusted_from.lock(),
                        STORE_STALL_TIMEOUT.max(host.now() - began),
                    )
                }
                None => (false, STORE_PROBE_INTERVAL),
            };
            let since = self.readable_since.lock().unwrap_or(host.now());
            *self.readable_since.lock() = is_readable.then_some(since);
            host.sleep(pause).await;
        }
    }

    /// Reads the keys from a window before the durable prefix on. Each answer must soon follow the one
    /// before, and none may be far slower than most. So a store that is evenly slow passes.
    async fn is_readable(&self, wal: &StuckWal) -> bool {
        let map = self.context.map();
        let Some(member) = map.members.get(&wal.node) else { return false };
        let buckets = self.context.log_stores.buckets(&member.log_buckets);
        let log = WalKeys { node: wal.node, window: member.window };
        let slots = (wal.durable.0.saturating_sub(log.window.into())..).take(PROBED_SLOTS);
        let keys = Vec::from_iter(slots.filter_map(|slot| wal.rings.key(BatchNo(slot))));
        let needed = keys.len().saturating_sub(EXCUSED_KEYS);
        let host = &self.context.host;
        let reads = stream::iter(keys).map(|key| {
            let sent = host.now();
            buckets.until_key_probed(log.key(key)).map(move |()| host.now() - sent)
        });
        let mut answers = reads.buffer_unordered(READS_AT_ONCE);
        let mut latencies = Vec::new();
        for _ in 0..needed {
            let Some(latency) = host.timeout(STORE_STALL_TIMEOUT, answers.next()).await else {
                return false;
            };
            latencies.extend(latency);
        }
        latencies.sort_unstable();
        let limit = || STORE_STALL_TIMEOUT.max(latencies[needed / 2] * SLOW_KEY_FACTOR);
        latencies.last().is_none_or(|&slowest| slowest <= limit())
    }
}
