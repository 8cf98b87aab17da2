//! Readers of change feeds. Each comes and goes through any node, and resumes from a position that it
//! saved some time before it left. Or it is a worker in a group, and the cluster keeps its position.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_checker::{FeedChange, FeedHistory};
use freshet_core::StreamName;
use freshet_core::feed::{Assignment, CommitRequest, FeedError, FeedQuery, FeedStart};
use freshet_node::{Feed, PageRest};
use futures::future::join_all;

use super::calls::serve;
use super::{Workload, micros};
use crate::cluster::Server;
use crate::world::dice;
use crate::world::executor::{self, sleep, timeout};

/// How long a reader waits for a node, before it tries another.
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct FeedReader {
    /// The place of its history in the transcript.
    history: usize,
    query: FeedQuery,
    from: FeedStart,
    /// A worker's next commit.
    commit: Option<CommitRequest>,
    /// How long the feed's readers have slept between pages, in milliseconds.
    dawdled_ms: Arc<AtomicU64>,
}

impl Workload {
    /// One reader, or the workers of one group.
    pub fn draw_feed_readers(&self) -> Vec<FeedReader> {
        let prefix = dice::pick(&["s", "s", "s1"]).to_owned();
        let with_records = dice::percent(60);
        let is_shared = dice::percent(25);
        let feeds = &mut self.clients.transcript.lock().feeds;
        let history = feeds.len();
        feeds.push(FeedHistory {
            prefix: prefix.clone(),
            with_records,
            is_shared,
            ..<_>::default()
        });
        let from = if is_shared || dice::percent(60) { FeedStart::Start } else { FeedStart::Now };
        let query = FeedQuery { prefix: prefix.clone(), with_records };
        let reader = FeedReader { history, query, from, commit: None, dawdled_ms: Arc::default() };
        if !is_shared {
            return vec![reader];
        }
        let group = StreamName::new(&format!("group{history}")).expect("a valid name");
        let worker = |number: u64| {
            let join = CommitRequest::join(group.clone(), prefix.clone(), number.to_string());
            FeedReader { commit: Some(CommitRequest { lease: Some(3), ..join }), ..reader.clone() }
        };
        (0..dice::within(2..5)).map(worker).collect()
    }

    /// Reads now and then, until the workload is over.
    pub async fn read_feed(&self, reader: &mut FeedReader) {
        let longest_absence_ms = dice::pick(&[100, 3000, 30_000]);
        while !self.over.load(Relaxed) {
            let leave_at = executor::now()
                + dice::millis(1..if reader.commit.is_some() { 1500 } else { 10_000 });
            self.visit_feed(reader, |_| executor::now() >= leave_at || self.over.load(Relaxed))
                .await;
            let return_at = executor::now() + dice::millis(1..longest_absence_ms);
            while executor::now() < return_at && !self.over.load(Relaxed) {
                sleep((return_at - executor::now()).min(Duration::from_millis(500))).await;
            }
        }
    }

    /// Returns whether the feed catches up within `limit`, not counting its reader's own pauses.
    pub async fn catch_up_with_feed_within(
        &self,
        limit: Duration,
        readers: &mut [FeedReader],
    ) -> bool {
        let dawdled_ms = readers[0].dawdled_ms.clone();
        dawdled_ms.store(0, Relaxed);
        let mut catching_up = pin!(self.catch_up_with_feed(readers));
        let mut left = limit;
        while !left.is_zero() {
            if timeout(left, &mut catching_up).await.is_some() {
                return true;
            }
            left = Duration::from_millis(dawdled_ms.swap(0, Relaxed));
        }
        false
    }

    /// The first of a feed's readers reads until it is up to date with all streams. The others leave their
    /// group, since leases do not run out while the group's stream waits for a slow clock to catch up.
    async fn catch_up_with_feed(&self, readers: &mut [FeedReader]) {
        let (reader, others) = readers.split_first_mut().expect("a feed has a reader");
        others.iter_mut().flat_map(|it| &mut it.commit).for_each(|commit| commit.leave = true);
        while self.visit_feed(reader, Feed::is_up_to_date).await != Some(true) {
            join_all(others.iter_mut().map(|other| self.commit(other))).await;
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// Reads over one connection. Returns whether the feed caught up with all of its streams, or `None`
    /// if the connection failed.
    async fn visit_feed(
        &self,
        reader: &mut FeedReader,
        should_leave: impl Fn(&Feed) -> bool,
    ) -> Option<bool> {
        let opened = micros(executor::now());
        let has_all_streams = self.commit(reader).await?;
        let server = self.cluster.any_server()?;
        let (query, from) = (reader.query.clone(), reader.from.clone());
        let node = server.node.clone();
        let open =
            async move { node.streams(freshet_admission::Tenant::DEFAULT).feed(query, from).await };
        let mut feed = served(ask(&server, open).await?)?;
        let with_history = |change: &mut dyn FnMut(&mut FeedHistory)| {
            change(&mut self.clients.transcript.lock().feeds[reader.history]);
        };
        let dawdle = dice::millis(0..if dice::percent(20) { 800 } else { 2 });
        let mut unsaved = Vec::<FeedChange>::new();
        let mut has_caught_up = false;
        loop {
            let is_catching_up = !has_caught_up && has_all_streams && feed.is_up_to_date();
            has_caught_up |= is_catching_up;
            let is_beginning = reader.from == FeedStart::Now;
            if is_catching_up || is_beginning || dice::percent(30) {
                reader.from = FeedStart::Position(feed.position());
                let now = micros(executor::now());
                with_history(&mut |history| {
                    history.changes.append(&mut unsaved);
                    history.changes.sort_by_key(|change| change.arrived);
                    history.began = history.began.or(is_beginning.then_some(now));
                    history.catch_ups.extend(is_catching_up.then_some(opened..now));
                });
            }
            if should_leave(&feed) {
                return Some(has_caught_up);
            }
            reader.dawdled_ms.fetch_add(dawdle.as_millis() as u64, Relaxed);
            sleep(dawdle).await;
            let (page, rest) = ask(&server, async move { (feed.next().await, feed) }).await?;
            feed = rest;
            let mut transcript = self.clients.transcript.lock();
            let page = page.map_err(|refusal| transcript.note_feed_failure(refusal)).ok()?;
            transcript.feeds[reader.history].has_forgotten_deletions |=
                page.has_forgotten_deletions;
            // The reader saves a position in the middle of the page, and loses its connection.
            if page.changes.len() > 1 && !self.over.load(Relaxed) && dice::percent(10) {
                let half = page.changes.len() / 2;
                let mut rest = PageRest::from(page);
                unsaved.extend(rest.take(half).iter().map(|change| transcript.note_change(change)));
                reader.from = FeedStart::Position(feed.position_before(&rest));
                let history = &mut transcript.feeds[reader.history];
                history.changes.append(&mut unsaved);
                history.changes.sort_by_key(|change| change.arrived);
                return None;
            }
            unsaved.extend(page.changes.iter().map(|change| transcript.note_change(change)));
        }
    }

    /// Commits, if the reader is a worker. Returns whether it has all of the feed's streams, or `None`
    /// if it has none.
    async fn commit(&self, reader: &mut FeedReader) -> Option<bool> {
        let Some(commit) = &mut reader.commit else { return Some(true) };
        let server = self.cluster.any_server()?;
        let (node, mut request) = (server.node.clone(), commit.clone());
        if let FeedStart::Position(position) = &reader.from {
            request.position = Some(position.clone());
        }
        let call = async move {
            node.streams(freshet_admission::Tenant::DEFAULT).commit_feed(&request).await
        };
        let Assignment { generation, position, workers, .. } = served(ask(&server, call).await?)?;
        commit.generation = Some(generation);
        reader.from = position.clone().map_or(FeedStart::Start, FeedStart::Position);
        position.map(|_| workers == 1)
    }
}

async fn ask<T: Send + 'static>(
    server: &Server,
    work: impl Future<Output = T> + Send + 'static,
) -> Option<T> {
    timeout(PATIENCE, serve(server.process, work)).await.flatten()
}

fn served<T>(result: Result<T, FeedError>) -> Option<T> {
    match result {
        Ok(value) => Some(value),
        Err(FeedError::Refused(_)) => None,
        Err(error) => panic!("a feed's reader was told: {error}"),
    }
}
