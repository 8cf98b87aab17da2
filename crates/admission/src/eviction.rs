//! Taking memory back from clients that hold it and do nothing.
//!
//! It is the push-out policy of shared-buffer switches, longest queue drop: when somebody has no room,
//! the tenant that has the most gives way.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::Instant;

use crate::timing::HOLDER_STALLED_AFTER;
use crate::{MemoryPool, Tenant};

/// Something that holds memory until its client acts, and can be closed instead: a connection, a
/// tail, an unfinished upload or an unread response.
pub trait Holder: Send + Sync {
    /// The tenant that is charged for it, and the bytes.
    fn usage(&self) -> (Tenant, usize);
    /// Since when it has been waiting for its client. `None` if it is in use, as a quiet tail is.
    fn idle_since(&self) -> Option<Instant>;
    fn evict(&self);
}

/// Memory that a tenant wants and cannot have yet.
pub(crate) struct UnmetDemand {
    /// What the tenant has already.
    pub held_bytes: usize,
    pub wanted_bytes: usize,
    /// How much to evict, as far as that is allowed.
    pub shortfall_bytes: usize,
}

struct EvictionCandidate {
    holder: Arc<dyn Holder>,
    tenant: Tenant,
    serial: u64,
    bytes: usize,
    idle_for: Option<Duration>,
}

/// What one tenant has in the pool.
#[derive(Default)]
struct TenantUsage {
    bytes: usize,
    idle_bytes: usize,
    idle_holders: usize,
}

/// Evicts holders until the shortfall is made up, and returns whether it evicted any. Their serials
/// are in the order of their arrival.
///
/// A stalled holder gives way to any tenant that has no more than its own does, its own included.
/// Any other gives way only to a tenant that will have under half as much, so that two tenants
/// never take turns in evicting each other.
pub(crate) fn evict_for(
    demand: &UnmetDemand,
    holders: impl Iterator<Item = (u64, Arc<dyn Holder>)>,
    pool: &MemoryPool,
    now: Instant,
) -> bool {
    let mut tenants = BTreeMap::<Tenant, TenantUsage>::new();
    let mut candidates = Vec::new();
    for (serial, holder) in holders {
        let (tenant, bytes) = holder.usage();
        let idle_for = holder.idle_since().map(|since| now - since);
        let usage = tenants.entry(tenant).or_default();
        usage.bytes = pool.held_by(tenant);
        usage.idle_bytes += idle_for.map_or(0, |_| bytes);
        usage.idle_holders += usize::from(idle_for.is_some());
        candidates.push(EvictionCandidate { holder, tenant, serial, bytes, idle_for });
    }
    let is_stalled = |candidate: &EvictionCandidate| {
        let usage = &tenants[&candidate.tenant];
        // One that is small beside its tenant's others is not the trouble, however old it is.
        let is_small = 2 * candidate.bytes * usage.idle_holders < usage.idle_bytes;
        candidate.idle_for >= Some(HOLDER_STALLED_AFTER)
            && usage.bytes >= demand.held_bytes
            && !is_small
    };
    let is_much_heavier = |bytes| bytes > 2 * (demand.held_bytes + demand.wanted_bytes);
    candidates.retain(|it| is_stalled(it) || is_much_heavier(tenants[&it.tenant].bytes));
    candidates.sort_by_cached_key(|it| {
        // Of what is in use, the newest goes first. A gateway's connection is large, but old.
        let stalled = is_stalled(it).then_some((it.bytes, it.idle_for));
        Reverse((stalled.is_some(), tenants[&it.tenant].bytes, stalled, it.serial))
    });

    let mut freed = BTreeMap::<Tenant, usize>::new();
    let mut freed_bytes = 0;
    for candidate in candidates {
        if freed_bytes >= demand.shortfall_bytes {
            break;
        }
        let own_freed = freed.entry(candidate.tenant).or_default();
        let left_bytes = tenants[&candidate.tenant].bytes.saturating_sub(*own_freed);
        if is_stalled(&candidate) || is_much_heavier(left_bytes) {
            candidate.holder.evict();
            *own_freed += candidate.bytes;
            freed_bytes += candidate.bytes;
        }
    }
    freed_bytes > 0
}
