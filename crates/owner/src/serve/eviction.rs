//! Chooses which streams to evict when they take too much memory.
//!
//! Stale streams go first. Then memory is divided max-min fairly: the tenants that hold the most
//! streams give up their least recently used. Under plain LRU, one tenant's storm of creates would
//! make every other's streams cold within seconds. Each stripe evicts by itself, but a tenant's share is
//! judged for the whole node, since chance puts more of a small tenant's streams in some stripes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use freshet_admission::Tenant;
use freshet_host::Instant;
use freshet_membership::timing::owner::STREAM_STALE_AFTER;

/// For each tenant, the time of last use at or before which its streams are evicted.
#[derive(Default)]
pub(super) struct EvictionCutoffs(BTreeMap<Tenant, Instant>);

impl EvictionCutoffs {
    /// The cutoffs that evict `count` of a stripe's streams. Each stream is given as its tenant and its
    /// last use. `totals` has the number of each tenant's streams in all stripes.
    pub fn new(
        mut streams: Vec<(Tenant, Instant)>,
        totals: &BTreeMap<Tenant, usize>,
        count: usize,
        now: Instant,
    ) -> Self {
        streams.sort_unstable();
        let mut candidates = Vec::with_capacity(streams.len());
        for own in streams.chunk_by(|a, b| a.0 == b.0) {
            let total = totals.get(&own[0].0).map_or(own.len(), |&total| total.max(own.len()));
            for (newer_in_stripe, &(tenant, used)) in own.iter().rev().enumerate() {
                let newer_streams = newer_in_stripe * total / own.len();
                let rank =
                    if now - used >= STREAM_STALE_AFTER { usize::MAX } else { newer_streams };
                candidates.push((Reverse(rank), used, tenant));
            }
        }
        if count < candidates.len() {
            candidates.select_nth_unstable(count);
        }
        let mut cutoffs = BTreeMap::new();
        for (_, used, tenant) in candidates.into_iter().take(count) {
            let cutoff = cutoffs.entry(tenant).or_insert(used);
            *cutoff = used.max(*cutoff);
        }
        Self(cutoffs)
    }

    pub fn of(&self, tenant: Tenant) -> Option<Instant> {
        self.0.get(&tenant).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn stale_streams_go_first_and_then_the_oldest_of_the_tenant_that_has_the_most() {
        let [small, large] = [1, 2].map(Tenant::from_hash);
        let at = |s| Instant(Duration::from_secs(s));
        let streams = [(small, 1), (small, 900), (large, 996), (large, 997), (large, 998)];
        let streams = streams.map(|(it, s)| (it, at(s))).into();
        let cutoffs = EvictionCutoffs::new(streams, &BTreeMap::new(), 3, at(1000));
        assert_eq!([cutoffs.of(small), cutoffs.of(large)], [Some(at(1)), Some(at(997))]);
    }

    #[test]
    fn a_small_tenant_keeps_its_streams_in_a_stripe_in_which_it_has_the_most() {
        let [small, large] = [1, 2].map(Tenant::from_hash);
        let now = Instant::default();
        let streams = [vec![(small, now); 10], vec![(large, now); 5]].concat();
        let cutoffs = EvictionCutoffs::new(streams, &[(small, 200), (large, 2000)].into(), 3, now);
        assert_eq!([cutoffs.of(small), cutoffs.of(large)], [None, Some(now)]);
    }
}
