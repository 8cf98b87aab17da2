//! Getting one object into its slot, and learning for certain whether it is there.

use freshet_host::{Backoff, Event, ThreadPool};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::{SlotObject, WalBucket, WalBuckets};
use crate::keys::WalKeys;
use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{Put, RetryingStore, StorePriority, timing};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Landing {
    Landed,
    /// Torn or damaged uploads have the slot, or its buckets are lost. A later object must carry its batch.
    Spoiled,
    /// The node epoch has been sealed.
    Fenced,
}

/// What one bucket has answered.
enum WriteStep {
    Written(WalBucket, Landing),
    /// The bucket, which has taken the object, has been asked for its cookie, and then for the object.
    Checked {
        is_intact: bool,
    },
}

/// Writes the object to all buckets. It has landed once a majority has taken it, is intact afterwards,
/// and then still has it. Even an object that all have taken needs that: their addresses may have led
/// elsewhere. For the main store, the caller makes those checks.
pub async fn write_slot(buckets: &WalBuckets, log: WalKeys, object: &SlotObject) -> Landing {
    if buckets.recorded().is_empty() {
        return write_to_majority(buckets, log, object).await;
    }
    // Each of the steps would otherwise wait for a turn of the caller, whose threads may be busy.
    let owned_buckets = buckets.clone();
    let object = object.clone();
    let write = async move { write_to_majority(&owned_buckets, log, &object).await };
    buckets.host().spawn(ThreadPool::Store, write).await
}

async fn write_to_majority(buckets: &WalBuckets, log: WalKeys, object: &SlotObject) -> Landing {
    let write = |bucket: &WalBucket| {
        let (bucket, object) = (bucket.clone(), object.clone());
        async move {
            let landing = write_to_bucket(&bucket.store, log, &object).await;
            WriteStep::Written(bucket, landing)
        }
        .boxed()
    };
    let mut steps = FuturesUnordered::from_iter(buckets.remaining().map(write));
    let is_main = buckets.recorded().is_empty();
    let mut intact = 0;
    while intact < buckets.majority() {
        match steps.next().await {
            None => return Landing::Spoiled,
            Some(WriteStep::Written(_, Landing::Fenced)) => return Landing::Fenced,
            Some(WriteStep::Written(_, Landing::Spoiled)) => {}
            Some(WriteStep::Written(bucket, Landing::Landed)) => {
                let (key, bytes) = (log.slot(object.slot), object.bytes() as u64);
                let check = async move {
                    is_main
                        || bucket.is_intact().await
                            && bucket.store.has_whole_at_once(&key, bytes).await
                };
                steps.push(check.map(|is_intact| WriteStep::Checked { is_intact }).boxed());
            }
            Some(WriteStep::Checked { is_intact }) => intact += usize::from(is_intact),
        }
    }
    buckets.linger(steps, timing::SLOT_REQUEST_LINGER);
    Landing::Landed
}

async fn write_to_bucket(bucket: &RetryingStore, log: WalKeys, object: &SlotObject) -> Landing {
    let (bucket, key) = (bucket.with_priority(StorePriority::Log), log.slot(object.slot));
    let mut backoff = Backoff::new(bucket.host(), "a write to the log");
    let mut wrong_reads = 0;
    loop {
        if bucket.put(&key, &object.body, Put::IfAbsent).await {
            return Landing::Landed;
        }
        // "Already exists" may mean an earlier attempt, a torn one, a fence, or nothing at all.
        let own = object.to_bytes();
        let (event, landing) = match bucket.get(&key, own.len() as u64).await {
            Some(found) if found == own => (Event::SlotFoundOwn, Landing::Landed),
            Some(found) if found.is_empty() => (Event::SlotFoundFenced, Landing::Fenced),
            Some(found) if found.len() < own.len() || wrong_reads == READS_BEFORE_DAMAGE => {
                (Event::SlotFoundSpoiled, Landing::Spoiled)
            }
            found => {
                wrong_reads += usize::from(found.is_some());
                backoff.wait("the slot is taken, but does not read back").await;
                continue;
            }
        };
        bucket.host().note(event);
        return landing;
    }
}
