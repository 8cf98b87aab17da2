//! Reading all of one shard, to see that every checksum holds and no stream has a gap.

use std::collections::BTreeSet;
use std::ops::Range;

use freshet_core::stream::Origin;
use freshet_core::{HashSeed, Seq};
use futures::{StreamExt, TryStreamExt, stream};

use crate::lsm::{Manifest, RunReader, Scan, ScannedStream, decode_spans, load};
use crate::{ReadError, RetryingStore};

const PARALLEL_STREAMS: usize = 32;

#[derive(Debug, Default)]
pub struct ShardVerification {
    pub streams: u64,
    pub records: u64,
    /// The bodies of the records that can be read, if only by forks, before compression.
    pub live_bytes: u64,
    pub problems: Vec<String>,
    /// The stream objects that the shard refers to.
    pub stream_objects: BTreeSet<String>,
}

impl ShardVerification {
    pub fn add(&mut self, mut other: Self) {
        self.streams += other.streams;
        self.records += other.records;
        self.live_bytes += other.live_bytes;
        self.problems.append(&mut other.problems);
        self.stream_objects.extend(other.stream_objects);
    }
}

/// Fails with [`ReadError::Gone`] if a compaction gets in the way.
pub async fn shard(
    run_reader: &RunReader,
    seed: HashSeed,
    manifest: &Manifest,
) -> Result<ShardVerification, ReadError> {
    let scan = Scan::open(run_reader, seed, manifest.range, &manifest.runs, true).await?;
    let streams = stream::try_unfold(scan, |mut scan| async move {
        Ok(scan.next().await?.map(|stream| (stream, scan)))
    });
    let checks = streams.map_ok(|stream| check(run_reader.bucket(), stream));
    let mut checks = checks.try_buffer_unordered(PARALLEL_STREAMS).boxed();
    let mut verification = ShardVerification::default();
    while let Some(found) = checks.try_next().await? {
        verification.add(found);
    }
    Ok(verification)
}

async fn check(
    bucket: &RetryingStore,
    stream: ScannedStream,
) -> Result<ShardVerification, ReadError> {
    let stream_objects = stream.object_keys().into_iter().chain(stream.superseded).collect();
    let mut verification = ShardVerification { stream_objects, ..ShardVerification::default() };
    let ScannedStream { name, hash, head, sources, .. } = stream;
    match head.origin {
        Origin::Created { .. } => verification.streams = (!head.is_soft_deleted()).into(),
        Origin::Deleted { .. } => return Ok(verification),
        Origin::Earlier => verification.problems.push(format!("{name} was never created")),
    }
    // A fork's earlier records are its source's to show, and a source may have gaps between
    // fork references.
    let kept = head.kept();
    let own = head.fork_point()..head.next;
    let kept_from =
        |from| kept.within(&(from..own.end)).next().map_or(own.end.max(from), |it| it.start);
    // Nor are records missing whose loss has been accepted.
    let lost = sources.iter().filter(|source| source.extent.is_lost());
    let lost = Vec::from_iter(lost.map(|source| source.extent.records.clone()));
    let due_from = |from| {
        let skip =
            |due, lost: &Range<Seq>| if lost.contains(&due) { kept_from(lost.end) } else { due };
        lost.iter().fold(kept_from(from), skip)
    };
    let mut next = due_from(own.start);
    let mut latest = Default::default();
    let mut loads = load(bucket, hash, head.id, sources);
    while let Some((extent, block)) = loads.try_next().await? {
        for span in decode_spans(&extent, &block)?.into_iter().flat_map(|span| kept.parts_of(span))
        {
            if span.first != next || span.timestamp < latest {
                verification.problems.push(format!("{name} is out of order at record {next}"));
            }
            (next, latest) = (due_from(span.end()), span.timestamp);
            verification.records += span.bodies.count();
            verification.live_bytes +=
                span.bodies.iter().map(|body| body.len() as u64).sum::<u64>();
        }
    }
    if next != head.next {
        verification.problems.push(format!("{name} ends at {next}, and should at {}", head.next));
    }
    Ok(verification)
}
