//! Setting a [prefix fence](freshet_core::cluster::PrefixFences), with which an erasure by prefix begins.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, Command, PrefixFence, Shard, ShardTimes};
use freshet_core::erasure_log::ErasureMark;
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{ForkReply, ForkStep};
use freshet_core::{BatchNo, LogicalTime, NodeEpoch, StreamName};
use freshet_meta::Wanted;
use futures::future::try_join_all;

use super::requests::fork_step;
use crate::admission::Requester;
use crate::relay::calls::CallTable;
use crate::timing::relay::ERASURE_RETRY_PAUSE;

/// Once this has returned, a creation under `prefix` that is conditional on a look-up from before the call is
/// either durable, and so in any later listing, or will be refused.
pub(super) async fn fence_prefix(
    calls: &CallTable,
    requester: Requester,
    prefix: &str,
) -> Result<(), Refusal> {
    let context = &calls.context;
    // An older map could lack a stream epoch in which a look-up has been answered.
    let (_, map) = context.claims.trusted_snapshot(&Wanted::Epochs).await;
    let times = flush_owners(calls, requester, map).await?;
    let marks = ErasureMark::of_prefix(context.identity.seed, prefix).collect();
    let command = Command::FencePrefix(PrefixFence { marks, times });
    let position = context.metadata.propose_with_retries(&command).await;
    flush_owners(calls, requester, context.map_watcher.reach(position).await).await.map(drop)
}

/// Has every owner reach this `map` or a later one, and then make a batch durable. Returns the times after those.
async fn flush_owners(
    calls: &CallTable,
    requester: Requester,
    mut map: Arc<ClusterMap>,
) -> Result<ShardTimes, Refusal> {
    loop {
        match try_to_flush_owners(calls, requester, &map).await {
            Err(Refusal::Unavailable) if !calls.is_shut_down() => {}
            outcome => return outcome,
        }
        calls.context.host.sleep(ERASURE_RETRY_PAUSE).await;
        map = calls.context.map();
    }
}

async fn try_to_flush_owners(
    calls: &CallTable,
    requester: Requester,
    map: &ClusterMap,
) -> Result<ShardTimes, Refusal> {
    if let Some(outage) = map.shards().iter().find_map(|shard| map.outage(shard)) {
        return Err(Refusal::Damaged(outage));
    }
    let owners = map.owners();
    let ends = try_join_all(owners.iter().map(|&it| flush(calls, requester, map, it))).await?;
    let ends = BTreeMap::from_iter(owners.into_iter().zip(ends));
    let time_of = |shard: &Shard| {
        Some((shard.range.start, LogicalTime { epoch: shard.epoch, batch: ends[&shard.owner()?] }))
    };
    let times: Option<_> = map.shards().iter().map(time_of).collect();
    times.map(ShardTimes::new).ok_or(Refusal::Unavailable)
}

/// Returns the number of the batch after the one that `owner` has made durable.
async fn flush(
    calls: &CallTable,
    requester: Requester,
    map: &ClusterMap,
    owner: NodeEpoch,
) -> Result<BatchNo, Refusal> {
    let in_own_shard = |number: u64| {
        let name = StreamName::new(&format!("{}flush/{number}", StreamName::SYSTEM_PREFIX)).ok()?;
        let shard = map.shard_of(calls.context.hash(&name));
        (shard.owner() == Some(owner)).then_some((name, shard.epoch))
    };
    let (name, epoch) = (0..=u64::MAX).find_map(in_own_shard).expect("an owner has a shard");
    match fork_step(calls, requester, &name, ForkStep::Flush { seen: map.position }).await? {
        // In another epoch, the answer is another owner's.
        ForkReply::Flushed(time) if time.epoch == epoch => Ok(time.batch),
        _ => Err(Refusal::Unavailable),
    }
}
