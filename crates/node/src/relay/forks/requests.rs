//! The calls that forks are made of, with their answers unwrapped.

use freshet_core::StreamName;
use freshet_core::stream::fork::{ForkReply, ForkStep, Relatives};
use freshet_core::stream::{Answer, Info, Op, Refusal};

use crate::admission::Requester;
use crate::peer::wire::CallKind;
use crate::relay::calls::CallTable;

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
pub(crate) async fn relatives(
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
