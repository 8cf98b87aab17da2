//! The forks whose creation an owner has aborted.
//!
//! A tombstone would abort a creation too, but clients would take it for the deletion of a stream that never was. So
//! an abort is kept in the owner's memory. That is enough, because a fork is created only in the shard epoch of its
//! probe, and one owner serves all of an epoch: no later owner takes the step that an earlier one has aborted.

use std::collections::BTreeSet;

use super::fork::{ForkReply, ForkStep, original_of};
use super::{Context, Decision, Refusal, StreamHead, decide_fork_step};
use crate::{BatchNo, LogicalTime, StreamId};

/// One owner's, for all of its shards.
#[derive(Default)]
pub struct AbortedForks {
    /// Each fork's ID, after the batch of its probe.
    recent: BTreeSet<(BatchNo, StreamId)>,
    /// Every fork with an earlier probe counts as aborted, since some of those have been forgotten.
    floor: BatchNo,
}

impl AbortedForks {
    /// The most that are remembered one by one.
    pub const MAX_RECENT: usize = 4096;

    /// Like [`decide_fork_step`], but aborts a fork without a tombstone where it can. The cluster
    /// `is_finalised` once it has version 4.
    pub fn decide(
        &mut self,
        head: &StreamHead,
        step: ForkStep,
        is_finalised: bool,
        context: &Context,
    ) -> Decision {
        match step {
            ForkStep::Create { id, ref lineage, .. } => {
                let may_create = self.may_create(id, lineage.fork_ref.since, context);
                match decide_fork_step(head, step, context) {
                    Decision::Log(..) if !may_create => Decision::Answer(Err(Refusal::Unavailable)),
                    decision => decision,
                }
            }
            // Only a tombstone stops an owner of release 0.4.0, or the import of a restored fork.
            ForkStep::Resolve { id, since, .. } if is_finalised && original_of(id).is_none() => {
                match decide_fork_step(head, step, context) {
                    Decision::Log(..) if self.abort(id, since, context) => {
                        Decision::Answer(Ok(ForkReply::Aborted.into()))
                    }
                    decision => decision,
                }
            }
            _ => decide_fork_step(head, step, context),
        }
    }

    /// Whether the fork whose name was probed at the time `since` may still be created.
    fn may_create(&self, id: StreamId, since: LogicalTime, context: &Context) -> bool {
        since.epoch == context.after.epoch
            && since.batch >= self.floor
            && !self.recent.contains(&(since.batch, id))
    }

    /// Returns false if there is no room, since all that it remembers were probed in the open batch. Forgetting one of
    /// those would refuse every fork until the next batch, which an idle owner may never write.
    fn abort(&mut self, id: StreamId, since: LogicalTime, context: &Context) -> bool {
        if !self.may_create(id, since, context) {
            return true;
        }
        if self.recent.len() >= Self::MAX_RECENT {
            match self.recent.first() {
                Some(&(oldest, _)) if oldest < context.before_open_batch().batch => {
                    self.floor = self.floor.max(oldest + 1);
                    self.recent.pop_first();
                }
                _ => return false,
            }
        }
        self.recent.insert((since.batch, id));
        true
    }
}
