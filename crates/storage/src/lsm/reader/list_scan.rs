//! The heads of a range of names, added up from runs and log entries with a bounded effort.

use std::collections::BTreeMap;

use freshet_admission::Tenant;
use freshet_core::codec::DecodeError;
use freshet_core::listing::NameRange;
use freshet_core::stream::{Entry, StreamHead};
use freshet_core::{HashRange, HashSeed, StreamName};
use futures::future::try_join_all;

use super::head_blocks::{HeadBlocks, blocks_with_heads, tables_with_heads};
use crate::lsm::{DirectoryBlock, Manifest, Part, RowKey, Run, RunReader};
use crate::{ReadError, StorePriority};

/// The rows beyond twice the fair part of a page, for the shards whose fair part is only a few.
const SPARE_ROWS: usize = 16;
/// A low guess at the heads in a directory block. The blocks that are fetched in vain are the next
/// pages' read-ahead.
const HEADS_PER_BLOCK: usize = 32;
/// The most blocks in a run's second round of GETs, which is its last. So where each stream has the
/// extents or the producers to fill a block, a page is short instead of slow.
const SECOND_ROUND_BLOCKS: usize = 16;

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

/// The runs of a shard that a listing has to read, and what that will take.
#[derive(Default)]
pub struct ListPlan {
    /// Oldest first.
    runs: Vec<Run>,
    /// About how many directory blocks it reads at once.
    pub blocks: usize,
    /// How many of those it is known to need a GET for.
    pub uncached_blocks: usize,
    /// How many are known to need none.
    pub cached_blocks: usize,
    /// Whether to fetch the streams' records into the cache too, since they will be read next.
    pub prefetches_records: bool,
}

impl ListQuery<'_> {
    /// Leaves out the runs that the indexes in memory show to have none of the names. It does no I/O.
    pub fn plan(&self, run_reader: &RunReader, manifest: &Manifest) -> ListPlan {
        let stems = self.names.stem_hashes();
        let deepest = stems.last().copied().unwrap_or_default();
        let mut plan = ListPlan::default();
        for run in &manifest.runs {
            let mut blocks = 0;
            for at in tables_with_heads(run, self.names) {
                let (table, link) = (&run.tables()[at], &run.index_links()[at]);
                let most = self.first_round_blocks(run);
                match run_reader.index_in_memory(table, link, deepest) {
                    Some(index) if !index.may_have_stems(&stems) => {}
                    Some(index) => {
                        for block in blocks_with_heads(&index, self.names).take(most - blocks) {
                            blocks += 1;
                            match run_reader.has_block(table, block) {
                                true => plan.cached_blocks += 1,
                                false => plan.uncached_blocks += 1,
                            }
                        }
                    }
                    None => blocks = most,
                }
                if blocks == most {
                    break;
                }
            }
            plan.runs.extend((blocks > 0).then(|| run.clone()));
            plan.blocks += blocks;
        }
        plan
    }

    fn quota_of(&self, run: &Run) -> usize {
        quota(self.limit, run.tables()[0].hashes.share())
    }

    /// The first block may have no name in the range.
    fn first_round_blocks(&self, run: &Run) -> usize {
        1 + self.quota_of(run).div_ceil(HEADS_PER_BLOCK)
    }

    pub async fn take(
        &self,
        run_reader: &RunReader,
        plan: &ListPlan,
    ) -> Result<ListScan, ReadError> {
        let scans = plan.runs.iter().map(|run| self.of_run(run_reader, plan, run));
        let runs = try_join_all(scans).await?;
        let mut sum = ListScan::default();
        runs.into_iter().for_each(|newer| sum.absorb(newer));
        Ok(sum)
    }

    /// Tombstones, and the names that a split has left behind, use up the quota like any other row.
    async fn of_run(
        &self,
        run_reader: &RunReader,
        plan: &ListPlan,
        run: &Run,
    ) -> Result<ListScan, ReadError> {
        let mut rows_left = self.quota_of(run);
        let mut blocks = HeadBlocks::new(run_reader, self.tenant, run, self.names);
        blocks.with_swaths = plan.prefetches_records;
        let mut heads = BTreeMap::new();
        let mut last = None;
        let mut count = self.first_round_blocks(run);
        for round in 0.. {
            // A page must end at a name, or the next would begin where this one did.
            if round >= 2 && last.is_some() && !blocks.has_ended() {
                return Ok(ListScan { heads, through: last });
            }
            let addresses = blocks.take(count).await?;
            if addresses.is_empty() {
                break;
            }
            for block in run_reader.blocks(self.tenant, &addresses, StorePriority::Replay) {
                for row in DirectoryBlock::new(&block.await?)?.rows_from(self.names.start()) {
                    let row = row?;
                    let key = RowKey::parse(row.key)?;
                    if self.names.end_before(key.name) {
                        return Ok(ListScan { heads, through: None });
                    }
                    if key.part != Part::Head || !self.names.contains(key.name) {
                        continue;
                    }
                    if rows_left == 0 {
                        return Ok(ListScan { heads, through: last });
                    }
                    rows_left -= 1;
                    let name = StreamName::new(key.name).map_err(|_| DecodeError::Malformed)?;
                    if self.hashes.contains(self.seed.hash(&name)) {
                        heads.insert(name.clone(), row.value.head()?);
                    }
                    last = Some(name);
                }
            }
            count = SECOND_ROUND_BLOCKS;
        }
        Ok(ListScan { heads, through: None })
    }
}
