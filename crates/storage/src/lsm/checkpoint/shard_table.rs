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
    EpochStarts, Extent, Index, ProducerSums, RecordBlocks, StreamObjectWriter, StreamRef, Table,
    TableSizes, TableWriter, WholeHead,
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
    /// Since when the records that any entry deletes or trims have been of no use.
    obsoletes: Option<Timestamp>,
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
            obsoletes: None,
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
        // A kept stream has used up much of the time within which its records must go.
        let since = |change: &Change| match *change {
            Change::Keep { released: Some(time), .. } => time.min(self.now),
            _ => self.now,
        };
        self.obsoletes = changes().filter(|it| it.obsoletes()).map(since).min();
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
            self.add_name(own, large_stream_bytes);
        }
    }

    fn add_name(&mut self, all: &[LoggedEntry], large_stream_bytes: Option<usize>) {
        let fresh_start = all.iter().rposition(|it| it.entry.change.is_fresh_start());
        let latest = &all[fresh_start.unwrap_or(0)..];
        let mut head = StreamHead::default();
        latest.iter().for_each(|it| head.apply(it.entry));
        let LoggedEntry { hash, entry: first, .. } = latest[0];
        let name = &first.name;

        // The earlier entries may be of a stream that is kept, or has come back.
        let entries = if head.undo.is_some() { all } else { latest };
        let stored = entries
            .iter()
            .map(|it| it.entry)
            .filter(|it| head.undo.is_none() || head.stores(it.stream));
        let is_kept = |id| head.kept_stream(id).is_some();
        let own = stored.clone().filter(|it| !is_kept(it.stream)).map(|it| &it.change);
        let uploads =
            self.add_records(StreamRef { name, hash, id: head.id }, own, large_stream_bytes);
        let row = self.writer.end_stream(name.as_str(), hash, &head);
        self.large_streams.extend(uploads.map(|uploads| LargeStreamRow { row, uploads }));
        if !head.is_fresh_start() {
            self.add_whole_head(row, latest);
        }

        let mut kept = Vec::from_iter(head.kept_streams().iter().map(|it| it.id));
        kept.sort();
        for id in kept {
            let changes = stored.clone().filter(|it| it.stream == id).map(|it| &it.change);
            if changes.clone().any(|it| it.records().is_some() || matches!(it, Change::Skip { .. }))
            {
                let uploads =
                    self.add_records(StreamRef { name, hash, id }, changes, large_stream_bytes);
                let row = self.writer.end_kept_extents(name.as_str(), id, None);
                self.large_streams.extend(uploads.map(|uploads| LargeStreamRow { row, uploads }));
            }
        }

        let mut producers = Vec::new();
        for entry in stored {
            producers
                .extend(entry.change.producer_rows().map(|(id, state)| (id, entry.stream, state)));
        }
        // The sort is stable, so each producer's states stay in the order of the log.
        producers.sort_by_key(|(id, ..)| *id);
        let (mut producers, mut sums) = (producers.into_iter().peekable(), ProducerSums::default());
        while let Some((id, stream, state)) = producers.next() {
            sums.add(stream, state);
            if producers.peek().is_none_or(|(next, ..)| *next != id) {
                self.writer.add_producer(name, hash, id, &sums.0);
                sums.0.clear();
            }
        }
    }

    /// Adds one stream's records to the table. If they are large, starts to upload them instead.
    fn add_records<'a>(
        &mut self,
        stream: StreamRef,
        changes: impl Iterator<Item = &'a Change> + Clone,
        large_stream_bytes: Option<usize>,
    ) -> Option<Vec<Task<Vec<Extent>>>> {
        let spans = changes.clone().filter_map(Change::records);
        if large_stream_bytes.is_some_and(|least| bytes_of(spans.clone()) >= least)
            && !changes.clone().any(|change| matches!(change, Change::Skip { .. }))
        {
            let parts = split_evenly(spans.cloned().collect(), self.sizes.part_bytes());
            return Some(parts.into_iter().map(|part| self.start_upload(stream, part)).collect());
        }
        for change in changes {
            if let Some(span) = change.records() {
                self.writer.records.add_span(span);
            } else if let Change::Skip { numbers, at } = change {
                self.writer.records.refer(Extent::lost(numbers.clone(), *at));
            }
        }
        None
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
        (bytes, Table { obsoletes: self.obsoletes, ..table }, index)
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
