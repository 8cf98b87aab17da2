//! One stream in memory. Any other stream is wholly in its shard's runs, and costs nothing here.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;

use freshet_admission::Tenant;
use freshet_core::stream::fork::{ForkLinks, StreamAncestry};
use freshet_core::stream::{
    Activity, Change, Entry, KeptStream, Op, ProducerId, ProducerState, StreamHead, TailState,
    Write,
};
use freshet_core::{BatchNo, Bodies, Seq, Span, StreamName, Timestamp};
use freshet_host::{Instant, prefetch};
use freshet_membership::table_hash::{StreamKey, TableHasher};
use freshet_membership::timing::owner::READER_RECONNECT_GRACE;
use freshet_peer::Caller;
use freshet_peer::outbox::Outbox;
use freshet_peer::wire::{CallKind, PeerResponse, Update};
use smallvec::SmallVec;

use super::fork_ref_memory::ForkRefPermit;
use super::pending_call::PendingCall;
use super::producer_cache::ProducerCache;
use super::recent_meta::RecentMeta;
use super::reorder::ReorderBuffer;

/// The fields keep their order, so that those which a checkpoint frees lie in two lines of the processor's cache.
#[repr(C)]
pub(super) struct ResidentStream {
    pub name: StreamName,
    /// The records that no checkpoint holds, each with its batch: the stream's part of the
    /// memtable. An empty span stands for [skipped](Change::Skip) numbers, up to the next span or the tail.
    pub recent: VecDeque<(BatchNo, Span)>,
    /// The time of the last change that every inspection shows: one before those records, or one that cannot be hidden.
    changed_at_least: Timestamp,
    recent_meta: RecentMeta,
    /// Whether a read may have left a [history](freshet_storage::lsm::HistoryKey) in the cache, which those
    /// records are to join once they are in the runs.
    pub may_have_history: Cell<bool>,
    /// The rows in memory of the producers that do not fit in the head.
    pub producers: Option<Box<ProducerCache>>,
    pub key: StreamKey,
    /// The stream's state, including changes that are not durable yet.
    pub head: StreamHead,
    /// The number of the batch after the one with the stream's last entry.
    pub entries_end: BatchNo,
    /// The same, for the last entry that did more than add records or change the metadata.
    pub state_changes_end: BatchNo,
    /// The same, for the last write or change of settings.
    pub writes_end: BatchNo,
    /// The relays whose readers are tailing the stream.
    pub subscribers: SmallVec<[Subscriber; 1]>,
    /// The memory of the head's fork references, if it has many.
    pub fork_ref_permit: ForkRefPermit,
    /// Set while the stream has a TTL and its head says that it is tailed.
    pub presence: Option<Box<TailPresence>>,
    /// The calls that wait, in order, while the head or some producer rows are being loaded.
    #[expect(clippy::box_collection, reason = "few streams have one, and there are millions")]
    pub awaiting_load: Option<Box<VecDeque<PendingCall>>>,
    pub reorder_buffer: ReorderBuffer,
}

// The allocator's next size is 640 bytes, and such a block may lie in two pages.
const _: () = assert!(size_of::<ResidentStream>() <= 512);

/// Why a stream is fetched into the processor's cache, which decides what is fetched of it.
#[derive(Clone, Copy)]
pub(super) enum StreamVisit {
    Decide,
    /// [`ResidentStream::notify_of_durable`].
    Notify,
    /// [`ResidentStream::free_records_before`].
    Free,
}

/// A relay whose readers are tailing a stream.
pub(super) struct Subscriber {
    relay: Caller,
    /// Whether its link had no room for an update, so that it gets none until it has read again. Its
    /// readers still keep the stream from expiring.
    is_behind: bool,
}

impl Subscriber {
    fn is_own(&self) -> bool {
        matches!(self.relay, Caller::Own(_))
    }
}

/// What the owner knows, beyond the head, about the tailing readers of a stream with a TTL.
pub(super) struct TailPresence {
    /// When a reader last left, or when the grace of readers that were cut off ends.
    pub until: Timestamp,
    /// When the first grace of the readers that were last cut off ends, or zero if none were.
    pub grace_end: Timestamp,
    /// When the stream's presence timer is due.
    pub next_check: Instant,
}

impl ResidentStream {
    pub fn new(name: StreamName, key: StreamKey) -> Box<Self> {
        Box::new(Self {
            name,
            key,
            head: StreamHead::default(),
            recent: VecDeque::new(),
            changed_at_least: Timestamp(0),
            recent_meta: RecentMeta::default(),
            may_have_history: Cell::new(false),
            entries_end: BatchNo(0),
            state_changes_end: BatchNo(0),
            writes_end: BatchNo(0),
            subscribers: SmallVec::new(),
            fork_ref_permit: None,
            presence: None,
            producers: None,
            awaiting_load: None,
            reorder_buffer: ReorderBuffer::default(),
        })
    }

    /// An estimate of the stream's memory in bytes, without its records, which the WAL counts, and
    /// without the fork references that have a permit.
    pub fn bytes(&self) -> usize {
        // The table that it is in may be half empty.
        let fixed = size_of::<Self>() + 2 * size_of::<StripeEntry>() + 64;
        let fork_links = size_of::<ForkLinks>() * usize::from(self.head.fork_links.is_some());
        let fork_refs = if self.fork_ref_permit.is_some() { 0 } else { self.head.fork_ref_bytes() };
        let has_retention = self.head.settings().is_some_and(|it| it.retention.is_some());
        fixed
            + 512 * usize::from(has_retention)
            + fork_links
            + self.head.ancestry().map_or(0, StreamAncestry::bytes)
            + fork_refs
            + self.head.annotations.as_ref().map_or(0, |it| it.bytes())
            + self.head.kept_streams().iter().map(KeptStream::bytes).sum::<usize>()
            + self.name.as_str().len()
            + 160 * self.head.producers.count().saturating_sub(1)
            + self.producers.as_ref().map_or(0, |cache| cache.bytes())
    }

    /// Starts to fetch what the visit needs of this value.
    pub fn prefetch_fields(&self, visit: StreamVisit) {
        match visit {
            StreamVisit::Decide | StreamVisit::Notify => prefetch(self),
            StreamVisit::Free => {
                prefetch(&self.name);
                prefetch(&self.producers);
            }
        }
    }

    /// Starts to fetch what the visit needs besides this value.
    pub fn prefetch_contents(&self, visit: StreamVisit) {
        let span = match visit {
            StreamVisit::Decide => self.recent.back(),
            StreamVisit::Free => self.recent.front(),
            // Only another node's relay is sent the name.
            StreamVisit::Notify if self.subscribers.iter().all(Subscriber::is_own) => return,
            StreamVisit::Notify => None,
        };
        prefetch(self.name.as_str());
        span.into_iter().for_each(prefetch);
    }

    /// The memory of the head's fork references. It is quick however many they are.
    pub fn fork_ref_bytes(&self) -> usize {
        self.fork_ref_permit.as_ref().map_or_else(|| self.head.fork_ref_bytes(), |it| it.bytes())
    }

    /// The producer's row, if it has one and that is in memory.
    pub fn producer_row(&self, id: &ProducerId) -> Option<&ProducerState> {
        self.producers.as_ref()?.get(id)
    }

    /// Whether the runs may have a row for the producer that is not in memory.
    pub fn lacks_producer(&self, id: &ProducerId) -> bool {
        self.head.may_have_row_for(id) && !self.producers.as_ref().is_some_and(|it| it.knows(id))
    }

    /// Whether the call is a read that can be decided now, and cannot lead to a WAL entry.
    pub fn answers_without_wal_entry(&self, kind: &CallKind) -> bool {
        matches!(kind, CallKind::Subscribe(..) | CallKind::Do(Op::Read(_) | Op::Inspect))
            && self.awaiting_load.is_none()
            && self.reorder_buffer.is_empty()
            && self.head.next_deadline().is_none()
    }

    /// Takes an append from the reorder buffer that no longer has to wait, after a call of `producer`.
    pub fn take_ready_append(&mut self, producer: Option<ProducerId>) -> Option<PendingCall> {
        self.reorder_buffer.take_ready(producer, &self.head, self.producers.as_deref())
    }

    /// The stream's activity, without the recent records after the first `visible` spans, and without the changes of
    /// metadata from the batch `end` on.
    pub fn activity_up_to(&self, visible: usize, end: BatchNo) -> Activity {
        let mut activity = self.head.activity();
        if visible < self.recent.len() {
            let hidden = self.recent.range(visible..).map(|(_, span)| span.bodies.bytes());
            activity.bytes = activity.bytes.saturating_sub(hidden.sum());
            let last_visible = self.recent.range(..visible).next_back();
            let appended = last_visible.map_or(Timestamp(0), |(_, span)| span.timestamp);
            activity.changed = appended.max(self.changed_at_least);
        }
        self.recent_meta.take_back(&mut activity, end);
        activity
    }

    /// The number of the first record that is in no batch before `end`.
    pub fn next_before(&self, end: BatchNo) -> Seq {
        let later = self.recent.partition_point(|&(batch, _)| batch < end);
        self.recent.get(later).map_or(self.head.next, |(_, span)| span.first)
    }

    /// Applies an entry that is being added to the WAL's open batch.
    pub fn apply(&mut self, entry: &Entry, batch: BatchNo, hasher: TableHasher) {
        if let Change::Write(Write { creation: None, span, .. }) = &entry.change {
            debug_assert_eq!(span.first, self.head.next, "sequence numbers must have no gaps");
            debug_assert!(!self.head.closed || span.bodies.is_empty(), "the stream is closed");
        }
        if self.recent.is_empty() {
            self.changed_at_least = self.head.changed;
        }
        if let Change::Annotate { annotations, at } = &entry.change
            && annotations.meta.is_some()
        {
            self.recent_meta.note(&self.head, batch, *at);
        }
        self.head.apply(entry);
        if let Some(permit) = &mut self.fork_ref_permit
            && (entry.change.is_fresh_start()
                || matches!(entry.change, Change::DropRef { .. } | Change::NarrowRef { .. }))
        {
            permit.resize(self.head.fork_ref_bytes());
        }
        self.entries_end = batch + 1;
        if entry.change.starts_deadlines() {
            self.writes_end = batch + 1;
        }
        let can_be_hidden = match &entry.change {
            Change::Write(write) => write.creation.is_none() && !write.close,
            Change::Annotate { annotations, .. } => annotations.snapshot.is_none(),
            _ => false,
        };
        if !can_be_hidden {
            self.state_changes_end = batch + 1;
            self.changed_at_least = self.head.changed;
        }
        if entry.change.is_fresh_start() {
            self.recent.clear();
            self.recent_meta = RecentMeta::default();
            self.producers = None;
        }
        for (id, newer) in entry.change.producer_rows() {
            let cache = self.producers.get_or_insert_with(|| ProducerCache::new(hasher));
            cache.update(id, newer, batch);
        }
        if let Some(span) = entry.change.records() {
            // Most streams get one append between two checkpoints.
            self.recent.reserve_exact(usize::from(self.recent.is_empty()));
            self.recent.push_back((batch, span.clone()));
        }
        if let Change::Skip { numbers, at } = &entry.change {
            let marker = Span { first: numbers.start, timestamp: *at, bodies: Bodies::default() };
            self.recent.push_back((batch, marker));
        }
    }

    /// How many of the recent spans lie wholly before the number `from`, or before the time `since`.
    pub fn recent_before(&self, from: Seq, since: Timestamp) -> usize {
        let ended = self.recent.partition_point(|(_, span)| span.end() <= from);
        let is_within_skip =
            ended > 0 && self.skipped_at(ended - 1, from..self.head.next).is_some();
        let older = self.recent.partition_point(|(_, span)| span.timestamp < since);
        older.max(ended - usize::from(is_within_skip))
    }

    /// The skipped numbers among the `wanted`, if the recent span at `index` stands for any.
    pub fn skipped_at(&self, index: usize, wanted: Range<Seq>) -> Option<Range<Seq>> {
        let (_, span) = self.recent.get(index).filter(|(_, span)| span.bodies.is_empty())?;
        let end = self.recent.get(index + 1).map_or(self.head.next, |(_, next)| next.first);
        Some(span.first.max(wanted.start)..end.min(wanted.end)).filter(|it| !it.is_empty())
    }

    /// Frees the records of the batches before `end`.
    pub fn free_records_before(&mut self, end: BatchNo) {
        while let Some((_, span)) = self.recent.pop_front_if(|(batch, _)| *batch < end) {
            self.changed_at_least = self.changed_at_least.max(span.timestamp);
        }
        if let Some(at) = self.recent_meta.free_before(end) {
            self.changed_at_least = self.changed_at_least.max(at);
        }
        if self.recent.is_empty() {
            self.recent.shrink_to_fit();
        }
    }

    /// Sends an entry that has become durable to the relays that subscribe to the stream.
    pub fn notify_of_durable(&mut self, entry: &Entry, outbox: &mut Outbox) {
        if self.subscribers.is_empty() {
            return;
        }
        match &entry.change {
            Change::Write(write) => self.notify_subscribers(outbox, || {
                Update::written(entry.stream, write.span.clone(), write.close, entry.salt_range())
            }),
            Change::Delete { .. } | Change::SoftDelete { .. } => {
                self.notify_subscribers(outbox, || Update::Ended);
                self.subscribers.clear();
            }
            // The readers read again, and so learn of the new expiry.
            Change::Configure(_) => self.notify_subscribers(outbox, || Update::Ended),
            Change::Trim { .. }
            | Change::Claim { .. }
            | Change::Touch { .. }
            | Change::Retain { .. }
            | Change::Tailed { .. }
            | Change::Skip { .. }
            | Change::AddRef { .. }
            | Change::NarrowRef { .. }
            | Change::ExtendLineage(_)
            | Change::Copy(_)
            | Change::Annotate { .. }
            | Change::Keep { .. }
            | Change::Undelete { .. }
            | Change::DropRef { .. } => {}
        }
    }

    /// Sends an update to the subscribers. It never waits for a link, since that would delay
    /// acknowledgements: a relay whose link has no room is told to read instead.
    fn notify_subscribers(&mut self, outbox: &mut Outbox, update: impl Fn() -> Update) {
        for subscriber in self.subscribers.iter_mut().filter(|it| !it.is_behind) {
            subscriber.is_behind = !outbox.send(&subscriber.relay, &self.name, self.key, update());
        }
    }

    /// Tells the subscribers that the stream has left this node.
    pub fn end_subscriptions(&self) {
        for subscriber in self.subscribers.iter().filter(|it| !it.is_behind) {
            subscriber.relay.send(PeerResponse::Update(self.name.clone(), Update::Ended));
        }
    }

    /// Has the relay sent all later updates.
    pub fn subscribe(&mut self, relay: &Caller) {
        match self.subscribers.iter_mut().find(|it| it.relay == *relay) {
            Some(subscriber) => subscriber.is_behind = false,
            None => self.subscribers.push(Subscriber { relay: relay.clone(), is_behind: false }),
        }
    }

    /// Ends the subscription of a relay whose last reader has left.
    pub fn unsubscribe(&mut self, relay: &Caller, now: Timestamp) {
        self.subscribers.retain(|subscriber| subscriber.relay != *relay);
        self.count_as_tailed_until(now);
    }

    /// Whether the stream is tailed. Subscribers whose links have broken are dropped here, and
    /// their readers are given time to reconnect.
    pub fn tailed(&mut self, now: Timestamp) -> TailState {
        if self.subscribers.iter().any(|subscriber| subscriber.relay.is_gone()) {
            let grace_end = now + READER_RECONNECT_GRACE;
            self.count_as_tailed_until(grace_end);
            if let Some(presence) = &mut self.presence {
                presence.grace_end = grace_end;
            }
            self.subscribers.retain(|subscriber| !subscriber.relay.is_gone());
        }
        match &self.presence {
            _ if !self.subscribers.is_empty() => TailState::Now,
            Some(presence) => TailState::Until(presence.until),
            None => TailState::No,
        }
    }

    /// When the grace of the readers that were last cut off ends, or zero if none were.
    pub fn grace_end(&self) -> Timestamp {
        match (&self.presence, self.head.tailed) {
            (Some(presence), _) => presence.grace_end,
            // The departure of readers is logged as a use, so only a grace lies beyond the last one.
            (None, TailState::Until(end)) if end > self.head.touched => end,
            (None, _) => Timestamp(0),
        }
    }

    pub fn count_as_tailed_until(&mut self, time: Timestamp) {
        if let Some(presence) = &mut self.presence {
            presence.until = presence.until.max(time);
        }
    }

    /// Whether the runs hold all of the stream's state, and no call or reader is waiting on it.
    pub fn is_evictable(&mut self, checkpointed: BatchNo) -> bool {
        self.entries_end <= checkpointed
            && self.awaiting_load.is_none()
            && self.reorder_buffer.is_empty()
            && self.presence.is_none()
            && !self.has_live_subscribers()
    }

    fn has_live_subscribers(&mut self) -> bool {
        self.subscribers.retain(|subscriber| !subscriber.relay.is_gone());
        !self.subscribers.is_empty()
    }
}

/// A stream's entry in a hash table. What eviction looks at is kept here, outside the box, so that
/// a pass over the table is quick.
pub(super) struct StripeEntry {
    pub key: StreamKey,
    pub last_used: Instant,
    /// The tenant whose call brought the stream into memory.
    pub tenant: Tenant,
    pub stream: Box<ResidentStream>,
}

impl StripeEntry {
    pub fn is_for(&self, name: &StreamName, key: StreamKey) -> bool {
        // An entry of the WAL shares its stream's name, whose text then need not be fetched.
        let (own, name) = (self.stream.name.as_str(), name.as_str());
        self.key == key && (std::ptr::eq(own, name) || own == name)
    }
}
