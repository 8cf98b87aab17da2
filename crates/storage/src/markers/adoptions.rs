//! The adoptions that a writer names in each of its WAL objects.
//!
//! A marker can be lost together with its receipt. An earlier owner's marker would then pass for the root,
//! and nobody would look at the later owner's WAL. So whatever is acknowledged says under which adoptions.

use std::collections::BTreeSet;

use bytes::Bytes;
use freshet_core::codec::Versioned;
use freshet_core::{Generation, HashRange, NameHash, StreamEpoch};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::marker::MarkedShard;
use super::roots::Roots;
use super::unnamed_runs::UnnamedRuns;
use crate::wal::{LogStores, latest_adoptions};
use crate::{RetryingStore, frame};

/// The shards of a marker that is in the bucket. It is written with every batch, so it is kept small.
#[derive(Debug, Serialize, Deserialize)]
pub struct Adoptions(Vec<ShardAdoption>);

#[derive(Debug, Serialize, Deserialize)]
struct ShardAdoption {
    /// The first hash of the shard. Its low bits are zero, so it is short with its bits reversed.
    reversed_start: u64,
    generation: Generation,
    epoch: StreamEpoch,
}

impl Versioned for Adoptions {
    const VERSION: u8 = 1;
}

impl Adoptions {
    /// What a WAL object's header ends with, for a writer whose latest marker has these `shards`.
    pub fn encode(shards: &[MarkedShard]) -> Bytes {
        let adoption = |shard: &MarkedShard| ShardAdoption {
            reversed_start: shard.range.start.0.reverse_bits(),
            generation: shard.adopted_under,
            epoch: shard.epoch,
        };
        let adoptions = Self(shards.iter().map(adoption).collect());
        let mut body = Vec::new();
        frame::write(&mut body, |payload| payload.extend(adoptions.to_bytes()));
        body.into()
    }

    fn decode(body: &Bytes) -> Option<Self> {
        Self::from_bytes(&frame::read(body)?).ok()
    }

    /// Finds a range whose root is older than one of the `runs`, or than an adoption that some WAL
    /// names. It looks in the main `bucket`, and in the log buckets of the `known` roots.
    pub async fn find_stale_root(
        bucket: &RetryingStore,
        log_stores: &LogStores,
        known: &Roots,
        runs: &UnnamedRuns,
    ) -> Option<HashRange> {
        let mut urls = BTreeSet::new();
        let mut places = Vec::from_iter(known.all().iter().map(|it| it.body.log_buckets.clone()));
        places.push(Default::default());
        places.retain(|it| urls.insert(Vec::from_iter(it.iter().map(|it| it.url.clone()))));
        let read = async |place| latest_adoptions(&log_stores.buckets(place)).await;
        let named = join_all(places.iter().map(read)).await.concat();

        // All of those are younger than their markers, so the roots must be read afterwards.
        let roots = Roots::read(bucket).await;
        let stale =
            named.iter().filter_map(Self::decode).flat_map(|it| it.0).find_map(|adoption| {
                let root = roots.of_hash(NameHash(adoption.reversed_start.reverse_bits()))?;
                (root.shard().adoption() < (adoption.generation, adoption.epoch))
                    .then_some(root.range)
            });
        stale.or_else(|| runs.find_stale_root(&roots))
    }
}
