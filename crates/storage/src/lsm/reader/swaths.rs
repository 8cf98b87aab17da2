//! Fetching a cold stream's records in the same round trip as its rows.
//!
//! Only a stream's row says which block has its records. But the index knows each directory block's *swath*: the part of
//! the table with the records of all its rows. While the store has time to spare, a replay fetches a short swath beside
//! the directory block. That takes no more GETs than fetching the one record block afterwards.
//!
//! A swath is cached as it is stored, like a [segment](super::segments).

use std::ops::Range;

use freshet_admission::Tenant;
use freshet_core::{NameHash, StreamName};
use futures::FutureExt;
use futures::future::join_all;

use super::cache::CacheKey;
use super::{BlockAddress, RunReader, SEARCHES_AT_ONCE};
use crate::StorePriority;
use crate::lsm::{BlockRef, Index, Manifest, Table};
use crate::store::retrying::Requesters;

impl RunReader {
    /// Fetches the name's directory blocks and their swaths from all runs, for a replay that waits for the stream's head.
    /// It does nothing on a busy node, where GETs in vain would delay others. The replay will meet any error again.
    pub async fn prefetch_replay(
        &self,
        tenant: Tenant,
        manifest: &Manifest,
        name: &StreamName,
        hash: NameHash,
    ) {
        if !self.may_speculate() {
            return;
        }
        let mut cold = Vec::new();
        for (table, index) in self.candidates(manifest, name.as_str(), hash) {
            let Some(index) = index else { continue };
            let Some(number) = index.number_of_block(name.as_str(), hash) else { continue };
            let block = index.blocks[number].1;
            self.prefetch_swath_if_cold(tenant, table, &index, number);
            if !self.has_block(table, block) && !self.has_segment(table, &index, block) {
                cold.push((table, index, block));
            }
        }
        manifest.charge_runs(cold.iter().rev().map(|&(table, ..)| table));
        let _turns = self.searches.acquire(tenant.into(), cold.len() as u32).await;
        let fetches = cold.iter().map(|(table, index, block)| {
            self.directory_block(tenant, table, index, *block, StorePriority::Replay)
        });
        join_all(Vec::from_iter(fetches)).await;
    }

    /// Starts fetching the swath of the directory block with this `number`, if that block has to be fetched too.
    pub(super) fn prefetch_swath_if_cold(
        &self,
        tenant: Tenant,
        table: &Table,
        index: &Index,
        number: usize,
    ) {
        let block = index.blocks[number].1;
        let has_arrived = self.blocks.get_ready((table.object, table.locate(block.range()).start));
        if has_arrived.is_none() && !self.has_segment(table, index, block) {
            self.prefetch_swath(tenant, table, index, number);
        }
    }

    /// Starts fetching that swath, unless it is long or at hand.
    pub(super) fn prefetch_swath(
        &self,
        tenant: Tenant,
        table: &Table,
        index: &Index,
        number: usize,
    ) {
        let Some((place, range)) = swath_of(table, index, number) else { return };
        let directory = BlockAddress::in_directory(table, index.blocks[number].1);
        if range.end - range.start <= self.largest_segment_bytes() as u64
            && self.recent_writes(table.object, range.clone()).is_none()
            && self.may_speculate()
        {
            let mut loader = self.blocks.loader();
            if loader.get(place).is_none() {
                let priority = StorePriority::Replay;
                self.fetch_stored(&mut loader, tenant, &directory, place, range, priority);
            }
        }
    }

    /// Has a record block of this name taken from its swath, if that is cached or on its way.
    pub(super) fn expect_from_swath(
        &self,
        tenant: Tenant,
        table: &Table,
        (name, hash): (&StreamName, NameHash),
        block: BlockRef,
    ) -> Option<()> {
        let index = self.indexes.get_arrived(table.place())?;
        let (place, range) = swath_of(table, &index, index.number_of_block(name.as_str(), hash)?)?;
        let address = BlockAddress::in_table(table, block);
        let own = address.range();
        let mut loader = self.blocks.loader();
        if own.start < range.start || range.end < own.end || loader.get(address.place()).is_some() {
            return None;
        }
        let stored = loader.join(place, tenant)?.map(move |swath| {
            let within = (own.start - range.start) as usize..(own.end - range.start) as usize;
            swath.ok().filter(|it| it.len() >= within.end).map(|it| it.slice(within))
        });
        let (place, requesters) = (address.place(), Requesters::new(tenant));
        let fetch =
            self.fetch_from(stored, vec![address], StorePriority::Replay, requesters.clone());
        drop(loader.expect(
            place,
            block.raw_bytes,
            requesters,
            fetch.map(|all| Ok(all?[0].clone())),
        ));
        Some(())
    }

    /// Whether few reads are searching directories, and the store keeps up with them.
    fn may_speculate(&self) -> bool {
        self.searches.available() > i64::from(SEARCHES_AT_ONCE / 2)
            && !self.turns.are_all_taken()
            && self.bucket.with_priority(StorePriority::Replay).has_spare_capacity()
    }
}

/// Where the swath of a directory block is cached, and where it lies in its object, unless it is empty.
///
/// Neighbouring swaths can begin or end in one record block, so each is cached under the second byte of its directory block.
fn swath_of(table: &Table, index: &Index, number: usize) -> Option<(CacheKey, Range<u64>)> {
    let swath = index.swaths.get(number).filter(|it| it.start < it.end)?;
    let directory = table.locate(index.blocks[number].1.range());
    let range = table.locate(swath.start.into()..swath.end.into());
    Some(((table.object, directory.start.saturating_add(1)), range))
}
