//! Who gets in when there is no room for everybody.
//!
//! Room that comes free goes to whoever asks next, which favours those who ask most often, and can
//! shut a stream out for good. So there is also a reserve, and the longer a stream has been turned
//! away, the more of that it may use. Its last part is always left for whoever has waited longest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::NameHash;
use freshet_core::stream::Read;
use freshet_host::Instant;
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::budget::{Budget, Share};
use crate::peer::wire::Errand;
use crate::stripes::Stripes;

/// A wait of this long opens half of the reserve.
const HALF_AFTER: Duration = Duration::from_secs(1);
/// A tail is owed its records in 2 s, where any other call may take 10.
const HEAD_START: Duration = Duration::from_secs(8);
/// A stream loses its place if nobody asks again, which clients are told to do within a second.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3);
const PLACES_PER_STRIPE: usize = 64;

/// The part of a reserve that a call may use, in 256ths. It goes with the call to the owner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Seniority(u8);

/// The memory for calls that wait.
pub(crate) struct Room {
    common: Arc<Budget>,
    reserve: Arc<Budget>,
}

impl Room {
    pub fn new(config: &Config) -> Self {
        let [common, reserve] = [config.waiting_bytes(), config.reserve_bytes()].map(Budget::new);
        Self { common, reserve }
    }

    pub fn take(&self, bytes: usize, seniority: Seniority) -> Option<Share> {
        self.common.take(bytes).or_else(|| self.reserve.take_within(bytes, seniority.0))
    }

    /// For a call that may wait long and in vain, and so must leave room for those that will not.
    pub fn take_spare(&self, bytes: usize) -> Option<Share> {
        self.common.take_within(bytes, 128)
    }

    pub fn used(&self) -> usize {
        self.common.used() + self.reserve.used()
    }

    pub fn is_mostly_free(&self) -> bool {
        self.common.is_mostly_free()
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

    pub fn seniority(self, wait: Duration) -> Seniority {
        let wait = if self.purpose == Purpose::CatchUp { wait + HEAD_START } else { wait };
        Seniority((256.0 * wait.div_duration_f32(wait + HALF_AFTER)) as u8)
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
