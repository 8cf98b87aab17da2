//! Remembers which shards release 0.2.0 has served, until the upgrade from it is finalised.
//!
//! That release does not end the [outage](crate::outage_log) that a shard arrives with. Its whole time as the
//! owner would otherwise count as an outage, and bring back the streams whose TTLs have lapsed in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, ClusterVersion};
use freshet_core::stream::{OutageRow, ShardOutage};
use freshet_core::{HashRange, NameHash, StreamEpoch};

pub(super) struct EarlierOwners {
    /// The map when this node joined. `None` if the upgrade had been finalised by then.
    first_map: Option<Arc<ClusterMap>>,
    /// The latest epoch in which each shard has been seen with an owner of that release, by its first hash.
    epochs: BTreeMap<NameHash, (HashRange, StreamEpoch)>,
}

impl EarlierOwners {
    pub fn new(map: Arc<ClusterMap>) -> Self {
        let first_map = (map.version() < ClusterVersion::V2).then(|| map.clone());
        let mut this = Self { first_map, epochs: BTreeMap::new() };
        this.note(&map);
        this
    }

    pub fn note(&mut self, map: &ClusterMap) {
        for (&node, _) in
            map.members.iter().filter(|(_, it)| it.versions.newest < ClusterVersion::V2)
        {
            self.epochs.extend(map.shards_of(node).map(|it| (it.id(), (it.range, it.epoch))));
        }
    }

    /// The outages in the `rows` of the shard with this ID, in which those that the earlier release should have ended are empty.
    pub fn true_outages(&self, shard: NameHash, rows: &[OutageRow]) -> Vec<ShardOutage> {
        let nearest = self.epochs.range(..=shard).next_back().map(|(_, seen)| *seen);
        let seen = nearest.filter(|(range, _)| range.contains(shard)).map(|(_, epoch)| epoch);
        // An owner that had left before this node joined is known by not having begun an outage.
        let has_row = |epoch| rows.iter().any(|row| row.epoch == epoch);
        let at_join = self.first_map.as_ref().map(|map| map.shard_of(shard));
        let unseen = at_join.filter(|it| it.owner().is_none() && !has_row(it.epoch));
        let served_in = seen.max(unseen.map(|it| it.epoch));
        let judge = |&OutageRow { outage, epoch }: &OutageRow| {
            let is_void = !outage.has_end() && Some(epoch) < served_in;
            if is_void { outage.ended_by(outage.start) } else { outage }
        };
        rows.iter().map(judge).collect()
    }
}
