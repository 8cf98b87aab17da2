//! Paces the work of reading runs: loads of cold streams, and reads of old records.
//!
//! After a failover, or in one tenant's flood, tens of thousands of those are ready to run at once.
//! The runtime polls its tasks in turn, so every step of the WAL's writer, of an adoption or of a
//! warm request would wait for them all. A scheduler therefore runs only a few in each round.

use std::pin::Pin;
use std::task::Poll;

use freshet_admission::{Patience, Tenant, cost};

use crate::context::NodeContext;

/// Runs a read, and waits for the scheduler before each of its steps. Waiting before the first would
/// not be enough, since one GET can bring the block that thousands of reads are waiting for.
pub(super) async fn run_in_turns<F: Future>(
    context: &NodeContext,
    tenant: Tenant,
    mut read: Pin<&mut F>,
) -> F::Output {
    let scheduler = &context.admission.run_read_scheduler;
    loop {
        scheduler.acquire_cpu(tenant, Patience::Waits, cost::RUN_READ_STEP).await;
        match futures::poll!(&mut read) {
            Poll::Ready(output) => return output,
            Poll::Pending => futures::pending!(),
        }
    }
}
