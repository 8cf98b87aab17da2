//! Remembers which streams have been refused for want of processor time, and since when.
//!
//! In lasting overload, whether a request is refused is a matter of chance, and among 100,000 streams
//! some would be unlucky for a minute. So a stream that has been refused may join a longer queue, the
//! longer the longer it has waited. The table is touched only under overload.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use quick_cache::sync::Cache;
use tokio::time::Instant;

use super::retry_after::LONGEST_RETRY_AFTER;

/// A stream loses its age if nobody asks again for this long after it was told to.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(2);
/// A stream keeps its age for this long after it is let in, since a producer sends all its refused
/// appends again together, and they are of use only in order.
const GRACE: Duration = Duration::from_millis(200);

pub(super) struct Aging {
    by_path: Cache<u64, Refused>,
    hasher: RandomState,
}

#[derive(Clone, Copy)]
struct Refused {
    since: Instant,
    expires: Instant,
}

impl Aging {
    pub fn new(most_streams: usize) -> Self {
        Self { by_path: Cache::new(most_streams), hasher: RandomState::new() }
    }

    /// Whether a request for `path` has been refused for at least `needed`. If not, it counts as
    /// refused from now on.
    pub fn has_waited(&self, path: &str, needed: Duration) -> bool {
        let (key, now) = (self.hasher.hash_one(path), Instant::now());
        let known = self.by_path.get(&key).filter(|refused| now < refused.expires);
        let Refused { since, expires } = known.unwrap_or(Refused { since: now, expires: now });
        let has_waited = now - since >= needed;
        let expires = if has_waited {
            expires.min(now + GRACE)
        } else {
            now + LONGEST_RETRY_AFTER + FORGOTTEN_AFTER
        };
        self.by_path.insert(key, Refused { since, expires });
        has_waited
    }
}
