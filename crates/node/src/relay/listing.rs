//! A page of a listing: every owner is asked for its part, and the parts are merged.
//!
//! The relay keeps count in hashes and not in shards, so a split or a move while it asks can neither
//! lose a name nor bring one twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::cluster::ClusterMap;
use freshet_core::listing::{ListPage, ListedStream, MAX_LIMIT, NameRange};
use freshet_core::stream::{Answer, Op, Refusal, Shortage};
use freshet_core::{HashRange, NodeEpoch, StreamName};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Relay;
use super::calls::PATIENCE;
use crate::admission::NORMAL;
use crate::peer::wire::{CallKind, ListRequest, ListResponse};

const PARALLEL_OWNERS: usize = 64;
const LOOK_AGAIN: Duration = Duration::from_millis(50);

type Found = Result<ListResponse, Refusal>;

/// Those that are out, by serial.
#[derive(Default)]
pub(super) struct Inquiries(Mutex<BTreeMap<u64, oneshot::Sender<Found>>>);

impl Inquiries {
    pub fn answer(&self, serial: u64, found: Found) {
        if let Some(asker) = self.0.lock().remove(&serial) {
            let _ = asker.send(found);
        }
    }
}

struct Out<'a>(&'a Inquiries, u64);

impl Drop for Out<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl Relay {
    pub async fn list(
        self: &Arc<Self>,
        tenant: Tenant,
        names: NameRange,
        limit: usize,
    ) -> Result<ListPage, Refusal> {
        let page = async {
            let memory =
                self.context.admission.requests.take(tenant, ListRequest::BYTES, NORMAL).await;
            let _memory = memory.ok_or(Refusal::Overloaded(Shortage::Memory))?;
            let (page, lapsed) = self.gather(tenant, &names, limit.clamp(1, MAX_LIMIT)).await?;
            let streams = page.streams.into_iter().map(|it| self.settle(tenant, it, &lapsed));
            let streams = try_join_all(streams).await?.into_iter().flatten().collect();
            Ok(ListPage { streams, ..page })
        };
        self.context.host.timeout(PATIENCE, page).await.unwrap_or(Err(Refusal::Unavailable))
    }

    async fn gather(
        self: &Arc<Self>,
        tenant: Tenant,
        names: &NameRange,
        limit: usize,
    ) -> Result<(ListPage, BTreeSet<StreamName>), Refusal> {
        let (mut page, mut lapsed) = (ListPage::default(), BTreeSet::new());
        let mut unheard = vec![HashRange::ALL];
        loop {
            let owners = by_owner(&self.context.map(), std::mem::take(&mut unheard))?;
            let inquiries = stream::iter(owners).map(|(owner, hashes)| async move {
                let serial = self.serial.fetch_add(1, Relaxed);
                let inquiry = ListRequest {
                    serial,
                    tenant,
                    hashes: hashes.clone(),
                    names: names.clone(),
                    limit,
                };
                (hashes, self.inquire(owner, inquiry).await)
            });
            let mut answers = inquiries.buffer_unordered(PARALLEL_OWNERS);
            while let Some((hashes, found)) = answers.next().await {
                match found {
                    Ok(findings) => {
                        page.absorb(findings.page, limit);
                        lapsed.extend(findings.lapsed);
                    }
                    Err(Refusal::Unavailable | Refusal::Overloaded(_)) => unheard.extend(hashes),
                    Err(refusal) => return Err(refusal),
                }
            }
            if unheard.is_empty() {
                return Ok((page, lapsed));
            }
            unheard.sort_by_key(|range| range.start);
            self.context.map_watcher.hurry();
            self.context.host.sleep(LOOK_AGAIN.max(self.context.map_watcher.pace() * 4)).await;
        }
    }

    async fn inquire(self: &Arc<Self>, owner: Option<NodeEpoch>, inquiry: ListRequest) -> Found {
        let link = owner.and_then(|owner| self.link(owner)).filter(|link| link.is_lively());
        let link = link.ok_or(Refusal::Unavailable)?;
        let (asker, mut answer) = oneshot::channel();
        self.inquiries.0.lock().insert(inquiry.serial, asker);
        let _out = Out(&self.inquiries, inquiry.serial);
        link.inquire(inquiry);
        while !link.is_closed() {
            if let Some(found) = self.context.host.timeout(LOOK_AGAIN, &mut answer).await {
                return found.unwrap_or(Err(Refusal::Unavailable));
            }
        }
        Err(Refusal::Unavailable)
    }

    /// What time has done to a stream is shown only once its owner has logged it.
    async fn settle(
        self: &Arc<Self>,
        tenant: Tenant,
        listed: ListedStream,
        lapsed: &BTreeSet<StreamName>,
    ) -> Result<Option<ListedStream>, Refusal> {
        if !lapsed.contains(&listed.name) {
            return Ok(Some(listed));
        }
        match self.submit(tenant, listed.name.clone(), CallKind::Do(Op::Inspect)).await {
            Ok(Answer::Found(info)) => Ok(Some(ListedStream::new(listed.name, info))),
            Ok(_) | Err(Refusal::NotFound | Refusal::Gone) => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }
}

/// Under `None` are the hashes that have no live owner just now.
fn by_owner(
    map: &ClusterMap,
    ranges: Vec<HashRange>,
) -> Result<BTreeMap<Option<NodeEpoch>, Vec<HashRange>>, Refusal> {
    let mut owners = BTreeMap::<_, Vec<_>>::new();
    for range in ranges {
        let mut rest = Some(range);
        while let Some(range) = rest {
            let shard = map.shard_of(range.start);
            if let Some(reason) = map.outage(shard) {
                return Err(Refusal::Damaged(reason));
            }
            let part;
            (part, rest) = range.cut_after(shard.range.last);
            owners.entry(shard.owner().filter(|&node| map.is_live(node))).or_default().push(part);
        }
    }
    Ok(owners)
}
