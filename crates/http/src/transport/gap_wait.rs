//! The wait of a producer's append whose predecessor may be in this node's own queue for CPU.
//!
//! Refusing such an append would put its retry at the end of the queue, behind its producer's later appends.
//! Each of those would be refused in turn, and that waste keeps the queue long. So the append is submitted again,
//! and goes on waiting at its owner, which stores it as soon as the predecessor comes:
//!
//! | The predecessor | The append waits until the node has begun |
//! |---|---|
//! | Has been passed by this append, whose connection has a smaller backlog | All that arrived before the append |
//! | Has failed and been sent again | All that was in the queue when the producer last made progress |
//!
//! In a lasting overload, an append that is far ahead does not get the second wait. Its producer is
//! [paused](super::producer_turn) instead.

use freshet_admission::{LONG_CPU_WAIT, MemoryPermit, Patience, cost};
use freshet_host::Instant;
use freshet_node::Requester;

use super::producer_turn::SMALLEST_GAP_TO_PAUSE;
use super::{RequestContext, priority};
use crate::timing::{GAP_RETRY_INTERVAL, RECEIVE_INTERVAL};

pub struct GapWait<'a> {
    context: &'a RequestContext,
    /// The counter that the stream last expected, and when that was first seen.
    progress: Option<(u64, Instant)>,
    /// The earliest time for another attempt. An owner that has no room for the append refuses it at once.
    next_attempt: Instant,
    _ahead: Option<MemoryPermit>,
}

impl<'a> GapWait<'a> {
    /// To be made before the append is first submitted.
    pub fn new(context: &'a RequestContext) -> Self {
        let is_far_ahead = |oldest| context.received_at() - oldest > LONG_CPU_WAIT;
        let count = || context.admission().scheduler.count_as_ahead(context.requester().tenant);
        let _ahead = context.oldest_arrival().is_some_and(is_far_ahead).then(count);
        Self { context, progress: None, next_attempt: Instant::default(), _ahead }
    }

    /// The requester for the first attempt. After a long wait for CPU its time counts from now, or it would end
    /// before the owner's wait for a predecessor does, and the append could not be submitted again.
    pub fn first_requester(&self) -> Requester {
        let (admission, requester) = (self.context.admission(), self.context.requester());
        if self.context.oldest_arrival().is_some() && requester.patience == Patience::Waits {
            return Requester { arrived: Some(admission.host.now()), ..requester };
        }
        requester
    }

    /// The requester for another attempt, after a gap from the `expected` counter to the `received` one. Its time
    /// counts from now. Returns `None` if the append is to be refused.
    pub async fn next_requester(&mut self, expected: u64, received: u64) -> Option<Requester> {
        let (admission, requester) = (self.context.admission(), self.context.requester());
        let (oldest, now) = (self.context.oldest_arrival()?, admission.host.now());
        self.progress.take_if(|(last_expected, _)| *last_expected != expected);
        let (_, progressed) = *self.progress.get_or_insert((expected, now));
        // The requests of one interval are received together, and in no particular order.
        let has_passed = oldest <= self.context.received_at() + RECEIVE_INTERVAL;
        let awaits_retry = now - oldest > LONG_CPU_WAIT && oldest <= progressed;
        let is_to_pause = || {
            received.saturating_sub(expected) >= SMALLEST_GAP_TO_PAUSE
                && admission.has_lasting_overload(requester.tenant)
        };
        let may_wait = (has_passed || awaits_retry && !is_to_pause())
            && admission.requests.admits(requester.tenant, priority::LONG_GAP_WAIT);
        if !may_wait {
            return None;
        }
        admission.host.sleep(self.next_attempt - now).await;
        self.context.acquire_cpu(cost::REQUEST).await;
        let now = admission.host.now();
        self.next_attempt = now + GAP_RETRY_INTERVAL;
        Some(Requester { arrived: Some(now), ..requester })
    }
}
