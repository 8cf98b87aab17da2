//! Renews subscriptions on behalf of stalled readers, so that their streams do not expire.
//!
//! A stream's TTL does not run while its owner knows of a reader. After a handoff or a broken link,
//! a reader subscribes again when it next asks for records. But one that is stalled by its client
//! does not ask, and the stream could expire under it. That holds for a stream without a TTL too, since it may
//! get one at any time, and such a reader would not find out.

use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::stream::{Refusal, Start};
use freshet_membership::timing::relay::RESUBSCRIBE_PAUSE;
use futures::{StreamExt, stream};

use super::subscriptions::{InterruptedReader, Subscriptions};
use super::tail::Tail;

const PARALLEL_CALLS: usize = 256;

/// Starts a task for the readers that have been interrupted since the last call. It ends once each
/// of them has been resubscribed, has read again by itself, or has left.
pub(crate) fn resubscribe_interrupted_readers(subscriptions: &Arc<Subscriptions>) {
    let readers = subscriptions.take_interrupted();
    if !readers.is_empty() {
        subscriptions.context.host.detach(resubscribe_all(subscriptions.clone(), readers));
    }
}

async fn resubscribe_all(subscriptions: Arc<Subscriptions>, mut readers: Vec<InterruptedReader>) {
    while !readers.is_empty() {
        subscriptions.context.host.sleep(RESUBSCRIBE_PAUSE).await;
        let attempts = stream::iter(readers).map(|it| resubscribe(subscriptions.clone(), it));
        let failed = attempts.buffer_unordered(PARALLEL_CALLS).filter_map(std::future::ready);
        readers = failed.collect().await;
    }
}

/// Subscribes by making one read with a temporary tail. The subscription outlasts that tail, because
/// the stalled reader still shares it. Returns the reader if it needs another attempt.
async fn resubscribe(
    subscriptions: Arc<Subscriptions>,
    reader: InterruptedReader,
) -> Option<InterruptedReader> {
    if !reader.buffer.upgrade()?.has_gap() {
        return None;
    }
    let name = reader.name.clone();
    let mut tail = Tail::new(subscriptions.clone(), Tenant::DEFAULT.into(), name, Start::Last(0));
    let outcome = tail.next().await;
    let is_transient = matches!(outcome, Err(Refusal::Unavailable | Refusal::Overloaded(_)));
    (is_transient && !subscriptions.calls.is_shut_down()).then_some(reader)
}
