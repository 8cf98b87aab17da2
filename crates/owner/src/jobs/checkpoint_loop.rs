//! The one task that makes checkpoints, splits and releases. A split or a release first flushes the
//! pipeline, so a checkpoint's shards stay as they are between its writing and its commit.

use std::sync::Arc;

use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::{CHECKPOINT_POLL_INTERVAL, DEFER_HANDOFFS_AFTER_SILENCE};

use super::checkpoint_pipeline::CheckpointPipeline;
use super::checkpointer::Checkpointer;
use super::handoff::Handoff;
use super::new_owner_wait::NewOwnerWait;

pub(crate) async fn run_checkpoint_loop(
    context: Arc<NodeContext>,
    checkpointer: Arc<Checkpointer>,
    handoff: Arc<Handoff>,
) {
    let mut pipeline = CheckpointPipeline::new(&context, checkpointer);
    let mut maps = context.map_watcher.maps();
    let mut new_owner_wait = NewOwnerWait::new(handoff.own_epoch());
    loop {
        // These steps wait for the database, and no checkpoint is started meanwhile.
        if context.database_silence() < DEFER_HANDOFFS_AFTER_SILENCE {
            handoff.commit_graces(&[]).await;
            handoff.split_as_planned(&mut pipeline).await;
            handoff.release_as_planned(&mut pipeline, &mut new_owner_wait).await;
        }
        pipeline.start_due();
        pipeline.advance(context.host.timeout(CHECKPOINT_POLL_INTERVAL, maps.changed())).await;
    }
}
