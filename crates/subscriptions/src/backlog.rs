//! The changes of a feed's page that are not yet in a subscription's saved state.
//!
//! They may wait for a worker that never comes back. So they are charged to the pool for responses,
//! which may evict them. The dispatcher then reads them again, from its saved position.
//! That position moves with each change that is saved, so an eviction undoes no progress.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use freshet_admission::{Holder, MemoryPermit, Registration, Tenant, cost};
use freshet_core::feed::StreamChange;
use freshet_core::{Seq, Span, StreamName, Timestamp};
use freshet_host::{Host, Instant};
use freshet_node::{Feed, FeedPage, Node, PageRest, PageStart};
use parking_lot::Mutex;

use super::config::SubscriptionConfig;
use super::rotation::FoundLinks;
use super::state::{SubscriptionState, TailObservation};

/// The CPU time after which matching gives other tasks their turn.
const COST_PER_TURN: u32 = cost::LISTING;

pub struct ChangeBacklog {
    host: Host,
    tenant: Tenant,
    /// `None` once it has been evicted.
    held: Mutex<Option<HeldChanges>>,
    _registration: Registration,
}

struct HeldChanges {
    /// Those that have yet to be compared with the pattern.
    unmatched: VecDeque<TailObservation>,
    matching: VecDeque<TailObservation>,
    page: PageStart,
    memory: MemoryPermit,
    advanced_at: Instant,
}

/// How much of a backlog has found room in the state.
#[derive(Clone, Copy)]
pub struct ObservedChanges {
    pub count: usize,
    pub is_all: bool,
}

impl ChangeBacklog {
    /// A record from before `recent_from` is older than the subscription.
    pub fn new(node: &Node, tenant: Tenant, page: FeedPage, recent_from: Timestamp) -> Arc<Self> {
        let first_recent = |change: &StreamChange| {
            let old = change.spans.iter().take_while(|span| span.timestamp < recent_from);
            old.last().map_or(Seq(0), Span::end)
        };
        let rest = PageRest::from(page);
        let unmatched = VecDeque::from_iter(rest.changes().map(|change| TailObservation {
            name: change.name.clone(),
            stream: (!change.deleted).then_some(change.id),
            undeleted: change.undeleted,
            first: change.first(),
            first_recent: first_recent(change),
            tail: if change.deleted { Default::default() } else { change.next },
            salts: change.salts.clone(),
        }));
        let page = rest.into_start();
        let bytes =
            |it: &TailObservation| 2 * size_of::<TailObservation>() + it.name.as_str().len();
        let pool = &node.admission().responses;
        let memory = pool.charge(tenant, page.bytes() + unmatched.iter().map(bytes).sum::<usize>());
        let host = node.host().clone();
        let held = HeldChanges {
            unmatched,
            matching: VecDeque::new(),
            page,
            memory,
            advanced_at: host.now(),
        };
        Arc::new_cyclic(|this: &Weak<Self>| {
            let _registration = pool.register(this.clone());
            Self { host, tenant, held: Mutex::new(Some(held)), _registration }
        })
    }

    /// Compares some more changes with the pattern, and returns the CPU time that it took. Returns `None`
    /// if none were left.
    pub fn match_some(&self, config: &SubscriptionConfig) -> Option<u32> {
        let mut held = self.held.lock();
        let held = held.as_mut().filter(|it| !it.unmatched.is_empty())?;
        let mut spent = 0;
        while spent < COST_PER_TURN
            && let Some(seen) = held.unmatched.pop_front()
        {
            spent += cost::FEED_CHANGE + config.cost_of_matching([&seen.name]);
            if config.matches(&seen.name) {
                held.matching.push_back(seen);
            }
        }
        Some(spent)
    }

    /// Whether no change was one of a matching stream. An evicted backlog may have had one.
    pub fn is_empty(&self) -> bool {
        self.held.lock().as_ref().is_some_and(|it| it.matching.is_empty())
    }

    pub fn names(&self) -> BTreeSet<StreamName> {
        let held = self.held.lock();
        held.iter().flat_map(|it| &it.matching).map(|seen| seen.name.clone()).collect()
    }

    /// Puts the first changes into the state, as far as it has room. Returns `None` after an eviction.
    pub fn observe(
        &self,
        state: &mut SubscriptionState,
        mut set_aside: FoundLinks,
    ) -> Option<ObservedChanges> {
        let held = self.held.lock();
        let matching = &held.as_ref()?.matching;
        let count = matching
            .iter()
            .take_while(|seen| set_aside.bring_back(&seen.name, state) && state.observe(seen))
            .count();
        Some(ObservedChanges { count, is_all: count == matching.len() })
    }

    /// The position of the backlog's `feed` after the first `count` changes, if there are more. Returns `None` after an
    /// eviction.
    pub fn position_after(&self, count: usize, feed: &Feed) -> Option<String> {
        let held = self.held.lock();
        let HeldChanges { matching, page, .. } = held.as_ref()?;
        Some(feed.position_within(page, &matching.get(count)?.name))
    }

    /// Drops the changes that have been saved.
    pub fn advance(&self, count: usize) {
        if let Some(held) = self.held.lock().as_mut().filter(|_| count > 0) {
            held.matching.drain(..count);
            held.advanced_at = self.host.now();
        }
    }
}

impl Holder for ChangeBacklog {
    fn usage(&self) -> (Tenant, usize) {
        (self.tenant, self.held.lock().as_ref().map_or(0, |it| it.memory.bytes()))
    }

    fn idle_since(&self) -> Option<Instant> {
        self.held.lock().as_ref().map(|it| it.advanced_at)
    }

    fn evict(&self) {
        *self.held.lock() = None;
    }
}
