//! `bench sweep`: the time and the memory that a sweep takes with millions of manifest rows.
//!
//! The objects are empty, and their manifest rows belong to no shard, so only the sweep meets them.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use freshet_fake_s3::client_builder;
use freshet_harness::procfs;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use tokio::time::sleep;

use super::RigOptions;
use super::progress::progress;
use super::rig::Rig;

/// A node epoch that the cluster never reaches, and so counts as finished.
const WRITER: u64 = 1 << 40;
/// One object in this many has no row.
const ORPHAN_ONE_IN: u64 = 1000;
const PUTS_IN_FLIGHT: usize = 256;

#[derive(Args, Debug)]
pub struct SweepOptions {
    /// Manifest rows to store
    #[arg(long, default_value_t = 9_000_000)]
    rows: u64,
    /// How many of those rows' objects to store. One in 1,000 is left without its row
    #[arg(long, default_value_t = 900_000, value_parser = value_parser!(u64).range(1..))]
    objects: u64,
    /// How long to wait for the sweep
    #[arg(long, default_value = "30m", value_parser = humantime::parse_duration)]
    patience: Duration,
    #[command(flatten)]
    rig: RigOptions,
}

pub async fn run(SweepOptions { rows, objects, patience, rig }: SweepOptions) -> Result<()> {
    ensure!(objects <= rows, "--objects must be no more than --rows");
    rig.run(async |rig| {
        // No sweep may see the objects before their rows.
        rig.cluster.terminate_together(&Vec::from_iter(0..rig.nodes)).await?;
        let state = rig.cluster.state();
        let store = client_builder(&state.store_url).build()?;
        let insert = format!(
            "insert into freshet.tables
            select n / 512 + 1, {WRITER}, n, decode(repeat(md5(n::text), 8), 'hex')
            from generate_series(0, {rows} - 1) as n where n % {ORPHAN_ONE_IN} <> 0;
            analyze freshet.tables"
        );
        let bar = progress("Storing objects", objects);
        let put = |serial| {
            let store = store.clone();
            tokio::spawn(async move { store.put(&key(serial), PutPayload::new()).await })
        };
        let puts = stream::iter(0..objects).map(put).buffer_unordered(PUTS_IN_FLIGHT);
        let puts =
            puts.err_into().try_for_each(async |put| put.map(|_| bar.inc(1)).map_err(Into::into));
        tokio::try_join!(rig.cluster.sql().query(&insert), puts)?;

        let kept = objects - objects.div_ceil(ORPHAN_ONE_IN);
        time_sweep(rig, kept, patience).await?;
        let listed = store.list(Some(&"runs".into()));
        let is_orphan = |key: &Path| key.as_ref().ends_with("000") || key.as_ref().ends_with(".0");
        let count = async |count, object: object_store::ObjectMeta| {
            Ok(count + u64::from(!is_orphan(&object.location)))
        };
        let left = listed.try_fold(0, count).await?;
        ensure!(left == kept, "of {kept} objects that have a row, {left} are left");
        Ok(())
    })
    .await
}

fn key(serial: u64) -> Path {
    format!("runs/{WRITER}.{serial}").into()
}

/// Starts the nodes, and waits until their coordinator has left only `kept` run objects.
async fn time_sweep(rig: &mut Rig, kept: u64, patience: Duration) -> Result<()> {
    let lists_before = rig.stats().await?.list;
    let began = Instant::now();
    for node in 0..rig.nodes {
        rig.cluster.restart(node).await?;
    }
    let coordinator = rig.cluster.state().nodes[rig.cluster.coordinator().await?].pid;
    rig.note("resident_before_mb", procfs::resident_bytes(coordinator)? as f64 / 1e6);
    loop {
        let stats = rig.stats().await?;
        rig.note("sweep_s", began.elapsed().as_secs_f64());
        rig.note("lists", stats.list - lists_before);
        rig.note("peak_resident_mb", procfs::peak_resident_bytes(coordinator)? as f64 / 1e6);
        if stats.prefixes["runs/"].objects <= kept {
            return Ok(());
        }
        ensure!(began.elapsed() < patience, "the sweep has not finished");
        sleep(Duration::from_millis(200)).await;
    }
}
