//! Finding the link over which a stream's calls can be sent.
//!
//! Calls are routed by the relay's own [`RouteTable`], and not straight by the cluster map. The table takes up a new
//! map or a new link only together with [recalling](super::flights) the calls that are in flight on the old
//! route. So a later call to their stream finds them in its queue, and cannot overtake them.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, Shard};
use freshet_core::{NameHash, NodeEpoch, StreamEpoch};
use freshet_peer::wire::Call;

use super::flights::LinkFlights;
use super::pending::RelayedCall;
use super::route::CallRoute;
use crate::peers::{PeerLink, PeerPool};

/// The owner of each shard as of one cluster map, and the calls that are in flight to those owners.
#[derive(Default)]
pub(super) struct RouteTable {
    /// `None` before the first call, and once the relay has shut down.
    map: Option<Arc<ClusterMap>>,
    /// In the order of their ranges.
    shards: Vec<ShardDestination>,
    /// It has an entry for each owner in `shards`.
    flights: BTreeMap<NodeEpoch, LinkFlights>,
    is_shut_down: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ShardDestination {
    last: NameHash,
    pub epoch: StreamEpoch,
    /// `None` if nobody serves the shard.
    pub owner: Option<NodeEpoch>,
}

impl ShardDestination {
    pub fn of(shard: &Shard, map: &ClusterMap) -> Self {
        let live = shard.owner().filter(|&owner| map.is_live(owner));
        // A stopped shard can have a live owner: during a retry, or after a failed audit.
        let serving = live.filter(|_| map.stop_reason(shard).is_none());
        let owner =
            serving.filter(|_| !map.must_skip_numbers(shard) && map.unended_era(shard).is_none());
        Self { last: shard.range.last, epoch: shard.epoch, owner }
    }

    pub fn find(shards: &[Self], hash: NameHash) -> Self {
        let nowhere = Self { last: hash, epoch: StreamEpoch(0), owner: None };
        shards.get(shards.partition_point(|shard| shard.last < hash)).map_or(nowhere, |it| *it)
    }
}

impl RouteTable {
    /// Whether the table need not [take up](Self::take_up) this map.
    pub fn is_up_to_date(&self, map: &ClusterMap) -> bool {
        self.is_shut_down || self.map.as_deref().is_some_and(|own| std::ptr::eq(own, map))
    }

    /// Routes by `map` from now on, and recalls the calls whose shards have another owner or epoch there.
    pub fn take_up(
        &mut self,
        map: Arc<ClusterMap>,
        mut on_recalled: impl FnMut(NameHash, RelayedCall),
    ) {
        if self.is_up_to_date(&map) {
            return;
        }
        let shards = Vec::from_iter(map.shards().iter().map(|it| ShardDestination::of(it, &map)));
        // A shard's halves are compared with the whole, so it is the new shards that show every change.
        let mut losers = Vec::from_iter(shards.iter().filter_map(|new| {
            let old = ShardDestination::find(&self.shards, new.last);
            old.owner.filter(|_| old != *new)
        }));
        let vanished = |old: &&ShardDestination| ShardDestination::find(&shards, old.last) != **old;
        losers.extend(self.shards.iter().filter(vanished).filter_map(|old| old.owner));
        losers.sort_unstable();
        losers.dedup();
        for owner in losers {
            let has_moved = |hash, call: &Call| {
                let new = ShardDestination::find(&shards, hash);
                (new.owner, new.epoch) != (Some(owner), call.epoch)
            };
            self.flights.entry(owner).or_default().recall(has_moved, &mut on_recalled);
        }
        let mut earlier = std::mem::take(&mut self.flights);
        for owner in shards.iter().filter_map(|shard| shard.owner) {
            self.flights.entry(owner).or_insert_with(|| earlier.remove(&owner).unwrap_or_default());
        }
        assert!(earlier.values().all(LinkFlights::is_empty), "calls must leave with their shards");
        (self.map, self.shards) = (Some(map), shards);
    }

    /// Recalls all calls, and routes none from now on.
    pub fn shut_down(&mut self, mut on_recalled: impl FnMut(NameHash, RelayedCall)) {
        self.flights.values_mut().for_each(|flights| flights.recall(|_, _| true, &mut on_recalled));
        *self = Self { is_shut_down: true, ..Self::default() };
    }

    pub fn is_shut_down(&self) -> bool {
        self.is_shut_down
    }

    pub fn owner_count(&self) -> usize {
        self.flights.len()
    }

    pub fn destination(&self, hash: NameHash) -> ShardDestination {
        ShardDestination::find(&self.shards, hash)
    }

    /// The link to `owner` with its flights, if calls can be sent on it now.
    pub fn ready_link(
        &self,
        owner: NodeEpoch,
        pool: &PeerPool,
    ) -> Option<(&Arc<PeerLink>, &LinkFlights)> {
        let flights = self.flights.get(&owner)?;
        let link = match flights.link.get() {
            Some(link) => link,
            None => pool.ready_link(owner).map(|link| flights.link.get_or_init(|| link))?,
        };
        link.is_ready().then_some((link, flights))
    }

    pub fn find(&self, pool: &PeerPool, hash: NameHash) -> CallRoute {
        let ShardDestination { owner, epoch, .. } = self.destination(hash);
        let Some(owner) = owner else {
            let outage = self.map.as_ref().and_then(|map| map.outage(map.shard_of(hash)));
            return outage.map_or(CallRoute::Blocked, CallRoute::Stopped);
        };
        match self.ready_link(owner, pool) {
            Some((link, _)) => CallRoute::Open(link.clone(), epoch),
            None => (pool.table.tail_link(owner))
                .map_or(CallRoute::Blocked, |link| CallRoute::TailsOnly(link, epoch)),
        }
    }

    /// The flights on this very link, if it can have any.
    pub fn flights_on(&self, link: &Arc<PeerLink>) -> Option<&LinkFlights> {
        let flights = self.flights.get(&link.peer)?;
        flights.link.get().is_some_and(|own| Arc::ptr_eq(own, link)).then_some(flights)
    }

    pub fn flights(&self) -> impl Iterator<Item = (NodeEpoch, &LinkFlights)> {
        self.flights.iter().map(|(&owner, flights)| (owner, flights))
    }

    /// Recalls the calls in flight to `owner` that pass `test`. If their link has closed it recalls all, and
    /// makes way for the next link.
    pub fn recall(
        &mut self,
        owner: NodeEpoch,
        test: impl Fn(NameHash, &Call) -> bool,
        on_recalled: impl FnMut(NameHash, RelayedCall),
    ) {
        let Some(flights) = self.flights.get_mut(&owner) else { return };
        let is_closed = flights.link.get().is_some_and(|link| link.is_closed());
        flights.recall(|hash, call| is_closed || test(hash, call), on_recalled);
        if is_closed {
            flights.link.take();
        }
    }
}
