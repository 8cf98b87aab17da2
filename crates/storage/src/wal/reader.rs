//! The driver of a [`Sealer`]: makes its requests within a memory budget, and hands out the WAL's batches
//! in order. Recoveries, rebuilds, backups and the look-ups of in-doubt writes all read through it.
//!
//! Nothing says how large a slot's object is, so a first read asks only for as many bytes as the
//! budget has for each of the slots that are read together. That is usually the whole object. A larger
//! one states its length and its batches, and is fetched when there is room, unless others bring those. Of each batch one copy is kept.
//!
//! There are no rounds: a key is fenced as soon as it has been read, so a slow request holds up no other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_core::cluster::{Rings, WalGap};
use freshet_core::codec::DecodeError;
use freshet_core::stream::{Entry, renew_replayed};
use freshet_host::{Event, Instant, Task, ThreadPool};
use futures::FutureExt;
use futures::future::{Shared, join_all};
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;

use super::WalBuckets;
use super::budget::{RecoveryBudget, RecoveryReservation};
use super::end_copy::EndCopy;
use super::known_log::KnownLog;
use super::listing::WalListing;
use super::object::decode_batch;
use super::oversized::{OversizedObject, OversizedObjects};
use super::ring_search::survey_all_rings;
use super::sealer::{Awaited, KeyAction, KeyFinding, KeyRequest, ReadPurpose, Sealer, WalEnding};
use super::visit::{KeyAnswer, SMALLEST_READ, SlotKey};
use crate::keys::WalKeys;
use crate::store::retrying::ReadPace;
use crate::{Tag, timing};

/// How many slots beyond the final window are read. With that window they cover the writer's
/// [reach](WalKeys::reach).
const LOOK_AHEAD: u64 = 32;
/// The most bytes that a first read asks for. Its timeout grows with this.
const LARGEST_FIRST_READ: u64 = 2 << 20;
/// The same beyond the final window, where a key usually holds an earlier lap, which is of no use.
const LARGEST_READ_AHEAD: u64 = 64 << 10;
/// First reads share the free memory with at least so many others, since more will follow them.
const LEAST_SHARERS: usize = 32;

/// Consecutive batches of a WAL, for one checkpoint.
#[derive(Debug, PartialEq, Eq)]
pub struct BatchRange {
    /// Those that are not empty, in order.
    pub batches: Vec<Vec<Entry>>,
    /// The first batch that is not included.
    pub end: BatchNo,
}

/// A slot and the index of a bucket.
type Place = (BatchNo, usize);
/// A listing of each bucket, which may still be under way.
type PendingListings = Shared<Task<Arc<[WalListing]>>>;

pub struct WalReader {
    sealer: Sealer,
    buckets: WalBuckets,
    log: WalKeys,
    /// The batch that the reading began with.
    first: BatchNo,
    memory: RecoveryReservation,
    visits: BTreeMap<Place, Visit>,
    /// Each visit sends one answer, with its number. So their count bounds the queue.
    answers: mpsc::UnboundedReceiver<(Place, u64, KeyAnswer)>,
    answer_sender: mpsc::UnboundedSender<(Place, u64, KeyAnswer)>,
    visits_begun: u64,
    /// By bucket, and by whether the objects are oversized.
    paces: BTreeMap<(usize, bool), Arc<ReadPace>>,
    /// By bucket.
    oversized: Vec<OversizedObjects>,
    /// Whether an object has been too large for any first read.
    has_large_objects: bool,
    /// The tags of the keys that were open when they were last read.
    tags: BTreeMap<Place, Tag>,
    batches: BTreeMap<BatchNo, BufferedBatch>,
    /// The size of those that are [`BufferedBatch::Held`].
    held_bytes: u64,
    /// The version of an object that only another release can read.
    foreign_version: Option<u8>,
    /// Since when a conclusion has stood at this end, but for the answers that it can do without.
    concluded: Option<(BatchNo, Instant)>,
    /// A seal's listing, until it has been compared with the end.
    listing: Option<PendingListings>,
    /// From then on, all keys are read while the listing is unanswered.
    listing_due: Instant,
    /// A listing of the rings that nobody has named, if those reads cannot show without it that the WAL ends.
    untold_rings: Option<PendingListings>,
    has_fenced: bool,
    /// Whether a fence has been found or stored.
    has_fence: bool,
    /// Whether every answer so far has been an object, an open key, or a fence that replaced one.
    has_only_replaced: bool,
    /// The highest durable prefix that the writer is known to have had.
    durable: BatchNo,
    /// A seal's batches from there on, as far as they have been handed out. They fit in one window.
    undurable: BTreeMap<BatchNo, Bytes>,
    is_wanted: Box<dyn Fn(&Entry) -> bool + Send + Sync>,
}

/// A request that is under way.
struct Visit {
    number: u64,
    kind: VisitKind,
    /// The most that it reads.
    bytes: u64,
    /// The batches that a fetch should bring.
    covers: Vec<BatchNo>,
    began: Instant,
    task: Task<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum VisitKind {
    FirstRead,
    /// The read of an object whose length is known.
    Fetch,
    Fence,
}

enum BufferedBatch {
    /// A sound copy, still compressed.
    Held(Bytes),
    /// A sound copy is in this slot, but there was no room for it while an earlier batch was missing.
    Dropped(BatchNo),
}

impl WalReader {
    /// Waits for a part of the budget, which it holds until it is dropped. The first reads begin at once,
    /// but nothing is fenced before another call.
    pub async fn open(
        buckets: &WalBuckets,
        budget: &RecoveryBudget,
        known: KnownLog,
        purpose: ReadPurpose,
    ) -> Self {
        let start = known.trim;
        Self::open_at(buckets, budget, known, purpose, start).await
    }

    /// The same, but it leaves out the batches before `start`, which must have been durable.
    pub async fn open_at(
        buckets: &WalBuckets,
        budget: &RecoveryBudget,
        KnownLog { log, trim, stated, rings }: KnownLog,
        purpose: ReadPurpose,
        start: BatchNo,
    ) -> Self {
        let (answer_sender, answers) = mpsc::unbounded_channel();
        let has_listing = purpose == ReadPurpose::Seal && !rings.is_earlier();
        let mut reader = Self {
            sealer: Sealer::new(
                purpose,
                log.window,
                buckets.count(),
                rings,
                start,
                stated,
                LOOK_AHEAD,
            ),
            buckets: buckets.clone(),
            log,
            first: trim,
            memory: budget.reserve().await,
            visits: BTreeMap::new(),
            answers,
            answer_sender,
            visits_begun: 0,
            paces: BTreeMap::new(),
            oversized: buckets.all().map(|_| OversizedObjects::default()).collect(),
            has_large_objects: false,
            tags: BTreeMap::new(),
            batches: BTreeMap::new(),
            held_bytes: 0,
            foreign_version: None,
            concluded: None,
            listing: has_listing.then(|| begin_listing(buckets, log, log.folder())),
            listing_due: buckets.host().now() + timing::WAL_LISTING_PATIENCE,
            untold_rings: None,
            has_fenced: false,
            has_fence: false,
            has_only_replaced: true,
            durable: start,
            undurable: BTreeMap::new(),
            is_wanted: Box::new(|_| true),
        };
        reader.begin_visits();
        reader
    }

    /// Has a seal wait, however long, for a listing of the rings that nobody has named. Reads find such a ring only
    /// by its first key. As a rule there is none, and that listing is one empty page.
    pub fn insist_on_listing(&mut self) {
        let start = self.rings().firsts().last().map(|&ring| self.log.after_ring(ring));
        self.untold_rings = start.map(|start| begin_listing(&self.buckets, self.log, start));
    }

    /// Leaves the other entries out of the [ranges](Self::next_range).
    pub(super) fn keep_only(&mut self, is_wanted: impl Fn(&Entry) -> bool + Send + Sync + 'static) {
        self.is_wanted = Box::new(is_wanted);
    }

    /// The first batch that has not been handed out.
    pub fn next(&self) -> BatchNo {
        self.sealer.next()
    }

    /// All that the objects read so far have told of the rings.
    pub fn rings(&self) -> &Rings {
        self.sealer.rings()
    }

    /// Whether all fences so far have reached the bucket that their keys were read from, and nothing rests on a
    /// key's absence. A look for the bucket's claim then counts for the fences too if it follows the reads.
    pub fn has_only_replaced(&self) -> bool {
        self.has_only_replaced
    }

    /// The most decoded entries, in bytes, that the caller may hold. Half of the reservation is for
    /// reading, a quarter for these, and a quarter for the checkpoint that is made of them.
    pub fn entry_allowance(&self) -> usize {
        self.memory.bytes() / 4
    }

    /// The next batches with their [renewals](renew_replayed), up to about `most_bytes` of entries or as many
    /// as the budget allows. `None` once there is an [outcome](Self::outcome). An error means that the WAL is
    /// not damaged, but in a format that only another release can read.
    pub async fn next_range(
        &mut self,
        most_bytes: usize,
    ) -> Result<Option<BatchRange>, DecodeError> {
        self.next_range_before(BatchNo(u64::MAX), most_bytes).await
    }

    /// The same, but `None` too once the batches before `end` have been handed out.
    pub(crate) async fn next_range_before(
        &mut self,
        end: BatchNo,
        most_bytes: usize,
    ) -> Result<Option<BatchRange>, DecodeError> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while self.next() < end && bytes <= most_bytes.min(self.entry_allowance()) {
            if let Some(mut entries) = self.take_batch() {
                entries.retain(&self.is_wanted);
                let entries = renew_replayed(entries, self.buckets.host().wall());
                bytes += entries.iter().map(Entry::bytes).sum::<usize>();
                batches.extend(Some(entries).filter(|entries| !entries.is_empty()));
            } else if !self.advance().await {
                break;
            }
        }
        if let Some(version) = self.foreign_version {
            return Err(super::object::foreign_version(version));
        }
        Ok((!batches.is_empty()).then(|| BatchRange { batches, end: self.next() }))
    }

    /// Reads and checks all batches that are left, for the [outcome](Self::outcome) alone.
    pub async fn skip_to_end(&mut self) -> Result<(), DecodeError> {
        while self.next_range(0).await?.is_some() {}
        Ok(())
    }

    /// Reads and checks the batches of a seal until only fences are under way, and the first is in. Returns those that the WAL may
    /// hold only once. They are the last ones, unless an object beats a fence.
    pub async fn skip_to_fences(&mut self) -> EndCopy {
        while self.take_batch().is_some()
            || !(self.has_fence && self.waits_only_for_fences()) && self.advance().await
        {}
        let batches = self.durable.min(self.next())..self.next();
        EndCopy {
            frames: self.undurable.range(batches.clone()).map(|(_, it)| it.clone()).collect(),
            batches,
        }
    }

    /// Passes each batch up to an observer's limit to `take`, as it was logged, with `None` for one that has
    /// been collected or cannot be read. The WAL must be known to reach that limit.
    pub async fn read_past_gaps(mut self, mut take: impl FnMut(BatchNo, Option<Vec<Entry>>)) {
        loop {
            let batch = self.next();
            if let Some(entries) = self.take_batch() {
                take(batch, Some(entries));
            } else if !self.advance().await {
                if self.outcome().is_ok() {
                    return;
                }
                self.pass_batch();
                take(batch, None);
            }
        }
    }

    /// Waits for more answers, which a caller may do while it works on a range of batches. Returns `false`
    /// once there is an [outcome](Self::outcome).
    pub async fn advance(&mut self) -> bool {
        self.begin_visits();
        let host = self.buckets.host().clone();
        let answer = match self.sealer.conclusion() {
            Some((_, Awaited::Nothing)) => None,
            Some((ending, awaited)) => {
                self.concluded.take_if(|(end, _)| *end != self.sealer.end());
                let (_, since) = *self.concluded.get_or_insert((self.sealer.end(), host.now()));
                let excused = self.until_excused(ending, awaited, since);
                tokio::select! {
                    biased;
                    answer = self.answers.recv() => answer,
                    () = excused => None,
                }
            }
            None if self.visits.is_empty() => {
                assert!(
                    self.sealer.has_next(),
                    "the sealer has neither a request nor a conclusion"
                );
                return true;
            }
            // A request that hangs must not keep the caller from batches that it could take.
            None if self.sealer.has_next() => {
                self.absorb_ready();
                return true;
            }
            // Another object can make up for a fetch that turns out late.
            None if self.has_oversized() => {
                let Some(answer) =
                    host.timeout(timing::WAL_FETCH_PATIENCE / 4, self.answers.recv()).await
                else {
                    return true;
                };
                answer
            }
            None => self.answers.recv().await,
        };
        let Some(answer) = answer else { return self.look_beyond_end().await };
        self.absorb(answer);
        if !self.absorb_ready() {
            self.begin_visits();
        }
        true
    }

    /// Goes on reading as far as there is room, while the caller waits for something else.
    pub(super) async fn read_ahead(&mut self) -> ! {
        self.begin_visits();
        loop {
            let answer = self.answers.recv().await.expect("the reader has a sender itself");
            self.absorb(answer);
            if !self.absorb_ready() {
                self.begin_visits();
            }
        }
    }

    /// Returns once a conclusion, which has stood `since` then, can do without the `awaited` answers.
    fn until_excused(
        &self,
        ending: WalEnding,
        awaited: Awaited,
        since: Instant,
    ) -> impl Future<Output = ()> + use<> {
        let (buckets, log) = (self.buckets.clone(), self.log);
        let (patience, silent_key) = match awaited {
            Awaited::SilentKey(slot) => (timing::SILENT_KEY_PATIENCE, self.rings().key(slot)),
            _ => (timing::LOG_BUCKET_DOWN_AFTER, None),
        };
        async move {
            buckets.host().sleep(since + patience - buckets.host().now()).await;
            if let (WalEnding::Ends(_), Some(key)) = (ending, silent_key) {
                let listings = WalListing::of_each_bucket(buckets, log).await;
                if !listings.iter().all(|it| it.shows_unwritten(&log.key(key))) {
                    std::future::pending().await
                }
            }
        }
    }

    /// Returns whether the newest objects in the WAL's listing show that it goes on beyond the end that has
    /// been found. If the listing is slow, it races with reads of all keys.
    async fn look_beyond_end(&mut self) -> bool {
        let (Some((WalEnding::Ends(end), _)), Some(listing)) =
            (self.sealer.conclusion(), self.listing.clone())
        else {
            return false;
        };
        // The keys that were read ahead may not have answered.
        let read = self.first..end + u64::from(self.log.window);
        let (buckets, rings, log, trim) =
            (&self.buckets, self.sealer.rings(), self.log, self.first);
        let overdue = buckets.host().sleep(self.listing_due - buckets.host().now());
        let by_listing = async |listing: PendingListings| {
            let listings = listing.await;
            join_all(listings.iter().map(|it| it.survey_newest(rings, read.clone(), end))).await
        };
        let untold_rings = self.untold_rings.clone();
        let by_reads = async {
            overdue.await;
            let surveys = survey_all_rings(buckets, log, rings, trim).await;
            match untold_rings.filter(|_| surveys.iter().all(|it| it.stated <= end)) {
                Some(listing) => by_listing(listing).await,
                None => surveys,
            }
        };
        let surveys = tokio::select! {
            biased;
            surveys = by_listing(listing) => surveys,
            surveys = by_reads => surveys,
        };
        for survey in surveys.into_iter().filter(|it| it.stated > end) {
            self.sealer.witnessed(survey.stated, &survey.rings);
        }
        self.listing = None;
        self.sealer.end() > end
    }

    /// The end of the WAL, or else what is wrong with it. Ask when there are no more batches.
    pub fn outcome(&self) -> Result<BatchNo, WalGap> {
        let (ending, awaited) = self.sealer.conclusion().expect("the WAL has been read through");
        let from = match ending {
            WalEnding::Ends(end) => return Ok(end),
            WalEnding::Gap(from) => from,
        };
        let name = SlotKey::describe(self.log, self.rings(), from);
        let mut reason = format!("{name} is lost or unreadable, and may have been acknowledged");
        if from >= self.sealer.stated() {
            reason +=
                " (nothing can tell whether the lost keys held the last records or were unused)";
        }
        if awaited != Awaited::Nothing && self.buckets.count() > 1 {
            reason += " (a log bucket has not answered in time, and may still have it)";
        }
        for loss in self.buckets.losses() {
            reason += &format!(" ({} is missing, so its bucket does not count)", loss.key);
        }
        Err(WalGap { from, stated_end: self.sealer.stated(), reason })
    }

    /// Hands out the next batch, if it is in memory and sound.
    fn take_batch(&mut self) -> Option<Vec<Entry>> {
        // Decoding a long WAL takes a while, and no fence should wait for that.
        self.absorb_ready();
        if !self.sealer.has_next() {
            return None;
        }
        let next = self.next();
        let Some(BufferedBatch::Held(frame)) = self.batches.get(&next) else {
            self.read_dropped_again();
            return None;
        };
        let entries = decode_batch(frame).ok();
        self.held_bytes -= frame.len() as u64;
        if entries.is_some() && self.sealer.purpose() == ReadPurpose::Seal {
            self.undurable.insert(next, frame.clone());
            self.undurable = self.undurable.split_off(&self.durable);
        }
        self.batches.remove(&next);
        self.concluded = None;
        match entries {
            Some(_) => self.pass_batch(),
            None => self.sealer.forget_batch(next),
        }
        entries
    }

    fn pass_batch(&mut self) {
        let slot = self.next();
        self.sealer.pass_batch();
        self.abandon(slot);
    }

    fn read_dropped_again(&mut self) {
        for (batch, buffered) in std::mem::take(&mut self.batches) {
            if let BufferedBatch::Dropped(slot) = buffered {
                self.sealer.forget_batch(batch);
                self.sealer.forget_slot(slot);
                self.abandon(slot);
            } else {
                self.batches.insert(batch, buffered);
            }
        }
    }

    /// Stops waiting for a slot's requests.
    fn abandon(&mut self, slot: BatchNo) {
        let unanswered = FuturesUnordered::new();
        for place in (0..self.buckets.count()).map(|bucket| (slot, bucket)) {
            self.oversized[place.1].0.remove(&slot);
            self.tags.remove(&place);
            if let Some(visit) = self.visits.remove(&place) {
                unanswered.push(visit.task);
            }
        }
        self.buckets.linger(unanswered, timing::SLOT_REQUEST_LINGER);
    }

    /// Whether every batch has been handed out, unless one beats a fence or is only in the last bucket.
    fn waits_only_for_fences(&self) -> bool {
        let end = self.sealer.end();
        let window = (end, 0)..(end + u64::from(self.log.window), 0);
        let is_reading = |bucket: &usize| {
            let visits = self.visits.range(window.clone());
            let reads = visits.filter(|(_, visit)| visit.kind != VisitKind::Fence);
            reads.map(|(place, _)| place).any(|place| place.1 == *bucket)
                || !self.oversized[*bucket].0.is_empty()
        };
        let done = (0..self.buckets.count()).filter(|bucket| !is_reading(bucket));
        self.has_fenced && self.next() == end && done.count() >= self.buckets.recovery_quorum()
    }

    fn read_allowance(&self) -> u64 {
        self.memory.bytes() as u64 / 2
    }

    /// The bytes that may still be asked of each bucket. One that is down uses up only its own share.
    fn rooms(&self) -> Vec<u64> {
        let share =
            self.read_allowance().saturating_sub(self.held_bytes) / self.buckets.count() as u64;
        let mut rooms = vec![share; self.buckets.count()];
        for (&(_, bucket), visit) in &self.visits {
            rooms[bucket] = rooms[bucket].saturating_sub(visit.bytes);
        }
        rooms
    }

    fn begin_visits(&mut self) {
        // A seal reads only the last window, and then keeps its memory while the new owners want it.
        match self.has_large_objects && self.sealer.purpose() != ReadPurpose::Seal {
            true => self.memory.grow_for_large_objects(),
            false => self.memory.grow(),
        }
        self.begin_fetches();
        let requests = self.sealer.requests();
        if requests.is_empty() {
            return;
        }
        let rooms = self.rooms();
        let sharers = requests.len().div_ceil(rooms.len()).max(LEAST_SHARERS) as u64;
        let beyond_window = self.sealer.end() + u64::from(self.log.window);
        for KeyRequest { slot, bucket, action } in requests {
            let most = if slot < beyond_window { LARGEST_FIRST_READ } else { LARGEST_READ_AHEAD };
            let bytes = (rooms[bucket] / sharers).clamp(SMALLEST_READ, most);
            let kind = match action {
                KeyAction::Read => VisitKind::FirstRead,
                KeyAction::Fence => VisitKind::Fence,
            };
            self.begin_visit((slot, bucket), kind, bytes, Vec::new());
        }
    }

    fn begin_fetches(&mut self) {
        if self.has_oversized() {
            self.rooms()
                .into_iter()
                .enumerate()
                .for_each(|(bucket, room)| self.fetch_from(bucket, room));
        }
    }

    fn has_oversized(&self) -> bool {
        self.oversized.iter().any(|objects| !objects.0.is_empty())
    }

    /// Fetches the [oversized objects](super::oversized) that are needed, in order, as many as there is `room` for. A bucket
    /// without room fetches one at a time, of those that the next batch depends on.
    fn fetch_from(&mut self, bucket: usize, mut room: u64) {
        let (next, now) = (self.next(), self.buckets.host().now());
        let fetches = self.visits.iter().filter(|(place, _)| place.1 == bucket).map(|(_, it)| it);
        let fetches = fetches.filter(|visit| visit.kind == VisitKind::Fetch);
        let mut is_stuck = !self.sealer.has_next() && fetches.clone().next().is_none();
        let prompt = fetches.filter(|visit| now - visit.began < timing::WAL_FETCH_PATIENCE);
        let mut expected = BTreeSet::from_iter(prompt.flat_map(|visit| &visit.covers).copied());
        expected.extend(self.batches.keys().filter(|&&batch| batch > next));
        expected.extend(self.sealer.has_next().then_some(next));
        // Where no object is known to have the next batch, the WAL's end or a gap may depend on any answer.
        let may_skip = expected.contains(&next) || self.oversized[bucket].cover(next);

        let mut slots = VecDeque::from_iter(self.oversized[bucket].0.keys().copied());
        while let Some(&slot) = slots.front() {
            let objects = &self.oversized[bucket];
            let chosen = match may_skip {
                true => objects.choose_for(slot, next, &expected, room),
                false => objects.0.contains_key(&slot).then_some(slot),
            };
            let Some(chosen) = chosen else {
                slots.pop_front();
                continue;
            };
            let OversizedObject { bytes, covers } = objects.0[&chosen].clone();
            // Later batches may have taken all the room while the next one's fetch was late.
            let is_urgent = !expected.contains(&next)
                && covers.contains(&next)
                && bytes <= self.read_allowance() / 8;
            if bytes <= room || is_urgent || is_stuck && self.sealer.is_decisive(chosen) {
                self.oversized[bucket].0.remove(&chosen);
                expected.extend(&covers);
                self.begin_visit((chosen, bucket), VisitKind::Fetch, bytes, covers);
                is_stuck = false;
            } else if is_stuck {
                slots.pop_front();
            } else {
                break;
            }
            room = room.saturating_sub(bytes);
        }
    }

    fn begin_visit(
        &mut self,
        place @ (slot, bucket): Place,
        kind: VisitKind,
        bytes: u64,
        covers: Vec<BatchNo>,
    ) {
        let kind_of_pace = (bucket, kind == VisitKind::Fetch);
        let bucket = self.buckets.all().nth(bucket).expect("the sealer counts the same buckets");
        let pace = (slot < self.sealer.end()).then(|| {
            self.paces
                .entry(kind_of_pace)
                .or_insert_with(|| ReadPace::new(bucket.store.host(), bucket.store.last_latency()))
                .clone()
        });
        let key = SlotKey::new(bucket, self.log, self.rings(), slot);
        let (purpose, tag) = (self.sealer.purpose(), self.tags.remove(&place));
        let (number, answers) = (self.visits_begun, self.answer_sender.clone());
        let visit = async move {
            let answer = match (kind, pace) {
                (VisitKind::Fence, _) => key.fence(tag, bytes).await,
                (_, Some(pace)) => key.read_at_pace(pace, bytes, purpose).await,
                (_, None) => key.read(bytes, purpose).await,
            };
            _ = answers.send((place, number, answer));
        };
        let pool =
            if purpose == ReadPurpose::Seal { ThreadPool::Recovery } else { ThreadPool::Compute };
        let task = self.buckets.host().spawn(pool, visit);
        let began = self.buckets.host().now();
        self.visits.insert(place, Visit { number, kind, bytes, covers, began, task });
        self.visits_begun += 1;
        self.has_fenced |= kind == VisitKind::Fence;
    }

    /// Takes in the answers that have come, and follows them up. Returns whether there were any.
    fn absorb_ready(&mut self) -> bool {
        let has_any = !self.answers.is_empty();
        while let Ok(answer) = self.answers.try_recv() {
            self.absorb(answer);
        }
        if has_any {
            self.begin_visits();
        }
        has_any
    }

    fn absorb(&mut self, (place @ (slot, bucket), number, answer): (Place, u64, KeyAnswer)) {
        if self.visits.get(&place).is_none_or(|visit| visit.number != number) {
            return;
        }
        let kind = self.visits.remove(&place).map(|visit| visit.kind);
        self.memory.note_answer();
        self.has_fence |= matches!(answer, KeyAnswer::Fence | KeyAnswer::Replaced);
        self.has_only_replaced &= matches!(
            answer,
            KeyAnswer::Object { .. }
                | KeyAnswer::Oversized(_)
                | KeyAnswer::Open(_)
                | KeyAnswer::Replaced
        );
        let finding = match answer {
            KeyAnswer::Oversized(object) => {
                self.has_large_objects |= object.bytes > LARGEST_FIRST_READ;
                self.oversized[bucket].0.insert(slot, object);
                return;
            }
            KeyAnswer::Object { durable, stated, rings, frames, bytes } => {
                self.durable = self.durable.max(durable);
                let is_whole = frames.iter().all(|(_, frame)| frame.is_some());
                let mut batches = Vec::new();
                // No writer carries a batch for a whole window, so no conclusion waits for such a copy. To take it
                // if it comes in time would make two readers differ.
                let window = u64::from(self.log.window);
                let frames = frames.into_iter().filter(|(batch, _)| slot - *batch < window);
                for (batch, frame) in frames.filter_map(|(n, it)| Some((n, it?))) {
                    batches.push(batch);
                    self.keep(batch, frame, slot, bytes);
                }
                KeyFinding::Object { stated, rings, batches, is_whole }
            }
            KeyAnswer::Open(tag) => {
                self.tags.insert(place, tag);
                KeyFinding::Open
            }
            KeyAnswer::Foreign(version) => {
                self.foreign_version = Some(version);
                KeyFinding::Unusable
            }
            KeyAnswer::Fence | KeyAnswer::Replaced => KeyFinding::Fence,
            KeyAnswer::Missing => KeyFinding::Missing,
            KeyAnswer::LaterLap | KeyAnswer::Damaged => KeyFinding::Unusable,
            KeyAnswer::BucketLost => KeyFinding::BucketLost,
        };
        if matches!(finding, KeyFinding::Object { is_whole: true, .. }) {
            self.abandon(slot);
        }
        let end = self.sealer.end();
        self.sealer.found(slot, bucket, finding);
        if kind == Some(VisitKind::Fence) && self.sealer.end() > end {
            self.buckets.host().note(Event::FencedAgain);
        }
    }

    /// Keeps the first copy of a batch, from an object of `object_bytes` in `slot`, if there is room for it
    /// or it is the next.
    fn keep(&mut self, batch: BatchNo, frame: Bytes, slot: BatchNo, object_bytes: u64) {
        if batch < self.next() || matches!(self.batches.get(&batch), Some(BufferedBatch::Held(_))) {
            return;
        }
        let bytes = frame.len() as u64;
        let buffered = if batch > self.next() && self.held_bytes + bytes > self.read_allowance() {
            BufferedBatch::Dropped(slot)
        } else {
            self.held_bytes += bytes;
            // A slice keeps the whole object in memory, with all that it carries.
            let is_alone = bytes >= object_bytes - object_bytes / 64;
            BufferedBatch::Held(if is_alone { frame } else { Bytes::copy_from_slice(&frame) })
        };
        self.batches.insert(batch, buffered);
    }
}

/// Lists a WAL's keys after `start`, beside its first reads.
fn begin_listing(buckets: &WalBuckets, log: WalKeys, start: String) -> PendingListings {
    let listings = WalListing::of_keys_after(buckets.clone(), log, start);
    buckets.host().spawn(ThreadPool::Store, listings.map(Arc::from)).shared()
}
