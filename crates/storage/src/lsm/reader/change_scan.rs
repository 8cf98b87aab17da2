//! The streams that have changed in a shard's runs since a watermark, a page at a time.
//!
//! Manifest rows and indexes say when their tables and directory blocks last changed. So the cost
//! follows the number of streams that have changed, not the number that exist.

use std::collections::BTreeMap;

use freshet_admission::Tenant;
use freshet_core::codec::DecodeError;
use freshet_core::feed::{FeedKind, FeedQuery, ScanPoint, StreamChange, Watermark};
use freshet_core::stream::StreamHead;
use freshet_core::stream::fork::is_made_up;
use freshet_core::{HashRange, HashSeed, NameHash, Seq, Span, StreamName, Timestamp, portion};
use futures::future::try_join_all;

use super::changed_blocks::ChangedBlocks;
use crate::lsm::{DirectoryBlock, Extent, Manifest, Part, RecordReader, RowKey, Run, RunReader};
use crate::{ReadError, StorePriority};

/// A page reads the records of at most this many streams, all at once.
const MAX_READS: usize = 2048;

/// A question to a shard's runs.
pub struct ChangeQuery<'a> {
    pub tenant: Tenant,
    pub seed: HashSeed,
    pub manifest: &'a Manifest,
    pub hashes: HashRange,
    pub feed: &'a FeedQuery,
    pub kind: FeedKind,
    /// Which of the names with the feed's prefix are wanted.
    pub is_wanted: &'a (dyn Fn(&str) -> bool + Sync),
    pub since: Watermark,
    pub from: &'a ScanPoint,
    /// The time from which records are left out, because the next scan will deliver them.
    pub cutoff: Option<Timestamp>,
    /// Stop after about this much.
    pub bytes: usize,
}

#[derive(Default)]
pub struct ChangePage {
    pub changes: Vec<StreamChange>,
    /// Where the next page begins. `None` at the end.
    pub next: Option<ScanPoint>,
}

/// The sum of a stream's rows that have changed.
#[derive(Default)]
struct ChangedStream {
    hash: NameHash,
    head: StreamHead,
    /// The first record that those rows hold.
    first_stored: Option<Seq>,
    /// The size of the records that are wanted, as far as the head rows show it.
    bytes: usize,
}

impl ChangeQuery<'_> {
    pub async fn take(&self, run_reader: &RunReader) -> Result<ChangePage, ReadError> {
        let since = self.manifest.earliest_change_after(self.since);
        let blocks = ChangedBlocks {
            tenant: self.tenant,
            prefix: &self.feed.prefix,
            start: self.from.key.as_str().max(&self.feed.prefix),
            since,
        };
        let (streams, end) = self.changed_streams(run_reader, &blocks).await?;
        let size = |(name, stream): &(&StreamName, &ChangedStream)| {
            let meta = self.meta_change(name, stream).map_or(0, |it| it.bytes());
            StreamChange::FIXED_BYTES + name.as_str().len() + stream.bytes + meta
        };
        let most = if self.feed.with_records { MAX_READS } else { usize::MAX };
        let chosen = Vec::from_iter(portion(&streams, self.bytes.max(1), size).take(most));
        let end = streams.keys().nth(chosen.len()).map(StreamName::to_string).or(end);

        // No run before the first change has a record that is wanted. A later one without changes may
        // say which numbers were skipped.
        let mut manifest = self.manifest.clone();
        let is_unchanged = |run: &Run| run.tables().iter().all(|it| it.changes.latest < since);
        manifest.runs = manifest.runs.into_iter().skip_while(is_unchanged).collect();
        let read = |&(name, stream)| self.read(run_reader, &manifest, since, name, stream);
        let reads = try_join_all(chosen.iter().map(read)).await?;
        let mut changes = Vec::new();
        for ((change, resume_at), (name, stream)) in reads.into_iter().zip(chosen) {
            changes.extend(change);
            if resume_at.is_some() {
                return Ok(ChangePage { changes, next: resume_at });
            }
            changes.extend(self.meta_change(name, stream));
        }
        Ok(ChangePage { changes, next: end.map(|key| ScanPoint { key, record: None }) })
    }

    /// The first of the streams that have changed, and the key at which the search stopped, if it did.
    async fn changed_streams(
        &self,
        run_reader: &RunReader,
        search: &ChangedBlocks<'_>,
    ) -> Result<(BTreeMap<StreamName, ChangedStream>, Option<String>), ReadError> {
        let (addresses, end) = search.first(run_reader, self.manifest).await?;
        let fetches = run_reader.blocks(self.tenant, &addresses, StorePriority::Replay);
        let mut streams = BTreeMap::<_, ChangedStream>::new();
        for block in try_join_all(fetches).await? {
            for row in DirectoryBlock::new(&block)?.rows_from(search.start) {
                let row = row?;
                let RowKey { name, part } = RowKey::parse(row.key)?;
                let is_in_page =
                    name >= search.start && end.as_deref().is_none_or(|end| name < end);
                if part != Part::Head || !is_in_page || !name.starts_with(search.prefix) {
                    continue;
                }
                if !(self.is_wanted)(name) {
                    continue;
                }
                let head = row.value.head()?;
                if head.last_event() < search.since {
                    continue;
                }
                let name = StreamName::new(name).map_err(|_| DecodeError::Malformed)?;
                let hash = self.seed.hash(&name);
                if self.hashes.contains(hash) {
                    let extents =
                        if self.feed.with_records { row.value.extents()? } else { Vec::new() };
                    let is_whole = self.feed.with_records && head.undeleted() >= Some(search.since);
                    let stream = streams.entry(name).or_default();
                    stream.absorb(hash, head, &extents, search.since);
                    if is_whole {
                        stream.count_all_records();
                    }
                }
            }
        }
        streams.retain(|name, stream| {
            stream.has_write_or_deletion()
                || self.kind == FeedKind::Hints
                || self.meta_change(name, stream).is_some()
        });
        Ok((streams, end))
    }

    /// The stream's metadata, if the feed reports that and the changed rows have it.
    fn meta_change(&self, name: &StreamName, stream: &ChangedStream) -> Option<StreamChange> {
        let head = Some(&stream.head).filter(|_| self.kind == FeedKind::WritesAndMeta)?;
        let meta = head.annotations.as_ref()?.meta.clone()?;
        Some(StreamChange::naming(name.clone(), head.id, Some(meta)))
    }

    /// The stream's change, and where to go on if that has only some of its records.
    async fn read(
        &self,
        run_reader: &RunReader,
        manifest: &Manifest,
        since: Timestamp,
        name: &StreamName,
        stream @ ChangedStream { hash, head, first_stored, .. }: &ChangedStream,
    ) -> Result<(Option<StreamChange>, Option<ScanPoint>), ReadError> {
        if self.kind == FeedKind::Hints {
            return Ok((Some(StreamChange::naming(name.clone(), head.id, None)), None));
        }
        if !stream.has_write_or_deletion() {
            return Ok((None, None));
        }
        let mut change = StreamChange::of_head(name.clone(), head);
        let resumed =
            self.from.record.filter(|&(id, _)| id == head.id && name.as_str() == self.from.key);
        // A stream that has come back is given whole, since its follower may have dropped what it had.
        let undeleted = head.undeleted().filter(|&time| time >= since && !change.deleted);
        // The next scan gives all of a life that has begun since this one did. This one may be in the middle of an earlier life.
        if undeleted.zip(self.cutoff).is_some_and(|(time, cutoff)| time >= cutoff) {
            return Ok((None, None));
        }
        change.undeleted = undeleted.filter(|_| resumed.is_none());
        let (manifest, since, first) = match undeleted {
            Some(_) if self.feed.with_records => (self.manifest, Timestamp(0), head.first),
            _ => (manifest, since, first_stored.unwrap_or(head.next).max(head.first)),
        };
        let first = first.max(resumed.map_or(Seq(0), |(_, record)| record));
        let resume_at =
            |record| Some(ScanPoint { key: name.to_string(), record: Some((head.id, record)) });
        if first < head.next && !change.deleted {
            let reader = RecordReader {
                tenant: self.tenant,
                manifest,
                name,
                hash: *hash,
                stream: head.id,
                records: first..head.next,
                since,
                bytes: self.bytes,
                is_replay: false,
            };
            change.spans = match reader.read(run_reader).await {
                Ok(spans) => portion(spans, self.bytes.max(1), StreamChange::span_bytes).collect(),
                Err(ReadError::Lost(lost)) => {
                    let begun = StreamChange { next: first, closed: false, ..change };
                    return Ok((
                        Some(begun).filter(|it| it.undeleted.is_some()),
                        resume_at(lost.end),
                    ));
                }
                Err(error) => return Err(error),
            };
        }

        let is_late = |span: &Span| self.cutoff.is_some_and(|cutoff| span.timestamp >= cutoff);
        if let Some(late) = change.spans.iter().position(is_late) {
            let next = change.spans[late].first;
            change.spans.truncate(late);
            return Ok((Some(StreamChange { next, closed: false, ..change }), None));
        }
        match change.spans.last().map(Span::end).filter(|&end| end < head.next) {
            Some(next) => {
                Ok((Some(StreamChange { next, closed: false, ..change }), resume_at(next)))
            }
            None => Ok((Some(change), None)),
        }
    }
}

impl ChangedStream {
    /// Adds the stream's head row in the next newer run.
    fn absorb(&mut self, hash: NameHash, head: StreamHead, extents: &[Extent], since: Timestamp) {
        if head.is_fresh_start() {
            *self = Self::default();
        }
        self.hash = hash;
        self.first_stored = self.first_stored.or(extents.first().map(|it| it.records.start));
        for extent in extents.iter().filter(|extent| extent.latest >= since) {
            let records = (extent.records.end - extent.records.start) as usize;
            self.bytes += extent.bytes() + records * StreamChange::RECORD_BYTES;
        }
        // The other extents are in further rows, so there may be any number of them.
        if extents.last().is_some_and(|last| last.records.end < head.next) {
            self.bytes += u32::MAX as usize;
        }
        self.head.absorb(head);
    }

    /// Raises the size to about that of all records, of which the changed rows may show none.
    fn count_all_records(&mut self) {
        let StreamHead { first, next, appended_bytes, .. } = self.head;
        let records = (next - first.min(next)).saturating_mul(StreamChange::RECORD_BYTES as u64);
        self.bytes += appended_bytes.saturating_add(records).min(u32::MAX.into()) as usize;
    }

    fn has_write_or_deletion(&self) -> bool {
        let head = &self.head;
        !is_made_up(head.id)
            && (head.next > Seq(0) || head.closed || head.is_fresh_start() || head.is_deleted())
    }
}
