//! The memory for the fork references of much-forked streams.
//!
//! Any other head is small, so it is enough to evict some once there are too many. But a source's
//! references can take megabytes, and a tail or a WAL entry keeps it from being evicted. So they are
//! admitted before they are loaded or added, and a call waits in its relay if there is no room.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_admission::{MemoryPermit, MemoryPool, Priority, Tenant};

/// References of up to this size count as a part of their head, and need no permit.
const EXEMPT_BYTES: usize = 4 << 10;
const PRIORITY: Priority = Priority::fraction(3, 4);

/// The memory that one stream's references hold. It is boxed, because few streams have any.
pub(super) type ForkRefPermit = Option<Box<MemoryPermit>>;

pub(super) struct ForkRefMemory {
    pool: Arc<MemoryPool>,
    /// Whether memory has been refused since the last eviction.
    ran_short: AtomicBool,
}

/// Which much-forked streams should be evicted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ForkRefPressure {
    None,
    /// Those that are not in use, so that the next load finds room.
    Crowded,
    /// Those, and all of the tenants that hold the most.
    Short,
}

impl ForkRefMemory {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { pool: MemoryPool::new(limit_bytes), ran_short: AtomicBool::new(false) })
    }

    pub fn used(&self) -> usize {
        self.pool.used()
    }

    /// Makes the permit cover `bytes`, if there is room, and returns whether there was. A new permit
    /// counts against `tenant`.
    pub fn resize(&self, permit: &mut ForkRefPermit, tenant: Tenant, bytes: usize) -> bool {
        if bytes <= EXEMPT_BYTES {
            *permit = None;
            return true;
        }
        let (tenant, held) = permit.as_ref().map_or((tenant, 0), |it| (it.tenant(), it.bytes()));
        // The growth must fit whole, or one tenant's tails could keep the pool overdrawn for good.
        let is_alone = self.pool.used() == held;
        let _growth = self.pool.charge(tenant, bytes.saturating_sub(held));
        if bytes > held && !is_alone && !self.pool.admits(tenant, PRIORITY) {
            self.ran_short.store(true, Relaxed);
            return false;
        }
        permit.get_or_insert_with(|| Box::new(self.pool.charge(tenant, 0))).resize(bytes);
        true
    }

    /// The pressure since the last call.
    pub fn take_pressure(&self) -> ForkRefPressure {
        if self.ran_short.swap(false, Relaxed) {
            ForkRefPressure::Short
        } else if self.pool.used() > self.pool.limit() / 2 {
            ForkRefPressure::Crowded
        } else {
            ForkRefPressure::None
        }
    }
}

impl ForkRefPressure {
    /// Whether to evict the stream that holds `permit`.
    pub fn evicts(self, permit: &ForkRefPermit, is_in_use: bool) -> bool {
        let is_heavy = |permit: &MemoryPermit| permit.pool().is_heavy_user(permit.tenant());
        match self {
            Self::None => false,
            Self::Crowded => !is_in_use && permit.is_some(),
            Self::Short => permit.as_ref().is_some_and(|it| !is_in_use || is_heavy(it)),
        }
    }
}
