//! The way back from an owner to the relay that made a call.

use freshet_admission::MemoryPermit;
use freshet_core::stream::{Answer, Outcome, Refusal, Shortage};
use freshet_host::{Event, Host};

use crate::admission::TrafficClass;
use crate::peer::Caller;
use crate::peer::wire::{CallKey, PeerResponse};

/// Sends the one answer to a call.
pub(crate) struct Responder {
    pub caller: Caller,
    pub key: CallKey,
    pub class: TrafficClass,
    /// Whether the call is a tail's. Its records go ahead of other reads', in chunks that suit the
    /// link.
    pub is_tail: bool,
    /// The memory that the call holds while it waits, or that its answer holds if it has records.
    pub memory: Option<MemoryPermit>,
}

impl Responder {
    /// Sends the answer. If the link is congested, a tenant that holds much memory gets a refusal
    /// in place of its records.
    pub fn send(self, outcome: Outcome) {
        let is_bulky = matches!(&outcome, Ok(Answer::Read(chunk)) if !chunk.spans.is_empty());
        let is_heavy_user = |memory: &MemoryPermit| memory.pool().is_heavy_user(memory.tenant());
        if is_bulky && self.caller.is_congested() && self.memory.as_ref().is_none_or(is_heavy_user)
        {
            let refusal = Refusal::Overloaded(Shortage::Memory);
            return self.caller.send(PeerResponse::Answer(self.key, Err(refusal)));
        }
        let answer = PeerResponse::Answer(self.key, outcome);
        if is_bulky && !self.is_tail {
            self.caller.send_bulk(answer, self.memory)
        } else {
            self.caller.send(answer)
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
