//! An owner's part of a listing. It is computed from what a recovery would find, which is the runs
//! and the durable WAL. So it takes no stream's lock, and cannot show what is not durable.
//!
//! Every owner is asked for every listing, and most have few of its names or none. So a listing is first planned from
//! memory, and then waits for turns and takes memory by the blocks that it has to read.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use freshet_admission::{FairQueue, Flow, MemoryPermit, MemoryPool};
use freshet_core::listing::MAX_LIMIT;
use freshet_core::stream::{Refusal, Shortage};
use freshet_core::view::{MAX_ORDERED, View};
use freshet_core::{BatchNo, HashRange, NameHash};
use freshet_host::ThreadPool;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::LIST_TIMEOUT;
use freshet_peer::Caller;
use freshet_peer::admission::NORMAL;
use freshet_peer::waits::{CallWait, CallWaits};
use freshet_peer::wire::{ListRequest, ListResponse, PeerResponse};
use freshet_storage::lsm::{ListPlan, ListQuery, ListScan};
use futures::future::try_join_all;

use super::list_page::PageBuilder;
use super::read_barrier::ReadBarrier;
use crate::shards::{OwnedShard, OwnedShards, ShardSet};
use crate::wal::WalBuffer;

/// The number of listings that search the WAL and the filters at once. It is low, to leave the CPUs to streams.
const PARALLEL_PLANS: u32 = 2;
/// The most cached blocks that are being read. They take only CPU, so a larger node reads no more at once.
const PARALLEL_CACHED_BLOCKS: usize = 256;
/// All listings together fetch one directory block at once for each so many bytes of the node's memory.
const MEMORY_PER_BLOCK: usize = 512 << 10;
/// The most is twice the GETs that the store is sent at once, since a listing keeps its part until its slowest
/// block has come.
const MOST_PARALLEL_BLOCKS: usize = 2048;
const FEWEST_PARALLEL_BLOCKS: usize = 256;
/// A listing of more blocks is a wide one. Narrow ones do not queue behind those.
const NARROW_BLOCKS: usize = 32;
/// A guess at what each block that is read adds to the response.
const RESPONSE_BYTES_PER_BLOCK: usize = 4 << 10;
/// The number of shards that one listing scans at once.
const PARALLEL_SHARDS: usize = 64;

pub struct Lister {
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    shards: Arc<OwnedShards>,
    barrier: Arc<ReadBarrier>,
    waiting_memory: Arc<MemoryPool>,
    planning: FairQueue,
    fetching: FairQueue,
    reading: FairQueue,
    parallel_blocks: usize,
}

impl Lister {
    pub fn new(
        context: &Arc<NodeContext>,
        wal: &Arc<WalBuffer>,
        shards: &Arc<OwnedShards>,
        barrier: &Arc<ReadBarrier>,
        waiting_memory: &Arc<MemoryPool>,
    ) -> Arc<Self> {
        let blocks = context.config.memory_bytes / MEMORY_PER_BLOCK;
        let parallel_blocks = blocks.clamp(FEWEST_PARALLEL_BLOCKS, MOST_PARALLEL_BLOCKS);
        Arc::new(Self {
            context: context.clone(),
            wal: wal.clone(),
            shards: shards.clone(),
            barrier: barrier.clone(),
            waiting_memory: waiting_memory.clone(),
            planning: FairQueue::new(PARALLEL_PLANS),
            fetching: FairQueue::new(parallel_blocks as u32),
            reading: FairQueue::new(PARALLEL_CACHED_BLOCKS as u32),
            parallel_blocks,
        })
    }

    /// Starts a listing, whose response is sent to `caller`.
    pub fn submit(self: &Arc<Self>, request: ListRequest, view: Option<View>, caller: &Caller) {
        let serial = request.serial;
        let memory = self.waiting_memory.try_take(request.tenant, RESPONSE_BYTES_PER_BLOCK, NORMAL);
        let Some(memory) = memory.filter(|memory| caller.has_room_for(memory)) else {
            let refusal = Refusal::Overloaded(Shortage::Memory);
            return caller.send(PeerResponse::List(serial, Err(refusal)));
        };
        let this = self.clone();
        let caller = caller.clone();
        self.context.host.detach(async move {
            let host = &this.context.host;
            let listing = async {
                let mut waits = CallWaits::starting(host.now());
                waits.current = CallWait::Store;
                let result =
                    host.spawn(ThreadPool::Compute, this.clone().list(request, view, memory)).await;
                waits.begin(CallWait::Check, host.now());
                this.barrier.wait().await?;
                waits.count_until(host.now());
                result.map(|(response, memory)| (ListResponse { waits, ..response }, memory))
            };
            match host.timeout(LIST_TIMEOUT, listing).await.unwrap_or(Err(Refusal::Unavailable)) {
                Ok((response, memory)) => {
                    caller.send_bulk(PeerResponse::list(serial, response), memory)
                }
                Err(refusal) => caller.send(PeerResponse::List(serial, Err(refusal))),
            }
        });
    }

    async fn list(
        self: Arc<Self>,
        mut request: ListRequest,
        view: Option<View>,
        mut memory: MemoryPermit,
    ) -> Result<(ListResponse, MemoryPermit), Refusal> {
        let limit = request.limit.clamp(1, MAX_LIMIT);
        let is_ordered = view.is_some_and(|view| view.is_ordered);
        let mut part = PageBuilder::new(&request, view);
        let scanned = if is_ordered { MAX_ORDERED } else { limit };
        // A walk through many pages would otherwise wait for record blocks at each.
        let prefetches_records =
            view.is_some_and(|it| it.with_last) && request.names.after.is_some();
        loop {
            let scan = self.scan(&request, scanned, prefetches_records, &mut memory).await?;
            match part.add(scan, &self.context) {
                Some(last) => request.names.after = Some(last),
                None => break,
            }
        }
        let (response, bytes) = part.finish();
        self.grow(&mut memory, bytes)?;
        Ok((response, memory))
    }

    /// The heads of the request's first names: enough for this owner's part of a page of `limit`.
    async fn scan(
        &self,
        request: &ListRequest,
        limit: usize,
        prefetches_records: bool,
        memory: &mut MemoryPermit,
    ) -> Result<ListScan, Refusal> {
        let ListRequest { tenant, ref names, with_soft_deleted, .. } = *request;
        let planning = self.planning.acquire(tenant.into(), 1).await;
        // The WAL is read before the manifests, so that no batch is missed: a batch leaves the WAL
        // only after it has joined the runs.
        let batches = self.wal.durable_batches(BatchNo(0)).await;
        let set = self.shards.current();
        // An erasure must not take a lost source for absent before it has its stand-in. Nor may it count on a deletion in
        // an earlier owner's WAL, which may yet be lost while this one's is kept.
        if with_soft_deleted
            && (self.context.map().ref_repair().is_some() || set.serves_uncommitted_replay())
        {
            return Err(Refusal::Unavailable);
        }
        let parts = split_by_shard(&set, &request.hashes).ok_or(Refusal::Unavailable)?;
        let seed = self.context.identity.seed;
        let plans = parts.iter().map(|&(hashes, shard)| {
            let query = ListQuery { tenant, seed, hashes, names, limit };
            let mut plan = query.plan(&self.context.run_reader, &shard.manifest);
            plan.prefetches_records = prefetches_records;
            (plan, query, shard)
        });
        let plans = Vec::from_iter(plans.filter(|(plan, ..)| plan.blocks > 0));
        let blocks: usize = plans.iter().map(|(plan, ..)| plan.blocks).sum();
        self.grow(memory, blocks * RESPONSE_BYTES_PER_BLOCK)?;

        let share = parts.iter().map(|(hashes, _)| hashes.share()).sum();
        let is_requested = |hash: NameHash| {
            let index = parts.partition_point(|(hashes, _)| hashes.last < hash);
            parts.get(index).is_some_and(|(hashes, _)| hashes.contains(hash))
        };
        let entries = batches.entries_of(names, set.checkpointed);
        let entries = entries.filter(|it| is_requested(self.context.hash(&it.name)));
        let from_wal = ListScan::of_entries(entries, names, limit, share);
        drop((batches, planning));
        self.grow(memory, from_wal.heads.len() * ListRequest::BYTES_PER_STREAM)?;

        let flow = Flow { class: (blocks > NARROW_BLOCKS).into(), ..tenant.into() };
        let mut scan = ListScan::default();
        for plans in plans.chunks(PARALLEL_SHARDS) {
            let count = |of: fn(&ListPlan) -> usize| plans.iter().map(|(plan, ..)| of(plan)).sum();
            let (all, cached): (usize, _) = (count(|it| it.blocks), count(|it| it.cached_blocks));
            let scans = plans.iter().map(|(plan, query, shard)| self.scan_runs(query, plan, shard));
            let scans = self.in_turn(flow, all.saturating_sub(cached), cached, try_join_all(scans));
            scans.await?.into_iter().for_each(|from_runs| scan.absorb(from_runs));
        }
        scan.absorb(from_wal);
        Ok(scan)
    }

    /// Runs a `scan` of so many `fetched` and `cached` blocks when its turns have come. It takes at most half of either kind.
    ///
    /// The scan has read the cached blocks by the time that it first waits for the store, and their turns end then.
    async fn in_turn<T>(
        &self,
        flow: Flow,
        fetched: usize,
        cached: usize,
        scan: impl Future<Output = T>,
    ) -> T {
        let turns = |blocks: usize, all: usize| blocks.clamp(1, all / 2) as u32;
        let _fetching = self.fetching.acquire(flow, turns(fetched, self.parallel_blocks)).await;
        let reading = self.reading.acquire(flow, turns(cached, PARALLEL_CACHED_BLOCKS)).await;
        let mut scan = pin!(scan);
        let first = futures::poll!(&mut scan);
        drop(reading);
        if let Poll::Ready(done) = first { done } else { scan.await }
    }

    /// Raises a listing's `memory` to `bytes`, or to what a whole page takes.
    fn grow(&self, memory: &mut MemoryPermit, bytes: usize) -> Result<(), Refusal> {
        // On a very small node, one listing must not take the whole pool.
        let bytes = bytes.min(ListRequest::BYTES).min(self.waiting_memory.limit() / 7);
        if bytes > memory.bytes() {
            let larger = self.waiting_memory.try_take(memory.tenant(), bytes, NORMAL);
            *memory = larger.ok_or(Refusal::Overloaded(Shortage::Memory))?;
        }
        Ok(())
    }

    /// Scans one shard's runs. If the manifest is merely out of date, the relay asks again.
    async fn scan_runs(
        &self,
        query: &ListQuery<'_>,
        plan: &ListPlan,
        shard: &OwnedShard,
    ) -> Result<ListScan, Refusal> {
        shard.meter.count_listing(plan.uncached_blocks);
        match query.take(&self.context.run_reader, plan).await {
            Ok(scan) => Ok(scan),
            Err(error) => {
                let refusal =
                    self.shards.diagnose_read_error(shard, query.hashes.start, error).await;
                Err(refusal.unwrap_or(Refusal::Unavailable))
            }
        }
    }
}

/// Cuts the ranges at the boundaries of shards, which may have split since the relay asked. Returns
/// `None` unless the ranges are in order, and all of them are in open shards.
fn split_by_shard<'a>(
    set: &'a ShardSet,
    ranges: &[HashRange],
) -> Option<Vec<(HashRange, &'a OwnedShard)>> {
    if !ranges.is_sorted_by(|a, b| a.start <= a.last && a.last < b.start) {
        return None;
    }
    let mut parts = Vec::new();
    for &range in ranges {
        let mut rest = Some(range);
        while let Some(range) = rest {
            let shard = set.find(range.start).filter(|shard| shard.is_open)?;
            let (part, after) = range.cut_after(shard.range().last);
            parts.push((part, shard));
            rest = after;
        }
    }
    Some(parts)
}
