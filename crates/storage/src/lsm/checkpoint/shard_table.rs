//! One shard's table in a checkpoint, from its log entries until its stream objects are uploaded.

use std::hint::black_box;
use std::sync::Arc;

use freshet_core::stream::{Change, StreamHead};
use freshet_core::{HashRange, LogicalTime, Span, Timestamp};
use freshet_host::{Task, ThreadPool};
use futures::future::join_all;

use super::input::LoggedEntry;
use super::sort::sort_by_name;
use crate::lsm::{
    EpochStarts, Extent, Index, RecordBlocks, StreamObjectWriter, StreamRef, Table, TableSizes,
    TableWriter, WholeHead,
};
use crate::{ObjectIdLease, RetryingStore};

/// The number of entries whose records are brought into the processor's cache at a time.
const TOUCHED_AHEAD: usize = 64;
/// About what a stream adds to a table beside its records.
const STORED_ROW_BYTES: usize = 64;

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
    pub fn record_bytes(&self) -> usize {
        self.writer.records.bytes()
    }

    /// Adds all of the shard's entries, which are in the order of the log. Starts uploading the
    /// streams that have `large_stream_bytes` of records or more.
    pub fn add_entries(&mut self, entries: Vec<LoggedEntry>, large_stream_bytes: Option<usize>) {
        let changes = || entries.iter().map(|it| &it.entry.change);
        self.obsoletes = changes().any(Change::obsoletes);
        if let Some(start) = changes().filter_map(Change::followed_at).min() {
            self.epoch_starts.note(self.rank.epoch, start);
        }
        let (order, ends) = sort_by_name(entries.len(), |at| entries[at].entry.name.as_str());
        let sorted = Vec::from_iter(order.into_iter().map(|at| entries[at as usize]));
        let bytes = bytes_of(changes().filter_map(Change::records)).min(self.sizes.object_bytes);
        self.writer.reserve(ends.len(), bytes + ends.len() * STORED_ROW_BYTES);
        let (mut start, mut touched) = (0, 0);
        for end in ends.into_iter().map(|end| end as usize) {
            if end > touched {
                touched = sorted.len().min(start + TOUCHED_AHEAD);
                black_box(sorted[start..touched].iter().fold(0, |sum, it| sum ^ it.touch()));
            }
            let own = &sorted[std::mem::replace(&mut start, end)..end];
            let fresh_start = own.iter().rposition(|it| it.entry.change.is_fresh_start());
            self.add_stream(&own[fresh_start.unwrap_or(0)..], large_stream_bytes);
        }
    }

    fn add_stream(&mut self, entries: &[LoggedEntry], large_stream_bytes: Option<usize>) {
        let mut head = StreamHead::default();
        let mut producers = Vec::new();
        for LoggedEntry { entry, .. } in entries {
            head.apply(entry);
            producers.extend(entry.change.producer_rows());
        }
        let LoggedEntry { hash, entry: first, .. } = entries[0];
        let stream = StreamRef { name: &first.name, hash, id: head.id };

        let changes = entries.iter().map(|it| &it.entry.change);
        let spans = changes.clone().filter_map(Change::records);
        let is_large = large_stream_bytes.is_some_and(|least| bytes_of(spans.clone()) >= least)
            && !changes.clone().any(|change| matches!(change, Change::Skip { .. }));
        for change in changes.filter(|_| !is_large) {
            if let Some(span) = change.records() {
                self.writer.records.add_span(span);
            } else if let Change::Skip { numbers, at } = change {
                self.writer.records.refer(Extent::lost(numbers.clone(), *at));
            }
        }
        let row = self.writer.end_stream(stream.name.as_str(), hash, &head);
        if !head.is_fresh_start() {
            self.add_whole_head(row, entries);
        }
        if is_large {
            let parts = split_evenly(spans.cloned().collect(), self.sizes.part_bytes());
            let uploads = parts.into_iter().map(|part| self.start_upload(stream, part)).collect();
            self.large_streams.push(LargeStreamRow { row, uploads });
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

    /// Gives the row the stream's whole head after all of its `entries`, if any of them has a note.
    fn add_whole_head(&mut self, row: usize, entries: &[LoggedEntry]) {
        let mut newest_first = entries.iter().enumerate().rev();
        let Some((at, note)) = newest_first.find_map(|(at, it)| Some((at, it.whole_head()?)))
        else {
            return;
        };
        let later = &entries[at + 1..];
        if later.is_empty() {
            return self.writer.add_whole_head(row, &note);
        }
        let mut head = note.decode(entries[at].entry.stream).expect("this process made the note");
        later.iter().for_each(|it| head.apply(it.entry));
        WholeHead::of(&head).iter().for_each(|whole| self.writer.add_whole_head(row, whole));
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
            blocks.reserve(bytes + bytes / 16, 0);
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
