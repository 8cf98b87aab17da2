//! What this node has just written, as it is stored, for the compactions and readers that want it next.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use freshet_core::ObjectId;

#[derive(Default)]
pub(super) struct RecentWrites {
    /// The end of each object, and where in it that begins.
    objects: BTreeMap<ObjectId, (u64, Bytes)>,
    bytes: usize,
}

impl RecentWrites {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Lets go of the oldest, to stay within `limit`.
    pub fn insert(&mut self, object: ObjectId, origin: u64, bytes: &Bytes, limit: usize) {
        if bytes.len() <= limit / 4
            && self.objects.insert(object, (origin, bytes.clone())).is_none()
        {
            self.bytes += bytes.len();
        }
        while self.bytes > limit {
            self.bytes -= self.objects.pop_first().map_or(0, |(_, (_, oldest))| oldest.len());
        }
    }

    pub fn remove(&mut self, object: ObjectId) {
        self.bytes -= self.objects.remove(&object).map_or(0, |(_, bytes)| bytes.len());
    }

    pub fn get(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        let (origin, bytes) = self.objects.get(&object)?;
        let (start, end) = (range.start.checked_sub(*origin)?, range.end.checked_sub(*origin)?);
        Some(bytes.slice_ref(bytes.get(start as usize..end as usize)?))
    }
}
