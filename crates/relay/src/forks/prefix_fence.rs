//! Setting a [prefix fence](freshet_core::cluster::PrefixFences), with which an erasure by prefix begins.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;

use freshet_admission::{MemoryPermit, Tenant};
use freshet_core::cluster::{ClusterMap, Command, PrefixFence, Shard, ShardTimes};
use freshet_core::erasure_log::ErasureMark;
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{ForkReply, ForkStep};
use freshet_core::{BatchNo, LogicalTime, NodeEpoch, StreamName};
use freshet_membership::timing::relay::ERASURE_RETRY_PAUSE;
use freshet_meta::Wanted;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::requests::fork_step;
use crate::calls::CallTable;

/// The most prefixes in one fence. A look-up of a free name goes through all marks of the recent fences.
const PREFIXES_PER_FENCE: usize = 32;
/// Roughly the memory of a [`FenceRequest`], which can outlast its client's request.
const BYTES_PER_REQUEST: usize = 256;

/// Sets this node's fences one at a time, each for many of the prefixes that have been waiting. A fence is a command,
/// so more at once would queue in the database ahead of seals and commits.
pub struct PrefixFencer {
    calls: Arc<CallTable>,
    /// Each tenant's requests, with the tenants in the order of their turns.
    waiting: Mutex<VecDeque<(Tenant, VecDeque<FenceRequest>)>>,
    arrived: Notify,
}

struct FenceRequest {
    marks: Vec<ErasureMark>,
    outcome: oneshot::Sender<Result<(), Refusal>>,
    _memory: MemoryPermit,
}

impl PrefixFencer {
    pub fn new(calls: Arc<CallTable>) -> Arc<Self> {
        Arc::new(Self { calls, waiting: Mutex::default(), arrived: Notify::new() })
    }

    /// Once this has returned, a creation under `prefix` that is conditional on a look-up from before the call is
    /// either durable, and so in any later listing, or will be refused.
    pub(super) async fn fence(&self, tenant: Tenant, prefix: &str) -> Result<(), Refusal> {
        let marks =
            Vec::from_iter(ErasureMark::of_prefix(self.calls.context.identity.seed, prefix));
        let _memory = self.calls.memory().charge(tenant, BYTES_PER_REQUEST);
        let (outcome, fenced) = oneshot::channel();
        self.enqueue(tenant, FenceRequest { marks, outcome, _memory });
        fenced.await.unwrap_or(Err(Refusal::Unavailable))
    }

    fn enqueue(&self, tenant: Tenant, request: FenceRequest) {
        let mut waiting = self.waiting.lock();
        match waiting.iter_mut().find(|(own, _)| *own == tenant) {
            Some((_, requests)) => {
                // Otherwise the queue would grow for as long as the database is down.
                while requests.pop_front_if(|it| it.outcome.is_closed()).is_some() {}
                requests.push_back(request);
            }
            None => waiting.push_back((tenant, [request].into())),
        }
        self.arrived.notify_one();
    }

    pub async fn run_forever(self: Arc<Self>) -> Infallible {
        loop {
            let mut requests = self.take_turns();
            if requests.is_empty() {
                self.arrived.notified().await;
                continue;
            }
            let marks = BTreeSet::from_iter(requests.iter().flat_map(|it| it.marks.clone()));
            let outcome = tokio::select! {
                biased;
                outcome = self.set_fence(Vec::from_iter(marks)) => outcome,
                _ = join_all(requests.iter_mut().map(|it| it.outcome.closed())) => continue,
            };
            requests.into_iter().for_each(|request| _ = request.outcome.send(outcome.clone()));
        }
    }

    /// The requests for the next fence, one of each tenant in turn.
    fn take_turns(&self) -> Vec<FenceRequest> {
        let mut waiting = self.waiting.lock();
        let mut taken = Vec::new();
        while taken.len() < PREFIXES_PER_FENCE
            && let Some((tenant, mut requests)) = waiting.pop_front()
        {
            taken.extend(requests.pop_front().filter(|it| !it.outcome.is_closed()));
            if !requests.is_empty() {
                waiting.push_back((tenant, requests));
            }
        }
        taken
    }

    async fn set_fence(&self, marks: Vec<ErasureMark>) -> Result<(), Refusal> {
        let context = &self.calls.context;
        // An older map could lack a stream epoch in which a look-up has been answered.
        let (_, map) = context.claims.trusted_snapshot(&Wanted::Epochs).await;
        let times = flush_owners(&self.calls, map).await?;
        let command = Command::FencePrefix(PrefixFence { marks, times });
        let position = context.metadata.propose_with_retries(&command).await;
        flush_owners(&self.calls, context.map_watcher.reach(position).await).await.map(drop)
    }
}

/// Has every owner reach this `map` or a later one, and then make a batch durable. Returns the times after those.
async fn flush_owners(calls: &CallTable, mut map: Arc<ClusterMap>) -> Result<ShardTimes, Refusal> {
    loop {
        match try_to_flush_owners(calls, &map).await {
            Err(Refusal::Unavailable) if !calls.is_shut_down() => {}
            outcome => return outcome,
        }
        calls.context.host.sleep(ERASURE_RETRY_PAUSE).await;
        map = calls.context.map();
    }
}

async fn try_to_flush_owners(calls: &CallTable, map: &ClusterMap) -> Result<ShardTimes, Refusal> {
    if let Some(outage) = map.shards().iter().find_map(|shard| map.outage(shard)) {
        return Err(Refusal::Damaged(outage));
    }
    let owners = map.owners();
    let ends = try_join_all(owners.iter().map(|&it| flush(calls, map, it))).await?;
    let ends = BTreeMap::from_iter(owners.into_iter().zip(ends));
    let time_of = |shard: &Shard| {
        Some((shard.range.start, LogicalTime { epoch: shard.epoch, batch: ends[&shard.owner()?] }))
    };
    let times: Option<_> = map.shards().iter().map(time_of).collect();
    times.map(ShardTimes::new).ok_or(Refusal::Unavailable)
}

/// Returns the number of the batch after the one that `owner` has made durable.
async fn flush(calls: &CallTable, map: &ClusterMap, owner: NodeEpoch) -> Result<BatchNo, Refusal> {
    let in_own_shard = |number: u64| {
        let name = StreamName::new(&format!("{}flush/{number}", StreamName::SYSTEM_PREFIX)).ok()?;
        let shard = map.shard_of(calls.context.hash(&name));
        (shard.owner() == Some(owner)).then_some((name, shard.epoch))
    };
    let (name, epoch) = (0..=u64::MAX).find_map(in_own_shard).expect("an owner has a shard");
    match fork_step(calls, Tenant::DEFAULT, &name, ForkStep::Flush { seen: map.position }).await? {
        // In another epoch, the answer is another owner's.
        ForkReply::Flushed(time) if time.epoch == epoch => Ok(time.batch),
        _ => Err(Refusal::Unavailable),
    }
}
