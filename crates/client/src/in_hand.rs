//! The changes that a worker has received and not committed, and its pauses for them.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::Instant;

use crate::timing::FIRST_HANDOVER_PAUSE;

/// Commits one change, from any task and in any order. If it is dropped instead, the worker's
/// position stays before that change, until [`FeedWorker::commit`](crate::FeedWorker::commit).
#[must_use]
pub struct ChangeTicket {
    place: u64,
    commits: UnboundedSender<u64>,
}

impl ChangeTicket {
    /// Says that this change has been dealt with. That is saved once all earlier ones have been too.
    pub fn commit(self) {
        // A worker that has gone saves nothing more, so the change comes again.
        _ = self.commits.send(self.place);
    }
}

pub(crate) struct ChangesInHand {
    /// How many changes have been received. The latest has this place.
    pub received: u64,
    places: BTreeSet<u64>,
    /// The places of tickets that have been committed. Only the caller's tickets bound it.
    commits: (UnboundedSender<u64>, UnboundedReceiver<u64>),
}

impl ChangesInHand {
    pub fn new() -> Self {
        Self { received: 0, places: BTreeSet::new(), commits: mpsc::unbounded_channel() }
    }

    pub fn receive(&mut self) {
        self.received += 1;
        self.places.insert(self.received);
    }

    pub fn ticket(&self) -> ChangeTicket {
        ChangeTicket { place: self.received, commits: self.commits.0.clone() }
    }

    pub fn clear(&mut self) {
        self.places.clear();
    }

    /// How many changes have been committed without a gap.
    pub fn committed(&mut self) -> u64 {
        while let Ok(place) = self.commits.1.try_recv() {
            self.places.remove(&place);
        }
        self.places.first().map_or(self.received, |first| first - 1)
    }
}

/// When a worker whose share is due to change takes no new changes, so that those in hand get committed.
///
/// A caller may commit only once it has more changes, so each pause is followed by as long a time at work.
/// Its changes may be slow, so each pause is twice as long as the last.
#[derive(Default)]
pub(crate) struct HandoverPauses {
    /// The latest pause's end and length.
    last: Option<(Instant, Duration)>,
}

impl HandoverPauses {
    /// Whether the worker is to pause now. That begins a pause if one is due.
    pub fn is_pausing(&mut self, now: Instant) -> bool {
        let (end, length) = match self.last {
            None => (now + FIRST_HANDOVER_PAUSE, FIRST_HANDOVER_PAUSE),
            Some((end, length)) if now >= end + length => (now + 2 * length, 2 * length),
            Some(last) => last,
        };
        self.last = Some((end, length));
        now < end
    }
}
