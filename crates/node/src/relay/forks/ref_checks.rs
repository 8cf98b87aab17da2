//! The task that checks fork references, and removes those whose forks are gone or were never created.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{ForkRefCheck, ForkReply, ForkStep};
use freshet_host::Event;
use futures::future::join_all;

use super::requests::fork_step;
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
