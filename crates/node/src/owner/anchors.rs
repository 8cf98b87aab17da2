//! Asking for a review of a source's anchors, when they are what stands in a request's way.

use freshet_core::stream::fork::Fork;

use super::Owner;
use super::streams::Stream;

const SAMPLE: usize = 64;

impl Owner {
    /// One living fork is reason enough to stay. If this one is not, dropping its anchor leads here
    /// again.
    pub(super) fn review_first_anchor(&self, stream: &Stream) {
        if let Some((id, anchor)) = stream.head.anchors().next() {
            self.base.reviews.ask(anchor.review(&stream.name, id));
        }
    }

    /// A crash can leave an anchor that keeps no record, and so is found by no merge.
    pub(super) fn review_some_anchors(&self, stream: &Stream) {
        let (reviews, first) = (&self.base.reviews, self.base.host.random() as usize);
        if reviews.is_mostly_free() {
            let samples = Fork::MAX_PER_SOURCE.div_ceil(SAMPLE);
            let sample = stream.head.anchors().skip(first % samples * SAMPLE).take(SAMPLE);
            sample.for_each(|(id, anchor)| reviews.ask(anchor.review(&stream.name, id)));
        }
    }
}
