//! Writers: the nodes that own shards, and so write a log. The others are standbys, which only relay.
//!
//! A log costs the same number of PUTs however little it holds, so the bill follows the number of writers.
//! The coordinator therefore keeps **the fewest writers that are each under half full**. Two zones of three
//! can then take the third's shards, even where there is no standby.
//!
//! | A writer is half full when | Which is measured by |
//! |---|---|
//! | Owning takes half of the CPU that relaying leaves it | How much busier it is than the standbys |
//! | Its indexes take half of their memory | Their size |
//! | Its WAL takes `--writer-load` requests a second, where large ones count as several | Its shards' loads |
//!
//! A backlog shows a shortage that none of these has measured, so it counts as three quarters full.
//! The same load sets the writers' [rate of PUTs](batches_per_s).
//!
//! Nothing marks a writer but its shards: a standby becomes one by being given some.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::time::Duration;

use super::failure_detector::fit_nodes;
use super::median::median;
use super::rendezvous::rendezvous_score;
use super::{ClusterMap, Heartbeat, Heartbeats, NodeReport, Plan, Shard, ShardLoad, waiver};
use crate::NodeEpoch;
use crate::timing::{
    ADD_WRITERS_AFTER, FAILOVER_BACKLOG_CLEARS_WITHIN, HELP_ONLY_WRITER_AFTER,
    KEEP_RETURNED_WRITERS_FOR, REMOVE_BUSY_WRITERS_AFTER, REMOVE_WRITERS_AFTER,
    STRAIN_AVERAGE_WINDOW, STRAIN_COUNTS_AFTER_MOVE,
};

/// A failover spreads shards over this many times the usual number of writers, so they go to several
/// standbys. Those have the threads to spare for cold loads and a backlog, and no other streams to
/// delay. A writer has little to spare, so four are needed to clear a backlog in less time than it took
/// to build up. The balancer gathers the shards again afterwards.
pub const FAILOVER_SPREAD: usize = 4;
/// How full a writer should be at most.
const HALF: f64 = 0.5;
/// From this fullness on, a writer cannot wait to see whether that lasts.
const NEARLY_FULL: f64 = 0.7;
/// How full a writer with a backlog is taken to be.
const FULLNESS_WITH_BACKLOG: f64 = 0.75;
/// A backlog counts from one in this many of `--writer-load`. Under a smaller load its cause is the store, which
/// further writers would only send more requests.
const BACKLOG_LOAD_DIVISOR: u64 = 8;
/// The most of a writer's CPU that is put down to relaying. Beyond it the whole cluster is busy, and a standby's
/// CPU is needed however little of it is left.
const MOST_RELAYING_PERCENT: u8 = 50;
/// A new number of writers leaves room for the load to grow by this factor. It is also the
/// hysteresis between adding a writer and removing it again.
const HEADROOM: f64 = 1.1;
/// A busy CPU calls for at most this many times the writers that the requests need. Only a backlog proves that more
/// are needed.
const MOST_CPU_PER_REQUEST: f64 = 2.0;
/// The same in a cluster of [`MANY_NODES`]. Much of a writer's CPU then goes to its links, whatever it owns. So each
/// further writer adds to the demand, and leaves the others fewer batches.
const MOST_CPU_PER_REQUEST_AMONG_MANY: f64 = 4.0 / 3.0;
const MANY_NODES: usize = 40;
/// Neither limit is ever below this, which with the headroom is three writers.
const MOST_CPU_OF_SMALL_LOAD: f64 = 2.7;
/// Standbys whose CPU falls into one step of this size count as equally busy.
const BUSY_PERCENT_STEP: u8 = 10;
/// A load that needs so many writers has not paused.
const WRITERS_OF_BUSY_CLUSTER: usize = 5;
const ONE_IN_EACH_ZONE: usize = 3;

/// How many half-full writers the load needs, at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    /// By the requests just now, or by the indexes if those need more.
    pub latest: f64,
    /// The same, with the requests averaged over some seconds.
    pub average: f64,
    /// By the writers' CPU.
    pub cpu: f64,
    /// The same, or more where writers have a backlog.
    pub strain: f64,
    /// How many writers there are. `None` while shards are on their way to others.
    pub writers: Option<usize>,
    /// See [`has_lost_writer`].
    pub has_lost_writer: bool,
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
        let owned = map.shards().iter().filter_map(Shard::owner).filter(|it| owners.contains(it));
        if loads.clone().count() != owned.count() {
            return None;
        }
        let in_writers = |fullness: &dyn Fn(&NodeReport) -> f64| {
            reports.clone().map(fullness).sum::<f64>() / HALF
        };

        let indexes = in_writers(&|report| f64::from(report.index_percent) / 100.0);
        let or_requests = |ops_per_s: &dyn Fn(&ShardLoad) -> u32| {
            let ops_per_s: f64 = loads.clone().map(ops_per_s).map(f64::from).sum();
            indexes.max(ops_per_s / f64::from(writer_load.get()))
        };
        // A sealed node's last sample never changes, so a burst in it would pass for a lasting load.
        let is_live = |shard| map.shard_of(shard).owner().is_some_and(|node| map.is_live(node));
        let latest =
            or_requests(&|it| if is_live(it.shard) { it.latest_ops_per_s } else { it.ops_per_s });

        let standbys =
            heartbeats.iter().filter(|(it, _)| map.takes_shards(**it) && !owners.contains(it));
        let relaying = median(standbys.map(|(_, it)| it.report.busy_percent));
        let relaying = relaying.unwrap_or(0).min(MOST_RELAYING_PERCENT);
        let cpu = |report: &NodeReport| {
            f64::from(report.busy_percent.saturating_sub(relaying)) / f64::from(100 - relaying)
        };
        let has_backlog = |report: &NodeReport| {
            let ops_per_s: u64 = report.loads.iter().map(|it| u64::from(it.latest_ops_per_s)).sum();
            report.behind && ops_per_s * BACKLOG_LOAD_DIVISOR >= writer_load.get().into()
        };
        let backlog = |report: &NodeReport| match has_backlog(report) {
            true => cpu(report).max(FULLNESS_WITH_BACKLOG),
            false => 0.0,
        };
        let per_request = match map.members.len() {
            ..MANY_NODES => MOST_CPU_PER_REQUEST,
            MANY_NODES.. => MOST_CPU_PER_REQUEST_AMONG_MANY,
        };
        let most_cpu = (latest * per_request).max(MOST_CPU_OF_SMALL_LOAD);
        let cpu = in_writers(&cpu).min(most_cpu);

        let is_moving = map.is_failing_over()
            || map.shards().iter().any(|shard| matches!(shard.plan, Some(Plan::Move(_))));
        Some(Self {
            latest,
            average: or_requests(&|it| it.ops_per_s),
            cpu,
            strain: cpu.max(in_writers(&backlog)),
            writers: (!is_moving).then(|| count(map)),
            has_lost_writer: has_lost_writer(map),
        })
    }

    /// Whether so many `writers` are nearly full by their CPU or their requests, so that help cannot wait.
    pub fn overwhelms(&self, writers: usize) -> bool {
        self.cpu.max(self.latest) * HALF > writers as f64 * NEARLY_FULL
    }
}

/// How many writers the cluster should have. It rises within seconds, and falls within minutes at most.
///
/// Times are readings of the coordinator's own clock. A new coordinator starts from the number of
/// writers that it finds.
#[derive(Clone, Debug, Default)]
pub struct WriterCount {
    wanted: usize,
    /// Since when the demand has been above `wanted`, and the lowest that it has been since.
    above: Option<(Duration, f64)>,
    /// Since when fewer writers would have done, and the most that have been needed lately.
    below: Option<(Duration, usize)>,
    average_strain: f64,
    /// The average of the latest demands. The shards' own averages take a minute to follow a rise.
    average_latest: f64,
    /// Since when that has been a busy cluster's.
    busy_since: Option<Duration>,
    /// For how long the strain has been counted since the number of writers was set.
    strain_counted_for: Duration,
    updated_at: Option<Duration>,
    /// A move is work too, and so are the cold loads that follow it. Before this time, the strain is put down to those.
    strain_counts_from: Duration,
    /// A failover's backlog arrives as a burst of requests. Until this time, only their average counts.
    backlog_clears_at: Duration,
    /// When writers were last removed, and how many there had been.
    removed: Option<(Duration, usize)>,
    /// Until when so many are kept, because a removal has had to be taken back.
    kept: (Duration, usize),
}

impl WriterCount {
    pub fn new(writers: usize) -> Self {
        Self { wanted: writers, ..Self::default() }
    }

    pub fn wanted(&self) -> usize {
        self.wanted
    }

    /// Takes in one measurement. The count is never raised above the number of `nodes`, except to the `fewest`.
    pub fn update(&mut self, now: Duration, demand: Demand, fewest: usize, nodes: usize) {
        self.wanted = self.wanted.max(fewest);
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        if demand.has_lost_writer {
            self.backlog_clears_at = now + FAILOVER_BACKLOG_CLEARS_WITHIN;
        }
        let latest = match now < self.backlog_clears_at {
            true => demand.latest.min(demand.average),
            false => demand.latest.max(self.proven_strain(now, elapsed, demand)),
        };
        let weight = elapsed.div_duration_f64(STRAIN_AVERAGE_WINDOW).min(1.0);
        self.average_latest += (demand.latest - self.average_latest) * weight;
        let is_busy = self.average_latest >= WRITERS_OF_BUSY_CLUSTER as f64;
        self.busy_since = is_busy.then(|| self.busy_since.unwrap_or(now));
        let writers_for = |demand: f64| writers_for(demand, nodes).max(fewest);

        let (since, lowest) = self.above.unwrap_or((now, latest));
        // The many owners of a failover take its backlog without being counted.
        let present = self.wanted.max(demand.writers.unwrap_or(0));
        self.above = (writers_for(latest) > present).then_some((since, lowest.min(latest)));
        // An only writer saves money at the price of all slack, so it gets help sooner, and from each zone.
        let (patience, least) = match self.wanted == 1 && demand.overwhelms(1) {
            true => (HELP_ONLY_WRITER_AFTER, ONE_IN_EACH_ZONE),
            false => (ADD_WRITERS_AFTER, self.wanted),
        };
        if let Some((_, lowest)) = self.above.filter(|&(since, _)| now - since >= patience) {
            let too_few = self.removed.take().filter(|&(at, _)| now - at < REMOVE_WRITERS_AFTER);
            let mut needed = writers_for(lowest * HEADROOM).max(least.min(nodes));
            if let Some((_, before)) = too_few {
                // Only the requests tell by how much a removal has gone too far.
                if writers_for(demand.latest) <= present {
                    needed = needed.max(before.min(nodes));
                }
                self.kept = (now + KEEP_RETURNED_WRITERS_FOR, needed.min(before));
            }
            return self.set(now, needed);
        }

        // Single samples scatter by more than the headroom, and one would keep a writer for ever.
        let kept = if now < self.kept.0 { self.kept.1 } else { 0 };
        let average = demand.average.max(self.average_latest).max(self.average_strain);
        let enough = writers_for(average * HEADROOM).max(kept);
        let (since, most) = self.below.unwrap_or((now, enough));
        let is_busy = self.busy_since.is_some_and(|since| now - since >= REMOVE_BUSY_WRITERS_AFTER);
        let wait = if is_busy { REMOVE_BUSY_WRITERS_AFTER } else { REMOVE_WRITERS_AFTER };
        // The averages may still be falling in the first half of the wait.
        let most = if now - since < wait / 2 { enough } else { most.max(enough) };
        // Moves alone do not restart the wait. Among many writers, one or another is replaced every minute.
        let has_surplus = demand.writers.is_some_and(|writers| writers > self.wanted);
        let is_settled = !has_surplus && now >= self.backlog_clears_at;
        self.below = (is_settled && enough < self.wanted).then_some((since, most));
        let knows_strain = self.strain_counted_for >= STRAIN_AVERAGE_WINDOW * 3;
        if self.below.is_some() && knows_strain && now - since >= wait {
            self.removed = Some((now, self.wanted));
            // Some stay, in case the demand understates the work or the load has only paused.
            let staying = self.wanted / if is_busy { 4 } else { 2 };
            self.set(now, most.max(staying));
        }
    }

    /// Adds the demand's strain to the average. Returns that strain if it has lasted or is severe, and otherwise zero.
    fn proven_strain(&mut self, now: Duration, elapsed: Duration, demand: Demand) -> f64 {
        // Surplus writers are about to give their shards up, as after a failover.
        if demand.writers.is_none_or(|writers| writers > self.wanted) {
            self.strain_counts_from = now + STRAIN_COUNTS_AFTER_MOVE;
        }
        if now < self.strain_counts_from {
            return 0.0;
        }
        self.strain_counted_for += elapsed;
        let weight = elapsed.div_duration_f64(STRAIN_AVERAGE_WINDOW).min(1.0);
        self.average_strain += (demand.strain - self.average_strain) * weight;
        let is_proven = self.average_strain > self.wanted as f64 || demand.overwhelms(self.wanted);
        if is_proven { demand.strain } else { 0.0 }
    }

    fn set(&mut self, now: Duration, wanted: usize) {
        (self.wanted, self.above, self.below) = (wanted, None, None);
        self.strain_counted_for = Duration::ZERO;
        self.strain_counts_from = now + STRAIN_COUNTS_AFTER_MOVE;
    }
}

/// The writers for a `demand`, of so many `nodes`. One that needs over half of them gets them all: too few standbys
/// would be left to take a zone's place, and they would be called on in the midst of the first trouble.
fn writers_for(demand: f64, nodes: usize) -> usize {
    if demand * 2.0 > nodes as f64 { nodes } else { demand.ceil() as usize }
}

/// How many batches a second each of so many `writers` should cut, if each takes so many calls a second, and
/// bytes. Each batch is one PUT.
///
/// | The cluster's calls a second | A writer's batches a second |
/// |---|---|
/// | Up to 4,200 | 21, with which a delivery's p99 is a quarter of a second on S3 |
/// | From 10,000 | 50, beyond which a batch buys little time. More than three writers share one for every 550 calls instead, from 150 to 450, and keep 25 each. |
/// | Any | At least one for every 750 of its calls, up to 100. At S3's price, a million calls then cost two thirds of a cent. |
/// | Any | Within that limit, also one for every megabyte, since each append waits for its batch's transfer. That costs half a cent a gigabyte. |
pub fn batches_per_s(writers: usize, calls_per_s: f64, bytes_per_s: f64) -> u32 {
    let writers = writers.max(1) as f64;
    // Large records make large batches, which are slow to upload. So each kilobyte counts as a call.
    let cluster_load = calls_per_s.max(bytes_per_s / 1024.0) * writers;
    let most = if writers > ONE_IN_EACH_ZONE as f64 { 100.0 } else { 50.0 };
    let share = ((cluster_load / 550.0).clamp(150.0, 450.0) / writers).clamp(25.0, most);
    let least = (calls_per_s / 750.0).max(bytes_per_s / 1e6);
    (cluster_load / 200.0).clamp(21.0, share).max(least).min(100.0).round() as u32
}

/// Whether a writer has failed, and its shards have yet to get other owners.
pub fn has_lost_writer(map: &ClusterMap) -> bool {
    map.to_recover().any(|node| map.shards_of(node).next().is_some())
        || map.free_shards().any(|shard| shard.inherited)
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
/// shards first. So the choice stays the same while shards move to carry it out. Among standbys those
/// on the best machines come first, and then the idler ones. While a writer drains it is the younger ones, which a deploy has
/// passed already. Slow nodes come last.
pub fn spread_over_zones(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    candidates: &BTreeSet<NodeEpoch>,
    count: usize,
) -> BTreeSet<NodeEpoch> {
    spread_avoiding(map, heartbeats, candidates, count, |node| waiver::is_slow(heartbeats, node))
}

/// The standby that would be [chosen](choose) in the place of `writer`, if that were slow.
pub(super) fn successor(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writer: NodeEpoch,
) -> Option<NodeEpoch> {
    let (owners, is_slow) = (map.owners(), |it| it == writer || waiver::is_slow(heartbeats, it));
    let candidates = &fit_nodes(map, heartbeats) | &owners;
    let chosen = spread_avoiding(map, heartbeats, &candidates, count(map), is_slow);
    chosen.difference(&owners).next().copied().filter(|_| !chosen.contains(&writer))
}

fn spread_avoiding(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    candidates: &BTreeSet<NodeEpoch>,
    count: usize,
    is_slow: impl Fn(NodeEpoch) -> bool,
) -> BTreeSet<NodeEpoch> {
    let held = hashes_held(map);
    let is_deploying = map.owners().iter().any(|&it| map.is_live(it) && !map.takes_shards(it));
    let has_weight = |node: &&NodeEpoch| map.members.get(node).is_some_and(|it| it.weight > 0);
    let mut ranked = Vec::from_iter(candidates.iter().filter(has_weight).copied());
    ranked.sort_by_cached_key(|&node| {
        let standby = heartbeats.get(&node).filter(|_| !held.contains_key(&node));
        let health = standby.map(|Heartbeat { report, .. }| {
            let youth = is_deploying.then_some(Reverse(node));
            (report.wake_delay.grade(), youth, report.busy_percent / BUSY_PERCENT_STEP)
        });
        (is_slow(node), Reverse(held.get(&node)), health, rendezvous_score(node, 0))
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
