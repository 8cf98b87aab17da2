//! Getting one object into its slot, and learning for certain whether it is there.

use freshet_host::{Backoff, Event};

use super::SlotObject;
use crate::keys::WalKeys;
use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{Put, RetryingStore, StorePriority};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Landing {
    Landed,
    /// A torn or damaged upload has the slot. A later object must carry its batch.
    Spoiled,
    /// The node epoch has been sealed.
    Fenced,
}

pub async fn write_slot(bucket: &RetryingStore, log: WalKeys, object: &SlotObject) -> Landing {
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
