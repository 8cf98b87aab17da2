//! Reading all of one shard, to see that every checksum holds and no stream has a gap.

use std::ops::Range;

use freshet_core::stream::Origin;
use freshet_core::{HashRange, HashSeed, NodeEpoch, Seq};
use futures::{StreamExt, TryStreamExt, stream};

use crate::gc::{STREAM_OBJECTS_PER_PAGE, orphaned_stream_objects, stream_object_pages};
use crate::lsm::{
    Manifest, RecordSource, RunOrder, RunReader, Scan, ScannedStream, decode_spans, load,
};
use crate::pack_sweep::pack_pages_within;
use crate::{ReadError, RetryingStore, keys};

const PARALLEL_STREAMS: usize = 32;

/// What the check of some streams or objects has found.
#[derive(Debug, Default)]
pub struct Findings {
    pub streams: u64,
    pub records: u64,
    /// The bodies of the records that can be read, if only by forks, before compression.
    pub live_bytes: u64,
    pub stored_bytes: u64,
    pub problems: Vec<String>,
    /// The keys of objects that nothing refers to.
    pub unreferenced: Vec<String>,
    /// The shards that have been split, and whose packs are still there. No one manifest can judge those packs.
    pub ancestors_with_packs: Vec<HashRange>,
}

impl Findings {
    pub fn add(&mut self, mut other: Self) {
        self.streams += other.streams;
        self.records += other.records;
        self.live_bytes += other.live_bytes;
        self.stored_bytes += other.stored_bytes;
        self.problems.append(&mut other.problems);
        self.unreferenced.append(&mut other.unreferenced);
        self.ancestors_with_packs.append(&mut other.ancestors_with_packs);
    }
}

/// Reads all of a shard's records, and lists its stream objects and packs. Fails with [`ReadError::Gone`] if a
/// compaction gets in the way.
pub async fn shard(
    run_reader: &RunReader,
    seed: HashSeed,
    manifest: &Manifest,
) -> Result<Findings, ReadError> {
    if RunOrder::of(run_reader, seed, manifest).await? == RunOrder::NeedsRepair {
        return Err(ReadError::Damaged(
            "an earlier release has left its runs out of order; a node of this release repairs them \
             when it takes the shard"
                .to_owned(),
        ));
    }
    if let Some(run) = manifest.runs.iter().find(|run| !run.is_well_formed()) {
        return Err(ReadError::Damaged(format!(
            "the tables of rank {} are not one run",
            run.rank()
        )));
    }
    let scan = Scan::open(run_reader, seed, manifest.range, &manifest.runs, true).await?;
    let streams = stream::try_unfold(scan, |mut scan| async move {
        let Some(stream) = scan.next().await? else { return Ok(None) };
        let mut sources = Vec::new();
        while let Some(page) = scan.next_own_extents().await? {
            sources.extend(page.sources.into_iter().filter(|_| !page.is_superseded));
        }
        // A kept stream may lack records, since none comes back after a loss. But those that it has must be readable.
        while let Some(page) = scan.next_extents().await? {
            let loads = load(run_reader.bucket(), page.hash, page.stream, page.sources);
            loads.try_for_each(async |_| Ok(())).await?;
        }
        Ok(Some(((stream, sources), scan)))
    });
    let checks = streams.map_ok(|(stream, sources)| check(run_reader.bucket(), stream, sources));
    let mut checks = checks.try_buffer_unordered(PARALLEL_STREAMS).boxed();
    let mut findings = Findings::default();
    while let Some(found) = checks.try_next().await? {
        findings.add(found);
    }
    for list in [stream_object_pages, pack_pages_within] {
        let mut pages = list(run_reader.bucket(), manifest.range);
        while !pages.has_ended() {
            let listed = pages.next(STREAM_OBJECTS_PER_PAGE).await;
            findings.stored_bytes += listed.iter().map(|object| object.bytes).sum::<u64>();
            let shards = listed.iter().filter_map(|object| Some(keys::parse_pack(&object.key)?.0));
            findings.ancestors_with_packs.extend(shards.filter(|it| it.last > manifest.range.last));
            findings.ancestors_with_packs.dedup();
            let no_owner = (NodeEpoch(0), 0);
            let orphans =
                orphaned_stream_objects(run_reader, seed, manifest, listed, no_owner).await?;
            findings.unreferenced.extend(orphans);
        }
    }
    Ok(findings)
}

async fn check(
    bucket: &RetryingStore,
    stream: ScannedStream,
    sources: Vec<RecordSource>,
) -> Result<Findings, ReadError> {
    let mut findings = Findings::default();
    let ScannedStream { name, hash, head, whole_head } = stream;
    if whole_head.is_some_and(|whole| !whole.is_sum(&head)) {
        findings.problems.push(format!("{name} has a whole head that is not the sum of its rows"));
    }
    match head.origin {
        Origin::Created { .. } => findings.streams = (!head.is_soft_deleted()).into(),
        Origin::Deleted { .. } => return Ok(findings),
        Origin::Earlier | Origin::Continued { .. } | Origin::Configured { .. } => {
            findings.problems.push(format!("{name} was never created"))
        }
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
                findings.problems.push(format!("{name} is out of order at record {next}"));
            }
            (next, latest) = (due_from(span.end()), span.timestamp);
            findings.records += span.bodies.count();
            findings.live_bytes += span.bodies.iter().map(|body| body.len() as u64).sum::<u64>();
        }
    }
    if next != head.next {
        findings.problems.push(format!("{name} ends at {next}, and should at {}", head.next));
    }
    Ok(findings)
}
