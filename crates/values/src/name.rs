//! Stream names, and the hashes that place them in shards.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::producer_id::ProducerId;

/// A valid stream name. Cheap to clone.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline, with = "String"))]
pub struct StreamName(Arc<str>);

/// Why a text is not a valid stream name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadName {
    #[error("give the stream a name")]
    Empty,
    #[error("use a stream name of at most {} bytes", StreamName::MAX_BYTES)]
    TooLong,
    #[error("remove the control characters from the stream name")]
    Control,
    #[error("remove the empty, `.` or `..` segments from the stream name")]
    Segment,
    #[error("the protocol reserves names that begin with `__ds`; choose another")]
    Reserved,
}

impl StreamName {
    pub const MAX_BYTES: usize = 512;
    /// What the names of the cluster's own streams begin with. Only an admin's token may change those.
    pub const SYSTEM_PREFIX: &str = "_freshet/";
    /// The stream that holds a subscription's state has this name, followed by the subscription's ID.
    pub const SUBSCRIPTION_PREFIX: &str = "_freshet/subscriptions/";
    /// The stream of changes to the tenants' limits, revocations and suspensions.
    pub const TENANTS: &str = "_freshet/tenants";

    pub fn new(name: &str) -> Result<Self, BadName> {
        if name.is_empty() {
            Err(BadName::Empty)
        } else if name.len() > Self::MAX_BYTES {
            Err(BadName::TooLong)
        } else if name.bytes().fold(false, |any, byte| any | byte.is_ascii_control()) {
            Err(BadName::Control)
        } else if name.as_bytes().split(|&b| b == b'/').any(|s| matches!(s, b"" | b"." | b"..")) {
            // Proxies rewrite these, so the name that arrives need not be the name that was meant.
            Err(BadName::Segment)
        } else if name == "__ds" || name.starts_with("__ds/") {
            Err(BadName::Reserved)
        } else {
            Ok(Self(name.into()))
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether the name begins with `prefix`, and that ends where a segment does. `users/4` and
    /// `users/4/chat` are within `users/4`, and `users/42` is not. Every name is within the empty prefix.
    pub fn is_within(&self, prefix: &str) -> bool {
        let is_folder = prefix.is_empty() || prefix.ends_with('/');
        let rest = self.0.strip_prefix(prefix);
        rest.is_some_and(|rest| is_folder || rest.is_empty() || rest.starts_with('/'))
    }
}

impl fmt::Display for StreamName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for StreamName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl<'de> Deserialize<'de> for StreamName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct NameVisitor;
        impl de::Visitor<'_> for NameVisitor {
            type Value = StreamName;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a stream name")
            }
            fn visit_str<E: de::Error>(self, name: &str) -> Result<StreamName, E> {
                StreamName::new(name).map_err(E::custom)
            }
        }
        deserializer.deserialize_str(NameVisitor)
    }
}

/// The seed with which a cluster hashes stream names. It is random, so that nobody can prepare
/// names in advance that all fall in one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashSeed(pub u64);

impl HashSeed {
    pub fn hash(self, name: &StreamName) -> NameHash {
        self.hash_bytes(name.0.as_bytes())
    }

    /// The hash of a name that is only borrowed, as from a table's row.
    pub fn hash_bytes(self, name: &[u8]) -> NameHash {
        NameHash(xxhash_rust::xxh3::xxh3_64_with_seed(name, self.0))
    }
}

/// The hash of a stream name, which decides the stream's shard. A shard's ID is the first hash in
/// its range.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameHash(pub u64);

impl NameHash {
    /// The hash of one of this stream's producers. It is predictable to anyone who knows the seed.
    pub fn of_producer(self, producer: &ProducerId) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64_with_seed(producer.as_str().as_bytes(), self.0))
    }
}

impl fmt::Display for NameHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for NameHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The hashes from `start` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HashRange {
    pub start: NameHash,
    pub last: NameHash,
}

impl HashRange {
    pub const ALL: Self = Self { start: NameHash(0), last: NameHash(u64::MAX) };

    pub fn contains(self, hash: NameHash) -> bool {
        (self.start..=self.last).contains(&hash)
    }

    /// How many hashes it has.
    pub fn count(self) -> u128 {
        u128::from(self.last.0 - self.start.0) + 1
    }

    /// The fraction of all hashes that this range holds, from 0 to 1.
    pub fn share(self) -> f64 {
        (self.last.0.saturating_sub(self.start.0) as f64 + 1.0) / (u64::MAX as f64)
    }

    /// Splits the range into the hashes up to `last` and the rest, if any. `last` must not lie
    /// before the range.
    pub fn cut_after(self, last: NameHash) -> (Self, Option<Self>) {
        let rest = (last < self.last).then(|| Self { start: NameHash(last.0 + 1), ..self });
        (Self { last: last.min(self.last), ..self }, rest)
    }

    /// The part with this index, of `parts` equal parts of all hashes.
    pub fn nth_of(index: usize, parts: usize) -> Self {
        let start = |index: usize| ((index as u128) << 64) / parts as u128;
        Self { start: NameHash(start(index) as u64), last: NameHash((start(index + 1) - 1) as u64) }
    }

    /// The ranges whose halving has led to this one, widest first.
    pub fn ancestors(self) -> impl Iterator<Item = Self> {
        let half =
            move |range: &Self| range.halves()?.into_iter().find(|it| it.contains(self.start));
        std::iter::successors(Some(Self::ALL), half).take_while(move |it| it.count() > self.count())
    }

    /// The hashes that are in both ranges, if there are any.
    pub fn overlap(self, other: Self) -> Option<Self> {
        let both = Self { start: self.start.max(other.start), last: self.last.min(other.last) };
        (both.start <= both.last).then_some(both)
    }

    /// The hashes before the range and those after it, if there are any.
    pub fn complement(self) -> [Option<Self>; 2] {
        let before = self.start.0.checked_sub(1).map(|last| Self::ALL.cut_after(NameHash(last)).0);
        [before, Self::ALL.cut_after(self.last).1]
    }

    /// The two halves, unless this is a single hash.
    pub fn halves(self) -> Option<[Self; 2]> {
        (self.start < self.last).then(|| {
            let middle = self.start.0.midpoint(self.last.0);
            [Self { last: NameHash(middle), ..self }, Self { start: NameHash(middle + 1), ..self }]
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_a_proxy_could_rewrite_are_refused() {
        for name in ["a//b", "/a", "a/", "a/../b", "."] {
            assert_eq!(StreamName::new(name), Err(BadName::Segment), "{name}");
        }
        assert!(StreamName::new("chats/7/..and more").is_ok());
    }

    #[test]
    fn the_length_limit_is_inclusive() {
        assert!(StreamName::new(&"n".repeat(512)).is_ok());
        assert_eq!(StreamName::new(&"n".repeat(513)), Err(BadName::TooLong));
    }

    #[test]
    fn the_hash_of_a_name_never_changes() {
        let hash = HashSeed(7).hash(&StreamName::new("orders/42").unwrap());
        assert_eq!(hash.to_string(), "f99ff5f8595b0a21");
    }
}
