//! Bucket claims, which record which incarnation of which database may use the bucket.
//!
//! Claims form a chain. Their generations count from 1 without gaps, and each is written with
//! `If-None-Match` and never changed or deleted. So a generation is a fencing token: one GET shows
//! whether a later one exists. A claim also has a nonce, so another GET shows whether this is the
//! bucket in which it was made.

use freshet_core::Generation;
use freshet_core::codec::Versioned;
use freshet_host::Backoff;
use freshet_meta::BucketClaim;

use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{RetryingStore, StorePriority, frame, keys};

/// The newest generation in the chain, and the claim that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastClaim {
    pub generation: Generation,
    /// `None` if a torn upload has used up that generation.
    pub claim: Option<BucketClaim>,
}

/// Adds the claim to the chain, unless its generation is taken. Call [`is_in`] to learn the
/// outcome: a retried write cannot tell its own earlier attempt from a rival's.
pub async fn create(bucket: &RetryingStore, claim: BucketClaim) {
    let mut body = Vec::new();
    frame::write(&mut body, |payload| payload.extend(claim.to_bytes()));
    let key = keys::claim(claim.generation);
    bucket.with_priority(StorePriority::Recovery).occupy(&key, &[body.into()]).await;
}

/// Whether the bucket holds exactly this claim at its generation.
pub async fn is_in(bucket: &RetryingStore, claim: BucketClaim) -> bool {
    read(bucket, claim.generation).await.is_some_and(|found| found.claim == Some(claim))
}

/// Whether the bucket holds a generation after `generation`.
pub async fn is_superseded(bucket: &RetryingStore, generation: Generation) -> bool {
    read(bucket, generation + 1).await.is_some()
}

/// Whether another incarnation has made a claim after the generation `since`, and before `claim`.
pub async fn follows_rival(bucket: &RetryingStore, since: Generation, claim: BucketClaim) -> bool {
    for generation in since.0 + 1..claim.generation.0 {
        let found = read(bucket, Generation(generation)).await.and_then(|it| it.claim);
        if found.is_some_and(|found| found.incarnation != claim.incarnation) {
            return true;
        }
    }
    false
}

/// Follows the chain from `known` to its end.
pub async fn last(bucket: &RetryingStore, known: BucketClaim) -> LastClaim {
    let mut last = LastClaim { generation: known.generation, claim: Some(known) };
    while let Some(next) = read(bucket, last.generation + 1).await {
        last = next;
    }
    last
}

/// `None` if the bucket has nothing at this generation.
pub async fn read(bucket: &RetryingStore, generation: Generation) -> Option<LastClaim> {
    // A failover waits for this read, so it must not queue behind WAL recovery's reads and fences.
    let bucket = bucket.with_priority(StorePriority::Load);
    let key = keys::claim(generation);
    let mut backoff = Backoff::new(bucket.host(), "a read of the bucket's claim");
    for _ in 0..READS_BEFORE_DAMAGE {
        if let Some(payload) = frame::read(&bucket.get(&key, 0).await?) {
            return Some(LastClaim { generation, claim: BucketClaim::from_bytes(&payload).ok() });
        }
        // A proxy's notice would pass for another bucket's claim, and for a torn one at every later generation.
        while bucket.get(&keys::claim(Generation(0)), 0).await.is_some() {
            backoff.wait("a key that is never written has an answer, which may be a proxy's").await;
        }
    }
    Some(LastClaim { generation, claim: None })
}
