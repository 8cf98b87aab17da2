//! One of the workers that share a change feed, with the cluster keeping their position.

use std::collections::VecDeque;

use freshet_core::batch;
use freshet_core::feed::{Assignment, CommitRequest, FeedEvent, FeedRequest, FeedStart};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http::Method;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::cluster::{ClusterHandle, Resend};
use crate::timing::WORKER_COMMIT_INTERVAL;
use crate::{Error, feed};

/// A member of a group, which gets the changes to its share of the streams.
///
/// Calling [`Self::next`] says that all earlier events have been dealt with, and renews the lease. A worker
/// that takes longer than its lease over one change loses its streams, and another gets that change again.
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
        self.next_with_backlog(0, 0).await
    }

    /// Like [`Self::next`], for a worker that passes changes on through a queue, such as a pipe. In all
    /// it has `queued` so much, in any unit, of which so much has been `taken`. A position is saved only
    /// once all that was queued before it has been taken.
    pub async fn next_with_backlog(&mut self, queued: u64, taken: u64) -> Result<FeedEvent, Error> {
        self.release_positions(taken);
        let event = self.next_event().await;
        match &event {
            Ok(FeedEvent::Position { position, .. }) => {
                self.held_positions.pop_back_if(|(behind, _)| *behind == queued);
                self.held_positions.push_back((queued, position.clone()));
                self.release_positions(taken);
            }
            Ok(_) => {}
            Err(_) => {
                self.busy_commit = JoinSet::new();
                self.events = stream::pending().boxed();
                self.commit.generation = None;
                self.commit_due = Instant::now();
                self.must_pause = true;
            }
        }
        event
    }

    fn release_positions(&mut self, taken: u64) {
        while let Some((_, position)) = self.held_positions.pop_front_if(|(it, _)| *it <= taken) {
            self.commit.position = Some(position);
        }
    }

    async fn next_event(&mut self) -> Result<FeedEvent, Error> {
        loop {
            if self.busy_commit.is_empty() && Instant::now() >= self.commit_due {
                let commit = CommitRequest { busy: !self.must_pause, ..self.commit.clone() };
                let sending = send_commit(self.cluster.clone(), commit);
                if self.must_pause {
                    self.accept(sending.await?);
                } else {
                    self.busy_commit.spawn(sending);
                }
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
        send_commit(self.cluster, CommitRequest { leave: true, ..self.commit }).await.map(drop)
    }

    fn accept(&mut self, Assignment { generation, position, rebalance, .. }: Assignment) {
        self.commit_due =
            if rebalance { Instant::now() } else { Instant::now() + WORKER_COMMIT_INTERVAL };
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
    let mut body = Vec::new();
    batch::encode(&commit, &mut body);
    let answer =
        cluster.call_any(Resend::Always, Method::POST, "/v1/feed/commit", body.into()).await;
    answer.map_err(|failure| failure.error)
}
