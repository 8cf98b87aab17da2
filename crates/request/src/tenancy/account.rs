//! One subject's account on one node: what it has used, and what it may use.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_admission::RateLimiter;
use freshet_host::Host;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::settings::SubjectLimits;
use crate::error::ApiError;

/// The memory of an account besides its own fields and its subject: its entry in the registry.
const ENTRY_BYTES: usize = 96;

/// What is counted, and may have a limit on its rate.
#[derive(Clone, Copy)]
pub enum Resource {
    Operations,
    BytesIn,
    BytesOut,
}

impl Resource {
    /// In the order of every array that has an element for each.
    pub(super) const ALL: [Self; 3] = [Self::Operations, Self::BytesIn, Self::BytesOut];

    pub fn unit(self) -> &'static str {
        match self {
            Self::Operations => "operations a second",
            Self::BytesIn => "bytes that it sends in a second",
            Self::BytesOut => "bytes that it receives in a second",
        }
    }

    fn limit_in(self, limits: &SubjectLimits) -> Option<f64> {
        let limit = match self {
            Self::Operations => limits.operations_per_s,
            Self::BytesIn => limits.bytes_in_per_s,
            Self::BytesOut => limits.bytes_out_per_s,
        };
        limit.map(|limit| limit.get() as f64)
    }
}

/// How much of a subject's limits is in use, on one node or on several together.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct LimitUse {
    /// The rate of each [`Resource`].
    pub per_s: [f64; 3],
    /// The number of nodes on which each rate is above 0.
    pub nodes: [u32; 3],
    pub connections: u64,
}

impl LimitUse {
    pub fn add(&mut self, other: &Self) {
        for index in 0..Resource::ALL.len() {
            self.per_s[index] += other.per_s[index];
            self.nodes[index] += other.nodes[index];
        }
        self.connections += other.connections;
    }
}

pub struct Account {
    pub(super) subject: Arc<str>,
    limits: Mutex<SubjectLimits>,
    limiters: [RateLimiter; 3],
    /// How much of each resource has been used, and not yet taken for the usage log.
    unrecorded: [AtomicU64; 3],
    connections: AtomicU64,
    /// The limit on connections, less those that the subject has on other nodes.
    allowed_connections: AtomicU64,
}

impl Account {
    pub(super) fn new(host: &Host, subject: Arc<str>) -> Self {
        Self {
            subject,
            limits: Mutex::default(),
            limiters: Resource::ALL.map(|_| RateLimiter::new(host)),
            unrecorded: Default::default(),
            connections: 0.into(),
            allowed_connections: 0.into(),
        }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.subject.len() + ENTRY_BYTES
    }

    /// Puts the limits in force, given what the subject is using on the other nodes. Of each rate,
    /// this node may use what the others leave, and in any case an equal share with them.
    pub(super) fn configure(&self, limits: SubjectLimits, other_nodes: LimitUse) {
        *self.limits.lock() = limits;
        for (index, resource) in Resource::ALL.into_iter().enumerate() {
            let share = |limit: f64| {
                (limit - other_nodes.per_s[index])
                    .max(limit / f64::from(other_nodes.nodes[index] + 1))
            };
            self.limiters[index].set_rate(resource.limit_in(&limits).map(share));
        }
        let connections = limits.connections.map_or(u64::MAX, NonZeroU64::get);
        self.allowed_connections
            .store(connections.saturating_sub(other_nodes.connections), Relaxed);
    }

    pub fn limiter(&self, resource: Resource) -> &RateLimiter {
        &self.limiters[resource as usize]
    }

    pub fn has_rate_limits(&self) -> bool {
        self.limiters.iter().any(RateLimiter::is_limited)
    }

    /// Counts use for billing.
    pub fn count(&self, resource: Resource, amount: u64) {
        self.unrecorded[resource as usize].fetch_add(amount, Relaxed);
    }

    pub(super) fn take_unrecorded(&self) -> [u64; 3] {
        self.unrecorded.each_ref().map(|amount| amount.swap(0, Relaxed))
    }

    /// Whether dropping the account would lose no usage and forgive no debt.
    pub(super) fn is_settled(&self) -> bool {
        self.unrecorded.iter().all(|amount| amount.load(Relaxed) == 0)
            && self.limiters.iter().all(|limiter| limiter.debt().is_none())
    }

    /// This node's use of the limits in the `period` since the last call, and the largest fraction
    /// of any limit that it comes to.
    pub(super) fn take_limit_use(&self, period: Duration) -> (LimitUse, f64) {
        let limits = *self.limits.lock();
        let per_s = self.limiters.each_ref().map(|it| it.take_used() / period.as_secs_f64());
        let connections = self.connections.load(Relaxed);
        let of_rates = Resource::ALL.map(|it| Some(per_s[it as usize] / it.limit_in(&limits)?));
        let of_connections = limits.connections.map(|it| connections as f64 / it.get() as f64);
        let largest = of_rates.into_iter().chain([of_connections]).flatten().fold(0.0, f64::max);
        (LimitUse { per_s, nodes: per_s.map(|rate| u32::from(rate > 0.0)), connections }, largest)
    }
}

/// A guard that counts one connection against its subject's limit. The connection's requests reach
/// the account through it, and so share no reference count with other cores.
pub struct AccountConnection(Arc<Account>);

impl AccountConnection {
    pub fn open(account: &Arc<Account>) -> Result<Arc<Self>, ApiError> {
        let allowed = account.allowed_connections.load(Relaxed);
        let one_more = |open| (open < allowed).then(|| open + 1);
        let counted = account.connections.try_update(Relaxed, Relaxed, one_more);
        counted.map_err(|_| ApiError::OverLimit { unit: "connections", wait: Duration::ZERO })?;
        Ok(Arc::new(Self(account.clone())))
    }

    pub fn account(&self) -> &Arc<Account> {
        &self.0
    }
}

impl Drop for AccountConnection {
    fn drop(&mut self) {
        self.0.connections.fetch_sub(1, Relaxed);
    }
}
