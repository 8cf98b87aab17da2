//! Dropping the anchors of forks that are gone, or were never born.
//!
//! A review is right whoever does it, however late and however often. So the queue is only memory,
//! and may lose some: merges find every anchor that costs anything, and so does a request to a
//! source that waits for nothing else.

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{ForkRefCheck, ForkReply, ForkStep};
use freshet_host::Event;
use futures::future::join_all;

use super::Relay;

const REST: Duration = Duration::from_millis(20);
const REST_AFTER_FAILURE: Duration = Duration::from_millis(500);

impl Relay {
    pub async fn review_anchors(self: Arc<Self>) {
        let (host, ref_checks) = (&self.context.host, &self.context.ref_checks);
        loop {
            let round = ref_checks.take();
            if round.is_empty() {
                ref_checks.asked.notified().await;
                continue;
            }
            let results =
                join_all(round.iter().map(|ref_check| self.review_anchor(ref_check))).await;
            let mut rest = REST;
            for (ref_check, result) in round.into_iter().zip(results) {
                if result.is_err_and(|refusal| !matches!(refusal, Refusal::Damaged(_))) {
                    rest = REST_AFTER_FAILURE;
                    if ref_checks.is_mostly_free() {
                        ref_checks.ask(ref_check);
                    }
                }
            }
            host.sleep(rest).await;
        }
    }

    async fn review_anchor(self: &Arc<Self>, ref_check: &ForkRefCheck) -> Result<(), Refusal> {
        let &ForkRefCheck { id, since, .. } = ref_check;
        if self.step(Tenant::DEFAULT, &ref_check.fork, ForkStep::Resolve { id, since }).await?
            == ForkReply::Aborted
        {
            self.step(Tenant::DEFAULT, &ref_check.source, ForkStep::DropRef { id }).await?;
            self.context.host.note(Event::ForkRefDropped);
        }
        Ok(())
    }
}
