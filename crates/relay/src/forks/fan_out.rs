//! The memory of a request that works on many streams at once, which must be reserved before that work begins.
//!
//! Like the room for a batch's results, it comes from the pool for responses. In the pool for requests, the bodies of
//! the requests that wait for it could leave none.

use freshet_admission::{MemoryPermit, Priority};
use freshet_core::stream::{Refusal, Shortage};
use freshet_membership::context::NodeContext;
use freshet_peer::admission::Requester;

/// Roughly the memory that each stream takes, besides that of its calls: a future, its name and an answer.
pub(super) const BYTES_PER_STREAM: usize = 3 << 10;
/// Leaves room for the tenant's responses. Replays do not count, so that they starve no erasure.
const PRIORITY: Priority = Priority::fraction(5, 8).beside_transfers();
/// Leaves room for all of the tenant's other requests.
const SPARE_PRIORITY: Priority = Priority::fraction(1, 4);

/// Reserves memory for one request.
#[derive(Clone, Copy)]
pub struct FanOut<'a> {
    context: &'a NodeContext,
    requester: Requester,
}

impl<'a> FanOut<'a> {
    pub fn new(context: &'a NodeContext, requester: Requester) -> Self {
        Self { context, requester }
    }

    /// Waits for the memory for this many streams, for as long as the client's patience allows.
    pub async fn reserve(self, streams: usize) -> Result<MemoryPermit, Refusal> {
        let Requester { tenant, patience, .. } = self.requester;
        let pool = &self.context.admission.responses;
        let memory = pool.take(tenant, streams * BYTES_PER_STREAM, PRIORITY);
        let memory = self.context.host.timeout(patience.longest_wait(), memory).await;
        memory.flatten().ok_or(Refusal::Overloaded(Shortage::Memory))
    }

    /// Takes memory that only makes a request faster, if the pool for requests has plenty.
    pub(super) fn try_reserve_spare(self, streams: usize) -> Option<MemoryPermit> {
        let pool = &self.context.admission.requests;
        pool.try_take(self.requester.tenant, streams * BYTES_PER_STREAM, SPARE_PRIORITY)
    }
}
