//! The order in which polls get memory when there is too little for all. No I/O.
//!
//! A poll that finds no memory is refused, and waits at its relay, since it would need memory to wait here.
//! It comes back with a count of its refusals, which is its place in the queue. While one of a tenant's
//! polls is waiting, those that have waited less than half as long are refused too. So a feed that has just
//! been answered goes to the back, and the longer the first in the queue waits, the fewer compete with it.

use std::collections::BTreeMap;

use freshet_admission::Tenant;
use freshet_host::Instant;
use freshet_membership::timing::owner::FEED_POLL_RETURN;

#[derive(Default)]
pub(super) struct PollSeniority {
    /// For each tenant, the most refusals of a poll that has found no memory, and when it will be back.
    eldest: BTreeMap<Tenant, (u32, Instant)>,
}

impl PollSeniority {
    pub fn admits(&self, tenant: Tenant, refusals: u32, now: Instant) -> bool {
        self.waiting(tenant, now).is_none_or(|most| refusals >= most.div_ceil(2))
    }

    /// Notes that there was no memory for a poll that had been refused so often before.
    pub fn note_shortage(&mut self, tenant: Tenant, refusals: u32, now: Instant) {
        let refusals = refusals.saturating_add(1);
        if self.waiting(tenant, now).is_none_or(|most| refusals >= most) {
            self.eldest.insert(tenant, (refusals, now + FEED_POLL_RETURN));
        }
    }

    fn waiting(&self, tenant: Tenant, now: Instant) -> Option<u32> {
        self.eldest.get(&tenant).filter(|(_, back)| now < *back).map(|&(refusals, _)| refusals)
    }
}
