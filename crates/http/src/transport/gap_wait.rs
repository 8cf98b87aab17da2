//! The wait of a producer's append whose predecessor may be in this node's own queue for CPU.
//!
//! Refusing such an append would put its retry at the end of the queue, behind its producer's later appends.
//! Each of those would be refused in turn, and that waste keeps the queue long. So the append *falls back* into
//! the queue, and is submitted again in its turn:
//!
//! | The predecessor | The append waits for |
//! |---|---|
//! | Has been passed by this append, whose connection has a smaller backlog | All that arrived before the append |
//! | Has failed and been sent again, or has fallen back itself | All that is in the queue now |
//!
//! It is refused once a whole queue has gone by without any progress of its producer.

use freshet_admission::MemoryPermit;
use freshet_host::Instant;
use freshet_node::Requester;

use super::{RequestContext, priority};
use crate::timing::{LONG_CPU_WAIT, RECEIVE_INTERVAL};

pub struct GapWait<'a> {
    context: &'a RequestContext,
    has_met_gap: bool,
    /// The counter that the stream expected when the append last went to the end of the queue.
    last_expected: Option<u64>,
    _ahead: Option<MemoryPermit>,
}

impl<'a> GapWait<'a> {
    /// To be made before the append is first submitted.
    pub fn new(context: &'a RequestContext) -> Self {
        let is_far_ahead = |oldest| context.received_at() - oldest > LONG_CPU_WAIT;
        let count = || context.admission().scheduler.count_as_ahead(context.requester().tenant);
        let _ahead = oldest_arrival(context).is_some_and(is_far_ahead).then(count);
        Self { context, has_met_gap: false, last_expected: None, _ahead }
    }

    /// Waits after a gap before which the stream `expected` this counter. Returns the requester for another
    /// attempt, whose time counts from now, or `None` if the append is to be refused.
    pub async fn fall_back(&mut self, expected: u64) -> Option<Requester> {
        let (admission, requester) = (self.context.admission(), self.context.requester());
        let Requester { tenant, patience, .. } = requester;
        let (oldest, now) = (oldest_arrival(self.context)?, admission.host.now());
        // The requests of one interval are received together, and in no particular order.
        let own_place = self.context.received_at() + RECEIVE_INTERVAL;
        let is_first_gap = !std::mem::replace(&mut self.has_met_gap, true);
        let place = if is_first_gap && oldest <= own_place {
            own_place
        } else if now - oldest > LONG_CPU_WAIT
            && self.last_expected.replace(expected) != Some(expected)
            && admission.requests.admits(tenant, priority::FALLING_BACK)
        {
            now
        } else {
            return None;
        };
        admission.scheduler.fall_back(tenant, patience, place).await;
        Some(Requester { arrived: Some(admission.host.now()), ..requester })
    }
}

fn oldest_arrival(context: &RequestContext) -> Option<Instant> {
    let Requester { tenant, patience, .. } = context.requester();
    context.admission().scheduler.oldest_arrival(tenant, patience)
}
