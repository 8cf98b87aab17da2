//! What the writers that do not use serde make of fixed input.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::{ClusterMap, RingKey, Rings, SupportedVersions};
use freshet_core::stream::{Entry, StreamHead};
use freshet_core::{
    BatchNo, Bodies, ClusterLife, Generation, HashSeed, LogPosition, NodeEpoch, ObjectId, StreamId,
    StreamName,
};
use freshet_host::{Host, RealMachine};
use freshet_storage::keys::{self, WalKeys};
use freshet_storage::lsm::TableSizes;
use freshet_storage::lsm::checkpoint::{Checkpoint, HeadNotes, LogPart};
use freshet_storage::markers::{MarkerReceipt, ProgressMarker};
use freshet_storage::wal::{CutSlot, SlotObject, blank_body, encode_batch, fence_body};
use freshet_storage::{ObjectIdAllocator, ObjectStoreBackend, RetryingStore, frame};

use crate::shape::Shape;

const NODE: NodeEpoch = NodeEpoch(7);
const SEED: HashSeed = HashSeed(1);

fn lines(name: &str, bytes: &[u8]) -> String {
    bytes.chunks(48).map(|chunk| format!("{name} {}\n", hex::encode(chunk))).collect()
}

fn wal_object() -> Bytes {
    let cut = CutSlot {
        slot: BatchNo(5),
        key: RingKey { ring: BatchNo(0), index: 5 },
        durable: BatchNo(3),
        landed: BatchNo(4),
        rings: Rings::new(100, 32, true),
        covers: vec![BatchNo(4), BatchNo(5)],
    };
    let frames = vec![encode_batch(&[]), encode_batch(&Shape::of::<Entry>().1[..1])];
    let version = SupportedVersions::THIS_RELEASE.newest;
    SlotObject::new(NODE, version, cut, "adoptions".into(), frames).to_bytes()
}

pub fn wal_version() -> u16 {
    (wal_object()[frame::HEADER_BYTES + "FWL".len()] - b'0').into()
}

pub fn wal() -> String {
    let bodies = Bodies::new(&["a", "bc"]).unwrap();
    lines("fence", &fence_body(NODE, BatchNo(5)))
        + &lines("blank", &blank_body(NODE, 9))
        + &lines("object", &wal_object())
        + &lines("bodies", bodies.packed())
}

struct NotedEntries(Vec<Entry>, HeadNotes);

impl LogPart for NotedEntries {
    fn entries(&self) -> &[Entry] {
        &self.0
    }

    fn head_notes(&self) -> Option<&HeadNotes> {
        Some(&self.1)
    }
}

/// A checkpoint with a stream for every kind of entry, and with whole heads.
pub fn table() -> String {
    let (mut entries, mut notes) = (Shape::of::<Entry>().1, HeadNotes::default());
    let mut heads = Shape::of::<StreamHead>().1.into_iter().filter(StreamHead::is_fresh_start);
    for (index, entry) in entries.iter_mut().enumerate() {
        entry.name = StreamName::new(&format!("stream/{index}")).unwrap();
        if !entry.change.is_fresh_start()
            && let Some(head) = heads.next()
        {
            notes.note(index, &StreamHead { id: entry.stream, fork_links: None, ..head });
        }
    }
    let (version, map) = (SupportedVersions::THIS_RELEASE.newest, ClusterMap::default());
    let checkpoint = Checkpoint {
        seed: SEED,
        sizes: TableSizes { version, directory_block_bytes: 512, ..TableSizes::default() },
        stream_object_bytes: usize::MAX,
        shards: map.shards(),
        end: BatchNo(1),
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let tables = runtime.block_on(async {
        let store = Arc::new(ObjectStoreBackend::in_memory());
        let bucket = RetryingStore::new(store, Host::new(RealMachine::on_current_runtime()));
        let lease = ObjectIdAllocator::on_behalf_of(NODE, 0).lease();
        checkpoint.write(&bucket, &lease, vec![NotedEntries(entries, notes)]).await.unwrap()
    });
    lines("checkpoint", &tables[0].object)
}

pub fn keys() -> String {
    let (stream, object) = (StreamId { node: NODE, serial: 2 }, ObjectId { node: NODE, serial: 3 });
    let marker = ProgressMarker {
        generation: Generation(1),
        node: NODE,
        serial: 2,
        shards: 3,
        commits: 4,
        position: LogPosition(5),
        ..ProgressMarker::default()
    };
    let keys = [
        keys::claim(Generation(1)),
        WalKeys { node: NODE, window: 32 }.key(RingKey { ring: BatchNo(1), index: 2 }),
        keys::log_bucket_folder(SEED, "bucket", Some(ClusterLife::new(|| 1))),
        keys::cookie(1),
        keys::run_object(object),
        keys::stream_object(SEED.hash(&StreamName::new("a").unwrap()), stream, object),
        marker.to_string(),
        MarkerReceipt(marker).to_string(),
    ];
    keys.join("\n") + "\n"
}
