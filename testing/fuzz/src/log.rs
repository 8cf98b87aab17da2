//! A log of hostile objects, sealed and made into a checkpoint as a dead node's would be. Each input is
//! tried in a ring, and in the format from before the rings.

use freshet_core::cluster::{Ownership, Rings, Shard};
use freshet_core::stream::Entry;
use freshet_core::{BatchNo, HashRange, NodeEpoch, StreamEpoch, codec};
use freshet_storage::frame;
use freshet_storage::keys::WalKeys;
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::lsm::{Manifest, Run};
use freshet_storage::wal::{
    KnownLog, PREAMBLE_BYTES, ReadPurpose, RecoveryBudget, WalBuckets, WalObjectKind, WalReader,
    add_stored_witnesses, blank_body,
};
use serde::{Deserialize, Serialize};

use crate::shelf::{SEED, SIZES, Shelf, runtime};
use crate::{encoded, sequence};

const LOG: WalKeys = WalKeys { node: NodeEpoch(1), window: 3 };
/// Enough for every slot that an input can name, and for a window of fences after it.
const RING_SIZE: u32 = 260;

#[derive(Serialize, Deserialize)]
pub enum Object {
    Raw(Vec<u8>),
    /// The header and the rest are as given, behind a sound preamble.
    Header(Vec<u8>, Vec<u8>),
    /// The writer's durable prefix, and its batches.
    Batches(BatchNo, Vec<(BatchNo, Packing, Vec<u8>)>),
}

#[derive(PartialEq, Serialize, Deserialize)]
pub enum Packing {
    FailsItsChecksum,
    Sound,
    /// The bytes are not entries, but stand for them as if compressed.
    AsGiven,
}

fn framed(payload: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::write(&mut bytes, |bytes| bytes.extend(payload));
    bytes
}

impl Object {
    fn into_bytes(self, slot: BatchNo, rings: &Rings) -> Vec<u8> {
        match self {
            Self::Raw(bytes) => bytes,
            Self::Header(header, rest) if !rings.is_earlier() => {
                let rest = [framed(&header), rest].concat();
                let length = (PREAMBLE_BYTES + rest.len()) as u64;
                let kind = [WalObjectKind::Batches as u8];
                let place = [&kind[..], &LOG.node.0.to_le_bytes(), &slot.0.to_le_bytes()].concat();
                [framed(&[&b"FWL:"[..], &length.to_le_bytes()].concat()), framed(&place), rest]
                    .concat()
            }
            Self::Header(header, rest) => {
                let rest = [framed(&header), rest].concat();
                let length = (frame::HEADER_BYTES + 12 + rest.len()) as u64;
                [framed(&[&b"FWL6"[..], &length.to_le_bytes()].concat()), rest].concat()
            }
            Self::Batches(durable, batches) => {
                let (mut sizes, mut frames) = (Vec::new(), Vec::new());
                for (number, packing, mut batch) in batches {
                    if packing != Packing::AsGiven {
                        batch = [encoded(&batch.len()), zstd::bulk::compress(&batch, 1).unwrap()]
                            .concat();
                    }
                    let mut frame = framed(&batch);
                    frame[4] ^= u8::from(packing == Packing::FailsItsChecksum);
                    sizes.push((number, frame.len()));
                    frames.extend(frame);
                }
                let header = match rings.is_earlier() {
                    true => encoded(&(LOG.node, slot, durable, sizes)),
                    false => encoded(&(durable, durable, rings, sizes, "")),
                };
                Self::Header(header, frames).into_bytes(slot, rings)
            }
        }
    }
}

pub fn run(mut input: &[u8]) -> Option<()> {
    let trim = BatchNo(codec::take::<u8>(&mut input).ok()?.into());
    let mut ring = Rings::new(RING_SIZE, LOG.window, true);
    ring.chosen = BatchNo(RING_SIZE.into());
    ring.ready[0] = ring.chosen;
    recover(input, trim, &ring).or(recover(input, trim, &Rings::default()))
}

fn recover(input: &[u8], trim: BatchNo, rings: &Rings) -> Option<()> {
    runtime().block_on(async {
        let shelf = Shelf::new();
        for key in (0..RING_SIZE).filter_map(|slot| rings.key(BatchNo(slot.into()))) {
            shelf.put(&LOG.key(key), blank_body(LOG.node, 0)).await;
        }
        for (slot, object) in sequence::<(u8, Object)>(input) {
            let slot = BatchNo(slot.into());
            let key = rings.key(slot).map_or(LOG.slot(slot), |key| LOG.key(key));
            shelf.put(&key, object.into_bytes(slot, rings)).await;
        }
        let known = KnownLog { log: LOG, trim, stated: trim, rings: rings.clone() };
        let (first, second) = (seal(&shelf, &known).await, seal(&shelf, &known).await);
        assert_eq!(first, second, "all sealers agree");

        let (range, (batches, verdict)) = (HashRange::ALL, first?);
        let end = verdict.unwrap_or(trim);
        let shards = &[Shard::new(range, StreamEpoch(1), Ownership::Free)];
        let checkpoint =
            Checkpoint { seed: SEED, sizes: SIZES, stream_object_bytes: 24, shards, end };
        let written = checkpoint
            .write(shelf.run_reader.bucket(), &shelf.object_ids.lease(), batches.clone())
            .await;
        let runs = vec![Run::new(vec![written.unwrap().pop()?.table])];
        let names: Vec<_> = batches.iter().flatten().map(|entry| entry.name.clone()).collect();
        shelf.use_runs(&Manifest { range, runs }, &names).await
    })
}

/// The log's batches and the verdict on it, unless it is of another release. The budget is so small
/// that some objects exceed a first read, and some batches are evicted.
async fn seal(
    shelf: &Shelf,
    known: &KnownLog,
) -> Option<(Vec<Vec<Entry>>, Result<BatchNo, String>)> {
    let (bucket, budget) = (shelf.run_reader.bucket(), RecoveryBudget::new(16 << 10));
    let buckets = WalBuckets::main(bucket);
    let (known, _) = add_stored_witnesses(bucket, &buckets, known.clone()).await;
    let mut recovery = WalReader::open(&buckets, &budget, known, ReadPurpose::Seal).await;
    let mut batches = Vec::new();
    while let Some(recovered) = recovery.next_range(usize::MAX).await.ok()? {
        batches.extend(recovered.batches);
    }
    Some((batches, recovery.outcome().map_err(|gap| gap.reason)))
}
