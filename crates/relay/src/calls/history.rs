//! What the relay knew of each shard's progress at earlier times.
//!
//! A change that has lain in the node for long must not reach a later stream of its name. Its arrival is known only by
//! this node's uptime, and a deletion only by its [`LogicalTime`]. The history turns the first into the second, and always
//! errs towards the past. So no clock of another node has a part in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::cluster::Shard;
use freshet_core::{BatchNo, LogPosition, LogicalTime, NameHash, NodeEpoch, StreamEpoch};
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::NOTE_PROGRESS_EVERY;
use parking_lot::RwLock;

use crate::peers::{PeerLink, PeerTable};

/// The older ones are thinned out, so that their distance stays a small part of their age.
const MOST_SAMPLES: usize = 64;

/// Oldest first.
#[derive(Default)]
pub(super) struct ShardHistory(RwLock<Vec<Sample>>);

struct Sample {
    at: Instant,
    map: LogPosition,
    /// In the order of their ranges.
    shards: Arc<[ShardEpoch]>,
    /// Each owner's durable prefix, by its link or its heartbeat.
    durable: BTreeMap<NodeEpoch, BatchNo>,
}

#[derive(Clone, Copy)]
struct ShardEpoch {
    last: NameHash,
    epoch: StreamEpoch,
    /// It may be sealed.
    owner: Option<NodeEpoch>,
}

impl ShardEpoch {
    fn of(shard: &Shard) -> Self {
        Self { last: shard.range.last, epoch: shard.epoch, owner: shard.owner() }
    }

    /// A shard without an owner changes next in a later epoch.
    fn reached(self, prefix_of: impl FnOnce(NodeEpoch) -> BatchNo) -> LogicalTime {
        match self.owner {
            Some(owner) => LogicalTime { epoch: self.epoch, batch: prefix_of(owner) },
            None => LogicalTime { epoch: self.epoch + 1, batch: BatchNo(0) },
        }
    }
}

/// A logical time that the shard of `hash` has reached by now.
pub(super) fn reached_now(context: &NodeContext, peers: &PeerTable, hash: NameHash) -> LogicalTime {
    context.map_watcher.peek(|map| ShardEpoch::of(map.shard_of(hash))).reached(|owner| {
        let by_link = peers.link(owner).map(|link| link.durable_prefix());
        context.owner_progress.of(owner).max(by_link.unwrap_or_default())
    })
}

impl ShardHistory {
    /// Takes a sample if one is due. It is dated after it has been taken, since the thread may stall in between.
    pub fn observe(&self, context: &NodeContext, links: &[Arc<PeerLink>]) {
        let mut samples = self.0.write();
        if samples.last().is_some_and(|last| context.host.now() - last.at < NOTE_PROGRESS_EVERY) {
            return;
        }
        let Some(mut durable) = context.owner_progress.of_all() else { return };
        for link in links {
            let prefix = durable.entry(link.peer).or_default();
            *prefix = link.durable_prefix().max(*prefix);
        }
        let map = context.map();
        let shards = match samples.last().filter(|last| last.map == map.position) {
            Some(last) => last.shards.clone(),
            None => map.shards().iter().map(ShardEpoch::of).collect(),
        };
        let at = context.host.now();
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

    /// A logical time that the shard of `hash` had reached by `at`. Every later creation or deletion has a later one.
    ///
    /// The node's first sample also stands for the time in which the node started. Otherwise a restart of all nodes would
    /// refuse the changes that had waited for it. The result is `None` until then.
    pub fn reached_by(&self, at: Instant, hash: NameHash) -> Option<LogicalTime> {
        let samples = self.0.read();
        let sample = samples.get(samples.partition_point(|it| it.at <= at).saturating_sub(1))?;
        let shard = sample.shards.get(sample.shards.partition_point(|it| it.last < hash))?;
        Some(shard.reached(|owner| sample.durable.get(&owner).copied().unwrap_or_default()))
    }
}
