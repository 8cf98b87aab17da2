//! Finding the packs that nothing refers to. Only this deletes a pack that has been committed.
//!
//! A pack's key names the shard that it was written for. While that shard exists, its owner judges the pack as it
//! would a stream object. After a split both halves refer to the pack, and each copies its own blocks elsewhere. All
//! the packs of the old shard are then deleted together, once no run of the new ones says that it uses any.

use freshet_core::HashRange;
use futures::future::join_all;

use crate::lsm::Table;
use crate::{ListingPages, RetryingStore, StorePriority, keys};

/// Begins a listing of the packs that were written for the shard with this range.
pub fn pack_pages(bucket: &RetryingStore, shard: HashRange) -> ListingPages {
    let start = keys::pack_prefix(shard);
    let end = format!("{start}{}", keys::END);
    bucket.with_priority(StorePriority::GarbageCollection).pages(keys::PACKS, start..end)
}

/// Begins a listing of the packs of all shards that begin within `shard`. Beside its own, those are the packs of its
/// halves if a rebuild has undone a split, and of the ancestors that begin where it does.
pub fn pack_pages_within(bucket: &RetryingStore, shard: HashRange) -> ListingPages {
    bucket.with_priority(StorePriority::GarbageCollection).pages_by_hash(keys::PACKS, shard)
}

/// The shards that `shard` has been split from, and whose packs are not all deleted yet.
pub async fn ancestors_with_packs(bucket: &RetryingStore, shard: HashRange) -> Vec<HashRange> {
    let if_it_has_packs = async |ancestor| {
        (!pack_pages(bucket, ancestor).next(1).await.is_empty()).then_some(ancestor)
    };
    let found = shard.ancestors().map(if_it_has_packs);
    join_all(Vec::from_iter(found)).await.into_iter().flatten().collect()
}

/// Whether a table of one of its descendants may refer to the packs of `ancestor`. If no table of a descendant does,
/// none of that shard ever will again.
pub fn may_use_packs_of(table: &Table, ancestor: HashRange) -> bool {
    table.packs().is_some_and(|packs| packs.may_include_those_of(ancestor))
}
