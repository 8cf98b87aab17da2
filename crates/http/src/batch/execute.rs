//! Runs the items of `POST /v1/batch`: submits them to the node in order, and collects the outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_admission::cost;
use freshet_core::batch::Item;
use freshet_core::stream::{Answer, Append, Op, Outcome, Refusal, Shortage, Terms};
use freshet_core::{StreamName, StreamTag};
use freshet_node::{CallFuture, Node};
use futures::FutureExt;
use futures::future::join_all;

use super::encoding::BatchEncoding;
use crate::auth::Access;
use crate::error::ApiError;
use crate::transport::{EvictableMemory, RequestContext};

/// The number of items that are submitted before other requests get the thread.
const ITEMS_PER_YIELD: usize = 256;

/// An item that has been submitted to the node, with the future of its outcome.
pub enum SubmittedCall {
    Read(CallFuture),
    /// An append with `if_next`. Its result has an offset, which would only be a burden to other appends.
    ConditionalAppend(CallFuture),
    Other(CallFuture),
}

/// Submits the items in order, as the scheduler allows. Fails, before submitting any, if the wait
/// for CPU would be too long. If the token ends partway, the remaining items are left out.
pub async fn submit(
    items: Vec<Item>,
    terms: Vec<Terms>,
    access: &Access,
    node: &Node,
    context: &RequestContext,
) -> Result<Vec<SubmittedCall>, ApiError> {
    let cost_of = |items: &[Item]| -> u32 {
        items.iter().map(|item| cost::BATCH_ITEM + cost::of_storing(item.op.bytes())).sum()
    };
    let mut work = context.begin_long_work(cost_of(&items))?;
    let streams = node.streams(context.requester());
    let ordered = streams.ordered_calls();
    let only_read = streams_only_read(&items);
    let mut calls = Vec::with_capacity(items.len());
    let mut items = items.into_iter();
    let mut terms = terms.into_iter();
    while items.len() > 0 {
        let count = items.len().min(ITEMS_PER_YIELD);
        work.acquire_cpu(cost_of(&items.as_slice()[..count])).await;
        match access.check_unexpired() {
            Ok(()) => {}
            Err(error) if calls.is_empty() => return Err(error),
            Err(_) => break,
        }
        calls.extend(items.by_ref().take(count).map(|Item { name, op }| {
            let kind = match op {
                Op::Read(_) => SubmittedCall::Read,
                Op::Append(Append { if_next: Some(_), .. }) => SubmittedCall::ConditionalAppend,
                _ => SubmittedCall::Other,
            };
            let terms = terms.next().unwrap_or_default();
            kind(match only_read.contains(&name) {
                true => streams.call_conditional(name, op, terms),
                false => ordered.call_conditional(name, op, terms),
            })
        }));
    }
    Ok(calls)
}

/// The streams that the items read or inspect, and do not change. Their reads need no place in the
/// order, and so do not wait for other clients' appends to become durable.
fn streams_only_read(items: &[Item]) -> BTreeSet<StreamName> {
    let reads = items.iter().filter(|item| !item.op.is_change());
    let mut names = BTreeSet::from_iter(reads.map(|item| item.name.clone()));
    for change in items.iter().filter(|item| item.op.is_change()) {
        names.remove(&change.name);
    }
    names
}

/// Waits for the calls. Returns their outcomes in order, the tags of the conditional appends by their
/// places, and the memory that accounts for the records in the outcomes.
pub async fn collect(
    mut calls: Vec<SubmittedCall>,
    encoding: BatchEncoding,
    context: &RequestContext,
) -> (Vec<Outcome>, BTreeMap<usize, StreamTag>, Vec<Option<Arc<EvictableMemory>>>) {
    // Only a read can still be refused for lack of memory: a change has happened by the time that
    // it is answered.
    let charge = |mut read: Outcome| match &mut read {
        Ok(Answer::Read(chunk)) => match context.try_read_ahead(encoding.fit(chunk)) {
            None => (Err(Refusal::Overloaded(Shortage::Memory)), None),
            memory => (read, memory),
        },
        _ => (read, None),
    };
    // Reads are charged as they finish, and not in order. Otherwise uncounted chunks would pile up
    // behind an item that waits.
    let reads = calls.iter_mut().filter_map(|call| match call {
        SubmittedCall::Read(read) => Some(read.map(charge)),
        SubmittedCall::ConditionalAppend(_) | SubmittedCall::Other(_) => None,
    });
    let (reads, memory): (Vec<_>, _) =
        join_all(reads.collect::<Vec<_>>()).await.into_iter().unzip();
    let mut reads = reads.into_iter();
    let mut outcomes = Vec::with_capacity(calls.len());
    let mut tags = BTreeMap::new();
    for (index, call) in calls.into_iter().enumerate() {
        outcomes.extend(match call {
            SubmittedCall::Read(_) => reads.next(),
            SubmittedCall::ConditionalAppend(mut call) => {
                let (outcome, tag) = call.tagged().await;
                tags.insert(index, tag);
                Some(outcome)
            }
            SubmittedCall::Other(call) => Some(call.await),
        });
    }
    (outcomes, tags, memory)
}

/// Refuses the reads of a batch whose token has ended while they waited, since their records may be
/// newer than that. The changes have happened, so the client is still told of them.
pub fn withhold_records(outcomes: &mut [Outcome]) {
    let reads = outcomes.iter_mut().filter(|outcome| matches!(outcome, Ok(Answer::Read(_))));
    reads.for_each(|read| *read = Err(Refusal::Unavailable));
}
