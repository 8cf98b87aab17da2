//! When to compact runs because replays pay too much for their being apart. No I/O.
//!
//! A stream that is written now and then has records in many runs, and a cold replay takes two GETs in each. Tiers
//! alone leave those runs apart for hours, which is right for a shard that nobody replays. So replays charge each run
//! for the GETs that a compaction with the newer runs would have spared them, and runs are *gathered* once those
//! charges would have paid for it. That is LevelDB's seek compaction, with a store's prices.
//! `journal/decisions/gathering-runs.md` has the sums.

use crate::lsm::Manifest;

/// The bytes of a compaction's input that one spared GET pays for. In requests and CPU it is worth about four times as
/// many, but the replays may not go on.
const BYTES_PER_GET: u64 = 64 << 10;
/// The price of a compaction's PUT, proof, commit and marker, in GETs and with the same margin.
const GETS_PER_COMPACTION: u64 = 256;

/// The run from which on a compaction would have saved the most, if any would have paid for itself.
pub(super) fn gather_from(manifest: &Manifest) -> Option<usize> {
    let (mut gets, mut bytes) = (0, 0);
    let (mut best, mut has_dead_records) = (None, false);
    for (start, run) in manifest.runs.iter().enumerate().rev() {
        gets += run.avoidable_gets();
        bytes = run.bytes_in(manifest.range).saturating_add(bytes);
        // Dead records in packs wait from when their run was written, and only a compaction of all runs drops them.
        has_dead_records |= run.has_dead_packed_records();
        if start == 0 || !has_dead_records {
            let saved = gets.checked_sub(GETS_PER_COMPACTION + bytes / BYTES_PER_GET);
            best = best.max(saved.map(|saved| (saved, start)));
        }
    }
    best.map(|(_, start)| start)
}
