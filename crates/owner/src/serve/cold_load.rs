//! Loads a cold stream's head, some of a stream's producer rows, or its records' ages, from the runs.
//!
//! The stream's calls wait in order meanwhile, so what is being loaded cannot change. The calls of
//! other streams do not wait.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshet_admission::Tenant;
use freshet_core::stream::{AgeBound, ProducerId, ProducerState, Refusal, StreamHead};
use freshet_core::{NameHash, StreamName};
use freshet_host::{Event, Instant};
use freshet_membership::context::NodeContext;
use freshet_membership::table_hash::StreamKey;
use freshet_membership::timing::owner::SHORTEST_OWN_OUTAGE;
use freshet_storage::ReadError;
use freshet_storage::lsm::{Manifest, StreamRef};
use futures::future::join_all;
use tokio::sync::Semaphore;

use super::fork_ref_memory::{ForkRefMemory, ForkRefPermit};
use super::fork_search::RoundOutcome;
use super::record_ages::AgeLookup;
use crate::shards::{OwnedShard, OwnedShards, ShardSet};

/// The most heads that are being prefetched at once. Prefetches share threads with the adoption that
/// they are to shorten, so after a long outage one for each waiting call would starve it.
const MAX_PREFETCHES: usize = 2048;

pub(super) struct ColdLoader {
    context: Arc<NodeContext>,
    shards: Arc<OwnedShards>,
    fork_ref_memory: Arc<ForkRefMemory>,
    heads_in_flight: AtomicUsize,
    prefetches: Arc<Semaphore>,
}

/// A stream whose calls wait for its head.
pub(super) struct ColdStream {
    pub name: StreamName,
    pub key: StreamKey,
    pub tenant: Tenant,
    /// Its shard, as it was when the stream was found to be cold.
    pub shard: OwnedShard,
    /// Whether the first call will read records from all runs.
    pub is_replayed: bool,
}

/// The result of a load for which a stream's calls have been waiting.
pub(super) enum Loaded {
    Head(Box<StreamHead>, ForkRefPermit),
    /// The head has more fork references than its tenant has memory for just now.
    NoRoomForHead,
    UnreadableHead(Refusal),
    /// For the first of the calls. `None` if the manifest was outdated, so that the next round must ask again.
    Ages(Result<Option<Box<[AgeBound]>>, Refusal>),
    /// For the first of the calls: a round of its [search for a live fork](super::fork_search).
    Forks(RoundOutcome),
    Producers {
        /// The rows that were looked up, with `None` for a producer that has none.
        rows: BTreeMap<ProducerId, Option<ProducerState>>,
        unreadable: BTreeMap<ProducerId, Refusal>,
    },
}

impl ColdLoader {
    pub fn new(
        context: &Arc<NodeContext>,
        shards: &Arc<OwnedShards>,
        fork_ref_memory: &Arc<ForkRefMemory>,
    ) -> Self {
        Self {
            context: context.clone(),
            shards: shards.clone(),
            fork_ref_memory: fork_ref_memory.clone(),
            heads_in_flight: 0.into(),
            prefetches: Arc::new(Semaphore::new(MAX_PREFETCHES)),
        }
    }

    pub fn heads_in_flight(&self) -> usize {
        self.heads_in_flight.load(Relaxed)
    }

    /// Loads a head, starting again if the manifest changes under it. Returns `None` if the shard
    /// has been closed meanwhile, in which case its release refuses the waiting calls.
    pub async fn load_head(&self, stream: &mut ColdStream) -> Option<Loaded> {
        let ColdStream { name, key: StreamKey { hash, .. }, tenant, shard, .. } = stream;
        let (hash, tenant) = (*hash, *tenant);
        self.context.host.note(Event::StreamLoaded);
        self.heads_in_flight.fetch_add(1, Relaxed);
        let began = self.context.host.now();
        let loaded = loop {
            let error = match self.read_head(tenant, &shard.manifest, name, hash).await {
                Ok(loaded) => break Some(loaded),
                Err(error) => error,
            };
            // This future is large and rarely needed, and many loads may be waiting.
            if let Some(refusal) =
                Box::pin(self.shards.diagnose_read_error(shard, hash, error)).await
            {
                let mut log = shard.outage_log.lock();
                match refusal {
                    Refusal::Damaged(_) => log.note_unreadable_head(hash, self.context.host.now()),
                    _ => log.failed_load = Some(name.clone()),
                }
                break Some(Loaded::UnreadableHead(refusal));
            }
            match self.shards.current().find(hash) {
                Some(now) if now.is_open && now.epoch == shard.epoch => *shard = now.clone(),
                _ => break None,
            }
        };
        self.heads_in_flight.fetch_sub(1, Relaxed);
        self.note_wait(shard, began);
        loaded
    }

    /// Starts to fetch what a replay will need once the stream's head has come.
    pub fn prefetch_replay(&self, tenant: Tenant, manifest: Arc<Manifest>, name: StreamName) {
        let (run_reader, hash) = (self.context.run_reader.clone(), self.context.hash(&name));
        self.context.admission.run_reads.spawn(tenant, async move {
            run_reader.prefetch_replay(tenant, &manifest, &name, hash).await;
        });
    }

    /// Counts a slow load as an outage, since the calls that have waited may have come in time to renew the TTL.
    fn note_wait(&self, shard: &OwnedShard, began: Instant) {
        let waited = self.context.host.now() - began;
        if waited >= SHORTEST_OWN_OUTAGE {
            shard.outage_log.lock().note_wait(waited, self.context.host.wall());
        }
    }

    /// Reads a head. The pages of its fork references are fetched only once there is memory for them.
    async fn read_head(
        &self,
        tenant: Tenant,
        manifest: &Manifest,
        name: &StreamName,
        hash: NameHash,
    ) -> Result<Loaded, ReadError> {
        let rows = self.context.run_reader.head_rows(tenant, manifest, name, hash).await?;
        let mut permit = None;
        if !self.fork_ref_memory.resize(&mut permit, tenant, rows.fork_page_bytes()) {
            return Ok(Loaded::NoRoomForHead);
        }
        let head = rows.into_head(&self.context.run_reader, tenant).await?;
        let fits = self.fork_ref_memory.resize(&mut permit, tenant, head.fork_ref_bytes());
        Ok(if fits { Loaded::Head(Box::new(head), permit) } else { Loaded::NoRoomForHead })
    }

    /// Loads producer rows in parallel. A producer whose lookup met an outdated manifest is left
    /// out of the result, so that the next round asks for it again.
    pub async fn load_producers(
        &self,
        tenant: Tenant,
        shard: &OwnedShard,
        stream: StreamRef<'_>,
        producers: BTreeSet<ProducerId>,
    ) -> Loaded {
        let NodeContext { host, run_reader, .. } = &*self.context;
        let look_up = |producer| run_reader.producer(tenant, &shard.manifest, stream, producer);
        let began = host.now();
        let results = join_all(producers.iter().map(look_up)).await;
        self.note_wait(shard, began);
        let mut rows = BTreeMap::new();
        let mut unreadable = BTreeMap::new();
        for (producer, result) in producers.into_iter().zip(results) {
            match result {
                Ok(row) => {
                    if row.is_some() {
                        host.note(Event::ProducerLoaded);
                    }
                    rows.insert(producer, row);
                }
                Err(error) => {
                    let refusal = self.shards.diagnose_read_error(shard, stream.hash, error).await;
                    unreadable.extend(refusal.map(|refusal| (producer, refusal)));
                }
            }
        }
        Loaded::Producers { rows, unreadable }
    }

    pub async fn load_ages(
        &self,
        tenant: Tenant,
        shard: &OwnedShard,
        stream: StreamRef<'_>,
        lookup: AgeLookup,
    ) -> Loaded {
        let began = self.context.host.now();
        let found = lookup.finish(&self.context.run_reader, tenant, &shard.manifest, stream).await;
        self.note_wait(shard, began);
        let error = match found {
            Ok(ages) => return Loaded::Ages(Ok(Some(ages.into()))),
            Err(error) => error,
        };
        Loaded::Ages(match self.shards.diagnose_read_error(shard, stream.hash, error).await {
            // A shorter retention is one way to be rid of damaged records. Without ages they leave late.
            Some(Refusal::Damaged(_)) => Ok(Some(Box::default())),
            Some(refusal) => Err(refusal),
            None => Ok(None),
        })
    }

    /// Starts to fetch a stream's head into the cache, if its shard is being adopted and there is room
    /// for another prefetch. Returns whether it has.
    pub fn prefetch_head(
        &self,
        tenant: Tenant,
        set: &ShardSet,
        name: &StreamName,
        hash: NameHash,
    ) -> bool {
        let Some(manifest) = set.arriving.iter().find(|it| it.range.contains(hash)) else {
            return false;
        };
        let Ok(permit) = self.prefetches.clone().try_acquire_owned() else { return false };
        let run_reader = self.context.run_reader.clone();
        let manifest = manifest.clone();
        let name = name.clone();
        self.context.host.note(Event::HeadPrefetched);
        self.context.admission.run_reads.spawn(tenant, async move {
            // The blocks stay in the cache, and the load will meet any error again.
            _ = run_reader.head_rows(tenant, &manifest, &name, hash).await;
            drop(permit);
        });
        true
    }
}
