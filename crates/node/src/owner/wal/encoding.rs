//! Encodes and compresses a batch, in pieces that the node's threads share.

use bytes::Bytes;
use freshet_host::map_in_parallel;
use freshet_storage::wal::BatchPiece;

use super::batch::WalBatch;
use crate::context::NodeContext;

/// About the memory of the entries in one piece. It takes a third of a millisecond, which is worth waking a
/// thread for, and compresses nearly as well as a whole batch.
const PIECE_BYTES: usize = 256 << 10;

/// The frame that holds the batch in the WAL's objects.
pub(super) fn encode(context: &NodeContext, batch: &WalBatch) -> Bytes {
    let (entries, count) = (batch.entries.clone(), batch.entries.count());
    let pieces = (batch.entry_bytes / PIECE_BYTES).min(count).max(1);
    let ranges = (0..pieces).map(|piece| piece * count / pieces..(piece + 1) * count / pieces);
    let raw_bytes = batch.entry_bytes / pieces;
    let pieces =
        map_in_parallel(&context.host, context.config.threads, ranges.collect(), move |range| {
            BatchPiece::encode(entries.iter().take(range.end).skip(range.start), raw_bytes)
        });
    BatchPiece::join(&pieces)
}
