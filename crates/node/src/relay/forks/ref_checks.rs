//! The task that checks fork references, and removes those whose forks are gone or were never created.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{ForkRefCheck, ForkReply, ForkStep};
use freshet_host::Event;
use futures::future::{BoxFuture, join_all};

use super::requests::{fork_step, relatives};
use crate::admission::Requester;
use crate::relay::calls::CallTable;
use crate::timing::relay::{FORK_REF_CHECK_PAUSE, FORK_REF_CHECK_PAUSE_AFTER_FAILURE};

const PARALLEL_CHECKS: usize = 64;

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

/// Asks the fork's owner whether the fork exists, and returns the answer. If it does not, that owner
/// makes sure that it never will, and then the source's owner is told to drop the reference.
pub(super) async fn drop_ref_unless_alive(
    calls: &CallTable,
    requester: Requester,
    check: &ForkRefCheck,
) -> Result<bool, Refusal> {
    let &ForkRefCheck { id, since, .. } = check;
    let step = |name, step| fork_step(calls, requester, name, step);
    let is_alive = step(&check.fork, ForkStep::Resolve { id, since }).await? != ForkReply::Aborted;
    if !is_alive {
        step(&check.source, ForkStep::DropRef { id }).await?;
        calls.context.host.note(Event::ForkRefDropped);
    }
    Ok(is_alive)
}

/// Like [`drop_ref_unless_alive`], but a fork that is soft-deleted counts only if one of its own
/// references is needed. So it goes down the forks until it meets one that clients can read, and drops
/// the references of those that it finds no use for on the way.
pub(crate) fn drop_ref_unless_needed(
    calls: &CallTable,
    check: ForkRefCheck,
) -> BoxFuture<'_, Result<bool, Refusal>> {
    let requester = Tenant::DEFAULT.into();
    Box::pin(async move {
        while drop_ref_unless_alive(calls, requester, &check).await? {
            let step = ForkStep::ListRelatives { after: None, limit: 1 };
            let fork = match relatives(calls, requester, &check.fork, step).await {
                Ok(fork) if fork.id == check.id => fork,
                Ok(_) | Err(Refusal::NotFound) => continue,
                Err(refusal) => return Err(refusal),
            };
            let first_ref = fork.fork_refs.first().filter(|_| fork.is_soft_deleted);
            let Some((id, fork_ref)) = first_ref else { return Ok(true) };
            if drop_ref_unless_needed(calls, fork_ref.ref_check(&check.fork, *id)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    })
}
