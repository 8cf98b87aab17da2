//! `bench bulk`: creates and appends through the batch call, as fast as the cluster takes them.
//! It also fills a running cluster with idle streams, for another benchmark to run among.

use std::ops::Range;
use std::time::Instant;

use anyhow::Result;
use clap::Args;
use freshet_client::{Client, Config, Expiry};
use freshet_load::Latencies;
use futures::{StreamExt, TryStreamExt, stream};

use super::Figures;
use super::progress::progress;
use super::shelf::{Shelf, Write, write};
use crate::bench::target::Target;

const ITEMS_PER_BATCH: u64 = 3_000;
const STREAMS_READ_BACK: u64 = 500;

#[derive(Args, Debug)]
#[command(next_help_heading = "Load")]
pub struct BulkOptions {
    /// Streams to create, each with one record
    #[arg(long, default_value_t = 500_000, value_parser = clap::value_parser!(u64).range(1..))]
    streams: u64,
    /// Appends to each of them afterwards, of one record with a producer's counter
    #[arg(long, default_value_t = 20)]
    appends: u64,
    /// The number of the first stream, so that several machines can each take a part
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Batches of 3,000 items in flight
    #[arg(long, default_value_t = 32)]
    in_flight: usize,
}

pub async fn run(target: &Target, options: &BulkOptions) -> Result<Figures> {
    let config = Config { token: target.tokens.first().cloned(), ..Config::default() };
    let client = Client::connect_with(&target.urls, config).await?;
    let shelf = Shelf::new("bulk", rand::random());
    let (streams, appends) = (options.first..options.first + options.streams, options.appends);
    let mut figures = Figures::new();
    let create = move |stream, _| shelf.create(stream, 1, Expiry::Never);
    figures.extend(options.drive(&client, "creates", 0..1, create).await?);
    if appends > 0 {
        let append = move |stream, number| shelf.next(stream, number);
        figures.extend(options.drive(&client, "appends", 1..1 + appends, append).await?);
    }
    let sample = (0..STREAMS_READ_BACK).map(|_| rand::random_range(streams.clone()));
    let reads = stream::iter(sample).map(|stream| shelf.read_back(&client, stream, 0..1 + appends));
    reads.buffer_unordered(64).try_collect::<()>().await?;
    Ok(figures)
}

impl BulkOptions {
    /// Writes each of the numbered records to every stream.
    async fn drive(
        &self,
        client: &Client,
        what: &'static str,
        numbers: Range<u64>,
        make: impl Fn(u64, u64) -> Write + Copy + Send + 'static,
    ) -> Result<Figures> {
        let (end, total) =
            (self.first + self.streams, self.streams * (numbers.end - numbers.start));
        let firsts = (self.first..end).step_by(ITEMS_PER_BATCH as usize);
        let batches = numbers.flat_map(|number| firsts.clone().map(move |first| (number, first)));
        let send = |(number, first)| {
            let (client, streams) = (client.clone(), first..end.min(first + ITEMS_PER_BATCH));
            tokio::spawn(async move {
                let (sent, count) = (Instant::now(), streams.end - streams.start);
                write(&client, streams.map(move |stream| make(stream, number))).await?;
                anyhow::Ok((count, sent.elapsed()))
            })
        };
        let (bar, began, mut latencies) =
            (progress(what, total), Instant::now(), <Latencies>::default());
        let mut answers = stream::iter(batches).map(send).buffer_unordered(self.in_flight);
        while let Some(answer) = answers.try_next().await? {
            let (count, took) = answer?;
            bar.inc(count);
            latencies.record(took);
        }
        Ok(Figures::from_iter([
            (format!("{what}_per_s"), (total as f64 / began.elapsed().as_secs_f64()).into()),
            (format!("{what}_batch_p50_ms"), latencies.percentile_ms(50.0).into()),
            (format!("{what}_batch_p99_ms"), latencies.percentile_ms(99.0).into()),
        ]))
    }
}
