//! The stream head: all of a stream's state except its records.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::deletion_history::DeletionHistory;
use super::fork::{
    AncestorNames, CopyState, ForkLinks, ForkRef, KeptRecords, Lineage, RestoreGoal,
    StreamAncestry, original_of,
};
use super::producer::StampCheck;
use super::skips::{SKIPPED_NUMBERS, records_before, start_of_last};
use super::{
    Activity, Annotations, Change, CohortChoice, Cohorts, CopyChange, Entry, Expiry, Info,
    KeptStream, ProducerId, ProducerState, Producers, Read, Settings, Stamp, Start, TailState, Ttl,
    UndoState,
};
use crate::codec::{self, DecodeError};
use crate::salt::SaltEnd;
use crate::{
    Era, LogicalTime, Offset, Salt, Salts, Seq, StreamEpoch, StreamId, StreamName, StreamTag,
    Timestamp,
};

/// A stream's state, or a *delta* to it: the effect of some consecutive entries under one name.
///
/// Each run stores only the delta of its own entries, so a checkpoint's cost depends on what
/// changed and not on what exists. Deltas are combined, oldest first, with
/// [`absorb`](Self::absorb), which is associative, like a merge operator in RocksDB. All deltas
/// combined give the stream's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamHead {
    pub id: StreamId,
    pub origin: Origin,
    /// The first record that has not been trimmed away.
    pub first: Seq,
    /// The sequence number that the next record will get.
    pub next: Seq,
    pub closed: bool,
    /// The size of the bodies of the records that the delta has appended.
    pub appended_bytes: u64,
    /// The time of the latest use. It never decreases, and so neither do records' timestamps.
    pub touched: Timestamp,
    /// The time of the latest write, trim or deletion, or 0 if the delta has none. A stream that is brought back has
    /// the time that it had, so feeds go by [`last_event`](Self::last_event).
    pub changed: Timestamp,
    /// Whether the delta has a write to a JSON stream. Only the delta with the creation has the settings.
    pub is_json: bool,
    /// The last writer's sequence (`Stream-Seq`) that was accepted. Boxed, since few streams have one.
    pub writer_seq: Option<Box<Bytes>>,
    /// The stream's first few producers.
    pub producers: Producers,
    /// Whether the stream has further producers, each in a row of its own.
    pub overflowed: bool,
    /// When the records are due to be trimmed, if the stream has a retention.
    pub cohorts: Cohorts,
    pub fork_links: Option<Box<ForkLinks>>,
    /// The state in the delta's last [`Change::Tailed`], if it has one.
    pub tailed: TailState,
    /// The salts of the offsets that the delta's writes have created. Only rows from before salts are read with serde.
    #[serde(skip)]
    pub salts: Salts,
    #[serde(skip)]
    pub annotations: Option<Box<Annotations>>,
    #[serde(skip)]
    pub undo: Option<Box<UndoState>>,
    /// The first logical time after the delta's creation or undoing of a deletion. It is zero if the delta has neither, or
    /// if the cluster did not have version 4 then.
    #[serde(skip)]
    pub began: LogicalTime,
}

/// The last creation or deletion in a delta. `cleared` is a logical time after every deletion of
/// the name so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The delta has neither. In a stream's full state, this means that the name is unused.
    #[default]
    Earlier,
    Created {
        settings: Settings,
        cleared: LogicalTime,
    },
    /// A tombstone.
    Deleted {
        cleared: LogicalTime,
    },
    /// Like `Earlier`, with a [copy](Entry::cleared) of the time in the stream's creation.
    Continued {
        cleared: LogicalTime,
    },
    /// Like `Continued`, with new settings. They and the delta's cohorts replace the earlier ones.
    Configured {
        settings: Settings,
        cleared: LogicalTime,
    },
}

impl StreamHead {
    /// Applies the stream's next entry.
    pub fn apply(&mut self, entry: &Entry) {
        if entry.change.is_fresh_start() {
            *self = Self::default();
        }
        self.id = entry.stream;
        self.note_cleared(entry.cleared);
        self.changed = self.changed.max(entry.change.reported_at().unwrap_or_default());
        let used_at = match &entry.change {
            Change::Write(write) => {
                if let Some(creation) = &write.creation {
                    let (settings, cleared) = (creation.settings.clone(), creation.cleared);
                    (self.origin, self.began) =
                        (Origin::Created { settings, cleared }, entry.cleared);
                    self.first = write.span.first;
                    if let Some(lineage) = &creation.ancestry.lineage {
                        self.first = lineage.fork_ref.records.start;
                    }
                    if creation.ancestry != StreamAncestry::default() {
                        self.fork_links.get_or_insert_default().ancestry =
                            creation.ancestry.clone();
                    }
                }
                self.next = write.span.end();
                if let Some(range) = entry.salt_range() {
                    self.salts.add(range);
                    self.salts.trim(self.first);
                }
                self.closed |= write.close;
                self.appended_bytes = self.appended_bytes.saturating_add(write.span.bodies.bytes());
                self.is_json |= write.is_json;
                if let Some(writer_seq) = &write.writer_seq {
                    **self.writer_seq.get_or_insert_default() = writer_seq.clone();
                }
                self.overflowed |= write.overflow;
                if let Some(stamp) = write.stamp.as_ref().filter(|_| !write.overflow) {
                    self.producers
                        .update(&stamp.producer, ProducerState::after(stamp, &write.span));
                }
                if let CohortChoice::Begin(retention) = write.cohort {
                    self.add_cohorts(Cohorts::one(
                        write.span.first,
                        write.span.timestamp,
                        retention,
                    ));
                }
                write.span.timestamp
            }
            &Change::Trim { before, at } => {
                self.first = self.first.max(before);
                self.changed = self.changed.max(at);
                self.cohorts.trim(self.first);
                self.salts.trim(self.first);
                at
            }
            &Change::Touch { at } => at,
            Change::Annotate { annotations, at } => {
                self.annotations.get_or_insert_default().absorb(Annotations::clone(annotations));
                self.changed = self.changed.max(*at);
                *at
            }
            &Change::Claim { epoch, at } => {
                let holder = ProducerId::of_claims(entry.stream);
                self.producers.update(&holder, ProducerState::claimed(epoch));
                at
            }
            Change::Configure(change) => {
                self.replace_settings(change.settings.clone());
                self.add_cohorts(change.cohorts.clone());
                if change.tailed != TailState::No {
                    self.tailed = change.tailed;
                }
                change.at
            }
            Change::Skip { numbers, at } => {
                self.next = numbers.end;
                *at
            }
            &Change::Tailed { at, tailed } => {
                self.tailed = tailed;
                at
            }
            &Change::Delete { cleared, at } => {
                self.origin = Origin::Deleted { cleared };
                at
            }
            Change::Undelete { stream, cleared, at } => {
                *self =
                    Self { began: entry.cleared, ..Self::undeleted_from(stream, *cleared, *at) };
                *at
            }
            // The remaining changes are not uses of the stream, so they leave `touched` alone.
            &Change::SoftDelete { cleared, .. } => {
                self.fork_links.get_or_insert_default().soft_deleted = Some(cleared);
                self.annotations = None;
                return;
            }
            &Change::Retain { from, at, retention } => {
                self.add_cohorts(Cohorts::one(from, at, retention));
                return;
            }
            Change::AddRef { fork, fork_ref } => {
                let links = self.fork_links.get_or_insert_default();
                links.add_fork_ref(*fork, ForkRef::clone(fork_ref));
                return;
            }
            Change::DropRef { fork } => {
                self.fork_links.get_or_insert_default().drop_fork_ref(*fork);
                return;
            }
            Change::NarrowRef { fork, fork_ref } => {
                // The drop hides the wide reference in an earlier delta, also once the narrow one is gone.
                let links = self.fork_links.get_or_insert_default();
                links.drop_fork_ref(*fork);
                links.add_fork_ref(*fork, ForkRef::clone(fork_ref));
                return;
            }
            Change::ExtendLineage(lineage) => {
                self.fork_links.get_or_insert_default().note_lineage(Lineage::clone(lineage));
                return;
            }
            Change::Keep { kept, .. } => return self.replace_kept(kept.to_vec()),
            Change::Copy(change) => {
                self.fork_links.get_or_insert_default().note_copy(change.state.clone());
                for fence in &change.inline {
                    self.producers.update(&fence.producer, fence.state());
                }
                self.overflowed |= !change.rows.is_empty();
                return;
            }
        };
        self.touched = self.touched.max(used_at);
    }

    /// Combines this delta with the one that follows it.
    pub fn absorb(&mut self, newer: Self) {
        if newer.is_fresh_start() {
            *self = newer;
            return;
        }
        self.id = newer.id;
        self.note_cleared(newer.cleared().unwrap_or_default());
        if let Origin::Configured { settings, .. } = newer.origin {
            self.replace_settings(settings);
        }
        self.first = self.first.max(newer.first);
        self.next = self.next.max(newer.next);
        self.salts.absorb(&newer.salts);
        self.salts.trim(self.first);
        self.closed |= newer.closed;
        self.appended_bytes = self.appended_bytes.saturating_add(newer.appended_bytes);
        self.touched = self.touched.max(newer.touched);
        self.changed = self.changed.max(newer.changed);
        self.is_json |= newer.is_json;
        if newer.tailed != TailState::No {
            self.tailed = newer.tailed;
        }
        self.writer_seq = newer.writer_seq.or(self.writer_seq.take());
        self.producers.absorb(newer.producers);
        self.overflowed |= newer.overflowed;
        self.add_cohorts(newer.cohorts);
        if let Some(fork_links) = newer.fork_links {
            self.fork_links.get_or_insert_default().absorb(*fork_links);
        }
        if let Some(annotations) = newer.annotations {
            self.annotations.get_or_insert_default().absorb(*annotations);
        }
        if let Some(undo) = newer.undo {
            self.replace_kept(undo.kept);
        }
        // Forks have their own, so nothing keeps a deleted stream's.
        if self.is_soft_deleted() {
            self.annotations = None;
        }
    }

    fn note_cleared(&mut self, cleared: LogicalTime) {
        if self.origin == Origin::Earlier && cleared != LogicalTime::default() {
            self.origin = Origin::Continued { cleared };
        }
    }

    fn replace_settings(&mut self, settings: Settings) {
        let cleared = self.cleared().unwrap_or_default();
        self.origin = match self.origin {
            Origin::Created { .. } => Origin::Created { settings, cleared },
            Origin::Deleted { .. } => return,
            _ => Origin::Configured { settings, cleared },
        };
        self.cohorts = Cohorts::default();
    }

    fn add_cohorts(&mut self, newer: Cohorts) {
        // A delta with settings has all of the stream's cohorts, since they replace the earlier ones.
        self.cohorts.absorb(newer, self.latest_settings().is_some());
        self.cohorts.trim(self.first);
        self.cohorts.merge_overdue(self.touched);
    }

    /// The delta that stands in for whatever changes to this stream have been lost. It skips every
    /// number that they may have given out, and counts as a use, since they may have held one.
    pub fn after_lost_changes(&self, now: Timestamp) -> Self {
        let has_ended = self.closed || self.is_deleted();
        let next = if has_ended { Seq(0) } else { self.next.max(self.first) + SKIPPED_NUMBERS };
        let touched = self.touched.max(now);
        let mut delta = Self { id: self.id, next, touched, ..Self::default() };
        delta.note_cleared(self.cleared().unwrap_or_default());
        delta
    }

    /// Whether this delta replaces all earlier ones, because it has a creation or a deletion.
    pub fn is_fresh_start(&self) -> bool {
        matches!(self.origin, Origin::Created { .. } | Origin::Deleted { .. })
    }

    /// Whether the delta ends with the stream deleted or soft-deleted.
    pub fn is_deleted(&self) -> bool {
        matches!(self.origin, Origin::Deleted { .. }) || self.is_soft_deleted()
    }

    /// Whether this is the head of the stream with this ID, even if that is soft-deleted.
    pub(super) fn is(&self, id: StreamId) -> bool {
        self.id == id && self.stored_settings().is_some()
    }

    /// Whether a fork reference with this ID is to this stream, which may be [a restored copy](super::fork::copy_id()).
    pub fn is_fork(&self, id: StreamId) -> bool {
        let restored = self.ancestry().filter(|it| it.lineage.is_none() && !self.is_free());
        self.is(id)
            || restored
                .is_some_and(|it| it.originals.iter().any(|end| original_of(id) == Some(end.tag)))
    }

    /// Whether no stream is stored under the name, not even a soft-deleted one.
    pub fn is_free(&self) -> bool {
        self.stored_settings().is_none()
    }

    /// The stream's settings, if it exists for clients.
    pub fn settings(&self) -> Option<&Settings> {
        self.stored_settings().filter(|_| !self.is_soft_deleted())
    }

    /// The stream's settings, even if it is soft-deleted.
    pub fn stored_settings(&self) -> Option<&Settings> {
        match &self.origin {
            Origin::Created { settings, .. } => Some(settings),
            _ => None,
        }
    }

    /// The settings in the delta's creation, or in its latest change of them.
    pub fn latest_settings(&self) -> Option<&Settings> {
        match &self.origin {
            Origin::Configured { settings, .. } => Some(settings),
            _ => self.stored_settings(),
        }
    }

    pub fn info(&self, epoch: StreamEpoch) -> Option<Info> {
        if self.is_soft_deleted() { None } else { self.stored_info(epoch) }
    }

    /// The stream's state, even if it is soft-deleted.
    pub fn stored_info(&self, epoch: StreamEpoch) -> Option<Info> {
        let Self { id, first, next, closed, .. } = *self;
        let settings = self.stored_settings()?.clone();
        Some(Info {
            id,
            settings,
            first,
            next,
            closed,
            epoch,
            activity: None,
            salts: self.salts.clone(),
        })
    }

    pub fn activity(&self) -> Activity {
        let annotations = self.annotations.as_deref().cloned().unwrap_or_default();
        Activity { bytes: self.appended_bytes, changed: self.changed, annotations, undeleted: None }
    }

    /// A logical time after every deletion of this name, if the delta tells of one.
    pub fn cleared(&self) -> Option<LogicalTime> {
        match self.origin {
            Origin::Created { cleared, .. }
            | Origin::Deleted { cleared }
            | Origin::Continued { cleared }
            | Origin::Configured { cleared, .. } => Some(cleared),
            Origin::Earlier => None,
        }
    }

    /// Whether the producer may have a row of its own. If so, the owner must look for that row
    /// before it decides the producer's append.
    pub fn may_have_row_for(&self, producer: &ProducerId) -> bool {
        self.overflowed && self.settings().is_some() && self.producers.get(producer).is_none()
    }

    /// Whether an append with this stamp has arrived before its producer's previous append. `row`
    /// is the producer's row, if it has one.
    pub fn awaits_predecessor_of(&self, stamp: &Stamp, row: Option<&ProducerState>) -> bool {
        let stamp_check = StampCheck::of(stamp, self.producers.get(&stamp.producer).or(row));
        !self.closed
            && matches!(
                stamp_check,
                StampCheck::OutOfOrder { .. } | StampCheck::OutOfOrderInNewEpoch
            )
    }
}

/// Expiry and retention.
impl StreamHead {
    /// The stream's TTL, if it has one that use can extend. Nothing extends a TTL of zero.
    pub fn ttl(&self) -> Option<Ttl> {
        match self.settings()?.expiry {
            Expiry::Idle { seconds: seconds @ 1.. } => Some(Ttl::from_secs(seconds)),
            _ => None,
        }
    }

    /// Whether the readers' arrival has been logged, and their departure has not.
    pub fn is_tailed(&self) -> bool {
        self.tailed == TailState::Now
    }

    /// The last logged use. It lies in the future while disconnected readers are expected back.
    pub fn last_use(&self) -> Timestamp {
        match self.tailed {
            TailState::Until(left) => left.max(self.touched),
            TailState::No | TailState::Now => self.touched,
        }
    }

    /// When the stream expires, judging by its logged uses. Only its owner knows of later ones.
    pub fn deadline(&self) -> Option<Timestamp> {
        match self.latest_settings().filter(|_| !self.is_soft_deleted())?.expiry {
            Expiry::Never => None,
            Expiry::At(deadline) => Some(deadline),
            Expiry::Idle { seconds } => Some(Ttl::from_secs(seconds).deadline(self.last_use())),
        }
    }

    /// The next time at which the stream expires, or its oldest records do, or a kept stream of its name.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        let release = self.kept_streams().iter().map(|it| it.until);
        self.deadline().into_iter().chain(self.trim_due()).chain(release).min()
    }

    pub(super) fn trim_due(&self) -> Option<Timestamp> {
        // A salvage that loses the creation loses the retention, but not the later deltas' cohorts.
        let keeps_all = self.stored_settings().is_some_and(|it| it.retention.is_none());
        // A change of settings has cohorts only if there are records, which may all be in earlier deltas.
        let has_records =
            self.first < self.first_spared() || matches!(self.origin, Origin::Configured { .. });
        self.cohorts.due().filter(|_| has_records && !keeps_all && !self.is_soft_deleted())
    }

    /// The first of the last records, which the retention spares whatever their age.
    pub(super) fn first_spared(&self) -> Seq {
        let retention = self.stored_settings().and_then(|it| it.retention);
        let cohort_starts = self.cohorts.starts_and_deadlines().map(|(start, _)| start);
        match retention.map_or(0, |it| it.keep_last()) {
            0 => self.next,
            count => start_of_last(self.first..self.next, count.into(), cohort_starts),
        }
    }

    /// Makes up for a lost delta between this one and `later`, which has a write. The lost one may
    /// have begun a cohort that later records joined, and those must not be trimmed with older ones.
    pub fn replace_lost_cohorts(&mut self, later: &Self) {
        if let Some(retention) = self.stored_settings().and_then(|it| it.retention) {
            self.cohorts.replace_lost(self.next, &later.cohorts, later.touched, retention);
        }
    }

    /// Adds a reference to a fork that never was, in place of any that are lost. Only the dropping of a last reference
    /// completes a soft deletion, and this one's check waits until the forks that exist have theirs again.
    pub fn stand_in_for_lost_fork_refs(&mut self, own_name: StreamName, records: Range<Seq>) {
        let fork_ref = ForkRef::new(own_name, records, LogicalTime::default());
        let nobody = StreamId { serial: u64::MAX, ..self.id };
        self.fork_links.get_or_insert_default().add_fork_ref(nobody, fork_ref);
    }
}

/// The undoing of deletions.
impl StreamHead {
    /// The deleted streams of the name that are still stored, oldest first.
    pub fn kept_streams(&self) -> &[KeptStream] {
        self.undo.as_ref().map_or(&[], |undo| &undo.kept)
    }

    pub fn kept_stream(&self, id: StreamId) -> Option<&KeptStream> {
        self.kept_streams().iter().find(|it| it.id == id)
    }

    /// When the stream was last brought back, if the delta has that.
    pub fn undeleted(&self) -> Option<Timestamp> {
        self.undo.as_ref()?.undeleted
    }

    /// The time of the latest change or undeletion. It never decreases, even from one stream of this name to the next.
    pub fn last_event(&self) -> Timestamp {
        self.changed.max(self.undeleted().unwrap_or_default())
    }

    /// Whether the records and producers of the stream with this ID stay stored, whichever runs they are in.
    pub fn stores(&self, id: StreamId) -> bool {
        self.id == id && !matches!(self.origin, Origin::Deleted { .. })
            || self.kept_stream(id).is_some()
    }

    /// Whether the delta only releases kept streams. Its ID may then be a tombstone's.
    pub fn only_releases(&self) -> bool {
        self.undo.is_some() && !self.is_fresh_start() && self.touched == Timestamp(0)
    }

    /// Releases the kept streams, because changes to the name may have been lost. Those may have erased a kept stream,
    /// or brought it back and given out further numbers.
    pub fn release_kept(&mut self) {
        self.replace_kept(Vec::new());
    }

    fn replace_kept(&mut self, kept: Vec<KeptStream>) {
        self.undo.get_or_insert_default().kept = kept;
        if self.is_fresh_start() {
            self.undo.take_if(|undo| **undo == UndoState::default());
        }
    }

    /// An empty `history` takes no bytes, as in release 0.4.0.
    pub(super) fn encode_to_keep(&self, history: &DeletionHistory) -> Bytes {
        let mut bytes = Vec::new();
        codec::encode(&(self, &self.salts, &self.annotations), &mut bytes);
        if !history.is_empty() {
            codec::encode(history, &mut bytes);
        }
        bytes.into_boxed_slice().into()
    }

    /// The stream's state just before its deletion.
    pub fn of_kept(kept: &KeptStream) -> Result<Self, DecodeError> {
        Ok(Self::decode_kept(kept)?.0)
    }

    fn decode_kept(kept: &KeptStream) -> Result<(Self, DeletionHistory), DecodeError> {
        let mut rest = &kept.head[..];
        let (head, salts, annotations): (Self, _, _) = codec::take(&mut rest)?;
        let history = if rest.is_empty() { <_>::default() } else { codec::decode(rest)? };
        let is_sound = head.id == kept.id && head.settings().is_some();
        let head = Self { salts, annotations, ..head };
        is_sound.then_some((head, history)).ok_or(DecodeError::Malformed)
    }

    /// The deletions of the name's kept streams, and those that they note.
    pub fn deletion_history(&self) -> DeletionHistory {
        let mut history = DeletionHistory::default();
        for kept in self.kept_streams() {
            let noted = Self::decode_kept(kept).map(|(_, noted)| noted).unwrap_or_default();
            history.add(kept.id, kept.deleted, noted);
        }
        history
    }

    /// The stream's state once it is back. Its TTL counts from then, and its readers have left.
    fn undeleted_from(kept: &KeptStream, cleared: LogicalTime, at: Timestamp) -> Self {
        let (id, touched, changed) = (kept.id, at, at);
        let Ok(head) = Self::of_kept(kept) else {
            return Self {
                id,
                origin: Origin::Deleted { cleared },
                touched,
                changed,
                ..Self::default()
            };
        };
        let origin =
            Origin::Created { settings: head.settings().cloned().unwrap_or_default(), cleared };
        let undo = Some(Box::new(UndoState { kept: Vec::new(), undeleted: Some(at) }));
        Self { origin, touched, tailed: TailState::No, undo, ..head }
    }

    /// The delta that stands in for a lost one, if that must have brought a kept stream back: `later` goes on with it.
    pub fn lost_undeletion(&self, later: &Self) -> Option<Self> {
        let goes_on = !later.is_fresh_start() && !later.only_releases();
        let kept = self.kept_stream(later.id).filter(|_| goes_on)?;
        let cleared = later.cleared().max(self.cleared()).unwrap_or_default();
        Some(Self::undeleted_from(kept, cleared, self.last_event()))
    }
}

/// Offsets.
impl StreamHead {
    /// Whether a reader at this offset has had the same records as a reader of this stream at that number.
    pub fn accepts(&self, offset: Offset, era: Era) -> bool {
        offset.tag == StreamTag::ANY
            || self.reaches(StreamTag::in_era(self.id, era).at(Seq(u64::MAX)), offset)
            || self.shared_ends(era).any(|end| self.reaches(end, offset))
    }

    /// Whether the offset is of the stream that has this `end`, is no later, and has no salt of another history.
    fn reaches(&self, end: Offset, offset: Offset) -> bool {
        let is_valid = |salt| self.salt_ends().any(|it| it.covers(salt, offset.seq));
        end.reaches(offset)
            || offset.seq <= end.seq && offset.tag.salt_over(end.tag).is_some_and(is_valid)
    }

    /// How far each salt is valid, of the stream's own and of its ancestry's.
    fn salt_ends(&self) -> impl Iterator<Item = SaltEnd> {
        let own = self.salts.ends(self.next, self.next.0 >= SKIPPED_NUMBERS);
        own.chain(self.ancestry().into_iter().flat_map(StreamAncestry::salt_ends))
    }

    /// The end of the [originals](StreamAncestry::originals) of a stream that begins with this one's records before `end`.
    /// A stream that has never had a salt passes nothing on, so nothing is written that release 0.3.0 does not know.
    pub(super) fn salts_to_pass_on(&self, end: Seq) -> impl Iterator<Item = Offset> + use<> {
        let inherited = self.ancestry().into_iter().flat_map(StreamAncestry::salt_ends);
        let ends = self.salts.ends(self.next, false).chain(inherited);
        let shared = ends.map(|it| SaltEnd { last: it.last.min(end), ..it });
        SaltEnd::summarize(shared).into_iter().map(Offset::of_salt_end)
    }

    /// The [salt](Entry::salt) of the entry in which an owner with the salt `own` logs this change.
    pub fn salt_for(&self, change: &Change, own: Option<Salt>) -> Option<Salt> {
        match change {
            Change::Write(write) if write.creation.is_none() && write.span.bodies.is_empty() => {
                own.and(self.salts.at(self.next))
            }
            Change::Write(_) => own,
            _ => None,
        }
    }

    /// Whether the stream is being restored, and accepts this offset once that is finished.
    pub(super) fn will_accept(&self, offset: Offset, era: Era) -> bool {
        self.unfinished_restore(era).is_some()
            && self.ends_to_copy(era).any(|end| self.reaches(end, offset))
    }

    /// Whether the stream is being restored, and has yet to reach this number of its original's.
    pub(super) fn will_reach(&self, seq: Seq, era: Era) -> bool {
        self.unfinished_restore(era).is_some()
            && self.ends_to_copy(era).any(|end| self.next < seq && seq <= end.seq)
    }

    /// The last offset that the stream shares with each stream of its ancestry, nearest first.
    pub(super) fn shared_ends(&self, era: Era) -> impl Iterator<Item = Offset> {
        self.ends_with_limits(era).map(|(end, copied)| match copied {
            None => end,
            // Only skipped numbers follow the last append, and a skip has no producer.
            Some(copied) if records_before(copied) == records_before(end.seq) => {
                end.at_most(self.next)
            }
            Some(copied) => end.at_most(copied),
        })
    }

    /// The ends in the ancestry. A stream from a restore by prefix has its original's records only as far as the
    /// restore has got, so those ends come with that limit. The end of an era applies the limit for good, and
    /// keeps the ends of an unfinished restore as [pending](StreamTag::pending).
    fn ends_with_limits(&self, era: Era) -> impl Iterator<Item = (Offset, Option<Seq>)> {
        let copied = match self.goal() {
            // Nobody but the restore appends before the goal's end.
            Some(_) => Some(self.next),
            // A copy from before the cluster's version 3 has no goal. Its first producer is the restore's.
            None => self.producers.end_of_first().filter(|_| self.lineage().is_none()),
        };
        let is_own_era = self.id.node.era() == era;
        let ends = self.ancestry().into_iter().flat_map(move |it| it.shared_ends(era));
        ends.filter_map(move |end| match end.tag.if_pending() {
            None => Some((end, copied.filter(|_| is_own_era))),
            Some(tag) => (!is_own_era).then_some((tag.at(end.seq), Some(copied?))),
        })
    }

    /// The ends that the stream has once its restore by prefix is finished, that of its own original first.
    fn ends_to_copy(&self, era: Era) -> impl Iterator<Item = Offset> {
        self.ends_with_limits(era).filter_map(|(end, copied)| copied.and(Some(end)))
    }

    /// The [shared ends](Self::shared_ends), and then those that an unfinished restore has yet to reach.
    pub(super) fn final_shared_ends(&self, era: Era) -> Vec<Offset> {
        let is_unfinished = self.unfinished_restore(era).is_some();
        self.shared_ends(era).chain(self.ends_to_copy(era).filter(|_| is_unfinished)).collect()
    }

    fn copy_state(&self) -> Option<&CopyState> {
        self.ancestry()?.copy.as_deref()
    }

    fn goal(&self) -> Option<&RestoreGoal> {
        self.copy_state()?.goal.as_ref()
    }

    pub(super) fn unmet_goal(&self) -> Option<&RestoreGoal> {
        self.goal().filter(|goal| goal.is_ahead_of(self.next, self.closed))
    }

    /// The producer of the restore that has begun the stream, while that has yet to finish it.
    pub fn unfinished_restore(&self, era: Era) -> Option<&ProducerId> {
        if self.goal().is_some() {
            return self.unmet_goal().map(|goal| &goal.producer);
        }
        // Without a goal, a copy that has grown in another way counts as finished: it may have skipped numbers after a loss.
        let original_end = self.ends_to_copy(era).next()?.seq;
        let is_unfinished = self.producers.end_of_first()? == self.next && self.next < original_end;
        self.producers.parts().0.map(|(producer, _)| producer).filter(|_| is_unfinished)
    }

    /// Whether the stream is empty, or ends before a number that `read` names, only because its restore has not got further.
    pub(super) fn awaits_restored_records(&self, read: &Read, era: Era) -> bool {
        let from = match read.from {
            Start::At(seq) | Start::Offset(Offset { seq, .. }) => Some(seq),
            _ => None,
        };
        let before = read.paging.and_then(|paging| paging.before).map(|it| it.seq);
        (self.first == self.next || from.max(before) > Some(self.next))
            && self.unfinished_restore(era).is_some()
    }

    /// The delta with which the stream goes on accepting, in a later era, the offsets that it has had in this `era`.
    pub fn at_end_of(&self, era: Era) -> Self {
        let mut originals = Vec::from_iter(self.own_and_shared_ends(era));
        if self.unfinished_restore(era).is_some() {
            originals.extend(self.ends_to_copy(era).map(|end| end.tag.pending().at(end.seq)));
        }
        let inherited_salts = self.ancestry().into_iter().flat_map(StreamAncestry::salt_ends);
        originals.extend(inherited_salts.map(Offset::of_salt_end));
        self.with_originals(originals)
    }

    /// The delta that replaces the stream's [originals](StreamAncestry::originals).
    pub fn with_originals(&self, originals: Vec<Offset>) -> Self {
        let mut delta = Self { id: self.id, ..Self::default() };
        delta.note_cleared(self.cleared().unwrap_or_default());
        delta.fork_links.get_or_insert_default().ancestry =
            StreamAncestry { lineage: self.lineage().cloned(), originals, copy: None };
        delta
    }

    /// The [originals](StreamAncestry::originals) of a copy of all of this stream's records.
    pub fn originals_of_copy(&self, era: Era) -> Vec<Offset> {
        let room = StreamAncestry::MAX_ORIGINALS - (Salts::MAX_RANGES + 1);
        self.own_and_shared_ends(era).take(room).chain(self.salts_to_pass_on(self.next)).collect()
    }

    fn own_and_shared_ends(&self, era: Era) -> impl Iterator<Item = Offset> {
        [StreamTag::in_era(self.id, era).at(self.next)].into_iter().chain(self.shared_ends(era))
    }
}

/// Forks.
impl StreamHead {
    pub fn ancestry(&self) -> Option<&StreamAncestry> {
        self.fork_links.as_ref().map(|links| &links.ancestry)
    }

    /// The stream's source, if it is a fork.
    pub fn lineage(&self) -> Option<&Lineage> {
        self.ancestry()?.lineage.as_ref()
    }

    /// The names whose erasure deletes the stream, beyond those in a lineage.
    pub fn ancestor_names(&self) -> Option<&AncestorNames> {
        self.copy_state()?.ancestors.as_ref()
    }

    /// Gives a tombstone the names of its fork's ancestors, which a loss may have hidden from that fork's own forks.
    pub fn name_ancestors(&mut self, lineage: &Lineage) {
        let names = lineage.ancestors().map(|it| it.name).collect();
        let ancestors = Some(AncestorNames { names, has_unnamed: false });
        self.fork_links.get_or_insert_default().note_copy(CopyState { goal: None, ancestors });
    }

    /// Notes that the stream may be a fork whose lineage is lost. The note is an original that nothing identifies,
    /// which every version of the formats can hold.
    pub fn mark_as_untraced(&mut self) {
        let originals = &mut self.fork_links.get_or_insert_default().ancestry.originals;
        originals.insert(0, StreamTag::unknown().at(Seq(0)));
    }

    /// Whether the stream has that [mark](Self::mark_as_untraced), or is a copy of one that has.
    pub fn is_untraced(&self) -> bool {
        let ancestry = self.ancestry().filter(|it| it.lineage.is_none());
        ancestry.is_some_and(|it| it.originals.iter().any(|end| end.tag == StreamTag::unknown()))
    }

    /// The change that tells once more whose erasure deletes the stream, if anyone's does.
    pub fn repeat_of_ancestors(&self) -> Option<Change> {
        if let Some(lineage) = self.lineage() {
            return Some(Change::ExtendLineage(Box::new(lineage.clone())));
        }
        let state = CopyState { goal: None, ancestors: Some(self.ancestor_names()?.abridged()) };
        Some(Change::Copy(Box::new(CopyChange { state, ..CopyChange::default() })))
    }

    /// The least reference that the stream's source must hold, if it is a fork. One that is soft-deleted
    /// needs only what its own forks inherit.
    pub fn needed_fork_ref(&self) -> Option<ForkRef> {
        let whole = &self.lineage()?.fork_ref;
        let inherited = self.fork_refs().flat_map(|(_, fork_ref)| fork_ref.ranges());
        Some(if self.is_soft_deleted() { whole.narrowed_to(inherited) } else { whole.clone() })
    }

    /// The first record that is stored under this name, and not under a source's.
    pub fn fork_point(&self) -> Seq {
        self.lineage().map_or(Seq(0), |lineage| lineage.fork_ref.records.end)
    }

    /// Whether the stream has been deleted for clients, but is still stored for its forks.
    pub fn is_soft_deleted(&self) -> bool {
        self.soft_deleted().is_some()
    }

    pub(super) fn soft_deleted(&self) -> Option<LogicalTime> {
        self.fork_links.as_ref()?.soft_deleted
    }

    /// The references that forks hold to this stream, each with its fork's ID.
    pub fn fork_refs(&self) -> impl Iterator<Item = (StreamId, &ForkRef)> {
        let fork_refs = self.fork_links.iter().flat_map(|fork_links| &fork_links.fork_refs);
        fork_refs.map(|(&fork, fork_ref)| (fork, fork_ref))
    }

    pub fn fork_ref(&self, fork: StreamId) -> Option<&ForkRef> {
        self.fork_links.as_ref()?.fork_refs.get(&fork)
    }

    /// About the memory that the fork references take.
    pub fn fork_ref_bytes(&self) -> usize {
        self.fork_refs().map(|(_, fork_ref)| fork_ref.bytes()).sum()
    }

    /// Splits the head into a head without fork references, and deltas of up to `per_page`
    /// references each, so that no stored row is huge. [Absorbing](Self::absorb) them restores the
    /// head. Returns `None` if the references fit in one page.
    pub fn page_fork_refs(&self, per_page: usize) -> Option<(Self, Vec<Self>)> {
        let (bare, pages) = self.fork_links.as_ref()?.paginate(per_page)?;
        let page =
            |links| Self { id: self.id, fork_links: Some(Box::new(links)), ..Self::default() };
        let bare = Self { fork_links: Some(Box::new(bare)), ..self.clone() };
        Some((bare, pages.into_iter().map(page).collect()))
    }

    /// The fork references that keep trimmed records, or a soft-deleted stream, from being removed.
    pub fn costly_fork_refs(&self) -> impl Iterator<Item = (StreamId, &ForkRef)> {
        self.fork_refs()
            .filter(|(_, fork_ref)| self.is_soft_deleted() || fork_ref.records.start < self.first)
    }

    pub(super) fn has_fork_refs(&self) -> bool {
        self.fork_refs().next().is_some()
    }

    /// The records that a compaction of this delta's runs must keep. Other deltas' fork references
    /// do not matter: earlier ones cover only earlier records, and later ones only records that
    /// this delta has not trimmed, or that a wider reference covered before.
    pub fn kept(&self) -> KeptRecords {
        let from = if self.is_soft_deleted() { Seq(u64::MAX) } else { self.first };
        KeptRecords::new(from, self.costly_fork_refs().flat_map(|(_, fork_ref)| fork_ref.ranges()))
    }
}
