//! One of the workers that share a change feed, with the cluster keeping their position.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::batch;
use freshet_core::feed::{Assignment, CommitRequest, FeedEvent, FeedRequest, FeedStart};
use freshet_core::timing::DEFAULT_WORKER_LEASE_S;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http::Method;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::cluster::{ClusterHandle, Resend};
use crate::timing::WORKER_COMMIT_INTERVAL;
use crate::{Error, feed};

const COMMIT_PATH: &str = "/v1/feed/commit";

/// A member of a group, which gets the changes to its share of the streams.
///
/// Calling [`Self::next`] says that all earlier events have been dealt with, and renews the lease. A worker
/// that takes longer than its lease over one change loses its streams, and another gets that change again,
/// unless it runs [`Self::keep_lease`] meanwhile.
pub struct FeedWorker {
    cluster: ClusterHandle,
    /// The next commit, with the last position that has been dealt with.
    commit: CommitRequest,
    /// The later positions that have been returned, each with how much had been queued before it.
    held_positions: VecDeque<(u64, String)>,
    with_records: bool,
    events: BoxStream<'static, Result<FeedEvent, Error>>,
    commit_due: Instant,
    /// Whether the share may change at the next commit, so that no change may be at work meanwhile.
    must_pause: bool,
    /// A commit that keeps the share, and so can go on while changes are dealt with.
    busy_commit: JoinSet<Result<Assignment, Error>>,
}

impl FeedWorker {
    pub(crate) fn new(cluster: ClusterHandle, join: CommitRequest, with_records: bool) -> Self {
        Self {
            cluster,
            commit: join,
            held_positions: VecDeque::new(),
            with_records,
            events: stream::pending().boxed(),
            commit_due: Instant::now(),
            must_pause: true,
            busy_commit: JoinSet::new(),
        }
    }

    /// The next event. After an error it may be called again, and joins the group anew.
    pub async fn next(&mut self) -> Result<FeedEvent, Error> {
        self.next_with_backlog(0, || 0).await
    }

    /// Like [`Self::next`], for a worker that passes changes on through a queue, such as a pipe. In all
    /// it has `queued` so much, in any unit, and `taken` says how much of that has left the queue. A
    /// position is saved, or a share given up, only once all that was queued before it has been taken.
    pub async fn next_with_backlog(
        &mut self,
        queued: u64,
        taken: impl Fn() -> u64,
    ) -> Result<FeedEvent, Error> {
        let event = self.next_event(queued, &taken).await;
        match &event {
            Ok(FeedEvent::Position { position, .. }) => {
                self.held_positions.pop_back_if(|(behind, _)| *behind == queued);
                self.held_positions.push_back((queued, position.clone()));
                self.release_positions(taken());
            }
            Ok(_) => {}
            Err(_) => self.forget_share(),
        }
        event
    }

    /// Keeps the share for as long as it is polled, while a slow change is dealt with. It returns only
    /// an error, after which [`Self::next`] joins the group anew.
    pub async fn keep_lease(&mut self) -> Error {
        loop {
            if let Err(error) = self.renew_lease().await {
                self.forget_share();
                return error;
            }
        }
    }

    /// Makes the next commit that keeps the share, once it is due. This may be cancelled.
    async fn renew_lease(&mut self) -> Result<(), Error> {
        if self.busy_commit.is_empty() {
            sleep_until(self.commit_due).await;
        }
        self.start_busy_commit();
        let answer = self.busy_commit.join_next().await.and_then(Result::ok);
        self.accept(answer.unwrap_or(Err(Error::UNKNOWN))?);
        Ok(())
    }

    fn start_busy_commit(&mut self) {
        if self.busy_commit.is_empty() {
            let commit = CommitRequest { busy: true, ..self.next_commit() };
            self.busy_commit.spawn(send_hedged_commit(self.cluster.clone(), commit));
        }
    }

    fn next_commit(&mut self) -> CommitRequest {
        *self.commit.counter.get_or_insert(0) += 1;
        self.commit.clone()
    }

    fn forget_share(&mut self) {
        self.busy_commit = JoinSet::new();
        self.events = stream::pending().boxed();
        self.commit.generation = None;
        self.must_pause = true;
    }

    fn release_positions(&mut self, taken: u64) {
        while let Some((_, position)) = self.held_positions.pop_front_if(|(it, _)| *it <= taken) {
            self.commit.position = Some(position);
        }
    }

    async fn next_event(
        &mut self,
        queued: u64,
        taken: &impl Fn() -> u64,
    ) -> Result<FeedEvent, Error> {
        loop {
            let taken = taken();
            self.release_positions(taken);
            if self.must_pause {
                let is_at_work = taken < queued && self.commit.generation.is_some();
                if is_at_work || !self.busy_commit.is_empty() {
                    self.renew_lease().await?;
                } else {
                    let commit = CommitRequest { busy: false, ..self.next_commit() };
                    self.accept(send_commit(self.cluster.clone(), commit).await?);
                }
                continue;
            }
            if Instant::now() >= self.commit_due {
                self.start_busy_commit();
            }
            let is_committing = !self.busy_commit.is_empty();
            let event = tokio::select! {
                biased;
                Some(answer) = self.busy_commit.join_next() => {
                    self.accept(answer.unwrap_or(Err(Error::UNKNOWN))?);
                    continue;
                }
                event = self.events.next() => event,
                () = sleep_until(self.commit_due), if !is_committing => continue,
            };
            return event.expect("a live feed ends only after an error");
        }
    }

    /// Saves the last position that [`Self::next`] has returned, and gives the streams to the other workers.
    pub async fn leave(mut self) -> Result<(), Error> {
        // A commit that arrived after this one would join the group again.
        self.busy_commit.join_next().await;
        let commit = CommitRequest { leave: true, ..self.next_commit() };
        send_commit(self.cluster, commit).await.map(drop)
    }

    fn accept(&mut self, Assignment { generation, position, rebalance, .. }: Assignment) {
        self.commit_due = Instant::now() + WORKER_COMMIT_INTERVAL;
        self.must_pause = rebalance;
        if self.commit.generation.replace(generation) == Some(generation) {
            return;
        }
        self.commit.position = None;
        self.held_positions.clear();
        let follow = |position| FeedRequest {
            prefix: self.commit.prefix.clone(),
            from: FeedStart::Position(position),
            records: self.with_records,
            live: None,
        };
        self.events = match position.map(follow) {
            Some(request) => feed::start(&self.cluster, request),
            None => stream::pending().boxed(),
        };
    }
}

async fn send_commit(cluster: ClusterHandle, commit: CommitRequest) -> Result<Assignment, Error> {
    let answer = cluster.call_any(Resend::Always, Method::POST, COMMIT_PATH, encode(&commit)).await;
    answer.map_err(|failure| failure.error)
}

/// Like [`send_commit`], but sends the commit over a new connection too, after each quarter of the lease
/// without an answer. One silent connection would otherwise outlast the lease.
async fn send_hedged_commit(
    cluster: ClusterHandle,
    commit: CommitRequest,
) -> Result<Assignment, Error> {
    let lease = Duration::from_secs(commit.lease.unwrap_or(DEFAULT_WORKER_LEASE_S).into());
    let period = (lease / 4).max(WORKER_COMMIT_INTERVAL);
    let hedges = async {
        let mut due = Instant::now() + period;
        loop {
            sleep_until(due).await;
            due = Instant::now() + period;
            let node = cluster.router.view().any(|node| node.is_answering()).unconnected();
            if let Ok(Ok(answer)) =
                timeout_at(due, node.call(Method::POST, COMMIT_PATH, encode(&commit), None)).await
                && let Ok(assignment) = serde_json::from_slice(&answer)
            {
                return assignment;
            }
        }
    };
    tokio::select! {
        answer = send_commit(cluster.clone(), commit.clone()) => answer,
        assignment = hedges => Ok(assignment),
    }
}

fn encode(commit: &CommitRequest) -> Bytes {
    let mut body = Vec::new();
    batch::encode_commit(commit, &mut body);
    body.into()
}
