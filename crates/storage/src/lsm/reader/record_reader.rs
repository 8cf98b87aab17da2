//! Reading a stream's records out of runs and stream objects.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_admission::{Flow, Tenant};
use freshet_core::stream::Selection;
use freshet_core::{NameHash, Seq, Span, StreamId, StreamName, Timestamp, portion};
use futures::future::try_join_all;

use super::cache::Fetch;
use super::read_memory::BlockReservation;
use super::read_turns::ReadTurn;
use super::{BlockAddress, ExtentQuery, ExtentTable, FoundExtents, back_to};
use crate::lsm::{Extent, Manifest, Part, RowKey, RunReader, StreamRef, Table, decode_spans};
use crate::{ReadError, StorePriority};

/// Enough in flight to keep 600 MB/s coming from a store whose slower GETs take 200 ms.
const READ_AHEAD_BYTES: usize = 128 << 20;
/// The cache's limit divided by this is what all long reads together fetch ahead. More could be evicted before its use.
const READ_AHEAD_DIVISOR: usize = 3;
/// The most extents that a read locates in one table, and the most that a long one reads ahead.
const MOST_EXTENTS: usize = 128;
/// A stream that was written a little at a time has a block in many runs.
const MOST_BLOCKS: usize = 64;
/// Reads that return no more than this are a flow of their own, or they would wait behind replays.
const SHORT_BYTES: usize = 256 << 10;

#[derive(Clone)]
pub struct RecordReader<'a> {
    pub tenant: Tenant,
    pub manifest: &'a Manifest,
    pub name: &'a StreamName,
    pub hash: NameHash,
    pub stream: StreamId,
    /// The manifest must hold all of these.
    pub records: Range<Seq>,
    /// Skip the records that are older.
    pub since: Timestamp,
    /// Stop after about this much.
    pub bytes: usize,
    /// Whether a client is replaying the stream. Such reads recur, so their GETs count towards a compaction.
    pub is_replay: bool,
}

type Located<'a> = (&'a Table, Extent);

impl<'a> RecordReader<'a> {
    /// Waits for the [turn](ReadTurn) of a client's read whose call has `waited` so long already. `None` if it must be refused.
    /// Replays are a flow of their own, so that a tenant's other reads do not wait behind them.
    pub async fn take_turn<'r>(
        &self,
        run_reader: &'r RunReader,
        waited: Duration,
    ) -> Option<ReadTurn<'r>> {
        let flow = Flow { tenant: self.tenant, class: self.is_replay.into(), weight: 1 };
        run_reader
            .turns
            .take(run_reader.bucket.host(), flow, self.manifest.range.start, waited)
            .await
    }

    /// The first of the records. There are none only if all are older than `since`.
    pub async fn read(&self, run_reader: &RunReader) -> Result<Vec<Span>, ReadError> {
        let mut extents = self.locate(run_reader).await?;
        extents.retain(|(_, extent)| extent.latest >= self.since);
        if let Some(loss) = self.cut_at_loss(&mut extents).filter(|_| extents.is_empty()) {
            return Err(loss);
        }
        let (now, later) = extents.split_at(prefix(&extents, self.bytes).min(MOST_BLOCKS));
        self.charge_for_blocks(run_reader, now);
        let addresses = self.addresses(now);
        let _memory = self.wait_for_memory(run_reader, now, &addresses).await?;

        // Finding its first block waiting shows that a reader is working through the stream.
        let in_stride = addresses.first().is_some_and(|first| run_reader.is_cached(first));
        let fetches = self.fetch(run_reader, now, &addresses);
        let ahead = self.count_ahead(run_reader, now, later, in_stride);
        if ahead > 0 {
            // The cache keeps these fetches going.
            run_reader.blocks(self.tenant, &self.addresses(&later[..ahead]), StorePriority::Replay);
        }

        let mut spans = Vec::new();
        for ((_, extent), block) in now.iter().zip(try_join_all(fetches).await?) {
            spans.append(&mut self.wanted_spans(extent, &block)?);
        }
        Ok(spans)
    }

    /// Those of the records that the page of this `selection` needs, oldest first. It reads nothing ahead.
    /// There are none only if all lie before the time at the page's near end.
    pub async fn read_page(
        &self,
        run_reader: &RunReader,
        selection: &Selection,
    ) -> Result<Vec<Span>, ReadError> {
        let selection = Selection { records: self.records.clone(), ..selection.clone() };
        // A page that is read backwards needs one record that is too old, to know that it is the last.
        let since = if selection.is_backwards() { Timestamp(0) } else { self.since };
        let reach = Self { records: selection.reach(), since, ..self.clone() };
        let mut extents = match selection.is_backwards() {
            true => reach.locate_backwards(run_reader, &selection).await?,
            false => reach.locate(run_reader).await?,
        };
        extents.retain(|(_, extent)| extent.latest >= since);
        let loss = self.cut_at_loss(&mut extents);

        let mut budget = selection.budget(self.bytes);
        let mut needed = Vec::new();
        for (table, extent) in extents.into_iter().take(MOST_BLOCKS) {
            let Range { start, end } = extent.records;
            let is_partial = start < reach.records.start || reach.records.end < end;
            // The nearest extent may have few of the page's records, or none.
            match needed.is_empty() && (is_partial || selection.begins_by_time()) {
                true => budget.spend(0, 0, extent.latest),
                false => budget.spend(end - start, extent.bytes(), extent.latest),
            }
            needed.push((table, extent));
            if budget.is_spent() {
                break;
            }
        }
        needed.sort_by_key(|(_, extent)| extent.records.start);
        self.charge_for_blocks(run_reader, &needed);
        let addresses = self.addresses(&needed);
        let _memory = self.wait_for_memory(run_reader, &needed, &addresses).await?;
        let fetches = self.fetch(run_reader, &needed, &addresses);
        let mut spans = Vec::new();
        for ((_, extent), block) in needed.iter().zip(try_join_all(fetches).await?) {
            spans.append(&mut reach.wanted_spans(extent, &block)?);
        }
        let spans = selection.enough(spans, self.bytes);
        loss.filter(|_| spans.is_empty()).map_or(Ok(spans), Err)
    }

    /// Starts fetching the blocks at `addresses`, which hold the `extents`.
    fn fetch(
        &self,
        run_reader: &RunReader,
        extents: &[Located],
        addresses: &[BlockAddress],
    ) -> Vec<Fetch<Bytes>> {
        for ((table, extent), address) in extents.iter().zip(addresses) {
            if extent.object.is_none() && !run_reader.is_cached(address) {
                let stream = (self.name, self.hash);
                run_reader.expect_from_swath(self.tenant, table, stream, extent.block);
            }
        }
        run_reader.blocks(self.tenant, addresses, StorePriority::Replay)
    }

    /// How many of the `later` extents to fetch beside those that are read `now`.
    fn count_ahead(
        &self,
        run_reader: &RunReader,
        now: &[Located],
        later: &[Located],
        in_stride: bool,
    ) -> usize {
        let budget = run_reader.blocks.limit() / READ_AHEAD_DIVISOR;
        let most = if is_long(now) { MOST_EXTENTS } else { MOST_BLOCKS };
        let mut bytes = self.bytes;
        if in_stride && !later.is_empty() {
            let time = run_reader.bucket.host().now();
            let readers = run_reader.long_readers.lock().note(self.hash, time);
            bytes = bytes.max(READ_AHEAD_BYTES.min(budget / readers));
        }
        prefix(later, bytes.min(budget)).min(most)
    }

    /// Charges the runs of these tables for a GET each, if this is a replay.
    fn charge(&self, tables: impl Iterator<Item = &'a Table>) {
        if self.is_replay {
            self.manifest.charge_runs(tables);
        }
    }

    /// Charges for the extents that must be fetched from tables. A compaction would leave the others where they are.
    fn charge_for_blocks(&self, run_reader: &RunReader, extents: &[Located<'a>]) {
        let takes_get = |(table, extent): &&Located| {
            extent.object.is_none() && !run_reader.has_block(table, extent.block)
        };
        self.charge(extents.iter().filter(takes_get).map(|&(table, _)| table));
    }

    /// Drops the extents from the first lost one on, and returns the error for that one.
    fn cut_at_loss(&self, extents: &mut Vec<Located>) -> Option<ReadError> {
        let at = extents.iter().position(|(_, extent)| extent.is_lost())?;
        let (_, Extent { records: lost, .. }) = extents.drain(at..).next()?;
        Some(ReadError::Lost(lost.start.max(self.records.start)..lost.end.min(self.records.end)))
    }

    /// Where the last of the records before the selection's end are, newest first.
    ///
    /// A directory can only be searched forwards. So if the records have too many extents, the search
    /// begins again nearer to their end, by as many records as the extents that it has found hold.
    async fn locate_backwards(
        &self,
        run_reader: &RunReader,
        selection: &Selection,
    ) -> Result<Vec<Located<'a>>, ReadError> {
        let Range { start: oldest, mut end } = self.records;
        let mut pivot = end;
        if let Some(until) = selection.until() {
            let later = Self { since: until, ..self.clone() }.locate(run_reader).await?;
            if let Some((_, first)) = later.iter().find(|(_, extent)| extent.latest >= until) {
                (pivot, end) = (first.records.start, first.records.end.min(end));
            }
        }
        let mut start = oldest.max(Seq(pivot.0.saturating_sub(selection.records_to_fetch())));
        let mut extents = Vec::new();
        while start < end {
            let found = Self { records: start..end, ..self.clone() }.locate(run_reader).await?;
            let reached = found.last().map_or(end, |(_, extent)| extent.records.end);
            let nearer = Seq(pivot.0.saturating_sub(reached - start));
            if found.len() >= MOST_EXTENTS && reached < nearer {
                extents.clear();
                start = nearer;
            } else {
                extents.extend(found);
                start = reached;
            }
        }
        extents.reverse();
        Ok(extents)
    }

    /// The wanted spans of an extent. Whoever holds them is charged only for their own size, so
    /// they share the block's memory only if they are nearly all of it.
    fn wanted_spans(&self, extent: &Extent, block: &Bytes) -> Result<Vec<Span>, ReadError> {
        let spans = decode_spans(extent, block)?;
        let wants_all = self.records.start <= extent.records.start
            && extent.records.end <= self.records.end
            && spans.first().is_some_and(|span| span.timestamp >= self.since);
        if wants_all && extent.bytes() >= block.len() / 8 * 7 {
            return Ok(spans);
        }
        let is_wanted = |span: &Span| span.timestamp >= self.since && span.first < self.records.end;
        let wanted = spans.into_iter().filter(is_wanted);
        let wanted = wanted.filter_map(|span| span.starting_at(self.records.start));
        Ok(wanted.map(|span| Span { bodies: span.bodies.copied(), ..span }).collect())
    }

    /// Waits until there is memory for the blocks at `addresses`, which hold the `extents`. A read
    /// that finds them all in the cache needs none, and so does not queue behind cold reads.
    async fn wait_for_memory(
        &self,
        run_reader: &RunReader,
        extents: &[Located<'_>],
        addresses: &[BlockAddress],
    ) -> Result<Option<Arc<BlockReservation>>, ReadError> {
        if addresses.iter().all(|address| run_reader.has_arrived(address)) {
            return Ok(None);
        }
        let flow = Flow { tenant: self.tenant, class: is_long(extents).into(), weight: 1 };
        let reservation =
            run_reader.read_memory.reserve(flow, self.manifest.range.start, addresses);
        run_reader.within_read_wait(reservation).await.map(Some)
    }

    /// Where the first of the records are, in order, with none missing and none twice. It finds
    /// enough for one read and its read-ahead, however long the stream is.
    async fn locate(&self, run_reader: &RunReader) -> Result<Vec<Located<'a>>, ReadError> {
        match self.locate_by(run_reader, &[self.query(None)]).await {
            // A stream whose deletion has been undone has such extents until a compaction joins them with its others.
            Err(ReadError::Damaged(_)) => {
                let key =
                    RowKey { name: self.name.as_str(), part: Part::first_kept_page(self.stream) };
                let queries = [self.query(Some(key.to_string())), self.query(None)];
                Box::pin(self.locate_by(run_reader, &queries)).await
            }
            located => located,
        }
    }

    fn query(&self, first_kept_key: Option<String>) -> ExtentQuery<'a> {
        ExtentQuery {
            stream: StreamRef { name: self.name, hash: self.hash, id: self.stream },
            records: self.records.clone(),
            since: self.since,
            limit: MOST_EXTENTS,
            is_replay: self.is_replay,
            first_kept_key,
        }
    }

    /// No run has an answer to more than one of the `queries`.
    async fn locate_by(
        &self,
        run_reader: &RunReader,
        queries: &[ExtentQuery<'_>],
    ) -> Result<Vec<Located<'a>>, ReadError> {
        // A reader that is a little behind needs only the newest runs, which are still in memory.
        let tables_in = |run| queries.iter().filter_map(move |it| Some((it.table_in(run)?, it)));
        let tables = Vec::from_iter(self.manifest.runs.iter().flat_map(tables_in));
        let cold = tables
            .iter()
            .rposition(|(it, _)| run_reader.recent_writes(it.table.object, 0..0).is_none());
        let (older, newer) = tables.split_at(cold.map_or(0, |newest| newest + 1));
        let mut found = self.extents(run_reader, newer).await?;
        if !found.first().is_some_and(|found| self.begins_in(found)) {
            found.splice(..0, self.extents(run_reader, older).await?);
        }
        let tables = &tables[tables.len() - found.len()..];
        let fetched = tables.iter().zip(&found).filter(|(_, found)| found.took_get);
        self.charge(fetched.map(|((it, _), _)| it.table));

        let Range { mut start, mut end } = self.records;
        start = found.iter().map(|found| found.skipped_to).fold(start, Seq::max);
        let mut extents = Vec::new();
        for (&(ExtentTable { table, .. }, _), found) in tables.iter().zip(found) {
            let cut_at = found.extents.last().filter(|_| found.truncated).map(|it| it.records.end);
            let own = found.extents.into_iter().filter(|extent| extent.records.end > start);
            extents.extend(own.map(|extent| (table, extent)));
            if let Some(cut_at) = cut_at {
                end = end.min(cut_at);
                break;
            }
        }
        self.check_coverage(&extents, start..end)?;
        Ok(extents)
    }

    fn check_coverage(&self, extents: &[Located], wanted: Range<Seq>) -> Result<(), ReadError> {
        let mut next = wanted.start;
        for (at, (_, Extent { records, .. })) in extents.iter().enumerate() {
            if at > 0 && records.start < next {
                let twice = format!("two runs hold record {} of {}", records.start, self.name);
                return Err(ReadError::Damaged(twice));
            }
            if !records.contains(&next) {
                break;
            }
            next = records.end;
        }
        if next < wanted.end {
            return Err(ReadError::Damaged(format!("no run holds record {next} of {}", self.name)));
        }
        Ok(())
    }

    /// Whether no older table than this one has any of the records.
    fn begins_in(&self, found: &FoundExtents) -> bool {
        found.skipped_to > Seq(0)
            || found.extents.first().is_some_and(|it| it.records.start <= self.records.start)
    }

    /// What each of the tables has, from the one in which the records begin.
    async fn extents(
        &self,
        run_reader: &RunReader,
        tables: &[(ExtentTable<'_>, &ExtentQuery<'_>)],
    ) -> Result<Vec<FoundExtents>, ReadError> {
        let lookups =
            tables.iter().map(|&(table, query)| run_reader.extents(self.tenant, table, query));
        back_to(lookups, |found| self.begins_in(found)).await
    }

    fn addresses(&self, extents: &[Located]) -> Vec<BlockAddress> {
        let address = |(table, extent): &Located| match extent
            .object
            .zip(extent.object_key(self.hash, self.stream))
        {
            None => BlockAddress::in_table(table, extent.block),
            Some((object, key)) => {
                let key = key.into();
                BlockAddress { key, object, base: 0, block: extent.block, is_directory: false }
            }
        };
        extents.iter().map(address).collect()
    }
}

fn is_long(read: &[Located]) -> bool {
    read.iter().map(|(_, extent)| extent.bytes()).sum::<usize>() > SHORT_BYTES
}

/// How many of the extents it takes to reach `bytes`.
fn prefix(extents: &[Located], bytes: usize) -> usize {
    portion(extents, bytes, |(_, extent)| extent.bytes()).count()
}
