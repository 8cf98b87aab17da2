//! Keeps [`Host::wall`] at the cluster's time of day, so that a node's own clock decides nothing.
//!
//! Streams expire by one node's time, from deadlines that another has set, so all nodes need the same
//! time. They take it from the database, by Cristian's algorithm, and let it run with their uptime
//! between two readings. The database's clock can jump too, so a jump is followed only if the node's
//! own clock has made it as well. The store can veto any move beyond the tolerance, whether it came
//! as one jump or as a long drift. A joining node that disagrees with the database asks the running
//! nodes, or else the store.
//!
//! Clocks are compared by their *origins*: the time that each would have shown when this machine's
//! uptime was zero. An origin stays the same for as long as its clock neither jumps nor drifts.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::ClusterMap;
use freshet_core::{LogPosition, Timestamp};
use freshet_host::Host;
use freshet_meta::{Answered, Unavailable};
use freshet_storage::RetryingStore;

use super::client::MetadataClient;
use super::retry::retry_until_answered;
use crate::timing::control::{
    CLOCK_READ_INTERVAL, CLOCK_TOLERANCE, LONGEST_DATABASE_TIMEOUT, STORE_CLOCK_RESOLUTION,
    TIMESTAMP_RESOLUTION,
};

/// Two sound clocks drift apart by at most one part in this many.
const DRIFT_DIVISOR: u32 = 1000;
/// How often the store's clock is read, at most, if the readings are too slow to settle a dispute.
const STORE_READINGS: usize = 3;

pub(crate) struct ClusterClock {
    host: Host,
    metadata: Arc<MetadataClient>,
    store: RetryingStore,
    /// The origin of the cluster's time.
    origin: Timestamp,
    /// What `origin` was at the join, or after the last move that the store was asked about.
    checked_origin: Timestamp,
    /// Whether the node joined with another time than its machine's, given up then or at an earlier join.
    was_overruled: bool,
    /// The origin of the machine's own clock when `origin` was last set.
    own_origin: Timestamp,
    /// The machine's uptime then.
    set_at: Duration,
    /// How far `origin` may be off because readings take time: the round trip of the quickest.
    error: Duration,
}

/// One reading of another machine's clock, as the bounds that it puts on that clock's origin.
#[derive(Clone, Copy)]
struct ClockReading {
    earliest: Timestamp,
    latest: Timestamp,
}

impl ClusterClock {
    /// Sets the time for a node that is about to join. It is the database's, unless running nodes
    /// or the store confirm the time that this node has.
    ///
    /// A node that joins again starts afresh too, since it may have been frozen with all its clocks.
    pub async fn set(
        store: &RetryingStore,
        metadata: Arc<MetadataClient>,
        map: &ClusterMap,
    ) -> Self {
        let host = store.host().clone();
        let reading = retry_until_answered(&host, || ClockReading::take(&host, &metadata)).await;
        let origin = origin_of(host.wall(), host.uptime());
        let mut clock = Self {
            store: store.clone(),
            origin,
            checked_origin: origin,
            was_overruled: false,
            own_origin: own_origin(&host),
            set_at: host.uptime(),
            error: reading.round_trip(),
            host,
            metadata,
        };
        let off_by = reading.distance_to(origin);
        if off_by <= CLOCK_TOLERANCE {
            clock.follow(reading);
        } else if clock.is_confirmed(map, reading).await {
            tracing::warn!(?off_by, "the database's clock is wrong; keeping this node's time");
            clock.host.set_wall_origin(origin);
        } else {
            tracing::warn!(?off_by, "this node's clock differs from the database's, which counts");
            clock.follow(reading);
        }
        clock.checked_origin = clock.origin;
        let off_own = Duration::from_millis(clock.origin.0.abs_diff(clock.own_origin.0));
        clock.was_overruled = off_own > CLOCK_TOLERANCE;
        clock
    }

    /// Corrects the time for drift, and for the jumps that both clocks make.
    pub async fn run_forever(mut self) -> ! {
        let mut was_refused = false;
        loop {
            self.host.sleep(CLOCK_READ_INTERVAL).await;
            let take = || ClockReading::take(&self.host, &self.metadata);
            let reading = retry_until_answered(&self.host, take).await;
            let is_far = reading.distance_to(self.checked_origin) > CLOCK_TOLERANCE + self.error;
            let is_refused =
                !self.is_credible(reading) || (is_far && self.is_confirmed_by_store(reading).await);
            if !is_refused {
                self.follow(reading);
                if is_far {
                    self.checked_origin = self.origin;
                }
            } else if !was_refused {
                let by = reading.distance_to(self.origin);
                tracing::warn!(
                    ?by,
                    "the database's clock has jumped or drifted; keeping the time as it was"
                );
            }
            was_refused = is_refused;
        }
    }

    /// Whether the database's clock has run steadily, has jumped as far as the machine's own, or has
    /// been corrected to the machine's own after it overruled that one.
    fn is_credible(&self, reading: ClockReading) -> bool {
        let drift = self.host.uptime().saturating_sub(self.set_at) / DRIFT_DIVISOR;
        let own = own_origin(&self.host);
        let after_own_jump = Timestamp((self.origin.0 + own.0).saturating_sub(self.own_origin.0));
        let is_near = |origin| reading.distance_to(origin) <= CLOCK_TOLERANCE + self.error + drift;
        is_near(self.origin) || is_near(after_own_jump) || (self.was_overruled && is_near(own))
    }

    /// Changes the time as little as the reading demands, so that a slow reading spoils no quick one.
    fn follow(&mut self, reading: ClockReading) {
        self.origin = self.origin.clamp(reading.earliest, reading.latest);
        self.own_origin = own_origin(&self.host);
        self.set_at = self.host.uptime();
        self.error = self.error.min(reading.round_trip());
        self.host.set_wall_origin(self.origin);
    }

    /// Whether no running node has the database's time, and one of them or the store has this node's.
    ///
    /// The store may share this node's machine, and a time that is ahead expires streams at once. So
    /// the two alone do not outvote a database whose time is the earlier and can be right.
    async fn is_confirmed(&self, map: &ClusterMap, reading: ClockReading) -> bool {
        let heartbeats = retry_until_answered(&self.host, || self.metadata.read_heartbeats()).await;
        let uptime = self.host.uptime();
        let origins: Vec<_> = heartbeats
            .iter()
            .filter(|&(&node, heartbeat)| map.is_live(node) && heartbeat.age <= CLOCK_TOLERANCE)
            .map(|(_, heartbeat)| origin_of(heartbeat.report.time + heartbeat.age, uptime))
            .collect();
        let is_shared = |clock: ClockReading| {
            origins.iter().any(|&origin| clock.distance_to(origin) <= CLOCK_TOLERANCE)
        };
        let own = ClockReading { earliest: self.origin, latest: self.origin };
        if is_shared(reading) {
            return false;
        }
        if is_shared(own) {
            return true;
        }
        let last_heartbeat = heartbeats.values().map(|heartbeat| heartbeat.report.time).max();
        let has_not_gone_back = |time| time <= reading.latest + uptime + CLOCK_TOLERANCE;
        let may_have_streams = map.position > LogPosition(0);
        let is_safer = reading.latest < self.origin
            && may_have_streams
            && origins.is_empty()
            && last_heartbeat.is_none_or(has_not_gone_back);
        !is_safer && self.is_confirmed_by_store(reading).await
    }

    /// Whether the store's clock is nearer to the checked time than to the database's. It is too
    /// coarse to set the time by, but can tell which of two is right.
    async fn is_confirmed_by_store(&self, database: ClockReading) -> bool {
        let confirms = |origin: Timestamp| {
            Duration::from_millis(origin.0.abs_diff(self.checked_origin.0))
                < database.distance_to(origin)
        };
        for _ in 0..STORE_READINGS {
            let Some(store) = ClockReading::of_store(&self.store).await else { break };
            if confirms(store.earliest) == confirms(store.latest) {
                return confirms(store.earliest);
            }
        }
        false
    }
}

impl ClockReading {
    async fn take(host: &Host, metadata: &MetadataClient) -> Answered<Self> {
        let sent = host.uptime();
        let time = metadata.time().await?;
        let reading = Self {
            earliest: origin_of(time, host.uptime()),
            latest: origin_of(time, sent) + TIMESTAMP_RESOLUTION,
        };
        // The call's timeout does not catch a node that was paused while the answer came.
        if reading.round_trip() > LONGEST_DATABASE_TIMEOUT {
            return Err(Unavailable("its time took too long to arrive".to_owned()));
        }
        Ok(reading)
    }

    /// Reads the store's clock, if it has one.
    async fn of_store(store: &RetryingStore) -> Option<Self> {
        let sent = store.host().uptime();
        let time = store.time().await?;
        Some(Self {
            earliest: origin_of(time, store.host().uptime()),
            latest: origin_of(time, sent) + STORE_CLOCK_RESOLUTION,
        })
    }

    fn round_trip(self) -> Duration {
        self.latest.since(self.earliest)
    }

    fn distance_to(self, origin: Timestamp) -> Duration {
        self.earliest.since(origin).max(origin.since(self.latest))
    }
}

/// The origin of a clock that showed `time` at `uptime`.
fn origin_of(time: Timestamp, uptime: Duration) -> Timestamp {
    Timestamp(time.0.saturating_sub(uptime.as_millis() as u64))
}

fn own_origin(host: &Host) -> Timestamp {
    origin_of(host.machine_wall(), host.uptime())
}
