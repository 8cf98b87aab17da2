//! A call that has reached its owner, and has not been decided yet.

use std::sync::Arc;

use freshet_admission::{MemoryPool, Tenant};
use freshet_core::NameHash;
use freshet_core::stream::{
    AgeBound, Op, ProducerId, Retention, Shortage, StreamHead, shortened_retention,
};
use freshet_host::Host;
use freshet_membership::table_hash::StreamKey;
use freshet_peer::wire::{Call, CallKind, OwnerTime};

use super::fork_search::ForkSearch;
use crate::responder::Responder;

pub(crate) struct PendingCall {
    pub call: Call,
    pub key: StreamKey,
    /// For a change, the time from which its relay may have given up waiting.
    pub deadline: Option<OwnerTime>,
    pub responder: Responder,
    /// How many more times the call may enter the reorder buffer. It is zero once a wait has timed out.
    pub reorder_waits_left: u8,
    /// Whether its stream's head has been prefetched, while the call waited for its shard to arrive.
    pub has_prefetched: bool,
    /// The ages of the stream's records, once they have been looked up for this call.
    pub ages: Option<Box<[AgeBound]>>,
    pub fork_search: ForkSearch,
}

impl PendingCall {
    pub fn hash(&self) -> NameHash {
        self.key.hash
    }

    pub fn tenant(&self) -> Tenant {
        self.responder.class.tenant
    }

    /// The producer that the call names, if it is an append with a stamp.
    pub fn producer(&self) -> Option<&ProducerId> {
        match &self.call.kind {
            CallKind::Do(op) => op.producer(),
            _ => None,
        }
    }

    /// The shorter retention that the call sets, if it has yet to learn the ages of the stream's records.
    pub fn lacks_ages_for(&self, head: &StreamHead) -> Option<Retention> {
        match &self.call.kind {
            CallKind::Do(Op::Configure(change) | Op::ConfigureOnly(_, change))
                if self.ages.is_none() =>
            {
                shortened_retention(head, change)
            }
            _ => None,
        }
    }

    /// Readies the next round of the search, if the call is a deletion that has yet to learn whether any of the stream's
    /// forks exists. Returns whether it must wait for that.
    pub fn must_search_forks(&mut self, head: &StreamHead, now: OwnerTime) -> bool {
        let round = self.fork_search.next_round(&self.call.kind, head);
        let round = round.filter(|_| !self.is_abandoned(now));
        self.fork_search = round.unwrap_or(self.fork_search);
        round.is_some()
    }

    /// Takes out what the call asks for, which the rules consume. An inspection is left in its place.
    pub fn take_kind(&mut self) -> CallKind {
        std::mem::replace(&mut self.call.kind, CallKind::Do(Op::Inspect))
    }

    /// Whether the call ends a subscription. Such a call has no answer, and so cannot be refused.
    pub fn is_unsubscribe(&self) -> bool {
        matches!(self.call.kind, CallKind::Unsubscribe)
    }

    /// Whether this is a change whose client may have been answered, because its deadline has come or its
    /// relay has given up. It must not be decided: the client may have gone on to change the stream.
    pub fn is_abandoned(&self, now: OwnerTime) -> bool {
        self.deadline
            .is_some_and(|deadline| now >= deadline || self.responder.caller.has_given_up(deadline))
    }

    /// Reserves the memory that the call holds while it waits, and `extra_bytes` for what waits with it.
    /// If there is none, refuses the call.
    pub fn reserve_or_refuse(
        mut self,
        extra_bytes: usize,
        memory: &Arc<MemoryPool>,
        host: &Host,
    ) -> Option<Self> {
        if self.responder.memory.is_none() || extra_bytes > 0 {
            let bytes = self.call.kind.bytes() + extra_bytes;
            self.responder.memory = None;
            self.responder.memory = self.responder.class.try_take(memory, bytes);
        }
        if self.responder.memory.is_some() || self.is_unsubscribe() {
            return Some(self);
        }
        self.responder.send_overloaded(Shortage::Memory, host);
        None
    }

    /// Tells the relay to send the call to the shard's next owner.
    pub fn refuse_as_not_owner(self) {
        if !self.is_unsubscribe() {
            self.responder.send_not_owner();
        }
    }
}
