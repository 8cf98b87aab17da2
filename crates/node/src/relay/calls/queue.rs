//! The pending calls for one stream, and the order among them.

use std::collections::VecDeque;

use freshet_core::NameHash;
use freshet_core::stream::Shortage;

use super::pending::{RelayedCall, Successors};

/// The pending calls for one stream. Streams whose names have the same hash share a queue.
pub(super) struct CallQueue {
    pub hash: NameHash,
    /// In the order of their serials.
    pub calls: VecDeque<RelayedCall>,
    /// The highest serial of a change that is no longer in flight, and may have been applied.
    pub last_applied_serial: u64,
}

impl CallQueue {
    pub fn new(hash: NameHash) -> Self {
        Self { hash, calls: VecDeque::with_capacity(1), last_applied_serial: 0 }
    }

    /// Adds a new call, tells its predecessors that they have a successor, and returns its index.
    pub fn push(&mut self, pending: RelayedCall) -> usize {
        {
            let mut earlier = predecessors(&pending, self.calls.iter_mut()).peekable();
            if earlier.peek().is_some_and(|previous| !pending.is_next_append_after(previous)) {
                let unmarked = earlier.take_while(|call| call.successors == Successors::None);
                unmarked.for_each(|call| call.successors = Successors::Submitted);
            }
        }
        self.calls.push_back(pending);
        self.calls.len() - 1
    }

    /// Removes a call of whose last attempt nothing more will be heard.
    pub fn remove(&mut self, index: usize) -> RelayedCall {
        let pending = self.calls.remove(index).expect("the index is that of a call");
        self.end_attempt(&pending);
        pending
    }

    /// Removes a call that its owner has answered, and tells the predecessors that it has overtaken.
    pub fn remove_answered(&mut self, index: usize) -> RelayedCall {
        let mut pending = self.remove(index);
        pending.sent = None;
        predecessors(&pending, self.calls.range_mut(..index))
            .filter(|call| call.successors != Successors::None)
            .take_while(|call| call.successors == Successors::Submitted)
            .for_each(|call| call.successors = Successors::Answered);
        pending
    }

    /// Records that nothing more will be heard of a call's last attempt.
    pub fn end_attempt(&mut self, pending: &RelayedCall) {
        if pending.may_have_applied() {
            self.last_applied_serial = self.last_applied_serial.max(pending.call.id.serial);
        }
    }

    /// If the call at `index` is a read that has overtaken an earlier call of its group, which the
    /// owner has refused and will be sent again, returns why that was refused.
    pub fn refusal_before_read(&mut self, index: usize) -> Option<Shortage> {
        let mut calls = self.calls.range_mut(..=index);
        let read = calls.next_back().filter(|call| !call.is_change())?;
        predecessors(read, calls).find_map(|call| Some(call.deferral.as_ref()?.shortage))
    }

    /// The call that the one at `index` must not overtake.
    pub fn ordered_before(&self, index: usize) -> Option<&RelayedCall> {
        self.calls.get(index).filter(|call| call.is_ordered())?;
        self.calls.range(..index).rev().find(|call| call.is_ordered())
    }
}

/// Those of the `earlier` calls that are in the same order group as `pending`, and for the same
/// stream. The latest comes first.
fn predecessors<'a>(
    pending: &RelayedCall,
    earlier: impl DoubleEndedIterator<Item = &'a mut RelayedCall>,
) -> impl Iterator<Item = &'a mut RelayedCall> {
    let group_start = pending.group.map_or(u64::MAX, |group| group.0);
    earlier
        .rev()
        .take_while(move |other| other.call.id.serial > group_start)
        .filter(|other| other.group == pending.group && other.call.name == pending.call.name)
}
