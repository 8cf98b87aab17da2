//! The beacons: small streams, spread over the shards, each of which holds the settings' position after the latest revocation.
//!
//! A node renews its [lease](super::lease) by asking for the end of the settings' log. While that shard is away, any one
//! beacon will do, since a revocation succeeds only once it is in all of them. Reads are linearizable, also without the
//! database. So a node that reaches any of these streams' owners learns whether it is behind, and a sealed owner tells it nothing.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use freshet_core::stream::{Answer, Append, Op, Refusal, Start};
use freshet_core::{HashRange, Seq, StreamName};
use freshet_node::Node;
use futures::FutureExt;
use futures::future::{FusedFuture, select_ok, try_join_all};
use http::StatusCode;
use tokio::time::{sleep, timeout};

use super::registry::Tenants;
use super::settings_log::settings_position;
use super::system_stream::SystemStream;
use crate::error::ApiError;
use crate::timing::{
    APPLY_SETTINGS_TIMEOUT, ASK_BEACONS_AFTER, ASK_BEACONS_AGAIN_AFTER, RAISE_BEACONS_TIMEOUT,
    SETTINGS_LEASES_END_WITHIN,
};

/// There is one beacon in each of so many equal ranges of the name hashes. Nodes of all releases must agree on it.
const BEACONS: usize = 8;

struct Beacon(StreamName);

impl Beacon {
    fn all(node: &Node) -> Vec<Self> {
        let name = |number| format!("{}revocations/{number}", StreamName::SYSTEM_PREFIX);
        let first_in = |range: HashRange| {
            let mut names = (0u32..).filter_map(|number| StreamName::new(&name(number)).ok());
            names.find(|name| range.contains(node.seed().hash(name))).expect("hashes are even")
        };
        (0..BEACONS).map(|index| Self(first_in(HashRange::nth_of(index, BEACONS)))).collect()
    }

    fn stream(&self) -> SystemStream<'_> {
        SystemStream { name: self.0.as_str(), retention_s: None }
    }

    /// The position that the beacon holds, unless a salvage may have lost it, and the number of its next record.
    async fn read(&self, node: &Node) -> Result<(Option<Seq>, Seq), Refusal> {
        let mut from = Start::Last(1);
        loop {
            from = match self.stream().call(node, Op::read(from)).await {
                Ok(Answer::Read(chunk)) if chunk.is_up_to_date() => {
                    return Ok((self.stream().values(&chunk).last(), chunk.end()));
                }
                Ok(Answer::Read(chunk)) => Start::At(chunk.end()),
                Ok(_) => return Err(Refusal::Unknown),
                Err(Refusal::Lost { next, .. }) => Start::At(next),
                Err(Refusal::NotFound) => return Ok((Some(Seq(0)), Seq(0))),
                Err(refusal) => return Err(refusal),
            }
        }
    }

    /// Makes the beacon hold `position` or a later one. The append depends on the beacon's end, so none lowers it.
    async fn raise(&self, node: &Node, position: Seq) -> Result<(), Refusal> {
        loop {
            let (held, next) = self.read(node).await?;
            if held >= Some(position) {
                return Ok(());
            }
            let append =
                Append { if_next: Some(next), trim: true, ..self.stream().append_of(&[position]) };
            match self.stream().call(node, Op::Append(append)).await {
                Err(Refusal::NotNext { .. }) => {}
                outcome => return outcome.map(drop),
            }
        }
    }
}

/// Returns once no node takes a token that the changes before `position` have ended.
pub async fn enforce_everywhere(node: &Node, position: Seq) -> Result<(), ApiError> {
    let beacons = Beacon::all(node);
    let raised = try_join_all(beacons.iter().map(|beacon| beacon.raise(node, position)));
    let raised = timeout(RAISE_BEACONS_TIMEOUT, raised).await.unwrap_or(Err(Refusal::Unavailable));
    // Not a 503, at which a client would try the next node, and learn only that the position has moved.
    raised.map_err(|refusal| {
        let advice = format_args!(
            "the change is stored, but a node that is cut off may not know it, since a shard has not \
             answered ({refusal}); repeat the command once `freshet cluster status` shows all shards served"
        );
        ApiError::new(StatusCode::CONFLICT, advice)
    })?;
    sleep(SETTINGS_LEASES_END_WITHIN).await;
    Ok(())
}

/// Renews the node's lease whenever a request wants that. The settings' log, and each beacon, tells a position that
/// includes every revocation which had succeeded before it was asked.
pub(super) async fn renew_lease_forever(tenants: Arc<Tenants>, node: Node) -> Infallible {
    let beacons = Beacon::all(&node);
    tenants.lease.run_by(node.host());
    let mut head_start = ASK_BEACONS_AFTER;
    loop {
        let renewal = tenants.lease.next_renewal().await;
        let reach = async |position| {
            renewal.require(position);
            timeout(APPLY_SETTINGS_TIMEOUT, tenants.has_applied(position)).await.is_ok()
        };
        let mut of_log = pin!(settings_position(&node).map(Result::ok).fuse());
        let early = timeout(head_start, &mut of_log).await.ok().flatten();
        let by_beacons = async || Some(reach(position_in_any(&beacons, &node).await?).await);
        // The log's answer overrules a beacon's, which may name a position that an accepted loss has taken from the log.
        let (has_log_answered, is_current) = match early {
            Some(position) => (true, reach(position).await),
            None => tokio::select! {
                biased;
                Some(position) = &mut of_log, if !of_log.is_terminated() => (true, reach(position).await),
                Some(is_reached) = by_beacons() => (false, is_reached),
                else => (false, false),
            },
        };
        head_start = if has_log_answered { ASK_BEACONS_AFTER } else { ASK_BEACONS_AGAIN_AFTER };
        if is_current { renewal.grant() } else { renewal.deny() }
    }
}

async fn position_in_any(beacons: &[Beacon], node: &Node) -> Option<Seq> {
    let answers = beacons.iter().map(|beacon| {
        beacon.read(node).map(|read| read.ok().and_then(|it| it.0).ok_or(())).boxed()
    });
    select_ok(answers).await.ok().map(|(position, _)| position)
}
