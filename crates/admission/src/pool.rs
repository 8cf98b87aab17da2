//! A limit on memory that no tenant can exhaust.
//!
//! It uses the dynamic threshold of shared-buffer switches (Choudhury and Hahne, 1998): a tenant may
//! hold only a multiple of what is still *free*. The more tenants are greedy, the less each may
//! hold, and something is always left for a tenant that holds little.

use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use crate::Tenant;

/// How far a tenant may fill a pool with one kind of allocation. Kinds with a higher fraction are
/// still admitted when those with a lower one have to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    /// The part of the pool that a tenant may fill if no other tenant uses it, in 256ths.
    fraction: u8,
    pub(crate) is_long_lived: bool,
    is_bulky: bool,
    is_beside_transfers: bool,
}

/// The most that a tenant may fill with an allocation [beside transfers](Priority::beside_transfers). Large
/// responses stop at three quarters, and those of tails at seven eighths.
const BESIDE_TRANSFERS: Priority = Priority::fraction(27, 32);

impl Priority {
    /// The priority that may fill nearly the whole pool. It is for pools that are not divided
    /// between tenants.
    pub const MAX: Self = Self::fraction(255, 256);

    /// The priority with which a single tenant may fill this fraction of the pool.
    pub const fn fraction(numerator: usize, denominator: usize) -> Self {
        assert!(numerator < denominator, "a part of the pool must stay free");
        Self {
            fraction: (256 * numerator / denominator) as u8,
            is_long_lived: false,
            is_bulky: false,
            is_beside_transfers: false,
        }
    }

    /// Marks the priority as one for memory that is held for as long as a client likes, such as a
    /// tail's. Such an allocation must fit whole, and never gets the last eighth of the pool,
    /// however many tenants ask.
    pub const fn long_lived(self) -> Self {
        Self { is_long_lived: true, ..self }
    }

    /// Marks the priority as one for large allocations, a few of which could fill the pool to its
    /// last byte. Such an allocation must fit whole, and leave a sixteenth of the pool to small ones.
    /// One of over half of the pool is exempt, since it might never fit.
    pub const fn bulky(self) -> Self {
        Self { is_bulky: true, ..self }
    }

    /// Leaves [transfers](MemoryPool::count_transfer) out of this priority's fraction. It is for work whose low
    /// fraction is only meant to bound its own memory. Slow readers can keep the pool fuller than that for ever.
    pub const fn beside_transfers(self) -> Self {
        Self { is_beside_transfers: true, ..self }
    }
}

/// A budget of bytes, and the count of how many each tenant holds. It allocates nothing itself.
#[derive(Debug)]
pub struct MemoryPool {
    limit: usize,
    used: AtomicUsize,
    /// How many tenants hold anything. It can be off by one for each change that is under way.
    holders: AtomicIsize,
    by_tenant: Box<[AtomicUsize]>,
    /// A second count of the bytes that are on their way to or from clients.
    transfers: OnceLock<Arc<Self>>,
}

impl MemoryPool {
    pub fn new(limit: usize) -> Arc<Self> {
        let by_tenant = (0..Tenant::SLOTS).map(|_| AtomicUsize::new(0)).collect();
        Arc::new(Self {
            limit,
            used: 0.into(),
            holders: 0.into(),
            by_tenant,
            transfers: OnceLock::new(),
        })
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn held_by(&self, tenant: Tenant) -> usize {
        self.by_tenant[tenant.slot()].load(Relaxed)
    }

    /// Whether the tenant is below its dynamic threshold, and so may take more.
    pub fn admits(&self, tenant: Tenant, priority: Priority) -> bool {
        self.shortfall(tenant, 0, priority) == 0
    }

    /// The bytes that must come free before the tenant may take `bytes`.
    pub(crate) fn shortfall(&self, tenant: Tenant, bytes: usize, priority: Priority) -> usize {
        let (held, used) = (self.held_by(tenant), self.used());
        let shortfall = self.shortfall_at(held, used, bytes, priority);
        let Some(transfers) = self.transfers.get().filter(|_| priority.is_beside_transfers) else {
            return shortfall;
        };
        let other_held = held.saturating_sub(transfers.held_by(tenant));
        let other_used = used.saturating_sub(transfers.used());
        let without_transfers = self.shortfall_at(other_held, other_used, bytes, priority);
        let in_all = self.shortfall_at(held + bytes, used + bytes, 0, BESIDE_TRANSFERS);
        shortfall.min(without_transfers.max(in_all))
    }

    /// The same if the tenant `held` so much, and the pool had `used` so much.
    fn shortfall_at(&self, held: usize, used: usize, bytes: usize, priority: Priority) -> usize {
        let fraction = u64::from(priority.fraction);
        let headroom = (held as u64 * (256 - fraction) / fraction) as usize + 1;
        let must_be_free = if priority.is_long_lived {
            headroom + self.limit / 8 + bytes
        } else if priority.is_bulky && bytes <= self.limit / 2 {
            headroom.max(self.limit / 16 + bytes)
        } else {
            headroom
        };
        (used + must_be_free).saturating_sub(self.limit)
    }

    /// Counts `bytes` that the tenant has been charged already as a transfer, until the result is dropped.
    pub fn count_transfer(&self, tenant: Tenant, bytes: usize) -> MemoryPermit {
        self.transfers.get_or_init(|| Self::new(self.limit)).charge(tenant, bytes)
    }

    /// Whether more than one tenant holds memory in the pool.
    pub fn is_shared(&self) -> bool {
        self.holders.load(Relaxed) > 1
    }

    /// Whether the tenant holds at least half as much as the average tenant that holds any. When
    /// the queue of work that this pool accounts for has grown too long, these are the tenants to
    /// refuse.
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
    ) -> Option<MemoryPermit> {
        (self.shortfall(tenant, bytes, priority) == 0).then(|| self.charge(tenant, bytes))
    }

    /// Counts `bytes` without checking the threshold. It is for memory that is in use already, or
    /// that was admitted in another form.
    pub fn charge(self: &Arc<Self>, tenant: Tenant, bytes: usize) -> MemoryPermit {
        let mut permit = MemoryPermit { pool: self.clone(), tenant, bytes: 0 };
        permit.resize(bytes);
        permit
    }
}

/// Bytes of a pool, which return to it when this is dropped.
#[derive(Debug)]
pub struct MemoryPermit {
    pool: Arc<MemoryPool>,
    tenant: Tenant,
    bytes: usize,
}

impl MemoryPermit {
    pub fn tenant(&self) -> Tenant {
        self.tenant
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn pool(&self) -> &Arc<MemoryPool> {
        &self.pool
    }

    /// Changes the permit's size without checking the threshold.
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

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NORMAL: Priority = Priority::fraction(3, 4);

    fn fill(pool: &Arc<MemoryPool>, tenant: Tenant, priority: Priority) -> Vec<MemoryPermit> {
        std::iter::from_fn(|| pool.try_take(tenant, 1, priority)).collect()
    }

    #[test]
    fn work_beside_transfers_is_bounded_by_its_own_fraction_and_by_the_pool() {
        for (transferred, allowed) in [(250, 250), (750, 90)] {
            let (pool, tenant) = (MemoryPool::new(1000), Tenant::DEFAULT);
            let _transfer =
                (pool.charge(tenant, transferred), pool.count_transfer(tenant, transferred));
            let take = || pool.try_take(tenant, 10, Priority::fraction(1, 4).beside_transfers());
            assert_eq!(Vec::from_iter(std::iter::from_fn(take)).len() * 10, allowed);
        }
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
    fn a_few_large_allocations_of_different_tenants_leave_room_for_small_ones() {
        let pool = MemoryPool::new(1000);
        let take = |tenant| pool.try_take(Tenant::from_hash(tenant), 340, NORMAL.bulky());
        let large = Vec::from_iter((1..=5).filter_map(take));
        assert_eq!(large.len(), 2);
        assert!(pool.try_take(Tenant::DEFAULT, 1, NORMAL).is_some());
        assert!(pool.try_take(Tenant::DEFAULT, 2000, NORMAL.bulky()).is_some());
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
}
