//! Asking for a review of a source's anchors, when they are what stands in a request's way.

use freshet_core::stream::fork::Fork;

use crate::owner::Owner;
use crate::owner::serve::stream::ResidentStream;

const SAMPLE: usize = 64;

impl Owner {
    /// One living fork is reason enough to stay. If this one is not, dropping its anchor leads here
    /// again.
    pub(crate) fn review_first_anchor(&self, stream: &ResidentStream) {
        if let Some((id, fork_ref)) = stream.head.fork_refs().next() {
            self.context.ref_checks.ask(fork_ref.ref_check(&stream.name, id));
        }
    }

    /// A crash can leave an anchor that keeps no record, and so is found by no merge.
    pub(crate) fn review_some_anchors(&self, stream: &ResidentStream) {
        let (ref_checks, first) = (&self.context.ref_checks, self.context.host.random() as usize);
        if ref_checks.is_mostly_free() {
            let samples = Fork::MAX_PER_SOURCE.div_ceil(SAMPLE);
            let sample = stream.head.fork_refs().skip(first % samples * SAMPLE).take(SAMPLE);
            sample.for_each(|(id, fork_ref)| ref_checks.ask(fork_ref.ref_check(&stream.name, id)));
        }
    }
}
