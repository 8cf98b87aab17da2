//! Follows the command log, and keeps this node's copy of the cluster map.
//!
//! One query is in flight at a time, and serves everybody who asked before it began.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{ClusterMap, Command, Fingerprint};
use freshet_core::codec::Versioned;
use freshet_core::{Generation, LogPosition};
use freshet_host::{Event, Host, Instant, watch};
use freshet_meta::{CatchUp, Database};
use tokio::sync::Notify;

use crate::context::until;
use crate::fatal::{Fatal, FatalSignal};
use crate::metadata::retry_until_answered;

/// Past this, the write-ahead log is the quicker way to confirm ownership.
const SLOW: Duration = Duration::from_millis(100);

pub(crate) struct MapWatcher {
    host: Host,
    database: Arc<dyn Database>,
    fatal: FatalSignal,
    map: watch::Sender<Arc<ClusterMap>>,
    /// Of the database's claim on the bucket, as of the latest answer.
    generation: watch::Sender<Generation>,
    queries: watch::Sender<Queries>,
    wanted: Notify,
}

#[derive(Default)]
struct Queries {
    begun: u64,
    answered: u64,
    /// The log is known to have been this long, though this node may not have read that far.
    heard_of: LogPosition,
    /// When the first query since the last answer was sent.
    waiting_since: Option<Instant>,
}

impl MapWatcher {
    pub fn new(host: Host, database: Arc<dyn Database>, fatal: FatalSignal) -> Self {
        let (map, generation, queries, wanted) = Default::default();
        Self { host, database, fatal, map, generation, queries, wanted }
    }

    pub fn map(&self) -> Arc<ClusterMap> {
        self.map.borrow().clone()
    }

    /// For a quick look, without holding on to the map.
    pub fn peek<T>(&self, look: impl FnOnce(&ClusterMap) -> T) -> T {
        look(&self.map.borrow())
    }

    pub fn maps(&self) -> watch::Receiver<Arc<ClusterMap>> {
        self.map.subscribe()
    }

    pub fn generations(&self) -> watch::Receiver<Generation> {
        self.generation.subscribe()
    }

    pub async fn wait_for(&self, test: impl Fn(&ClusterMap) -> bool) -> Arc<ClusterMap> {
        until(&self.map, |map| test(map).then(|| map.clone())).await
    }

    /// Asks for a query as soon as the pace allows.
    pub fn refresh_soon(&self) {
        self.wanted.notify_one();
    }

    /// The log must have got that far. If a restore has undone that, the node is stopped.
    pub async fn reach(&self, position: LogPosition) -> Arc<ClusterMap> {
        if self.peek(|map| map.position < position) {
            self.queries.send_modify(|queries| queries.heard_of = queries.heard_of.max(position));
            self.refresh_soon();
        }
        self.wait_for(|map| map.position >= position).await
    }

    /// For how long the database has not answered.
    pub fn silence(&self) -> Duration {
        self.queries.borrow().waiting_since.map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// The map as of a query that begins after this call, unless the database is slow.
    pub async fn current(&self) -> Option<Arc<ClusterMap>> {
        let patience = (SLOW + self.query_interval()).checked_sub(self.silence())?;
        let next = self.queries.borrow().begun + 1;
        self.refresh_soon();
        let answered = until(&self.queries, |queries| (queries.answered >= next).then_some(()));
        self.host.timeout(patience, answered).await.map(|()| self.map())
    }

    /// Takes a map that has come some other way, if it is news and of the same log.
    pub fn accept_if_newer(&self, map: ClusterMap) -> bool {
        self.map.send_if_modified(|own| {
            let newer = map.position > own.position
                && !map.has_diverged_from(own.position, own.fingerprint());
            if newer {
                *own = Arc::new(map);
            }
            newer
        })
    }

    /// The time between queries that holds the whole cluster to 10,000 a second.
    pub fn query_interval(&self) -> Duration {
        let nodes = self.peek(|map| map.members.len()) as u32;
        (Duration::from_micros(100) * nodes).max(Duration::from_millis(4))
    }

    pub async fn run(&self) {
        loop {
            let paced = self.host.sleep(self.query_interval());
            self.catch_up().await;
            paced.await;
            let unasked = (self.query_interval() * 10).max(Duration::from_millis(250));
            self.host.timeout(unasked, self.wanted.notified()).await;
        }
    }

    async fn catch_up(&self) {
        let ask = async || {
            let (map, mut number) = (self.map(), 0);
            let least = map.position.max(self.queries.borrow().heard_of);
            self.queries.send_modify(|queries| {
                queries.begun += 1;
                number = queries.begun;
                queries.waiting_since.get_or_insert(self.host.now());
            });
            let news = self.database.catch_up(map.position).await?;
            Ok((number, self.apply(&map, least, news)))
        };
        let (number, applied) = retry_until_answered(&self.host, ask).await;
        self.fatal.unwrap_or_stop(applied).await;
        self.queries.send_modify(|q| (q.answered, q.waiting_since) = (number, None));
    }

    /// A database that was restored and then written to can be as long as ever. Its news, applied to
    /// this map, would make one that matches the marks but not the manifests.
    fn apply(&self, known: &ClusterMap, least: LogPosition, news: CatchUp) -> Result<(), Fatal> {
        let CatchUp { end, fingerprint, generation, snapshot, commands } = news;
        self.generation.send_if_modified(|own| std::mem::replace(own, generation) != generation);
        if end < least {
            return Err(Fatal::behind(format!("its log ends at {end}, not {least}")));
        } else if end == known.position {
            return check_history(known, end, fingerprint);
        }
        let mut map = match snapshot {
            Some(snapshot) => {
                self.host.note(Event::SnapshotLoaded);
                ClusterMap::from_bytes(&snapshot)?
            }
            None => known.clone(),
        };
        for command in &commands {
            map.apply(Command::from_bytes(command)?);
        }
        assert_eq!(map.position, end, "the command log has a gap");
        check_history(&map, end, fingerprint)?;
        check_history(&map, known.position, known.fingerprint())?;
        self.accept_if_newer(map);
        Ok(())
    }
}

/// Fails if the map came through `position` by other commands than those of `fingerprint`.
pub(crate) fn check_history(
    map: &ClusterMap,
    position: LogPosition,
    fingerprint: Fingerprint,
) -> Result<(), Fatal> {
    if map.has_diverged_from(position, fingerprint) {
        return Err(Fatal::behind("its log has other commands than those that this node read"));
    }
    Ok(())
}
