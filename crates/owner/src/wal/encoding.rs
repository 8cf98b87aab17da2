//! Encodes and compresses a batch, in pieces that the node's threads share.

use bytes::Bytes;
use freshet_core::stream::Entry;
use freshet_host::{map_in_parallel, prefetch};
use freshet_membership::context::NodeContext;
use freshet_storage::wal::BatchPiece;

use super::batch::WalBatch;

/// About the memory of the entries in one piece. It takes a third of a millisecond, which is worth waking a
/// thread for, and compresses nearly as well as a whole batch.
const PIECE_BYTES: usize = 256 << 10;
/// How far the fetching of entries runs ahead of their encoding. Other cores have written them.
const PREFETCHED_ENTRIES: usize = 8;

/// The frame that holds the batch in the WAL's objects.
pub(super) fn encode(context: &NodeContext, batch: &WalBatch) -> Bytes {
    let (entries, count) = (batch.entries.clone(), batch.entries.count());
    let pieces = (batch.entry_bytes / PIECE_BYTES).min(count).max(1);
    let ranges = (0..pieces).map(|piece| piece * count / pieces..(piece + 1) * count / pieces);
    let raw_bytes = batch.entry_bytes / pieces;
    let pieces =
        map_in_parallel(&context.host, context.config.threads, ranges.collect(), move |range| {
            let piece = || entries.iter().take(range.end).skip(range.start);
            let mut ahead = piece().skip(PREFETCHED_ENTRIES);
            let piece = piece().inspect(|_| ahead.next().into_iter().for_each(prefetch_contents));
            BatchPiece::encode(piece, raw_bytes)
        });
    BatchPiece::join(&pieces)
}

fn prefetch_contents(entry: &Entry) {
    prefetch(entry.name.as_str());
    entry.change.records().into_iter().for_each(|span| prefetch(&span.bodies.packed()[..]));
}
