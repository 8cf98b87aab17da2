//! Restoring the references that one fork needs, as a [repair](freshet_core::cluster::RefRepair) does for all.

use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{Ancestor, ForkReply, ForkStep, Lineage, Relatives};
use freshet_core::{StreamId, StreamName, stand_in};

use super::ref_checks::drop_ref_if_gone;
use super::requests::{fork_step, relatives};
use crate::admission::Requester;
use crate::relay::calls::CallTable;

/// Makes all ancestors of the fork with this `id` keep what is left of the records in its `lineage`. A
/// narrowing passes up a chain of soft-deleted forks, so undoing it must too.
pub(crate) async fn restore_refs(
    calls: &CallTable,
    requester: Requester,
    mut id: StreamId,
    mut lineage: Lineage,
) -> Result<(), Refusal> {
    loop {
        restore_ref(calls, requester, id, &lineage).await?;
        let source = find(calls, requester, &lineage.source, lineage.stream).await?;
        let Some(Relatives { is_soft_deleted, lineage: Some(mut above), .. }) = source else {
            return Ok(());
        };
        if is_soft_deleted {
            above.fork_ref = above.fork_ref.narrowed_to(lineage.fork_ref.ranges());
        }
        id = lineage.stream;
        lineage = above;
    }
}

/// Like [`restore_refs`], for the stream with this `name` and `id`, if it is a fork.
pub(super) async fn restore_refs_of(
    calls: &CallTable,
    requester: Requester,
    name: &StreamName,
    id: StreamId,
) -> Result<(), Refusal> {
    match find(calls, requester, name, id).await?.and_then(|found| found.lineage) {
        Some(lineage) => restore_refs(calls, requester, id, lineage).await,
        None => Ok(()),
    }
}

/// Has a fork's source add or widen its reference. If the source is gone, its stand-in gets a reference
/// that keeps no records, and so does the next ancestor. An erasure of any of them then finds the fork.
async fn restore_ref(
    calls: &CallTable,
    requester: Requester,
    id: StreamId,
    lineage: &Lineage,
) -> Result<(), Refusal> {
    let mut fork_ref = lineage.fork_ref.clone();
    for Ancestor { name, id: source, .. } in Vec::from_iter(lineage.ancestors()) {
        let step = ForkStep::RestoreRef { source, id, fork_ref: fork_ref.clone() };
        let is_source_gone = match fork_step(calls, requester, &name, step).await {
            Ok(ForkReply::RefIntact) => break,
            Ok(_) => false,
            Err(Refusal::NotFound) => true,
            Err(refusal) => return Err(refusal),
        };
        // The fork may have been deleted since its head was read, and its source after it.
        let fork = drop_ref_if_gone(calls, requester, &fork_ref.ref_check(&name, id)).await?;
        if fork == ForkReply::Aborted || !is_source_gone {
            break;
        }
        fork_ref = fork_ref.narrowed_to(std::iter::empty());
        fork_ref.is_incomplete = true;
        let stand_in = stand_in::name_for(&name, calls.context.identity.seed);
        let step = ForkStep::RestoreRefInStandIn { source, id, fork_ref: fork_ref.clone() };
        while fork_step(calls, requester, &stand_in, step.clone()).await? != ForkReply::RefIntact {}
    }
    Ok(())
}

/// The stream with this `name` and `id`, without its forks, unless it is gone.
async fn find(
    calls: &CallTable,
    requester: Requester,
    name: &StreamName,
    id: StreamId,
) -> Result<Option<Relatives>, Refusal> {
    let step = ForkStep::ListRelatives { after: None, limit: 0 };
    match relatives(calls, requester, name, step).await {
        Ok(found) => Ok((found.id == id).then_some(found)),
        Err(Refusal::NotFound) => Ok(None),
        Err(refusal) => Err(refusal),
    }
}
