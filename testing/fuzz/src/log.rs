//! A log of hostile objects, sealed and made into a checkpoint as a dead node's would be.

use std::time::Duration;

use freshet_core::cluster::{Ownership, Shard};
use freshet_core::stream::Entry;
use freshet_core::{BatchNo, HashRange, NodeEpoch, StreamEpoch, codec};
use freshet_storage::frame;
use freshet_storage::keys::WalKeys;
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::lsm::{Manifest, Run};
use freshet_storage::wal::{RecoveryBudget, SealedLog, WalBuckets, WalRecovery};
use serde::{Deserialize, Serialize};

use crate::shelf::{SEED, SIZES, Shelf, runtime};
use crate::{encoded, sequence};

const LOG: WalKeys = WalKeys { node: NodeEpoch(1), window: 3 };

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
    fn into_bytes(self, slot: BatchNo) -> Vec<u8> {
        match self {
            Self::Raw(bytes) => bytes,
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
                Self::Header(encoded(&(LOG.node, slot, durable, sizes)), frames).into_bytes(slot)
            }
        }
    }
}

pub fn run(mut input: &[u8]) -> Option<()> {
    let trim = BatchNo(codec::take::<u8>(&mut input).ok()?.into());
    runtime().block_on(async {
        let shelf = Shelf::new();
        for (slot, object) in sequence::<(u8, Object)>(input) {
            let slot = BatchNo(slot.into());
            shelf.put(&LOG.slot(slot), object.into_bytes(slot)).await;
        }
        let (first, second) = (seal(&shelf, trim).await, seal(&shelf, trim).await);
        assert_eq!(first, second, "all sealers agree");

        let (range, (batches, verdict)) = (HashRange::ALL, first?);
        let end = verdict.unwrap_or(trim);
        let shards = &[Shard::new(range, StreamEpoch(1), Ownership::Free)];
        let checkpoint =
            Checkpoint { seed: SEED, sizes: SIZES, stream_object_bytes: 24, shards, end };
        let written =
            checkpoint.write(shelf.run_reader.bucket(), &shelf.object_ids.lease(), &batches).await;
        let runs = vec![Run::new(vec![written.unwrap().pop()?.table])];
        let names: Vec<_> = batches.iter().flatten().map(|entry| entry.name.clone()).collect();
        shelf.use_runs(&Manifest { range, runs }, &names).await
    })
}

/// The log's batches and the verdict on it, unless it is of another release. The budget is so small
/// that some objects exceed a first read, and some batches are evicted.
async fn seal(shelf: &Shelf, trim: BatchNo) -> Option<(Vec<Vec<Entry>>, Result<BatchNo, String>)> {
    let sealed =
        SealedLog { log: LOG, trim, reported: trim, report_age: Duration::from_secs(3600) };
    let budget = RecoveryBudget::new(16 << 10);
    let mut recovery =
        WalRecovery::open(&WalBuckets::main(shelf.run_reader.bucket()), &budget, sealed).await;
    let mut batches = Vec::new();
    while let Some(recovered) = recovery.next_range(usize::MAX).await.ok()? {
        batches.extend(recovered.batches);
    }
    Some((batches, recovery.outcome().map_err(|gap| gap.reason)))
}
