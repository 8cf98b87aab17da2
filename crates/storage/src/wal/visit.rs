//! Reading or fencing the key of one slot, in one bucket.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_core::cluster::Rings;
use freshet_host::{Backoff, Event};
use futures::future::select;

use super::object::{Contents, Preamble, WalHeader, fence_body};
use super::oversized::OversizedObject;
use super::sealer::ReadPurpose;
use super::{WalBucket, earlier};
use crate::keys::WalKeys;
use crate::store::retrying::{READS_BEFORE_DAMAGE, ReadPace};
use crate::{RetryingStore, StorePriority, Tag, Tagged};

/// The fewest bytes that are asked for. They cover a blank, a fence, and the preamble of any other object.
pub(super) const SMALLEST_READ: u64 = 128;

/// What a key holds, as seen from one of its slots.
pub(super) enum KeyAnswer {
    /// The slot's object, whose header is sound.
    Object {
        durable: BatchNo,
        stated: BatchNo,
        rings: Rings,
        /// `None` for a batch that fails its checksum.
        frames: Vec<(BatchNo, Option<Bytes>)>,
        /// The length of the whole object.
        bytes: u64,
    },
    /// The slot's object is longer than what was read.
    Oversized(OversizedObject),
    Fence,
    /// This fence has replaced what the caller had read, so it has reached the same bucket as that read.
    Replaced,
    /// A blank, a torn upload or an earlier lap.
    Open(Tag),
    LaterLap,
    Missing,
    Damaged,
    /// Sound, but in a format that only another release can read.
    Foreign(u8),
    /// No object, in a bucket that has been emptied.
    BucketLost,
}

impl KeyAnswer {
    fn is_damaged(&self) -> bool {
        match self {
            Self::Object { frames, .. } => frames.iter().any(|(_, frame)| frame.is_none()),
            _ => matches!(self, Self::Damaged),
        }
    }
}

/// The key of a slot, in one bucket.
pub(super) struct SlotKey {
    bucket: WalBucket,
    store: RetryingStore,
    log: WalKeys,
    slot: BatchNo,
    key: String,
    /// Whether the WAL is [from before the rings](earlier).
    is_earlier: bool,
}

impl SlotKey {
    pub fn new(bucket: &WalBucket, log: WalKeys, rings: &Rings, slot: BatchNo) -> Self {
        let key = key_of(log, rings, slot).expect("the sealer asks only for keys that it knows");
        Self { is_earlier: rings.is_earlier(), ..Self::in_ring(bucket, log, slot, key) }
    }

    /// Any `key` of a ring, as if it were that of `slot`.
    pub fn in_ring(bucket: &WalBucket, log: WalKeys, slot: BatchNo, key: String) -> Self {
        let store = bucket.store.with_priority(StorePriority::Recovery);
        Self { bucket: bucket.clone(), store, log, slot, key, is_earlier: false }
    }

    /// Like [`read`](Self::read), but in its turn.
    pub async fn read_at_pace(
        mut self,
        pace: Arc<ReadPace>,
        limit: u64,
        purpose: ReadPurpose,
    ) -> KeyAnswer {
        self.store = self.store.paced_by(pace.clone());
        pace.run(self.read(limit, purpose)).await
    }

    /// Names a slot for an operator, by its key if that is known.
    pub fn describe(log: WalKeys, rings: &Rings, slot: BatchNo) -> String {
        match key_of(log, rings, slot) {
            Some(key) => format!("{key} (batch {slot})"),
            None => format!("batch {slot} in {}", log.folder()),
        }
    }

    /// Reads at most `limit` bytes.
    pub async fn read(&self, limit: u64, purpose: ReadPurpose) -> KeyAnswer {
        match self.read_until_sound(limit).await {
            // A sealer relies only on the fence that follows.
            open @ KeyAnswer::Open(_) if purpose == ReadPurpose::Seal => open,
            answer => self.unless_bucket_is_lost(answer).await,
        }
    }

    /// Puts a fence in place of the object with this `tag`, or of none. If something else has got there
    /// first, reads at most `limit` bytes of that.
    ///
    /// A failover waits for the slowest of a whole window of fences. So each is sent twice, if the
    /// store has capacity to spare.
    pub async fn fence(&self, tag: Option<Tag>, limit: u64) -> KeyAnswer {
        let answer = if self.store.has_spare_capacity() {
            let limit = (limit / 2).max(SMALLEST_READ);
            let twins = (self.fence_once(tag.clone(), limit), self.fence_once(tag, limit));
            select(pin!(twins.0), pin!(twins.1)).await.factor_first().0
        } else {
            self.fence_once(tag, limit).await
        };
        self.unless_bucket_is_lost(answer).await
    }

    async fn fence_once(&self, mut tag: Option<Tag>, limit: u64) -> KeyAnswer {
        let body =
            if self.is_earlier { earlier::FENCE } else { fence_body(self.log.node, self.slot) };
        let mut backoff = Backoff::new(self.store.host(), "a fence");
        let as_read = tag.clone();
        loop {
            let stored = match &tag {
                Some(tag) => self.store.replace(&self.key, std::slice::from_ref(&body), tag).await,
                None => self.store.create(&self.key, || body.clone()).await,
            };
            if stored.is_some() {
                return if tag.is_some() && tag == as_read {
                    KeyAnswer::Replaced
                } else {
                    KeyAnswer::Fence
                };
            }
            let found = match self.read_until_sound(limit).await {
                KeyAnswer::Open(found) => Some(found),
                KeyAnswer::Missing if tag.is_none() => None,
                KeyAnswer::Fence => return KeyAnswer::Fence,
                answer => {
                    self.store.host().note(Event::FenceLost);
                    return answer;
                }
            };
            if std::mem::replace(&mut tag, found) == tag {
                backoff.wait("the store has refused it, though the key is unchanged").await;
            }
        }
    }

    /// What a bucket lacks counts only if its cookie is found afterwards. An object counts wherever it is.
    async fn unless_bucket_is_lost(&self, answer: KeyAnswer) -> KeyAnswer {
        let has_object = matches!(
            answer,
            KeyAnswer::Object { .. } | KeyAnswer::Oversized(_) | KeyAnswer::Foreign(_)
        );
        if has_object || self.bucket.is_intact().await { answer } else { KeyAnswer::BucketLost }
    }

    /// Repeats a read that shows damage, in case that happened on the way.
    async fn read_until_sound(&self, limit: u64) -> KeyAnswer {
        for _ in 1..READS_BEFORE_DAMAGE {
            let answer = self.read_once(limit).await;
            if !answer.is_damaged() {
                return answer;
            }
            self.store.host().note(Event::ChecksumFailed);
        }
        self.read_once(limit).await
    }

    async fn read_once(&self, limit: u64) -> KeyAnswer {
        let mut backoff = Backoff::new(self.store.host(), "a read of the log");
        loop {
            match self.store.get_front(&self.key, limit).await {
                // It would pass for a torn upload, and a fence would then replace a whole object.
                Some(found) if (found.body.len() as u64) < found.size.min(limit) => {
                    backoff.wait("the answer is shorter than the object").await;
                }
                Some(found) => return self.classify(found),
                None => return KeyAnswer::Missing,
            }
        }
    }

    fn classify(&self, Tagged { body, size, tag }: Tagged) -> KeyAnswer {
        let (contents, length) = if self.is_earlier {
            (earlier::parse(self.log.node, self.slot, &body), earlier::declared_length(&body))
        } else {
            let length = Preamble::parse(&body).map(|preamble| preamble.length);
            (Contents::parse(self.log.node, self.slot, &body), length)
        };
        match contents {
            Contents::Batches { durable, landed, rings, batches } => KeyAnswer::Object {
                durable,
                stated: durable.max(landed),
                rings,
                frames: batches,
                bytes: size,
            },
            // Only the read has broken off.
            Contents::Torn if length.is_some_and(|it| it <= size) => {
                let batches = WalHeader::parse(&body).into_iter().flat_map(|it| it.batches);
                let window = u64::from(self.log.window);
                let is_usable =
                    |batch: &BatchNo| *batch <= self.slot && self.slot - *batch < window;
                let covers = batches.map(|(batch, _)| batch).filter(is_usable).collect();
                KeyAnswer::Oversized(OversizedObject { bytes: size, covers })
            }
            // The writer of such a WAL never replaced an object.
            Contents::Torn if self.is_earlier => KeyAnswer::Fence,
            Contents::Torn | Contents::Open => KeyAnswer::Open(tag),
            Contents::Fence => KeyAnswer::Fence,
            Contents::Lapped => KeyAnswer::LaterLap,
            Contents::Unreadable => KeyAnswer::Damaged,
            Contents::Foreign(version) => KeyAnswer::Foreign(version),
        }
    }
}

fn key_of(log: WalKeys, rings: &Rings, slot: BatchNo) -> Option<String> {
    if rings.is_earlier() { Some(log.slot(slot)) } else { rings.key(slot).map(|key| log.key(key)) }
}
