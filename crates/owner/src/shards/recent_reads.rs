//! Cache warming: a compaction fetches what readers keep asking for before its output takes over.
//!
//! Blocks are cached by their place in an object, so a compaction would otherwise take the records
//! that are read most out of memory. The GETs are those that the readers would make next anyway.

use std::collections::BTreeMap;
use std::ops::Range;

use freshet_admission::Tenant;
use freshet_core::{NameHash, Seq, StreamId, StreamName, Timestamp};
use freshet_host::Instant;
use freshet_membership::timing::owner::HOT_READ_LIFETIME;
use freshet_storage::lsm::{Manifest, RecordReader, RunReader};
use futures::future::join_all;
use parking_lot::Mutex;

/// The number of streams that are tracked in each shard. With [`BYTES_PER_STREAM`], it bounds what
/// one compaction fetches.
const MAX_STREAMS: usize = 64;
const BYTES_PER_STREAM: usize = 256 << 10;

/// The latest read from the runs, for a few of a shard's streams.
#[derive(Default)]
pub struct RecentReads(Mutex<BTreeMap<StreamName, RecentRead>>);

#[derive(Clone)]
struct RecentRead {
    tenant: Tenant,
    hash: NameHash,
    stream: StreamId,
    records: Range<Seq>,
    since: Timestamp,
    at: Instant,
    /// Whether the previous read began at the same record, which a sequential scan never does.
    is_repeat: bool,
}

impl RecentRead {
    fn is_hot(&self, now: Instant) -> bool {
        self.is_repeat && now - self.at < HOT_READ_LIFETIME
    }
}

impl RecentReads {
    pub fn note(&self, reader: &RecordReader, now: Instant) {
        let &RecordReader { tenant, name, hash, stream, since, .. } = reader;
        let records = reader.records.clone();
        let mut reads = self.0.lock();
        let is_repeat = reads.get(name).is_some_and(|last| last.records.start == records.start);
        reads.insert(
            name.clone(),
            RecentRead { tenant, hash, stream, records, since, at: now, is_repeat },
        );
        if reads.len() > MAX_STREAMS {
            let coldest = reads.iter().min_by_key(|(_, read)| (read.is_hot(now), read.at));
            let coldest = coldest.expect("there are many").0.clone();
            reads.remove(&coldest);
        }
    }

    /// Repeats the hot reads on a manifest that is about to be committed. A read that fails here
    /// is left for its reader to meet.
    pub async fn warm(&self, run_reader: &RunReader, manifest: &Manifest) {
        let reads = self.0.lock().clone();
        let now = run_reader.bucket().host().now();
        let hot = reads.into_iter().filter(|(_, read)| read.is_hot(now));
        join_all(hot.map(
            |(name, RecentRead { tenant, hash, stream, records, since, .. })| async move {
                let name = &name;
                let bytes = BYTES_PER_STREAM;
                let reader = RecordReader {
                    tenant,
                    manifest,
                    name,
                    hash,
                    stream,
                    records,
                    since,
                    bytes,
                    is_replay: false,
                };
                let _ = reader.read(run_reader).await;
            },
        ))
        .await;
    }
}
