//! Cutting a stream's extents into portions, so that a compaction's memory does not grow with a stream's length.
//!
//! Nearly every stream is one portion. Of a longer one, each portion is trimmed and spilled by itself.

use std::collections::BTreeMap;

use freshet_core::NameHash;
use freshet_core::stream::StreamHead;

use crate::lsm::{Extent, RecordSource, ScannedStream};

/// Consecutive extents of one stream, with the stream's whole head.
pub(super) struct Portion {
    pub hash: NameHash,
    pub head: Box<StreamHead>,
    pub sources: Vec<RecordSource>,
    /// The stream objects that none of `sources` refers to any more.
    pub superseded: Vec<String>,
}

/// A stream whose extents are being added to a compaction's output.
pub(super) struct OpenStream {
    pub scanned: ScannedStream,
    /// The extents that are in no portion yet.
    pub sources: Vec<RecordSource>,
    /// The last extent of the portions that have been written. `None` until the head has been.
    pub previous: Option<Extent>,
    /// Whether the stream has more than one portion.
    pub is_split: bool,
    /// Whether it is a [kept stream](crate::lsm::Scan::next_kept), which has no head row.
    pub is_kept: bool,
}

impl OpenStream {
    pub fn new(scanned: ScannedStream) -> Self {
        Self { scanned, sources: Vec::new(), previous: None, is_split: false, is_kept: false }
    }

    pub fn kept(scanned: ScannedStream) -> Self {
        Self { is_kept: true, ..Self::new(scanned) }
    }

    /// Takes a portion of at least `size` extents, if as many are left behind it. It shares no object with
    /// those, so that it shows whether an object has been trimmed in part.
    pub fn split_off_portion(&mut self, size: usize) -> Option<Portion> {
        let max_end = self.sources.len().checked_sub(size).filter(|&end| end >= size)?;
        let objects = self
            .sources
            .iter()
            .zip(1..)
            .filter_map(|(it, end)| Some((it.extent.stream_object()?, end)));
        let object_ends = BTreeMap::<_, usize>::from_iter(objects);
        let mut end = size;
        for (at, source) in self.sources.iter().enumerate() {
            if at < end
                && let Some(object) = source.extent.stream_object()
            {
                end = end.max(object_ends[&object]);
            }
        }
        if end > max_end {
            return None;
        }
        self.is_split = true;
        let ScannedStream { hash, head, .. } = &self.scanned;
        let sources = self.sources.drain(..end).collect();
        Some(Portion { hash: *hash, head: head.clone(), sources, superseded: Vec::new() })
    }

    pub fn take_last_portion(&mut self) -> Portion {
        Portion {
            hash: self.scanned.hash,
            head: std::mem::take(&mut self.scanned.head),
            sources: std::mem::take(&mut self.sources),
            superseded: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::{NodeEpoch, ObjectId, StreamName};

    use super::*;

    /// The length of the first portion of at least two extents, of a stream whose extents are in these objects.
    fn first_portion(serials: &[u64]) -> Option<usize> {
        let name = StreamName::new("long").unwrap();
        let (head, whole_head) = Default::default();
        let scanned = ScannedStream { name, hash: NameHash(1), head, whole_head };
        let source = |&serial| {
            let object = Some(ObjectId { node: NodeEpoch(1), serial });
            let (records, latest, block, within) = Default::default();
            RecordSource {
                extent: Extent { records, latest, object, pack: None, block, within },
                block: None,
            }
        };
        let mut stream = OpenStream::new(scanned);
        stream.sources.extend(serials.iter().map(source));
        Some(stream.split_off_portion(2)?.sources.len())
    }

    #[test]
    fn a_portion_shares_no_object_with_the_extents_behind_it() {
        assert_eq!(first_portion(&[1, 2, 3]), None);
        assert_eq!(first_portion(&[1, 2, 3, 4]), Some(2));
        assert_eq!(first_portion(&[1, 2, 2, 3, 4]), Some(3));
        assert_eq!(first_portion(&[1, 2, 3, 1, 3, 4, 5]), Some(5));
        assert_eq!(first_portion(&[1, 2, 3, 4, 1]), None);
    }
}
