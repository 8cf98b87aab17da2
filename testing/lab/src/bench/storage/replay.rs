//! `bench replay`: one very long stream read cold, and one with very many producers.

use std::collections::VecDeque;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use freshet_client::{
    Answer, Chunk, Client, ContentType, Expiry, ProducerConfig, Receipt, Seq, Start,
};
use freshet_fake_s3::Stats;
use futures::TryStreamExt;

use super::progress::progress;
use super::rig::Rig;
use super::shelf::{Shelf, write};
use super::{RigOptions, probe};

/// Enough to fill a producer's window.
const RECORDS_IN_FLIGHT: usize = 100_000;
const PRODUCERS_PER_BATCH: u64 = 5_000;
const STREAM_OBJECTS: &str = "streams/";

#[derive(Args, Debug)]
pub struct ReplayOptions {
    /// The size of the long stream's records together
    #[arg(long, default_value = "1GB")]
    size: ByteSize,
    /// Producers that write to the other stream
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..))]
    producers: u64,
    /// Appends to time, on that stream and on one with a single producer
    #[arg(long, default_value_t = 1_000)]
    samples: u64,
    #[command(flatten)]
    rig: RigOptions,
}

pub async fn run(ReplayOptions { size, producers, samples, rig }: ReplayOptions) -> Result<()> {
    rig.run(async |rig| {
        let long = Shelf::new("long", rig.seed);
        let (before, began) = (rig.stats().await?, Instant::now());
        let (records, bytes) = write_long(&rig.client, long, size.0).await?;
        rig.note("write_mb_per_s", bytes as f64 / 1e6 / began.elapsed().as_secs_f64());
        rig.settle().await?;
        rig.note_bill(&before, &rig.stats().await?, bytes);
        rig.replace_nodes(rig.nodes).await?;
        replay_cold(rig, long, records, bytes).await?;
        crowd(rig, producers, samples).await?;
        rig.settle().await?;
        rig.verify(3).await.map(drop)
    })
    .await
}

/// Returns the number of records and their size.
async fn write_long(client: &Client, long: Shelf, size: u64) -> Result<(u64, u64)> {
    let config = ProducerConfig::of(ContentType::JSON).or_create(Expiry::Never);
    let producer = client.producer(ProducerConfig { buffer_bytes: 256 << 20, ..config });
    let (bar, name, content) = (progress("Writing bytes", size), long.name(0), long.content(0));
    let check = async |(number, receipt): (u64, Receipt)| {
        let got = receipt.await?.seq;
        ensure!(got == Seq(number), "record {number} of {name} was stored as {got}");
        Ok(())
    };
    let (mut receipts, mut records, mut bytes) = (VecDeque::new(), 0, 0);
    while bytes < size {
        let record = content.record(records);
        bytes += record.len() as u64;
        receipts.push_back((records, producer.append(&name, record).await?));
        records += 1;
        if receipts.len() > RECORDS_IN_FLIGHT {
            check(receipts.pop_front().expect("not empty")).await?;
            bar.set_position(bytes);
        }
    }
    for receipt in receipts {
        check(receipt).await?;
    }
    bar.set_position(size);
    Ok((records, bytes))
}

/// The records are checked after the clock has stopped, as that takes longer than reading them.
async fn replay_cold(rig: &mut Rig, long: Shelf, records: u64, bytes: u64) -> Result<()> {
    let (bar, stream) =
        (progress("Replaying records", records), rig.client.stream(long.name(0).as_str())?);
    let (before, began) = (rig.stats().await?, Instant::now());
    let arriving = stream.replay(Start::Oldest).inspect_ok(|chunk| bar.set_position(chunk.end().0));
    let chunks: Vec<Chunk> = arriving.try_collect().await?;
    let (took, after) = (began.elapsed(), rig.stats().await?);
    let end = chunks.iter().try_fold(0, |from, chunk| long.check(0, from, chunk))?;
    ensure!(end == records, "the replay ended at record {end} of {records}");

    let of_streams =
        |stats: &Stats| stats.prefixes.get(STREAM_OBJECTS).map_or(0, |it| it.bytes_out);
    let (read, of_streams) =
        (after.bytes_out - before.bytes_out, of_streams(&after) - of_streams(&before));
    rig.note("replay_mb_per_s", bytes as f64 / 1e6 / took.as_secs_f64());
    rig.note("replay_chunks", chunks.len());
    rig.note("replay_gets", after.get - before.get);
    rig.note("replay_share_from_stream_objects", of_streams as f64 / read as f64);
    Ok(())
}

/// Gives one stream an append from each of many producers, and takes it through a failover.
async fn crowd(rig: &mut Rig, producers: u64, samples: u64) -> Result<()> {
    let (crowded, lone) = (Shelf::new("crowded", rig.seed), Shelf::new("lone", rig.seed));
    let bar = progress("Appending as producers", producers);
    for first in (0..producers).step_by(PRODUCERS_PER_BATCH as usize) {
        let batch = first..producers.min(first + PRODUCERS_PER_BATCH);
        write(&rig.client, batch.clone().map(|number| crowded.append(0, number..number + 1)))
            .await?;
        bar.set_position(batch.end);
    }
    write(&rig.client, [lone.create(0, 0, Expiry::Never)]).await?;

    let owner = rig.cluster.owner(crowded.name(0).as_str()).await?;
    rig.cluster.kill(owner).await?;
    let began = Instant::now();
    match rig.client.batch([crowded.append(0, 0..1).item]).await.pop().context("no result")? {
        Ok(Answer::Appended(ack)) if ack.duplicate && ack.records == Some(Seq(0)..Seq(1)) => {}
        other => bail!("after a failover, the first producer's duplicate gave {other:?}"),
    }
    rig.note("producers", producers);
    rig.note("duplicate_refused_after_kill_ms", began.elapsed().as_secs_f64() * 1e3);
    rig.cluster.restart(owner).await?;
    rig.cluster.wait_balanced().await?;

    rig.client = Client::connect(rig.cluster.state().urls()).await?;
    let (bar, producer) =
        (progress("Timing appends", 2 * samples), rig.client.producer(probe::eager()));
    // Both are to be warm, wherever they have moved since.
    tokio::try_join!(crowded.produce(&producer, 0, producers), lone.produce(&producer, 0, 0))?;
    let (among_many, alone) = tokio::try_join!(
        probe::time(samples, &bar, async |n| crowded
            .produce(&producer, 0, producers + 1 + n)
            .await),
        probe::time(samples, &bar, async |n| lone.produce(&producer, 0, 1 + n).await),
    )?;
    let ratio = rig.note_latencies("crowded_append", &among_many)
        / rig.note_latencies("lone_append", &alone);
    rig.note("crowded_append_p99_over_lone", ratio);
    crowded.read_back(&rig.client, 0, 0..producers + 1 + samples).await
}
