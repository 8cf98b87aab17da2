//! A checkpoint: a batch range of one node's log, sorted into one new run for each shard, in one
//! object.
//!
//! It is made from log entries and nothing else, by the node itself or by whoever seals it.

use std::borrow::Borrow;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::Shard;
use freshet_core::stream::{Entry, StreamHead};
use freshet_core::{BatchNo, HashSeed, LogicalTime, NameHash, StreamName};

use crate::lsm::{Piece, StreamRef, Table, TableSizes, TableWriter, WrittenTable};
use crate::{ObjectIdLease, RetryingStore, StorePriority, keys};

#[derive(Debug, thiserror::Error)]
#[error("the log has an entry for {0}, whose shard the database does not give to that node")]
pub struct ForeignEntry(pub StreamName);

pub struct Checkpoint<'a> {
    pub seed: HashSeed,
    pub sizes: TableSizes,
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
        lease: &ObjectIdLease,
        batches: &[impl Borrow<Vec<Entry>>],
    ) -> Result<Vec<WrittenTable>, ForeignEntry> {
        let mut by_shard = vec![Vec::new(); self.shards.len()];
        for entry in batches.iter().flat_map(Borrow::borrow) {
            let hash = self.seed.hash(&entry.name);
            let at = self.shards.partition_point(|shard| shard.range.last < hash);
            if !self.shards.get(at).is_some_and(|shard| shard.range.contains(hash)) {
                return Err(ForeignEntry(entry.name.clone()));
            }
            by_shard[at].push((hash, entry));
        }

        let (mut object, mut tables, now) = (Vec::new(), Vec::new(), bucket.host().wall());
        for (shard, entries) in self.shards.iter().zip(by_shard).filter(|(_, e)| !e.is_empty()) {
            let obsoletes =
                entries.iter().any(|(_, entry)| entry.change.obsoletes()).then_some(now);
            let rank = LogicalTime { epoch: shard.epoch, batch: self.end };
            let (bytes, table, index) = self.sort(entries).finish(shard.range, rank, now);
            tables.push((Table { offset: object.len() as u64, obsoletes, ..table }, index));
            object.extend(bytes);
        }
        if tables.is_empty() {
            return Ok(Vec::new());
        }

        let object = Bytes::from(object.into_boxed_slice());
        let bucket = bucket.with_priority(StorePriority::Checkpoint);
        let id = bucket.upload(lease, keys::run_object, slice::from_ref(&object)).await;
        let written = tables.into_iter().map(|(table, index)| WrittenTable {
            table: Table { object: id, in_checkpoint: true, ..table },
            index: Arc::new(index),
            object: object.clone(),
        });
        Ok(written.collect())
    }

    fn sort(&self, mut entries: Vec<(NameHash, &Entry)>) -> TableWriter {
        // Gathering by hash first means that names, which are far away in memory, are compared
        // once for each stream and not for each entry.
        entries.sort_by_key(|(hash, _)| *hash);
        let mut streams = Vec::new();
        for alike in entries.chunk_by_mut(|a, b| a.0 == b.0) {
            alike.sort_by_key(|(_, entry)| &entry.name);
            streams.extend(alike.chunk_by(|a, b| a.1.name == b.1.name));
        }
        streams.sort_by_cached_key(|entries| entries[0].1.name.as_str());

        let (mut writer, mut scratch) = (TableWriter::new(self.sizes), Vec::new());
        for entries in streams {
            let fresh_start = entries.iter().rposition(|(_, entry)| entry.change.is_fresh_start());
            let (mut head, mut producers) = (StreamHead::default(), Vec::new());
            for (_, entry) in &entries[fresh_start.unwrap_or(0)..] {
                head.apply(entry);
                producers.extend(entry.change.producer_row());
                if let Some(span) = entry.change.records() {
                    writer.records.add(Piece::of_span(span, &mut scratch));
                }
            }
            let (hash, entry) = entries[0];
            writer.end_stream(entry.name.as_str(), hash, &head);

            // The sort is stable, so each producer's states stay in the order of the log.
            producers.sort_by_key(|(id, _)| *id);
            let (stream, mut producers) = (
                StreamRef { name: &entry.name, hash, id: head.id },
                producers.into_iter().peekable(),
            );
            while let Some((id, mut sum)) = producers.next() {
                while let Some((_, newer)) = producers.next_if(|(next, _)| *next == id) {
                    sum.absorb(newer);
                }
                writer.add_producer(stream, id, &sum);
            }
        }
        writer
    }
}
