//! Readings of the clocks that a node can see, and what they prove about the cluster's time.
//!
//! Clocks are compared by their *origins*: the time that each would have shown when this machine's
//! uptime was zero. An origin stays the same for as long as its clock neither jumps nor drifts.

use std::time::Duration;

use freshet_core::Timestamp;
use freshet_core::cluster::TimeSetting;
use freshet_host::Host;
use freshet_meta::Unavailable;
use freshet_storage::RetryingStore;
use freshet_storage::timing::STORE_CLOCK_RESOLUTION;

use super::client::MetadataClient;
use super::retry::retry_until_answered;
use crate::timing::control::{
    CLOCK_TOLERANCE, LONGEST_DATABASE_TIMEOUT, SMALLEST_CLOCK_STEP, TIMESTAMP_RESOLUTION,
};

/// The most by which stops can put the cluster's time ahead of a right clock, as that is read.
const LARGEST_GAIN: Duration = CLOCK_TOLERANCE.saturating_add(STORE_CLOCK_RESOLUTION);

/// Bounds on a clock's origin, in milliseconds. They differ because a reading takes time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct ClockOrigin {
    pub earliest: i64,
    pub latest: i64,
}

impl ClockOrigin {
    /// The origin of a clock that shows `time` now.
    pub fn of(time: Timestamp, host: &Host) -> Self {
        Self::exactly(time.0 as i64 - millis(host.uptime()))
    }

    pub fn exactly(origin: i64) -> Self {
        Self { earliest: origin, latest: origin }
    }

    pub async fn of_database(host: &Host, metadata: &MetadataClient) -> Self {
        let read = async || {
            let sent = host.uptime();
            let time = metadata.time().await?;
            // The call's timeout does not catch a node that was paused while the answer came.
            if host.uptime().saturating_sub(sent) > LONGEST_DATABASE_TIMEOUT {
                return Err(Unavailable("its time took too long to arrive".to_owned()));
            }
            Ok(Self::of_answer(time, TIMESTAMP_RESOLUTION, sent, host))
        };
        retry_until_answered(host, read).await
    }

    /// Reads the store's clock, if it has one. A slow reading would let the other clocks say what
    /// they like, so it is repeated a few times.
    async fn of_store(store: &RetryingStore) -> Option<Self> {
        const READINGS: usize = 3;
        let mut origin = None;
        for _ in 0..READINGS {
            let sent = store.host().uptime();
            let time = store.time().await?;
            origin = Some(Self::of_answer(time, STORE_CLOCK_RESOLUTION, sent, store.host()));
            if store.host().uptime().saturating_sub(sent) <= CLOCK_TOLERANCE {
                break;
            }
        }
        origin
    }

    fn of_answer(time: Timestamp, resolution: Duration, sent: Duration, host: &Host) -> Self {
        let latest = (time + resolution).0 as i64 - millis(sent);
        Self { latest, ..Self::of(time, host) }
    }

    pub fn minus(self, lead: i64) -> Self {
        Self { earliest: self.earliest - lead, latest: self.latest - lead }
    }

    /// By how much this clock is certainly ahead of `other`, or if negative, behind it.
    pub fn lead(self, other: Self) -> i64 {
        (self.earliest - other.latest).max(0) + (self.latest - other.earliest).min(0)
    }

    pub fn is_within(self, distance: Duration, other: Self) -> bool {
        self.lead(other).abs() <= millis(distance)
    }

    /// The part of these bounds that lies within `other`, or else the point that is nearest to it.
    pub fn narrowed_to(self, other: Self) -> Self {
        Self { earliest: self.nearest(other.earliest), latest: self.nearest(other.latest) }
    }

    pub fn nearest(self, origin: i64) -> i64 {
        origin.clamp(self.earliest, self.latest)
    }
}

/// One reading of each clock that a node can see. Any of them may be wrong.
pub(super) struct ClockReadings {
    pub own: ClockOrigin,
    pub database: ClockOrigin,
    /// A directory has no clock.
    store: Option<ClockOrigin>,
}

impl ClockReadings {
    pub async fn take(store: &RetryingStore, metadata: &MetadataClient) -> Self {
        let host = store.host();
        let store = ClockOrigin::of_store(store).await;
        let database = ClockOrigin::of_database(host, metadata).await;
        Self { own: ClockOrigin::of(host.machine_wall(), host), database, store }
    }

    fn all(&self) -> impl Iterator<Item = ClockOrigin> {
        [self.database, self.own].into_iter().chain(self.store)
    }

    /// The middle one of three clocks, or the later one of two.
    fn median(&self) -> ClockOrigin {
        let middle = |bound: fn(ClockOrigin) -> i64| {
            let mut bounds = Vec::from_iter(self.all().map(bound));
            bounds.sort();
            bounds[1]
        };
        ClockOrigin { earliest: middle(|it| it.earliest), latest: middle(|it| it.latest) }
    }

    /// The time with which a new cluster begins: the database's, unless both other clocks contradict it.
    pub fn first_time(&self) -> ClockOrigin {
        let is_outvoted =
            self.store.is_some() && !self.median().is_within(CLOCK_TOLERANCE, self.database);
        if is_outvoted { self.median() } else { self.database }
    }

    /// The cluster's time, if it has run steadily since `setting`, and was lately at `reached`.
    ///
    /// If one clock was right then and one is right now, the difference of that pair is the time that
    /// has passed. So this takes the least difference of any pair, but for those that run backwards.
    /// The time `by_uptime` counts as one more pair, which no jump of a clock can move.
    pub fn steady_time(
        &self,
        setting: &TimeSetting,
        reached: ClockOrigin,
        by_uptime: Option<ClockOrigin>,
    ) -> ClockOrigin {
        let leads = [0, setting.database_lead].into_iter().chain(setting.other_leads.clone());
        let least = leads
            .flat_map(|lead| self.all().map(move |clock| clock.minus(lead)))
            .chain(by_uptime)
            .filter(|time| time.lead(reached) >= -millis(LARGEST_GAIN))
            .min_by_key(|time| time.latest)
            .unwrap_or(reached);
        // The running nodes have the database's version of it, which is also the more precise. It is
        // compared with a clock and not with `reached`, or its errors would add up over restarts.
        let announced = self.database.minus(setting.database_lead);
        match least {
            _ if announced.is_within(CLOCK_TOLERANCE, least) => announced,
            _ if least.lead(reached) < 0 => reached,
            _ => least,
        }
    }

    /// Where `time` must step to: forward if every clock is ahead of it, back if two are behind it.
    pub fn step_from(&self, time: ClockOrigin) -> Option<ClockOrigin> {
        let smallest = millis(SMALLEST_CLOCK_STEP);
        let target = if self.all().all(|clock| clock.lead(time) > smallest) {
            self.all().min_by_key(|clock| clock.latest)?
        } else {
            Some(self.median()).filter(|median| median.lead(time) < -smallest)?
        };
        let is_databases = target.is_within(SMALLEST_CLOCK_STEP, self.database);
        Some(if is_databases { self.database } else { target })
    }

    /// By how much the earliest clock is behind `time`, unless that is too little for a step.
    pub fn largest_lag(&self, time: ClockOrigin) -> Duration {
        let lag = self.all().map(|clock| time.lead(clock)).max().unwrap_or_default();
        Duration::from_millis(if lag > millis(SMALLEST_CLOCK_STEP) { lag as u64 } else { 0 })
    }

    /// The leads over `time` of those clocks besides the database's that disagree with it.
    ///
    /// A lead stays as `recorded` while it is only a little less, since the time may have gained that.
    pub fn other_leads(&self, time: ClockOrigin, recorded: &[i64]) -> Vec<i64> {
        let as_recorded = |lead: i64| {
            let near = lead..=lead + millis(LARGEST_GAIN);
            recorded.iter().copied().find(|it| near.contains(it)).unwrap_or(lead)
        };
        let others = [self.own].into_iter().chain(self.store);
        let disagreeing = others.filter(|it| !it.is_within(CLOCK_TOLERANCE, time));
        disagreeing.map(|it| as_recorded(it.lead(time))).collect()
    }
}

pub(super) fn millis(duration: Duration) -> i64 {
    duration.as_millis() as i64
}
