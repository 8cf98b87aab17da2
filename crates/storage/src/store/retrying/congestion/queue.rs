//! The attempts of one class that wait to be sent, served round robin by tenant (Nagle's fair
//! queueing), and each tenant's in the class's [`QueueOrder`].
//!
//! Tenants that want the same block share one GET. So an attempt may be in several tenants' queues,
//! and is sent at the first of their turns. Otherwise a tenant would wait behind another's flood
//! for any block that the flood had asked for first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use freshet_admission::Tenant;
use freshet_host::{Instant, watch};

/// An attempt's sort key: when its request was first made, and a serial. So a retry keeps its
/// place.
pub(super) type AttemptId = (Instant, u64);

/// The tenants that wait for a request, in the order in which they came. Clones share the list.
#[derive(Clone)]
pub(crate) struct Requesters(watch::Sender<Vec<Tenant>>);

impl Requesters {
    pub fn new(first: Tenant) -> Self {
        Self(watch::Sender::new(vec![first]))
    }

    pub fn add(&self, tenant: Tenant) {
        self.0.send_if_modified(|tenants| {
            let is_new = !tenants.contains(&tenant);
            tenants.extend(is_new.then_some(tenant));
            is_new
        });
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<Vec<Tenant>> {
        self.0.subscribe()
    }
}

/// Which of a tenant's attempts is sent next.
#[derive(Clone, Copy)]
pub(super) enum QueueOrder {
    OldestFirst,
    /// For the log, whose newest object carries the batches of the older ones. Once it has landed
    /// they need not be sent, whereas each of them would take a turn and make one batch durable.
    NewestFirst,
}

pub(super) struct AttemptQueue<T> {
    order: QueueOrder,
    waiting: BTreeMap<AttemptId, (T, Vec<Tenant>)>,
    by_tenant: BTreeMap<Tenant, BTreeSet<AttemptId>>,
    last_served: Tenant,
}

impl<T> AttemptQueue<T> {
    pub fn new(order: QueueOrder) -> Self {
        let (waiting, by_tenant) = Default::default();
        Self { order, waiting, by_tenant, last_served: Tenant::DEFAULT }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn push(&mut self, id: AttemptId, attempt: T, requesters: &[Tenant]) {
        self.waiting.insert(id, (attempt, Vec::new()));
        self.update_requesters(id, requesters);
    }

    /// Adds the attempt, if it still waits, to the queues of the tenants that have joined it since.
    pub fn update_requesters(&mut self, id: AttemptId, requesters: &[Tenant]) {
        let Some((_, known)) = self.waiting.get_mut(&id) else { return };
        for &tenant in &requesters[known.len()..] {
            known.push(tenant);
            self.by_tenant.entry(tenant).or_default().insert(id);
        }
    }

    pub fn pop(&mut self) -> Option<(AttemptId, T)> {
        let later = self.by_tenant.range((Excluded(self.last_served), Unbounded));
        let (&tenant, ids) = later.chain(&self.by_tenant).next()?;
        let id = *match self.order {
            QueueOrder::OldestFirst => ids.first()?,
            QueueOrder::NewestFirst => ids.last()?,
        };
        self.last_served = tenant;
        Some((id, self.remove(id)?))
    }

    pub fn remove(&mut self, id: AttemptId) -> Option<T> {
        let (attempt, requesters) = self.waiting.remove(&id)?;
        for tenant in requesters {
            let ids = self.by_tenant.get_mut(&tenant).expect("it was put there");
            ids.remove(&id);
            if ids.is_empty() {
                self.by_tenant.remove(&tenant);
            }
        }
        Some(attempt)
    }
}
