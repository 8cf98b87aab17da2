//! `bench cold`: failovers, and then histories and listings that no node has cached.

use std::time::Instant;

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use freshet_client::{Client, Expiry, Seq, Start, StreamName};
use freshet_load::Latencies;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::progress::progress;
use super::rig::Rig;
use super::shelf::{Shelf, write};
use super::{RigOptions, probe};

const RECORDS_PER_BATCH: u64 = 3_000;
const BATCHES_IN_FLIGHT: usize = 32;
const FAILOVERS: usize = 7;
/// Enough to meet every shard of the killed node.
const STREAMS_PER_FAILOVER: usize = 100;
const PAGE_STREAMS: usize = 1000;
/// Each page warms the caches for the next, so more would not be cold.
const COLD_PAGES: usize = 10;

#[derive(Args, Debug)]
pub struct ColdOptions {
    /// Streams to create
    #[arg(long, default_value_t = 210_000, value_parser = value_parser!(u64).range(1..))]
    streams: u64,
    /// Records in each of them
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..))]
    records: u64,
    /// Histories to time
    #[arg(long, default_value_t = 500)]
    samples: u64,
    #[command(flatten)]
    rig: RigOptions,
}

/// The streams of the benchmark, which all have the same number of records.
#[derive(Clone, Copy)]
struct Histories {
    shelf: Shelf,
    streams: u64,
    records: u64,
}

pub async fn run(ColdOptions { streams, records, samples, rig }: ColdOptions) -> Result<()> {
    rig.run(async |rig| {
        let histories = Histories { shelf: Shelf::new("cold", rig.seed), streams, records };
        let mut names = Vec::from_iter((0..streams).map(|stream| histories.shelf.name(stream)));
        names.sort();
        histories.fill(&rig.client).await?;
        rig.settle().await?;
        let gauges = rig.gauges().await?;
        rig.note("shards", gauges.shards);
        rig.note("runs", gauges.runs);
        let rows = rig.cluster.sql().query("select count(*) from freshet.tables").await?;
        rig.note("manifest_rows", rows.trim().parse::<u64>()?);

        let failovers = histories.time_failovers(rig).await?;
        rig.note_latencies("failover", &failovers);

        rig.replace_nodes(rig.nodes).await?;
        let pages = histories.time_pages(&rig.client, &names).await?;
        rig.note_latencies("cold_page", &pages);

        rig.replace_nodes(rig.nodes).await?;
        rig.store.prepare_bare_gets().await?;
        let bar = progress("Reading histories", 2 * samples);
        let (bare_gets, reads) = tokio::try_join!(
            probe::time(samples, &bar, async |_| rig.store.bare_get().await),
            probe::time(samples, &bar, async |_| histories.read_any(&rig.client).await),
        )?;
        rig.note_latencies("bare_get", &bare_gets);
        rig.note_latencies("first_chunk", &reads);

        rig.replace_nodes(rig.nodes).await?;
        for walk in ["cold_walk_s", "warm_walk_s"] {
            let began = Instant::now();
            let listed: Vec<_> = rig.client.list_all("").map_ok(|it| it.name).try_collect().await?;
            rig.note(walk, began.elapsed().as_secs_f64());
            ensure!(listed == names, "{} names were listed, or wrong ones", listed.len());
        }
        rig.verify(streams).await.map(drop)
    })
    .await
}

impl Histories {
    async fn fill(self, client: &Client) -> Result<()> {
        let Self { shelf, streams, records } = self;
        let per_batch = RECORDS_PER_BATCH.div_ceil(records);
        let bar = progress("Creating streams", streams.div_ceil(per_batch));
        let send = |first: u64| {
            let client = client.clone();
            let batch = first..streams.min(first + per_batch);
            let creates = batch.map(move |stream| shelf.create(stream, records, Expiry::Never));
            tokio::spawn(async move { write(&client, creates).await })
        };
        let batches = stream::iter((0..streams).step_by(per_batch as usize));
        let mut answers = batches.map(send).buffer_unordered(BATCHES_IN_FLIGHT);
        while let Some(answer) = answers.try_next().await? {
            answer?;
            bar.inc(1);
        }
        Ok(())
    }

    /// Reads and checks the first chunk of a stream that is drawn at random.
    async fn read_any(self, client: &Client) -> Result<()> {
        let stream = rand::random_range(0..self.streams);
        let name = self.shelf.name(stream);
        let chunk = client.stream(name.as_str())?.read(Start::Oldest).await?;
        ensure!(self.shelf.check(stream, 0, &chunk)? > 0, "the first chunk of {name} is empty");
        Ok(())
    }

    /// The times from the kill of a writer until cold streams of all shards have been read.
    async fn time_failovers(self, rig: &mut Rig) -> Result<Latencies> {
        let bar = progress("Killing writers", FAILOVERS as u64);
        let mut latencies = Latencies::default();
        for turn in 0..FAILOVERS {
            let victim = rig.cluster.writer_from(turn % rig.nodes).await?;
            let client = Client::connect(rig.cluster.state().urls()).await?;
            let began = Instant::now();
            rig.cluster.kill(victim).await?;
            try_join_all((0..STREAMS_PER_FAILOVER).map(|_| self.read_any(&client))).await?;
            latencies.record(began.elapsed());
            rig.cluster.restart(victim).await?;
            rig.cluster.wait_balanced().await?;
            bar.inc(1);
        }
        rig.client = Client::connect(rig.cluster.state().urls()).await?;
        Ok(latencies)
    }

    /// Times full pages that begin far apart in the sorted `names`.
    async fn time_pages(self, client: &Client, names: &[StreamName]) -> Result<Latencies> {
        let mut latencies = Latencies::default();
        for names in names.chunks(names.len().div_ceil(COLD_PAGES)) {
            let expected = &names[1..names.len().min(1 + PAGE_STREAMS)];
            let began = Instant::now();
            let page = client.list("", Some(names[0].clone()), expected.len()).await?;
            latencies.record(began.elapsed());
            let listed = page.streams.iter().map(|it| (&it.name, it.next));
            let is_right = listed.eq(expected.iter().map(|name| (name, Seq(self.records))));
            ensure!(is_right, "the page after {} is short or wrong", names[0]);
        }
        Ok(latencies)
    }
}
