//! Finding some of a stream's extents in one table, without reading all of its pages.

use std::ops::{ControlFlow, Range};

use freshet_admission::Tenant;
use freshet_core::codec::DecodeError;
use freshet_core::{Seq, Timestamp, portion};
use futures::future::try_join_all;

use super::{BlockAddress, RunReader};
use crate::lsm::{Extent, Part, Row, RowKey, StreamRef, Table};
use crate::{ReadError, StorePriority};

/// The extents that a read wants.
pub(crate) struct ExtentQuery<'a> {
    pub stream: StreamRef<'a>,
    pub records: Range<Seq>,
    /// Records that are older are of no interest.
    pub since: Timestamp,
    /// The most extents to find, not counting those that are too old.
    pub limit: usize,
}

/// A table's answer to an [`ExtentQuery`].
#[derive(Default)]
pub(crate) struct FoundExtents {
    /// Consecutive extents that overlap the wanted records. The first few may be too old.
    pub extents: Vec<Extent>,
    /// The pages before this record were skipped: all their records are too early or too old.
    pub skipped_to: Seq,
    /// The limit was reached, and the table has more.
    pub truncated: bool,
}

impl ExtentQuery<'_> {
    /// Whether no row before this key has a wanted extent. That is true of a prefix of all keys.
    fn may_start_at(&self, key: &str) -> bool {
        let name = self.stream.name.as_str();
        match RowKey::parse(key) {
            Ok(RowKey { name: own, part: Part::Extents { after, latest } }) if own == name => {
                after <= self.records.start || latest < self.since
            }
            _ => key <= name,
        }
    }

    /// Whether all of the stream's extents lie before this key.
    fn ends_before(&self, key: &str) -> bool {
        let name = self.stream.name.as_str();
        let is_page = |key: RowKey| key.name == name && matches!(key.part, Part::Extents { .. });
        key > name && !RowKey::parse(key).is_ok_and(is_page)
    }
}

impl FoundExtents {
    /// Adds what a directory block has, and says whether to go on to the next.
    fn collect(
        &mut self,
        block: &[u8],
        query: &ExtentQuery,
    ) -> Result<ControlFlow<()>, DecodeError> {
        for row in Row::all(block) {
            let row = row?;
            if row.key < query.stream.name.as_str() {
                continue;
            }
            if query.ends_before(row.key) || row.stream != query.stream.id {
                return Ok(ControlFlow::Break(()));
            }
            if let Part::Extents { after, .. } = RowKey::parse(row.key)?.part
                && query.may_start_at(row.key)
            {
                *self = Self { skipped_to: after, ..Self::default() };
            }
            let extents = row.extents()?.into_iter();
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
        table: &Table,
        query: &ExtentQuery<'_>,
    ) -> Result<FoundExtents, ReadError> {
        let (mut found, index) = (FoundExtents::default(), self.index(tenant, table).await?);
        if index.block_of(query.stream.name.as_str(), query.stream.hash).is_none() {
            return Ok(found);
        }
        let start = index.blocks.partition_point(|(key, _)| query.may_start_at(key));
        let mut rest = &index.blocks[start.saturating_sub(1)..];
        loop {
            // About as many blocks at once as a full answer takes.
            let ahead = rest.iter().take_while(|(key, _)| !query.ends_before(key));
            let ahead = ahead.map(|(_, block)| BlockAddress::in_table(table, *block));
            let bytes = query.limit * Extent::MOST_BYTES;
            let addresses = Vec::from_iter(portion(ahead, bytes, |it| it.block.raw_bytes as usize));
            if addresses.is_empty() {
                return Ok(found);
            }
            rest = &rest[addresses.len()..];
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
