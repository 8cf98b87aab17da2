//! A checkpoint that is read from memory before it is uploaded, so that a failover need not wait for the store.

use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::NodeEpoch;
use freshet_core::stream::Entry;
use futures::future::join_all;

use crate::lsm::checkpoint::{Checkpoint, ForeignEntry};
use crate::lsm::{Table, WrittenTable};
use crate::store::retrying::HeldObject;
use crate::{ObjectIdAllocator, ObjectIdLease, RetryingStore, keys};

/// Its tables can be read for as long as it lives. Their objects have IDs that no bucket will ever have.
pub struct HeldCheckpoint {
    tables: Vec<WrittenTable>,
    _objects: Vec<HeldObject>,
}

impl HeldCheckpoint {
    /// Sorts and compresses `batches`, which are of the WAL of `writer`.
    pub async fn build(
        checkpoint: Checkpoint<'_>,
        bucket: &RetryingStore,
        writer: NodeEpoch,
        batches: Vec<Vec<Entry>>,
    ) -> Result<Self, ForeignEntry> {
        // A table would name its stream objects by their IDs, which change at the upload.
        let checkpoint = Checkpoint { stream_object_bytes: usize::MAX, ..checkpoint };
        let lease = ObjectIdAllocator::on_behalf_of(writer, bucket.host().random()).lease();
        let tables = checkpoint.write(&bucket.without_uploads(), &lease, batches).await?;
        let hold = |tables: &[WrittenTable]| {
            bucket.held.hold(tables[0].table.object_key(), tables[0].object.clone())
        };
        Ok(Self { _objects: by_object(&tables).map(hold).collect(), tables })
    }

    pub fn tables(&self) -> &[WrittenTable] {
        &self.tables
    }

    /// Uploads it under new IDs. Returns its [tables](Self::tables) with those, in the same order.
    pub async fn upload(&self, bucket: &RetryingStore, lease: &ObjectIdLease) -> Vec<WrittenTable> {
        let upload = async |tables: &[WrittenTable]| {
            let body: &Bytes = &tables[0].object;
            let object = bucket.upload(lease, keys::run_object, slice::from_ref(body)).await;
            Vec::from_iter(tables.iter().map(|held| WrittenTable {
                table: Table { object, ..held.table.clone() },
                index: Arc::clone(&held.index),
                object: body.clone(),
            }))
        };
        let uploads = Vec::from_iter(by_object(&self.tables).map(upload));
        join_all(uploads).await.into_iter().flatten().collect()
    }
}

fn by_object(tables: &[WrittenTable]) -> impl Iterator<Item = &[WrittenTable]> {
    tables.chunk_by(|a, b| a.table.object == b.table.object)
}
