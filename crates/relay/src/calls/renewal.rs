//! Lets a producer's append wait beyond its deadline, for an owner that is working off a backlog.
//!
//! The protocol's stock producers drop their records at any refusal. One that is sent again would only join the same
//! backlog, at its end. So the deadline of such an append is *renewed*, as if its client had been refused and had
//! come back at once, except that the append keeps its place.
//!
//! | The append | Has a whole [`CALL_DEADLINE`] from |
//! |---|---|
//! | Is deferred, and so has had no effect | Now |
//! | Is in flight | Its sending, so that a write is still acknowledged that soon after it was logged |
//!
//! Only an owner whose WAL advances is waited for. A client must soon hear of one that is dead or has lost its store.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::{BatchNo, NameHash, NodeEpoch};
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::refusals::RefusedStreams;
use freshet_membership::timing::relay::{
    CALL_DEADLINE, CHANGE_LEASE, LONGEST_RENEWED_WAIT, RENEW_DEADLINE_WITHIN,
    WORKING_WAL_ADVANCES_WITHIN,
};
use parking_lot::RwLock;

use super::pending::RelayedCall;
use crate::peers::PeerLink;

/// Each linked owner's durable prefix, and when that was last seen to advance.
#[derive(Default)]
pub(super) struct DeadlineRenewer(RwLock<BTreeMap<NodeEpoch, (BatchNo, Option<Instant>)>>);

impl DeadlineRenewer {
    /// Notes how far the WAL behind each of the `links` has got.
    pub fn observe(&self, links: &[Arc<PeerLink>], now: Instant) {
        let mut wals = self.0.write();
        let observe = |link: &Arc<PeerLink>| {
            let durable = link.durable_prefix();
            let before = wals.get(&link.peer);
            let advanced_at =
                before.and_then(|&(it, at)| if durable > it { Some(now) } else { at });
            (link.peer, (durable, advanced_at))
        };
        *wals = links.iter().map(observe).collect();
    }

    /// Renews the call's deadline, if that is near and the call may wait on.
    pub fn renew(
        &self,
        context: &NodeContext,
        pending: &mut RelayedCall,
        hash: NameHash,
        now: Instant,
    ) {
        let Some(arrived) = pending.arrived_from_patient_client() else { return };
        // An earlier sending may be in a dead owner's WAL, whose replay counts on the deadline.
        let may_wait_on = pending.call.kind.stamp().is_some() && pending.call.first_sent.is_none();
        if !may_wait_on || now + RENEW_DEADLINE_WITHIN < pending.deadline {
            return;
        }
        let (owner, since) = match &pending.sent {
            Some((link, _)) if !link.is_closed() => {
                (Some(link.peer), Instant(pending.leased_until.0 - CHANGE_LEASE))
            }
            None if pending.deferral.is_some() => {
                (context.map_watcher.peek(|map| map.shard_of(hash).owner()), now)
            }
            Some(_) | None => return,
        };
        let deadline = (since + CALL_DEADLINE).min(arrived + LONGEST_RENEWED_WAIT);
        if deadline > pending.deadline && owner.is_some_and(|it| self.is_working(it, now)) {
            pending.deadline = deadline;
            let stream = RefusedStreams::One(pending.call.name.clone());
            context.refusals.note(pending.call.class.tenant, stream, deadline - now);
        }
    }

    fn is_working(&self, owner: NodeEpoch, now: Instant) -> bool {
        let advanced_at = self.0.read().get(&owner).and_then(|&(_, at)| at);
        advanced_at.is_some_and(|at| now - at < WORKING_WAL_ADVANCES_WITHIN)
    }
}
