//! Writing a compaction's streams into tables, while their records go to stream objects and packs.

use std::collections::VecDeque;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::stream::{Origin, StreamHead};
use freshet_core::{LogicalTime, Seq, Timestamp};
use freshet_host::{Task, ThreadPool};

use super::due::has_due;
use super::packs::{PackJudge, PackWriter, Repacking, StreamShape};
use super::portion::{OpenStream, Portion};
use super::spill::{self, Spill, Spilled};
use super::spill_policy::drop_trimmed;
use super::{Compaction, CompactionOutput};
use crate::lsm::{
    ExtentPage, PackUse, ProducerSums, RecordBlocks, RecordSource, Run, RunLabel, Scan,
    ScannedStream, Table, TableSource, TableWriter, WholeHead, WrittenTable,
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
    pack_judge: PackJudge,
    packs: PackWriter,
    /// The block that is being made for a pack.
    pack_block: RecordBlocks,
    /// Set if the inputs' packs have been surveyed.
    repacking: Option<Repacking>,
    /// The fewest halvings of the packs that the finished tables refer to.
    pack_halvings: Option<u8>,
    forgotten: LogicalTime,
    /// When the latest deletions in the inputs were checkpointed.
    last_obsoleted: Timestamp,
    /// The time of the latest tombstone that is kept for its grace. A purge or a later compaction must drop it.
    graced_since: Option<Timestamp>,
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
        let Compaction { run_reader, lease, range, sizes, inputs, .. } = compaction;
        let now = run_reader.bucket().host().wall();
        let changes = inputs.iter().flat_map(Run::tables).map(|table| table.changes.latest);
        let inputs_end = changes.max().unwrap_or_default().min(now);
        let pack_judge = PackJudge { policy: compaction.spill.packs, now, inputs_end };
        let bucket = run_reader.bucket_for_compaction();
        Self {
            compaction,
            now,
            pack_judge,
            packs: PackWriter::new(bucket, lease.clone(), *range, *sizes, pack_judge),
            pack_block: RecordBlocks::new(usize::MAX),
            repacking: None,
            pack_halvings: None,
            writer: TableWriter::new(compaction.sizes),
            spills: VecDeque::new(),
            forgotten: compaction.inputs[0].tables()[0].forgotten,
            last_obsoleted: obsoleted_times(compaction).max().unwrap_or_default(),
            graced_since: None,
            forgotten_at: compaction.inputs[0].tables()[0].changes.forgotten,
            output: CompactionOutput::default(),
        }
    }

    /// Rewrites the inputs' packs as far as they have dead records. It must come before any stream is added.
    pub async fn repack(&mut self) -> Result<(), ReadError> {
        let Compaction { run_reader, seed, range, sizes, inputs, .. } = self.compaction;
        if inputs.iter().any(|run| run.packs().is_some()) {
            let scan = Scan::open(run_reader, *seed, *range, inputs, false).await?;
            let (bucket, shard) = (run_reader.bucket_for_compaction(), (*range, *sizes));
            let repacking = Repacking::run(scan, bucket, shard, self.pack_judge, &mut self.packs);
            self.repacking = Some(Box::pin(repacking).await?);
        }
        Ok(())
    }

    /// Adds the stream that the scan returned last, with its extents, its kept streams and its producers.
    pub async fn add_from(
        &mut self,
        scan: &mut Scan<'_>,
        stream: ScannedStream,
    ) -> Result<(), ReadError> {
        let mut stream = OpenStream::new(stream);
        loop {
            while let Some(page) = scan.next_own_extents().await? {
                self.add_extents(&mut stream, page).await?;
            }
            self.end_stream(&mut stream).await?;
            match scan.next_kept(&stream.scanned)? {
                Some(kept) => stream = OpenStream::kept(kept),
                None => return self.add_producers(scan, &stream.scanned).await,
            }
        }
    }

    pub async fn add_extents(
        &mut self,
        stream: &mut OpenStream,
        mut page: ExtentPage,
    ) -> Result<(), ReadError> {
        if page.is_superseded || matches!(stream.scanned.head.origin, Origin::Deleted { .. }) {
            self.retire(page.stream_object_keys());
            return Ok(());
        }
        if let Some(repacking) = &mut self.repacking {
            let kept = stream.scanned.head.kept();
            for source in &mut page.sources {
                if source.extent.pack.is_some() && kept.has_any(&source.extent.records) {
                    repacking.apply(source).await?;
                }
            }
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

    /// Adds the rest of a stream whose extents have all been added.
    pub async fn end_stream(&mut self, stream: &mut OpenStream) -> Result<(), ReadError> {
        if self.compaction.from_oldest && !stream.is_kept {
            if self.drops_tombstone(&stream.scanned.head) {
                return Ok(());
            }
            self.note_what_is_due(&stream.scanned);
        }
        let portion = stream.take_last_portion();
        self.add_portion(stream, portion, true).await
    }

    /// Whether the head is a tombstone that need not be kept, given that no older run is left for it to hide.
    fn drops_tombstone(&mut self, head: &StreamHead) -> bool {
        let Origin::Deleted { cleared } = head.origin else { return false };
        if !head.kept_streams().is_empty() {
            return false;
        }
        let deleted_at = head.changed;
        let kept_until = self.compaction.tombstone_retention.map(|it| deleted_at + it);
        let for_repair =
            head.ancestor_names().map(|_| head.touched + crate::timing::LOST_FORK_MEMORY);
        if let Some(kept_until) = kept_until.max(for_repair).filter(|&until| until > self.now) {
            self.writer.note_expiry(kept_until);
            return false;
        }
        // A purge that began during this compaction looks for no later time than the inputs have.
        let since = deleted_at.min(self.last_obsoleted);
        if self.now.since(since) < self.compaction.tombstone_grace {
            self.graced_since = self.graced_since.max(Some(since));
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
        let partly_trimmed = drop_trimmed(&mut portion);
        let mut shape = StreamShape::default();
        portion.sources.iter().for_each(|source| shape.add(&source.extent));
        let is_short = !stream.is_split && self.pack_judge.is_short(&portion.head, &shape);
        let Compaction { spill, from_oldest, .. } = self.compaction;
        let plan = if is_short {
            None
        } else {
            spill.plan(&portion, partly_trimmed, *from_oldest, self.now)
        };
        self.retire_from_portion(std::mem::take(&mut portion.superseded), stream.is_split);
        let is_first = stream.previous.is_none() && !stream.is_kept;
        if portion.sources.is_empty() && !(is_first && is_last) {
            return Ok(());
        }
        if self.writer.is_empty() {
            self.make_room();
        }
        let whole_head = stream.scanned.whole_head.as_ref();
        if is_short && self.pack_judge.should_pack(&portion.head, whole_head, &shape) {
            self.pack(&portion, whole_head)?;
            self.packs.until_there_is_room().await;
        } else {
            self.copy(&portion, plan.as_ref().map_or(Seq(0), |plan| plan.until))?;
        }
        let name = stream.scanned.name.as_str();
        let row = match &stream.previous {
            previous if stream.is_kept => {
                self.writer.end_kept_extents(name, portion.head.id, previous.as_ref())
            }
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

    /// Adds the producers of the name whose streams have been ended, but for keys that have expired. They may fill any number of tables.
    pub async fn add_producers(
        &mut self,
        scan: &mut Scan<'_>,
        ScannedStream { name, hash, .. }: &ScannedStream,
    ) -> Result<(), ReadError> {
        let (mut sums, expired_before) =
            (ProducerSums::default(), self.compaction.keys_expired_before);
        while let Some(id) = scan.next_producer(&mut sums).await? {
            sums.0.retain(|(_, state)| {
                !state.key_use().is_some_and(|it| it.is_before(expired_before))
            });
            self.writer.add_producer(name, *hash, &id, &sums.0);
            if self.writer.is_full() {
                Box::pin(self.end_table()).await?;
            }
        }
        Ok(())
    }

    /// Leaves out the stream that the scan returned last, because it has been deleted.
    pub async fn discard_from(&mut self, scan: &mut Scan<'_>) -> Result<(), ReadError> {
        while let Some(page) = scan.next_extents().await? {
            self.retire(page.stream_object_keys());
            if let Some(repacking) = &mut self.repacking {
                repacking.leaves_dead_records |=
                    page.sources.iter().any(|it| it.extent.pack.is_some());
            }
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

    /// Moves the portion's records from tables to a pack, and adds all of its extents to the table.
    fn pack(&mut self, portion: &Portion, whole_head: Option<&WholeHead>) -> Result<(), ReadError> {
        let (kept, outlook) =
            (portion.head.kept(), self.pack_judge.outlook(&portion.head, whole_head));
        let share_a_block = |a: &RecordSource, b: &RecordSource| {
            a.block.is_some() && b.block.is_some() && a.extent.records.end == b.extent.records.start
        };
        for sources in portion.sources.chunk_by(share_a_block) {
            if sources[0].block.is_none() {
                self.writer.records.refer(sources[0].extent.clone());
                continue;
            }
            for RecordSource { extent, block } in sources {
                let raw = block.as_ref().expect("its neighbour has one").raw()?;
                spill::copy(extent, &extent.records, &raw, &kept, &mut self.pack_block)?;
            }
            self.pack_block.take_block(|block, mut extent| {
                self.packs.add(block, outlook).give_to(&mut extent);
                self.writer.records.refer(extent);
            });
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
        self.packs.flush().await;
        for extent in self.writer.records.extents_mut() {
            self.packs.complete(extent);
            let halvings = extent.pack.map(|pack| pack.halvings);
            self.pack_halvings = self.pack_halvings.into_iter().chain(halvings).min();
        }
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
        if inputs.iter().all(|run| run.tables()[0].is_in_checkpoint()) {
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
        self.packs.await_uploads().await;
        self.output.created.extend(self.packs.keys());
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

    /// The output's use of packs. Without a survey it includes the inputs', so that the packs which it has let go
    /// of are swept after a later one.
    fn pack_use(&self) -> Option<PackUse> {
        let own =
            |has_dead_records| Some(PackUse { halvings: self.pack_halvings?, has_dead_records });
        if let Some(repacking) = &self.repacking {
            return own(repacking.leaves_dead_records || repacking.damage.is_some());
        }
        let inputs = self.compaction.inputs.iter().filter_map(Run::packs);
        // Only a salvage begins at the oldest run without a survey. Its output obsoletes nothing.
        let is_salvage = self.compaction.from_oldest;
        let inputs =
            inputs.map(|it| PackUse { has_dead_records: it.has_dead_records || is_salvage, ..it });
        inputs.chain(own(false)).reduce(PackUse::and)
    }

    async fn end_run(&mut self) -> Result<(), ReadError> {
        // A run that holds nothing still has a table, to remember what has been forgotten.
        if !self.writer.is_empty() || self.output.tables.is_empty() {
            self.end_table().await?;
        }
        let obsoletes = obsoleted_times(self.compaction).min();
        let first_written = self.compaction.inputs[0].tables()[0].written;
        for table in &mut self.output.tables {
            // Only a compaction from the oldest run finds what has expired. Any other must not make
            // that wait anew, as it would by giving the table a later time of writing.
            let expired = table.expires.filter(|&expires| expires <= self.now);
            let expired = expired.map(|expires| expires.max(first_written));
            let dead_since = obsoletes.into_iter().chain(expired).min();
            table.obsoletes =
                if self.compaction.from_oldest { self.graced_since } else { dead_since };
            table.forgotten = self.forgotten;
            table.changes.forgotten = self.forgotten_at;
        }
        if let Some(packs) = self.pack_use() {
            self.output.tables[0].source = TableSource::CompactionWithPacks(packs);
        }
        if let Some(repacking) = self.repacking.take() {
            self.output.frees_packs = true;
            self.output.damage = self.output.damage.take().or(repacking.damage);
        }
        for input in &self.compaction.inputs {
            let epoch_starts = &input.tables()[0].changes.epoch_starts;
            self.output.tables[0].changes.epoch_starts.extend(epoch_starts);
        }
        Ok(())
    }
}

fn obsoleted_times(compaction: &Compaction) -> impl Iterator<Item = Timestamp> {
    compaction.inputs.iter().flat_map(Run::tables).filter_map(|table| table.obsoletes)
}
