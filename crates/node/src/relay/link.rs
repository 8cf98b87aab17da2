//! The two ends of a link. A node's own owner is reached over one too, without the encoding.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

use freshet_core::{BatchNo, NodeEpoch};
use tokio::sync::mpsc::UnboundedSender;

use crate::owner::Owner;
use crate::peer::Caller;
use crate::peer::pipe::Outbox;
use crate::peer::wire::{Call, ListRequest, PeerRequest, PeerResponse};

/// A busy link gets a ping each tick for as long as anything comes back, so this many in flight mean
/// a queueing delay of 600 ms. A peer that is dead or paused never has more than three.
const BACKLOGGED_PINGS: u64 = 4;

/// The relay's end. Once closed it stays closed, and the next connection is a new link.
pub(crate) struct Link {
    pub peer: NodeEpoch,
    way: Way,
    closed: AtomicBool,
}

enum Way {
    Local(Arc<Owner>, Caller),
    Remote(Arc<Remote>),
}

#[derive(Default)]
pub(super) struct Remote {
    pub outbox: Outbox,
    pub durable: AtomicU64,
    /// Ticks since a ping that nothing has followed. Ticks, unlike time, stop while this node is
    /// paused, so it does not wake up to find that everybody else has gone quiet.
    pub unanswered: AtomicU32,
    /// Ticks since a ping was last answered.
    pub since_pong: AtomicU32,
    /// The pings sent and the pongs received so far. They queue among the calls and the answers.
    pings: AtomicU64,
    pub pongs: AtomicU64,
    /// Ticks since any bytes arrived.
    pub since_bytes: AtomicU32,
    /// A call has been sent since the last tick.
    pub used: AtomicBool,
}

impl Remote {
    /// Returns the number of pongs at which this ping has been answered.
    pub fn ping(&self) -> u64 {
        let number = self.pings.fetch_add(1, Relaxed) + 1;
        self.outbox.send(&PeerRequest::Ping);
        number
    }
}

impl Link {
    pub(super) fn local(owner: Arc<Owner>, responses: UnboundedSender<PeerResponse>) -> Arc<Self> {
        Self::new(owner.epoch, Way::Local(owner, Caller::Local(responses)))
    }

    pub(super) fn remote(peer: NodeEpoch, remote: Arc<Remote>) -> Arc<Self> {
        Self::new(peer, Way::Remote(remote))
    }

    fn new(peer: NodeEpoch, way: Way) -> Arc<Self> {
        Arc::new(Self { peer, way, closed: AtomicBool::new(false) })
    }

    pub fn call(&self, call: Call) {
        match &self.way {
            Way::Local(owner, caller) => owner.submit(call, caller),
            Way::Remote(remote) => {
                remote.used.store(true, Relaxed);
                remote.outbox.send(&PeerRequest::Call(call));
            }
        }
    }

    pub fn inquire(&self, inquiry: ListRequest) {
        match &self.way {
            Way::Local(owner, caller) => owner.list(inquiry, caller),
            Way::Remote(remote) => {
                remote.used.store(true, Relaxed);
                remote.outbox.send(&PeerRequest::List(inquiry));
            }
        }
    }

    pub fn ask_for_map(&self, after: freshet_core::LogPosition) {
        if let Way::Remote(remote) = &self.way {
            remote.outbox.send(&PeerRequest::Map(after));
        }
    }

    /// The owner's durable prefix, as last heard. A call that is sent now is decided after it.
    pub fn durable(&self) -> BatchNo {
        match &self.way {
            Way::Local(owner, _) => owner.durable(),
            Way::Remote(remote) => BatchNo(remote.durable.load(Relaxed)),
        }
    }

    /// Whether to send a call now. One that waits instead is known to have had no effect.
    pub fn is_lively(&self) -> bool {
        !self.is_closed()
            && match &self.way {
                Way::Local(..) => true,
                Way::Remote(r) => r.unanswered.load(Relaxed) < 3 && !r.outbox.is_congested(),
            }
    }

    /// Whether the owner is answering, but calls queue on their way to it or back.
    pub fn is_backlogged(&self) -> bool {
        let Way::Remote(remote) = &self.way else { return false };
        remote.pings.load(Relaxed) >= remote.pongs.load(Relaxed) + BACKLOGGED_PINGS
    }

    /// Sends a ping behind the calls so far, and returns its number for [`Self::has_answered`].
    pub fn ping(&self) -> u64 {
        match &self.way {
            Way::Local(..) => 0,
            Way::Remote(remote) => remote.ping(),
        }
    }

    pub fn has_answered(&self, ping: u64) -> bool {
        match &self.way {
            Way::Local(..) => true,
            Way::Remote(remote) => remote.pongs.load(Relaxed) >= ping,
        }
    }

    pub fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    pub(super) fn close(&self) {
        self.closed.store(true, Relaxed);
    }
}
