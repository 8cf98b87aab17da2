//! The heads of a range of names, added up from runs and log entries with a bounded effort.

use std::collections::BTreeMap;

use freshet_admission::Tenant;
use freshet_core::codec::DecodeError;
use freshet_core::listing::NameRange;
use freshet_core::stream::{Entry, StreamHead};
use freshet_core::{HashRange, HashSeed, StreamName};
use futures::future::try_join_all;

use crate::lsm::{Manifest, Part, Row, RowKey, Run, RunReader};
use crate::{ReadError, StorePriority};

/// About a directory block's worth, which has to be fetched anyway.
const SPARE_ROWS: usize = 128;
/// The most of the quota that one block's rows other than heads use up. Streams that fill a block
/// each then end a page after a few GETs, and a single one does not.
const MOST_CHARGED_PER_BLOCK: usize = 16;

/// What some range of the log says of the first of some names. A head here may lack its fork
/// references, which no listing shows.
#[derive(Default)]
pub struct ListScan {
    pub heads: BTreeMap<StreamName, StreamHead>,
    /// The count stopped after this name. There is no head beyond it.
    pub through: Option<StreamName>,
}

/// How many rows to look at in `share` of all hashes, for a page of `limit`. Hashing spreads a
/// page's names evenly, so twice the fair part of it is nearly always enough.
fn quota(limit: usize, share: f64) -> usize {
    (2.0 * limit as f64 * share) as usize + SPARE_ROWS
}

impl ListScan {
    /// `entries` are in the order of the log, and from `share` of all hashes.
    pub fn of_entries<'a>(
        entries: impl Iterator<Item = &'a Entry>,
        names: &NameRange,
        limit: usize,
        share: f64,
    ) -> Self {
        let mut list_scan = Self::default();
        for entry in entries.filter(|entry| names.contains(entry.name.as_str())) {
            if list_scan.through.as_ref().is_some_and(|last| entry.name > *last) {
                continue;
            }
            list_scan.heads.entry(entry.name.clone()).or_default().apply(entry);
            if list_scan.heads.len() > quota(limit, share) {
                list_scan.heads.pop_last();
                list_scan.through = list_scan.heads.keys().next_back().cloned();
            }
        }
        list_scan
    }

    /// Adds the scan of the batch range that follows this one.
    pub fn absorb(&mut self, newer: Self) {
        for (name, head) in newer.heads {
            self.heads.entry(name).or_default().absorb(head);
        }
        self.through = self.through.take().into_iter().chain(newer.through).min();
        if let Some(last) = &self.through {
            self.heads.retain(|name, _| name <= last);
        }
    }
}

/// A question to a shard's runs.
pub struct ListQuery<'a> {
    pub tenant: Tenant,
    pub seed: HashSeed,
    pub hashes: HashRange,
    pub names: &'a NameRange,
    /// Of the whole page, over all shards.
    pub limit: usize,
}

impl ListQuery<'_> {
    pub async fn take(
        &self,
        run_reader: &RunReader,
        manifest: &Manifest,
    ) -> Result<ListScan, ReadError> {
        let runs =
            try_join_all(manifest.runs.iter().map(|run| self.of_run(run_reader, run))).await?;
        let mut sum = ListScan::default();
        runs.into_iter().for_each(|newer| sum.absorb(newer));
        Ok(sum)
    }

    /// Tombstones, and the names that a split has left behind, use up the quota like any other row.
    async fn of_run(&self, run_reader: &RunReader, run: &Run) -> Result<ListScan, ReadError> {
        let (names, tables) = (self.names, run.tables());
        let mut rows_left = quota(self.limit, tables[0].hashes.share());
        let (mut heads, mut last) = (BTreeMap::new(), None);
        for table in with_heads(tables, names, |table| &table.first_name) {
            let index = run_reader.index(self.tenant, table).await?;
            for (_, block) in with_heads(&index.blocks, names, |(first, _)| first) {
                let block =
                    run_reader.block_in(self.tenant, table, *block, StorePriority::Replay).await?;
                let mut other_rows = 0;
                for row in Row::all(&block) {
                    let row = row?;
                    let key = RowKey::parse(row.key)?;
                    if !names.contains(key.name) {
                        continue;
                    }
                    if key.part != Part::Head {
                        other_rows += usize::from(last.is_some());
                        continue;
                    }
                    if rows_left == 0 {
                        return Ok(ListScan { heads, through: last });
                    }
                    rows_left -= 1;
                    let name = StreamName::new(key.name).map_err(|_| DecodeError::Malformed)?;
                    if self.hashes.contains(self.seed.hash(&name)) {
                        heads.insert(name.clone(), row.head()?);
                    }
                    last = Some(name);
                }
                rows_left = rows_left.saturating_sub(other_rows.min(MOST_CHARGED_PER_BLOCK));
            }
        }
        Ok(ListScan { heads, through: None })
    }
}

/// Those of some sorted tables or blocks that may hold the head of any of `names`, going by the
/// first key in each. One that lies wholly among a stream's other rows is left out.
fn with_heads<'a, T>(
    parts: &'a [T],
    names: &NameRange,
    first: fn(&T) -> &str,
) -> impl Iterator<Item = &'a T> + use<'a, T> {
    let start = parts.partition_point(|part| first(part) <= names.start()).saturating_sub(1);
    let end = parts.partition_point(|part| !names.end_before(RowKey::name_in(first(part))));
    let has_heads = move |&at: &usize| {
        let key = first(&parts[at]);
        let name = RowKey::name_in(key);
        key == name || parts.get(at + 1).is_none_or(|next| RowKey::name_in(first(next)) != name)
    };
    (start..end).filter(has_heads).map(|at| &parts[at])
}
