//! Keeps a late erasure of a name or a prefix from deleting a stream that came after its request.
//!
//! An erasure finds its streams, and then deletes them by their IDs. In between, a late one asks each stream's owner
//! [whether the stream is that old](freshet_core::stream::LateRule::Erasure). One that is not fails the whole erasure.

use std::time::Duration;

use freshet_admission::{LATE_AFTER, RequestArrival};
use freshet_core::StreamName;
use freshet_core::cluster::ClusterVersion;
use freshet_core::stream::fork::ForkStep;
use freshet_core::stream::{Refusal, Terms};
use freshet_host::Instant;
use freshet_membership::timing::relay::PREFIX_ERASURE_LATE_AFTER;
use freshet_peer::admission::Requester;
use futures::future::try_join_all;

use crate::calls::{CallTable, UnsentCall};

pub struct LateErasureCheck<'a> {
    calls: &'a CallTable,
    requester: Requester,
    /// The request's arrival, and from when the erasure is late.
    late: Option<(RequestArrival, Instant)>,
}

impl<'a> LateErasureCheck<'a> {
    /// For an erasure of a name that begins now.
    pub fn of_name(calls: &'a CallTable, requester: Requester) -> Self {
        Self::new(calls, requester, LATE_AFTER)
    }

    /// For an erasure of a prefix that begins now.
    pub fn of_prefix(calls: &'a CallTable, requester: Requester) -> Self {
        Self::new(calls, requester, PREFIX_ERASURE_LATE_AFTER)
    }

    fn new(calls: &'a CallTable, requester: Requester, late_after: Duration) -> Self {
        let now = calls.context.host.now();
        // An earlier version could only refuse every erasure that is slow.
        let can_check = calls.context.map().version() >= ClusterVersion::V4;
        let late = requester.arrival.and_then(|arrival| match arrival.is_late(now) {
            true => Some((arrival, now)),
            false => can_check.then_some((arrival, arrival.earliest + late_after)),
        });
        Self { calls, requester, late }
    }

    /// Whether the erasure is late by now.
    pub fn is_due(&self) -> bool {
        self.late.is_some_and(|(_, from)| self.calls.context.host.now() >= from)
    }

    /// Fails if the erasure is late, and one of these names may have a later stream. Whatever has been found under them
    /// before a success is safe to delete.
    pub async fn run(&self, names: &[StreamName]) -> Result<(), Refusal> {
        let Some((arrival, _)) = self.late.filter(|_| self.is_due()) else { return Ok(()) };
        let check = async |name: &StreamName| {
            let call =
                UnsentCall::of_kind(name.clone(), ForkStep::FindRoot.into(), Terms::default());
            match self.calls.submit_unsent(self.requester, call.arrived(Some(arrival))).await {
                Ok(_) | Err(Refusal::NotFound) => Ok(()),
                Err(refusal) => Err(refusal),
            }
        };
        try_join_all(names.iter().map(check)).await.map(drop)
    }
}
