//! Streams that come and go beside a soak's load: created, and then deleted, expired or trimmed.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use freshet_client::{Answer, Client, Expiry, Op, Refusal, Seq, Timestamp};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::shelf::{Shelf, write};

const COHORTS_PER_S: u64 = 4;
const RECORDS: u64 = 40;
/// What a trimmed stream is left with.
const KEPT: Range<u64> = 30..RECORDS;
/// Only one in so many ended streams is looked at again, since the rest must go without a touch.
const LOOK_AT_EVERY: u64 = 7;

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Deleted,
    Unused,
    Dated,
    Trimmed,
}

fn fate(stream: u64) -> Fate {
    match stream % 20 {
        0..9 => Fate::Deleted,
        9..14 => Fate::Unused,
        14..19 => Fate::Dated,
        _ => Fate::Trimmed,
    }
}

#[derive(Clone)]
pub struct Churn {
    pub client: Client,
    pub shelf: Shelf,
    pub lifetime: Duration,
}

#[derive(Default)]
pub struct Churned {
    pub created: u64,
    pub record_bytes: u64,
}

impl Churned {
    /// The streams that outlive the churn.
    pub fn survivors(&self) -> impl Iterator<Item = u64> + use<> {
        (0..self.created).filter(|&stream| fate(stream) == Fate::Trimmed)
    }

    /// The numbers of the records that each of them has.
    pub fn kept(&self) -> Range<u64> {
        KEPT
    }
}

impl Churn {
    /// Creates streams until it is told to stop, and returns when each has met its fate.
    pub async fn run(self, creates_per_s: u64, stop: &CancellationToken) -> Result<Churned> {
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / COHORTS_PER_S as u32);
        let (mut cohorts, mut churned) = (JoinSet::new(), Churned::default());
        loop {
            tokio::select! {
                _ = ticks.tick(), if !stop.is_cancelled() => {
                    let first = churned.created;
                    churned.created += creates_per_s.div_ceil(COHORTS_PER_S);
                    cohorts.spawn(self.clone().live(first..churned.created));
                }
                Some(bytes) = cohorts.join_next() => churned.record_bytes += bytes??,
                else => return Ok(churned),
            }
        }
    }

    /// Takes some streams from their creation to their end, and returns their records' size.
    async fn live(self, streams: Range<u64>) -> Result<u64> {
        let Self { client, shelf, lifetime } = self;
        let end = (SystemTime::now() + lifetime).duration_since(SystemTime::UNIX_EPOCH)?;
        let expiry = |stream| match fate(stream) {
            Fate::Deleted | Fate::Trimmed => Expiry::Never,
            Fate::Unused => Expiry::Idle { seconds: lifetime.as_secs() },
            Fate::Dated => Expiry::At(Timestamp(end.as_millis() as u64)),
        };
        let creates = streams.clone().map(|stream| shelf.create(stream, RECORDS, expiry(stream)));
        let bytes = write(&client, creates).await?;

        sleep(lifetime).await;
        let endings = streams.clone().filter_map(|stream| match fate(stream) {
            Fate::Deleted => Some(shelf.item(stream, Op::Delete)),
            Fate::Trimmed => Some(shelf.item(stream, Op::Trim { before: Seq(KEPT.start) })),
            Fate::Unused | Fate::Dated => None,
        });
        let endings = Vec::from_iter(endings);
        for (result, item) in client.batch(endings.clone()).await.into_iter().zip(endings) {
            let right = match &result {
                Ok(Answer::Found(info)) => (info.first.0..info.next.0) == KEPT,
                result => item.op == Op::Delete && result.as_ref().is_ok_and(Answer::is_deletion),
            };
            ensure!(right, "{item:?} gave {result:?}");
        }

        sleep(lifetime).await;
        let ended = streams.filter(|&it| it % LOOK_AT_EVERY == 0 && fate(it) != Fate::Trimmed);
        let looks = Vec::from_iter(ended.map(|stream| shelf.item(stream, Op::Inspect)));
        for (result, item) in client.batch(looks.clone()).await.into_iter().zip(looks) {
            let gone = result == Err(Refusal::NotFound.into());
            ensure!(gone, "{} should have ended, and is {result:?}", item.name);
        }
        Ok(bytes)
    }
}
