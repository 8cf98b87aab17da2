//! Chooses the directory blocks for one page of the change feed, from manifest rows and indexes alone.

use freshet_admission::Tenant;
use freshet_core::Timestamp;
use freshet_core::listing::Stem;
use futures::future::try_join_all;

use super::BlockAddress;
use crate::ReadError;
use crate::lsm::{Manifest, Run, RunReader};

/// The most blocks in a page, besides the one that each run has at the page's start.
const MAX_BLOCKS: usize = 32;

/// A search for the blocks that hold a change since some time, to a name from `start` on.
pub(super) struct ChangedBlocks<'a> {
    pub tenant: Tenant,
    pub prefix: &'a str,
    pub start: &'a str,
    pub since: Timestamp,
}

/// Blocks with their first keys, in order, and the first key of those that may follow them.
type RunBlocks = (Vec<(String, BlockAddress)>, Option<String>);

impl ChangedBlocks<'_> {
    /// The first such blocks, those of older runs first. With them comes the key before which they
    /// hold every change, or `None` if they hold all.
    pub async fn first(
        &self,
        run_reader: &RunReader,
        manifest: &Manifest,
    ) -> Result<(Vec<BlockAddress>, Option<String>), ReadError> {
        let runs = manifest.runs.iter().map(|run| self.of_run(run_reader, run));
        let (blocks, ends): (Vec<_>, Vec<_>) = try_join_all(runs).await?.into_iter().unzip();
        let blocks = blocks.concat();
        let keys = blocks.iter().map(|(key, _)| key).filter(|key| key.as_str() > self.start);
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable();
        let end = ends.into_iter().flatten().chain(keys.get(MAX_BLOCKS).copied().cloned()).min();
        let chosen = blocks.into_iter().filter(|(key, _)| end.as_ref().is_none_or(|end| key < end));
        Ok((chosen.map(|(_, address)| address).collect(), end))
    }

    /// The first such blocks in the run's first table that has changed.
    async fn of_run(&self, run_reader: &RunReader, run: &Run) -> Result<RunBlocks, ReadError> {
        let tables = run.tables();
        let mut tables = tables[self.overlap(tables, |table| &table.first_name)]
            .iter()
            .filter(|table| table.changes.latest >= self.since);
        let Some(table) = tables.next() else { return Ok(RunBlocks::default()) };
        let index = run_reader.index(self.tenant, table).await?;
        let stems = Vec::from_iter(Stem::all_of(self.prefix).map(Stem::hash));
        let has_prefix = index.may_have_stems(&stems);
        let mut blocks = self
            .overlap(&index.blocks, |(first, _)| first)
            .filter(|&at| has_prefix && index.changed[at] >= self.since)
            .map(|at| &index.blocks[at]);
        let taken = blocks.by_ref().take(MAX_BLOCKS + 1);
        let taken =
            taken.map(|(key, block)| (key.to_string(), BlockAddress::in_directory(table, *block)));
        let taken = taken.collect();
        let end = blocks.next().map(|(key, _)| key).or(tables.next().map(|next| &next.first_name));
        Ok((taken, end.map(|key| key.to_string())))
    }

    /// The indexes of those of some sorted tables or blocks that may have a name in the search.
    fn overlap<T>(&self, parts: &[T], first: fn(&T) -> &str) -> std::ops::Range<usize> {
        let is_past = |key: &str| key > self.prefix && !key.starts_with(self.prefix);
        let start = parts.partition_point(|part| first(part) <= self.start).saturating_sub(1);
        let end = parts.partition_point(|part| !is_past(first(part)));
        start.min(end)..end
    }
}
