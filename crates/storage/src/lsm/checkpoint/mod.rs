//! A checkpoint: a batch range of one node's log, sorted into one new run for each shard.
//!
//! It needs log entries and nothing else, and is made by the node itself or by whoever seals it. The node itself
//! adds [whole heads](HeadNotes), which only spare lookups some work.
//!
//! An ordinary checkpoint is one object. One request to a store has little bandwidth, though, so a
//! large checkpoint is uploaded in parallel parts: its tables are spread over several objects, and
//! its large streams go straight into stream objects, where compaction leaves them.

mod input;
mod shard_table;
mod sort;

use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::Shard;
use freshet_core::{BatchNo, HashSeed, LogicalTime, Span, StreamName};
use freshet_host::ThreadPool;
use futures::future::join_all;

use self::input::EntryPlace;
pub use self::input::{HeadNotes, LogPart};
use self::shard_table::CheckpointTable;
use crate::lsm::{Index, RunLabel, Table, TableSizes, TableSource, WrittenTable};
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
    /// Sorts, compresses and uploads the entries in `parts`. Each shard's table is made in a task of its own.
    pub async fn write(
        &self,
        bucket: &RetryingStore,
        lease: &Arc<ObjectIdLease>,
        parts: Vec<impl LogPart>,
    ) -> Result<Vec<WrittenTable>, ForeignEntry> {
        self.write_as(StorePriority::Checkpoint, bucket, lease, parts).await
    }

    /// The same with uploads of another class, for a checkpoint that clients are waiting for.
    pub async fn write_as(
        &self,
        priority: StorePriority,
        bucket: &RetryingStore,
        lease: &Arc<ObjectIdLease>,
        parts: Vec<impl LogPart>,
    ) -> Result<Vec<WrittenTable>, ForeignEntry> {
        let mut by_shard = Vec::from_iter(self.shards.iter().map(|_| Vec::new()));
        for place in EntryPlace::all(&parts, self.seed) {
            let at = self.shards.partition_point(|shard| shard.range.last < place.hash);
            if !self.shards.get(at).is_some_and(|shard| shard.range.contains(place.hash)) {
                return Err(ForeignEntry(place.find(&parts).entry.name.clone()));
            }
            by_shard[at].push(place);
        }
        let entries = parts.iter().flat_map(LogPart::entries);
        let record_bytes: usize =
            entries.filter_map(|it| it.change.records()).map(Span::bytes).sum();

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
        let parts = Arc::new(parts);
        let build = |(shard, places): (&Shard, Vec<EntryPlace>)| {
            let rank = LogicalTime { epoch: shard.epoch, batch: self.end };
            let mut table = CheckpointTable::new(&bucket, lease, self.sizes, shard.range, rank);
            let parts = parts.clone();
            bucket.host().spawn(ThreadPool::Compute, async move {
                let entries = Vec::from_iter(places.into_iter().map(|place| place.find(&parts)));
                table.add_entries(entries, large_stream_bytes);
                (table.record_bytes(), table.finish().await)
            })
        };
        let with_entries = self.shards.iter().zip(by_shard).filter(|(_, it)| !it.is_empty());
        let mut uploads = Vec::new();
        let (mut together, mut bytes) = (Vec::new(), 0);
        for table in Vec::from_iter(with_entries.map(build)) {
            let (record_bytes, finished) = table.await;
            together.push(finished);
            bytes += record_bytes;
            if bytes >= self.sizes.part_bytes() {
                uploads.push(upload(std::mem::take(&mut together)));
                bytes = 0;
            }
        }
        if !together.is_empty() {
            uploads.push(upload(together));
        }
        Ok(join_all(uploads).await.into_iter().flatten().collect())
    }
}

/// Uploads the tables as one object.
async fn upload_together(
    bucket: RetryingStore,
    lease: Arc<ObjectIdLease>,
    finished: Vec<(Vec<u8>, Table, Index)>,
) -> Vec<WrittenTable> {
    let table_bytes: usize = finished.iter().map(|(bytes, ..)| bytes.len()).sum();
    let mut object = Vec::with_capacity(table_bytes + RunLabel::most_bytes(finished.len()));
    let mut tables = Vec::new();
    for (bytes, table, index) in finished {
        tables.push((Table { offset: object.len() as u64, ..table }, index));
        object.extend(bytes);
    }
    let shards = tables.iter().map(|(table, _)| (table.hashes, table.rank.epoch)).collect();
    let (last, _) = tables.last_mut().expect("no object is uploaded without a table");
    RunLabel { wal_end: lease.wal_end(), shards }.write(&mut object, &mut last.index);
    let object = Bytes::from(object.into_boxed_slice());
    let id = bucket.upload(&lease, keys::run_object, slice::from_ref(&object)).await;
    let written = tables.into_iter().map(|(table, index)| WrittenTable {
        table: Table { object: id, source: TableSource::Checkpoint, ..table },
        index: Arc::new(index),
        object: object.clone(),
    });
    written.collect()
}
