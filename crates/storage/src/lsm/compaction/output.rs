//! Writing a compaction's streams into tables, while the large ones go to objects of their own.

use std::collections::VecDeque;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::stream::{Origin, ProducerId, ProducerState, StreamHead};
use freshet_core::{LogicalTime, Seq, Timestamp};
use freshet_host::{Task, ThreadPool};

use super::due::has_due;
use super::portion::{OpenStream, Portion};
use super::spill::{self, Spill, Spilled};
use super::{Compaction, CompactionOutput};
use crate::lsm::{
    ExtentPage, RecordSource, Run, RunLabel, Scan, ScannedStream, StreamRef, Table, TableWriter,
    WrittenTable,
};
use crate::{ReadError, keys};

/// Together they also move no more than one object's worth.
const PARALLEL_SPILLS: usize = 64;
/// About the memory of one key of a stream object.
const KEY_BYTES: usize = 96;

pub(super) struct Output<'a> {
    compaction: &'a Compaction,
    now: Timestamp,
    writer: TableWriter,
    /// Oldest first.
    spills: VecDeque<Spilling>,
    forgotten: LogicalTime,
    /// The time of the latest deletion whose tombstone has been dropped.
    forgotten_at: Timestamp,
    output: CompactionOutput,
}

/// The stream has its row already, so that those after it need not wait in memory for the upload.
struct Spilling {
    row: usize,
    bytes: usize,
    is_split: bool,
    task: Task<Result<Spilled, ReadError>>,
}

impl<'a> Output<'a> {
    pub fn new(compaction: &'a Compaction) -> Self {
        Self {
            compaction,
            now: compaction.run_reader.bucket().host().wall(),
            writer: TableWriter::new(compaction.sizes),
            spills: VecDeque::new(),
            forgotten: compaction.inputs[0].tables()[0].forgotten,
            forgotten_at: compaction.inputs[0].tables()[0].changes.forgotten,
            output: CompactionOutput::default(),
        }
    }

    /// Adds the stream that the scan returned last, with its extents and producers.
    pub async fn add_from(
        &mut self,
        scan: &mut Scan<'_>,
        stream: ScannedStream,
    ) -> Result<(), ReadError> {
        let mut stream = OpenStream::new(stream);
        while let Some(page) = scan.next_extents().await? {
            self.add_extents(&mut stream, page).await?;
        }
        self.end_stream(scan, stream).await
    }

    pub async fn add_extents(
        &mut self,
        stream: &mut OpenStream,
        page: ExtentPage,
    ) -> Result<(), ReadError> {
        if page.is_superseded || matches!(stream.scanned.head.origin, Origin::Deleted { .. }) {
            self.retire(page.object_keys());
            return Ok(());
        }
        let size = self.compaction.sizes.extents_per_portion();
        if stream.sources.is_empty() && page.sources.len() <= size {
            stream.sources = page.sources;
            return Ok(());
        }
        let mut sources = page.sources.into_iter();
        while sources.len() > 0 {
            stream.sources.extend(sources.by_ref().take(size));
            if let Some(portion) = stream.split_off_portion(size) {
                Box::pin(self.add_portion(stream, portion, false)).await?;
                // Only then does the table count the portion's extents.
                self.await_spills(VecDeque::is_empty).await?;
            }
        }
        Ok(())
    }

    /// Adds the rest of a stream whose extents have all been added, and its producers.
    pub async fn end_stream(
        &mut self,
        scan: &mut Scan<'_>,
        mut stream: OpenStream,
    ) -> Result<(), ReadError> {
        if self.compaction.from_oldest {
            if self.drops_tombstone(&stream.scanned.head) {
                return Ok(());
            }
            self.note_what_is_due(&stream.scanned);
        }
        let portion = stream.take_last_portion();
        let id = portion.head.id;
        self.add_portion(&mut stream, portion, true).await?;
        let ScannedStream { name, hash, .. } = &stream.scanned;
        while let Some((producer, state)) = scan.next_producer().await? {
            self.add_producer(StreamRef { name, hash: *hash, id }, &producer, &state).await?;
        }
        Ok(())
    }

    /// Whether the head is a tombstone that need not be kept, given that no older run is left for it to hide.
    fn drops_tombstone(&mut self, head: &StreamHead) -> bool {
        let Origin::Deleted { cleared } = head.origin else { return false };
        let deleted_at = head.changed;
        let kept_until = self.compaction.tombstone_retention.map(|it| deleted_at + it);
        if let Some(kept_until) = kept_until.filter(|&until| until > self.now) {
            self.writer.note_expiry(kept_until);
            return false;
        }
        self.forgotten = self.forgotten.max(cleared);
        self.forgotten_at = self.forgotten_at.max(deleted_at);
        true
    }

    /// The first portion that keeps any records goes into the head row, and the others into later tables.
    async fn add_portion(
        &mut self,
        stream: &mut OpenStream,
        mut portion: Portion,
        is_last: bool,
    ) -> Result<(), ReadError> {
        let plan = self.compaction.spill.plan(&mut portion, self.compaction.from_oldest, self.now);
        self.retire_from_portion(std::mem::take(&mut portion.superseded), stream.is_split);
        let is_first = stream.previous.is_none();
        if portion.sources.is_empty() && !(is_first && is_last) {
            return Ok(());
        }
        if self.writer.is_empty() {
            self.make_room();
        }
        self.copy(&portion, plan.as_ref().map_or(Seq(0), |plan| plan.until))?;
        let name = stream.scanned.name.as_str();
        let row = match &stream.previous {
            None => {
                let row = self.writer.end_stream(name, portion.hash, &portion.head);
                if let Some(whole) = &stream.scanned.whole_head
                    && !portion.head.is_fresh_start()
                {
                    self.writer.add_whole_head(row, whole);
                }
                row
            }
            Some(previous) => self.writer.end_later_extents(name, portion.head.id, previous),
        };
        stream.previous = portion.sources.last().map(|source| source.extent.clone());
        if let Some(plan) = plan {
            let spill = Spill::new(self.compaction, portion, plan);
            Box::pin(self.start(row, spill, stream.is_split)).await?;
        }
        if self.writer.is_full() || is_first && !is_last {
            // This future is large and rarely needed. Unboxed, it would be copied for each stream.
            Box::pin(self.end_table()).await?;
        }
        Ok(())
    }

    /// Adds a producer of the last stream. Its producers may fill any number of tables.
    async fn add_producer(
        &mut self,
        stream: StreamRef<'_>,
        id: &ProducerId,
        producer: &ProducerState,
    ) -> Result<(), ReadError> {
        self.writer.add_producer(stream, id, producer);
        if self.writer.is_full() {
            Box::pin(self.end_table()).await?;
        }
        Ok(())
    }

    /// Leaves out the stream that the scan returned last, because it has been deleted.
    pub async fn discard_from(&mut self, scan: &mut Scan<'_>) -> Result<(), ReadError> {
        while let Some(page) = scan.next_extents().await? {
            self.retire(page.object_keys());
        }
        Ok(())
    }

    /// Notes that some stream objects may have lost their last extent.
    pub fn note_orphans(&mut self) {
        self.output.needs_sweep = true;
    }

    /// Notes that a deletion before this moment may have left no tombstone.
    pub fn forget_until(&mut self, moment: LogicalTime) {
        self.forgotten = self.forgotten.max(moment);
    }

    pub fn note_what_is_due(&mut self, stream: &ScannedStream) {
        self.output.has_due |= has_due(&stream.head, self.now);
    }

    /// Notes stream objects that the output no longer refers to, as far as there is memory for their keys.
    fn retire(&mut self, keys: Vec<String>) {
        let room = self.compaction.sizes.object_bytes / KEY_BYTES - self.output.retired.len();
        self.output.needs_sweep |= keys.len() > room;
        self.output.retired.extend(keys.into_iter().take(room));
    }

    /// Retires the objects that a portion no longer refers to. If its stream `is_split`, another portion may
    /// still do so, which only a sweep can tell.
    fn retire_from_portion(&mut self, keys: Vec<String>, is_split: bool) {
        if !is_split {
            self.retire(keys);
        } else if !keys.is_empty() {
            self.note_orphans();
        }
    }

    /// Makes room for a table with at least the streams of the largest input.
    fn make_room(&mut self) {
        let Compaction { inputs, range, sizes, .. } = self.compaction;
        let input_bytes: u64 = inputs.iter().map(|run| run.bytes_in(*range)).sum();
        let bytes = sizes.object_bytes.min(input_bytes as usize);
        let streams = inputs.iter().map(|run| run.rows_in(*range)).max().unwrap_or_default();
        let share = bytes as f64 / input_bytes.max(1) as f64;
        self.writer.reserve((streams as f64 * share) as usize, bytes + bytes / 16);
    }

    /// Adds the portion's records from `first` on to the table, or their extents if they have objects.
    fn copy(&mut self, portion: &Portion, first: Seq) -> Result<(), ReadError> {
        let kept = portion.head.kept();
        for RecordSource { extent, block } in &portion.sources {
            let part = extent.records.start.max(first)..extent.records.end;
            match block {
                _ if part.is_empty() => {}
                Some(block) => {
                    spill::copy(extent, &part, &block.raw()?, &kept, &mut self.writer.records)?;
                }
                None => self.writer.records.refer(extent.clone()),
            }
        }
        Ok(())
    }

    async fn start(&mut self, row: usize, spill: Spill, is_split: bool) -> Result<(), ReadError> {
        let (compaction, bytes) = (self.compaction, spill.bytes());
        self.await_spills(|spills| {
            let under_way: usize = spills.iter().map(|spill| spill.bytes).sum();
            spills.len() < PARALLEL_SPILLS && under_way < compaction.sizes.object_bytes
        })
        .await?;
        let task = compaction.run_reader.bucket().host().spawn(ThreadPool::Background, spill.run());
        self.spills.push_back(Spilling { row, bytes, is_split, task });
        Ok(())
    }

    /// Finishes the rows of the oldest spills, until the rest are `few_enough` or none.
    async fn await_spills(
        &mut self,
        few_enough: impl Fn(&VecDeque<Spilling>) -> bool,
    ) -> Result<(), ReadError> {
        while !few_enough(&self.spills)
            && let Some(Spilling { row, is_split, task, .. }) = self.spills.pop_front()
        {
            let Spilled { extents, created, retired, damage } = task.await?;
            self.output.damage = self.output.damage.take().or(damage);
            self.writer.place(row, extents);
            self.output.created.extend(created);
            self.retire_from_portion(retired, is_split);
        }
        Ok(())
    }

    async fn end_table(&mut self) -> Result<(), ReadError> {
        self.await_spills(VecDeque::is_empty).await?;
        let Compaction { run_reader, lease, range, inputs, .. } = self.compaction;
        self.writer.run_rows = inputs.iter().map(|run| run.rows_in(*range)).sum();
        let writer = std::mem::replace(&mut self.writer, TableWriter::new(self.compaction.sizes));
        let (mut bytes, mut table, index) =
            writer.finish(*range, inputs[inputs.len() - 1].rank(), self.now);
        let shards = vec![(table.hashes, table.rank.epoch)];
        RunLabel { wal_end: lease.wal_end(), shards }.write(&mut bytes, &mut table.index);
        let object = Bytes::from(bytes.into_boxed_slice());
        let bucket = run_reader.bucket_for_compaction();
        let id = bucket.upload(lease, keys::run_object, slice::from_ref(&object)).await;
        let written =
            WrittenTable { table: Table { object: id, ..table }, index: Arc::new(index), object };
        // Only records of the last minutes are worth keeping: their number follows the load, and
        // not the shard's size.
        if inputs.iter().all(|run| run.tables()[0].in_checkpoint) {
            run_reader.admit(&written);
        } else {
            run_reader.admit_directory(&written);
        }
        self.output.created.push(written.table.object_key());
        self.output.tables.push(written.table);
        Ok(())
    }

    /// If adding the streams has failed, deletes what was written. Nothing can refer to it.
    pub async fn finish(
        mut self,
        added: Result<(), ReadError>,
    ) -> Result<CompactionOutput, ReadError> {
        let finished = match added {
            Ok(()) => self.end_run().await,
            failed => failed,
        };
        match finished {
            Ok(()) => Ok(self.output),
            Err(error) => {
                while self.await_spills(VecDeque::is_empty).await.is_err() {}
                self.compaction.run_reader.forget(&self.output.tables, |_| false);
                self.compaction.run_reader.bucket().delete(&self.output.created).await;
                Err(error)
            }
        }
    }

    async fn end_run(&mut self) -> Result<(), ReadError> {
        // A run that holds nothing still has a table, to remember what has been forgotten.
        if !self.writer.is_empty() || self.output.tables.is_empty() {
            self.end_table().await?;
        }
        let inputs = self.compaction.inputs.iter().flat_map(Run::tables);
        let obsoletes = inputs.filter_map(|table| table.obsoletes).min();
        let first_written = self.compaction.inputs[0].tables()[0].written;
        for table in &mut self.output.tables {
            // Only a compaction from the oldest run finds what has expired. Any other must not make
            // that wait anew, as it would by giving the table a later time of writing.
            let expired = table.expires.filter(|&expires| expires <= self.now);
            let expired = expired.map(|expires| expires.max(first_written));
            let dead_since = obsoletes.into_iter().chain(expired).min();
            table.obsoletes = dead_since.filter(|_| !self.compaction.from_oldest);
            table.forgotten = self.forgotten;
            table.changes.forgotten = self.forgotten_at;
        }
        for input in &self.compaction.inputs {
            let epoch_starts = &input.tables()[0].changes.epoch_starts;
            self.output.tables[0].changes.epoch_starts.extend(epoch_starts);
        }
        Ok(())
    }
}
