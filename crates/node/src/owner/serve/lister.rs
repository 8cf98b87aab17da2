//! An owner's part of a listing. It is added up from what a recovery would find, the runs and the
//! durable log, so it takes no stream's lock and cannot show what is not durable.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::listing::{ListPage, ListedStream, MAX_LIMIT};
use freshet_core::stream::{Refusal, Shortage};
use freshet_core::{HashRange, NameHash};
use freshet_host::ThreadPool;
use freshet_storage::lsm::{ListQuery, ListScan};
use futures::future::try_join_all;

use crate::admission::NORMAL;
use crate::owner::Owner;
use crate::owner::shards::owned::{OwnedShard, ShardSet};
use crate::peer::Caller;
use crate::peer::wire::{ListRequest, ListResponse, PeerResponse};

/// So few that listings leave the store and the processors to the streams.
pub(crate) const PARALLEL_LISTINGS: u32 = 2;
const PARALLEL_SHARDS: usize = 16;
/// No relay waits longer.
const LIMIT: Duration = Duration::from_secs(10);
/// For the chance that an owner has more than twice its fair part of a page.
const SPARE_STREAMS: usize = 16;

impl Owner {
    pub fn list(self: &Arc<Self>, inquiry: ListRequest, caller: &Caller) {
        let (this, caller, serial) = (self.clone(), caller.clone(), inquiry.serial);
        // On a very small node, one listing must not take the whole pool.
        let bytes = ListRequest::BYTES.min(self.waiting.limit() / 7);
        let Some(share) = self.waiting.try_take(inquiry.tenant, bytes, NORMAL) else {
            return caller
                .send(PeerResponse::List(serial, Err(Refusal::Overloaded(Shortage::Memory))));
        };
        self.context.host.detach(async move {
            let host = &this.context.host;
            let found = async {
                let found = host.spawn(ThreadPool::Compute, this.clone().find(inquiry)).await;
                this.confirmed().await.and(found)
            };
            let found = host.timeout(LIMIT, found).await.unwrap_or(Err(Refusal::Unavailable));
            caller.send_bulky(PeerResponse::List(serial, found), Some(share));
        });
    }

    async fn find(self: Arc<Self>, inquiry: ListRequest) -> Result<ListResponse, Refusal> {
        let _turn = self.listings.acquire(inquiry.tenant.into(), 1).await;
        let (names, limit) = (&inquiry.names, inquiry.limit.clamp(1, MAX_LIMIT));
        // In this order, the two overlap: a batch leaves the log only after it has joined the runs.
        let (batches, holdings) = (self.log.unretired().await, self.holdings());
        let parts = parts(&holdings, &inquiry.hashes).ok_or(Refusal::Unavailable)?;
        let share = parts.iter().map(|(hashes, _)| hashes.share()).sum();
        let is_asked = |hash: NameHash| {
            let at = parts.partition_point(|(hashes, _)| hashes.last < hash);
            parts.get(at).is_some_and(|(hashes, _)| hashes.contains(hash))
        };

        let unchecked = batches.iter().filter(|(number, _)| *number >= holdings.checkpointed);
        let entries = unchecked.flat_map(|(_, entries)| entries.iter());
        let entries = entries
            .filter(|it| names.contains(it.name.as_str()) && is_asked(self.context.hash(&it.name)));
        let logged = ListScan::of_entries(entries, names, limit, share);
        drop(batches);

        let mut list_scan = ListScan::default();
        for parts in parts.chunks(PARALLEL_SHARDS) {
            let counts = parts.iter().map(|&(hashes, owned)| {
                let seed = self.context.identity.seed;
                self.count(ListQuery { tenant: inquiry.tenant, seed, hashes, names, limit }, owned)
            });
            try_join_all(counts).await?.into_iter().for_each(|shard| list_scan.absorb(shard));
        }
        list_scan.absorb(logged);
        let most = (2.0 * limit as f64 * share) as usize + SPARE_STREAMS;
        Ok(self.findings(list_scan, most.min(limit)))
    }

    /// If the runs are merely out of date, the relay asks again.
    async fn count(&self, count: ListQuery<'_>, owned: &OwnedShard) -> Result<ListScan, Refusal> {
        match count.take(&self.context.run_reader, &owned.manifest).await {
            Ok(list_scan) => Ok(list_scan),
            Err(error) => {
                let refusal = self.diagnose(owned, count.hashes.start, error).await;
                Err(refusal.unwrap_or(Refusal::Unavailable))
            }
        }
    }

    fn findings(&self, ListScan { heads, through }: ListScan, limit: usize) -> ListResponse {
        let (now, mut lapsed, mut streams) = (self.context.host.wall(), Vec::new(), Vec::new());
        for (name, head) in heads {
            let Some(info) = head.info(Default::default()) else { continue };
            if streams.len() < limit && head.next_deadline().is_some_and(|deadline| deadline <= now)
            {
                lapsed.push(name.clone());
            }
            streams.push(ListedStream::new(name, info));
        }
        let mut page = ListPage::default();
        page.absorb(ListPage { streams, next_after: through }, limit);
        ListResponse { page, lapsed }
    }
}

/// The ranges, cut where their shards have split, if they are in order and all are served here.
fn parts<'a>(
    holdings: &'a ShardSet,
    ranges: &[HashRange],
) -> Option<Vec<(HashRange, &'a OwnedShard)>> {
    if !ranges.is_sorted_by(|a, b| a.start <= a.last && a.last < b.start) {
        return None;
    }
    let mut parts = Vec::new();
    for &range in ranges {
        let mut rest = Some(range);
        while let Some(range) = rest {
            let owned = holdings.find(range.start).filter(|owned| owned.open)?;
            let part;
            (part, rest) = range.cut_after(owned.range().last);
            parts.push((part, owned));
        }
    }
    Some(parts)
}
