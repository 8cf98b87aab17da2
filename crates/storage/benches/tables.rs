//! The CPU time of checkpoints, compactions and lookups of cold heads, apart from the rest of a node.
//!
//! `cargo bench -p freshet-storage -- [STREAMS [APPENDS]] [--no-whole-heads]`. One thread creates the streams, and appends to them
//! at random, with a node's default sizes and a store in memory. Every head is checked.

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::cluster::{Ownership, Shard};
use freshet_core::stream::{
    Change, ContentType, Creation, Entry, ProducerId, Settings, Stamp, StreamHead, Write,
};
use freshet_core::{
    BatchNo, Bodies, HashRange, HashSeed, LogicalTime, NameHash, NodeEpoch, Seq, Span, StreamEpoch,
    StreamId, StreamName, Timestamp,
};
use freshet_host::{Host, RealMachine};
use freshet_load::{Content, Sizes, scattered_name};
use freshet_storage::lsm::checkpoint::{Checkpoint, HeadNotes, LogPart};
use freshet_storage::lsm::compaction::{Compaction, SpillPolicy, Tiers};
use freshet_storage::lsm::{CacheSizes, Manifest, Run, RunReader, Table, TableSizes};
use freshet_storage::{ObjectIdAllocator, ObjectStoreBackend, RetryingStore};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SEED: HashSeed = HashSeed(1);
const SHARDS: usize = 16;
const ENTRIES_PER_BATCH: usize = 5000;
const CHECKPOINT_BYTES: usize = 32 << 20;
const STREAM_OBJECT_BYTES: usize = 256 << 10;
const LOOKUPS: u64 = 200_000;
const TIERS: Tiers = Tiers {
    fan_in: 20,
    checkpoint_bytes: 16 << 20,
    lowest_bytes: 256 << 10,
    reclaim_within: Duration::from_secs(86_400),
};
/// Those of a node with 8 GiB.
const CACHE_SIZES: CacheSizes = CacheSizes {
    index_bytes: 240 << 20,
    block_bytes: 400 << 20,
    fresh_bytes: 160 << 20,
    reading_bytes: 240 << 20,
    window_bytes: 1 << 20,
};

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("the thread has begun")
}

fn report(what: &str, time: Duration, count: u64) {
    println!("{what:>24}: {:7.2} µs", time.as_secs_f64() * 1e6 / count as f64);
}

fn name(stream: u64) -> StreamName {
    StreamName::new(&scattered_name("device", stream)).expect("a plain name")
}

fn random_below(end: u64, turn: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&turn.to_le_bytes()) % end
}

/// A batch as its owner has it.
#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    hashes: Vec<NameHash>,
    notes: HeadNotes,
}

impl LogPart for Batch {
    fn entries(&self) -> &[Entry] {
        &self.entries
    }

    fn hash_of(&self, index: usize, _: HashSeed) -> NameHash {
        self.hashes[index]
    }

    fn head_notes(&self) -> Option<&HeadNotes> {
        Some(&self.notes)
    }
}

/// The writers of the streams. Each stream has one of a few gateways for its producer.
struct Load {
    heads: Vec<StreamHead>,
    gateways: Vec<ProducerId>,
    notes_heads: bool,
    turn: u64,
}

impl Load {
    fn add_entry(&mut self, batch: &mut Batch) {
        let streams = self.heads.len() as u64;
        let stream = if self.turn < streams { self.turn } else { random_below(streams, self.turn) };
        let head = &mut self.heads[stream as usize];
        let number = head.next.0;
        self.turn += 1;
        let settings = Settings::from(ContentType::JSON);
        let record = Content::new(0, stream, Sizes::Small).record(number);
        let timestamp = Timestamp(1_800_000_000_000 + self.turn / 250);
        let span = Span { first: Seq(number), timestamp, bodies: Bodies::one(&record).unwrap() };
        let producer = self.gateways[stream as usize % self.gateways.len()].clone();
        let mut write = Write::of(span, &settings, StreamId::default());
        write.stamp = Some(Stamp { producer, epoch: 0, counter: number });
        write.creation = (number == 0).then(|| {
            Creation { settings, cleared: LogicalTime::default(), ancestry: Default::default() }
                .into()
        });
        let id = StreamId { node: NodeEpoch(1), serial: stream };
        let entry = Entry::new(name(stream), id, Change::Write(write));
        head.apply(&entry);
        if self.notes_heads && number > 0 {
            batch.notes.note(batch.entries.len(), head);
        }
        batch.hashes.push(SEED.hash(&entry.name));
        batch.entries.push(entry);
    }

    fn next_checkpoint(&mut self) -> Vec<Arc<Batch>> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while bytes < CHECKPOINT_BYTES {
            let mut batch = Batch::default();
            (0..ENTRIES_PER_BATCH).for_each(|_| self.add_entry(&mut batch));
            bytes += batch.entries.iter().map(Entry::bytes).sum::<usize>();
            batches.push(batch.into());
        }
        batches
    }
}

struct Tree {
    run_reader: Arc<RunReader>,
    object_ids: Arc<ObjectIdAllocator>,
    manifests: Vec<Manifest>,
    written_bytes: u64,
}

impl Tree {
    async fn checkpoint(&mut self, batches: Vec<Arc<Batch>>, end: BatchNo) {
        let shard = |it: &Manifest| Shard::new(it.range, StreamEpoch(1), Ownership::Free);
        let checkpoint = Checkpoint {
            seed: SEED,
            sizes: TableSizes::default(),
            stream_object_bytes: STREAM_OBJECT_BYTES,
            shards: &Vec::from_iter(self.manifests.iter().map(shard)),
            end,
        };
        let lease = self.object_ids.lease();
        let written = checkpoint.write(self.run_reader.bucket(), &lease, batches).await.unwrap();
        for (written, manifest) in written.into_iter().zip(&mut self.manifests) {
            self.run_reader.admit(&written);
            self.written_bytes += written.table.bytes();
            *manifest = manifest.with(&[], Run::new(vec![written.table]));
        }
    }

    async fn compact(&mut self) {
        let now = self.run_reader.bucket().host().wall();
        for manifest in &mut self.manifests {
            while let Some(due) = TIERS.due(manifest, 0, now).pop() {
                let compaction = Compaction {
                    run_reader: self.run_reader.clone(),
                    lease: self.object_ids.lease(),
                    seed: SEED,
                    sizes: TableSizes::default(),
                    spill: SpillPolicy::by_size(STREAM_OBJECT_BYTES),
                    range: manifest.range,
                    from_oldest: due.runs.start == 0,
                    inputs: manifest.runs[due.runs].to_vec(),
                    tombstone_retention: None,
                    tombstone_grace: Default::default(),
                    keys_expired_before: Default::default(),
                };
                let tables = compaction.run().await.unwrap().tables;
                self.written_bytes += tables.iter().map(Table::bytes).sum::<u64>();
                *manifest = manifest.with(&compaction.inputs, Run::new(tables));
                self.run_reader.forget(compaction.inputs.iter().flat_map(Run::tables), |_| true);
            }
        }
    }

    /// Loads the heads of random streams, and checks them.
    async fn time_lookups(&self, what: &str, first: u64, heads: &[StreamHead]) {
        let streams = (0..LOOKUPS).map(|turn| random_below(heads.len() as u64, first + turn));
        let wanted =
            Vec::from_iter(streams.map(|it| (name(first + it), heads[it as usize].clone())));
        let start = cpu_time();
        for (name, head) in &wanted {
            let hash = SEED.hash(name);
            let manifest = self.manifests.iter().find(|it| it.range.contains(hash)).unwrap();
            let found = if self.run_reader.rules_out(manifest, name, hash) {
                StreamHead::default()
            } else {
                self.run_reader.head(Tenant::DEFAULT, manifest, name, hash).await.unwrap()
            };
            assert_eq!(found, *head);
        }
        report(what, cpu_time() - start, LOOKUPS);
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut numbers = std::env::args().filter_map(|arg| arg.parse::<u64>().ok());
    let streams = numbers.next().unwrap_or(1_000_000);
    let appends = numbers.next().unwrap_or(8 * streams);
    let host = Host::new(RealMachine::on_current_runtime());
    let bucket = RetryingStore::new(Arc::new(ObjectStoreBackend::in_memory()), host);
    let manifest = |index| Manifest { range: HashRange::nth_of(index, SHARDS), runs: Vec::new() };
    let mut tree = Tree {
        run_reader: Arc::new(RunReader::new(bucket, CACHE_SIZES).with_segments(256 << 10)),
        object_ids: ObjectIdAllocator::new(NodeEpoch(1), 0, None),
        manifests: (0..SHARDS).map(manifest).collect(),
        written_bytes: 0,
    };
    let gateway = |number| ProducerId::new(&scattered_name("gateway", number)).unwrap();
    let gateways = (0..8).map(gateway).collect();
    let heads = vec![StreamHead::default(); streams as usize];
    let notes_heads = !std::env::args().any(|arg| arg == "--no-whole-heads");
    let mut load = Load { heads, gateways, notes_heads, turn: 0 };

    let (mut in_checkpoints, mut in_compactions) = (Duration::ZERO, Duration::ZERO);
    while load.turn < appends {
        let batches = load.next_checkpoint();
        let start = cpu_time();
        tree.checkpoint(batches.clone(), BatchNo(load.turn)).await;
        let middle = cpu_time();
        tree.compact().await;
        in_checkpoints += middle - start;
        in_compactions += cpu_time() - middle;
    }
    report("checkpoints, an append", in_checkpoints, load.turn);
    report("compactions, an append", in_compactions, load.turn);
    tree.time_lookups("a cold head", 0, &load.heads).await;
    tree.time_lookups("a cold head, again", 0, &load.heads).await;
    tree.time_lookups("an unused name", streams, &vec![StreamHead::default(); streams as usize])
        .await;

    let tables = || tree.manifests.iter().flat_map(Manifest::tables);
    let directories: u64 = tables().map(|it| u64::from(it.index.offset - it.directory)).sum();
    let indexes: u64 = tables().map(|it| u64::from(it.index.raw_bytes)).sum();
    println!(
        "{} runs in a shard; bytes for a stream: {} in directories, {} in indexes; {} written for an append",
        tree.manifests[0].runs.len(),
        directories / streams,
        indexes / streams,
        tree.written_bytes / load.turn,
    );
}
