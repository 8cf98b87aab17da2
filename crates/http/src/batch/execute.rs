//! Runs the items of `POST /v1/batch`: submits them to the node in order, and collects the outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_admission::{LongWork, cost};
use freshet_core::StreamName;
use freshet_core::batch::Item;
use freshet_core::stream::{Outcome, Refusal, Shortage, Terms};
use freshet_node::{BatchedCall, Node, OutcomesFuture};
use futures::future::join_all;
use parking_lot::Mutex;

use super::encoding::BatchEncoding;
use crate::auth::Access;
use crate::error::ApiError;
use crate::handler::{EvictableMemory, RequestContext};

/// The number of items that are submitted before other requests get the thread. They take a few
/// milliseconds, and are enough to pay for a visit to each of the owner's lanes.
const ITEMS_PER_YIELD: usize = 1024;

/// Submits the items in order, as the scheduler allows. If the token ends partway, the remaining items are left out.
pub async fn submit(
    items: Vec<Item>,
    terms: Vec<Terms>,
    mut work: LongWork<'_>,
    access: &Access,
    node: &Node,
    context: &RequestContext,
) -> Result<Vec<OutcomesFuture>, ApiError> {
    let cost_of = |items: &[Item]| -> u32 {
        items.iter().map(|item| cost::BATCH_ITEM + cost::of_storing(item.op.bytes())).sum()
    };
    let ordered = node.streams(context.requester_after_cpu_wait(work.waited())).ordered_calls();
    let read_once = streams_read_once(&items);
    let mut parts = Vec::new();
    let mut items = items.into_iter();
    let mut terms = terms.into_iter();
    while items.len() > 0 {
        let count = items.len().min(ITEMS_PER_YIELD);
        work.acquire_cpu(cost_of(&items.as_slice()[..count])).await;
        match access.check_unexpired() {
            Ok(()) => {}
            Err(error) if parts.is_empty() => return Err(error),
            Err(_) => break,
        }
        parts.push(ordered.call_all(items.by_ref().take(count).map(|Item { name, op }| {
            let (mut terms, is_ordered) =
                (terms.next().unwrap_or_default(), !read_once.contains(&name));
            access.sign_deletion(&op, &mut terms);
            BatchedCall { name, op, terms, is_ordered }
        })));
    }
    Ok(parts)
}

/// The streams that have only one item, which changes nothing. That item needs no place in the order, and so does not
/// wait for other clients' appends to become durable.
fn streams_read_once(items: &[Item]) -> BTreeSet<StreamName> {
    let reads = items.iter().filter(|item| !item.op.is_change());
    let mut counts = BTreeMap::from_iter(reads.map(|item| (&item.name, 0usize)));
    for item in items {
        counts.get_mut(&item.name).into_iter().for_each(|count| *count += 1);
    }
    counts.into_iter().filter(|&(_, count)| count == 1).map(|(name, _)| name.clone()).collect()
}

/// Waits for the calls. Returns their outcomes in order, and the memory that accounts for their records.
pub async fn collect(
    parts: Vec<OutcomesFuture>,
    encoding: BatchEncoding,
    context: &RequestContext,
) -> (Vec<Outcome>, Vec<Arc<EvictableMemory>>) {
    // Only a read can still be refused for lack of memory: a change has happened by the time that
    // it is answered.
    let memory = Mutex::new(Vec::new());
    let charge = |read: &mut Outcome| {
        let Some(bytes) = read.as_mut().ok().and_then(|it| encoding.fit_read(it)) else { return };
        match context.try_read_ahead(bytes) {
            Some(charged) => memory.lock().push(charged),
            None => *read = Err(Refusal::Overloaded(Shortage::Memory)),
        }
    };
    let parts = join_all(parts.into_iter().map(|part| part.all(&charge))).await;
    let mut outcomes = Vec::with_capacity(parts.iter().map(ExactSizeIterator::len).sum());
    outcomes.extend(parts.into_iter().flatten().map(|(outcome, _)| outcome));
    (outcomes, std::mem::take(&mut memory.lock()))
}

/// Refuses the reads of a batch whose token has ended while they waited, since their records may be
/// newer than that. The changes have happened, so the client is still told of them.
pub fn withhold_records(outcomes: &mut [Outcome]) {
    let reads =
        outcomes.iter_mut().filter(|outcome| outcome.as_ref().is_ok_and(|it| it.chunk().is_some()));
    reads.for_each(|read| *read = Err(Refusal::Unavailable));
}
