//! What a table's manifest row says of when its streams changed, for the change feed.

use freshet_core::{StreamEpoch, Timestamp};
use serde::{Deserialize, Serialize};

/// The most stream epochs that one run tells apart.
const MAX_EPOCHS: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeTimes {
    /// The time of the latest change in the table.
    pub latest: Timestamp,
    /// The time of the latest deletion whose tombstone has been dropped from the run.
    pub forgotten: Timestamp,
    /// In a run's first table only.
    pub epoch_starts: EpochStarts,
}

/// The earliest time of any change in each stream epoch of a run, by rising epoch. An owner's clock
/// may be behind that of the owner before it, and this says by how much to go back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStarts(Vec<(StreamEpoch, Timestamp)>);

impl EpochStarts {
    /// Notes a change. Its epoch must be no earlier than any that has been noted.
    pub(crate) fn note(&mut self, epoch: StreamEpoch, at: Timestamp) {
        match self.0.last_mut() {
            Some((last, start)) if *last == epoch => *start = at.min(*start),
            _ => self.0.push((epoch, at)),
        }
        if self.0.len() > MAX_EPOCHS {
            self.join_closest(at);
        }
    }

    /// Adds the epochs of the run that follows this one.
    pub(crate) fn extend(&mut self, newer: &Self) {
        newer.0.iter().for_each(|&(epoch, start)| self.note(epoch, start));
    }

    /// A time no later than any change of an epoch after `epoch`, if there is such a change.
    pub(crate) fn earliest_after(&self, epoch: StreamEpoch) -> Option<Timestamp> {
        self.0.iter().filter(|(own, _)| *own > epoch).map(|&(_, start)| start).min()
    }

    /// Counts one epoch's changes as the next one's, which can only make a feed repeat them. It is
    /// the epoch that was shortest for its age, as in an exponential histogram, so what a reader has
    /// to repeat is a small part of the time that it has been away.
    fn join_closest(&mut self, now: Timestamp) {
        let cost = |index: &usize| {
            let start = self.0[*index].1;
            let end = self.0[index + 1].1;
            end.since(start).as_millis() * 1024 / (now.since(end).as_millis() + 1)
        };
        let index = (0..self.0.len() - 1).min_by_key(cost).expect("there are many epochs");
        let (_, start) = self.0.remove(index);
        self.0[index].1 = self.0[index].1.min(start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_epochs_cost_a_reader_less_than_its_absence_again() {
        let start = |epoch: u64| Timestamp(epoch * 3_600_000);
        let mut starts = EpochStarts::default();
        (1..=1000).for_each(|epoch| starts.note(StreamEpoch(epoch), start(epoch)));
        assert_eq!(starts.0.len(), MAX_EPOCHS);
        for seen in 0..1000 {
            let exact = start(seen + 1);
            let found = starts.earliest_after(StreamEpoch(seen)).unwrap();
            assert!(found <= exact);
            assert!(exact.since(found) <= start(1000).since(exact), "after epoch {seen}");
        }
    }
}
