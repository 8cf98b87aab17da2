//! A checkpoint: a batch range of one node's log, sorted into one new run for each shard.
//!
//! It is made from log entries and nothing else, by the node itself or by whoever seals it.
//!
//! An ordinary checkpoint is one object. One request to a store has little bandwidth, though, so a
//! large checkpoint is uploaded in parallel parts: its tables are spread over several objects, and
//! its large streams go straight into stream objects, where compaction leaves them.

mod shard_table;

use std::borrow::Borrow;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::Shard;
use freshet_core::stream::Entry;
use freshet_core::{BatchNo, HashSeed, LogicalTime, StreamName};
use freshet_host::ThreadPool;
use futures::future::join_all;

use self::shard_table::CheckpointTable;
use crate::lsm::{RunLabel, Table, TableSizes, WrittenTable};
use crate::{ObjectIdLease, RetryingStore, StorePriority, keys};

#[derive(Debug, thiserror::Error)]
#[error("the log has an entry for {0}, whose shard the database does not give to that node")]
pub struct ForeignEntry(pub StreamName);

pub struct Checkpoint<'a> {
    pub seed: HashSeed,
    pub sizes: TableSizes,
    /// A stream with fewer bytes of records than this gets no stream object.
    pub stream_object_bytes: usize,
    /// The node's shards, in order.
    pub shards: &'a [Shard],
    /// The first batch that is not included.
    pub end: BatchNo,
}

impl Checkpoint<'_> {
    /// Sorts, compresses and uploads `batches`, which are in the order of the log.
    pub async fn write(
        &self,
        bucket: &RetryingStore,
        lease: &Arc<ObjectIdLease>,
        batches: &[impl Borrow<Vec<Entry>>],
    ) -> Result<Vec<WrittenTable>, ForeignEntry> {
        self.write_as(StorePriority::Checkpoint, bucket, lease, batches).await
    }

    /// The same with uploads of another class, for a checkpoint that clients are waiting for.
    pub async fn write_as(
        &self,
        priority: StorePriority,
        bucket: &RetryingStore,
        lease: &Arc<ObjectIdLease>,
        batches: &[impl Borrow<Vec<Entry>>],
    ) -> Result<Vec<WrittenTable>, ForeignEntry> {
        let mut by_shard = vec![Vec::new(); self.shards.len()];
        let mut record_bytes = 0;
        for entry in batches.iter().flat_map(Borrow::borrow) {
            let hash = self.seed.hash(&entry.name);
            let at = self.shards.partition_point(|shard| shard.range.last < hash);
            if !self.shards.get(at).is_some_and(|shard| shard.range.contains(hash)) {
                return Err(ForeignEntry(entry.name.clone()));
            }
            by_shard[at].push((hash, entry));
            record_bytes += entry.change.records().map_or(0, |span| span.bytes());
        }

        // The tables are uploaded after the stream objects that they refer to. That second round
        // trip is not worth it for an ordinary checkpoint, which a failover may be waiting for.
        let is_large = record_bytes > self.sizes.object_bytes;
        let large_stream_bytes =
            is_large.then(|| self.stream_object_bytes.max(self.sizes.checkpoint_object_bytes()));
        let bucket = bucket.with_priority(priority);
        let upload = |tables| {
            let upload = upload_together(bucket.clone(), lease.clone(), tables);
            bucket.host().spawn(ThreadPool::Compute, upload)
        };
        let mut uploads = Vec::new();
        let mut together = Vec::new();
        for (shard, entries) in self.shards.iter().zip(by_shard).filter(|(_, e)| !e.is_empty()) {
            let rank = LogicalTime { epoch: shard.epoch, batch: self.end };
            let mut table = CheckpointTable::new(&bucket, lease, self.sizes, shard.range, rank);
            table.add_entries(entries, large_stream_bytes);
            together.push(table);
            let bytes: usize = together.iter().map(CheckpointTable::bytes).sum();
            if bytes >= self.sizes.part_bytes() {
                uploads.push(upload(std::mem::take(&mut together)));
            }
        }
        if !together.is_empty() {
            uploads.push(upload(together));
        }
        Ok(join_all(uploads).await.into_iter().flatten().collect())
    }
}

/// Finishes the tables, and uploads them as one object.
async fn upload_together(
    bucket: RetryingStore,
    lease: Arc<ObjectIdLease>,
    open_tables: Vec<CheckpointTable>,
) -> Vec<WrittenTable> {
    let mut object = Vec::new();
    let mut tables = Vec::new();
    for open_table in open_tables {
        let (bytes, table, index) = open_table.finish().await;
        tables.push((Table { offset: object.len() as u64, ..table }, index));
        object.extend(bytes);
    }
    let shards = tables.iter().map(|(table, _)| (table.hashes, table.rank.epoch)).collect();
    let (last, _) = tables.last_mut().expect("no object is uploaded without a table");
    RunLabel { wal_end: lease.wal_end(), shards }.write(&mut object, &mut last.index);
    let object = Bytes::from(object.into_boxed_slice());
    let id = bucket.upload(&lease, keys::run_object, slice::from_ref(&object)).await;
    let written = tables.into_iter().map(|(table, index)| WrittenTable {
        table: Table { object: id, in_checkpoint: true, ..table },
        index: Arc::new(index),
        object: object.clone(),
    });
    written.collect()
}
