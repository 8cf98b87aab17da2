//! Which of a shard's runs to merge next. No I/O.

use std::ops::Range;
use std::time::Duration;

use freshet_core::Timestamp;

use crate::run::{Manifest, Run};

#[derive(Clone, Copy, Debug)]
pub struct Tiers {
    /// This many runs of one tier are merged, and a tier's runs are this many times the last's.
    pub fan_in: usize,
    /// All runs below this size are of the lowest tier.
    pub lowest_bytes: u64,
    /// Deleted, trimmed and expired records must leave the bucket within this time.
    pub reclaim_within: Duration,
}

impl Tiers {
    /// The runs that are due, given that those before `first_idle` are not to be touched.
    pub fn due(
        &self,
        manifest: &Manifest,
        first_idle: usize,
        now: Timestamp,
    ) -> Option<Range<usize>> {
        let runs = manifest.runs.len();
        match self.reclaim_from(manifest, now) {
            Some(start) if start >= first_idle => Some(start..runs),
            _ => self.crowded_tier(manifest, first_idle),
        }
    }

    /// The newest tier that has too many runs. A run counts as no smaller than any newer one, which
    /// keeps a tier's runs together, and their number bounded whatever the sizes are.
    fn crowded_tier(&self, manifest: &Manifest, first_idle: usize) -> Option<Range<usize>> {
        let (mut tier, mut end) = (0, manifest.runs.len());
        for (at, run) in manifest.runs.iter().enumerate().skip(first_idle).rev() {
            let size = run.bytes_in(manifest.range) / self.lowest_bytes;
            let own = size.checked_ilog(self.fan_in as u64).map_or(0, |log| log + 1);
            if own > tier {
                if end - (at + 1) >= self.fan_in {
                    return Some(at + 1..end);
                }
                (tier, end) = (own, at + 1);
            }
        }
        // After a backlog, the oldest go first: they are merged a bounded number at a time.
        (end - first_idle.min(end) >= self.fan_in)
            .then(|| first_idle..end.min(first_idle + 4 * self.fan_in))
    }

    /// The oldest run that must be rewritten for some data to leave the bucket in time.
    ///
    /// An expired stream takes two merges, one to find it and one to drop it, so each step gets a
    /// third of the time and a third is left for the work.
    fn reclaim_from(&self, manifest: &Manifest, now: Timestamp) -> Option<usize> {
        let overdue = |since: Timestamp| since + self.reclaim_within / 3 <= now;
        let hides_data = manifest.tables().any(|table| {
            let expired = table.expires.map(|expires| expires.max(table.written));
            table.obsoletes.is_some_and(overdue) || expired.is_some_and(overdue)
        });
        // An object stays while any shard refers to it, with whatever the others have deleted.
        let pins_others = |run: &Run| {
            let table = &run.tables()[0];
            (table.in_checkpoint || table.hashes != manifest.range) && overdue(table.written)
        };
        if hides_data { Some(0) } else { manifest.runs.iter().position(pins_others) }
    }
}
