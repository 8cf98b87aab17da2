//! The owner's end of a link.

use std::sync::Arc;

use freshet_admission::MemoryPermit;
use tokio::sync::mpsc::UnboundedSender;

use super::pipe::Outbox;
use super::wire::PeerResponse;

/// The owner's end: where answers and updates go. Cheap to clone.
#[derive(Clone)]
pub(crate) enum Caller {
    /// Bounded by the relay's limit on calls, and the owner's on entries.
    Local(UnboundedSender<PeerResponse>),
    Remote(Arc<Outbox>),
    /// The owner's own errands.
    Nobody,
}

impl Caller {
    pub fn send(&self, response: PeerResponse) {
        match self {
            Self::Local(responses) => drop(responses.send(response)),
            Self::Remote(outbox) => outbox.send(&response),
            Self::Nobody => {}
        }
    }

    /// Whatever is sent later may overtake this. Its `memory` is held until it has been sent.
    pub fn send_bulky(&self, response: PeerResponse, memory: Option<MemoryPermit>) {
        match self {
            Self::Remote(outbox) => outbox.send_bulky(&response, memory),
            Self::Local(_) | Self::Nobody => self.send(response),
        }
    }

    pub fn turn_bytes(&self) -> usize {
        match self {
            Self::Remote(outbox) => outbox.turn_bytes(),
            Self::Local(_) | Self::Nobody => usize::MAX,
        }
    }

    pub fn read_bytes(&self) -> usize {
        match self {
            Self::Remote(outbox) => outbox.read_bytes(),
            Self::Local(_) | Self::Nobody => usize::MAX,
        }
    }

    pub fn is_congested(&self) -> bool {
        matches!(self, Self::Remote(outbox) if outbox.is_congested())
    }

    pub fn is_gone(&self) -> bool {
        matches!(self, Self::Remote(outbox) if outbox.is_closed())
    }
}

impl PartialEq for Caller {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Remote(a), Self::Remote(b)) => Arc::ptr_eq(a, b),
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }
}
