//! The one task that makes checkpoints, splits and releases. Because they take turns, a
//! checkpoint's shards stay as they are between its writing and its commit.

use std::sync::Arc;

use super::checkpointer::Checkpointer;
use super::handoff::Handoff;
use super::new_owner_wait::NewOwnerWait;
use crate::context::NodeContext;
use crate::timing::owner::CHECKPOINT_POLL_INTERVAL;

pub(crate) async fn run_checkpoint_loop(
    context: Arc<NodeContext>,
    checkpointer: Arc<Checkpointer>,
    handoff: Arc<Handoff>,
) {
    let mut interval = checkpointer.random_interval();
    let mut maps = context.map_watcher.maps();
    let mut new_owner_wait = NewOwnerWait::default();
    loop {
        handoff.commit_graces(&[]).await;
        handoff.split_as_planned().await;
        handoff.release_as_planned(&mut new_owner_wait).await;
        if checkpointer.is_due(interval) {
            checkpointer.checkpoint(checkpointer.next_input(), None).await;
            interval = checkpointer.random_interval();
        } else {
            context.host.timeout(CHECKPOINT_POLL_INTERVAL, maps.changed()).await;
        }
    }
}
