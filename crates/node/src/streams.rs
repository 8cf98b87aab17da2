//! The streams of the cluster, as one tenant uses them through this node.

use std::sync::Arc;

use freshet_core::StreamName;
use freshet_core::listing::{ListPage, NameRange};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Op, Outcome, Refusal, Start};

use crate::Requester;
use crate::peer::wire::CallKind;
use crate::relay::{OrderedCalls, Relay, Tail};

/// Makes calls that count against one tenant, here and at the streams' owners.
#[derive(Clone, Copy)]
pub struct Streams<'a> {
    pub(crate) relay: &'a Arc<Relay>,
    pub(crate) requester: Requester,
}

impl Streams<'_> {
    /// Takes the op to the stream's owner, holding it for up to 10 s through a handoff or an overload.
    /// It is on its way when this returns, but is dropped with the future for as long as it is held.
    pub fn call(
        self,
        name: StreamName,
        op: Op,
    ) -> impl Future<Output = Outcome> + Send + Unpin + use<> {
        self.relay.submit(self.requester, name, CallKind::Do(op))
    }

    /// For calls that must keep their order, without each waiting for the last.
    pub fn series(self) -> OrderedCalls {
        OrderedCalls::new(self.relay.clone(), self.requester)
    }

    /// Creates `name` as a fork, and answers as a create does.
    pub async fn fork(self, name: StreamName, fork: Fork) -> Outcome {
        self.relay.fork(self.requester.tenant, &name, &fork).await
    }

    pub fn tail(self, name: StreamName, from: Start) -> Tail {
        Tail::new(self.relay.clone(), self.requester.tenant, name, from)
    }

    /// A page of the streams whose names begin with `prefix` and sort after `after`. It shows
    /// every change that was acknowledged before the call, and none that is not durable.
    pub async fn list(
        self,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
    ) -> Result<ListPage, Refusal> {
        self.relay
            .list(self.requester.tenant, NameRange { prefix: prefix.to_owned(), after }, limit)
            .await
    }
}
