//! Keeps an erasure of a name or a prefix from deleting a stream that came after its request.
//!
//! An erasure finds its streams, and then deletes them by their IDs. In between, it asks each stream's owner
//! [whether the stream is that old](freshet_core::stream::LateRule::Erasure). One that is not fails the whole erasure.
//! Only an erasure of a prefix that has begun on time leaves such streams out, or none would succeed while streams keep
//! being created.

use std::collections::BTreeSet;

use freshet_admission::RequestArrival;
use freshet_core::cluster::ClusterVersion;
use freshet_core::stream::fork::{ForkReply, ForkStep};
use freshet_core::stream::{Answer, Refusal, Terms};
use freshet_core::{StreamId, StreamName};
use freshet_peer::admission::Requester;
use futures::future::try_join_all;

use crate::calls::{CallTable, UnsentCall};

pub struct LateErasureCheck<'a> {
    calls: &'a CallTable,
    requester: Requester,
    /// `None` if the erasure is not checked.
    arrival: Option<RequestArrival>,
    pub has_begun_late: bool,
}

impl<'a> LateErasureCheck<'a> {
    /// For an erasure that begins now.
    pub fn new(calls: &'a CallTable, requester: Requester) -> Self {
        let has_begun_late =
            requester.arrival.is_some_and(|it| it.is_late(calls.context.host.now()));
        // An earlier version could only refuse every erasure that is slow.
        let is_checked = has_begun_late || calls.context.map().version() >= ClusterVersion::V4;
        Self { calls, requester, arrival: requester.arrival.filter(|_| is_checked), has_begun_late }
    }

    /// Fails if one of these names may have a later stream. Whatever has been found under them before a success is safe
    /// to delete.
    pub async fn run(&self, names: &[StreamName]) -> Result<(), Refusal> {
        self.ask(names, ForkStep::FindRoot).await.map(drop)
    }

    /// Like [`Self::run`], for a prefix. Returns the later streams that the erasure must leave out.
    pub async fn find_later(&self, names: &[StreamName]) -> Result<BTreeSet<StreamId>, Refusal> {
        self.ask(names, if self.has_begun_late { ForkStep::FindRoot } else { ForkStep::FindLater })
            .await
    }

    async fn ask(
        &self,
        names: &[StreamName],
        step: ForkStep,
    ) -> Result<BTreeSet<StreamId>, Refusal> {
        let Some(arrival) = self.arrival else { return Ok(BTreeSet::new()) };
        let ask = async |name: &StreamName| {
            let call = UnsentCall::of_kind(name.clone(), step.clone().into(), Terms::default());
            match self.calls.submit_unsent(self.requester, call.arrived(Some(arrival))).await {
                Ok(Answer::Fork(reply)) => match *reply {
                    ForkReply::Later(ids) => Ok(ids),
                    _ => Ok(Vec::new()),
                },
                Ok(_) | Err(Refusal::NotFound) => Ok(Vec::new()),
                Err(refusal) => Err(refusal),
            }
        };
        Ok(try_join_all(names.iter().map(ask)).await?.into_iter().flatten().collect())
    }
}
