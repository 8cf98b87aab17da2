//! Finding a row in a shard's runs: first in each table's index, and then in its directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::codec::DecodeError;
use freshet_core::stream::{ProducerId, ProducerState, StreamHead};
use freshet_core::{NameHash, StreamName};
use futures::future::try_join_all;

use super::cache::Fetch;
use super::{BlockAddress, RunReader, back_to};
use crate::lsm::manifest::IndexLink;
use crate::lsm::{DirectoryBlock, Index, Manifest, Part, Row, RowKey, Run, StreamRef, Table};
use crate::store::retrying::Requesters;
use crate::{ReadError, StorePriority};

/// A name's head rows, oldest first. They are small, unlike the pages of fork references that some have.
pub struct HeadRows<'a> {
    name: &'a str,
    rows: Vec<HeadRow>,
}

struct HeadRow {
    head: StreamHead,
    /// The blocks that may hold pages of its fork references.
    fork_pages: Vec<BlockAddress>,
}

/// One in so many lookups finds its indexes through the cache, which thereby learns that they are in use.
const LOOKUPS_PER_CACHE_HIT: u64 = 64;

impl HeadRow {
    /// A whole head is a fresh start too, since it goes back to the creation.
    fn is_fresh_start(&self) -> bool {
        self.head.is_fresh_start()
    }
}

impl HeadRows<'_> {
    /// About the size of the pages. Each row's first block does not count, since it may have none.
    pub fn fork_page_bytes(&self) -> usize {
        let blocks = self.rows.iter().flat_map(|row| row.fork_pages.iter().skip(1));
        blocks.map(|address| address.block.raw_bytes as usize).sum()
    }

    /// The sum of the rows alone, which lacks the fork references that are in pages.
    pub fn without_fork_pages(self) -> StreamHead {
        let mut sum = StreamHead::default();
        self.rows.into_iter().for_each(|row| sum.absorb(row.head));
        sum
    }

    /// Fetches the pages, and then adds everything up without waiting again.
    pub async fn into_head(
        self,
        run_reader: &RunReader,
        tenant: Tenant,
    ) -> Result<StreamHead, ReadError> {
        let fetch = |row: &HeadRow| {
            try_join_all(run_reader.blocks(tenant, &row.fork_pages, StorePriority::Load))
        };
        if self.rows.iter().all(|row| row.fork_pages.is_empty()) {
            return Ok(self.without_fork_pages());
        }
        let blocks = try_join_all(self.rows.iter().map(fetch)).await?;
        let mut sum = StreamHead::default();
        for (HeadRow { mut head, .. }, blocks) in self.rows.into_iter().zip(blocks) {
            for block in blocks {
                let [first, last] = fork_page_keys(self.name);
                for row in DirectoryBlock::new(&block)?.rows_from(&first) {
                    let row = row?;
                    if row.key <= last.as_str() {
                        head.absorb(row.value.head()?);
                    }
                }
            }
            sum.absorb(head);
        }
        Ok(sum)
    }
}

/// The first and the last key that a page of the name's fork references can have.
fn fork_page_keys(name: &str) -> [String; 2] {
    [0, u32::MAX].map(|page| RowKey { name, part: Part::Forks(page) }.to_string())
}

impl RunReader {
    /// Whether the filters in memory show, with no I/O, that no run knows the name.
    pub fn rules_out(&self, manifest: &Manifest, name: &StreamName, hash: NameHash) -> bool {
        self.rules_out_key(manifest, name.as_str(), hash)
    }

    /// Whether they show that no run has a row for this producer of the stream.
    pub fn rules_out_producer(
        &self,
        manifest: &Manifest,
        stream: StreamRef,
        producer: &ProducerId,
    ) -> bool {
        let (key, hash) = stream.producer_key(producer);
        self.rules_out_key(manifest, &key.to_string(), hash)
    }

    fn rules_out_key(&self, manifest: &Manifest, key: &str, hash: NameHash) -> bool {
        self.candidates(manifest, key, hash).next().is_none()
    }

    /// The tables that may have a row with this key, newest first, each with its index if that is in memory.
    pub(super) fn candidates<'a>(
        &'a self,
        manifest: &'a Manifest,
        key: &'a str,
        hash: NameHash,
    ) -> impl Iterator<Item = (&'a Table, Option<Arc<Index>>)> {
        manifest.runs.iter().rev().filter_map(move |run| {
            let (table, link) = run.linked_table_of(key);
            let index = self.index_in_memory(table, link, hash);
            let may_have_row = index.as_ref().is_none_or(|it| it.filter.may_contain(hash));
            (may_have_row && *table.first_name <= *key).then_some((table, index))
        })
    }

    /// The table's index if it is cached, for a look at whether its filter has this `hash`.
    #[inline]
    pub(super) fn index_in_memory(
        &self,
        table: &Table,
        link: &IndexLink,
        hash: NameHash,
    ) -> Option<Arc<Index>> {
        let skips_cache = !hash.0.is_multiple_of(LOOKUPS_PER_CACHE_HIT);
        skips_cache.then(|| link.read().upgrade()).flatten().or_else(|| {
            let cached = self.indexes.get_arrived(table.place())?;
            *link.write() = Arc::downgrade(&cached);
            Some(cached)
        })
    }

    /// The sum of all that the shard's runs know of a name, however many fork references it has.
    pub async fn head(
        &self,
        tenant: Tenant,
        manifest: &Manifest,
        name: &StreamName,
        hash: NameHash,
    ) -> Result<StreamHead, ReadError> {
        self.head_rows(tenant, manifest, name, hash).await?.into_head(self, tenant).await
    }

    /// The name's head rows in the shard's runs. The runs before its last creation, deletion or whole head
    /// add nothing, so it does not matter whether they can be read.
    ///
    /// It asks the newest tables first, as far as one that is likely to have a whole head. Only if that has
    /// none does it ask the others, all at once.
    pub async fn head_rows<'a>(
        &self,
        tenant: Tenant,
        manifest: &Manifest,
        name: &'a StreamName,
        hash: NameHash,
    ) -> Result<HeadRows<'a>, ReadError> {
        let name = name.as_str();
        let mut candidates = self.candidates(manifest, name, hash);
        let mut rows = Vec::new();
        for is_last_round in [false, true] {
            // Many loads may be waiting for the store, so none keeps a future for a table in vain.
            let mut tables = Vec::new();
            for (table, index) in candidates.by_ref() {
                tables.push(table);
                if !is_last_round && index.is_some_and(|index| index.has_whole_heads) {
                    break;
                }
            }
            let lookups = tables.into_iter().rev().map(|it| self.head_in(tenant, it, name, hash));
            let found = back_to(lookups, |row| row.as_ref().is_some_and(HeadRow::is_fresh_start));
            rows.splice(..0, found.await?.into_iter().flatten());
            if rows.first().is_some_and(HeadRow::is_fresh_start) {
                break;
            }
        }
        Ok(HeadRows { name, rows })
    }

    async fn head_in(
        &self,
        tenant: Tenant,
        table: &Table,
        name: &str,
        hash: NameHash,
    ) -> Result<Option<HeadRow>, ReadError> {
        let part = |row: Row| row.value.longest_head();
        let Some(mut head) = self.row(tenant, table, name, hash, part).await? else {
            return Ok(None);
        };
        table.resolve_readers(&mut head);
        let mut fork_pages = Vec::new();
        // A head keeps either all of its fork references or none.
        if head.fork_links.is_some() && head.fork_refs().next().is_none() {
            let [first, last] = fork_page_keys(name);
            let index = self.index(tenant, table).await?;
            let starts_by = |key: &str| index.blocks.partition_point(|(own, _)| **own <= *key);
            let blocks = &index.blocks[..starts_by(&last)];
            let blocks = blocks.iter().skip(starts_by(&first).saturating_sub(1));
            fork_pages.extend(blocks.map(|(_, it)| BlockAddress::in_directory(table, *it)));
        }
        Ok(Some(HeadRow { head, fork_pages }))
    }

    /// The sum of the rows that the shard's runs have for this producer of the stream.
    pub async fn producer(
        &self,
        tenant: Tenant,
        manifest: &Manifest,
        stream: StreamRef<'_>,
        producer: &ProducerId,
    ) -> Result<Option<ProducerState>, ReadError> {
        let (key, hash) = stream.producer_key(producer);
        let key = key.to_string();
        // A row may be left over from an earlier stream of the same name.
        let own = |row: Row| row.value.producer_in(stream.id);
        let rows_in = async |runs: &[Run]| {
            let tables = runs.iter().filter_map(|run| run.table_of(&key));
            try_join_all(tables.map(|table| self.row(tenant, table, &key, hash, own))).await
        };
        let rows = match rows_in(&manifest.runs).await {
            // Finding the stream's first run takes more GETs, so it is left until it matters.
            Err(error) if error.is_damage() => {
                rows_in(self.runs_since_creation(tenant, manifest, stream).await?).await
            }
            rows => rows,
        };
        Ok(rows?.into_iter().flatten().flatten().reduce(|mut sum, newer| {
            sum.absorb(newer);
            sum
        }))
    }

    /// The sums of the rows of the stream's first `limit` producers whose IDs come `after` this one.
    pub async fn producers(
        &self,
        tenant: Tenant,
        manifest: &Manifest,
        stream: StreamRef<'_>,
        after: Option<&ProducerId>,
        limit: usize,
    ) -> Result<BTreeMap<ProducerId, ProducerState>, ReadError> {
        let after = after.map_or("", ProducerId::as_str);
        let start = RowKey { name: stream.name.as_str(), part: Part::Producer(after) }.to_string();
        let runs = self.runs_since_creation(tenant, manifest, stream).await?;
        let rows = runs.iter().map(|run| self.producers_in(tenant, run, stream, &start, limit));
        let mut sums = BTreeMap::<_, ProducerState>::new();
        for (id, newer) in try_join_all(rows).await?.into_iter().flatten() {
            sums.entry(id).and_modify(|sum| sum.absorb(newer.clone())).or_insert(newer);
        }
        Ok(sums.into_iter().take(limit).collect())
    }

    /// The run's first `limit` rows of the stream whose keys come after `start`, which is a producer's key.
    async fn producers_in(
        &self,
        tenant: Tenant,
        run: &Run,
        stream: StreamRef<'_>,
        start: &str,
        limit: usize,
    ) -> Result<Vec<(ProducerId, ProducerState)>, ReadError> {
        let mut found = Vec::new();
        let begun = run.tables().partition_point(|table| *table.first_name <= *start);
        for table in &run.tables()[begun.saturating_sub(1)..] {
            let index = self.index(tenant, table).await?;
            let begun = index.blocks.partition_point(|(first, _)| **first <= *start);
            for (_, block) in &index.blocks[begun.saturating_sub(1)..] {
                let address = [BlockAddress::in_directory(table, *block)];
                let block = self.blocks(tenant, &address, StorePriority::Load).remove(0).await?;
                for row in DirectoryBlock::new(&block)?.rows_from(start) {
                    let row = row?;
                    match RowKey::parse(row.key)? {
                        RowKey { name, .. } if name != stream.name.as_str() => return Ok(found),
                        _ if found.len() == limit => return Ok(found),
                        RowKey { part: Part::Producer(id), .. } if row.key != start => {
                            let state = row.value.producer_in(stream.id)?;
                            found.extend(state.map(|state| (ProducerId::intern(id), state)));
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(found)
    }

    /// The runs from the newest that creates or deletes the stream's name, or else all. An undone deletion does not count.
    async fn runs_since_creation<'a>(
        &self,
        tenant: Tenant,
        manifest: &'a Manifest,
        StreamRef { name, hash, id }: StreamRef<'_>,
    ) -> Result<&'a [Run], ReadError> {
        let creates = async |run: &Run| {
            let Some(table) = run.table_of(name.as_str()) else { return Ok(false) };
            // It takes the row's own head. A whole head stands for older heads, but not for producers' rows.
            let head = self.row(tenant, table, name.as_str(), hash, |row| row.value.head()).await?;
            let goes_back = |it: &StreamHead| {
                it.kept_stream(id).is_some() || it.id == id && it.undeleted().is_some()
            };
            Ok(head.is_some_and(|head| head.is_fresh_start() && !goes_back(&head)))
        };
        let count = back_to(manifest.runs.iter().map(creates), |&creates| creates).await?.len();
        Ok(&manifest.runs[manifest.runs.len() - count..])
    }

    /// Some part of the table's row with this key, if it has one.
    async fn row<T>(
        &self,
        tenant: Tenant,
        table: &Table,
        key: &str,
        hash: NameHash,
        part: impl FnOnce(Row) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, ReadError> {
        let index = match self.indexes.get_arrived(table.place()) {
            Some(index) => index,
            None => self.index(tenant, table).await?,
        };
        let Some(block) = index.block_of(key, hash) else { return Ok(None) };
        let block = self.directory_block(tenant, table, &index, block, StorePriority::Load).await?;
        Ok(DirectoryBlock::new(&block)?.find(key)?.map(part).transpose()?)
    }

    /// Never of a lower class than loads, since every load from the table may come to wait for it.
    pub(crate) fn index(&self, tenant: Tenant, table: &Table) -> Fetch<Arc<Index>> {
        self.index_with(tenant, table, StorePriority::Load)
    }

    pub(super) fn index_with(
        &self,
        tenant: Tenant,
        table: &Table,
        priority: StorePriority,
    ) -> Fetch<Arc<Index>> {
        if let Some(cached) = self.indexes.get_ready(table.place()) {
            return cached;
        }
        let mut loader = self.indexes.loader();
        loader.join(table.place(), tenant).unwrap_or_else(|| {
            let requesters = Requesters::new(tenant);
            let fetch = self.fetch(
                vec![BlockAddress::in_table(table, table.index)],
                priority,
                requesters.clone(),
            );
            let index = async move { Ok(Arc::new(Index::decode(&fetch.await?[0])?)) };
            loader.expect(table.place(), table.index.raw_bytes, requesters, index)
        })
    }
}
