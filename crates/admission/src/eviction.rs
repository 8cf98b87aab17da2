//! Chooses which clients lose their memory when a pool is full.
//!
//! The policy is longest queue drop, the push-out policy of shared-buffer switches: when a request
//! finds no room, the tenant that holds the most gives way.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::Instant;

use crate::timing::HOLDER_STALLED_AFTER;
use crate::{MemoryPool, Tenant};

/// One new tail is not worth ending more requests than this, unless their tenant is a
/// [hog](HOG_DIVISOR). Telephone networks, too, block a new call rather than drop those under way.
const MAX_REQUESTS_ENDED_PER_TAIL: usize = 64;
/// Nor is a tail that is larger than this worth closing a connection, which may carry appends or have
/// a request on its way. A tail of one stream is smaller.
const SMALL_TAIL_BYTES: usize = 16 << 10;
/// A tenant is a hog if it holds more than the pool's size divided by this.
const HOG_DIVISOR: usize = 4;

/// Something that holds memory until its client acts, and can be closed instead: a connection, a
/// tail, an unfinished upload or an unread response.
pub trait Holder: Send + Sync {
    /// The tenant that is charged for the memory, and how many bytes it is.
    fn usage(&self) -> (Tenant, usize);
    /// When the holder began to wait for its client. `None` if it is in use, which a tail of a
    /// quiet stream is.
    fn idle_since(&self) -> Option<Instant>;
    /// Whether the holder is a whole connection, and not one of its requests.
    fn is_connection(&self) -> bool {
        false
    }
    /// Closes the holder, so that its memory comes free soon.
    fn evict(&self);
}

/// A request for memory that the pool cannot meet yet.
#[derive(Default)]
pub(crate) struct UnmetDemand {
    /// The bytes that the requesting tenant holds already.
    pub held_bytes: usize,
    pub wanted_bytes: usize,
    /// Whether the memory is for a tail, and so would be held for as long as its client likes.
    pub is_long_lived: bool,
    /// The bytes to free, if the policy allows that many to be evicted.
    pub shortfall_bytes: usize,
}

struct EvictionCandidate {
    holder: Arc<dyn Holder>,
    tenant: Tenant,
    serial: u64,
    bytes: usize,
    idle_for: Option<Duration>,
}

/// The memory that one tenant holds in the pool, and the part of it that is idle.
#[derive(Default)]
struct TenantUsage {
    bytes: usize,
    idle_bytes: usize,
    idle_holders: usize,
}

/// Evicts holders until the shortfall is made up, and returns whether it evicted any. Each holder
/// comes with a serial number, which rises in order of arrival.
///
/// A stalled holder is evicted if its tenant holds at least as much as the requesting tenant, which
/// may be the same one. Any other holder is evicted only if its tenant holds over twice what the
/// requesting tenant would, so that two tenants never evict each other back and forth. Neither kind
/// is evicted for a tail that is [far larger](MAX_REQUESTS_ENDED_PER_TAIL) than itself.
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
        // A holder under half of the average of its tenant's idle ones frees little, so it is
        // spared however long it has been idle.
        let is_small = 2 * candidate.bytes * usage.idle_holders < usage.idle_bytes;
        candidate.idle_for >= Some(HOLDER_STALLED_AFTER)
            && usage.bytes >= demand.held_bytes
            && !is_small
    };
    let may_evict = |candidate: &EvictionCandidate, tenant_bytes: usize| {
        let is_much_heavier = tenant_bytes > 2 * (demand.held_bytes + demand.wanted_bytes);
        let largest_worthy_tail = || match candidate.holder.is_connection() {
            true => SMALL_TAIL_BYTES,
            false => candidate.bytes * MAX_REQUESTS_ENDED_PER_TAIL,
        };
        let is_worth_it = || {
            !demand.is_long_lived
                || tenant_bytes > pool.limit() / HOG_DIVISOR
                || demand.wanted_bytes <= largest_worthy_tail()
        };
        (is_stalled(candidate) || is_much_heavier) && is_worth_it()
    };
    candidates.retain(|it| may_evict(it, tenants[&it.tenant].bytes));
    candidates.sort_by_cached_key(|it| {
        // Among holders in use, the newest is evicted first. That spares a gateway's connection,
        // which is large but old.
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
        if may_evict(&candidate, left_bytes) {
            candidate.holder.evict();
            *own_freed += candidate.bytes;
            freed_bytes += candidate.bytes;
        }
    }
    freed_bytes > 0
}
