//! What the relay knew of each shard's progress at earlier times.
//!
//! A change that has lain in the node for long must not reach a later stream of its name. Its arrival is known only by
//! this node's uptime, and a deletion only by its [`LogicalTime`]. The history turns the first into the second, and always
//! errs towards the past. So no clock of another node has a part in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::cluster::ClusterMap;
use freshet_core::{BatchNo, LogPosition, LogicalTime, NameHash, NodeEpoch, StreamEpoch};
use freshet_host::Instant;
use freshet_membership::timing::relay::NOTE_PROGRESS_EVERY;
use parking_lot::RwLock;

use super::route_table::ShardDestination;
use crate::peers::PeerLink;

/// The older ones are thinned out, so that their distance stays a small part of their age.
const MOST_SAMPLES: usize = 64;

/// Oldest first.
#[derive(Default)]
pub(super) struct ShardHistory(RwLock<Vec<Sample>>);

struct Sample {
    at: Instant,
    map: LogPosition,
    shards: Arc<[ShardDestination]>,
    /// The durable prefix of each owner that has been heard from on its present link.
    durable: BTreeMap<NodeEpoch, BatchNo>,
}

impl ShardHistory {
    /// Takes a sample if one is due. It is dated by `now` after it has been taken, since the thread may stall in between.
    pub fn observe(&self, map: &ClusterMap, links: &[Arc<PeerLink>], now: impl Fn() -> Instant) {
        let mut samples = self.0.write();
        if samples.last().is_some_and(|last| now() - last.at < NOTE_PROGRESS_EVERY) {
            return;
        }
        let shards = match samples.last().filter(|last| last.map == map.position) {
            Some(last) => last.shards.clone(),
            None => map.shards().iter().map(|it| ShardDestination::of(it, map)).collect(),
        };
        let prefixes = links.iter().map(|link| (link.peer, link.durable_prefix()));
        let durable = prefixes.filter(|&(_, prefix)| prefix > BatchNo(0)).collect();
        let at = now();
        samples.push(Sample { at, map: map.position, shards, durable });
        if samples.len() > MOST_SAMPLES {
            let loss = |index: usize| {
                let (before, after) = (samples[index - 1].at, samples[index + 1].at);
                (after - before).div_duration_f32(at - before)
            };
            let least = (1..MOST_SAMPLES).min_by(|&a, &b| loss(a).total_cmp(&loss(b)));
            samples.remove(least.expect("there are samples between the first and the last"));
        }
    }

    /// A logical time that the stream's shard had reached by `at`. Every later deletion has a later one.
    ///
    /// A node that had never heard from an owner of the shard knows only the present `map`. Earlier owners' deletions are
    /// then taken to be earlier than `at`, or else a restart of all nodes would refuse the changes that had waited for it.
    pub fn reached_by(&self, at: Instant, hash: NameHash, map: &ClusterMap) -> LogicalTime {
        let samples = self.0.read();
        let earlier = &samples[..samples.partition_point(|it| it.at <= at)];
        let known = earlier.iter().rev().find_map(|sample| {
            let shard = ShardDestination::find(&sample.shards, hash);
            Some(LogicalTime { epoch: shard.epoch, batch: *sample.durable.get(&shard.owner?)? })
        });
        known.unwrap_or_else(|| {
            let shard = ShardDestination::of(map.shard_of(hash), map);
            let epoch = StreamEpoch(shard.epoch.0 + u64::from(shard.owner.is_none()));
            LogicalTime { epoch, batch: BatchNo(0) }
        })
    }
}
