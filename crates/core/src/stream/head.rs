//! A stream's state apart from its records.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::fork::{ForkLinks, ForkRef};
use super::producer::StampCheck;
use super::{
    Change, Cohorts, Entry, Info, ProducerId, ProducerState, Producers, Settings, Stamp, TailState,
};
use crate::{LogicalTime, Seq, StreamEpoch, StreamId, Timestamp};

/// What a stretch of a name's entries adds up to.
///
/// A run stores the head of its own stretch only, so a checkpoint costs what changed and not what
/// exists. The heads of consecutive stretches [`absorb`](Self::absorb) each other, and the sum of
/// all of them is the stream's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamHead {
    pub id: StreamId,
    pub origin: Origin,
    /// The first record that has not been trimmed away.
    pub first: Seq,
    pub next: Seq,
    pub closed: bool,
    /// The time of the latest entry. It never goes back, and so neither do records' timestamps.
    pub touched: Timestamp,
    pub writer_seq: Option<Bytes>,
    /// The stream's first few producers.
    pub producers: Producers,
    /// The stream has further producers, each in a row of its own.
    pub overflowed: bool,
    pub cohorts: Cohorts,
    pub fork_links: Option<Box<ForkLinks>>,
    /// What the stretch's last [`Change::Tailed`] said, if it has one.
    pub tailed: TailState,
}

/// The last creation or deletion in a stretch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// There was none. In the sum of all stretches, the name is unused.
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
}

impl StreamHead {
    pub fn apply(&mut self, entry: &Entry) {
        if entry.change.is_fresh_start() {
            *self = Self::default();
        }
        self.id = entry.stream;
        let at = match &entry.change {
            Change::Write(write) => {
                if let Some(creation) = &write.creation {
                    let (settings, cleared) = (creation.settings.clone(), creation.cleared);
                    self.origin = Origin::Created { settings, cleared };
                    if let Some(lineage) = &creation.lineage {
                        self.first = lineage.fork_ref.records.start;
                        self.fork_links.get_or_insert_default().lineage = Some(lineage.clone());
                    }
                }
                self.next = write.span.end();
                self.closed |= write.close;
                if write.writer_seq.is_some() {
                    self.writer_seq.clone_from(&write.writer_seq);
                }
                self.overflowed |= write.overflow;
                if let Some(stamp) = write.stamp.as_ref().filter(|_| !write.overflow) {
                    self.producers
                        .update(&stamp.producer, ProducerState::after(stamp, &write.span));
                }
                if let Some(retention) = write.cohort {
                    self.cohorts.open(write.span.first, write.span.timestamp, retention);
                    self.cohorts.trim(self.first);
                }
                write.span.timestamp
            }
            &Change::Trim { before, at } => {
                self.first = self.first.max(before);
                self.cohorts.trim(self.first);
                at
            }
            &Change::Touch { at } => at,
            &Change::Tailed { at, tailed } => {
                self.tailed = tailed;
                at
            }
            &Change::Delete { cleared, at } => {
                self.origin = Origin::Deleted { cleared };
                at
            }
            // None of these is a use of the stream.
            &Change::SoftDelete { cleared } => {
                return self.fork_links.get_or_insert_default().soft_deleted = Some(cleared);
            }
            Change::AddRef { fork, fork_ref } => {
                return self
                    .fork_links
                    .get_or_insert_default()
                    .add_fork_ref(*fork, ForkRef::clone(fork_ref));
            }
            Change::DropRef { fork } => {
                return self.fork_links.get_or_insert_default().drop_fork_ref(*fork);
            }
        };
        self.touched = self.touched.max(at);
    }

    /// Adds the head of the stretch that follows this one.
    pub fn absorb(&mut self, newer: Self) {
        if newer.is_fresh_start() {
            *self = newer;
            return;
        }
        self.id = newer.id;
        self.first = self.first.max(newer.first);
        self.next = self.next.max(newer.next);
        self.closed |= newer.closed;
        self.touched = self.touched.max(newer.touched);
        if newer.tailed != TailState::No {
            self.tailed = newer.tailed;
        }
        self.writer_seq = newer.writer_seq.or(self.writer_seq.take());
        self.producers.absorb(newer.producers);
        self.overflowed |= newer.overflowed;
        self.cohorts.absorb(newer.cohorts);
        self.cohorts.trim(self.first);
        if let Some(fork_links) = newer.fork_links {
            self.fork_links.get_or_insert_default().absorb(*fork_links);
        }
    }

    /// Whether nothing that came before this stretch matters.
    pub fn is_fresh_start(&self) -> bool {
        self.origin != Origin::Earlier
    }

    /// Whether the stretch ends with the stream deleted, if only for clients and not for its forks.
    pub fn is_deleted(&self) -> bool {
        matches!(self.origin, Origin::Deleted { .. }) || self.is_soft_deleted()
    }

    /// Whether the stream with this ID is stored under the name, if only for its forks.
    pub(super) fn is(&self, id: StreamId) -> bool {
        self.id == id && self.stored_settings().is_some()
    }

    /// The stream's settings, if it exists for clients.
    pub fn settings(&self) -> Option<&Settings> {
        self.stored_settings().filter(|_| !self.is_soft_deleted())
    }

    pub(super) fn stored_settings(&self) -> Option<&Settings> {
        match &self.origin {
            Origin::Created { settings, .. } => Some(settings),
            Origin::Earlier | Origin::Deleted { .. } => None,
        }
    }

    pub fn info(&self, epoch: StreamEpoch) -> Option<Info> {
        if self.is_soft_deleted() { None } else { self.stored_info(epoch) }
    }

    pub(super) fn stored_info(&self, epoch: StreamEpoch) -> Option<Info> {
        let Self { id, first, next, closed, .. } = *self;
        Some(Info { id, settings: self.stored_settings()?.clone(), first, next, closed, epoch })
    }

    /// A moment that follows every deletion of this name, if the head knows of one.
    pub fn cleared(&self) -> Option<LogicalTime> {
        match self.origin {
            Origin::Created { cleared, .. } | Origin::Deleted { cleared } => Some(cleared),
            Origin::Earlier => None,
        }
    }

    /// When time will next change the stream: it expires, or its oldest records do.
    pub fn next_deadline(&self) -> Option<Timestamp> {
        self.deadline().into_iter().chain(self.trim_due()).min()
    }

    pub(super) fn trim_due(&self) -> Option<Timestamp> {
        self.cohorts.due().filter(|_| self.first < self.next && !self.is_soft_deleted())
    }

    /// Whether the producer may have a row of its own, which must be known before an append of its
    /// is decided.
    pub fn may_have_row_for(&self, producer: &ProducerId) -> bool {
        self.overflowed && self.settings().is_some() && self.producers.get(producer).is_none()
    }

    /// Whether an append with this stamp has overtaken its predecessor. `row` is the producer's
    /// own, if it has one.
    pub fn awaits_predecessor_of(&self, stamp: &Stamp, row: Option<&ProducerState>) -> bool {
        let stamp_check = StampCheck::of(stamp, self.producers.get(&stamp.producer).or(row));
        !self.closed
            && matches!(
                stamp_check,
                StampCheck::OutOfOrder { .. } | StampCheck::OutOfOrderInNewEpoch
            )
    }
}
