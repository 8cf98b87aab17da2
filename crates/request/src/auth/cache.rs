//! The cache of verified tokens, in which one tenant cannot displace the others.
//!
//! Eviction is by sampling, as in Redis, and the victim is chosen as in longest queue drop (Suter
//! and others, 1998): a stale token, or else one of the tenant that holds the most. A new token
//! never displaces a live token of a tenant that holds less than its own. Within a tenant the
//! choice is as good as random. So when the cache is a little too small, clients that come in
//! rotation keep most of their hits, where LRU would lose them all.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use freshet_admission::Tenant;
use indexmap::IndexMap;
use parking_lot::RwLock;

use super::access::VerifiedToken;
use crate::tenancy::Account;
use crate::timing::TOKEN_STALE_AFTER;

/// The number of parts of the cache. Each has its own lock, and is small enough to be rehashed
/// under it.
const SHARDS: usize = 16;
/// The number of entries from which a victim is chosen.
const SAMPLES: usize = 8;
/// The memory that an entry takes besides its token's rights and account, if the hash tables are half empty.
const ENTRY_BYTES: usize = 256;

/// A token's SHA-256, which is a tenth of its size and is no secret.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct TokenDigest([u8; 32]);

impl TokenDigest {
    pub fn of(token: &[u8]) -> Self {
        Self(digest(&SHA256, token).as_ref().try_into().expect("a digest has 32 bytes"))
    }
}

/// Verified tokens by their digests. The methods take `now` as the time since 1970.
pub(super) struct TokenCache {
    shards: [RwLock<CacheShard>; SHARDS],
}

struct CacheShard {
    entries: IndexMap<TokenDigest, CachedToken>,
    free_bytes: usize,
    bytes_by_tenant: Box<[usize]>,
    /// The index at which the last sample ended.
    hand: usize,
}

struct CachedToken {
    token: Arc<VerifiedToken>,
    used_unix_s: AtomicU64,
}

impl TokenCache {
    pub fn new(bytes: usize) -> Self {
        let shard = |_| CacheShard {
            entries: IndexMap::new(),
            free_bytes: bytes / SHARDS,
            bytes_by_tenant: vec![0; Tenant::SLOTS].into(),
            hand: 0,
        };
        Self { shards: std::array::from_fn(shard).map(RwLock::new) }
    }

    pub fn get(&self, digest: TokenDigest, now: Duration) -> Option<Arc<VerifiedToken>> {
        let shard = self.shard(digest).read();
        let entry = shard.entries.get(&digest)?;
        entry.used_unix_s.store(now.as_secs(), Relaxed);
        Some(entry.token.clone())
    }

    /// Caches the token, unless its tenant holds more than the tenants that would have to make
    /// room.
    pub fn insert(&self, digest: TokenDigest, token: Arc<VerifiedToken>, now: Duration) {
        let entry = CachedToken { token, used_unix_s: now.as_secs().into() };
        let mut shard = self.shard(digest).write();
        if let Some(replaced) = shard.entries.get_index_of(&digest) {
            shard.remove(replaced);
        }
        while shard.free_bytes < entry.bytes() {
            let Some(victim) = shard.victim_for(&entry, now) else { return };
            shard.remove(victim);
        }
        shard.free_bytes -= entry.bytes();
        shard.bytes_by_tenant[entry.token.tenant.slot()] += entry.bytes();
        shard.entries.insert(digest, entry);
    }

    fn shard(&self, digest: TokenDigest) -> &RwLock<CacheShard> {
        &self.shards[usize::from(digest.0[0]) % SHARDS]
    }
}

impl CacheShard {
    /// The index of an entry that may be evicted for the newcomer, if the next sample has one.
    fn victim_for(&mut self, newcomer: &CachedToken, now: Duration) -> Option<usize> {
        let count = self.entries.len();
        self.hand = (self.hand + SAMPLES).checked_rem(count)?;
        let held = |entry: &CachedToken| self.bytes_by_tenant[entry.token.tenant.slot()];
        let rank = |&index: &usize| match &self.entries[index] {
            entry if entry.is_stale(now) => usize::MAX,
            entry => held(entry),
        };
        let sample = (self.hand..self.hand + SAMPLES).map(|index| index % count);
        sample.max_by_key(rank).filter(|victim| rank(victim) >= held(newcomer))
    }

    fn remove(&mut self, index: usize) {
        let (_, entry) = self.entries.swap_remove_index(index).expect("an entry's index");
        self.free_bytes += entry.bytes();
        self.bytes_by_tenant[entry.token.tenant.slot()] -= entry.bytes();
    }
}

impl CachedToken {
    fn bytes(&self) -> usize {
        let VerifiedToken { subject, permissions, account, .. } = &*self.token;
        let account_bytes = account.as_deref().map_or(0, Account::bytes);
        ENTRY_BYTES + subject.len() + permissions.heap_bytes() + account_bytes
    }

    fn is_stale(&self, now: Duration) -> bool {
        let used = Duration::from_secs(self.used_unix_s.load(Relaxed));
        now.saturating_sub(used) >= TOKEN_STALE_AFTER || self.token.time_left_at(now).is_err()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::auth::keys::VerifyingKey;

    const CAPACITY: u32 = 4000;
    const START: Duration = Duration::from_secs(1_000_000);
    const LIFETIME: Duration = Duration::from_secs(3600);

    fn cache() -> TokenCache {
        TokenCache::new(CAPACITY as usize * ENTRY_BYTES)
    }

    /// Presents the tenant's tokens of these numbers in turn, and counts the misses.
    fn present(cache: &TokenCache, tenant: u64, numbers: Range<u32>, now: Duration) -> usize {
        let key = VerifyingKey::for_tests();
        let token = VerifiedToken::for_tests(key, Tenant::from_hash(tenant), now + LIFETIME);
        let digests = numbers.map(|n| TokenDigest::of(format!("{tenant}.{n}").as_bytes()));
        let misses = digests.filter(|&digest| cache.get(digest, now).is_none());
        misses.map(|digest| cache.insert(digest, token.clone(), now)).count()
    }

    #[test]
    fn a_tenant_that_mints_endless_tokens_evicts_none_of_smaller_tenants() {
        let cache = cache();
        let others =
            || (1..=30).map(|tenant| present(&cache, tenant, 0..100, START)).sum::<usize>();
        assert_eq!(others(), 3000);
        present(&cache, 0, 0..20 * CAPACITY, START);
        assert_eq!(others(), 0);
        let held: usize = cache.shards.iter().map(|shard| shard.read().entries.len()).sum();
        assert_eq!(held, CAPACITY as usize);
    }

    #[test]
    fn a_newcomer_takes_its_room_from_the_tenant_that_has_filled_the_cache() {
        let cache = cache();
        present(&cache, 0, 0..2 * CAPACITY, START);
        assert_eq!([(); 2].map(|()| present(&cache, 1, 0..CAPACITY / 4, START)), [1000, 0]);
    }

    #[test]
    fn small_tenants_tokens_that_nobody_uses_make_room_for_a_large_tenants() {
        let cache = cache();
        for tenant in 1..=CAPACITY {
            present(&cache, tenant.into(), 0..1, START);
        }
        let misses =
            [(); 2].map(|()| present(&cache, 0, 0..CAPACITY / 2, START + TOKEN_STALE_AFTER));
        assert!(misses[1] < misses[0] / 20, "{misses:?}");
    }

    #[test]
    fn clients_that_come_in_rotation_keep_most_of_their_hits_in_a_cache_that_is_a_little_too_small()
    {
        let (cache, tokens) = (cache(), CAPACITY * 11 / 10);
        let misses = [(); 5].map(|()| present(&cache, 0, 0..tokens, START));
        assert!(misses[4] < tokens as usize / 3, "{misses:?}");
    }
}
