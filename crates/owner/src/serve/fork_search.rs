//! Finds out, before a source is deleted, whether any of its forks exists.
//!
//! A reference can outlast its fork for hours. A stream with references is only soft-deleted, which keeps its name
//! from being used and its deletion from being undone. So a deletion waits at the front of its stream's calls, as for a
//! load, while the references are checked and those of forks that are gone are dropped. The first live fork ends that.

use std::sync::Arc;

use freshet_core::stream::fork::{ForkRefCheck, ForkStep};
use freshet_core::stream::{Op, Refusal, StreamHead};
use freshet_core::{StreamId, StreamName};
use freshet_peer::wire::CallKind;
use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, oneshot};

/// The most references of one stream that are checked at once, after the first.
const CHECKS_PER_ROUND: u16 = 512;
/// The same for all streams.
const PARALLEL_CHECKS: usize = 2048;

/// How far the search for a live fork has got, for one call.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum ForkSearch {
    #[default]
    NotBegun,
    /// A round is to check up to so many references.
    Checking(u16),
    /// The references that have been checked are gone.
    NoneSoFar,
    FoundOne,
}

impl ForkSearch {
    /// The next round, if a call of this `kind` must wait for one. A fork is never kept, so its plain deletion need not.
    pub fn next_round(self, kind: &CallKind, head: &StreamHead) -> Option<Self> {
        let depends_on_forks = match kind {
            CallKind::Do(Op::Delete) => head.lineage().is_none(),
            CallKind::Do(Op::DeleteUnlessForked | Op::Replace(_)) => true,
            _ => false,
        };
        if !depends_on_forks || head.settings().is_none() || head.fork_refs().next().is_none() {
            return None;
        }
        match self {
            // Most sources have a live fork.
            Self::NotBegun => Some(Self::Checking(1)),
            Self::NoneSoFar => Some(Self::Checking(CHECKS_PER_ROUND)),
            Self::Checking(_) => Some(self),
            Self::FoundOne => None,
        }
    }

    /// The state after a round that has `checked` these references.
    pub fn after(checked: &[StreamId], head: &StreamHead) -> Self {
        match checked.iter().any(|&id| head.fork_ref(id).is_some()) {
            true => Self::FoundOne,
            false => Self::NoneSoFar,
        }
    }

    /// Whether the call is one that a check makes. It overtakes the calls that wait for a search, which may wait for it.
    pub fn may_need(kind: &CallKind) -> bool {
        use ForkStep::{DropRef, ListRelatives, NarrowRef, Resolve};
        let CallKind::Fork(step) = kind else { return false };
        matches!(**step, Resolve { .. } | DropRef { .. } | NarrowRef { .. } | ListRelatives { .. })
    }
}

/// The IDs of the references that a round has checked.
pub(super) type RoundOutcome = Result<Vec<StreamId>, Refusal>;

/// The rounds that wait to be begun. Each has a call that has reserved memory to wait with.
#[derive(Default)]
pub(crate) struct ForkSearchQueue {
    rounds: Mutex<Vec<(Vec<ForkRefCheck>, oneshot::Sender<RoundOutcome>)>>,
    added: Notify,
}

impl ForkSearchQueue {
    /// Queues a round that checks the stream's first `count` references.
    pub(super) fn push(
        &self,
        count: u16,
        name: &StreamName,
        head: &StreamHead,
    ) -> impl Future<Output = RoundOutcome> + use<> {
        let checks = head.fork_refs().map(|(id, it)| it.ref_check(name, id));
        let (sender, outcome) = oneshot::channel();
        self.rounds.lock().push((checks.take(count.into()).collect(), sender));
        self.added.notify_one();
        async { outcome.await.unwrap_or(Err(Refusal::Unavailable)) }
    }

    /// Carries out the rounds. `settle` drops a reference unless its fork is needed, which takes the relay.
    pub async fn run(
        self: Arc<Self>,
        settle: impl Fn(ForkRefCheck) -> BoxFuture<'static, Result<(), Refusal>>,
    ) {
        let (room, settle) = (&Semaphore::new(PARALLEL_CHECKS), &settle);
        let run_round = async |checks: Vec<ForkRefCheck>, sender: oneshot::Sender<RoundOutcome>| {
            let _room = room.acquire_many(checks.len() as u32).await;
            let checked = Vec::from_iter(checks.iter().map(|check| check.id));
            let failures = join_all(checks.into_iter().map(settle)).await.into_iter();
            // A fork in a damaged shard may stay out of reach for good, so it counts as live.
            let mut failures = failures.filter_map(Result::err);
            let has_failed = failures.any(|it| !matches!(it, Refusal::Damaged(_)));
            _ = sender.send(if has_failed { Err(Refusal::Unavailable) } else { Ok(checked) });
        };
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                () = self.added.notified() => {
                    let rounds = std::mem::take(&mut *self.rounds.lock());
                    running.extend(rounds.into_iter().map(|(checks, it)| run_round(checks, it)));
                }
                Some(()) = running.next() => {}
            }
        }
    }
}
