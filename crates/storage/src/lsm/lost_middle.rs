//! The runs that stand in for lost batches of a WAL which later WALs have followed.
//!
//! A new owner serves a shard before it has committed its replay. If it dies too, and batches that it had replayed are
//! then lost, its own WAL is sound but builds on them. Each of its streams gets a *bridge*: a row that is ranked where the
//! lost batches were, and has what the stream's later rows prove to have happened there.
//!
//! | A later row | Its bridge |
//! |---|---|
//! | Goes on from a higher number than the earlier rows reach | Marks the numbers in between as lost |
//! | Is of a stream that no earlier row creates | Also creates the stream, in place of any earlier one of its name |
//! | Is of a stream that the earlier rows keep as deleted | Also brings the stream back |
//! | Deletes a stream that has forks | Adds a reference in place of theirs, which may be lost |

use std::slice;

use freshet_admission::Tenant;
use freshet_core::stream::{ContentType, Origin, StreamHead};
use freshet_core::{BatchNo, LogicalTime, Seq, StreamEpoch};
use freshet_host::Backoff;
use freshet_meta::TableRow;
use futures::future::join_all;

use super::{Extent, LostWalEnd, Manifest, Run, Scan, ScannedStream, Table, TableWriter};
use crate::ReadError;

/// How many streams are looked up in the earlier runs at once.
const PARALLEL_LOOKUPS: usize = 256;

/// What one run that follows the lost batches has of a stream that it does not create.
struct LaterRow {
    stream: ScannedStream,
    first_extent: Option<Extent>,
}

impl LaterRow {
    /// The delta that is missing between the `earlier` head of the name and this row, and its lost records.
    fn bridge_from(&self, earlier: &StreamHead) -> Option<(StreamHead, Option<Extent>)> {
        let later = &*self.stream.head;
        let undeleted = earlier.lost_undeletion(later);
        let mut bridge = undeleted.unwrap_or(StreamHead { id: later.id, ..StreamHead::default() });
        let known_end = match earlier.origin {
            _ if bridge.is_fresh_start() => bridge.next,
            _ if later.only_releases() && later.fork_links.is_none() => return None,
            Origin::Deleted { .. } if earlier.id == later.id => return None,
            Origin::Created { .. } if earlier.id == later.id => earlier.next,
            _ => {
                let kind = if later.is_json { ContentType::JSON } else { ContentType::BINARY };
                // A time later than the true one would tell the stream's producers that it has been deleted.
                let cleared = later.cleared().or(earlier.cleared()).unwrap_or_default();
                bridge.origin = Origin::Created { settings: kind.into(), cleared };
                bridge.first = later.lineage().map_or(Seq(0), |it| it.fork_ref.records.start);
                later.fork_point()
            }
        };
        let (reached, latest) = match &self.first_extent {
            Some(extent) => (extent.records.start, extent.latest),
            // A close, a trim and a fork each show how long the stream was at least.
            None => {
                let forked_at = later.fork_refs().map(|(_, fork_ref)| fork_ref.records.end);
                let reached = forked_at.fold(later.next.max(later.first), Seq::max);
                (reached, later.touched.max(earlier.touched))
            }
        };
        bridge.next = reached.max(known_end);
        let lost = (known_end < reached).then(|| Extent::lost(known_end..reached, latest));
        let may_lack_refs =
            later.is_soft_deleted() && (bridge.is_fresh_start() || !earlier.is_soft_deleted());
        if may_lack_refs {
            let first = if bridge.is_fresh_start() { bridge.first } else { earlier.first };
            bridge.stand_in_for_lost_fork_refs(self.stream.name.clone(), first..bridge.next);
        }
        (bridge.is_fresh_start() || lost.is_some() || may_lack_refs).then_some((bridge, lost))
    }
}

/// Writes the bridges of a shard whose WAL of the epoch `lost_in` has lost its end, and returns their rows.
/// The `manifest` has the runs of all WALs, and any of the later WALs may have lost its end too.
pub async fn write_bridges(
    lost: &LostWalEnd<'_>,
    manifest: &Manifest,
    lost_in: StreamEpoch,
) -> Vec<TableRow> {
    let range = manifest.range;
    let before = |all: &Manifest, rank: LogicalTime| Manifest {
        range,
        runs: all.runs.iter().filter(|run| run.rank() < rank).cloned().collect(),
    };
    let start_of = |epoch| LogicalTime { epoch, batch: BatchNo(0) };
    let (mut bridged, mut rows) = (manifest.clone(), Vec::new());
    let first_later = manifest.runs.partition_point(|run| run.rank().epoch <= lost_in);
    for run in &manifest.runs[first_later..] {
        let rank = before(&bridged, start_of(run.rank().epoch)).next_rank(start_of(lost_in));
        let earlier = before(&bridged, run.rank());
        let mut backoff = Backoff::new(lost.run_reader.bucket().host(), "a scan of a replayed run");
        let tables = loop {
            match write_bridges_to(lost, &earlier, run, rank).await {
                Ok(tables) => break tables,
                Err(error) => backoff.wait(error).await,
            }
        };
        if !tables.is_empty() {
            rows.extend(tables.iter().map(|table| table.row(range.start)));
            bridged = bridged.with(&[], Run::new(tables));
        }
    }
    rows
}

/// Writes a run of this `rank` with the bridges from the `earlier` runs to the `later` one.
async fn write_bridges_to(
    lost: &LostWalEnd<'_>,
    earlier: &Manifest,
    later: &Run,
    rank: LogicalTime,
) -> Result<Vec<Table>, ReadError> {
    let LostWalEnd { run_reader, seed, sizes, .. } = *lost;
    let (range, now) = (earlier.range, run_reader.bucket().host().wall());
    let mut scan = Scan::surviving_heads(run_reader, seed, range, slice::from_ref(later)).await?;
    let (mut writer, mut tables) = (TableWriter::new(sizes), Vec::new());
    loop {
        let rows = next_rows(&mut scan).await?;
        let mut lookups = Vec::new();
        for LaterRow { stream, .. } in &rows {
            lookups.push(run_reader.head_rows(Tenant::DEFAULT, earlier, &stream.name, stream.hash));
        }
        for (found, row) in join_all(lookups).await.into_iter().zip(&rows) {
            let head = match found {
                // No row may contradict a damaged run that is restored after all. A salvage mends such a stream.
                Err(error) if error.is_damage() => continue,
                found => found?.without_fork_pages(),
            };
            let Some((bridge, lost_records)) = row.bridge_from(&head) else { continue };
            let ScannedStream { name, hash, .. } = &row.stream;
            if bridge.is_fresh_start() && bridge.undeleted().is_none() {
                tracing::warn!("{name} lost its settings with the log that had its creation");
            }
            if let Some(extent) = lost_records {
                writer.records.refer(extent);
            }
            writer.end_stream(name.as_str(), *hash, &bridge);
        }
        if writer.is_full() || rows.is_empty() && !writer.is_empty() {
            let full = std::mem::replace(&mut writer, TableWriter::new(sizes));
            let table = lost.upload(full.finish(range, rank, now)).await;
            // A creation may hide an earlier stream, which a purge must then remove.
            tables.push(Table { obsoletes: Some(now), ..table });
        }
        if rows.is_empty() {
            return Ok(tables);
        }
    }
}

/// The next few rows that may need a bridge. There are none only at the end.
async fn next_rows(scan: &mut Scan<'_>) -> Result<Vec<LaterRow>, ReadError> {
    let mut rows = Vec::new();
    while rows.len() < PARALLEL_LOOKUPS
        && let Some(stream) = scan.next().await?
    {
        if !stream.head.is_fresh_start() {
            let page = scan.next_extents().await?;
            let first_extent = page.map(|page| page.sources[0].extent.clone());
            rows.push(LaterRow { stream, first_extent });
        }
    }
    Ok(rows)
}
