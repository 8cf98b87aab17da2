//! Stream objects: record blocks of one stream, with no directory. Tables hold their extents.

use std::sync::Arc;

use freshet_core::{NameHash, ObjectId, StreamId};
use freshet_host::Event;

use super::{Extent, RecordBlocks};
use crate::{ObjectIdLease, RetryingStore, keys};

/// Writes the objects of one stream.
pub(crate) struct StreamObjectWriter {
    pub bucket: RetryingStore,
    pub lease: Arc<ObjectIdLease>,
    pub hash: NameHash,
    pub stream: StreamId,
}

impl StreamObjectWriter {
    pub fn key(&self, object: ObjectId) -> String {
        keys::stream_object(self.hash, self.stream, object)
    }

    /// Uploads the blocks as one object. Returns its key, and the extents of its records.
    pub async fn upload(&self, blocks: RecordBlocks) -> (String, Vec<Extent>) {
        let (bytes, mut extents) = blocks.finish();
        let body = [bytes.into_boxed_slice().into()];
        let object = self.bucket.upload(&self.lease, |object| self.key(object), &body).await;
        self.bucket.host().note(Event::StreamObjectWritten);
        extents.iter_mut().for_each(|extent| extent.object = Some(object));
        (self.key(object), extents)
    }
}
