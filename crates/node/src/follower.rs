//! Follows the command log, and keeps this node's copy of the cluster map.
//!
//! One query is in flight at a time, and serves everybody who asked before it began.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::LogPosition;
use freshet_core::cluster::{ClusterMap, Command};
use freshet_core::codec::Versioned;
use freshet_host::{Backoff, Event, Host, Instant};
use freshet_meta::{Answered, CatchUp, Database, Snapshot};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::base::until;
use crate::brake::{Brake, Fatal};
use crate::catalog::Patience;

/// Past this, the write-ahead log is the quicker way to confirm ownership.
const SLOW: Duration = Duration::from_millis(100);

/// A database that was restored and then written to can be as long as ever. Its news, applied to
/// this map, would make one that matches the marks but not the manifests.
const OVERLAP: u64 = 4;

pub(crate) struct Follower {
    host: Host,
    database: Arc<dyn Database>,
    brake: Brake,
    map: watch::Sender<Arc<ClusterMap>>,
    queries: watch::Sender<Queries>,
    wanted: Notify,
    /// The latest command that has been read, and its position.
    last_read: Mutex<Option<(LogPosition, Bytes)>>,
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

impl Follower {
    pub fn new(host: Host, database: Arc<dyn Database>, brake: Brake) -> Self {
        let (map, queries, wanted, last_read) = Default::default();
        Self { host, database, brake, map, queries, wanted, last_read }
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

    pub async fn wait_for(&self, test: impl Fn(&ClusterMap) -> bool) -> Arc<ClusterMap> {
        until(&self.map, |map| test(map).then(|| map.clone())).await
    }

    /// Asks for a query as soon as the pace allows.
    pub fn hurry(&self) {
        self.wanted.notify_one();
    }

    /// The log must have got that far. If a restore has undone that, the node is stopped.
    pub async fn reach(&self, position: LogPosition) -> Arc<ClusterMap> {
        if self.peek(|map| map.position < position) {
            self.queries.send_modify(|queries| queries.heard_of = queries.heard_of.max(position));
            self.hurry();
        }
        self.wait_for(|map| map.position >= position).await
    }

    /// For how long the database has not answered.
    pub fn silence(&self) -> Duration {
        self.queries.borrow().waiting_since.map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// The map as of a query that begins after this call, unless the database is slow.
    pub async fn current(&self) -> Option<Arc<ClusterMap>> {
        let patience = (SLOW + self.pace()).checked_sub(self.silence())?;
        let next = self.queries.borrow().begun + 1;
        self.hurry();
        let answered = until(&self.queries, |queries| (queries.answered >= next).then_some(()));
        self.host.timeout(patience, answered).await.map(|()| self.map())
    }

    /// Takes a map that has come some other way, if it is news.
    pub fn adopt(&self, map: ClusterMap) -> bool {
        self.map.send_if_modified(|own| {
            let newer = map.position > own.position;
            if newer {
                *own = Arc::new(map);
            }
            newer
        })
    }

    /// One that lets go of all but the last `kept` commands. A map from a peer is not fit for one.
    pub fn snapshot(&self, kept: u64) -> Option<Snapshot> {
        let map = self.map();
        let (at, last_command) =
            self.last_read.lock().clone().filter(|(at, _)| *at == map.position)?;
        let drop_through = LogPosition(at.0.saturating_sub(kept));
        Some(Snapshot { at, last_command, map: map.to_bytes(), drop_through })
    }

    /// The time between queries that holds the whole cluster to 10,000 a second.
    pub fn pace(&self) -> Duration {
        let nodes = self.peek(|map| map.members.len()) as u32;
        (Duration::from_micros(100) * nodes).max(Duration::from_millis(4))
    }

    pub async fn run(&self) {
        loop {
            let paced = self.host.sleep(self.pace());
            self.catch_up().await;
            paced.await;
            let unasked = (self.pace() * 10).max(Duration::from_millis(250));
            self.host.timeout(unasked, self.wanted.notified()).await;
        }
    }

    pub async fn catch_up(&self) {
        let mut backoff = Backoff::new(&self.host, "reading the command log");
        let mut patience = Patience::default();
        loop {
            let (map, mut number) = (self.map(), 0);
            let least = map.position.max(self.queries.borrow().heard_of);
            self.queries.send_modify(|queries| {
                queries.begun += 1;
                number = queries.begun;
                queries.waiting_since.get_or_insert(self.host.now());
            });
            match patience.attempt(&self.host, self.ask(map.position)).await {
                Ok(news) => {
                    self.brake.unless(self.apply(&map, least, news)).await;
                    return self
                        .queries
                        .send_modify(|q| (q.answered, q.waiting_since) = (number, None));
                }
                Err(error) => backoff.wait(error).await,
            }
        }
    }

    /// Stops the node unless the log still has the commands that this map ends with. A log that is
    /// just as long as before brings no news, and so is not otherwise looked at.
    pub async fn check_log(&self) {
        let mut backoff = Backoff::new(&self.host, "reading the command log");
        let mut patience = Patience::default();
        loop {
            let map = self.map();
            match patience.attempt(&self.host, self.ask_with_overlap(map.position)).await {
                Ok(news) => return self.brake.unless(self.apply(&map, map.position, news)).await,
                Err(error) => backoff.wait(error).await,
            }
        }
    }

    /// If there is news, it comes with the last few commands that are known already.
    async fn ask(&self, position: LogPosition) -> Answered<CatchUp> {
        let news = self.database.catch_up(position).await?;
        if news.end <= position || news.snapshot.is_some() {
            return Ok(news);
        }
        self.ask_with_overlap(position).await
    }

    async fn ask_with_overlap(&self, position: LogPosition) -> Answered<CatchUp> {
        self.database.catch_up(LogPosition(position.0.saturating_sub(OVERLAP))).await
    }

    fn apply(&self, known: &ClusterMap, least: LogPosition, news: CatchUp) -> Result<(), Fatal> {
        let CatchUp { end, snapshot, commands } = news;
        if end < least {
            return Err(Fatal::behind(format!("its log ends at {end}, not {least}")));
        } else if snapshot.is_none() && commands.is_empty() {
            return Ok(());
        }
        let mut map = match snapshot {
            Some(snapshot) => {
                self.host.note(Event::SnapshotLoaded);
                ClusterMap::from_bytes(&snapshot)?
            }
            None => known.clone(),
        };
        let seen = commands.len().checked_sub((end - map.position) as usize);
        let (seen, unseen) = commands.split_at(seen.expect("the command log has a gap"));
        let continues = map.ends_with(seen);
        for command in unseen {
            map.apply(Command::from_bytes(command)?);
        }
        if !continues || map.has_diverged_from(known.position, known.fingerprint()) {
            return Err(Fatal::behind("its log has other commands than those that this node read"));
        }
        if self.adopt(map) {
            *self.last_read.lock() = commands.last().map(|command| (end, command.clone()));
        }
        Ok(())
    }
}
