//! Walking through runs in the order of names, adding up what they say of each stream.

mod ascents;
mod cursor;
mod lost_rows;
mod reconcile;
mod source;
mod table_stream;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use freshet_core::codec::DecodeError;
use freshet_core::stream::{Expiry, KeptStream, Origin, ProducerId, StreamHead};
use freshet_core::{HashRange, HashSeed, NameHash, Seq, StreamId, StreamName};
use futures::future::try_join_all;

use self::ascents::{AscentCount, Ascents};
use self::cursor::{Cursor, ScanScope};
pub(crate) use self::lost_rows::LostRowEffects;
use self::lost_rows::LostRows;
use self::reconcile::{NameRow, reconcile_extents, reconcile_heads};
pub(crate) use self::source::{RecordSource, load};
use self::table_stream::window_bytes;
use super::{ProducerSums, Run, RunReader, WholeHead};
use crate::{ReadError, keys};

/// What some runs add up to for one name. Its extents, and the producers that have rows of their own, may be
/// too many for memory, and are taken from the scan afterwards.
pub(crate) struct ScannedStream {
    pub name: StreamName,
    pub hash: NameHash,
    pub head: Box<StreamHead>,
    /// The sum with all older runs too, if a row has that.
    pub whole_head: Option<WholeHead>,
}

/// Some consecutive extents of a name. An object's extents may be spread over several pages.
pub(crate) struct ExtentPage {
    pub hash: NameHash,
    pub stream: StreamId,
    /// Whether they belong to an earlier stream of the name, which has been deleted and is not kept.
    pub is_superseded: bool,
    pub sources: Vec<RecordSource>,
}

impl ExtentPage {
    /// The keys of the extents' stream objects and packs. Some may come twice.
    pub fn object_keys(&self) -> impl Iterator<Item = String> {
        let objects = self.sources.chunk_by(|a, b| a.extent.object == b.extent.object);
        objects.filter_map(|sources| sources[0].extent.object_key(self.hash, self.stream))
    }

    pub fn stream_object_keys(&self) -> Vec<String> {
        let objects = self.sources.iter().filter_map(|source| source.extent.stream_object());
        let objects = BTreeSet::from_iter(objects);
        let key = |object| keys::stream_object(self.hash, self.stream, object);
        objects.into_iter().map(key).collect()
    }
}

/// Some runs' extents of the last stream, as far as they have not been taken.
struct UntakenExtents {
    /// Those from the tables of the heads.
    page: ExtentPage,
    /// The cursor of the newest of those runs, if more extents are still ahead of it.
    later_in: Option<usize>,
}

pub(crate) struct Scan<'a> {
    seed: HashSeed,
    /// Oldest first.
    cursors: Vec<Cursor<'a>>,
    /// The numbers of the cursors that are at a head, by its name and then by age. The first is at the end.
    waiting: Vec<usize>,
    /// The numbers of the cursors that had the last name, oldest first.
    taken: Vec<usize>,
    is_salvage: bool,
    /// Whether the rows of a name are [reconciled](reconcile), and not just added up.
    is_repair: bool,
    /// What that has cost the last stream, in words.
    losses: Vec<String>,
    /// The last name.
    name: String,
    /// The stream that was returned last, unless it has been deleted.
    current: Option<StreamId>,
    /// The kept streams of its name, in the order of their IDs.
    kept: Vec<KeptStream>,
    /// How many of those have been [returned](Self::next_kept).
    kept_returned: usize,
    /// Oldest first.
    extents: VecDeque<UntakenExtents>,
    /// The extents of the row that is being taken.
    sources: Vec<RecordSource>,
    /// What a lost row may have done to that stream.
    doubt: LostRowEffects,
}

impl<'a> Scan<'a> {
    /// Skips the names outside `range`, which a split leaves behind. Reads the tables' record
    /// blocks only `with_records`. Names that are out of order are damage.
    pub async fn open(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
        with_records: bool,
    ) -> Result<Self, ReadError> {
        let scope = ScanScope { run_reader, seed, range, with_records };
        Self::open_with(scope, each_with(runs, Ascents::ONE), None).await
    }

    /// The same for one who only wants to meet every extent. It returns a name again if that is out of order.
    pub async fn in_any_order(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
        with_records: bool,
    ) -> Result<Self, ReadError> {
        let scope = ScanScope { run_reader, seed, range, with_records };
        Self::open_with(scope, each_with(runs, Ascents::ANY), None).await
    }

    /// A scan with records of all of a shard's `runs`, which [need a repair](super::RunOrder). If it `is_salvage` too,
    /// it skips the rows that cannot be read. See [`take_losses`](Self::take_losses).
    pub async fn repair(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
        is_salvage: bool,
    ) -> Result<Self, ReadError> {
        let mut parts = Vec::new();
        for run in runs {
            let count = Self::count_ascents(run_reader, seed, run).await?.count;
            parts.extend(Ascents::each_of(count).map(|ascent| (run, ascent)));
        }
        let scope = ScanScope { run_reader, seed, range, with_records: true };
        let scan = Self::open_with(scope, parts, is_salvage.then(LostRows::default)).await?;
        Ok(Self { is_repair: true, ..scan })
    }

    /// Reads the run's whole directory.
    pub async fn count_ascents(
        run_reader: &RunReader,
        seed: HashSeed,
        run: &Run,
    ) -> Result<AscentCount, ReadError> {
        let scope = ScanScope { run_reader, seed, range: HashRange::ALL, with_records: false };
        let (window_bytes, lost) = (window_bytes(run_reader, 1, 1), Some(LostRows::default()));
        Cursor::new(scope, run, Ascents::ANY, window_bytes, lost).count_ascents().await
    }

    /// A scan with records that skips the rows that cannot be read. See [`doubt`](Self::doubt).
    pub async fn salvage(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
    ) -> Result<Self, ReadError> {
        let scope = ScanScope { run_reader, seed, range, with_records: true };
        Self::open_with(scope, each_with(runs, Ascents::ONE), Some(LostRows::default())).await
    }

    /// The same without records.
    pub async fn surviving_heads(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
    ) -> Result<Self, ReadError> {
        let scope = ScanScope { run_reader, seed, range, with_records: false };
        Self::open_with(scope, each_with(runs, Ascents::ONE), Some(LostRows::default())).await
    }

    async fn open_with(
        scope: ScanScope<'a>,
        parts: Vec<(&'a Run, Ascents)>,
        lost: Option<LostRows>,
    ) -> Result<Self, ReadError> {
        let ScanScope { run_reader, seed, range, .. } = scope;
        let all_bytes = parts.iter().map(|(run, _)| run.bytes_in(range)).sum();
        let cursor = |(run, ascents): (&'a Run, _)| {
            let window_bytes = window_bytes(run_reader, run.bytes_in(range), all_bytes);
            Cursor::new(scope, run, ascents, window_bytes, lost.clone())
        };
        let mut cursors: Vec<_> = parts.into_iter().map(cursor).collect();
        try_join_all(cursors.iter_mut().map(Cursor::skip_to_head)).await?;
        Ok(Self {
            seed,
            waiting: Vec::new(),
            taken: (0..cursors.len()).collect(),
            cursors,
            is_salvage: lost.is_some(),
            is_repair: false,
            losses: Vec::new(),
            name: String::new(),
            current: None,
            kept: Vec::new(),
            kept_returned: 0,
            extents: VecDeque::new(),
            sources: Vec::new(),
            doubt: LostRowEffects::default(),
        })
    }

    /// What is unknown of the last stream because rows were skipped.
    pub fn doubt(&self) -> LostRowEffects {
        self.doubt
    }

    /// What a repair has given up of the last stream, in words that follow its name.
    pub fn take_losses(&mut self) -> Vec<String> {
        std::mem::take(&mut self.losses)
    }

    /// The ranges of keys that were skipped, in words.
    pub fn skipped(&self) -> impl Iterator<Item = String> {
        self.cursors.iter().flat_map(|cursor| &cursor.lost).flat_map(LostRows::describe)
    }

    /// The next stream. Extents and producers of the last one that have not been taken are skipped.
    pub async fn next(&mut self) -> Result<Option<ScannedStream>, ReadError> {
        loop {
            self.extents.clear();
            (self.current, self.kept_returned) = (None, 0);
            self.kept.clear();
            while let Some(at) = self.taken.pop() {
                if !self.cursors[at].is_at_head() {
                    self.cursors[at].skip_to_head().await?;
                }
                self.queue(at);
            }
            let Some(&first) = self.waiting.last() else { return Ok(None) };
            let has_name =
                |at: &mut usize| self.cursors[*at].compare_names(&self.cursors[first]).is_eq();
            self.taken.extend(std::iter::from_fn(|| self.waiting.pop_if(has_name)));
            // A salvage goes on past rows that it cannot decode, and a repair past those that have outlived their stream.
            if let Some(stream) = self.add_up_taken().await? {
                self.current = Some(stream.head.id).filter(|_| !stream.head.is_deleted());
                return Ok(Some(stream));
            }
        }
    }

    fn queue(&mut self, at: usize) {
        if !self.cursors[at].has_ended() {
            let is_later = |&other: &usize| {
                self.cursors[other].compare_names(&self.cursors[at]).then(other.cmp(&at)).is_gt()
            };
            let place = self.waiting.partition_point(is_later);
            self.waiting.insert(place, at);
        }
    }

    /// Adds up the rows of the cursors that are at the next name.
    async fn add_up_taken(&mut self) -> Result<Option<ScannedStream>, ReadError> {
        let name = str::from_utf8(self.cursors[self.taken[0]].name()).ok();
        let Some(name) = name.and_then(|name| StreamName::new(name).ok()) else {
            let mut skip = |&at: &usize| self.cursors[at].skip_block(DecodeError::Malformed.into());
            return self.taken.iter().try_for_each(&mut skip).map(|()| None);
        };
        name.as_str().clone_into(&mut self.name);
        let hash = self.seed.hash(&name);
        if self.is_repair {
            return Box::pin(self.reconcile_taken(name, hash)).await;
        }
        let mut newest_whole = self.newest_whole_head();
        // The whole head is decoded only if there are later rows to add to it.
        let mut extended_whole: Option<Box<StreamHead>> = None;
        let mut sum = None;
        self.doubt = LostRowEffects::default();
        let (mut unchecked, mut has_undo) = (0, false);
        for turn in 0..self.taken.len() {
            let at = self.taken[turn];
            self.note_lost_rows(unchecked..at, &name);
            let (cursor, mut head) = (&mut self.cursors[at], None);
            cursor.take_stream(&self.name, &mut head, &mut self.sources).await?;
            let mut kept_pages = Vec::new();
            if head.as_ref().is_some_and(|it| it.undo.is_some()) {
                has_undo = true;
                if head
                    .as_ref()
                    .is_some_and(|it| it.is_fresh_start() && !it.kept_streams().is_empty())
                {
                    kept_pages = Box::pin(self.take_kept_pages(at, hash)).await?;
                }
            }
            let cursor = &self.cursors[at];
            let later_in = cursor.is_at_later_extents(&self.name).then_some(at);
            unchecked = at + usize::from(head.is_some());
            let Some(head) = head else { continue };
            if let Some((_, whole)) =
                newest_whole.as_ref().filter(|(own, _)| *own < at && !self.is_salvage)
            {
                let whole = match &mut extended_whole {
                    Some(extended) => extended,
                    None => extended_whole.insert(whole.decode(head.id)?.into()),
                };
                whole.absorb(head.clone());
            }
            let page =
                ExtentPage { hash, stream: head.id, is_superseded: false, sources: Vec::new() };
            self.add_head(&mut sum, head);
            // A whole head makes up for all lost rows before it, and lookups may have shown it already.
            if let Some((_, whole)) = newest_whole.take_if(|(own, _)| self.is_salvage && *own == at)
                && let Ok(whole) = whole.decode(page.stream)
            {
                (sum, self.doubt) = (Some(Box::new(whole)), LostRowEffects::default());
            }
            self.add_sources(UntakenExtents { page, later_in }, self.taken.len() - turn);
            self.extents.extend(kept_pages);
        }
        // In a salvage, a whole head may be all that is left of the name's kept streams.
        if let Some(sum) = sum.as_deref().filter(|sum| has_undo || sum.undo.is_some()) {
            self.sort_by_stream(sum);
        }
        self.note_lost_rows(unchecked..self.cursors.len(), &name);
        let whole_head = match extended_whole {
            Some(extended) => WholeHead::of(&extended),
            None => newest_whole.filter(|_| !self.is_salvage).map(|(_, whole)| whole),
        };
        Ok(sum.map(|head| ScannedStream { name, hash, head, whole_head }))
    }

    /// Takes the extents of kept streams that follow the head row which this cursor has just passed. They may be wanted
    /// before the row's own later extents, which therefore join [`Self::sources`].
    async fn take_kept_pages(
        &mut self,
        at: usize,
        hash: NameHash,
    ) -> Result<Vec<UntakenExtents>, ReadError> {
        let (cursor, mut pages) = (&mut self.cursors[at], Vec::new());
        while let Some(later) = cursor.take_later_extents(&self.name).await? {
            self.sources.extend(later);
        }
        while let Some((stream, sources)) = cursor.take_kept_extents(&self.name).await? {
            let page = ExtentPage { hash, stream, is_superseded: true, sources };
            pages.push(UntakenExtents { page, later_in: None });
        }
        Ok(pages)
    }

    /// Tells the extents of the streams that the name's `sum` stores from the others, and orders them for [`Self::next_extents`].
    fn sort_by_stream(&mut self, sum: &StreamHead) {
        self.kept.extend_from_slice(sum.kept_streams());
        self.kept.sort_by_key(|it| it.id);
        self.extents.iter_mut().for_each(|it| it.page.is_superseded = !sum.stores(it.page.stream));
        self.extents.make_contiguous().sort_by_key(|UntakenExtents { page, .. }| {
            (!page.is_superseded, sum.kept_stream(page.stream).map(|it| it.id))
        });
    }

    /// Releases the kept streams in the `head` that was returned last, before any of its extents have been taken.
    pub fn release_kept(&mut self, head: &mut StreamHead) {
        head.release_kept();
        self.kept.clear();
        self.sort_by_stream(head);
    }

    /// Takes the rows of the cursors that are at this name, with all of their extents.
    async fn reconcile_taken(
        &mut self,
        name: StreamName,
        hash: NameHash,
    ) -> Result<Option<ScannedStream>, ReadError> {
        let mut rows = Vec::new();
        for &at in &self.taken {
            let (cursor, mut head, mut sources) = (&mut self.cursors[at], None, Vec::new());
            cursor.take_stream(&self.name, &mut head, &mut sources).await?;
            while let Some(later) = cursor.take_later_extents(&self.name).await? {
                sources.extend(later);
            }
            rows.extend(head.map(|head| NameRow { cursor: at, rank: cursor.rank, head, sources }));
        }
        self.doubt = LostRowEffects::default();
        self.note_lost_rows(0..self.cursors.len(), &name);
        let Some(head) = reconcile_heads(&mut rows, &mut self.losses) else { return Ok(None) };
        // Producers' rows are added up in this order.
        self.taken.sort_by_key(|&at| rows.iter().position(|row| row.cursor == at));
        if !matches!(head.origin, Origin::Deleted { .. }) {
            let (bucket, stream) = (self.cursors[0].scope.run_reader.bucket(), head.id);
            let sources = reconcile_extents(rows, bucket, (hash, stream), &mut self.losses).await?;
            let page = ExtentPage { hash, stream, is_superseded: false, sources };
            self.extents.push_back(UntakenExtents { page, later_in: None });
        }
        Ok(Some(ScannedStream { name, hash, head: head.into(), whole_head: None }))
    }

    /// The newest whole head in the rows of the next name, and the number of its cursor.
    fn newest_whole_head(&self) -> Option<(usize, WholeHead)> {
        self.taken.iter().rev().find_map(|&at| Some((at, self.cursors[at].whole_head().ok()??)))
    }

    /// Moves the extents of the row that was taken last into `new`, or into the page before it if they
    /// follow those. The stream has so many `rows` from this one on.
    fn add_sources(&mut self, mut new: UntakenExtents, rows: usize) {
        let is_open = |last: &&mut UntakenExtents| {
            last.later_in.is_none()
                && !last.page.is_superseded
                && last.page.stream == new.page.stream
        };
        if let Some(last) = self.extents.back_mut().filter(is_open) {
            last.page.sources.append(&mut self.sources);
            last.later_in = new.later_in;
        } else {
            new.page.sources.reserve(self.sources.len() + rows - 1);
            new.page.sources.append(&mut self.sources);
            self.extents.push_back(new);
        }
    }

    /// Notes whether any of these cursors, which have no row for the name, may have skipped one.
    fn note_lost_rows(&mut self, cursors: Range<usize>, name: &StreamName) {
        let may_include = |cursor: &Cursor| {
            cursor.lost.as_ref().is_some_and(|lost| lost.may_include(name, self.seed))
        };
        if self.is_salvage && self.cursors[cursors].iter().any(may_include) {
            self.doubt.note_lost_row();
        }
    }

    /// Adds the head of the next newer run.
    fn add_head(&mut self, sum: &mut Option<Box<StreamHead>>, head: StreamHead) {
        if let Some(sum) = sum
            && self.doubt.may_be_longer
            && head.next > Seq(0)
        {
            sum.replace_lost_cohorts(&head);
        }
        let follows_lost_row = self.doubt.note_row(&head);
        if follows_lost_row
            && let Some(undeleted) = sum.as_ref().and_then(|it| it.lost_undeletion(&head))
        {
            *sum = Some(Box::new(undeleted));
        }
        // A lost row between two streams must have deleted the older, and created the newer.
        let continues = |sum: &&mut Box<StreamHead>| {
            !(head.is_fresh_start() || follows_lost_row && sum.id != head.id)
        };
        if let Some(sum) = sum.as_mut().filter(continues) {
            return sum.absorb(head);
        }
        self.extents.iter_mut().for_each(|older| older.page.is_superseded = true);
        if let Some(earlier) = sum.replace(Box::new(head)) {
            self.doubt.note_replaced(&earlier);
        }
    }

    /// The next page of the last name's extents: first those that are superseded, then the stream's own, and then
    /// each kept stream's. A stream's are in the order of their records.
    pub async fn next_extents(&mut self) -> Result<Option<ExtentPage>, ReadError> {
        self.next_extents_before(None).await
    }

    /// The same, up to the extents of the [next kept stream](Self::next_kept).
    pub async fn next_own_extents(&mut self) -> Result<Option<ExtentPage>, ReadError> {
        self.next_extents_before(self.kept.get(self.kept_returned).map(|it| it.id)).await
    }

    /// The next kept stream of the name of `last`, once the extents before its own have been taken. To a compaction it is a
    /// stream that has expired with its deletion, since the time within which its records must go counts from then.
    pub fn next_kept(&mut self, last: &ScannedStream) -> Result<Option<ScannedStream>, ReadError> {
        let Some(kept) = self.kept.get(self.kept_returned) else { return Ok(None) };
        self.kept_returned += 1;
        let mut head = Box::new(StreamHead::of_kept(kept)?);
        if let Origin::Created { settings, .. } = &mut head.origin {
            settings.expiry = Expiry::At(kept.deleted);
        }
        Ok(Some(ScannedStream { name: last.name.clone(), hash: last.hash, head, whole_head: None }))
    }

    /// Stops before the extents of the kept stream with the ID `end`, or of any later one.
    async fn next_extents_before(
        &mut self,
        end: Option<StreamId>,
    ) -> Result<Option<ExtentPage>, ReadError> {
        while let Some(UntakenExtents { page, later_in }) = self.extents.front_mut() {
            if end.is_some_and(|end| {
                end <= page.stream && self.kept.iter().any(|it| it.id == page.stream)
            }) {
                break;
            }
            if !page.sources.is_empty() {
                return Ok(Some(ExtentPage {
                    sources: std::mem::take(&mut page.sources),
                    ..*page
                }));
            }
            if let Some(at) = *later_in
                && let Some(sources) = self.cursors[at].take_later_extents(&self.name).await?
            {
                page.sources = sources;
            } else {
                self.extents.pop_front();
            }
        }
        Ok(None)
    }

    /// Takes the last name's extents, and fails if any of their blocks in tables cannot be read.
    pub async fn check_blocks(&mut self) -> Result<(), ReadError> {
        while let Some(page) = self.next_extents().await? {
            let mut blocks = page.sources.iter().filter_map(|source| source.block.as_ref());
            blocks.try_for_each(|block| block.raw().map(drop))?;
        }
        Ok(())
    }

    /// The next producer row of the last name, in the order of IDs. Its `sums` over the runs leave out the deleted streams
    /// that are not kept, and that is how their producers leave the bucket.
    pub async fn next_producer(
        &mut self,
        sums: &mut ProducerSums,
    ) -> Result<Option<ProducerId>, ReadError> {
        assert!(self.extents.is_empty(), "a stream's extents come before its producers");
        sums.0.clear();
        let is_stored = |id| self.current == Some(id) || self.kept.iter().any(|it| it.id == id);
        while self.current.is_some() || !self.kept.is_empty() {
            let first = self
                .taken
                .iter()
                .filter_map(|&at| self.cursors[at].peek_producer(&self.name))
                .min();
            let Some(id) = first.map(ProducerId::intern) else { break };
            for &at in &self.taken {
                if self.cursors[at].peek_producer(&self.name) == Some(id.as_str()) {
                    let add = |stream, state| {
                        if is_stored(stream) {
                            sums.add(stream, state);
                        }
                    };
                    self.cursors[at].take_producer(add).await?;
                }
            }
            if !sums.0.is_empty() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    }
}

fn each_with(runs: &[Run], ascents: Ascents) -> Vec<(&Run, Ascents)> {
    runs.iter().map(|run| (run, ascents)).collect()
}
