//! `bench feed-resume`: what it costs a change feed to resume when few of very many streams have changed.
//!
//! A day away is the worst that can happen to those changes: compaction has merged them into each shard's
//! oldest run, every shard has a new owner, and nothing is cached.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use freshet_client::{Expiry, FeedEvent, FeedRequest, FeedStart, Op, StreamName};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::RigOptions;
use super::rig::Rig;
use super::shelf::{Shelf, Write, write};

const WRITES_PER_BATCH: u64 = 3_000;
const BATCHES_IN_FLIGHT: usize = 32;
/// Enough deletions to reach every shard, which then compacts all of its runs into one.
const DELETIONS: u64 = 500;
/// Ends a wait for those compactions that is hopeless.
const MERGE_WITHIN: Duration = Duration::from_secs(600);

#[derive(Args, Debug)]
pub struct FeedResumeOptions {
    /// Streams to create, each with one record
    #[arg(long, default_value_t = 4_000_000)]
    streams: u64,
    /// How many of them, spread evenly, get another record while the feed is away
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    changed: u64,
    #[command(flatten)]
    rig: RigOptions,
}

pub async fn run(FeedResumeOptions { streams, changed, mut rig }: FeedResumeOptions) -> Result<()> {
    ensure!(changed <= streams, "change no more streams than there are");
    rig.own.node_flags.push("--reclaim-within=4s".to_owned());
    rig.run(async |rig| {
        let idle = Shelf::new("idle", rig.seed);
        let doomed = Shelf::new("doomed", rig.seed);
        write_all(rig, streams, move |stream| idle.create(stream, 1, Expiry::Never)).await?;
        write_all(rig, DELETIONS, move |stream| doomed.create(stream, 1, Expiry::Never)).await?;
        rig.settle().await?;
        let (position, _) = catch_up(rig, FeedStart::Now, false).await?;

        let chosen = move |index| index * (streams / changed);
        write_all(rig, changed, move |index| idle.next(chosen(index), 1)).await?;
        let deleted = rig.client.batch((0..DELETIONS).map(|it| doomed.item(it, Op::Delete))).await;
        deleted.into_iter().try_for_each(|result| result.map(drop))?;
        let began = Instant::now();
        rig.settle().await?;
        while rig.gauges().await.map(|it| it.runs > it.shards)? {
            ensure!(began.elapsed() < MERGE_WITHIN, "the shards' runs have not been merged");
            sleep(Duration::from_millis(200)).await;
        }
        let appended = (0..changed).map(|index| idle.name(chosen(index)));
        let expected =
            BTreeSet::from_iter(appended.chain((0..DELETIONS).map(|it| doomed.name(it))));
        rig.note("streams", streams);
        rig.note("streams_changed", expected.len());

        for (label, with_records) in [("resume", false), ("resume_with_records", true)] {
            rig.replace_nodes(rig.nodes).await?;
            rig.settle().await?;
            let names = measure(rig, label, position.clone(), with_records).await?;
            ensure!(names == expected, "the feed told of {} streams", names.len());
        }
        let names = measure(rig, "from_start_with_records", FeedStart::Start, true).await?;
        ensure!(
            names.len() as u64 == streams + DELETIONS,
            "the feed told of {} streams",
            names.len()
        );
        Ok(())
    })
    .await
}

async fn write_all(
    rig: &Rig,
    count: u64,
    make: impl Fn(u64) -> Write + Copy + Send + 'static,
) -> Result<()> {
    let send = |first: u64| {
        let client = rig.client.clone();
        tokio::spawn(async move {
            write(&client, (first..count.min(first + WRITES_PER_BATCH)).map(make)).await
        })
    };
    let batches = stream::iter((0..count).step_by(WRITES_PER_BATCH as usize)).map(send);
    batches
        .buffer_unordered(BATCHES_IN_FLIGHT)
        .err_into()
        .try_for_each(async |it| it.map(drop))
        .await
}

async fn measure(
    rig: &mut Rig,
    label: &str,
    from: FeedStart,
    with_records: bool,
) -> Result<BTreeSet<StreamName>> {
    let before = rig.stats().await?;
    let began = Instant::now();
    let (_, names) = catch_up(rig, from, with_records).await?;
    rig.note(format!("{label}_s"), began.elapsed().as_secs_f64());
    let after = rig.stats().await?;
    rig.note(format!("{label}_gets"), after.get - before.get);
    rig.note(format!("{label}_mb_read"), (after.bytes_out - before.bytes_out) as f64 / 1e6);
    Ok(BTreeSet::from_iter(names))
}

/// Reads a feed until it is up to date, and returns its position and the streams that it told of.
async fn catch_up(
    rig: &Rig,
    mut from: FeedStart,
    records: bool,
) -> Result<(FeedStart, Vec<StreamName>)> {
    let request = FeedRequest {
        prefix: String::new(),
        from: from.clone(),
        records,
        live: Some(false),
        limit: None,
    };
    let mut events = rig.client.feed(request);
    let mut names = Vec::new();
    while let Some(event) = events.try_next().await? {
        match event {
            FeedEvent::Change(change) => {
                let has_records = !change.spans.is_empty();
                ensure!(has_records == (records && !change.deleted), "the feed gave {change:?}");
                names.push(change.name);
            }
            FeedEvent::Position { position, .. } => from = position.into(),
            FeedEvent::Meta(change) => anyhow::bail!("nobody asked for {change:?}"),
            FeedEvent::DeletionsForgotten => anyhow::bail!("deletions were forgotten"),
        }
    }
    Ok((from, names))
}
