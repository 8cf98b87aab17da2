//! Finding out what is in a slot, or fencing it, in all of a log's buckets.
//!
//! A slot's bytes never change, so one sound copy from any bucket tells all that the slot can ever
//! hold. To show that a slot holds nothing that counts takes a majority of intact buckets.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_host::{Backoff, Event};
use futures::StreamExt;
use futures::future::select;
use futures::stream::FuturesUnordered;

use super::object::{Contents, PREAMBLE_BYTES, declared_length};
use super::{WalBucket, WalBuckets};
use crate::keys::WalKeys;
use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{Put, RetryingStore, StorePriority, Unreadable, timing};

/// What to do about a slot.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Visit {
    Read,
    /// Read it, and wait a little for a copy that only the last bucket may have.
    Search,
    /// The same for a slot that a listing has shown, so the last bucket is heard unless it seems down.
    Listed,
    /// Search for an object whose length is known, and read all of it.
    Fetch,
    /// Put a fence into it, or else read what got there first.
    Fence,
}

/// An object of the log whose length is known.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ObjectSource {
    pub slot: BatchNo,
    pub bytes: u64,
}

/// What a read of an occupied slot gave: its contents, unless the object is too long for the read.
pub(super) type FoundObject = (ObjectSource, Option<Contents>);

/// Visits the slot in each bucket, and reads at most `bytes` from each. `None` means that the slot has
/// no object that the writer has counted so far, but may yet get one.
pub(super) async fn visit_slot(
    buckets: WalBuckets,
    log: WalKeys,
    slot: BatchNo,
    visit: Visit,
    bytes: u64,
) -> Option<FoundObject> {
    let visit_bucket = |bucket: WalBucket| async move {
        let slots =
            BucketSlots { bucket: bucket.store.with_priority(StorePriority::Recovery), log };
        let found = match visit {
            Visit::Read | Visit::Search | Visit::Listed => slots.read(slot, bytes).await,
            Visit::Fetch => slots.read_whole(ObjectSource { slot, bytes }).await,
            Visit::Fence => Some(slots.fence(slot, bytes).await),
        };
        match found {
            Some(found) if found.1.as_ref().is_none_or(Contents::is_sound) => {
                BucketAnswer::Object(found)
            }
            _ if !bucket.is_intact().await => BucketAnswer::Lost,
            Some(found @ (_, Some(Contents::Fence | Contents::Torn))) => {
                BucketAnswer::Closed(found)
            }
            Some(found) => BucketAnswer::Damaged(found),
            None => BucketAnswer::Free,
        }
    };
    // A lost bucket is asked too, for the objects that it has taken since it was emptied.
    let mut pending = FuturesUnordered::from_iter(buckets.all().cloned().map(visit_bucket));
    let mut tally = AnswerTally::default();
    while tally.object.is_none() && !pending.is_empty() {
        let answer = if tally.intact < buckets.recovery_quorum() {
            pending.next().await
        } else if let Some(wait) = tally.wait_for_last_bucket(visit) {
            buckets.host().timeout(wait, pending.next()).await.flatten()
        } else {
            None
        };
        let Some(answer) = answer else { break };
        tally.add(answer);
    }
    buckets.linger(pending, timing::SLOT_REQUEST_LINGER);

    let fence = (ObjectSource { slot, bytes: 0 }, Some(Contents::Fence));
    if tally.object.is_some() {
        tally.object
    } else if tally.closed.len() >= buckets.recovery_quorum() {
        tally.closed.pop()
    } else {
        // No fence can reach a majority that is lost. Nor can an object, and the recovery finds a gap.
        tally
            .damaged
            .or((visit == Visit::Fence && buckets.has_lost_recovery_quorum()).then_some(fence))
    }
}

/// What one bucket has in a slot.
enum BucketAnswer {
    /// The writer's object, which is sound as far as it has been read.
    Object(FoundObject),
    Damaged(FoundObject),
    /// A fence or a torn upload, either of which keeps the writer's object out for good.
    Closed(FoundObject),
    Free,
    /// The bucket has been emptied, so what it lacks means nothing.
    Lost,
}

#[derive(Default)]
struct AnswerTally {
    object: Option<FoundObject>,
    damaged: Option<FoundObject>,
    closed: Vec<FoundObject>,
    /// How many buckets have answered without the object, and are intact.
    intact: usize,
}

impl AnswerTally {
    /// How long to wait for a copy that only the last bucket may have, if at all.
    ///
    /// Fences fix the end of the log. An acknowledged object is in two buckets, but one of them may have
    /// lost it and taken the fence, so the last bucket is heard unless it seems to be down.
    fn wait_for_last_bucket(&self, visit: Visit) -> Option<Duration> {
        match visit {
            Visit::Listed => Some(timing::LOG_BUCKET_DOWN_AFTER),
            Visit::Read | Visit::Fence if !self.closed.is_empty() => {
                Some(timing::LOG_BUCKET_DOWN_AFTER)
            }
            Visit::Read | Visit::Fence if self.damaged.is_none() => None,
            _ => Some(timing::LAST_LOG_BUCKET_WAIT),
        }
    }

    fn add(&mut self, answer: BucketAnswer) {
        match answer {
            BucketAnswer::Object(found) => return self.object = Some(found),
            BucketAnswer::Lost => return,
            BucketAnswer::Damaged(found) => self.damaged = Some(found),
            BucketAnswer::Closed(found) => self.closed.push(found),
            BucketAnswer::Free => {}
        }
        self.intact += 1;
    }
}

/// The requests for a log's slots in one bucket.
struct BucketSlots {
    bucket: RetryingStore,
    log: WalKeys,
}

impl BucketSlots {
    /// Reads at most `limit` bytes. `None` if the slot is free.
    async fn read(&self, slot: BatchNo, limit: u64) -> Option<FoundObject> {
        let key = &self.log.slot(slot);
        self.until_sound(|| async move {
            let front = match self.bucket.try_get(key, limit, Some(limit)).await {
                Ok(front) => front?,
                Err(denial) => return self.list_denied(slot, denial).await,
            };
            let is_cut_short = |length: &u64| front.len() as u64 == limit && *length > limit;
            Some(match declared_length(&front).filter(is_cut_short) {
                Some(bytes) => (ObjectSource { slot, bytes }, None),
                None => self.parse(slot, &front),
            })
        })
        .await
    }

    async fn read_whole(&self, ObjectSource { slot, bytes }: ObjectSource) -> Option<FoundObject> {
        let key = &self.log.slot(slot);
        self.until_sound(|| async move {
            match self.bucket.try_get(key, bytes, None).await {
                Ok(object) => Some(self.parse(slot, &object?)),
                Err(denial) => self.list_denied(slot, denial).await,
            }
        })
        .await
    }

    /// Finds out by a listing what is in a slot that the store refuses to read. It may refuse free
    /// slots and fences too, and taking those for data would move the end of the log on for ever.
    async fn list_denied(&self, slot: BatchNo, denial: Unreadable) -> Option<FoundObject> {
        let folder = self.log.folder();
        let after = slot.0.checked_sub(1).map_or(folder.clone(), |it| self.log.slot(BatchNo(it)));
        let listed = self.bucket.list(&folder, &after..&self.log.slot(slot + 1)).await;
        let bytes = listed.first()?.bytes;
        let contents = if bytes == 0 { Contents::Fence } else { Contents::Denied(denial) };
        Some((ObjectSource { slot, bytes }, Some(contents)))
    }

    fn parse(&self, slot: BatchNo, object: &Bytes) -> FoundObject {
        let source = ObjectSource { slot, bytes: object.len() as u64 };
        (source, Some(Contents::parse(self.log.node, slot, object)))
    }

    /// Repeats a read that shows damage, in case that happened on the way.
    async fn until_sound<F: Future<Output = Option<FoundObject>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Option<FoundObject> {
        for _ in 1..READS_BEFORE_DAMAGE {
            match read().await? {
                (_, Some(contents)) if contents.is_damaged() => {
                    self.bucket.host().note(Event::ChecksumFailed);
                }
                found => return Some(found),
            }
        }
        read().await
    }

    /// A failover waits for the slowest of a whole window of fences. So each is sent twice, if the
    /// store has capacity to spare.
    async fn fence(&self, slot: BatchNo, limit: u64) -> FoundObject {
        if !self.bucket.has_spare_capacity() {
            return self.fence_once(slot, limit).await;
        }
        let limit = (limit / 2).max(PREAMBLE_BYTES as u64);
        let twins = (self.fence_once(slot, limit), self.fence_once(slot, limit));
        select(pin!(twins.0), pin!(twins.1)).await.factor_first().0
    }

    async fn fence_once(&self, slot: BatchNo, limit: u64) -> FoundObject {
        let host = self.bucket.host();
        let mut backoff = Backoff::new(host, "a fence");
        while !self.bucket.put(&self.log.slot(slot), &[], Put::IfAbsent).await {
            match self.read(slot, limit).await {
                Some((_, Some(Contents::Fence))) => break,
                Some(found) => {
                    host.note(Event::FenceLost);
                    return found;
                }
                None => backoff.wait("the slot is taken, but does not read back").await,
            }
        }
        (ObjectSource { slot, bytes: 0 }, Some(Contents::Fence))
    }
}
