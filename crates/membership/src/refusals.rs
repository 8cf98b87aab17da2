//! Keeps a TTL from ending while its stream's client waits as a refusal has told it to.
//!
//! A refused request counts as a use, but its stream's owner has not seen it. Every such refusal goes through
//! [`Refusals::note`], which does the first of these that it can:
//!
//! | If | Then |
//! |---|---|
//! | The stream is known, the wait is short, and few of the tenant's streams await a renewal | The relay renews the TTL in the background. |
//! | The stream is known, and the wait is short. This is also for a renewal that fails, or that would run out before the client is back. | The stream's owner gets an outage until the client is back. |
//! | Otherwise | Every owner gets such an outage. |
//!
//! An outage delays the TTLs of all tenants, which is why a renewal comes first.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::{HashSeed, NodeEpoch, StreamName};
use freshet_host::{Host, Instant};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::metadata::MapWatcher;
use crate::timing::relay::LONGEST_WAIT_FOR_RENEWAL;

/// The most streams of one tenant that are renewed in one round. Without such a pace, a refusal would save the owners no work.
const STREAMS_PER_ROUND: usize = 100;
/// The most streams of one tenant that await a renewal. They take a second.
const MOST_WAITING_OF_TENANT: usize = 10 * STREAMS_PER_ROUND;
const MOST_WAITING: usize = 8 * MOST_WAITING_OF_TENANT;

/// The streams whose TTLs a request would have renewed, had it not been refused.
#[derive(Debug)]
pub enum RefusedStreams {
    None,
    One(StreamName),
    Many(Vec<StreamName>),
    /// The request was refused before its streams were read.
    Unknown,
}

/// When the clients that this node has refused will all be back.
#[derive(Default)]
pub struct KeptAway {
    /// For those whose streams are unknown, or whose wait is long.
    pub from_all: Instant,
    /// For the others, by the owner of their streams.
    pub from_owner: BTreeMap<NodeEpoch, Instant>,
}

pub struct Refusals {
    host: Host,
    seed: HashSeed,
    map_watcher: Arc<MapWatcher>,
    renewals: Mutex<Renewals>,
    has_renewals: Notify,
    pub kept_away: Mutex<KeptAway>,
}

#[derive(Default)]
struct Renewals {
    /// The streams whose renewal has not ended, and when their clients will be back.
    back_at: BTreeMap<StreamName, Instant>,
    /// Those whose renewal has not begun, oldest first. No queue is empty.
    waiting: BTreeMap<Tenant, VecDeque<StreamName>>,
}

impl Refusals {
    pub fn new(host: Host, seed: HashSeed, map_watcher: Arc<MapWatcher>) -> Self {
        let (renewals, has_renewals, kept_away) = Default::default();
        Self { host, seed, map_watcher, renewals, has_renewals, kept_away }
    }

    /// Notes that a request of `tenant` has been refused, and that its client will come back after `retry_after`.
    pub fn note(&self, tenant: Tenant, streams: RefusedStreams, retry_after: Duration) {
        let back_at = self.host.now() + retry_after;
        let renew = |name: StreamName| {
            if !self.try_queue(tenant, &name, back_at) {
                self.keep_by_outage(&name, back_at);
            }
        };
        // Over a long wait, a stream may well change its owner.
        let is_short = retry_after <= LONGEST_WAIT_FOR_RENEWAL;
        match streams {
            RefusedStreams::None => {}
            RefusedStreams::One(name) if is_short => renew(name),
            RefusedStreams::Many(names) if is_short => names.into_iter().for_each(renew),
            RefusedStreams::One(_) | RefusedStreams::Many(_) | RefusedStreams::Unknown => {
                let from_all = &mut self.kept_away.lock().from_all;
                *from_all = back_at.max(*from_all);
            }
        }
    }

    fn try_queue(&self, tenant: Tenant, name: &StreamName, back_at: Instant) -> bool {
        let renewals = &mut *self.renewals.lock();
        // The refusal of a renewal ends here too, since its stream stays listed until that call is over.
        if let Some(latest) = renewals.back_at.get_mut(name) {
            *latest = back_at.max(*latest);
            return true;
        }
        let waiting = renewals.waiting.get(&tenant).map_or(0, VecDeque::len);
        if waiting >= MOST_WAITING_OF_TENANT || renewals.back_at.len() >= MOST_WAITING {
            return false;
        }
        renewals.back_at.insert(name.clone(), back_at);
        renewals.waiting.entry(tenant).or_default().push_back(name.clone());
        self.has_renewals.notify_one();
        true
    }

    /// A shard without an owner is in an outage already.
    fn keep_by_outage(&self, name: &StreamName, back_at: Instant) {
        let hash = self.seed.hash(name);
        if let Some(owner) = self.map_watcher.peek(|map| map.shard_of(hash).owner()) {
            let mut kept_away = self.kept_away.lock();
            let latest = kept_away.from_owner.entry(owner).or_default();
            *latest = back_at.max(*latest);
        }
    }

    /// Waits for streams to renew, and takes a round of them. Each needs a call of [`Self::end_renewal`]. Cancel safe.
    pub async fn next_round(&self) -> Vec<(Tenant, StreamName)> {
        loop {
            let mut round = Vec::new();
            self.renewals.lock().waiting.retain(|&tenant, names| {
                let count = names.len().min(STREAMS_PER_ROUND);
                round.extend(names.drain(..count).map(|name| (tenant, name)));
                !names.is_empty()
            });
            if !round.is_empty() {
                return round;
            }
            self.has_renewals.notified().await;
        }
    }

    /// Notes that the stream's renewal is over. `is_kept` tells whether that keeps it for a client that is back at a given time.
    pub fn end_renewal(&self, name: &StreamName, is_kept: impl FnOnce(Instant) -> bool) {
        let back_at = self.renewals.lock().back_at.remove(name);
        if let Some(back_at) = back_at.filter(|&it| !is_kept(it)) {
            self.keep_by_outage(name, back_at);
        }
    }
}
