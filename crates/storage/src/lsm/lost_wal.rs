//! The run that stands in for the end of a WAL, once an operator has accepted its loss.
//!
//! Nothing tells which streams the lost batches wrote to, or how much. So the run has a row for
//! every stream of the shard, which skips numbers as a salvage does, and marks them as lost. Those batches
//! may also have erased any kept stream or brought it back, so the run releases all of those.
//!
//! To a restored cluster, all that followed its backup is lost. It uses those numbers again in a new [era](Era), so each
//! row says instead how far the stream had got in the old one.

use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::Shard;
use freshet_core::codec::DecodeError;
use freshet_core::stream::{StreamHead, TailState};
use freshet_core::{BatchNo, Era, HashSeed, LogicalTime, NameHash, Timestamp};
use freshet_host::Backoff;
use freshet_meta::TableRow;
use futures::future::try_join_all;

use super::{
    Extent, Index, Manifest, RunReader, Scan, ScannedStream, Table, TableSizes, TableWriter,
};
use crate::{ObjectIdLease, ReadError, keys};

/// The most shards that are scanned at once. Each holds up to a table in memory.
const PARALLEL_SHARDS: usize = 2;

/// The batches at the end of a WAL that have been given up.
pub struct LostWalEnd<'a> {
    pub run_reader: &'a RunReader,
    pub lease: &'a Arc<ObjectIdLease>,
    pub seed: HashSeed,
    pub sizes: TableSizes,
    /// The first lost batch.
    pub from: BatchNo,
    /// The era that ends here, in place of a skip of numbers.
    pub ended_era: Option<Era>,
    /// Whether the era ends even in a shard with a damaged run, as it does once that shard's loss has been accepted.
    pub accepts_loss: bool,
    /// If the shards come from a backup, its time. The uses since then are lost.
    pub backed_up: Option<Timestamp>,
}

/// The runs that have been written for some shards.
#[derive(Default)]
pub struct LostEndRuns {
    /// The rows to commit.
    pub rows: Vec<TableRow>,
    /// The shards whose era cannot end. Nothing could tell later how far the streams in a damaged run had got.
    pub damaged: Vec<(NameHash, ReadError)>,
}

impl LostWalEnd<'_> {
    /// Writes a run for each of the WAL's `shards`. `tables` are all of the shards' tables, with those that the rest
    /// of the WAL was replayed into.
    pub async fn write_runs(
        &self,
        shards: &[Shard],
        tables: &[TableRow],
    ) -> Result<LostEndRuns, DecodeError> {
        let mut written = LostEndRuns::default();
        for shards in shards.chunks(PARALLEL_SHARDS) {
            let runs = try_join_all(shards.iter().map(|shard| self.write_run(shard, tables)));
            for (run, shard) in runs.await?.into_iter().zip(shards.iter().map(Shard::id)) {
                match run {
                    Ok(run) => written.rows.extend(run.iter().map(|table| table.row(shard))),
                    Err(damage) => written.damaged.push((shard, damage)),
                }
            }
        }
        Ok(written)
    }

    /// Outlasts any outage of the store, so the inner error is damage.
    async fn write_run(
        &self,
        shard: &Shard,
        tables: &[TableRow],
    ) -> Result<Result<Vec<Table>, ReadError>, DecodeError> {
        // After a loss, damaged runs must not keep the shard stopped, since only its next owner can salvage them.
        let skips_damage =
            self.ended_era.is_none() || self.accepts_loss || shard.loss_accepted_in().is_some();
        let manifest = Manifest::from_rows(shard.range, tables)?;
        // The run comes after all others, and before the next owner's epoch.
        let rank = manifest.next_rank(LogicalTime { epoch: shard.epoch, batch: self.from });
        let mut backoff = Backoff::new(self.run_reader.bucket().host(), "a scan of a shard's runs");
        loop {
            match self.try_to_write_run(&manifest, rank, skips_damage).await {
                Err(error) if !error.is_damage() || skips_damage => backoff.wait(error).await,
                run => return Ok(run),
            }
        }
    }

    async fn try_to_write_run(
        &self,
        manifest: &Manifest,
        rank: LogicalTime,
        skips_damage: bool,
    ) -> Result<Vec<Table>, ReadError> {
        let Self { run_reader, seed, sizes, .. } = *self;
        let now = run_reader.bucket().host().wall();
        let Manifest { range, runs } = manifest;
        let mut scan = match skips_damage {
            true => Scan::surviving_heads(run_reader, seed, *range, runs).await?,
            false => Scan::open(run_reader, seed, *range, runs, false).await?,
        };
        let mut writer = TableWriter::new(sizes);
        let (mut tables, mut obsoletes) = (Vec::new(), None);
        while let Some(ScannedStream { name, hash, mut head, .. }) = scan.next().await? {
            // No row may contradict a damaged run that is restored after all.
            // A stream without a row refuses all offsets of the old era.
            let is_in_doubt = scan.doubt().may_be_deleted || !head.is_fresh_start();
            let releases = self.ended_era.is_none() && !head.kept_streams().is_empty();
            if head.is_deleted() && !releases || self.ended_era.is_some() && is_in_doubt {
                continue;
            }
            // If the damaged run is restored, it may turn out to have records beyond `head.next`.
            if scan.doubt().may_be_longer && self.ended_era.is_none() {
                head.absorb(head.after_lost_changes(now));
            }
            let mut delta = match self.ended_era {
                _ if head.is_deleted() => StreamHead { id: head.id, ..StreamHead::default() },
                Some(era) => StreamHead {
                    tailed: lost_use(&head, self.backed_up, now),
                    ..head.at_end_of(era)
                },
                None => head.after_lost_changes(now),
            };
            if releases {
                delta.release_kept();
                obsoletes = Some(now);
            }
            if head.next < delta.next {
                writer.records.refer(Extent::lost(head.next..delta.next, delta.touched));
            }
            writer.end_stream(name.as_str(), hash, &delta);
            if writer.is_full() {
                let full = std::mem::replace(&mut writer, TableWriter::new(sizes));
                tables.push(self.upload(full.finish(manifest.range, rank, now)).await);
            }
        }
        if !writer.is_empty() {
            tables.push(self.upload(writer.finish(manifest.range, rank, now)).await);
        }
        Ok(tables.into_iter().map(|table| Table { obsoletes, ..table }).collect())
    }

    pub(super) async fn upload(&self, (bytes, table, _): (Vec<u8>, Table, Index)) -> Table {
        let object = Bytes::from(bytes.into_boxed_slice());
        let bucket = self.run_reader.bucket();
        let object = bucket.upload(self.lease, keys::run_object, slice::from_ref(&object)).await;
        Table { object, ..table }
    }
}

/// Makes a TTL count from `now`, since the original may have been in use until then. That is needless while readers are
/// logged, and wrong if the TTL had ended when it was `backed_up`.
///
/// A touch would do the same, but would also move the timestamps of later records to this machine's time.
fn lost_use(head: &StreamHead, backed_up: Option<Timestamp>, now: Timestamp) -> TailState {
    let may_have_been_used =
        head.ttl().is_some() && backed_up.is_some() && head.deadline() > backed_up;
    match may_have_been_used && !head.is_tailed() {
        true => TailState::Until(now.max(head.last_use())),
        false => TailState::No,
    }
}
