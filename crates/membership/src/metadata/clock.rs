//! Keeps [`Host::wall`] at the cluster's time of day, which no single clock can move.
//!
//! Streams expire by one node's time, from deadlines that another has set, so all nodes need the same
//! time. The command log has its distance from the database's clock, which nodes read by Cristian's
//! algorithm. When that clock jumps, the distance changes and the time does not.
//!
//! 1. The time runs with the machine's uptime. While no node runs, it advances by
//!    [the least that any clock shows](ClockReadings::steady_time), or that the uptime shows if the
//!    machine has had a node since it booted. A cluster in a directory has only its machine's clock,
//!    so without that uptime its time stands still, and then steps.
//! 2. It [steps](ClockReadings::step_from) forward only as far as all clocks are ahead of it. What a
//!    step [skips](SkippedTime) counts towards no TTL or retention.
//!
//! So a TTL or a retention counts only time that a node's uptime, or each of several clocks, has seen pass. A fixed
//! expiry goes by the clocks, unless the uptime shows that they have [jumped](ClockJump) over it.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{ClusterMap, Command, Moment, TimeSetting};
use freshet_core::stream::{ClockJump, ClusterStop, SkippedTime};
use freshet_core::timing::{CLOCK_STEP_SPREAD, heartbeat_interval};
use freshet_core::{LogPosition, NodeEpoch, StreamEpoch, Timestamp};
use freshet_host::{Host, watch};
use freshet_meta::Wanted;
use freshet_storage::time_setting::{JumpList, StopList};
use freshet_storage::{RetryingStore, time_setting};
use futures::future::{join, join3};
use parking_lot::Mutex;

use super::client::MetadataClient;
use super::clock_readings::{ClockOrigin, ClockReadings, millis};
use super::map_watcher::MapWatcher;
use crate::timing::control::{
    CLOCK_READ_INTERVAL, CLOCK_TOLERANCE, SLOW_CLOCK_READ_INTERVAL, SMALLEST_CLOCK_STEP,
};
use crate::wait::until;

/// Two sound clocks drift apart by at most one part in this many.
const DRIFT_DIVISOR: i64 = 1000;

pub struct ClusterClock {
    store: RetryingStore,
    metadata: Arc<MetadataClient>,
    map_watcher: Arc<MapWatcher>,
    /// The setting by which the host's time runs. The time steps only under this value's lock.
    followed: watch::Sender<TimeSetting>,
    largest_lag: Mutex<Duration>,
    stops: Mutex<Arc<[ClusterStop]>>,
    jumps: Mutex<Arc<[ClockJump]>>,
    upgraded_by: Mutex<Option<Timestamp>>,
}

/// What the database has of the cluster's time.
struct TimeHistory {
    map: Arc<ClusterMap>,
    /// The latest time that any node is known to have had.
    reached: Timestamp,
    /// Whether some node may have gone on stamping with the time from before the last step.
    has_late_node: bool,
}

/// The cluster's time, as one node knows it.
pub struct LocalTime {
    bounds: ClockOrigin,
    /// The point within the bounds that the host uses. It moves only when they leave it behind.
    origin: i64,
    /// The uptime up to which the bounds allow for drift.
    widened_at: Duration,
    /// By how much the machine's own clock led this time when all clocks were last read.
    own_lead: i64,
    /// What [`TimeSetting::other_leads`] were for this node then.
    other_leads: Vec<i64>,
    /// The origin that the uptime vouches for. It is `None` until the time has first been set in this boot.
    origin_by_uptime: Option<i64>,
    /// The origin as the bucket has it, without what steps have skipped.
    saved_boot_time: Option<i64>,
}

impl ClusterClock {
    pub fn new(
        store: RetryingStore,
        metadata: Arc<MetadataClient>,
        map_watcher: Arc<MapWatcher>,
    ) -> Self {
        Self {
            store,
            metadata,
            map_watcher,
            largest_lag: Mutex::default(),
            stops: Mutex::default(),
            jumps: Mutex::default(),
            upgraded_by: Mutex::default(),
            followed: watch::Sender::default(),
        }
    }

    fn host(&self) -> &Host {
        self.store.host()
    }

    /// The time of day, and what has been skipped of it, as of one instant.
    pub fn now_and_skipped(&self) -> (Timestamp, SkippedTime) {
        let followed = self.followed.borrow();
        (self.host().wall(), followed.skipped)
    }

    /// By how much the earliest of this node's clocks was behind the cluster's time, when they were last read.
    pub fn largest_lag(&self) -> Duration {
        *self.largest_lag.lock()
    }

    pub fn jumps(&self) -> Arc<[ClockJump]> {
        self.jumps.lock().clone()
    }

    pub fn stops(&self) -> Arc<[ClusterStop]> {
        self.stops.lock().clone()
    }

    /// A time since which no node of release 0.2.0 has run, if one is known.
    pub fn upgraded_by(&self) -> Option<Timestamp> {
        *self.upgraded_by.lock()
    }

    /// Learns [`Self::upgraded_by`], as soon as `node` has a shard.
    async fn learn_upgrade_time(&self, node: NodeEpoch) {
        self.map_watcher.wait_for(|map| map.shards_of(node).next().is_some()).await;
        *self.upgraded_by.lock() = Some(time_setting::note_upgrade(&self.store).await);
    }

    pub fn moment(&self) -> Moment {
        let (time, skipped) = self.now_and_skipped();
        Moment { time, last_step: skipped.until }
    }

    /// Whether the timestamps of a stream that was last `changed` then can tell which of its records came
    /// after `moment`. A change that lies ahead was stamped before a step back, and so may be one that
    /// the time has passed again since.
    pub fn can_count_from(&self, moment: Moment, changed: Timestamp) -> bool {
        let now = self.moment();
        let is_ambiguous = moment.time <= changed.min(self.followed.borrow().stepped_back_from);
        moment.is_comparable_with(now) && changed <= now.time + CLOCK_TOLERANCE && !is_ambiguous
    }

    /// Records that a fenced node has used the old time until now, if its `last_step` is not the cluster's.
    /// A node that is late for a step does so itself, unless it dies first.
    pub async fn record_missed_step(&self, last_step: Timestamp) {
        loop {
            let mut next = self.map_watcher.peek(|map| map.time.clone());
            let (now, skipped) = self.now_and_skipped();
            // If this node is late too, its own step will cover both.
            if skipped != next.skipped || last_step == skipped.until || now <= skipped.until {
                return;
            }
            next.version += 1;
            let until = now + CLOCK_STEP_SPREAD;
            // If the step was back, that node's time has run on beyond the others'.
            if next.stepped_back_from > skipped.until {
                next.stepped_back_from = next.stepped_back_from + until.since(skipped.until);
            }
            next.skipped.until = until;
            next.reached = now;
            if self.propose(None, &next).await {
                return;
            }
        }
    }

    /// Waits until the time has made every step that `map` knows of, as the previous owners of shards may have.
    pub async fn catch_up_with(&self, map: &ClusterMap) {
        until(&self.followed, |followed| (followed.version >= map.time.version).then_some(())).await
    }

    /// Sets the time for a node that is about to join.
    ///
    /// A node that joins again starts afresh too, since it may have been frozen with all its clocks.
    pub async fn set(&self) -> LocalTime {
        let mut has_waited = false;
        loop {
            let readings = ClockReadings::take(&self.store, &self.metadata);
            let boot_time = time_setting::read_boot_time(&self.store);
            let (readings, TimeHistory { map, reached, has_late_node }, boot_time) =
                join3(readings, self.read_history(), boot_time).await;
            let skipped = map.time.skipped;
            let by_uptime = boot_time.map(|it| ClockOrigin::exactly(it + millis(skipped.total)));
            let has_had_owner = map.shards().iter().any(|shard| shard.epoch > StreamEpoch(0));
            let reached_origin = ClockOrigin::of(reached, self.host());
            // An earlier release may have left deadlines and no time. Then the earliest clock counts.
            let steady = match reached {
                _ if map.position == LogPosition(0) => readings.first_time(),
                Timestamp(0) if !has_had_owner => readings.database,
                _ => readings.steady_time(&map.time, reached_origin, by_uptime),
            };
            // No running node is that far behind, unless it has yet to notice a jump of all clocks.
            let seems_stopped = steady.lead(reached_origin) > millis(CLOCK_TOLERANCE);
            if seems_stopped && has_had_owner && !has_waited && self.is_running(&map, reached).await
            {
                self.host().sleep(CLOCK_READ_INTERVAL * 2).await;
                has_waited = true;
                continue;
            }
            // With one clock, a stop looks like a jump of that clock. To count neither destroys nothing.
            let is_unwitnessed = seems_stopped
                && !has_waited
                && self.store.is_local()
                && by_uptime.is_none()
                && reached > Timestamp(0);
            let steady = if is_unwitnessed { reached_origin } else { steady };
            if is_unwitnessed && !has_late_node {
                // A node may have noted an outage after its last heartbeat. The step goes further than this.
                let began = reached + CLOCK_TOLERANCE;
                StopList::update(&self.store, ClusterStop { began, skipped }, true).await;
            }
            let mut time = LocalTime {
                bounds: steady,
                origin: steady.nearest(readings.own.earliest),
                widened_at: self.host().uptime(),
                own_lead: 0,
                other_leads: map.time.other_leads.clone(),
                origin_by_uptime: by_uptime.map(|it| it.latest),
                saved_boot_time: boot_time,
            };
            if self.agree(None, &mut time, skipped, steady, &readings, &map.time).await {
                self.save_boot_time(&mut time).await;
                return time;
            }
        }
    }

    async fn read_history(&self) -> TimeHistory {
        // In this order, because the last heartbeat's time moves to the map when its row is deleted.
        let heartbeats = self.metadata.read_heartbeats_with_retries().await;
        let snapshot = self.metadata.snapshot(&Wanted::Epochs).await;
        let map = self.map_watcher.reach_snapshot(&snapshot).await;
        let times = heartbeats.values().map(|heartbeat| heartbeat.report.time);
        let reached = times.fold(map.time.reached, Timestamp::max);
        let has_late_node =
            heartbeats.values().any(|it| it.report.last_step != map.time.skipped.until);
        TimeHistory { map, reached, has_late_node }
    }

    /// Whether the next heartbeats of the members tell of a later time than `reached`.
    async fn is_running(&self, map: &ClusterMap, reached: Timestamp) -> bool {
        if map.live().next().is_none() {
            return false;
        }
        self.host().sleep(heartbeat_interval(map.members.len()) * 2).await;
        self.read_history().await.reached > reached
    }

    /// The latest time that the cluster or any clock shows. A store that does not answer is left out.
    pub async fn latest_time(&self) -> Timestamp {
        let host = self.host();
        let database_lead = self.followed.borrow().database_lead.max(0);
        let database = host.wall() + Duration::from_millis(database_lead as u64);
        let latest = database.max(host.machine_wall());
        let store = host.timeout(CLOCK_TOLERANCE, self.store.time()).await.flatten();
        latest.max(store.unwrap_or_default())
    }

    pub async fn run_forever(self: Arc<Self>, node: NodeEpoch, time: LocalTime) -> ! {
        join(self.keep_time_forever(node, time), self.learn_upgrade_time(node)).await.0
    }

    /// Corrects the time for drift, and reads all clocks whenever one of them or the setting has moved.
    async fn keep_time_forever(&self, node: NodeEpoch, mut time: LocalTime) -> ! {
        let host = self.host();
        let mut checked_at = host.now();
        loop {
            let followed = self.followed.borrow().clone();
            let is_set_anew = |map: &ClusterMap| map.time.version != followed.version;
            host.timeout(CLOCK_READ_INTERVAL, self.map_watcher.wait_for(is_set_anew)).await;
            let database = ClockOrigin::of_database(host, &self.metadata).await;
            let announced = database.minus(followed.database_lead);
            let is_steady = announced.is_within(SMALLEST_CLOCK_STEP, time.bounds);
            if is_steady {
                time.slew_towards(announced, host.uptime());
                host.set_wall_origin(time.wall_origin());
            }
            let own = ClockOrigin::of(host.machine_wall(), host).minus(time.own_lead);
            let has_moved = !is_steady || !own.is_within(SMALLEST_CLOCK_STEP, time.bounds);
            // Then a correction of the store's clock would bring a step.
            let is_held_by_store =
                followed.database_lead.signum() * time.own_lead > millis(SMALLEST_CLOCK_STEP);
            let is_lag_stale = !self.largest_lag().is_zero()
                && host.now() - checked_at >= SLOW_CLOCK_READ_INTERVAL;
            if has_moved || is_held_by_store || is_lag_stale || self.map_watcher.peek(is_set_anew) {
                checked_at = host.now();
                self.check(node, &mut time, &followed).await;
            }
            self.save_boot_time(&mut time).await;
        }
    }

    /// Keeps the origin in the bucket, for the next node on this machine. Forward steps are left out, since
    /// other nodes may make more meanwhile.
    async fn save_boot_time(&self, time: &mut LocalTime) {
        let boot_time = time.origin - millis(self.followed.borrow().skipped.total);
        let has_moved = |saved: i64| (boot_time - saved).abs() > millis(SMALLEST_CLOCK_STEP);
        if time.saved_boot_time.is_none_or(has_moved) {
            time_setting::save_boot_time(&self.store, boot_time).await;
            time.saved_boot_time = Some(boot_time);
        }
    }

    /// Reads all clocks, and takes up the latest setting or proposes the next.
    async fn check(&self, node: NodeEpoch, time: &mut LocalTime, followed: &TimeSetting) {
        let setting = self.map_watcher.peek(|map| map.time.clone());
        let readings = ClockReadings::take(&self.store, &self.metadata).await;
        let announced = readings.database.minus(setting.database_lead);
        let has_stepped = setting.version != followed.version
            && !announced.is_within(SMALLEST_CLOCK_STEP, time.bounds);
        // The database's clock may have jumped again since another node made the setting.
        let steady = if has_stepped {
            readings.steady_time(&setting, ClockOrigin::of(setting.reached, self.host()), None)
        } else {
            time.bounds
        };
        self.agree(Some(node), time, followed.skipped, steady, &readings, &setting).await;
    }

    /// Moves `time` to `steady`, or to where the readings demand, once the command log has all that other
    /// nodes must know of that. `skipped` is what `time` has skipped so far. Returns `false`, and moves
    /// nothing, if `setting` has been replaced meanwhile.
    async fn agree(
        &self,
        node: Option<NodeEpoch>,
        time: &mut LocalTime,
        skipped: SkippedTime,
        steady: ClockOrigin,
        readings: &ClockReadings,
        setting: &TimeSetting,
    ) -> bool {
        let bounds = readings.step_from(steady).unwrap_or(steady);
        let origin = bounds.nearest(time.origin);
        let now = Timestamp((origin + millis(self.host().uptime())).max(0) as u64);
        let recorded = setting.other_leads.iter().map(|lead| lead - bounds.lead(steady));
        let other_leads = readings.other_leads(bounds, &Vec::from_iter(recorded));

        let mut next = setting.clone();
        if !readings.database.minus(setting.database_lead).is_within(SMALLEST_CLOCK_STEP, bounds) {
            let agrees = readings.database.is_within(SMALLEST_CLOCK_STEP, bounds);
            next.database_lead = if agrees { 0 } else { readings.database.lead(bounds) };
        }
        // Each node has a clock of its own, so only one whose clocks have moved reports them.
        let have_moved = !are_alike(&other_leads, &time.other_leads);
        let must_report = have_moved && !are_alike(&other_leads, &setting.other_leads);
        if !bounds.is_within(SMALLEST_CLOCK_STEP, time.bounds) {
            let step = Duration::from_millis((origin - time.origin).max(0) as u64);
            let total = skipped.total + step;
            let is_recorded = total <= setting.skipped.total + SMALLEST_CLOCK_STEP
                && (now..=now + CLOCK_STEP_SPREAD * 2).contains(&setting.skipped.until);
            if !is_recorded {
                let total = total.max(setting.skipped.total);
                next.skipped = SkippedTime { total, until: now + CLOCK_STEP_SPREAD };
            }
        }
        let left = time.wall_origin() + self.host().uptime();
        if time.origin - origin > millis(SMALLEST_CLOCK_STEP) && left > setting.stepped_back_from {
            next.stepped_back_from = left + CLOCK_STEP_SPREAD;
        }
        // A node that is late for a step only repeats it.
        let is_new_step = next.skipped.total > setting.skipped.total + SMALLEST_CLOCK_STEP
            || next.skipped != setting.skipped && origin < time.origin;
        if is_new_step {
            // The list comes first, so that no node has the step without it.
            self.note_step(time, origin, now).await;
        }
        if next != *setting || must_report {
            next.version += 1;
            next.other_leads = other_leads.clone();
            next.reached = now;
            if !self.propose(node, &next).await {
                return false;
            }
        } else if next.version > self.followed.borrow().version {
            // Its author may have died before saving it.
            time_setting::save_if_later(&self.store, &next).await;
        }

        let has_other_steps = next.skipped != self.followed.borrow().skipped;
        if has_other_steps {
            let JumpList(mut jumps) = JumpList::read(&self.store).await;
            jumps.retain(|jump| jump.to <= now + CLOCK_STEP_SPREAD);
            *self.jumps.lock() = jumps.into();
        }
        if self.store.is_local() && has_other_steps {
            let present = ClusterStop { began: now, skipped: next.skipped };
            *self.stops.lock() = StopList::update(&self.store, present, false).await.0.into();
        }
        *self.largest_lag.lock() = readings.largest_lag(bounds);
        let own_lead = readings.own.lead(bounds);
        let origin_by_uptime = Some(origin);
        *time = LocalTime { bounds, origin, origin_by_uptime, own_lead, other_leads, ..*time };
        self.followed.send_modify(|followed| {
            *followed = next;
            self.host().set_wall_origin(time.wall_origin());
        });
        true
    }

    /// Notes in the list of jumps that `time` is about to step to this `origin`, by which it is `now`.
    async fn note_step(&self, time: &LocalTime, origin: i64, now: Timestamp) {
        // After a stop, the time may have begun behind the uptime's. To make that up is no jump.
        let seen = time.origin_by_uptime.map(|it| it.min(origin).max(time.origin));
        let from = Timestamp(now.0.saturating_add_signed(seen.unwrap_or(time.origin) - origin));
        if from != now {
            JumpList::note_step(&self.store, from, now, seen.is_some()).await;
        }
    }

    /// Returns whether the setting has taken effect.
    async fn propose(&self, node: Option<NodeEpoch>, setting: &TimeSetting) -> bool {
        tracing::warn!(
            database_lead_ms = setting.database_lead,
            other_leads_ms = ?setting.other_leads,
            skipped = ?setting.skipped.total,
            "a clock is wrong or has been corrected; setting the cluster's time"
        );
        let command = Command::SetTime { node, setting: setting.clone() };
        let position = self.metadata.propose_with_retries(&command).await;
        let has_won = self.map_watcher.reach(position).await.time == *setting;
        if has_won {
            time_setting::save(&self.store, setting).await;
        }
        has_won
    }
}

impl LocalTime {
    /// Narrows the bounds by a new reading, which moves them no faster than a sound clock drifts.
    fn slew_towards(&mut self, reading: ClockOrigin, uptime: Duration) {
        let drift = millis(uptime.saturating_sub(self.widened_at)) / DRIFT_DIVISOR;
        let ClockOrigin { earliest, latest } = self.bounds;
        let widened = ClockOrigin { earliest: earliest - drift, latest: latest + drift };
        self.widened_at += Duration::from_millis((drift * DRIFT_DIVISOR) as u64);
        self.bounds = widened.narrowed_to(reading);
        self.origin = self.bounds.nearest(self.origin);
        self.origin_by_uptime = Some(self.origin);
    }

    fn wall_origin(&self) -> Timestamp {
        Timestamp(self.origin.max(0) as u64)
    }
}

fn are_alike(leads: &[i64], others: &[i64]) -> bool {
    let is_near = |(lead, other): (&i64, &i64)| (lead - other).abs() <= millis(CLOCK_TOLERANCE);
    leads.len() == others.len() && leads.iter().zip(others).all(is_near)
}
