//! The owner's end of a link.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

use freshet_admission::MemoryPermit;
use freshet_membership::table_hash::StreamKey;
use tokio::sync::mpsc::UnboundedSender;

use super::deadline::OwnerTime;
use super::send_buffer::SendBuffer;
use super::wire::{CallAnswer, PeerResponse, Update};

/// Updates for this node's own relay, which shares the owner's keys and so needs no names.
pub type KeyedUpdates = Vec<(StreamKey, Update)>;

/// The relay that made a call, as the owner sees it: where answers and updates go. Cheap to clone.
#[derive(Clone)]
pub enum Caller {
    Own(Arc<OwnRelay>),
    /// The owner itself has made the call, and waits for the answer.
    Local(UnboundedSender<PeerResponse>),
    Remote(Arc<SendBuffer>),
    /// The owner itself has made the call, and needs no answer.
    Nobody,
}

/// This node's own relay. Answers that the owner gives under no lock reach it by a function call, on the
/// owner's thread. All else goes through channels, since the relay takes its own locks before the owner's.
pub struct OwnRelay {
    on_answers: Box<dyn Fn(Vec<CallAnswer>) + Send + Sync>,
    /// It needs no bound of its own, because the relay limits its calls.
    channel: UnboundedSender<PeerResponse>,
    /// One for each thread. These need no bound either, because the owner limits the WAL entries that updates
    /// come from.
    update_channels: Vec<UnboundedSender<KeyedUpdates>>,
    /// How many responses in the channel turn a call away. No answer may overtake those, or the relay would
    /// send such a call again behind a later one that has been applied.
    queued_refusals: AtomicUsize,
    /// The [`OwnerTime`] up to which the relay has [revoked](Caller::revoke_leases) its changes' deadlines.
    revoked_until: AtomicU64,
}

impl OwnRelay {
    pub fn new(
        channel: UnboundedSender<PeerResponse>,
        update_channels: Vec<UnboundedSender<KeyedUpdates>>,
        on_answers: impl Fn(Vec<CallAnswer>) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let on_answers = Box::new(on_answers);
        Arc::new(Self {
            on_answers,
            channel,
            update_channels,
            queued_refusals: 0.into(),
            revoked_until: 0.into(),
        })
    }

    /// Sends the updates of streams in one of the owner's lanes, behind that lane's earlier ones.
    pub(super) fn send_updates(&self, lane: usize, updates: KeyedUpdates) {
        drop(self.update_channels[lane % self.update_channels.len()].send(updates));
    }

    fn send(&self, response: PeerResponse) {
        if response.turns_call_away() {
            self.queued_refusals.fetch_add(1, SeqCst);
        }
        drop(self.channel.send(response));
    }

    /// Notes that the relay has dealt with so many responses that turn a call away.
    pub fn note_refusals_received(&self, count: usize) {
        self.queued_refusals.fetch_sub(count, SeqCst);
    }
}

impl Caller {
    /// Sends a response. While the owner is acknowledging a batch, responses are gathered.
    pub fn send(&self, response: PeerResponse) {
        match self {
            Self::Own(relay) => relay.send(response),
            Self::Local(responses) => drop(responses.send(response)),
            Self::Remote(buffer) => match response.updated_stream() {
                Some(stream) => buffer.send_update(&response, stream),
                None => buffer.send_gathered(&response),
            },
            Self::Nobody => {}
        }
    }

    /// Sends many small answers at once, in their order. No lock of the owner may be held.
    pub fn send_answers(&self, answers: Vec<CallAnswer>) {
        match self {
            Self::Own(relay) if relay.queued_refusals.load(SeqCst) == 0 => {
                (relay.on_answers)(answers)
            }
            Self::Remote(buffer) => {
                buffer.send_all(answers.into_iter().map(|it| (PeerResponse::answer(it), false)))
            }
            _ => answers.into_iter().for_each(|answer| self.send(PeerResponse::answer(answer))),
        }
    }

    /// Sends a response of about `bytes` ahead of the bulk ones, unless that would congest the link.
    /// Returns the response if it was not sent.
    pub fn try_send(&self, response: PeerResponse, bytes: usize) -> Option<PeerResponse> {
        let stream = response.updated_stream();
        match self {
            Self::Remote(buffer) if buffer.try_send_gathered(&response, bytes, stream) => {}
            Self::Remote(_) => return Some(response),
            Self::Own(_) | Self::Local(_) | Self::Nobody => self.send(response),
        }
        None
    }

    /// Sends a response that may be large, and that later ones may overtake. `memory` is held until
    /// it has been sent.
    pub fn send_bulk(&self, response: PeerResponse, memory: MemoryPermit) {
        match self {
            Self::Remote(buffer) => buffer.send_bulk(&response, memory),
            Self::Own(_) | Self::Local(_) | Self::Nobody => self.send(response),
        }
    }

    /// See [`SendBuffer::quantum_bytes`].
    pub fn quantum_bytes(&self) -> usize {
        match self {
            Self::Remote(buffer) => buffer.quantum_bytes(),
            Self::Own(_) | Self::Local(_) | Self::Nobody => usize::MAX,
        }
    }

    /// See [`SendBuffer::max_read_bytes`].
    pub fn max_read_bytes(&self) -> usize {
        match self {
            Self::Remote(buffer) => buffer.max_read_bytes(),
            Self::Own(_) | Self::Local(_) | Self::Nobody => usize::MAX,
        }
    }

    /// Whether the link has room for a large answer that holds `memory`. A congested link has room only
    /// for the tenants that hold little.
    pub fn has_room_for(&self, memory: &MemoryPermit) -> bool {
        let is_congested = matches!(self, Self::Remote(buffer) if buffer.is_congested());
        !is_congested || !memory.pool().is_heavy_user(memory.tenant())
    }

    /// Keeps the owner from deciding any more of its own relay's changes whose deadlines are `until` or earlier.
    /// Returns `false` for any other caller.
    pub fn revoke_leases(&self, until: OwnerTime) -> bool {
        let Self::Own(relay) = self else { return false };
        relay.revoked_until.fetch_max(until.0, SeqCst);
        true
    }

    /// Whether the relay may have answered the client of a change before its `deadline`.
    pub fn has_given_up(&self, deadline: OwnerTime) -> bool {
        match self {
            Self::Own(relay) => deadline.0 <= relay.revoked_until.load(SeqCst),
            _ => self.is_gone(),
        }
    }

    /// Whether the link has closed.
    pub fn is_gone(&self) -> bool {
        matches!(self, Self::Remote(buffer) if buffer.is_closed())
    }
}

impl PartialEq for Caller {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Remote(a), Self::Remote(b)) => Arc::ptr_eq(a, b),
            (Self::Local(a), Self::Local(b)) => a.same_channel(b),
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::StreamTag;
    use freshet_core::stream::Answer;
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;
    use crate::wire::CallKey;

    #[test]
    fn no_answer_reaches_the_own_relay_ahead_of_an_earlier_refusal() {
        let ((channel, queued), (direct, posted)) = (unbounded_channel(), unbounded_channel());
        let relay = OwnRelay::new(channel, Vec::new(), move |answers| drop(direct.send(answers)));
        let caller = Caller::Own(relay.clone());
        let answers = || {
            vec![(
                CallKey::default(),
                Ok(Answer::Deleted),
                StreamTag::unknown(),
                Default::default(),
            )]
        };

        caller.send(PeerResponse::NotOwner(CallKey::default()));
        caller.send_answers(answers());
        assert_eq!((queued.len(), posted.len()), (2, 0));

        relay.note_refusals_received(1);
        caller.send_answers(answers());
        assert_eq!((queued.len(), posted.len()), (2, 1));
    }
}
