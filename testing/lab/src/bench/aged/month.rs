//! One month on the simulated cluster: 29 days that are counted, and a day of inspection.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_core::codec::Versioned;
use freshet_load::Latencies;
use freshet_sim::sandbox;
use freshet_storage::keys;
use freshet_storage::lsm::{Table, TableSizes};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::population::Population;
use super::projection::{Bill, marker_amplification};
use super::reduction::{DAYS_PER_MONTH, Reduction, TARGET_SHARDS, TARGET_WRITERS};
use super::simulated::SimulatedCluster;

/// The failovers of an inspection are of three kinds, and there are this many of each.
const FAILOVERS_OF_EACH_KIND: usize = 8;
const COLD_READS_PER_FAILOVER: usize = 16;
/// Enough to reach every shard.
const FAILOVER_APPENDS: usize = 32;

/// What a checkpoint every 5 s adds to a month that has one every hour.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FirstHour {
    pub bill: Bill,
    pub runs_per_shard: f64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Month {
    #[serde(flatten)]
    pub bill: Bill,
    /// These seven are projected to full size.
    pub appended_tb: f64,
    pub stored_tb: f64,
    pub in_runs_gb: f64,
    pub directories_gb: f64,
    pub million_stream_objects: f64,
    pub runs_per_shard: f64,
    pub manifest_rows: f64,
    /// The filters and indexes of one writer's shards, at full size.
    pub indexes_mb: f64,
    /// The rest are as measured. This is the node's memory for heads and caches.
    pub memory_mb: f64,
    pub manifest_row_bytes: f64,
    /// For how long the record had been dead that has been so for longest, and is still in the bucket.
    pub dead_for_hours: f64,
    /// The median time from the writer's death until appends to some devices have been acknowledged.
    pub failover_ms: f64,
    /// These are timed on a new owner that has no block in its caches.
    pub first_chunk_p50_ms: f64,
    pub first_chunk_p99_ms: f64,
    pub listing_max_ms: f64,
    pub records_read_back: u64,
}

impl Month {
    pub async fn live(
        cluster: &mut SimulatedCluster,
        population: &mut Population,
        reduction: Reduction,
    ) -> Result<Self> {
        let days = DAYS_PER_MONTH - 1;
        let appended_before = population.appended_bytes;
        cluster.begin_counting();
        let mut month = Self::default();
        // Compactions come in waves, so what they leave is a mean over the days.
        for _ in 0..days {
            population.live(cluster, 1).await?;
            month.add_holdings(cluster, reduction, 1.0 / f64::from(days)).await?;
        }
        let usage = cluster.usage(population.appended_bytes - appended_before);
        month.bill = usage.project(reduction, days);
        month.note_bucket(cluster, population, reduction)?;
        month.time_failovers(cluster, population, reduction).await?;
        month.records_read_back = population.read_back(cluster, DAYS_PER_MONTH.into()).await?;
        let appended_bytes = (population.appended_bytes - appended_before) as f64;
        month.appended_tb = appended_bytes * reduction.byte_factor() / 1e12;
        Ok(month)
    }

    /// Adds the first hour, and then works out the figures that depend on it.
    pub fn include(&mut self, first_hour: &FirstHour) {
        self.bill = self.bill.plus(1.0, &first_hour.bill);
        self.runs_per_shard += first_hour.runs_per_shard;
        let full_tables = self.in_runs_gb * 1e9 / TableSizes::default().object_bytes as f64;
        self.manifest_rows = full_tables + self.runs_per_shard * TARGET_SHARDS;
        let manifest_bytes = self.manifest_rows * self.manifest_row_bytes;
        self.bill.amplification[3] = marker_amplification(manifest_bytes, self.appended_tb * 1e12);
    }

    async fn add_holdings(
        &mut self,
        cluster: &SimulatedCluster,
        reduction: Reduction,
        weight: f64,
    ) -> Result<()> {
        let tables = cluster.tables().await?;
        let sum = |part: fn(&Table) -> u64| tables.iter().map(part).sum::<u64>() as f64 * weight;
        let records = sum(|table| table.directory.into());
        let directories = (sum(Table::bytes) - records) * reduction.stream_factor();
        let indexes = sum(|table| table.index.raw_bytes.into()) * reduction.stream_factor();
        self.in_runs_gb += (records * reduction.byte_factor() + directories) / 1e9;
        self.directories_gb += directories / 1e9;
        self.indexes_mb += indexes / TARGET_WRITERS / 1e6;
        self.manifest_row_bytes += sum(|table| table.to_bytes().len() as u64) / tables.len() as f64;
        let gauges = cluster.node().gauges();
        self.runs_per_shard += gauges.runs as f64 / f64::from(reduction.shards) * weight;
        self.memory_mb += (gauges.cached_bytes as f64 + gauges.head_bytes as f64) / 1e6 * weight;
        Ok(())
    }

    /// Measures the bucket, and searches all of it for records that should have left.
    fn note_bucket(
        &mut self,
        cluster: &SimulatedCluster,
        population: &mut Population,
        reduction: Reduction,
    ) -> Result<()> {
        let now = sandbox::now();
        let reclaim_within = cluster.node().config().reclaim_within;
        let dead = population.take_dead_records(now.saturating_sub(reclaim_within));
        let objects = cluster.store.objects.lock();
        let earliest = objects.values().filter_map(|object| dead.earliest_in(object)).min();
        let dead_for = earliest.map_or(Duration::ZERO, |died| now.saturating_sub(died));
        self.dead_for_hours = dead_for.div_duration_f64(reduction.day) * 24.0;
        let hours = self.dead_for_hours;
        ensure!(
            dead_for <= reclaim_within,
            "a record that died {hours:.1} hours ago is still stored"
        );

        let stream_objects = objects.iter().filter(|(key, _)| key.starts_with(keys::STREAMS));
        let bytes: usize = stream_objects.clone().map(|(_, object)| object.len()).sum();
        self.stored_tb = bytes as f64 * reduction.byte_factor() / 1e12 + self.in_runs_gb / 1e3;
        self.million_stream_objects =
            stream_objects.count() as f64 * reduction.stream_factor() / 1e6;
        Ok(())
    }

    /// Lives for a day in which the writer is killed again and again. Each kind of call is timed after
    /// failovers of its own, since any call warms the caches for the next.
    async fn time_failovers(
        &mut self,
        cluster: &mut SimulatedCluster,
        population: &mut Population,
        reduction: Reduction,
    ) -> Result<()> {
        let [mut failovers, mut first_chunks, mut listings]: [Latencies; 3] = Default::default();
        let any_place = || sandbox::random_within(0..reduction.streams.into()) as usize;
        let failovers_in_all = 3 * FAILOVERS_OF_EACH_KIND;
        for step in 0..failovers_in_all.max(reduction.steps_per_day as usize) {
            population.wait_for_step(cluster).await;
            population.step(cluster).await?;
            if step >= failovers_in_all {
                continue;
            }
            cluster.kill_writer().await?;
            population.note_kill(sandbox::now());
            let killed = sandbox::now();
            match step % 3 {
                0 => {
                    population.append_to_devices(cluster, FAILOVER_APPENDS).await?;
                    failovers.record(sandbox::now() - killed);
                }
                1 => {
                    cluster.until_cold().await?;
                    let reads = (0..COLD_READS_PER_FAILOVER)
                        .map(|_| population.read_first_chunk(&*cluster, any_place()));
                    try_join_all(reads).await?.into_iter().for_each(|it| first_chunks.record(it));
                }
                _ => {
                    cluster.until_cold().await?;
                    listings.record(population.list_page(cluster, any_place()).await?);
                }
            }
        }
        let percentile = |of: &Latencies, percent| of.percentile_ms(percent).unwrap_or(f64::NAN);
        self.failover_ms = percentile(&failovers, 50.0);
        self.first_chunk_p50_ms = percentile(&first_chunks, 50.0);
        self.first_chunk_p99_ms = percentile(&first_chunks, 99.0);
        self.listing_max_ms = percentile(&listings, 100.0);
        Ok(())
    }
}
