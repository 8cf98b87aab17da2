//! Follows the command log in the database, and keeps this node's copy of the cluster map.
//!
//! One query is in flight at a time, and serves every caller that asked before it began.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{ClusterMap, Fingerprint, TooOld};
use freshet_core::codec::Versioned;
use freshet_core::{Generation, LogPosition};
use freshet_host::{Event, Host, Instant, watch};
use freshet_meta::{CatchUp, Database, Incarnation, MetadataSnapshot};
use tokio::sync::Notify;

use super::retry::retry_until_answered;
use crate::fatal::{Fatal, FatalSignal};
use crate::timing::control::{
    SLOW_MAP_QUERY, hurried_map_query_interval, idle_map_query_interval, map_query_interval,
};
use crate::wait::until;

pub struct MapWatcher {
    host: Host,
    database: Arc<dyn Database>,
    fatal: FatalSignal,
    map: watch::Sender<Arc<ClusterMap>>,
    /// The generation of the database's claim on the bucket, as of the latest answer.
    generation: watch::Sender<Generation>,
    queries: watch::Sender<MapQueries>,
    refresh_wanted: Notify,
    hurry_wanted: Notify,
}

/// The progress of the queries, which are numbered from 1.
#[derive(Default)]
struct MapQueries {
    last_begun: u64,
    last_answered: u64,
    /// When that query began.
    last_answered_began: Instant,
    /// The incarnation of the database that gave the last answer.
    answered_by: Incarnation,
    /// A position that the command log is known to have reached, though the map may not have.
    known_end: LogPosition,
    /// When the first query since the last answer was sent.
    unanswered_since: Option<Instant>,
}

impl MapWatcher {
    pub fn new(host: Host, database: Arc<dyn Database>, fatal: FatalSignal) -> Self {
        Self {
            host,
            database,
            fatal,
            map: watch::Sender::default(),
            generation: watch::Sender::default(),
            queries: watch::Sender::default(),
            refresh_wanted: Notify::new(),
            hurry_wanted: Notify::new(),
        }
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    /// Reads the map under its lock, which saves cloning the `Arc`. `look` must be quick.
    pub fn peek<T>(&self, look: impl FnOnce(&ClusterMap) -> T) -> T {
        look(&self.map.borrow())
    }

    pub fn maps(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map.subscribe()
    }

    pub(super) fn generations(&self) -> watch::Receiver<Generation> {
        self.generation.subscribe()
    }

    pub async fn wait_for(&self, test: impl Fn(&ClusterMap) -> bool) -> Arc<ClusterMap> {
        until(&self.map, |map| test(map).then(|| map.clone())).await
    }

    /// Asks for a query as soon as the [interval](Self::query_interval) allows.
    pub fn refresh_soon(&self) {
        self.refresh_wanted.notify_one();
    }

    /// Shortens the present [interval](Self::query_interval), or else the next, as far as the
    /// cluster's limit on queries allows.
    pub fn hurry(&self) {
        self.hurry_wanted.notify_one();
    }

    /// Waits for the map to reach `position`, which the caller knows the command log to have
    /// reached. If the log turns out shorter, the database has been rolled back and the node stops.
    pub async fn reach(&self, position: LogPosition) -> Arc<ClusterMap> {
        if self.peek(|map| map.position < position) {
            self.queries.send_modify(|queries| queries.known_end = queries.known_end.max(position));
            self.refresh_soon();
        }
        self.wait_for(|map| map.position >= position).await
    }

    /// Waits for a map that is at least as recent as `snapshot`. Stops the node if the two come
    /// from different histories of the command log.
    pub async fn reach_snapshot(&self, snapshot: &MetadataSnapshot) -> Arc<ClusterMap> {
        let map = self.reach(snapshot.end).await;
        self.fatal.unwrap_or_stop(check_history(&map, snapshot.end, snapshot.fingerprint)).await;
        map
    }

    /// For how long the queries have gone unanswered.
    pub fn silence(&self) -> Duration {
        let since = self.queries.borrow().unanswered_since;
        since.map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// The latest time at which the map is known to have been up to date.
    pub fn current_at(&self) -> Instant {
        self.queries.borrow().last_answered_began
    }

    pub async fn until_current_at(&self, time: Instant) {
        self.refresh_soon();
        until(&self.queries, |queries| (queries.last_answered_began >= time).then_some(())).await
    }

    /// The map as of a query that begins after this call, which makes it a linearizable read,
    /// and the incarnation of the database that answered. `None` means that the database is slow.
    pub async fn current(&self) -> Option<(Arc<ClusterMap>, Incarnation)> {
        self.current_within(SLOW_MAP_QUERY).await
    }

    /// Like [`Self::current`], but the database counts as slow only once a query has taken so long.
    pub async fn current_within(&self, slow: Duration) -> Option<(Arc<ClusterMap>, Incarnation)> {
        let timeout = (slow + self.query_interval()).checked_sub(self.silence())?;
        let next = self.queries.borrow().last_begun + 1;
        self.refresh_soon();
        let answered = until(&self.queries, |queries| {
            (queries.last_answered >= next).then_some(queries.answered_by)
        });
        self.host.timeout(timeout, answered).await.map(|incarnation| (self.map(), incarnation))
    }

    /// Replaces the map with one that may have come from a peer, provided that it is newer, continues
    /// the same history, and has a version that this release supports. Returns whether it did.
    pub fn accept_if_newer(&self, map: ClusterMap) -> bool {
        self.map.send_if_modified(|own| {
            let is_newer = map.position > own.position
                && !map.has_diverged_from(own.position, own.fingerprint())
                && TooOld::check(map.version()).is_ok();
            if is_newer {
                *own = Arc::new(map);
            }
            is_newer
        })
    }

    /// The least time between two queries, unless the second is [hurried](Self::hurry).
    pub fn query_interval(&self) -> Duration {
        map_query_interval(self.peek(|map| map.members.len()))
    }

    pub async fn run_forever(&self) -> ! {
        loop {
            let began = self.host.now();
            let interval = self.host.sleep(self.query_interval());
            self.catch_up().await;
            tokio::select! {
                biased;
                () = interval => {}
                () = self.wait_hurried_interval(began) => {}
            }
            let idle_interval = idle_map_query_interval(self.query_interval());
            self.host.timeout(idle_interval, self.refresh_wanted.notified()).await;
        }
    }

    /// Waits until somebody is in a hurry, and the shorter interval has passed since `began`.
    async fn wait_hurried_interval(&self, began: Instant) {
        self.hurry_wanted.notified().await;
        let interval = hurried_map_query_interval(self.peek(|map| map.members.len()));
        let left = (began + interval) - self.host.now();
        // Even a sleep of no length lasts until the timer's next tick.
        if !left.is_zero() {
            self.host.sleep(left).await;
        }
    }

    async fn catch_up(&self) {
        let query = async || {
            let map = self.map();
            let known_end = map.position.max(self.queries.borrow().known_end);
            let (mut number, began) = (0, self.host.now());
            // Tasks wait only for a query's answer, so its beginning wakes none of them.
            self.queries.send_if_modified(|queries| {
                queries.last_begun += 1;
                number = queries.last_begun;
                queries.unanswered_since.get_or_insert(self.host.now());
                false
            });
            let answer = self.database.catch_up(map.position).await?;
            Ok((number, began, answer.incarnation, self.apply(&map, known_end, answer)))
        };
        let (number, began, incarnation, applied) = retry_until_answered(&self.host, query).await;
        self.fatal.unwrap_or_stop(applied).await;
        self.queries.send_modify(|queries| {
            queries.last_answered = number;
            queries.last_answered_began = began;
            queries.answered_by = incarnation;
            queries.unanswered_since = None;
        });
    }

    /// Applies the answer to a query for the commands after `base`.
    ///
    /// A database that was restored and then written to can have a log as long as before, so the
    /// fingerprints are compared too. Its commands, applied to `base`, would otherwise give a map
    /// that passes the progress markers but does not match the manifests.
    fn apply(
        &self,
        base: &ClusterMap,
        known_end: LogPosition,
        answer: CatchUp,
    ) -> Result<(), Fatal> {
        let CatchUp { end, fingerprint, generation, snapshot, commands, .. } = answer;
        self.generation.send_if_modified(|own| std::mem::replace(own, generation) != generation);
        if end < known_end {
            return Err(Fatal::behind(format!("its log ends at {end}, not {known_end}")));
        } else if end == base.position {
            return check_history(base, end, fingerprint);
        }
        let mut map = match snapshot {
            Some(snapshot) => {
                self.host.note(Event::SnapshotLoaded);
                ClusterMap::from_bytes(&snapshot)?
            }
            None => base.clone(),
        };
        for command in &commands {
            map.apply_stored(command)?;
            // The next command may be in the new version's format.
            TooOld::check(map.version())?;
        }
        assert_eq!(map.position, end, "the command log has a gap");
        check_history(&map, end, fingerprint)?;
        check_history(&map, base.position, base.fingerprint())?;
        self.accept_if_newer(map);
        Ok(())
    }
}

/// Fails if the commands that took `map` up to `position` do not have this `fingerprint`.
fn check_history(
    map: &ClusterMap,
    position: LogPosition,
    fingerprint: Fingerprint,
) -> Result<(), Fatal> {
    if map.has_diverged_from(position, fingerprint) {
        return Err(Fatal::behind("its log has other commands than those that this node read"));
    }
    Ok(())
}
