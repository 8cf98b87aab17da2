//! What the connections of one port share: memory, and the time of their threads.

use std::sync::Arc;

use freshet_admission::{MemoryPool, Priority};
use freshet_node::ClientMemory;

use super::aging::Aging;
use super::lobby::Lobby;
use super::scheduler::Scheduler;

// How far a tenant that has a pool to itself may fill it, by what the memory is for.

/// Small bodies, and the growth of a connection that is open already.
pub(super) const ESSENTIAL: Priority = Priority::fraction(15, 16);
/// Reading from sockets at full speed. Even refusals take memory until they have been written.
pub(super) const FAST_READS: Priority = Priority::fraction(13, 16);
/// New connections, requests and tails.
pub(super) const NEW_WORK: Priority = Priority::fraction(3, 4);
pub(super) const LARGE_BODY: Priority = Priority::fraction(3, 4);
/// Records that are read before their client is ready for them.
pub(super) const READ_AHEAD: Priority = Priority::fraction(1, 2);
/// All connections that have shown no valid token yet.
pub(super) const LOBBY: Priority = Priority::fraction(1, 4);
/// All requests without a valid token. Beyond this they are answered with headers alone.
pub(super) const UNAUTHENTICATED_REQUEST: Priority = Priority::fraction(1, 64);

/// The table of refused streams can then grow to about a twentieth of the memory for connections.
const BYTES_PER_AGING_STREAM: usize = 1 << 10;

pub struct Resources {
    pub(super) connections: Arc<MemoryPool>,
    pub(super) uploads: Arc<MemoryPool>,
    pub(super) responses: Arc<MemoryPool>,
    pub(super) scheduler: Scheduler,
    pub(super) lobby: Lobby,
}

impl Resources {
    /// For the threads of the current runtime.
    pub fn new(memory: ClientMemory) -> Arc<Self> {
        Arc::new(Self {
            connections: MemoryPool::new(memory.connections),
            uploads: MemoryPool::new(memory.uploads),
            responses: MemoryPool::new(memory.responses),
            scheduler: Scheduler::new(Aging::new(memory.connections / BYTES_PER_AGING_STREAM)),
            lobby: Lobby::default(),
        })
    }
}

#[cfg(test)]
pub(super) const PLENTY: ClientMemory =
    ClientMemory { connections: 1 << 30, uploads: 1 << 30, responses: 1 << 30 };
