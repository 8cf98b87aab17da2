//! Checking and repairing [the order of a shard's runs](RunOrder), for a new owner or a rebuild.
//! Both steps outlast any outage of the store.

use std::sync::Arc;

use freshet_core::HashSeed;
use freshet_host::Backoff;
use freshet_meta::TableRow;
use freshet_storage::lsm::compaction::Compaction;
use freshet_storage::lsm::{Manifest, RunOrder, RunReader, TableSizes};
use freshet_storage::{ObjectIdAllocator, ObjectIdLease, ReadError};

use crate::config::NodeConfig;

pub struct RunRepair<'a> {
    pub run_reader: &'a Arc<RunReader>,
    pub seed: HashSeed,
    pub sizes: TableSizes,
    pub config: &'a NodeConfig,
}

impl RunRepair<'_> {
    pub async fn order_of(&self, manifest: &Manifest) -> RunOrder {
        let mut backoff =
            Backoff::new(self.run_reader.bucket().host(), "a check of a shard's runs");
        loop {
            match RunOrder::of(self.run_reader, self.seed, manifest).await {
                Ok(order) => return order,
                Err(error) => backoff.wait(error).await,
            }
        }
    }

    /// Writes a run that replaces all of the manifest's. Returns its rows, and the lease of its objects.
    /// It fails only if a run is damaged.
    pub async fn write_run(
        &self,
        manifest: &Manifest,
        object_ids: &Arc<ObjectIdAllocator>,
    ) -> Result<(Vec<TableRow>, Arc<ObjectIdLease>), ReadError> {
        let Self { run_reader, seed, sizes, config } = *self;
        let shard = manifest.range.start;
        tracing::warn!(%shard, "repairing runs that an earlier release has left out of order");
        let mut backoff = Backoff::new(run_reader.bucket().host(), "a repair of a shard's runs");
        loop {
            let compaction = Compaction {
                run_reader: run_reader.clone(),
                lease: object_ids.lease(),
                seed,
                sizes,
                spill: config.spill_policy(),
                range: manifest.range,
                inputs: manifest.runs.clone(),
                from_oldest: true,
                tombstone_retention: Some(config.feed_retention),
                tombstone_grace: Default::default(),
                keys_expired_before: Default::default(),
            };
            match compaction.repair(|loss| tracing::warn!(%shard, "repair: {loss}")).await {
                Ok(output) => {
                    let rows = output.tables.iter().map(|table| table.row(shard)).collect();
                    return Ok((rows, compaction.lease));
                }
                Err(error) if error.is_damage() => return Err(error),
                Err(error) => backoff.wait(error).await,
            }
        }
    }
}
