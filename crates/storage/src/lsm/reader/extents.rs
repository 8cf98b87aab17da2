//! Finding some of a stream's extents in one run, without reading all of its pages.

use std::ops::{ControlFlow, Range};

use freshet_admission::Tenant;
use freshet_core::codec::DecodeError;
use freshet_core::{Seq, Timestamp, portion};
use futures::future::try_join_all;

use super::{BlockAddress, RunReader};
use crate::lsm::{DirectoryBlock, Extent, Part, RowKey, Run, StreamRef, Table};
use crate::{ReadError, StorePriority, timing};

/// The extents that a read wants.
pub(crate) struct ExtentQuery<'a> {
    pub stream: StreamRef<'a>,
    pub records: Range<Seq>,
    /// Records that are older are of no interest.
    pub since: Timestamp,
    /// The most extents to find, not counting those that are too old.
    pub limit: usize,
    /// Whether the records in each table are likely to be read next.
    pub is_replay: bool,
    /// If set, the query is for the extents that were stored while the stream was kept, and this is their first key.
    pub first_kept_key: Option<String>,
}

/// The one table of a run in which the wanted extents begin, if the run has any.
#[derive(Clone, Copy)]
pub(crate) struct ExtentTable<'a> {
    pub table: &'a Table,
    /// Whether the stream's extents go on in the next table.
    is_continued: bool,
}

/// A table's answer to an [`ExtentQuery`].
#[derive(Default)]
pub(crate) struct FoundExtents {
    /// Consecutive extents that overlap the wanted records. The first few may be too old.
    pub extents: Vec<Extent>,
    /// The pages before this record were skipped: all their records are too early or too old.
    pub skipped_to: Seq,
    /// The run has more, beyond the limit or in its next table.
    pub truncated: bool,
    /// The search had to fetch a part of the directory.
    pub took_get: bool,
}

impl ExtentQuery<'_> {
    pub fn table_in<'a>(&self, run: &'a Run) -> Option<ExtentTable<'a>> {
        let tables = run.tables();
        let next = tables.partition_point(|table| self.may_start_at(&table.first_name));
        let is_continued = tables.get(next).is_some_and(|it| self.is_page(&it.first_name));
        Some(ExtentTable { table: &tables[next.checked_sub(1)?], is_continued })
    }

    fn first_key(&self) -> &str {
        self.first_kept_key.as_deref().unwrap_or(self.stream.name.as_str())
    }

    /// If the key is that of a further page of the stream's extents, returns where the earlier pages end,
    /// and the time of their last record.
    fn bound_of_page(&self, key: &str) -> Option<(Seq, Timestamp)> {
        let key = RowKey::parse(key).ok().filter(|key| key.name == self.stream.name.as_str())?;
        match key.part {
            Part::Extents { after, latest } | Part::LaterExtents { after, latest } => {
                self.first_kept_key.is_none().then_some((after, latest))
            }
            Part::KeptExtents { stream, after, latest } => (self.first_kept_key.is_some()
                && stream == self.stream.id)
                .then_some((after, latest)),
            Part::Head | Part::Forks(_) | Part::Producer(_) => None,
        }
    }

    fn is_page(&self, key: &str) -> bool {
        self.bound_of_page(key).is_some()
    }

    /// Whether no row before this key has a wanted extent. That is true of a prefix of a table's keys,
    /// and of a prefix of the first keys of a run's tables.
    fn may_start_at(&self, key: &str) -> bool {
        match self.bound_of_page(key) {
            Some((after, latest)) => after <= self.records.start || latest < self.since,
            None => key <= self.first_key(),
        }
    }

    /// Whether all of the stream's extents in a table lie before this key of it.
    fn ends_before(&self, key: &str) -> bool {
        key > self.first_key() && !self.is_page(key)
    }
}

impl FoundExtents {
    /// Adds what a directory block has, and says whether to go on to the next.
    fn collect(
        &mut self,
        block: &[u8],
        query: &ExtentQuery,
    ) -> Result<ControlFlow<()>, DecodeError> {
        for row in DirectoryBlock::new(block)?.rows_from(query.first_key()) {
            let row = row?;
            if query.ends_before(row.key) || row.stream != query.stream.id {
                return Ok(ControlFlow::Break(()));
            }
            if let Some((after, _)) = query.bound_of_page(row.key)
                && query.may_start_at(row.key)
            {
                *self = Self { skipped_to: after, took_get: self.took_get, ..Self::default() };
            }
            let extents = row.value.extents()?.into_iter();
            for extent in extents.filter(|extent| extent.records.end > query.records.start) {
                if extent.records.start >= query.records.end {
                    return Ok(ControlFlow::Break(()));
                }
                let too_old = self.extents.partition_point(|it| it.latest < query.since);
                if self.extents.len() - too_old >= query.limit {
                    self.truncated = true;
                    return Ok(ControlFlow::Break(()));
                }
                self.extents.push(extent);
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl RunReader {
    pub(crate) async fn extents(
        &self,
        tenant: Tenant,
        ExtentTable { table, is_continued }: ExtentTable<'_>,
        query: &ExtentQuery<'_>,
    ) -> Result<FoundExtents, ReadError> {
        let mut found = self.extents_in(tenant, table, query).await?;
        found.truncated |= is_continued;
        Ok(found)
    }

    /// Waits for a read's turn at something, unless that takes so long that its client will have been refused.
    pub(super) async fn within_read_wait<T>(
        &self,
        turn: impl Future<Output = T>,
    ) -> Result<T, ReadError> {
        let turn = self.bucket.host().timeout(timing::READ_MEMORY_WAIT, turn).await;
        turn.ok_or_else(|| ReadError::Unavailable("too many reads are waiting for it".to_owned()))
    }

    async fn extents_in(
        &self,
        tenant: Tenant,
        table: &Table,
        query: &ExtentQuery<'_>,
    ) -> Result<FoundExtents, ReadError> {
        let (mut found, index) = (FoundExtents::default(), self.index(tenant, table).await?);
        // The filter knows only of heads.
        if query.first_kept_key.is_none()
            && !query.is_page(&table.first_name)
            && index.block_of(query.stream.name.as_str(), query.stream.hash).is_none()
        {
            return Ok(found);
        }
        let start = index.blocks.partition_point(|(key, _)| query.may_start_at(key));
        let mut rest = &index.blocks[start.saturating_sub(1)..];
        let own = index.number_of_block(query.stream.name.as_str(), query.stream.hash);
        if let Some(own) = own.filter(|_| query.is_replay) {
            self.prefetch_swath_if_cold(tenant, table, &index, own);
        }
        loop {
            // About as many blocks at once as a full answer takes.
            let ahead = rest.iter().take_while(|(key, _)| !query.ends_before(key));
            let ahead = ahead.map(|(_, block)| BlockAddress::in_directory(table, *block));
            let bytes = query.limit * Extent::MOST_BYTES;
            let addresses = Vec::from_iter(portion(ahead, bytes, |it| it.block.raw_bytes as usize));
            if addresses.is_empty() {
                return Ok(found);
            }
            rest = &rest[addresses.len()..];
            let mut _turn = None;
            if !addresses.iter().all(|address| self.has_block(table, address.block)) {
                let turn = self.searches.acquire(tenant.into(), 1);
                _turn = Some(self.within_read_wait(turn).await?);
                found.took_get |= !self.has_segment(table, &index, addresses[0].block);
            }
            let priority = StorePriority::Replay;
            let blocks = match &addresses[..] {
                [only] => {
                    vec![self.directory_block(tenant, table, &index, only.block, priority).await?]
                }
                _ => try_join_all(self.blocks(tenant, &addresses, priority)).await?,
            };
            for block in blocks {
                if found.collect(&block, query)?.is_break() {
                    return Ok(found);
                }
            }
        }
    }
}
