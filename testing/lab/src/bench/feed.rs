//! `bench feed`: the batched load without a change feed, and then with a group of workers that follow all
//! of it. Some of its streams are also tailed, to compare the time until a reader holds a record.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use freshet_client::{
    Client, CommitRequest, Config, Expiry, FeedEvent, FeedStart, FeedWorker, Span, Start,
    StreamName,
};
use freshet_load::Latencies;
use futures::StreamExt;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::batched::{self, BatchedOptions, Schedule};
use super::figures::{Figures, figures};
use super::storage::write;
use super::target::Target;

/// The time for the workers' shares to settle, before the load begins.
const JOINING: Duration = Duration::from_secs(4);
/// Ends a wait for the last records that is hopeless.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(120);

#[derive(Args, Clone, Copy, Debug)]
pub struct FeedOptions {
    /// Workers that share the feed
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    workers: u64,
    /// Streams that are tailed through any node; as many are tailed at their owners
    #[arg(long, default_value_t = 200)]
    tailed: u64,
    /// How long the workers stay away when the load begins, so that they must catch up while it goes on
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    away: Duration,
    #[command(flatten)]
    load: BatchedOptions,
}

/// What the workers have had between them.
struct Deliveries {
    schedule: Schedule,
    /// For each stream, the number of its next record.
    next: Vec<AtomicU64>,
    repeated: AtomicU64,
    stop: CancellationToken,
}

/// Fails unless the workers get every record, with the right bytes and each stream's in order.
pub async fn run(target: &Target, options: FeedOptions) -> Result<Figures> {
    let FeedOptions { workers, tailed, away, load } = options;
    let alone = batched::run(target, Schedule::new(load)).await?;

    let mut schedule = Schedule::new(load);
    let Schedule { shelf, first_stream, .. } = schedule;
    let streams = schedule.streams_per_producer() * load.producers;
    let connect = |direct| {
        let config = Config { token: target.tokens.first().cloned(), direct, ..Config::default() };
        Client::connect_with(&target.urls, config)
    };
    let sample = |offset| {
        (0..tailed).map(move |at| first_stream + (at * streams / tailed + offset) % streams)
    };
    let creates = sample(0).chain(sample(1)).map(|stream| shelf.create(stream, 0, Expiry::Never));
    write(&connect(true).await?, creates).await?;
    let group = StreamName::new(&format!("groups/{first_stream}"))?;
    let lease = Some((away + CATCH_UP_WITHIN).as_secs() as u32);
    let mut members = Vec::new();
    for worker in 0..workers {
        let join = CommitRequest::join(group.clone(), String::new(), worker.to_string());
        let join = CommitRequest { from: FeedStart::Now, lease, ..join };
        members.push(connect(false).await?.feed_worker(join, true));
    }
    // The first event is a position, so the group exists before any record does.
    members[0].receive().await?;

    schedule.start = Instant::now() + JOINING;
    let next = (0..streams).map(|_| AtomicU64::new(0)).collect();
    let stop = CancellationToken::new();
    let deliveries = Arc::new(Deliveries { schedule, next, repeated: 0.into(), stop });
    let mut working =
        JoinSet::from_iter(members.into_iter().map(|it| deliveries.clone().work(it, away)));
    let relayed = tokio::spawn(tail(connect(false).await?, schedule, sample(0).collect()));
    let direct = tokio::spawn(tail(connect(true).await?, schedule, sample(1).collect()));
    let followed = batched::run(target, schedule).await?;

    let deadline = Instant::now() + CATCH_UP_WITHIN;
    while deliveries.next.iter().map(|it| it.load(Relaxed)).sum::<u64>() < followed.records_stored {
        working.try_join_next().transpose()?.transpose()?;
        ensure!(Instant::now() < deadline, "the workers have not had every record");
        sleep(Duration::from_millis(50)).await;
    }
    deliveries.stop.cancel();
    let mut feed = Latencies::default();
    for latencies in working.join_all().await {
        feed += latencies?;
    }
    let relayed = relayed.await??;
    let direct = direct.await??;
    let p99 = |latencies: &Latencies| latencies.percentile_ms(99.0);
    let mut all = followed.figures();
    all.extend(figures([
        ("feed_records_per_s", json!(feed.count() as f64 / load.timing.duration.as_secs_f64())),
        ("feed_records_repeated", json!(deliveries.repeated.load(Relaxed))),
        ("feed_p50_ms", json!(feed.percentile_ms(50.0))),
        ("feed_p99_ms", json!(p99(&feed))),
        ("tail_p50_ms", json!(relayed.percentile_ms(50.0))),
        ("tail_p99_ms", json!(p99(&relayed))),
        ("tail_at_owner_p99_ms", json!(p99(&direct))),
        (
            "feed_p99_over_tail",
            json!(p99(&feed).zip(p99(&relayed)).map(|(feed, tail)| feed / tail)),
        ),
        ("cpu_s_per_million_alone", json!(alone.cpu_s_per_million())),
        ("cpu_s_per_million_with_readers", json!(followed.cpu_s_per_million())),
    ]));
    Ok(all)
}

impl Deliveries {
    async fn work(self: Arc<Self>, mut worker: FeedWorker, away: Duration) -> Result<Latencies> {
        let mut latencies = Latencies::default();
        let mut expected = Vec::new();
        while let Some(event) = self.stop.run_until_cancelled(worker.commit_and_receive()).await {
            let FeedEvent::Change(change) = event? else { continue };
            let Some(stream) = self.schedule.shelf.number_of(&change.name) else { continue };
            let index = stream.wrapping_sub(self.schedule.first_stream) as usize;
            let Some(next) = self.next.get(index) else { continue };
            let back = self.schedule.start + away;
            if Instant::now() < back {
                sleep_until(back).await;
            }
            let first = change.first().0;
            let known = next.fetch_max(change.next.0, Relaxed);
            ensure!(first <= known, "{} went from record {known} to {first}", change.name);
            if first < known {
                self.repeated.fetch_add(known.min(change.next.0) - first, Relaxed);
            }
            let content = self.schedule.shelf.content(stream);
            for (record, number) in change.bodies().zip(first..) {
                expected.clear();
                content.write(number, &mut expected);
                ensure!(record == expected, "record {number} of {} is wrong", change.name);
            }
            note_arrivals(&self.schedule, stream, &change.spans, &mut latencies);
        }
        Ok(latencies)
    }
}

/// Tails the streams until the load ends.
async fn tail(client: Client, schedule: Schedule, streams: Vec<u64>) -> Result<Latencies> {
    let chunks =
        client.tail(streams.into_iter().map(|it| (schedule.shelf.name(it), Start::Oldest)));
    // Records that were due just before the end count too.
    let mut chunks =
        Box::pin(chunks.take_until(sleep_until(schedule.measured().end + JOINING / 2)));
    let mut latencies = Latencies::default();
    while let Some((name, chunk)) = chunks.next().await {
        let chunk = chunk.with_context(|| format!("tailing {name}"))?;
        note_arrivals(
            &schedule,
            schedule.shelf.number_of(&name).context("a stream's name")?,
            &chunk.spans,
            &mut latencies,
        );
    }
    Ok(latencies)
}

fn note_arrivals(schedule: &Schedule, stream: u64, spans: &[Span], latencies: &mut Latencies) {
    let now = Instant::now();
    let numbers = spans.iter().flat_map(|span| span.first.0..span.end().0);
    let due = numbers.map(|number| schedule.due(stream, number));
    due.filter(|due| schedule.measured().contains(due)).for_each(|due| latencies.record(now - due));
}
