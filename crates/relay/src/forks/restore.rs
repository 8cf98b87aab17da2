//! Restoring the references that one fork needs, as a [repair](freshet_core::cluster::RefRepair) does for all.

use freshet_core::erasure::RestoredFork;
use freshet_core::stream::fork::{Ancestor, AncestorNames, ForkRef, ForkReply, ForkStep, Lineage};
use freshet_core::stream::{Answer, Op, Refusal};
use freshet_core::{LogPosition, LogicalTime, Seq, StreamId, StreamName, stand_in};
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;

use super::ref_checks::drop_ref_if_gone;
use super::requests::{find, fork_step};
use crate::calls::CallTable;

/// Makes all ancestors of the fork with this `id` keep what is left of the records in its `lineage`. A
/// narrowing passes up a chain of soft-deleted forks, so undoing it must too.
pub(crate) async fn restore_refs(
    calls: &CallTable,
    requester: Requester,
    mut id: StreamId,
    mut lineage: Lineage,
) -> Result<(), Refusal> {
    add_unnamed_ancestors(calls, requester, &mut lineage).await?;
    // An earlier release has logged the lineage only with the creation, which may be lost one day.
    let step = ForkStep::ExtendLineage { id, distant: lineage.distant.clone() };
    fork_step(calls, requester, &lineage.fork_ref.fork, step).await?;
    while let Some((ancestor, fork_ref)) = restore_ref(calls, requester, id, &lineage).await? {
        let Some(source) = find(calls, requester, &ancestor.name, ancestor.id).await? else {
            break;
        };
        // A fork whose creation is lost no longer knows that it is one.
        let above = source.lineage.or_else(|| lineage.made_up_for(&ancestor, &fork_ref));
        let Some(mut above) = above else {
            if lineage.has_unnamed() {
                note_untraced(calls, requester, ancestor.name, ancestor.id).await?;
            }
            break;
        };
        if source.is_soft_deleted {
            above.fork_ref = above.fork_ref.narrowed_to(fork_ref.ranges());
        }
        id = ancestor.id;
        lineage = above;
    }
    Ok(())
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
/// that keeps no records, and the next ancestor one for what the fork reads from it. An erasure of any of
/// them then finds the fork. Returns the nearest ancestor that is left, and the reference that it was asked for.
async fn restore_ref(
    calls: &CallTable,
    requester: Requester,
    id: StreamId,
    lineage: &Lineage,
) -> Result<Option<(Ancestor, ForkRef)>, Refusal> {
    let loss = calls.context.map().last_loss();
    let mut fork_ref = lineage.fork_ref.clone();
    for ancestor in Vec::from_iter(lineage.ancestors()) {
        let Ancestor { name, id: source, fork_point } = ancestor.clone();
        if source != lineage.stream {
            fork_ref = fork_ref.narrowed_to(std::iter::once(Seq(0)..fork_point));
        }
        let step = ForkStep::RestoreRef { source, id, fork_ref: fork_ref.clone(), loss };
        let is_source_gone = match fork_step(calls, requester, &name, step).await {
            Ok(ForkReply::RefIntact) => return Ok(Some((ancestor, fork_ref))),
            Ok(_) => false,
            Err(Refusal::NotFound) => true,
            Err(refusal) => return Err(refusal),
        };
        // The fork may have been deleted since its head was read, and its source after it.
        let fork = drop_ref_if_gone(calls, requester, &fork_ref.ref_check(&name, id)).await?;
        if !is_source_gone {
            return Ok(Some((ancestor, fork_ref)));
        }
        if fork == ForkReply::Aborted {
            return Ok(None);
        }
        fork_ref.is_incomplete = true;
        let empty = fork_ref.narrowed_to(std::iter::empty());
        add_to_stand_in(calls, requester, (&name, source), id, empty, loss).await?;
    }
    if lineage.has_unnamed() {
        note_untraced(calls, requester, fork_ref.fork, id).await?;
    }
    Ok(None)
}

/// Has every erasure name this fork, which has ancestors that nothing names any more.
async fn note_untraced(
    calls: &CallTable,
    requester: Requester,
    name: StreamName,
    id: StreamId,
) -> Result<(), Refusal> {
    let empty = ForkRef::new(name, Seq(0)..Seq(0), LogicalTime::default());
    let ancestor = (&stand_in::unknown_ancestor(), calls.next_id());
    add_to_stand_in(calls, requester, ancestor, id, empty, calls.context.map().last_loss()).await
}

/// Has the stand-ins for the `ancestors` refer to the stream with this `name` and `id`.
pub(crate) async fn restore_links(
    calls: &CallTable,
    requester: Requester,
    name: StreamName,
    id: StreamId,
    AncestorNames { names, has_unnamed }: AncestorNames,
) -> Result<(), Refusal> {
    let loss = calls.context.map().last_loss();
    let empty = ForkRef::new(name, Seq(0)..Seq(0), LogicalTime::default());
    for ancestor in names.into_iter().chain(has_unnamed.then(stand_in::unknown_ancestor)) {
        let ancestor = (&ancestor, calls.next_id());
        add_to_stand_in(calls, requester, ancestor, id, empty.clone(), loss).await?;
    }
    Ok(())
}

/// Has the copy with this `name` and `id` name its `ancestor`, so that [`restore_links`] can make up for a lost stand-in.
pub(crate) async fn name_ancestor(
    calls: &CallTable,
    requester: Requester,
    name: StreamName,
    id: StreamId,
    ancestor: StreamName,
) -> Result<(), Refusal> {
    fork_step(calls, requester, &name, ForkStep::NameAncestor { id, ancestor }).await.map(drop)
}

/// Makes an erasure of the ancestor's name delete the restored fork too.
pub async fn link_restored_fork(
    calls: &CallTable,
    requester: Requester,
    RestoredFork { name, id, ancestor }: RestoredFork,
) -> Result<(), Refusal> {
    // The fork's import is conditional on an earlier look-up. So a check that drops the reference refuses the import.
    let since = match calls.submit(requester, name.clone(), CallKind::Do(Op::LookUpName)).await {
        Ok(Answer::LookedUp { last_deletion }) => last_deletion,
        Ok(_) | Err(Refusal::Gone) => LogicalTime::default(),
        Err(refusal) => return Err(refusal),
    };
    let empty = ForkRef::new(name, Seq(0)..Seq(0), since);
    // The ancestor may be alive, and an erasure tells it from its stand-in by their IDs.
    add_to_stand_in(calls, requester, (&ancestor, calls.next_id()), id, empty, None).await
}

/// Gives the stand-in for `name` a reference to the fork with this `id`. A new stand-in gets the ID `source`.
async fn add_to_stand_in(
    calls: &CallTable,
    requester: Requester,
    (name, source): (&StreamName, StreamId),
    id: StreamId,
    fork_ref: ForkRef,
    loss: Option<LogPosition>,
) -> Result<(), Refusal> {
    let stand_in = stand_in::name_for(name, calls.context.identity.seed);
    let content_type = stand_in::content_type_for(name);
    let step = ForkStep::RestoreRefInStandIn { source, content_type, id, fork_ref, loss };
    while fork_step(calls, requester, &stand_in, step.clone()).await? != ForkReply::RefIntact {}
    Ok(())
}

/// Adds the ancestors that an earlier release has left out of a lineage, as far as they can be found, so
/// that the loss of one does not cut the fork off from the rest.
pub(super) async fn add_unnamed_ancestors(
    calls: &CallTable,
    requester: Requester,
    lineage: &mut Lineage,
) -> Result<(), Refusal> {
    while let Some(Ancestor { name, id, .. }) = lineage.last_before_unnamed()
        && let Some(of_last) = find(calls, requester, &name, id).await?.and_then(|it| it.lineage)
    {
        lineage.extend(&of_last);
    }
    Ok(())
}
