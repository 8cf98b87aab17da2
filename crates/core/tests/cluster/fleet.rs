//! A model cluster that carries out the balancer's plans, under a load that a test chooses.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::cluster::failure_detector::fit_nodes;
use freshet_core::cluster::placement::{choose_owners, plan_changes};
use freshet_core::cluster::*;
use freshet_core::{BatchNo, NameHash, NodeEpoch};

/// Far more rounds of plans than any change needs.
const ROUNDS: usize = 40;

#[derive(Default)]
pub struct Fleet {
    pub map: ClusterMap,
    /// Requests a second that are spread evenly over the hashes.
    pub even_ops_per_s: f64,
    /// Streams that are busy by themselves, and their requests a second.
    pub hot: Vec<(NameHash, u32)>,
    /// How many nodes should own shards, if not all.
    pub writers: Option<usize>,
    pub waived_parts: BTreeMap<NodeEpoch, u8>,
    pub wake_delays: BTreeMap<NodeEpoch, WakeDelay>,
}

pub fn member(weight: u16) -> Member {
    Member {
        url: String::new(),
        peer_address: String::new(),
        zone: String::new(),
        weight,
        window: 32,
        log_buckets: Default::default(),
        sealed: false,
        versions: SupportedVersions::THIS_RELEASE,
        release: String::new(),
    }
}

impl Fleet {
    /// At rest, with the nodes numbered from 1.
    pub fn of(weights: impl IntoIterator<Item = u16>) -> Self {
        let mut fleet = Self::default();
        fleet.join(weights);
        fleet.settle();
        fleet
    }

    pub fn join(&mut self, weights: impl IntoIterator<Item = u16>) {
        weights.into_iter().for_each(|weight| self.map.apply(Command::Join(member(weight))));
    }

    pub fn heartbeats(&self) -> Heartbeats {
        let report = NodeReport { settled: true, ..NodeReport::default() };
        let well = Heartbeat { report, ..Heartbeat::default() };
        let mut heartbeats: Heartbeats =
            self.map.live().map(|(node, _)| (node, well.clone())).collect();
        for shard in self.map.shards() {
            let hot = self.hot.iter().filter(|(hash, _)| shard.range.contains(*hash));
            let even = (self.even_ops_per_s * shard.range.share()) as u32;
            let ops_per_s = hot.fold(even, |sum, (_, ops_per_s)| sum + ops_per_s);
            if let Some(heartbeat) = shard.owner().and_then(|owner| heartbeats.get_mut(&owner)) {
                heartbeat.report.loads.push(ShardLoad {
                    shard: shard.id(),
                    ops_per_s,
                    latest_ops_per_s: ops_per_s,
                    run_bytes: 0,
                });
            }
        }
        for (node, heartbeat) in &mut heartbeats {
            heartbeat.report.waived_parts = self.waived_parts.get(node).copied().unwrap_or(0);
            heartbeat.report.wake_delay = self.wake_delays.get(node).copied().unwrap_or_default();
        }
        heartbeats
    }

    pub fn fit(&self) -> BTreeSet<NodeEpoch> {
        fit_nodes(&self.map, &self.heartbeats())
    }

    pub fn plan_changes(&self) -> Vec<PlanChange> {
        let writers = writers::choose(
            &self.map,
            &self.heartbeats(),
            &self.fit(),
            self.writers.unwrap_or(usize::MAX),
        );
        plan_changes(&self.map, &self.heartbeats(), &self.fit(), &writers)
    }

    /// Carries out plans until there are none, and returns the fraction of all hashes that was
    /// moved.
    pub fn settle(&mut self) -> f64 {
        self.settle_until(<[_]>::is_empty)
    }

    /// As above, but stops before the first round of plans that `is_last` picks.
    pub fn settle_until(&mut self, is_last: impl Fn(&[PlanChange]) -> bool) -> f64 {
        let free = self.map.shards().iter().filter(|shard| shard.ownership == Ownership::Free);
        self.map.apply(Command::Assign(choose_owners(
            &self.map,
            &self.heartbeats(),
            &self.fit(),
            1,
            free,
        )));
        let mut moved = 0.0;
        for _ in 0..ROUNDS {
            let orders = self.plan_changes();
            if is_last(&orders) {
                return moved;
            }
            self.map.apply(Command::ChangePlans(orders));
            moved += self.obey();
        }
        panic!("placement does not come to rest");
    }

    fn obey(&mut self) -> f64 {
        let mut moved = 0.0;
        for shard in self.map.shards().to_vec() {
            let (Some(node), Some(plan)) = (shard.owner(), shard.plan) else { continue };
            let shards = vec![shard.id()];
            self.map.apply(match plan {
                Plan::Split => Command::Split { node, shards },
                Plan::Move(to) => {
                    moved += shard.range.share();
                    let new_owners = vec![NewOwner { shard: shard.id(), node: to }];
                    Command::Release { node, shards, new_owners }
                }
            });
        }
        moved
    }

    /// Each node's part of the hashes, against what its weight entitles it to.
    pub fn levels(&self) -> BTreeMap<NodeEpoch, f64> {
        let weights: f64 = self.map.live().map(|(_, member)| f64::from(member.weight)).sum();
        let level = |(node, member): (NodeEpoch, &Member)| {
            let share: f64 = self.map.shards_of(node).map(|shard| shard.range.share()).sum();
            (node, share * weights / f64::from(member.weight))
        };
        self.map.live().filter(|(_, member)| member.weight > 0).map(level).collect()
    }

    pub fn assert_balanced(&self) {
        for (node, level) in self.levels() {
            assert!((0.79..1.21).contains(&level), "node {node} has {level} of its share");
        }
    }
}

pub fn gap(from: u64) -> WalGap {
    WalGap { from: BatchNo(from), stated_end: BatchNo(9), reason: "lost".into() }
}
