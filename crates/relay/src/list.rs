//! Listing streams by scatter-gather: every owner is asked for its part of a page, and the parts are
//! merged.
//!
//! Progress is tracked in ranges of name hashes, not in shards. So a shard that splits or moves
//! during a listing can neither hide a name nor return one twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_admission::{MemoryPermit, Patience, Tenant};
use freshet_core::cluster::ClusterMap;
use freshet_core::listing::{ListPage, ListedStream, MAX_LIMIT, NameRange};
use freshet_core::stream::{Answer, Info, Op, Refusal, Shortage};
use freshet_core::view::{StreamDetails, View, keep_newest};
use freshet_core::{HashRange, NodeEpoch, StreamName};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::{LIST_LINK_CHECK_INTERVAL, LIST_RETRY_PAUSE};
use freshet_peer::admission::{NORMAL, Requester};
use freshet_peer::wire::{CallKind, ListRequest, ListResponse, ViewDetails};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::calls::CallTable;
use crate::timeline::{StepEnd, TimedStep};

/// How many owners one listing asks at a time.
const PARALLEL_OWNERS: usize = 64;
/// The memory with which a listing begins. Most list a few streams, and thousands of those may be under way.
const FIRST_BYTES: usize = 64 * ListRequest::BYTES_PER_STREAM;

type ListOutcome = Result<ListResponse, Refusal>;

pub struct ListClient {
    context: Arc<NodeContext>,
    pub(super) calls: Arc<CallTable>,
    /// The requests that wait for an owner's response, by serial.
    in_flight: Mutex<BTreeMap<u64, oneshot::Sender<ListOutcome>>>,
}

/// The owners' parts of a page, merged.
pub(super) struct GatheredPage {
    pub page: ListPage,
    /// The names in it that seem to have expired, wholly or in part.
    pub expired: BTreeSet<StreamName>,
    /// For a view, what else is known of its streams.
    pub details: BTreeMap<StreamName, StreamDetails>,
    /// For an ordered view, how many streams have the prefix.
    pub count: usize,
    memory: MemoryPermit,
}

impl GatheredPage {
    fn absorb(&mut self, response: ListResponse, limit: usize, view: Option<View>) {
        self.expired.extend(response.expired);
        let ViewDetails { streams: details, count } = response.view.unwrap_or_default();
        self.details.extend(response.page.streams.iter().map(|it| it.name.clone()).zip(details));
        self.count += count;
        if view.is_some_and(|view| view.is_ordered) {
            self.page.streams.extend(response.page.streams);
            keep_newest(&mut self.page.streams, limit, |name| self.expired.contains(name));
        } else {
            self.page.absorb(response.page, limit);
        }
        if self.details.len() > 2 * self.page.streams.len() {
            let kept =
                self.page.streams.iter().filter_map(|it| self.details.remove_entry(&it.name));
            self.details = kept.collect();
        }
    }
}

/// Which streams a listing has.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ListScope {
    Live,
    /// The live ones that this view shows.
    View(View),
    /// Also those that are soft-deleted.
    Stored,
    /// Only the live ones of shards that are neither stopped nor quarantined.
    Served,
}

/// Forgets a request when the listing stops waiting for it.
struct ListRequestGuard<'a> {
    client: &'a ListClient,
    serial: u64,
}

impl Drop for ListRequestGuard<'_> {
    fn drop(&mut self) {
        self.client.in_flight.lock().remove(&self.serial);
    }
}

impl ListClient {
    pub(super) fn new(calls: Arc<CallTable>) -> Self {
        Self { context: calls.context.clone(), calls, in_flight: Mutex::default() }
    }

    pub async fn list(
        &self,
        requester: Requester,
        names: NameRange,
        limit: usize,
    ) -> Result<ListPage, Refusal> {
        let page = async {
            let limit = limit.clamp(1, MAX_LIMIT);
            let GatheredPage { page, expired, memory: _memory, .. } =
                self.gather(requester, &names, limit, ListScope::Live).await?;
            let apply_expiry = async |listed: ListedStream| match expired.contains(&listed.name) {
                true => Ok(self.apply_expiry(requester.tenant, listed.name).await?.map(|it| it.0)),
                false => Ok::<_, Refusal>(Some(listed)),
            };
            let streams = try_join_all(page.streams.into_iter().map(apply_expiry)).await?;
            Ok(ListPage { streams: streams.into_iter().flatten().collect(), ..page })
        };
        self.until_deadline(requester, page).await
    }

    /// A page of all streams that may still be stored: also those that are soft-deleted, are kept or have expired.
    pub async fn list_stored(
        &self,
        requester: Requester,
        names: NameRange,
    ) -> Result<ListPage, Refusal> {
        let page = self.gather(requester, &names, MAX_LIMIT, ListScope::Stored);
        Ok(self.until_deadline(requester, page).await?.page)
    }

    /// A page that leaves out the shards which are stopped or quarantined. It may have expired streams.
    pub async fn list_served(
        &self,
        requester: Requester,
        names: NameRange,
    ) -> Result<ListPage, Refusal> {
        let page = self.gather(requester, &names, MAX_LIMIT, ListScope::Served);
        Ok(self.until_deadline(requester, page).await?.page)
    }

    pub(super) async fn until_deadline<T>(
        &self,
        requester: Requester,
        listing: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let host = &self.context.host;
        let now = host.now();
        let result = host.timeout(requester.deadline(now) - now, listing).await;
        result.unwrap_or(Err(Refusal::Unavailable))
    }

    /// Takes an owner's response to the request with this serial.
    pub(super) fn receive(&self, serial: u64, outcome: ListOutcome) {
        if let Some(sender) = self.in_flight.lock().remove(&serial) {
            let _ = sender.send(outcome);
        }
    }

    /// Gathers a page. The first page of a prefix begins with little memory. If it outgrows that and there is no more,
    /// or if an owner has no room, it gives up all that it holds and queues for a whole page's memory. So a flood of
    /// wide listings waits here, and not at the owners.
    pub(super) async fn gather(
        &self,
        Requester { tenant, patience, .. }: Requester,
        names: &NameRange,
        limit: usize,
        scope: ListScope,
    ) -> Result<GatheredPage, Refusal> {
        let attempt = |bytes, waits_for_room| async move {
            let memory = self.context.admission.requests.take(tenant, bytes, NORMAL);
            let memory = self.context.host.timeout(patience.longest_wait(), memory).await.flatten();
            let memory = memory.ok_or(Refusal::Overloaded(Shortage::Memory))?;
            Ok::<_, Refusal>(self.ask_owners(names, limit, scope, memory, waits_for_room).await)
        };
        let may_be_narrow = names.after.is_none() && !names.prefix.is_empty();
        if may_be_narrow {
            match attempt(FIRST_BYTES, false).await? {
                Err(Refusal::Overloaded(_)) => {}
                result => return result,
            }
        }
        attempt(ListRequest::BYTES, patience == Patience::Waits).await?
    }

    /// Asks owners until every hash is covered.
    async fn ask_owners(
        &self,
        names: &NameRange,
        limit: usize,
        scope: ListScope,
        memory: MemoryPermit,
        waits_for_room: bool,
    ) -> Result<GatheredPage, Refusal> {
        let NodeContext { host, map_watcher, admission, .. } = &*self.context;
        let tenant = memory.tenant();
        let view = if let ListScope::View(view) = scope { Some(view) } else { None };
        let (page, expired, details) = Default::default();
        let mut gathered = GatheredPage { page, expired, details, count: 0, memory };
        let mut unanswered = vec![HashRange::ALL];
        loop {
            let owners =
                group_by_owner(&self.context.map(), std::mem::take(&mut unanswered), scope)?;
            let requests = stream::iter(owners).map(|(owner, hashes)| async move {
                let request = ListRequest {
                    serial: self.calls.next_serial(),
                    tenant,
                    hashes: hashes.clone(),
                    names: names.clone(),
                    limit,
                    with_soft_deleted: scope == ListScope::Stored,
                };
                (hashes, self.ask_owner(owner, request, view).await)
            });
            let mut outcomes = requests.buffer_unordered(PARALLEL_OWNERS);
            while let Some((hashes, outcome)) = outcomes.next().await {
                match outcome {
                    Ok(response) => {
                        gathered.absorb(response, limit, view);
                        let streams = gathered.page.streams.len().min(MAX_LIMIT);
                        if streams * ListRequest::BYTES_PER_STREAM > gathered.memory.bytes() {
                            let whole =
                                admission.requests.try_take(tenant, ListRequest::BYTES, NORMAL);
                            gathered.memory = whole.ok_or(Refusal::Overloaded(Shortage::Memory))?;
                        }
                    }
                    Err(Refusal::Unavailable) => unanswered.extend(hashes),
                    Err(Refusal::Overloaded(_)) if waits_for_room => unanswered.extend(hashes),
                    Err(refusal) => return Err(refusal),
                }
            }
            if unanswered.is_empty() {
                return Ok(gathered);
            }
            unanswered.sort_by_key(|range| range.start);
            map_watcher.refresh_soon();
            let paused = host.now();
            host.sleep(LIST_RETRY_PAUSE.max(map_watcher.query_interval() * 4)).await;
            TimedStep::held(paused, host.now()).note();
        }
    }

    async fn ask_owner(
        &self,
        owner: Option<NodeEpoch>,
        request: ListRequest,
        view: Option<View>,
    ) -> ListOutcome {
        let link = owner.and_then(|owner| self.calls.pool.ready_link(owner));
        let link = link.ok_or(Refusal::Unavailable)?;
        let (sender, mut response) = oneshot::channel();
        self.in_flight.lock().insert(request.serial, sender);
        let _guard = ListRequestGuard { client: self, serial: request.serial };
        let submitted = self.context.host.now();
        link.send_list(request, view);
        while !link.is_closed() {
            let received = self.context.host.timeout(LIST_LINK_CHECK_INTERVAL, &mut response);
            let outcome = received.await.map(|it| it.unwrap_or(Err(Refusal::Unavailable)));
            // It is noted in each turn, since the listing may time out before the owner responds.
            let waits = outcome.iter().flatten().next().map(|it| it.waits).unwrap_or_default();
            let end = StepEnd { at: self.context.host.now(), waits, owner, stream: None };
            TimedStep { submitted, end }.note();
            if let Some(outcome) = outcome {
                return outcome;
            }
        }
        Err(Refusal::Unavailable)
    }

    /// Inspects a stream that seems to have expired, and returns what is left of it, if anything. A
    /// listing may show an expiry only once it is durable, and inspecting makes the owner log it.
    pub(super) async fn apply_expiry(
        &self,
        tenant: Tenant,
        name: StreamName,
    ) -> Result<Option<(ListedStream, StreamDetails)>, Refusal> {
        Ok(self.inspect(tenant, name.clone()).await?.map(|info| as_listed(name, info)))
    }

    /// Gives `None` if the name has no stream.
    pub(super) async fn inspect(
        &self,
        tenant: Tenant,
        name: StreamName,
    ) -> Result<Option<Info>, Refusal> {
        match self.calls.submit(tenant, name, CallKind::Do(Op::Inspect)).await {
            Ok(Answer::Found(info)) => Ok(Some(info)),
            Ok(_) | Err(Refusal::NotFound | Refusal::Gone) => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }
}

/// What a listing would give for an inspected stream.
pub(super) fn as_listed(name: StreamName, mut info: Info) -> (ListedStream, StreamDetails) {
    let mut activity = *info.activity.take().unwrap_or_default();
    let meta = activity.annotations.meta.take();
    let details = StreamDetails { id: info.id, meta, deleted: Vec::new() };
    (ListedStream::new(name, info, activity), details)
}

/// Cuts `ranges` at the shards' boundaries, and groups the parts by owner. Those that have no live
/// owner just now are under `None`.
fn group_by_owner(
    map: &ClusterMap,
    ranges: Vec<HashRange>,
    scope: ListScope,
) -> Result<BTreeMap<Option<NodeEpoch>, Vec<HashRange>>, Refusal> {
    let mut owners = BTreeMap::<_, Vec<_>>::new();
    for range in ranges {
        let mut rest = Some(range);
        while let Some(range) = rest {
            let shard = map.shard_of(range.start);
            let (part, after) = range.cut_after(shard.range.last);
            let owner = shard.owner().filter(|&node| map.is_live(node));
            match map.outage(shard) {
                None => owners.entry(owner).or_default().push(part),
                Some(_) if scope == ListScope::Served => {}
                Some(reason) => return Err(Refusal::Damaged(reason)),
            }
            rest = after;
        }
    }
    Ok(owners)
}
