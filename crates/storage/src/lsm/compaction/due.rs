//! Finding what a compaction's output keeps only until the streams' owner has checked it.
//!
//! There may be millions of such streams and fork references. So the compaction lists none of them, and
//! its output's directory is read again, as fast as the checks are made.

use std::slice;

use freshet_core::stream::StreamHead;
use freshet_core::stream::fork::ForkRefCheck;
use freshet_core::{HashRange, HashSeed, StreamName, Timestamp};

use crate::ReadError;
use crate::lsm::{Run, RunReader, Scan, ScannedStream};

/// A page ends with the stream that brings it to this many checks.
const CHECKS_PER_PAGE: usize = 1024;

pub struct DueScan<'a> {
    scan: Scan<'a>,
    now: Timestamp,
}

#[derive(Default)]
pub struct DuePage {
    /// Streams that seem to have expired, or whose oldest records have. Only their owner can tell,
    /// and it does so in its log.
    pub expired: Vec<StreamName>,
    /// The fork references that are the only reason why some records were kept.
    pub ref_checks: Vec<ForkRefCheck>,
}

impl<'a> DueScan<'a> {
    pub async fn open(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        run: &'a Run,
    ) -> Result<Self, ReadError> {
        let scan = Scan::open(run_reader, seed, range, slice::from_ref(run), false).await?;
        Ok(Self { scan, now: run_reader.bucket().host().wall() })
    }

    /// The next page, or `None` at the end.
    pub async fn next_page(&mut self) -> Result<Option<DuePage>, ReadError> {
        let mut page = DuePage::default();
        while page.checks() < CHECKS_PER_PAGE
            && let Some(ScannedStream { name, head, .. }) = self.scan.next().await?
        {
            if head.is_fresh_start() {
                let fork_refs = head.costly_fork_refs();
                page.ref_checks.extend(fork_refs.map(|(id, it)| it.ref_check(&name, id)));
                page.expired.extend(has_lapsed(&head, self.now).then_some(name));
            }
        }
        Ok((page.checks() > 0).then_some(page))
    }
}

impl DuePage {
    fn checks(&self) -> usize {
        self.expired.len() + self.ref_checks.len()
    }
}

/// Whether a [`DueScan`] would find anything in this head.
pub(super) fn has_due(head: &StreamHead, now: Timestamp) -> bool {
    has_lapsed(head, now) || head.costly_fork_refs().next().is_some()
}

fn has_lapsed(head: &StreamHead, now: Timestamp) -> bool {
    head.next_deadline().is_some_and(|deadline| deadline <= now)
}
