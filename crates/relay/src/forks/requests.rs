//! The calls that forks are made of, with their answers unwrapped.

use freshet_core::stream::fork::{ForkRef, ForkReply, ForkStep, Relatives};
use freshet_core::stream::{Answer, Info, Op, Refusal};
use freshet_core::{Offset, StreamId, StreamName, stand_in};
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;
use futures::future::try_join_all;

use crate::calls::CallTable;

/// Has the owner of `name` take a step that it answers with a [`ForkReply`].
pub(super) async fn fork_step(
    calls: &CallTable,
    requester: impl Into<Requester>,
    name: &StreamName,
    step: ForkStep,
) -> Result<ForkReply, Refusal> {
    match calls.submit(requester, name.clone(), step.into()).await? {
        Answer::Fork(reply) => Ok(*reply),
        _ => Err(Refusal::Unavailable),
    }
}

/// Has the owner of `name` take a step that it answers with the stream's relatives.
pub async fn relatives(
    calls: &CallTable,
    requester: Requester,
    name: &StreamName,
    step: ForkStep,
) -> Result<Relatives, Refusal> {
    match fork_step(calls, requester, name, step).await? {
        ForkReply::Relatives(relatives) => Ok(relatives),
        _ => Err(Refusal::Unavailable),
    }
}

pub async fn originals(
    calls: &CallTable,
    requester: Requester,
    name: &StreamName,
    id: StreamId,
) -> Result<Vec<Offset>, Refusal> {
    match fork_step(calls, requester, name, ForkStep::ListOriginals { id }).await? {
        ForkReply::Originals(ends) => Ok(ends),
        _ => Err(Refusal::Unavailable),
    }
}

pub(super) async fn inspect(
    calls: &CallTable,
    requester: impl Into<Requester>,
    name: &StreamName,
) -> Result<Info, Refusal> {
    match calls.submit(requester, name.clone(), CallKind::Do(Op::Inspect)).await? {
        Answer::Found(info) => Ok(info),
        _ => Err(Refusal::Unavailable),
    }
}

/// The stream with this `name` and `id`, without its forks, unless it is gone.
pub(super) async fn find(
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

/// Some of the forks that the stand-in for `name` holds for the lost stream with this `id`: at most `limit`,
/// whose IDs come after `after`. It may also hold those of other streams that have had the name, so each fork is asked.
pub(super) async fn find_orphans(
    calls: &CallTable,
    requester: Requester,
    (name, id): (&StreamName, StreamId),
    mut after: Option<StreamId>,
    limit: usize,
) -> Result<Vec<(StreamId, ForkRef)>, Refusal> {
    let stand_in = stand_in::name_for(name, calls.context.identity.seed);
    let if_descendant = |(fork, fork_ref): (StreamId, ForkRef)| async move {
        let lineage = find(calls, requester, &fork_ref.fork, fork).await?.and_then(|it| it.lineage);
        let descends = lineage.is_some_and(|it| it.ancestors().any(|ancestor| ancestor.id == id));
        Ok::<_, Refusal>(descends.then_some((fork, fork_ref)))
    };
    loop {
        let step = ForkStep::ListRelatives { after, limit };
        let page = match relatives(calls, requester, &stand_in, step).await {
            Err(Refusal::NotFound) => return Ok(Vec::new()),
            page => page?,
        };
        after = page.fork_refs.last().map(|&(fork, _)| fork);
        let asked = try_join_all(page.fork_refs.into_iter().map(if_descendant)).await?;
        let orphans = Vec::from_iter(asked.into_iter().flatten());
        if !orphans.is_empty() || !page.has_more {
            return Ok(orphans);
        }
    }
}
