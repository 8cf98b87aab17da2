//! The appends of `bench cpu` once more, through the Rust client's producer and the batch call.

use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_client::{Client, ContentType, Expiry, ProducerConfig, Receipt, Seq};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::options::Timing;
use super::storage::Shelf;
use super::target::Target;
use crate::procfs;

/// The nodes' CPU-seconds for a million records. The streams take turns, so that with enough of
/// them each record is an append of its own.
pub async fn cpu_s_per_million(
    target: &Target,
    records_per_s: f64,
    streams: u64,
    timing: Timing,
) -> Result<f64> {
    let (client, shelf) =
        (Client::connect(&target.urls).await?, Shelf::new("batched", rand::random()));
    let producer = client.producer(ProducerConfig::of(ContentType::JSON).or_create(Expiry::Never));
    let (receipts, mut to_check) = mpsc::channel::<(u64, Receipt)>(1 << 20);
    let producing = async move {
        let (start, mut sent) = (Instant::now(), 0);
        let mut produce_until = async |end| {
            while start.elapsed() < end {
                tokio::time::sleep(Duration::from_millis(1)).await;
                let due = (start.elapsed().min(end).as_secs_f64() * records_per_s) as u64;
                for (stream, number) in (sent..due).map(|turn| (turn % streams, turn / streams)) {
                    let record = shelf.content(stream).record(number);
                    receipts
                        .send((number, producer.append(&shelf.name(stream), record).await?))
                        .await?;
                }
                sent = due;
            }
            anyhow::Ok((sent, procfs::cpu_time(&target.pids)?))
        };
        let before = produce_until(timing.warm_up).await?;
        let after = produce_until(timing.warm_up + timing.duration).await?;
        Ok((after.1 - before.1).as_secs_f64() * 1e6 / (after.0 - before.0) as f64)
    };
    let checking = async {
        while let Some((number, receipt)) = to_check.recv().await {
            let got = receipt.await?;
            ensure!(got == Seq(number), "a stream's record {number} was stored as {got}");
        }
        Ok(())
    };
    tokio::try_join!(producing, checking).map(|(cpu_s, ())| cpu_s)
}
