//! Keys: an append that names a key may be repeated by any process, and is stored once.
//!
//! A key is a producer that appends once. So it is looked up, logged, resent and moved like any other producer, and an
//! append without a key pays nothing for keys. Its stamp has an epoch that no producer can have, which holds a digest of the
//! append. Its state always has a row of its own, since that is what a compaction can drop once the key has expired.
//! The cluster must have version 3.

use std::ops::Range;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ClockSteps, SkippedTime};
use crate::producer_id::ProducerId;
use crate::timing::KEY_LIFETIME;
use crate::{Bodies, Seq, Timestamp, codec};

/// The bit that every key's epoch has. It is beyond the highest epoch that any release accepts of a producer, so a node
/// that knows no keys refuses one.
pub(super) const KEY_EPOCH: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadKey {
    #[error("use a key of 1 to {} bytes", ProducerId::MAX_BYTES)]
    Length,
    #[error("give an append a key or a producer, and not both")]
    WithProducer,
}

/// What a stream remembers of a key: the append that has used it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyUse {
    pub(super) first: Seq,
    pub(super) records: u32,
    pub(super) at: Timestamp,
}

impl KeyUse {
    pub(super) fn numbers(self) -> Range<Seq> {
        self.first..self.first + u64::from(self.records)
    }

    /// Whether a compaction may forget the key, given the time from [`keys_expired_before`].
    pub fn is_before(self, time: Timestamp) -> bool {
        self.at < time
    }
}

/// The time before which a key must have been used to have expired `now`. What a step of the clock has skipped ages no key.
pub fn keys_expired_before(now: Timestamp, skipped: SkippedTime) -> Timestamp {
    ClockSteps { skipped, ..ClockSteps::default() }.discount(now, KEY_LIFETIME) - KEY_LIFETIME
}

pub(super) fn is_key_epoch(epoch: u64) -> bool {
    epoch & KEY_EPOCH != 0
}

/// The ID under which a key is stored. It is a hash, so that it meets no producer's and keeps no personal data.
pub(super) fn stored_id(key: &ProducerId) -> ProducerId {
    let hash = Sha256::digest(key.as_str());
    ProducerId::intern(&format!("freshet-key:{}", BASE64_URL_SAFE_NO_PAD.encode(&hash[..16])))
}

/// The epoch of a key whose append has these records and other `effects`.
pub(super) fn epoch_of(bodies: &Bodies, effects: &impl Serialize) -> u64 {
    let mut bytes = Vec::new();
    codec::encode(effects, &mut bytes);
    KEY_EPOCH | xxh3_64_with_seed(bodies.packed(), xxh3_64_with_seed(&bytes, 0))
}
