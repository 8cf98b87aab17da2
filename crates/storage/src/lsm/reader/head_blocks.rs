//! Finding the directory blocks of a run that may hold the heads of a range of names.

use std::collections::VecDeque;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::listing::NameRange;

use super::{BlockAddress, RunReader};
use crate::ReadError;
use crate::lsm::{BlockRef, Index, RowKey, Run, Table};

/// How many further tables have their indexes fetched beside that of the table being opened.
const INDEXES_AHEAD: usize = 2;

/// A cursor over those blocks, in the order of their names.
pub(super) struct HeadBlocks<'a> {
    run_reader: &'a RunReader,
    tenant: Tenant,
    names: &'a NameRange,
    /// The tables whose indexes have not been looked at.
    unopened: VecDeque<&'a Table>,
    found: VecDeque<(&'a Table, Arc<Index>, usize)>,
    /// Whether the blocks' [swaths](super::swaths) are fetched too.
    pub with_swaths: bool,
}

impl<'a> HeadBlocks<'a> {
    pub fn new(
        run_reader: &'a RunReader,
        tenant: Tenant,
        run: &'a Run,
        names: &'a NameRange,
    ) -> Self {
        let unopened = tables_with_heads(run, names).map(|at| &run.tables()[at]).collect();
        Self { run_reader, tenant, names, unopened, found: VecDeque::new(), with_swaths: false }
    }

    pub fn has_ended(&self) -> bool {
        self.unopened.is_empty() && self.found.is_empty()
    }

    /// The next `count` blocks. There are fewer only at the end.
    pub async fn take(&mut self, count: usize) -> Result<Vec<BlockAddress>, ReadError> {
        while self.found.len() < count
            && let Some(table) = self.unopened.pop_front()
        {
            let index = self.run_reader.index(self.tenant, table);
            for later in self.unopened.iter().take(INDEXES_AHEAD) {
                // The cache keeps the fetch going.
                drop(self.run_reader.index(self.tenant, later));
            }
            let index = index.await?;
            if index.may_have_stems(&self.names.stem_hashes()) {
                let numbers = with_heads(&index.blocks, self.names, |(first, _)| first);
                self.found.extend(numbers.map(|number| (table, index.clone(), number)));
            }
        }
        let taken = self.found.drain(..count.min(self.found.len()));
        let address = |(table, index, number): (_, Arc<Index>, _)| {
            if self.with_swaths {
                self.run_reader.prefetch_swath(self.tenant, table, &index, number);
            }
            BlockAddress::in_directory(table, index.blocks[number].1)
        };
        Ok(taken.map(address).collect())
    }
}

/// The numbers of the run's tables whose keys span any of `names`.
pub(super) fn tables_with_heads(run: &Run, names: &NameRange) -> impl Iterator<Item = usize> {
    with_heads(run.tables(), names, |table| &table.first_name)
}

/// The same for a table's directory blocks.
pub(super) fn blocks_with_heads(
    index: &Index,
    names: &NameRange,
) -> impl Iterator<Item = BlockRef> {
    with_heads(&index.blocks, names, |(first, _)| first).map(|at| index.blocks[at].1)
}

/// The numbers of those of some sorted tables or blocks that may hold the head of any of `names`, going by the
/// first key in each. One that lies wholly among a stream's other rows is left out.
fn with_heads<'a, T>(
    parts: &'a [T],
    names: &NameRange,
    first: fn(&T) -> &str,
) -> impl Iterator<Item = usize> + use<'a, T> {
    let start = parts.partition_point(|part| first(part) <= names.start()).saturating_sub(1);
    let end = parts.partition_point(|part| !names.end_before(RowKey::name_in(first(part))));
    let has_heads = move |&at: &usize| {
        let key = first(&parts[at]);
        let name = RowKey::name_in(key);
        key == name || parts.get(at + 1).is_none_or(|next| RowKey::name_in(first(next)) != name)
    };
    (start..end).filter(has_heads)
}
