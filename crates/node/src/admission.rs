//! The priority of a call in the pools of memory for calls that wait.
//!
//! The pools keep tenants apart. Within one tenant, memory that comes free goes to whoever asks next,
//! which favours those who ask most often, and could shut a stream out for good. So priorities age:
//! the longer a stream has been refused, the further it may fill the pool.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{MemoryPool, Permit, Priority, Tenant};
use freshet_core::NameHash;
use freshet_core::stream::Read;
use freshet_host::Instant;
use serde::{Deserialize, Serialize};

use crate::peer::wire::Errand;
use crate::stripes::Stripes;

/// For work that nobody waits for, such as expiring streams.
pub(crate) const BACKGROUND: Priority = Priority::fraction(1, 14);
/// For a call that may wait long and in vain, and so must leave room for those that will not.
pub(crate) const SPECULATIVE: Priority = Priority::fraction(2, 7);
const NORMAL: Priority = Priority::fraction(4, 7);
/// What the priority of a stream that keeps being refused tends to.
const STARVED: Priority = Priority::fraction(6, 7);

/// A wait of this long raises a priority half of the way to [`STARVED`].
const HALF_AFTER: Duration = Duration::from_secs(1);
const STARVING_AFTER: Duration = Duration::from_secs(4);
/// A tail is owed its records in 2 s, where any other call may take 10.
const HEAD_START: Duration = Duration::from_secs(8);
/// A stream loses its place if nobody asks again, which clients are told to do within a second.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3);
const PLACES_PER_STRIPE: usize = 64;

/// Whose a call is, and how far it may fill a pool. It travels with the call to the owner.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TrafficClass {
    pub tenant: Tenant,
    pub priority: Priority,
}

impl TrafficClass {
    pub(crate) fn normal(tenant: Tenant) -> Self {
        Self { tenant, priority: NORMAL }
    }

    pub(crate) fn try_take(self, pool: &Arc<MemoryPool>, bytes: usize) -> Option<Permit> {
        pool.try_take(self.tenant, bytes, self.priority)
    }
}

impl Default for TrafficClass {
    fn default() -> Self {
        Self::normal(Tenant::DEFAULT)
    }
}

/// A stream waits for each purpose apart, since serving one is no help to another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Applicant {
    hash: NameHash,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Change,
    Read,
    /// The read of a tail that has fallen behind.
    CatchUp,
}

impl Applicant {
    pub fn new(hash: NameHash, errand: &Errand) -> Self {
        let purpose = match errand {
            Errand::Follow(Read { stream: Some(_), .. }) => Purpose::CatchUp,
            _ if errand.is_change() => Purpose::Change,
            _ => Purpose::Read,
        };
        Self { hash, purpose }
    }

    fn credited(self, wait: Duration) -> Duration {
        if self.purpose == Purpose::CatchUp { wait + HEAD_START } else { wait }
    }

    /// Whether it has waited so long that it may join even a backlogged link.
    pub fn is_starving(self, wait: Duration) -> bool {
        self.credited(wait) >= STARVING_AFTER
    }

    pub fn priority(self, wait: Duration) -> Priority {
        let wait = self.credited(wait);
        NORMAL.raised_towards(STARVED, wait.div_duration_f32(wait + HALF_AFTER))
    }
}

/// The streams that have been turned away, and not served since.
#[derive(Default)]
pub(crate) struct Line(Stripes<BTreeMap<Applicant, Place>>);

struct Place {
    since: Instant,
    last_asked: Instant,
}

impl Place {
    fn is_kept(&self, now: Instant) -> bool {
        now < self.last_asked + FORGOTTEN_AFTER
    }
}

impl Line {
    /// Says since when the applicant has waited. One call gets the good of that, not a whole flood.
    pub fn leave(&self, applicant: Applicant, now: Instant) -> Instant {
        let place = self.0.lock(applicant.hash).remove(&applicant);
        place.filter(|place| place.is_kept(now)).map_or(now, |place| place.since.min(now))
    }

    /// Gives a refused applicant its place back, or a new one unless the line is full.
    pub fn join(&self, applicant: Applicant, since: Instant, now: Instant) {
        let mut places = self.0.lock(applicant.hash);
        if places.len() == PLACES_PER_STRIPE {
            places.retain(|_, place| place.is_kept(now));
        }
        let earlier = places.remove(&applicant).filter(|place| place.is_kept(now));
        let since = earlier.map_or(since, |place| place.since.min(since));
        if places.len() < PLACES_PER_STRIPE {
            places.insert(applicant, Place { since, last_asked: now });
        }
    }
}
