//! A bucket in memory, and everything that a node does with the runs that it finds there.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::{HashSeed, StreamName, Timestamp};
use freshet_host::{Host, RealMachine};
use freshet_storage::lsm::compaction::{Compaction, SpillPolicy};
use freshet_storage::lsm::{CacheSizes, Manifest, RecordReader, Run, RunReader, TableSizes};
use freshet_storage::{ObjectIdAllocator, ObjectStoreBackend, Put, RetryingStore, Store, verify};
use tokio::runtime::{Builder, Runtime};

pub const SEED: HashSeed = HashSeed(1);
/// So small that a few records fill several of each.
pub const SIZES: TableSizes = TableSizes {
    version: freshet_core::cluster::SupportedVersions::THIS_RELEASE.newest,
    directory_block_bytes: 64,
    record_block_bytes: 32,
    stream_block_bytes: 32,
    object_bytes: 256,
};

/// Its clock jumps ahead whenever everything waits.
pub fn runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

pub struct Shelf {
    store: Arc<ObjectStoreBackend>,
    pub run_reader: Arc<RunReader>,
    pub object_ids: Arc<ObjectIdAllocator>,
}

impl Shelf {
    pub fn new() -> Self {
        let store = Arc::new(ObjectStoreBackend::in_memory());
        let bucket =
            RetryingStore::new(store.clone(), Host::new(RealMachine::on_current_runtime()));
        let [index_bytes, block_bytes, fresh_bytes, reading_bytes] = [1 << 20; 4];
        let sizes =
            CacheSizes { index_bytes, block_bytes, fresh_bytes, reading_bytes, window_bytes: 48 };
        let object_ids = ObjectIdAllocator::on_behalf_of(Default::default(), 0);
        Self { store, run_reader: Arc::new(RunReader::new(bucket, sizes)), object_ids }
    }

    pub async fn put(&self, key: &str, object: impl Into<Bytes>) {
        self.store.put(key, vec![object.into()], Put::Overwrite).await.unwrap();
    }

    /// Reads, verifies and compacts the runs. If they were sound, the output must hold the same.
    pub async fn use_runs(&self, manifest: &Manifest, names: &[StreamName]) -> Option<()> {
        for name in names {
            self.read(manifest, name).await;
        }
        let before = verify::shard(&self.run_reader, SEED, manifest).await;
        manifest.runs.first()?;
        let compaction = Compaction {
            run_reader: self.run_reader.clone(),
            lease: self.object_ids.lease(),
            seed: SEED,
            sizes: SIZES,
            spill: SpillPolicy {
                small_object_bytes: SIZES.object_bytes / 16,
                ..SpillPolicy::by_size(24)
            },
            range: manifest.range,
            inputs: manifest.runs.clone(),
            tombstone_retention: None,
            tombstone_grace: Default::default(),
            keys_expired_before: Default::default(),
            from_oldest: true,
        };
        let compacted =
            manifest.with(&manifest.runs, Run::new(compaction.run().await.ok()?.tables));
        let before = before.ok().filter(|found| found.problems.is_empty())?;
        let after = verify::shard(&self.run_reader, SEED, &compacted).await.unwrap();
        assert_eq!(after.problems, [""; 0]);
        assert_eq!((after.streams, after.live_bytes), (before.streams, before.live_bytes));
        Some(())
    }

    async fn read(&self, manifest: &Manifest, name: &StreamName) -> Option<()> {
        let hash = SEED.hash(name);
        let head = self.run_reader.head(Default::default(), manifest, name, hash).await.ok()?;
        let (stream, records, since) = (head.id, head.first..head.next, Timestamp(0));
        let replay = RecordReader {
            tenant: Default::default(),
            manifest,
            name,
            hash,
            stream,
            records,
            since,
            bytes: 64,
            is_replay: true,
        };
        let mut next = head.first;
        for span in replay.read(&self.run_reader).await.ok()? {
            assert_eq!(span.first, next, "a read skips or repeats no record");
            next = span.end();
        }
        Some(())
    }
}
