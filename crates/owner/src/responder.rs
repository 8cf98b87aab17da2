//! The way back from an owner to the relay that made a call.

use std::sync::Arc;

use freshet_admission::{MemoryPermit, MemoryPool};
use freshet_core::stream::fork::{Ancestor, ForkReply, Lineage, SourceRange};
use freshet_core::stream::{Answer, Outcome, Refusal, Shortage, add_salts};
use freshet_core::{Salts, Span, StreamTag};
use freshet_host::{Event, Host};
use freshet_peer::Caller;
use freshet_peer::admission::TrafficClass;
use freshet_peer::waits::CallWaits;
use freshet_peer::wire::{CallAnswer, CallKey, PeerResponse};

/// Sends the one answer to a call.
pub struct Responder {
    pub caller: Caller,
    pub key: CallKey,
    /// The tag of the stream against which the call was decided.
    pub tag: StreamTag,
    /// That stream's salts, after any change that the call has made.
    pub salts: Salts,
    pub class: TrafficClass,
    /// Whether the call is a tail's. Its records go ahead of other reads', in chunks that suit the
    /// link.
    pub is_tail: bool,
    pub is_change: bool,
    /// The memory that the call holds while it waits, or that its answer holds if that is a large one.
    pub memory: Option<MemoryPermit>,
    /// Whoever ends a wait counts it, before the answer is sent.
    pub waits: CallWaits,
}

impl Responder {
    /// Reserves memory for `answer` if it is of a kind that can be large, and returns whether it may be
    /// sent. This must come before the answer waits for anything, and before its call has any effect.
    pub fn reserve_for(&mut self, answer: &Answer, pool: &Arc<MemoryPool>) -> bool {
        let bytes = bulk_bytes(answer);
        if bytes == 0 {
            return true;
        }
        // The call's own memory is returned first, or a pool that is full of waiting calls would refuse
        // each of them when it is done.
        self.memory = None;
        self.memory = self.class.try_take(pool, bytes).filter(|it| self.caller.has_room_for(it));
        self.memory.is_some()
    }

    /// Whether the outcome is of a kind that can be large, and so must be sent by itself.
    pub fn is_large(outcome: &Outcome) -> bool {
        outcome.as_ref().is_ok_and(|answer| bulk_bytes(answer) > 0)
    }

    pub fn answer(&self, mut outcome: Outcome) -> CallAnswer {
        let tag = add_salts(&mut outcome, self.tag, &self.salts);
        (self.key, outcome, tag, self.waits)
    }

    /// Sends the answer. If the link has become congested, a tenant that holds much memory gets a
    /// refusal in place of its records.
    pub fn send(self, outcome: Outcome) {
        let (key, outcome, tag, waits) = self.answer(outcome);
        let Self { caller, is_tail, memory, .. } = self;
        if !Self::is_large(&outcome) {
            return caller.send(PeerResponse::answer((key, outcome, tag, waits)));
        }
        let memory = memory.expect("a large answer is sent only with its memory reserved");
        if outcome.as_ref().is_ok_and(|it| it.chunk().is_some()) && !caller.has_room_for(&memory) {
            let refusal = Refusal::Overloaded(Shortage::Memory);
            return caller.send(PeerResponse::Answer(key, Err(refusal), tag, waits));
        }
        let answer = PeerResponse::answer((key, outcome, tag, waits));
        let unsent = if is_tail { caller.try_send(answer, memory.bytes()) } else { Some(answer) };
        if let Some(answer) = unsent {
            caller.send_bulk(answer, memory);
        }
    }

    /// Refuses a call that has had no effect. Its relay sends it again, if its client can wait.
    pub fn send_overloaded(self, shortage: Shortage, host: &Host) {
        host.note(Event::Overloaded);
        self.send(Err(Refusal::Overloaded(shortage)));
    }

    pub fn send_not_owner(self) {
        self.caller.send(PeerResponse::NotOwner(self.key));
    }
}

/// The memory of the part of an answer that can be large. The rest is at most about a kilobyte.
fn bulk_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Read(chunk) => chunk.spans.iter().map(Span::memory_bytes).sum(),
        Answer::Page(page) => page.chunk.spans.iter().map(Span::memory_bytes).sum(),
        Answer::Fork(reply) => fork_reply_bytes(reply),
        Answer::Created(_)
        | Answer::Found(_)
        | Answer::Appended(_)
        | Answer::Deleted
        | Answer::DeletedForGood(_)
        | Answer::Claimed { .. }
        | Answer::LookedUp { .. } => 0,
    }
}

fn fork_reply_bytes(reply: &ForkReply) -> usize {
    match reply {
        ForkReply::Relatives(page) => {
            let fork_refs = page.fork_refs.iter().map(|(_, it)| it.bytes());
            fork_refs.chain(page.lineage.as_ref().map(Lineage::distant_bytes)).sum()
        }
        ForkReply::Taken(_, lineage) => lineage.distant_bytes(),
        ForkReply::RefAdded { distant, originals, annotations, .. } => {
            let meta = annotations.meta.as_ref().map_or(0, |meta| meta.as_str().len());
            distant.iter().map(Ancestor::bytes).sum::<usize>() + size_of_val(&originals[..]) + meta
        }
        ForkReply::Inherited { sources, .. } => {
            let distant = sources.iter().skip(1);
            distant.map(|(name, _)| size_of::<SourceRange>() + name.as_str().len()).sum()
        }
        ForkReply::Later(ids) => size_of_val(&ids[..]),
        ForkReply::Originals(ends) => size_of_val(&ends[..]),
        ForkReply::NeedsOnly(ranges) => size_of_val(ranges.get(1..).unwrap_or_default()),
        ForkReply::Vacant(_)
        | ForkReply::Roots { .. }
        | ForkReply::Undeleted
        | ForkReply::KeptReleased
        | ForkReply::Alive
        | ForkReply::Aborted
        | ForkReply::RefDropped
        | ForkReply::RefNarrowed
        | ForkReply::RefRestored
        | ForkReply::RefIntact
        | ForkReply::NameFenced
        | ForkReply::Flushed(_)
        | ForkReply::LineageExtended => 0,
    }
}
