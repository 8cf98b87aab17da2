//! The task that checks fork references, and removes those whose forks are gone or were never created.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::LogPosition;
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{ForkRef, ForkRefCheck, ForkReply, ForkStep};
use freshet_host::Event;
use freshet_membership::timing::relay::{FORK_REF_CHECK_PAUSE, FORK_REF_CHECK_PAUSE_AFTER_FAILURE};
use freshet_peer::admission::Requester;
use futures::future::{BoxFuture, join_all, try_join_all};

use super::requests::{find_orphans, fork_step, relatives};
use crate::calls::CallTable;

const PARALLEL_CHECKS: usize = 64;
/// How many references of a soft-deleted fork or a stand-in are listed at a time.
const REFS_PER_PAGE: usize = 64;

pub(crate) struct ForkRefChecker {
    calls: Arc<CallTable>,
}

impl ForkRefChecker {
    pub fn new(calls: Arc<CallTable>) -> Self {
        Self { calls }
    }

    pub async fn run_forever(self) -> Infallible {
        let context = &self.calls.context;
        let queue = &context.ref_checks;
        loop {
            let checks = queue.take(PARALLEL_CHECKS).await;
            let check = |check| drop_ref_unless_alive(&self.calls, Tenant::DEFAULT.into(), check);
            let results = join_all(checks.iter().map(check)).await;
            let mut pause = FORK_REF_CHECK_PAUSE;
            for (check, result) in checks.into_iter().zip(results) {
                if result.is_err_and(|refusal| !matches!(refusal, Refusal::Damaged(_))) {
                    pause = FORK_REF_CHECK_PAUSE_AFTER_FAILURE;
                    if queue.is_mostly_free() {
                        queue.push(check);
                    }
                }
            }
            context.host.sleep(pause).await;
        }
    }
}

/// [Checks](check_ref) a reference, and returns whether its fork exists.
pub(super) async fn drop_ref_unless_alive(
    calls: &CallTable,
    requester: Requester,
    check: &ForkRefCheck,
) -> Result<bool, Refusal> {
    Ok(check_ref(calls, requester, check).await? != ForkReply::Aborted)
}

/// Asks the fork's owner whether the fork exists, and returns the reply. If it does not, that owner
/// makes sure that it never will, and then the source's owner is told to drop the reference. If it needs
/// only some of the records, the source's owner is told to narrow the reference.
async fn check_ref(
    calls: &CallTable,
    requester: Requester,
    check: &ForkRefCheck,
) -> Result<ForkReply, Refusal> {
    let map = calls.context.map();
    let seen = map.position;
    let mut reply = resolve(calls, requester, check, seen).await?;
    if let Some(repair) = map.ref_repair() {
        // The repair may yet give the fork a reference that needs more, or a stand-in.
        let may_be_lost = repair.is_affected(calls.context.hash(&check.fork));
        match reply {
            ForkReply::NeedsOnly(_) => return Err(Refusal::Unavailable),
            ForkReply::Aborted if may_be_lost => return Err(Refusal::Unavailable),
            _ => {}
        }
    }
    if reply == ForkReply::Aborted && map.last_loss().is_some() {
        // A lost fork's own forks may not name its source, so an erasure needs this reference to find them.
        let lost = (&check.fork, check.id);
        if !find_orphans(calls, requester, lost, None, REFS_PER_PAGE).await?.is_empty() {
            reply = ForkReply::NeedsOnly(Vec::new());
        }
    }
    match &reply {
        ForkReply::Aborted => drop_ref(calls, requester, check, seen).await?,
        ForkReply::NeedsOnly(records) => {
            let narrow = ForkStep::NarrowRef { id: check.id, records: records.clone(), seen };
            fork_step(calls, requester, &check.source, narrow).await?;
        }
        _ => {}
    }
    Ok(reply)
}

/// Like [`check_ref`], for a reference that a repair has just restored. It narrows nothing.
pub(super) async fn drop_ref_if_gone(
    calls: &CallTable,
    requester: Requester,
    check: &ForkRefCheck,
) -> Result<ForkReply, Refusal> {
    let seen = calls.context.map().position;
    let reply = resolve(calls, requester, check, seen).await?;
    if reply == ForkReply::Aborted {
        drop_ref(calls, requester, check, seen).await?;
    }
    Ok(reply)
}

async fn resolve(
    calls: &CallTable,
    requester: Requester,
    check: &ForkRefCheck,
    seen: LogPosition,
) -> Result<ForkReply, Refusal> {
    let &ForkRefCheck { id, since, .. } = check;
    fork_step(calls, requester, &check.fork, ForkStep::Resolve { id, since, seen }).await
}

async fn drop_ref(
    calls: &CallTable,
    requester: Requester,
    check: &ForkRefCheck,
    seen: LogPosition,
) -> Result<(), Refusal> {
    fork_step(calls, requester, &check.source, ForkStep::DropRef { id: check.id, seen }).await?;
    calls.context.host.note(Event::ForkRefDropped);
    Ok(())
}

/// Like [`check_ref`], but first does the same for the references of a fork that is soft-deleted. So
/// it goes down the forks until it meets those that clients can read, and leaves what they inherit.
pub(crate) fn settle_ref(
    calls: &CallTable,
    check: ForkRefCheck,
) -> BoxFuture<'_, Result<ForkReply, Refusal>> {
    let requester = Tenant::DEFAULT.into();
    Box::pin(async move {
        // The references that are needed whole. One that lies within any of them need not be settled.
        let mut needed = Vec::<ForkRef>::new();
        let mut after = None;
        loop {
            let step = ForkStep::ListRelatives { after, limit: REFS_PER_PAGE };
            let mut fork = match relatives(calls, requester, &check.fork, step).await {
                Ok(fork) if fork.id == check.id && fork.is_soft_deleted => fork,
                Ok(_) | Err(Refusal::NotFound) => break,
                Err(refusal) => return Err(refusal),
            };
            after = fork.fork_refs.last().map(|&(id, _)| id);
            fork.fork_refs.sort_by_key(|(_, it)| (it.records.start, Reverse(it.records.end)));
            fork.fork_refs.retain(|(_, fork_ref)| !is_covered(&needed, fork_ref));
            // The references of forks that are gone can be thousands, so they are dropped together.
            let checks = fork.fork_refs.iter().map(|(id, it)| it.ref_check(&check.fork, *id));
            let checks = Vec::from_iter(checks);
            let alive = checks.iter().map(|check| drop_ref_unless_alive(calls, requester, check));
            let alive = try_join_all(alive).await?;
            for ((id, fork_ref), is_alive) in fork.fork_refs.into_iter().zip(alive) {
                if !is_alive || is_covered(&needed, &fork_ref) {
                    continue;
                }
                let reply = settle_ref(calls, fork_ref.ref_check(&check.fork, id)).await?;
                needed.extend((reply == ForkReply::Alive).then_some(fork_ref));
            }
            if !fork.has_more {
                break;
            }
        }
        check_ref(calls, requester, &check).await
    })
}

fn is_covered(needed: &[ForkRef], fork_ref: &ForkRef) -> bool {
    needed.iter().any(|wider| wider.covers(&fork_ref.records))
}
