//! Queues checks of a stream's fork references, when those references keep a request from
//! succeeding or a deleted stream from going away.

use freshet_core::stream::fork::{Fork, original_of};
use freshet_membership::context::NodeContext;

use super::stream::ResidentStream;

/// The number of references that one refused fork has checked.
const SAMPLE_SIZE: usize = 64;

/// Queues a check of whether the stream's first fork still exists. One live fork is enough to keep
/// the stream's records, so one check will do: if that fork is gone, removing its reference calls
/// this again for the next.
///
/// A restore's reference is left to compaction, since a check would abort the import that is about to follow it.
pub(super) fn check_first_fork_ref(context: &NodeContext, stream: &ResidentStream) {
    if let Some((id, fork_ref)) = stream.head.fork_refs().next()
        && original_of(id).is_none()
    {
        context.ref_checks.push(fork_ref.ref_check(&stream.name, id));
    }
}

/// Queues checks of a random sample of the references of a stream that has too many. A crash can
/// leave a stale reference that keeps no record alive, and compaction never checks one of those.
pub(super) fn check_sample_of_fork_refs(context: &NodeContext, stream: &ResidentStream) {
    let sample = context.host.random() as usize % Fork::MAX_PER_SOURCE.div_ceil(SAMPLE_SIZE);
    if context.ref_checks.is_mostly_free() {
        for (id, fork_ref) in stream.head.fork_refs().skip(sample * SAMPLE_SIZE).take(SAMPLE_SIZE) {
            context.ref_checks.push(fork_ref.ref_check(&stream.name, id));
        }
    }
}
