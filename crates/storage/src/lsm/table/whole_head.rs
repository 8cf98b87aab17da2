//! Whole heads, with which a lookup needs only a stream's newest row.
//!
//! A row's own head says what its run has done to the stream. So a stream that is written every few seconds is
//! the sum of twenty rows or more, each in another block. Its *whole head* is the sum of its heads in one run and
//! all older ones. Only the stream's owner knows that without a lookup, so it notes the head beside an entry.
//! A checkpoint stores the note, and each merge keeps the newest. Any of them may leave it out.

use freshet_core::codec::DecodeError;
use freshet_core::stream::StreamHead;
use freshet_core::{StreamId, Timestamp};

use super::row_state::RowState;

/// A whole head in the three parts of a [`RowState`]. Its times count from 0, so it moves from a note to a
/// table, and from one table to the next, without being decoded.
#[derive(Clone, Debug)]
pub(crate) struct WholeHead<Bytes = Vec<u8>>(pub(in crate::lsm) Bytes);

impl WholeHead {
    /// Adds the head to `out`, unless it is of a kind that lookups must add up from the rows. One with fork
    /// links may be huge, and the meaning of one with readers [depends on its table](super::Table::tailed).
    pub fn put(head: &StreamHead, out: &mut Vec<u8>) {
        if head.settings().is_some() && head.fork_links.is_none() && !head.is_tailed() {
            RowState::put_head(head, Timestamp(0), out);
        }
    }

    pub fn of(head: &StreamHead) -> Option<Self> {
        let mut bytes = Vec::with_capacity(128);
        Self::put(head, &mut bytes);
        (!bytes.is_empty()).then_some(Self(bytes))
    }
}

impl<Bytes: AsRef<[u8]>> WholeHead<Bytes> {
    pub fn decode(&self, id: StreamId) -> Result<StreamHead, DecodeError> {
        RowState::split(self.0.as_ref())?.head(id, Timestamp(0))
    }

    /// Whether it is the `sum` of its stream's rows. Two fields may differ and mean the same. Cohorts that are
    /// overdue get merged at other moments, and each owner may give lost readers a grace of its own.
    /// Before the cluster's version 4, a row also has the time of an undeletion as that of its last change.
    pub fn is_sum(&self, sum: &StreamHead) -> bool {
        let (cohorts, tailed) = (sum.cohorts.clone(), sum.tailed);
        self.decode(sum.id).is_ok_and(|whole| {
            let changed =
                if whole.last_event() == sum.changed { sum.changed } else { whole.changed };
            StreamHead { cohorts, tailed, changed, ..whole } == *sum
        })
    }
}
