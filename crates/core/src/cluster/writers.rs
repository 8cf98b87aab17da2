//! Writers: the nodes that own shards, and so write a log. The others are standbys, which only relay.
//!
//! A log costs the same number of PUTs however little it holds, so the bill follows the number of
//! writers. The coordinator therefore keeps only as many as the load needs, much as an autoscaler
//! would. Nothing marks a writer but its shards: a standby becomes one by being given some.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::time::Duration;

use super::rendezvous::rendezvous_score;
use super::{ClusterMap, Heartbeats, Shard, ShardLoad, relief};
use crate::NodeEpoch;
use crate::timing::{
    ADD_WRITERS_AFTER, ADD_WRITERS_AFTER_LAG, KEEP_WRITERS_AFTER_LAG, REMOVE_WRITERS_AFTER,
};

/// A failover spreads shards over this many times the usual number of writers, so they go to several
/// standbys. Those have the threads to spare for cold loads and a backlog, and no other streams to
/// delay. A writer has little to spare, so four are needed to clear a backlog in less time than it took
/// to build up. The balancer gathers the shards again afterwards.
pub const FAILOVER_SPREAD: usize = 4;
/// A new number of writers leaves room for the load to grow by this factor. It is also the
/// hysteresis between adding a writer and removing it again.
const HEADROOM: f64 = 1.1;
/// How much of its room for indexes a writer should fill. Two of three can then take the third's shards.
const INDEX_PERCENT_OF_WRITER: f64 = 60.0;

/// What the writers report of their load, at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// The requests that all of them take just now, in units of what one should. If their indexes need
    /// more writers than their requests do, it is that number.
    pub latest: f64,
    /// The same, averaged over some seconds.
    pub average: f64,
    /// Over a third of them have a backlog, or most are nearly full while the standbys have room, and no failover
    /// explains it. So they cannot take what they should: the requests are costly, or the machines are slow.
    pub is_lagging: bool,
    /// Most of them are too busy to take on the shards of a writer that is removed.
    pub is_busy: bool,
}

impl Demand {
    /// `None` while some shard has no measured load, as just after a split or a move. A sealed node
    /// whose recovery waits for an operator is left out, since its shards may have none for days.
    pub fn measure(
        map: &ClusterMap,
        heartbeats: &Heartbeats,
        writer_load: NonZero<u32>,
    ) -> Option<Self> {
        let recovering = BTreeSet::from_iter(map.to_recover());
        let mut owners = map.owners();
        owners.retain(|node| map.is_live(*node) || recovering.contains(node));
        let reports = owners.iter().filter_map(|node| Some(&heartbeats.get(node)?.report));
        let loads = reports.clone().flat_map(|report| &report.loads);
        let index_percent: f64 = reports.clone().map(|it| f64::from(it.index_percent)).sum();
        let in_writers = |ops_per_s: &dyn Fn(&ShardLoad) -> u32| {
            let ops_per_s: f64 = loads.clone().map(ops_per_s).map(f64::from).sum();
            (ops_per_s / f64::from(writer_load.get())).max(index_percent / INDEX_PERCENT_OF_WRITER)
        };
        // A sealed node's last sample never changes, so a burst in it would pass for a lasting load.
        let is_live = |shard| map.shard_of(shard).owner().is_some_and(|node| map.is_live(node));
        let latest =
            in_writers(&|it| if is_live(it.shard) { it.latest_ops_per_s } else { it.ops_per_s });
        let average = in_writers(&|it| it.ops_per_s);
        let busy = relief::median(reports.clone().map(|report| report.busy_percent)).unwrap_or(0);
        let standbys =
            heartbeats.iter().filter(|(it, _)| map.takes_shards(**it) && !owners.contains(it));
        let standbys = relief::median(standbys.map(|(_, it)| it.report.busy_percent));
        let behind = reports.filter(|report| report.behind).count();
        let owned = map.shards().iter().filter_map(Shard::owner).filter(|it| owners.contains(it));
        (loads.count() == owned.count()).then(|| Self {
            latest,
            average,
            is_lagging: (behind * 3 > owners.len() || relief::is_far_busier(busy, standbys))
                && !map.is_failing_over(),
            is_busy: busy > relief::EASY_PERCENT,
        })
    }
}

/// How many writers the cluster should have. It rises within seconds, and falls within minutes.
///
/// Times are readings of the coordinator's own clock. A new coordinator starts from the number of
/// writers that it finds.
#[derive(Clone, Debug)]
pub struct WriterCount {
    wanted: usize,
    fewest: usize,
    /// Since when the demand has been above `wanted`, and the lowest that it has been since.
    above: Option<(Duration, f64)>,
    /// Since when fewer writers would have done, and the highest that the average has been since.
    below: Option<(Duration, f64)>,
    lagging_since: Option<Duration>,
    /// The demand has proved to understate the work, so no writer is removed before this.
    keep_until: Duration,
}

impl WriterCount {
    pub fn new(writers: usize, fewest: usize) -> Self {
        let wanted = writers.max(fewest);
        Self {
            wanted,
            fewest,
            above: None,
            below: None,
            lagging_since: None,
            keep_until: Duration::ZERO,
        }
    }

    pub fn wanted(&self) -> usize {
        self.wanted
    }

    /// Takes in one measurement. The count is never raised above the number of `nodes`.
    pub fn update(&mut self, now: Duration, demand: Demand, nodes: usize) {
        let Demand { latest, average, .. } = demand;
        let (since, lowest) = self.above.unwrap_or((now, latest));
        self.above =
            (writers_for(latest, nodes) > self.wanted).then_some((since, lowest.min(latest)));
        // Single samples scatter by more than the headroom, and one would keep a writer for ever.
        let (since, highest) = self.below.unwrap_or((now, average));
        let has_spare = writers_for(average * HEADROOM, nodes).max(self.fewest) < self.wanted
            && !demand.is_lagging
            && !demand.is_busy;
        self.below = has_spare.then_some((since, highest.max(average)));
        self.lagging_since = demand.is_lagging.then(|| self.lagging_since.unwrap_or(now));

        if let Some((_, lowest)) = self.above.filter(|&(since, _)| now - since >= ADD_WRITERS_AFTER)
        {
            self.set(writers_for(lowest * HEADROOM, nodes).max(self.wanted));
        } else if self.lagging_since.is_some_and(|since| now - since >= ADD_WRITERS_AFTER_LAG) {
            self.keep_until = now + KEEP_WRITERS_AFTER_LAG;
            self.set((self.wanted * 3).div_ceil(2).min(nodes).max(self.wanted));
        } else if let Some((since, highest)) = self.below
            && now - since >= REMOVE_WRITERS_AFTER
            && now >= self.keep_until
        {
            // At most half go at once, in case the demand understates the work.
            self.set(writers_for(highest * HEADROOM, nodes).max(self.wanted.div_ceil(2)));
        }
    }

    fn set(&mut self, wanted: usize) {
        *self = Self { keep_until: self.keep_until, ..Self::new(wanted, self.fewest) };
    }
}

/// The writers that `load` needs, of so many `nodes`. If that is over half of them the cluster is busy,
/// and all are used: a standby would save little, and leave the load uneven.
fn writers_for(load: f64, nodes: usize) -> usize {
    if load * 2.0 > nodes as f64 { nodes } else { load.ceil() as usize }
}

/// How many writers there will be once the planned moves are done.
pub fn count(map: &ClusterMap) -> usize {
    hashes_held(map).len()
}

/// The `fit` nodes that should own shards, if there are to be `count` writers.
///
/// A writer that is unfit keeps its place until it is sealed and recovered. Otherwise one late
/// heartbeat would move shards to a standby, and the next would move them back.
pub fn choose(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    fit: &BTreeSet<NodeEpoch>,
    count: usize,
) -> BTreeSet<NodeEpoch> {
    &spread_over_zones(map, heartbeats, &(fit | &map.owners()), count) & fit
}

/// Takes `count` of the `candidates`, from each zone in turn, and within a zone those with the most
/// shards first. So the choice stays the same while shards move to carry it out. Slow nodes come last.
pub fn spread_over_zones(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    candidates: &BTreeSet<NodeEpoch>,
    count: usize,
) -> BTreeSet<NodeEpoch> {
    let held = hashes_held(map);
    let has_weight = |node: &&NodeEpoch| map.members.get(node).is_some_and(|it| it.weight > 0);
    let mut ranked = Vec::from_iter(candidates.iter().filter(has_weight).copied());
    ranked.sort_by_cached_key(|&node| {
        (relief::is_slow(heartbeats, node), Reverse(held.get(&node)), rendezvous_score(node, 0))
    });
    let mut taken_from = BTreeMap::<&str, usize>::new();
    let mut by_round = Vec::from_iter(ranked.into_iter().map(|node| {
        let round = taken_from.entry(&map.members[&node].zone).or_default();
        *round += 1;
        (*round, node)
    }));
    by_round.sort_by_key(|&(round, _)| round);
    by_round.into_iter().take(count).map(|(_, node)| node).collect()
}

/// How many hashes each writer will own once the planned moves are done. Pinned shards are left out,
/// so that pinning one to a standby does not draw others there.
fn hashes_held(map: &ClusterMap) -> BTreeMap<NodeEpoch, u128> {
    let mut held = BTreeMap::new();
    for shard in map.shards().iter().filter(|shard| shard.pin.is_none()) {
        if let Some(node) = shard.destination() {
            *held.entry(node).or_default() += shard.range.count();
        }
    }
    held
}
