//! One of the workers that share a change feed, with the cluster keeping their position.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::feed::{
    Assignment, CommitRequest, FeedEvent, FeedRequest, FeedStart, GroupName, GroupStatus,
    StreamChange,
};
use freshet_core::timing::DEFAULT_WORKER_LEASE_S;
use freshet_core::{batch, codec};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http::Method;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::cluster::{ClusterHandle, Resend};
use crate::in_hand::{ChangeTicket, ChangesInHand, HandoverPauses};
use crate::timing::WORKER_COMMIT_INTERVAL;
use crate::{Error, feed};

const COMMIT_PATH: &str = "/v1/feed/commit";
/// The most positions that wait for a commit. Beyond that, the newest replaces the one before.
const MAX_HELD_POSITIONS: usize = 1024;
/// The most changes between two positions. A successor may repeat that many.
const CHANGES_PER_POSITION: u32 = 32;

/// A member of a group, which gets the changes to its share of the streams.
///
/// A change comes again, to some worker, until it is committed. Waiting for an event renews the lease. A worker
/// that takes longer than its lease over one change loses its streams, and another gets that change again,
/// unless it runs [`Self::keep_lease`] meanwhile.
pub struct FeedWorker {
    cluster: ClusterHandle,
    /// The next commit, with the last position that has been dealt with.
    commit: CommitRequest,
    /// The later positions that have been returned, each with how much had been queued before it.
    held_positions: VecDeque<(u64, String)>,
    /// The changes that [`Self::receive`] has returned.
    in_hand: ChangesInHand,
    /// Whether its last event was a position, at which a batch ends.
    is_at_position: bool,
    handover_pauses: HandoverPauses,
    with_records: bool,
    with_warnings: bool,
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
            in_hand: ChangesInHand::new(),
            is_at_position: false,
            handover_pauses: HandoverPauses::default(),
            with_records,
            with_warnings: false,
            events: stream::pending().boxed(),
            commit_due: Instant::now(),
            must_pause: true,
            busy_commit: JoinSet::new(),
        }
    }

    /// Gives [`FeedEvent::DeletionsForgotten`] to a caller that deals with it, in place of the error.
    pub fn with_warnings(self) -> Self {
        Self { with_warnings: true, ..self }
    }

    /// The next event. After an error it may be called again, and joins the group anew.
    ///
    /// The worker hands streams over to another only at a call before which it has committed everything.
    /// When that is due, this waits a while for the [tickets](Self::ticket) that are out.
    pub async fn receive(&mut self) -> Result<FeedEvent, Error> {
        let event = self.next_event(|| None).await;
        if let Ok(FeedEvent::Change(_)) = event {
            self.in_hand.receive();
        }
        self.is_at_position = matches!(event, Ok(FeedEvent::Position { .. }));
        let committed = self.in_hand.committed();
        self.note(&event, self.in_hand.received, committed);
        event
    }

    /// The ticket of the change that [`Self::receive`] has returned last, for a task that deals with it
    /// while the worker receives more.
    pub fn ticket(&self) -> ChangeTicket {
        self.in_hand.ticket()
    }

    /// Says that every change received so far has been dealt with. That is saved in the background.
    pub fn commit(&mut self) {
        self.in_hand.clear();
        self.release_positions(self.in_hand.received);
    }

    /// [`Self::commit`] and [`Self::receive`], for a loop that finishes each change before it goes on.
    #[doc(alias = "next")]
    pub async fn commit_and_receive(&mut self) -> Result<FeedEvent, Error> {
        self.commit();
        self.receive().await
    }

    /// Gives `handle` the changes in batches, and commits each batch once `handle` has succeeded. A batch
    /// ends after about a second, or at `max_records`, where a change without records counts as one.
    /// This keeps the lease meanwhile, and ends at the first error. After one of `handle`, it leaves the group.
    pub async fn handle_batches<E: From<Error>>(
        mut self,
        max_records: usize,
        mut handle: impl AsyncFnMut(Vec<StreamChange>) -> Result<(), E>,
    ) -> E {
        let error = loop {
            let batch = match self.receive_batch(max_records).await {
                Ok(batch) => batch,
                Err(error) => return error.into(),
            };
            // A handler is never cancelled, since it may be in the middle of a write.
            let mut handling = pin!(handle(batch));
            let handled = tokio::select! {
                handled = &mut handling => handled,
                error = self.keep_lease() => return handling.await.err().unwrap_or(error.into()),
            };
            match handled {
                Ok(()) => self.commit(),
                Err(error) => break error,
            }
        };
        _ = self.leave().await;
        error
    }

    async fn receive_batch(&mut self, max_records: usize) -> Result<Vec<StreamChange>, Error> {
        let (mut batch, mut records) = (Vec::new(), 0);
        while batch.is_empty() || records < max_records {
            let generation = self.commit.generation;
            let event = self.receive().await?;
            if generation != self.commit.generation {
                // The share has been lost, so the batch's streams may be with another worker by now.
                (batch, records) = (Vec::new(), 0);
            }
            match event {
                FeedEvent::Change(change) => {
                    records += change.records().count().max(1);
                    batch.push(change);
                }
                FeedEvent::Position { .. } if batch.is_empty() => {}
                FeedEvent::Position { .. } => break,
                FeedEvent::DeletionsForgotten => return Err(Error::DeletionsForgotten),
                FeedEvent::Meta(_) => {}
            }
        }
        Ok(batch)
    }

    /// In place of [`Self::receive`] and [`Self::commit`], for a worker that passes changes on through a queue, such as a pipe. In all
    /// it has `queued` so much, in any unit, and `taken` says how much of that has left the queue. A
    /// position is saved, or a share given up, only once all that was queued before it has been taken.
    pub async fn next_with_backlog(
        &mut self,
        queued: u64,
        taken: impl Fn() -> u64,
    ) -> Result<FeedEvent, Error> {
        let event = self.next_event(|| Some((queued, taken()))).await;
        self.note(&event, queued, taken());
        event
    }

    fn note(&mut self, event: &Result<FeedEvent, Error>, queued: u64, taken: u64) {
        match event {
            Ok(FeedEvent::Position { position, .. }) => {
                let is_full = self.held_positions.len() == MAX_HELD_POSITIONS;
                self.held_positions.pop_back_if(|(behind, _)| *behind == queued || is_full);
                self.held_positions.push_back((queued, position.clone()));
                self.release_positions(taken);
            }
            Ok(_) => {}
            Err(_) => self.forget_share(),
        }
    }

    /// Keeps the share for as long as it is polled, while a slow change is dealt with. It returns only
    /// an error, after which [`Self::receive`] joins the group anew.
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
        // A worker with a queue has received nothing, and its positions wait for that queue.
        if self.in_hand.received > 0 {
            let committed = self.in_hand.committed();
            self.release_positions(committed);
        }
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

    /// `queue` gives how much has been queued and taken, if there is one. A queue empties while the worker
    /// pauses for a change of its share. A caller that holds changes itself may need more before it commits.
    async fn next_event(
        &mut self,
        queue: impl Fn() -> Option<(u64, u64)>,
    ) -> Result<FeedEvent, Error> {
        loop {
            let queue = queue();
            let (given, done) = queue.unwrap_or((self.in_hand.received, self.in_hand.committed()));
            self.release_positions(done);
            let is_at_work = done < given && self.commit.generation.is_some();
            let mut waits_for_tickets =
                || self.is_at_position && self.handover_pauses.is_pausing(Instant::now());
            if self.must_pause && (queue.is_some() || !is_at_work || waits_for_tickets()) {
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

    /// Saves what is committed, and gives the streams to the other workers.
    pub async fn leave(mut self) -> Result<(), Error> {
        // A commit that arrived after this one would join the group again.
        self.busy_commit.join_next().await;
        let commit = CommitRequest { leave: true, ..self.next_commit() };
        send_commit(self.cluster, commit).await.map(drop)
    }

    fn accept(&mut self, Assignment { generation, position, rebalance, .. }: Assignment) {
        self.commit_due = Instant::now() + WORKER_COMMIT_INTERVAL;
        self.must_pause = rebalance;
        if !rebalance {
            self.handover_pauses = HandoverPauses::default();
        }
        if self.commit.generation.replace(generation) == Some(generation) {
            return;
        }
        self.commit.position = None;
        self.held_positions.clear();
        self.in_hand.clear();
        let follow = |position| FeedRequest {
            prefix: self.commit.prefix.clone(),
            from: FeedStart::Position(position),
            records: self.with_records,
            live: None,
            limit: NonZeroU32::new(CHANGES_PER_POSITION),
        };
        self.events = match position.map(follow) {
            Some(request) => {
                feed::start(&self.cluster, feed::WORKERS_PATH, request, self.with_warnings)
            }
            None => stream::pending().boxed(),
        };
    }
}

pub(crate) async fn group_status(
    cluster: &ClusterHandle,
    name: &GroupName,
) -> Result<GroupStatus, Error> {
    let mut body = Vec::new();
    codec::encode(name, &mut body);
    let answer =
        cluster.call_any(Resend::Always, Method::POST, "/v1/feed/status", body.into()).await;
    answer.map_err(|failure| failure.error)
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
