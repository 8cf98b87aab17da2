//! Reading a [deferred WAL](DeferredLog), whose end a recovery has fixed. New owners, backups, rebuilds and
//! `verify` all read one this way.

use std::sync::Arc;

use freshet_core::cluster::{DeferredLog, Shard, WalGap};
use freshet_core::codec::DecodeError;
use freshet_core::stream::{Entry, renew_replayed};
use freshet_core::{BatchNo, HashRange, HashSeed};
use freshet_host::{Task, ThreadPool};
use futures::FutureExt;
use futures::future::Shared;

use super::end_copy::EndCopy;
use super::object::decode_batch;
use super::{BatchRange, KnownLog, LogStores, ReadPurpose, RecoveryBudget, WalReader};
use crate::RetryingStore;

pub struct DeferredReader {
    bucket: RetryingStore,
    ring: WalReader,
    wanted: WantedEntries,
    copied: BatchNo,
    end: BatchNo,
    /// The copy of the batches from `copied` on, if the store has it. The earlier ones that it may have are used
    /// only if the WAL has lost them.
    copy: Shared<Task<Option<Arc<EndCopy>>>>,
    /// The first batch that has not been handed out.
    next: BatchNo,
}

/// The entries of some shards.
#[derive(Clone)]
pub struct WantedEntries {
    seed: HashSeed,
    ranges: Vec<HashRange>,
}

impl WantedEntries {
    pub fn of(seed: HashSeed, shards: &[Shard]) -> Self {
        Self { seed, ranges: shards.iter().map(|shard| shard.range).collect() }
    }

    fn include(&self, entry: &Entry) -> bool {
        let hash = self.seed.hash(&entry.name);
        self.ranges.iter().any(|range| range.contains(hash))
    }
}

impl DeferredReader {
    /// `bucket` is the main store.
    pub async fn open(
        bucket: &RetryingStore,
        log_stores: &LogStores,
        budget: &RecoveryBudget,
        log: &DeferredLog,
        wanted: WantedEntries,
    ) -> Self {
        let (writer, copied, end) = (log.wal.node, log.copied, log.wal.end);
        let known = KnownLog::finished(&log.wal, log.rings.clone(), log.trim);
        let buckets = log_stores.buckets(&log.wal.log_buckets);
        let mut ring =
            WalReader::open(&buckets, budget, known, ReadPurpose::Observe { limit: end }).await;
        let filter = wanted.clone();
        ring.keep_only(move |entry| filter.include(entry));
        let main = bucket.clone();
        let copy = bucket.host().spawn(ThreadPool::Compute, async move {
            EndCopy::read(&main, writer, copied..end).await.map(Arc::new)
        });
        Self {
            bucket: bucket.clone(),
            ring,
            wanted,
            copied,
            end,
            copy: copy.shared(),
            next: log.trim,
        }
    }

    /// The most decoded entries, in bytes, that the caller may hold.
    pub fn entry_allowance(&self) -> usize {
        self.ring.entry_allowance()
    }

    /// Like [`WalReader::next_range`]. The last batches come from the WAL or from their copy, whichever has them
    /// first.
    pub async fn next_range(
        &mut self,
        most_bytes: usize,
    ) -> Result<Option<BatchRange>, DecodeError> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while self.next < self.end && bytes <= most_bytes.min(self.entry_allowance()) {
            let before = self.next;
            let more = self.read_more(most_bytes - bytes).await?;
            if self.next == before {
                break;
            }
            bytes += more.iter().flatten().map(Entry::bytes).sum::<usize>();
            batches.extend(more.into_iter().filter(|entries| !entries.is_empty()));
        }
        Ok((!batches.is_empty()).then_some(BatchRange { batches, end: self.next }))
    }

    /// Waits for `other`, and meanwhile fetches the batches of the next ranges.
    pub async fn read_ahead_during<T>(&mut self, other: impl Future<Output = T>) -> T {
        tokio::select! {
            biased;
            done = other => done,
            never = self.ring.read_ahead(), if self.next < self.copied => never,
        }
    }

    /// Takes at least one batch, unless there is a gap.
    async fn read_more(&mut self, most_bytes: usize) -> Result<Vec<Vec<Entry>>, DecodeError> {
        let is_copied = self.next >= self.copied;
        let until = if is_copied { self.end } else { self.copied };
        tokio::select! {
            biased;
            Some(_) = self.copy.clone(), if is_copied => {}
            range = self.ring.next_range_before(until, most_bytes) => {
                let batches = range?.map(|range| range.batches).unwrap_or_default();
                if std::mem::replace(&mut self.next, self.ring.next()) < self.next {
                    return Ok(batches);
                }
            }
        }
        let copy = self.copy.clone().await.filter(|it| it.batches.contains(&self.next));
        let Some(copy) = copy else { return Ok(Vec::new()) };
        self.copied = copy.batches.start;
        let mut entries = decode_batch(&copy.frames[(self.next - self.copied) as usize])?;
        entries.retain(|entry| self.wanted.include(entry));
        self.next = self.next + 1;
        Ok(vec![renew_replayed(entries, self.bucket.host().wall())])
    }

    /// What is wrong with the WAL, if anything. Ask when there are no more batches.
    pub fn gap(&self) -> Option<WalGap> {
        if self.next >= self.end { None } else { self.ring.outcome().err() }
    }
}
