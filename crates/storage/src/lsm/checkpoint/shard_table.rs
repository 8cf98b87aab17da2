//! One shard's table in a checkpoint, from its log entries until its stream objects are uploaded.

use std::sync::Arc;

use freshet_core::stream::{Change, Entry, StreamHead};
use freshet_core::{HashRange, LogicalTime, NameHash, Span, Timestamp};
use freshet_host::{Task, ThreadPool};
use futures::future::join_all;

use crate::lsm::{
    EpochStarts, Extent, Index, RecordBlocks, StreamObjectWriter, StreamRef, Table, TableSizes,
    TableWriter,
};
use crate::{ObjectIdLease, RetryingStore};

/// A log entry, and the hash of its stream's name.
type HashedEntry<'a> = (NameHash, &'a Entry);

pub(super) struct CheckpointTable {
    bucket: RetryingStore,
    lease: Arc<ObjectIdLease>,
    sizes: TableSizes,
    range: HashRange,
    rank: LogicalTime,
    now: Timestamp,
    writer: TableWriter,
    /// Whether any entry deletes or trims records.
    obsoletes: bool,
    epoch_starts: EpochStarts,
    large_streams: Vec<LargeStreamRow>,
}

/// The row of a stream whose records are on their way into stream objects.
struct LargeStreamRow {
    row: usize,
    /// In the order of the records. Each gives the extents of one object.
    uploads: Vec<Task<Vec<Extent>>>,
}

impl CheckpointTable {
    pub fn new(
        bucket: &RetryingStore,
        lease: &Arc<ObjectIdLease>,
        sizes: TableSizes,
        range: HashRange,
        rank: LogicalTime,
    ) -> Self {
        Self {
            bucket: bucket.clone(),
            lease: lease.clone(),
            sizes,
            range,
            rank,
            now: bucket.host().wall(),
            writer: TableWriter::new(sizes),
            obsoletes: false,
            epoch_starts: EpochStarts::default(),
            large_streams: Vec::new(),
        }
    }

    /// The size of the records in the table itself.
    pub fn bytes(&self) -> usize {
        self.writer.records.bytes()
    }

    /// Adds all of the shard's entries, which are in the order of the log. Starts uploading the
    /// streams that have `large_stream_bytes` of records or more.
    pub fn add_entries(
        &mut self,
        mut entries: Vec<HashedEntry>,
        large_stream_bytes: Option<usize>,
    ) {
        self.obsoletes = entries.iter().any(|(_, entry)| entry.change.obsoletes());
        if let Some(start) = entries.iter().filter_map(|(_, it)| it.change.reported_at()).min() {
            self.epoch_starts.note(self.rank.epoch, start);
        }
        // Gathering by hash first means that names, which are far away in memory, are compared
        // once for each stream and not for each entry.
        entries.sort_by_key(|(hash, _)| *hash);
        let mut streams = Vec::new();
        for alike in entries.chunk_by_mut(|a, b| a.0 == b.0) {
            alike.sort_by_key(|(_, entry)| &entry.name);
            streams.extend(alike.chunk_by(|a, b| a.1.name == b.1.name));
        }
        streams.sort_by_cached_key(|entries| entries[0].1.name.as_str());
        for entries in streams {
            let fresh_start = entries.iter().rposition(|(_, entry)| entry.change.is_fresh_start());
            self.add_stream(&entries[fresh_start.unwrap_or(0)..], large_stream_bytes);
        }
    }

    fn add_stream(&mut self, entries: &[HashedEntry], large_stream_bytes: Option<usize>) {
        let mut head = StreamHead::default();
        let mut producers = Vec::new();
        for (_, entry) in entries {
            head.apply(entry);
            producers.extend(entry.change.producer_row());
        }
        let (hash, first) = entries[0];
        let stream = StreamRef { name: &first.name, hash, id: head.id };

        let spans = entries.iter().filter_map(|(_, entry)| entry.change.records());
        let skips = entries.iter().any(|(_, entry)| matches!(entry.change, Change::Skip { .. }));
        if !skips && large_stream_bytes.is_some_and(|least| bytes_of(spans.clone()) >= least) {
            let row = self.writer.end_stream(stream.name.as_str(), hash, &head);
            let parts = split_evenly(spans.cloned().collect(), self.sizes.part_bytes());
            let uploads = parts.into_iter().map(|part| self.start_upload(stream, part)).collect();
            self.large_streams.push(LargeStreamRow { row, uploads });
        } else {
            for (_, Entry { change, .. }) in entries {
                if let Some(span) = change.records() {
                    self.writer.records.add_span(span);
                } else if let Change::Skip { numbers, at } = change {
                    self.writer.records.refer(Extent::lost(numbers.clone(), *at));
                }
            }
            self.writer.end_stream(stream.name.as_str(), hash, &head);
        }

        // The sort is stable, so each producer's states stay in the order of the log.
        producers.sort_by_key(|(id, _)| *id);
        let mut producers = producers.into_iter().peekable();
        while let Some((id, mut sum)) = producers.next() {
            while let Some((_, newer)) = producers.next_if(|(next, _)| *next == id) {
                sum.absorb(newer);
            }
            self.writer.add_producer(stream, id, &sum);
        }
    }

    /// Compresses and uploads one stream object, in a task of its own.
    fn start_upload(&self, stream: StreamRef, spans: Vec<Span>) -> Task<Vec<Extent>> {
        let objects = StreamObjectWriter {
            bucket: self.bucket.clone(),
            lease: self.lease.clone(),
            hash: stream.hash,
            stream: stream.id,
        };
        let mut blocks = RecordBlocks::new(self.sizes.stream_block_bytes);
        let upload = async move {
            let bytes = bytes_of(&spans);
            blocks.reserve(bytes + bytes / 16);
            spans.iter().for_each(|span| blocks.add_span(span));
            objects.upload(blocks).await.1
        };
        self.bucket.host().spawn(ThreadPool::Compute, upload)
    }

    /// Waits for the stream objects. Returns what [`TableWriter::finish`] does.
    pub async fn finish(mut self) -> (Vec<u8>, Table, Index) {
        for LargeStreamRow { row, uploads } in self.large_streams {
            self.writer.place(row, join_all(uploads).await.concat());
        }
        let (bytes, mut table, index) = self.writer.finish(self.range, self.rank, self.now);
        table.changes.epoch_starts = self.epoch_starts;
        (bytes, Table { obsoletes: self.obsoletes.then_some(self.now), ..table }, index)
    }
}

fn bytes_of<'a>(spans: impl IntoIterator<Item = &'a Span>) -> usize {
    spans.into_iter().map(Span::bytes).sum()
}

/// Cuts spans into parts of about equal size, up to about `most_bytes`. Filling each in turn would
/// leave a last part so small that a compaction would have to join it to others.
fn split_evenly(spans: Vec<Span>, most_bytes: usize) -> Vec<Vec<Span>> {
    let total = bytes_of(&spans);
    let mut parts = vec![Vec::new(); total.div_ceil(most_bytes)];
    let part_bytes = total.div_ceil(parts.len());
    let mut offset = 0;
    for span in spans {
        let middle = offset + span.bytes() / 2;
        offset += span.bytes();
        parts[middle / part_bytes].push(span);
    }
    parts.retain(|part| !part.is_empty());
    parts
}
