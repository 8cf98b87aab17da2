//! The pending calls for one stream, and the order among them. A stream has a queue only while it has calls that
//! could not be sent at once, or were [recalled](super::flights).
//!
//! A tenant can make thousands of calls wait in one queue, whose lock other tenants need. So no step
//! of a single call goes through a long queue: that has a secondary index, by [`CallClass`].

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use freshet_core::stream::Shortage;
use freshet_core::{NameHash, StreamEpoch};
use freshet_peer::wire::CallKey;

use super::group::OrderGroupId;
use super::overtakers::Overtakers;
use super::pending::{RelayedCall, Successors, logs_anonymously};
use crate::peers::PeerLink;

/// How many of the nearest calls a search looks at before it turns to the index. So a queue whose calls
/// are answered in their order needs none.
const LINEAR_SEARCH_CALLS: usize = 16;

/// The pending calls for one stream. Streams whose names have the same hash share a queue.
pub(super) struct CallQueue {
    pub hash: NameHash,
    /// In the order of their serials. They are boxed, since removing one may shift thousands that wait.
    calls: VecDeque<Box<RelayedCall>>,
    /// The serial of each call, under each of its classes. The first search that needs it builds it.
    by_class: Option<BTreeSet<(CallClass, u64)>>,
    /// The changes that are no longer in flight, and may have been applied.
    pub applied: Overtakers,
    /// The changes that may have been applied, and that a WAL would show without their IDs.
    pub anonymous: Overtakers,
}

/// A property by which calls are searched for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CallClass {
    Ordered,
    OrderedInFlight,
    OrderedUnsent,
    Member(OrderGroupId),
    Deferred(OrderGroupId),
    /// Its successors are [submitted](Successors::Submitted), and none is answered.
    Followed(OrderGroupId),
}

/// The classes that a call is in now. Each has a fixed place, so that two states can be compared.
fn classes_of(call: &RelayedCall) -> [Option<CallClass>; 5] {
    let group = call.group_id();
    [
        call.is_ordered().then_some(CallClass::Ordered),
        call.is_ordered().then_some(match call.sent {
            Some(_) => CallClass::OrderedInFlight,
            None => CallClass::OrderedUnsent,
        }),
        group.map(CallClass::Member),
        group.filter(|_| call.deferral.is_some()).map(CallClass::Deferred),
        group.filter(|_| call.successors == Successors::Submitted).map(CallClass::Followed),
    ]
}

fn index_keys(call: &RelayedCall) -> impl Iterator<Item = (CallClass, u64)> {
    classes_of(call).into_iter().flatten().map(|class| (class, call.call.id.serial))
}

fn note_if_anonymous(anonymous: &mut Overtakers, pending: &RelayedCall) {
    if pending.may_have_applied() && logs_anonymously(&pending.call) {
        anonymous.note(&pending.call, pending.call.id.serial);
    }
}

impl CallQueue {
    pub fn new(hash: NameHash) -> Self {
        Self {
            hash,
            calls: VecDeque::with_capacity(1),
            by_class: None,
            applied: Overtakers::default(),
            anonymous: Overtakers::default(),
        }
    }

    pub fn calls(&self) -> &VecDeque<Box<RelayedCall>> {
        &self.calls
    }

    /// The calls, for a pass that may change all of them. It discards the index.
    pub fn calls_mut(&mut self) -> &mut VecDeque<Box<RelayedCall>> {
        self.by_class = None;
        &mut self.calls
    }

    pub fn position(&self, serial: u64) -> Option<usize> {
        self.calls.binary_search_by_key(&serial, |it| it.call.id.serial).ok()
    }

    /// Changes the call at `index`.
    pub fn update<T>(&mut self, index: usize, change: impl FnOnce(&mut RelayedCall) -> T) -> T {
        let call = &mut self.calls[index];
        let Some(by_class) = &mut self.by_class else { return change(call) };
        let before = classes_of(call);
        let result = change(call);
        let serial = call.call.id.serial;
        for (old, new) in before.into_iter().zip(classes_of(call)).filter(|(old, new)| old != new) {
            if let Some(old) = old {
                by_class.remove(&(old, serial));
            }
            by_class.extend(new.map(|new| (new, serial)));
        }
        result
    }

    /// Adds a call, notes which calls of its group now have successors, and returns its index.
    pub fn insert(&mut self, mut pending: RelayedCall) -> usize {
        let serial = pending.call.id.serial;
        let key = CallKey { hash: self.hash, serial };
        let recalled_from = pending.group.as_ref().filter(|_| pending.sent.is_some());
        if let Some(overtaker) = recalled_from.and_then(|it| it.answered().overtaker_of(key)) {
            pending.successors = Successors::Answered;
            self.applied.note(&pending.call, overtaker);
        }
        let index = self.calls.partition_point(|it| it.call.id.serial < serial);
        let is_followed = index < self.calls.len()
            && pending.group_id().is_some_and(|group| {
                self.last_before(self.calls.len(), CallClass::Member(group)) >= Some(index)
            });
        if is_followed && pending.successors == Successors::None {
            pending.successors = Successors::Submitted;
        }
        if let Some(by_class) = &mut self.by_class {
            by_class.extend(index_keys(&pending));
        }
        self.calls.insert(index, Box::new(pending));
        self.applied.forget_before(self.calls[0].call.id.serial);
        self.anonymous.forget_before(self.calls[0].call.id.serial);
        let mut earlier = self.predecessor(index, CallClass::Member).filter(|&previous| {
            is_followed || !self.calls[index].is_next_append_after(&self.calls[previous])
        });
        while let Some(unmarked) = earlier
            && self.calls[unmarked].successors == Successors::None
        {
            self.update(unmarked, |call| call.successors = Successors::Submitted);
            earlier = self.predecessor(unmarked, CallClass::Member);
        }
        index
    }

    /// Removes a call of whose last attempt nothing more will be heard.
    pub fn remove(&mut self, index: usize) -> RelayedCall {
        let pending = *self.calls.remove(index).expect("the index is that of a call");
        if let Some(by_class) = &mut self.by_class {
            for key in index_keys(&pending) {
                by_class.remove(&key);
            }
        }
        self.end_attempt(&pending);
        pending
    }

    /// Removes a call that its owner has answered, and tells the predecessors that it has overtaken.
    pub fn remove_answered(&mut self, index: usize) -> RelayedCall {
        let mut later = index;
        while let Some(overtaken) = self.predecessor(later, CallClass::Followed) {
            self.update(overtaken, |call| call.successors = Successors::Answered);
            later = overtaken;
        }
        let mut pending = self.remove(index);
        pending.sent = None;
        if let Some(group) = &pending.group {
            group.answered().note(CallKey { hash: self.hash, serial: pending.call.id.serial });
        }
        pending
    }

    /// Records that nothing more will be heard of a call's last attempt.
    pub fn end_attempt(&mut self, pending: &RelayedCall) {
        if pending.may_have_applied() {
            self.applied.note(&pending.call, pending.call.id.serial);
        }
        note_if_anonymous(&mut self.anonymous, pending);
    }

    /// Brings [`Self::anonymous`] up to date with the calls that are still here.
    pub fn note_anonymous_changes(&mut self) {
        self.calls.iter().for_each(|pending| note_if_anonymous(&mut self.anonymous, pending));
    }

    /// If the call at `index` is a read that has overtaken an earlier call of its group, which the
    /// owner has refused and will be sent again, returns why that was refused.
    pub fn refusal_before_read(&mut self, index: usize) -> Option<Shortage> {
        if self.calls[index].is_change() {
            return None;
        }
        let refused = self.predecessor(index, CallClass::Deferred)?;
        Some(self.calls[refused].deferral.as_ref()?.shortage)
    }

    /// The call that the one at `index` must not overtake.
    pub fn ordered_before(&mut self, index: usize) -> Option<&RelayedCall> {
        self.calls.get(index).filter(|call| call.is_ordered())?;
        let previous = self.last_before(index, CallClass::Ordered)?;
        Some(&self.calls[previous])
    }

    /// Whether a new ordered call may go in a flight, of which this queue knows nothing. It may if it can
    /// overtake none of these calls, and none of them has to learn when it is answered.
    pub fn lets_fly(
        &mut self,
        link: &Arc<PeerLink>,
        epoch: StreamEpoch,
        group: Option<OrderGroupId>,
    ) -> bool {
        let mut last = |class| self.last_before(self.calls.len(), class);
        last(CallClass::OrderedUnsent).is_none()
            && group.is_none_or(|group| last(CallClass::Member(group)).is_none())
            && last(CallClass::Ordered).is_none_or(|it| self.calls[it].is_in_flight_on(link, epoch))
    }

    /// Whether an ordered call behind the one at `index` is in flight.
    pub fn has_ordered_in_flight_after(&mut self, index: usize) -> bool {
        self.last_before(self.calls.len(), CallClass::OrderedInFlight) > Some(index)
    }

    /// The latest call before the one at `index` that is for the same stream, and in this class of
    /// the same order group.
    fn predecessor(&mut self, index: usize, class: fn(OrderGroupId) -> CallClass) -> Option<usize> {
        let class = class(self.calls[index].group_id()?);
        let mut earlier = self.last_before(index, class)?;
        while self.calls[earlier].call.name != self.calls[index].call.name {
            earlier = self.last_before(earlier, class)?;
        }
        Some(earlier)
    }

    /// The index of the last call of a class among the first `end` calls.
    fn last_before(&mut self, end: usize, class: CallClass) -> Option<usize> {
        let calls = &self.calls;
        let is_of_class = |call: &RelayedCall| classes_of(call).contains(&Some(class));
        let near = end.saturating_sub(LINEAR_SEARCH_CALLS);
        let found = (near..end).rfind(|&index| is_of_class(&calls[index]));
        if found.is_some() || near == 0 {
            return found;
        }
        let build = || calls.iter().flat_map(|call| index_keys(call)).collect();
        let farther = (class, 0)..(class, calls[near].call.id.serial);
        let &(_, serial) = self.by_class.get_or_insert_with(build).range(farther).next_back()?;
        Some(self.position(serial).expect("a call leaves the index when it is removed"))
    }
}
