//! Reading a WAL whose writer may still be running, without fencing it.
//!
//! Unlike a recovery, this fixes no end. It reads a prefix of the log, which has every batch that was
//! acknowledged before [`written_end`] was called, unless garbage collection has deleted some since.
//! In three buckets it may also have a batch that only one has taken, and that a recovery leaves out.

use std::ops::Range;

use freshet_core::BatchNo;
use freshet_core::codec::DecodeError;
use freshet_core::stream::{Entry, renew_replayed};

use super::audit::last_written_in;
use super::budget::RecoveryBudget;
use super::reader::WalReader;
use super::seal::{BatchRange, next_round};
use super::visit::Visit;
use super::{WalBucket, WalBuckets};
use crate::keys::WalKeys;
use crate::timing;

/// The slot after the last one that has been written, or `from` if that is later, by the listings of a
/// majority of intact buckets, and of the others unless they seem down. `None` if too few are intact.
pub async fn written_end(buckets: &WalBuckets, log: WalKeys, from: BatchNo) -> Option<BatchNo> {
    let list = |bucket: WalBucket| async move {
        let last = last_written_in(&bucket.store, log, from).await;
        bucket.is_intact().await.then(|| last.map_or(from, |last| last + 1))
    };
    while !buckets.has_lost_recovery_quorum() {
        let ends = Vec::from_iter(
            buckets.ask_all(timing::LOG_BUCKET_DOWN_AFTER, list).await.into_iter().flatten(),
        );
        if ends.len() >= buckets.recovery_quorum() {
            return ends.into_iter().max();
        }
    }
    None
}

pub struct LiveWalReader {
    reader: WalReader,
    /// The slots that have not been visited.
    unvisited: Range<BatchNo>,
}

impl LiveWalReader {
    /// Waits for a part of the budget. `slots` must end at a [`written_end`]. The log is known not to
    /// end before `reported`.
    pub async fn open(
        buckets: &WalBuckets,
        budget: &RecoveryBudget,
        log: WalKeys,
        slots: Range<BatchNo>,
        reported: BatchNo,
    ) -> Self {
        let reader = WalReader::open(buckets, budget, log, slots.start, reported).await;
        Self { reader, unvisited: slots }
    }

    /// The next batches, up to about `most_bytes` of entries. `None` at the first that is missing.
    pub async fn next_range(
        &mut self,
        most_bytes: usize,
    ) -> Result<Option<BatchRange>, DecodeError> {
        let mut batches = Vec::new();
        let mut bytes = 0;
        while bytes <= most_bytes.min(self.reader.entry_allowance()) {
            self.reader.check_format()?;
            if let Some(entries) = self.reader.take_batch() {
                let entries = renew_replayed(entries, self.reader.buckets().host().wall());
                bytes += entries.iter().map(Entry::bytes).sum::<usize>();
                batches.extend(Some(entries).filter(|entries| !entries.is_empty()));
            } else if !self.advance().await {
                break;
            }
        }
        Ok((!batches.is_empty()).then(|| BatchRange { batches, end: self.reader.next() }))
    }

    /// Makes the next round of requests. Returns `false` if none is left to make.
    async fn advance(&mut self) -> bool {
        !self.reader.make_room()
            || self.reader.fetch_known().await
            || self
                .reader
                .visit(next_round(&mut self.unvisited.start, self.unvisited.end, Visit::Listed))
                .await
    }

    /// The first batch that has not been read.
    pub fn next(&self) -> BatchNo {
        self.reader.next()
    }

    /// Whether that batch may have been acknowledged, so that it has been deleted or lost. Otherwise it
    /// may only be on its way. Ask when there are no more ranges.
    pub fn has_gap(&self) -> bool {
        self.reader.next() < self.reader.end() || self.reader.buckets().has_lost_recovery_quorum()
    }
}
