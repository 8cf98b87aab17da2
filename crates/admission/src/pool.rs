//! A limit on memory that no tenant can exhaust.
//!
//! It uses the dynamic threshold of shared-buffer switches (Choudhury and Hahne, 1998): a tenant may
//! hold only a multiple of what is still *free*. The more tenants are greedy, the less each may
//! hold, and something is always left for a tenant that holds little.

use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use crate::Tenant;

/// The fraction of a pool, in 256ths, that a tenant may fill if it has the pool to itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Priority(u8);

impl Priority {
    /// For a pool that is not divided between tenants.
    pub const MAX: Self = Self(u8::MAX);

    pub const fn fraction(numerator: usize, denominator: usize) -> Self {
        assert!(numerator < denominator, "a part of the pool must stay free");
        Self((256 * numerator / denominator) as u8)
    }

    /// The priority that lies `progress`, from 0 to 1, of the way from this one to `highest`.
    pub fn raised_towards(self, highest: Self, progress: f32) -> Self {
        Self(self.0 + (f32::from(highest.0 - self.0) * progress.min(1.0)) as u8)
    }
}

/// The bytes that may be spent on one kind of thing, and who holds them.
#[derive(Debug)]
pub struct MemoryPool {
    limit: usize,
    used: AtomicUsize,
    /// How many tenants hold anything. It can be off by one for each change that is under way.
    holders: AtomicIsize,
    by_tenant: Box<[AtomicUsize]>,
}

impl MemoryPool {
    pub fn new(limit: usize) -> Arc<Self> {
        let by_tenant = (0..Tenant::SLOTS).map(|_| AtomicUsize::new(0)).collect();
        Arc::new(Self { limit, used: 0.into(), holders: 0.into(), by_tenant })
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    fn held_by(&self, tenant: Tenant) -> usize {
        self.by_tenant[tenant.slot()].load(Relaxed)
    }

    /// Whether the tenant is below its threshold.
    pub fn admits(&self, tenant: Tenant, priority: Priority) -> bool {
        let (held, free) = (self.held_by(tenant), self.limit.saturating_sub(self.used()));
        let fraction = u64::from(priority.0);
        held as u64 * (256 - fraction) < free as u64 * fraction
    }

    /// Whether the tenant holds at least half as much as the average holder. When a queue that this
    /// memory waits in has grown too long, these are the tenants to refuse.
    pub fn is_heavy_user(&self, tenant: Tenant) -> bool {
        2 * self.held_by(tenant) * self.holders.load(Relaxed).max(1) as usize >= self.used()
    }

    /// Takes `bytes` if the tenant is below its threshold. The permit may cross the threshold, so
    /// that nothing is too large ever to be served.
    pub fn try_take(
        self: &Arc<Self>,
        tenant: Tenant,
        bytes: usize,
        priority: Priority,
    ) -> Option<Permit> {
        self.admits(tenant, priority).then(|| self.charge(tenant, bytes))
    }

    /// Counts `bytes` that are in use already, or that were admitted in another form.
    pub fn charge(self: &Arc<Self>, tenant: Tenant, bytes: usize) -> Permit {
        let mut permit = Permit { pool: self.clone(), tenant, bytes: 0 };
        permit.resize(bytes);
        permit
    }
}

/// Bytes of a pool, which return to it when this is dropped.
#[derive(Debug)]
pub struct Permit {
    pool: Arc<MemoryPool>,
    tenant: Tenant,
    bytes: usize,
}

impl Permit {
    pub fn tenant(&self) -> Tenant {
        self.tenant
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn pool(&self) -> &MemoryPool {
        &self.pool
    }

    /// Grows to `bytes` if the tenant is below its threshold. A tenant's only permit may grow while
    /// the others leave any room, so that one large thing cannot crowd out itself.
    #[must_use]
    pub fn try_grow(&mut self, bytes: usize, priority: Priority) -> bool {
        let pool = &self.pool;
        let is_alone = || {
            pool.held_by(self.tenant) == self.bytes
                && pool.used().saturating_sub(self.bytes) < pool.limit
        };
        let fits = bytes <= self.bytes || pool.admits(self.tenant, priority) || is_alone();
        if fits {
            self.resize(bytes.max(self.bytes));
        }
        fits
    }

    /// Changes the size without asking.
    pub fn resize(&mut self, bytes: usize) {
        // Atomic addition wraps, so this also subtracts.
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        if change == 0 {
            return;
        }
        self.pool.used.fetch_add(change, Relaxed);
        let before = self.pool.by_tenant[self.tenant.slot()].fetch_add(change, Relaxed);
        if before == 0 {
            self.pool.holders.fetch_add(1, Relaxed);
        } else if before.wrapping_add(change) == 0 {
            self.pool.holders.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NORMAL: Priority = Priority::fraction(3, 4);

    fn fill(pool: &Arc<MemoryPool>, tenant: Tenant, priority: Priority) -> Vec<Permit> {
        std::iter::from_fn(|| pool.try_take(tenant, 1, priority)).collect()
    }

    #[test]
    fn a_tenant_alone_fills_the_fraction_that_its_priority_names() {
        let pool = MemoryPool::new(1000);
        let normal = fill(&pool, Tenant::DEFAULT, NORMAL);
        let urgent = fill(&pool, Tenant::DEFAULT, Priority::fraction(7, 8));
        assert_eq!((normal.len(), urgent.len()), (750, 125));
        drop((normal, urgent));
        assert_eq!(pool.used(), 0);
    }

    #[test]
    fn greedy_tenants_get_equal_parts_and_leave_room_for_a_modest_one() {
        let pool = MemoryPool::new(31_000);
        let greedy = Vec::from_iter((0..10).map(Tenant::from_hash));
        let take = |&tenant| pool.try_take(tenant, 1, NORMAL);
        let _held = Vec::from_iter(greedy.iter().cycle().take(100_000).filter_map(take));
        assert!(greedy.iter().all(|&tenant| pool.held_by(tenant).abs_diff(3000) < 5));
        let modest = fill(&pool, Tenant::DEFAULT, NORMAL);
        assert!(modest.len() > 700);
        assert!(pool.is_heavy_user(greedy[0]) && !pool.is_heavy_user(Tenant::DEFAULT));
    }

    #[test]
    fn only_a_tenants_sole_permit_grows_past_its_threshold() {
        let pool = MemoryPool::new(1000);
        let mut large = pool.charge(Tenant::DEFAULT, 800);
        assert!(large.try_grow(900, NORMAL));
        let _second = pool.charge(Tenant::DEFAULT, 1);
        assert!(!large.try_grow(950, NORMAL));
        assert_eq!(pool.used(), 901);
    }
}
