//! What an owner knows of the shards that are planned to come to it.

use std::collections::BTreeMap;

use freshet_core::NameHash;
use freshet_core::cluster::{Heartbeats, Shard};
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Arrivals {
    /// The shards for which the caches have been filled.
    ready: Mutex<Vec<NameHash>>,
    /// Each shard's requests a second at its last owner. Measured afresh, the requests that piled up
    /// during the handoff would make it look hot, and get shards moved in the middle of a failover.
    loads: Mutex<BTreeMap<NameHash, u32>>,
}

impl Arrivals {
    pub fn ready(&self) -> Vec<NameHash> {
        self.ready.lock().clone()
    }

    pub(crate) fn set_ready(&self, shards: &[Shard]) {
        *self.ready.lock() = shards.iter().map(Shard::id).collect();
    }

    pub(crate) fn note_loads(&self, shards: &[Shard], survey: &Heartbeats) {
        let load_of = |shard: &Shard| {
            let loads = &survey.get(&shard.owner()?)?.report.loads;
            loads.iter().find(|it| it.shard == shard.id()).map(|it| (it.shard, it.ops_per_s))
        };
        self.loads.lock().extend(shards.iter().filter_map(load_of));
    }

    pub(crate) fn take_load(&self, shard: NameHash) -> Option<u32> {
        self.loads.lock().remove(&shard)
    }
}
