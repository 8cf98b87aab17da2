//! A block of a table's directory, which is searched as it lies in the cache.
//!
//! ```text
//! 0 | rows | pool | the offset of every eighth row | footer
//! ```
//!
//! The *pool* holds the values that many rows have in common, such as settings, producers' IDs and the places
//! of record blocks. Times count from the one in the footer. `docs/formats.md` has every field.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use freshet_core::codec::{self, DecodeError};
use freshet_core::stream::{ProducerState, StreamHead};
use freshet_core::{NodeEpoch, ObjectId, Seq, StreamId, Timestamp};

use super::fields::{Fields, put_bytes, put_near, put_number, put_with};
use super::row_state::RowState;
use super::{BlockRef, Extent, PackRef, WholeHead};

/// A released block begins with the length of a key, which is never 0.
pub(super) const FIRST_BYTE: u8 = 0;
const ROWS_PER_OFFSET: usize = 8;
/// The time, and the offsets of the pool and of the rows' offsets.
const FOOTER_BYTES: usize = 16;
/// The number of values in the pool that the writer can find again. Any other is stored once more.
const POOL_SLOTS: usize = 256;
/// About what the numbers of a head or an extent take when they count from nothing.
const UNPACKED_NUMBER_BYTES: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct DirectoryBlock<'a> {
    rows: &'a [u8],
    pool: &'a [u8],
    offsets: &'a [[u8; 4]],
    time: Timestamp,
}

impl<'a> DirectoryBlock<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let split = || {
            let (rest, offsets_at) = bytes.strip_prefix(&[FIRST_BYTE])?.split_last_chunk()?;
            let (rest, pool_at) = rest.split_last_chunk()?;
            let (rest, time) = rest.split_last_chunk()?;
            let (rest, offsets) = rest.split_at_checked(u32::from_le_bytes(*offsets_at) as usize)?;
            let (rows, pool) = rest.split_at_checked(u32::from_le_bytes(*pool_at) as usize)?;
            let time = Timestamp(u64::from_le_bytes(*time));
            Some(Self { rows, pool, offsets: offsets.as_chunks().0, time })
        };
        split().ok_or(DecodeError::Malformed)
    }

    /// The key and the value of the row at this offset, and the offset of the next, unless the rows end there.
    /// The first is at 0.
    #[inline]
    pub fn parts_at(self, offset: usize) -> Result<Option<RowParts<'a>>, DecodeError> {
        let mut fields = Fields(self.rows.get(offset..).ok_or(DecodeError::Malformed)?);
        if fields.is_empty() {
            return Ok(None);
        }
        let (key, body) = (fields.bytes()?, Fields(fields.bytes()?));
        let value = RowValue { body, pool: self.pool, time: self.time };
        Ok(Some((key, value, self.rows.len() - fields.0.len())))
    }

    fn row_at(self, offset: usize) -> Result<Option<(Row<'a>, usize)>, DecodeError> {
        let Some((key, value, next)) = self.parts_at(offset)? else { return Ok(None) };
        let key = str::from_utf8(key).map_err(|_| DecodeError::Malformed)?;
        Ok(Some((Row { key, stream: value.stream()?, value }, next)))
    }

    /// The rows whose keys are `first` or later. Stop at the first error.
    pub fn rows_from(
        self,
        first: &str,
    ) -> impl Iterator<Item = Result<Row<'a>, DecodeError>> + use<'a> {
        let mut offset = self.seek(first.as_bytes());
        std::iter::from_fn(move || {
            let found = offset.and_then(|at| self.row_at(at)).transpose()?;
            offset = found.map(|(_, next)| next);
            Some(found.map(|(row, _)| row))
        })
    }

    pub fn find(self, key: &str) -> Result<Option<Row<'a>>, DecodeError> {
        let found = self.row_at(self.seek(key.as_bytes())?)?;
        Ok(found.map(|(row, _)| row).filter(|row| row.key == key))
    }

    /// The offset of the first row whose key is `key` or later.
    fn seek(self, key: &[u8]) -> Result<usize, DecodeError> {
        let at = |offset: &[u8; 4]| {
            Fields(self.rows.get(u32::from_le_bytes(*offset) as usize..).unwrap_or_default())
        };
        let after = self.offsets.partition_point(|it| at(it).bytes().is_ok_and(|own| own <= key));
        let mut fields = self.offsets[..after].last().map_or(Fields(self.rows), at);
        loop {
            let offset = self.rows.len() - fields.0.len();
            if fields.is_empty() || fields.bytes()? >= key {
                return Ok(offset);
            }
            fields.bytes()?;
        }
    }
}

/// A row, of the kind that its [key](super::RowKey) says.
#[derive(Clone, Copy, Debug)]
pub struct Row<'a> {
    pub key: &'a str,
    pub stream: StreamId,
    pub value: RowValue<'a>,
}

/// A row's key, its value, and the offset of the next row.
type RowParts<'a> = (&'a [u8], RowValue<'a>, usize);

/// All of a row but its key. It stays encoded, since most who pass a row want at most one part.
#[derive(Clone, Copy, Debug)]
pub struct RowValue<'a> {
    /// The stream's ID, the state, the whole head, and the extents.
    body: Fields<'a>,
    pool: &'a [u8],
    time: Timestamp,
}

impl<'a> RowValue<'a> {
    pub fn stream(&self) -> Result<StreamId, DecodeError> {
        take_stream(&mut { self.body })
    }

    /// What the row's run has done to the stream, or a page of fork references in the same form.
    pub fn head(&self) -> Result<StreamHead, DecodeError> {
        let mut fields = self.body;
        let stream = take_stream(&mut fields)?;
        self.take_state(&mut fields)?.head(stream, self.time)
    }

    /// The row's whole head if it has one, and else its own.
    pub fn longest_head(&self) -> Result<StreamHead, DecodeError> {
        let whole = self.take_state(&mut self.after_states(1)?)?;
        if whole.is_none() {
            return self.head();
        }
        let whole = whole.head(self.stream()?, Timestamp(0))?;
        if whole.is_fresh_start() { Ok(whole) } else { Err(DecodeError::Malformed) }
    }

    pub(crate) fn whole_head(&self) -> Result<Option<WholeHead>, DecodeError> {
        let whole = self.take_state(&mut self.after_states(1)?)?;
        Ok((!whole.is_none()).then(|| {
            let mut bytes = Vec::with_capacity(128);
            whole.put(&mut bytes);
            WholeHead(bytes)
        }))
    }

    /// Gives the producer's state in each stream of the name that the row has one for. That is nearly always one stream.
    pub fn for_each_producer(
        &self,
        take: impl FnMut(StreamId, ProducerState),
    ) -> Result<(), DecodeError> {
        self.take_state(&mut self.after_states(0)?)?.for_each_producer(self.stream()?, take)
    }

    pub fn producer_in(&self, stream: StreamId) -> Result<Option<ProducerState>, DecodeError> {
        let mut found = None;
        self.for_each_producer(|id, state| {
            found = found.take().or((id == stream).then_some(state))
        })?;
        Ok(found)
    }

    pub fn extents(&self) -> Result<Vec<Extent>, DecodeError> {
        let mut extents = Vec::new();
        self.for_each_extent(|extent| extents.push(extent))?;
        Ok(extents)
    }

    pub fn for_each_extent(&self, mut take: impl FnMut(Extent)) -> Result<(), DecodeError> {
        let mut fields = self.after_states(2)?;
        let (mut end, mut latest) = (0, self.time.0);
        while !fields.is_empty() {
            let start = fields.near(end)?;
            end = fields.near(start)?;
            latest = fields.near(latest)?;
            let (object, block, pack): ExtentPlace = codec::decode(self.take_pooled(&mut fields)?)?;
            if pack.is_some_and(|pack| !pack.can_hold(block) || object.is_none()) {
                return Err(DecodeError::Malformed);
            }
            let from = fields.number()?;
            let within = from as u32..fields.near(from)? as u32;
            let (records, latest) = (Seq(start)..Seq(end), Timestamp(latest));
            take(Extent { records, latest, object, pack, block, within });
        }
        Ok(())
    }

    #[inline]
    fn after_states(&self, count: usize) -> Result<Fields<'a>, DecodeError> {
        let mut fields = self.body;
        take_stream(&mut fields)?;
        for _ in 0..count {
            if !fields.bytes()?.is_empty() {
                fields.number()?;
                fields.number()?;
            }
        }
        Ok(fields)
    }

    #[inline]
    fn take_state(&self, fields: &mut Fields<'a>) -> Result<RowState<'a>, DecodeError> {
        let numbers = fields.bytes()?;
        if numbers.is_empty() {
            return Ok(RowState::default());
        }
        let producer = self.take_pooled(fields)?;
        Ok(RowState { numbers, producer, rest: self.take_pooled(fields)? })
    }

    #[inline]
    fn take_pooled(&self, fields: &mut Fields) -> Result<&'a [u8], DecodeError> {
        let offset = usize::try_from(fields.number()?).ok();
        Fields(offset.and_then(|at| self.pool.get(at..)).ok_or(DecodeError::Malformed)?).bytes()
    }
}

#[inline]
fn take_stream(fields: &mut Fields) -> Result<StreamId, DecodeError> {
    Ok(StreamId { node: NodeEpoch(fields.number()?), serial: fields.number()? })
}

/// A row that is to be written. The times in its state count from the block's.
#[derive(Clone, Copy, Default)]
pub(super) struct NewRow<'a> {
    pub key: &'a str,
    pub stream: StreamId,
    pub state: RowState<'a>,
    pub whole_head: RowState<'a>,
    pub extents: &'a [Extent],
}

/// Writes one block after another.
pub(super) struct DirectoryBlockWriter {
    time: Timestamp,
    /// The first byte and the rows.
    bytes: Vec<u8>,
    pool: Pool,
    offsets: Vec<u8>,
    count: usize,
    unpacked_bytes: usize,
}

impl DirectoryBlockWriter {
    pub fn new(time: Timestamp) -> Self {
        let (offsets, count, unpacked_bytes) = Default::default();
        Self { time, bytes: vec![FIRST_BYTE], pool: Pool::new(), offsets, count, unpacked_bytes }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// About what the rows would take if they shared nothing. Blocks are filled by this measure, so that
    /// the memory for a block's decoded rows does not depend on how alike they are.
    pub fn unpacked_bytes(&self) -> usize {
        self.unpacked_bytes
    }

    pub fn add(&mut self, NewRow { key, stream, state, whole_head, extents }: NewRow) {
        let Self { time, bytes, pool, offsets, count, unpacked_bytes } = self;
        let start = bytes.len();
        if count.is_multiple_of(ROWS_PER_OFFSET) {
            offsets.extend((start as u32 - 1).to_le_bytes());
        }
        *count += 1;
        put_bytes(key.as_bytes(), bytes);
        put_with(bytes, |out| {
            put_number(stream.node.0, out);
            put_number(stream.serial, out);
            for state in [state, whole_head] {
                put_bytes(state.numbers, out);
                if !state.is_none() {
                    put_number(pool.offset_of(state.producer), out);
                    put_number(pool.offset_of(state.rest), out);
                    *unpacked_bytes += state.producer.len() + state.rest.len();
                }
            }
            let (mut end, mut latest) = (0, time.0);
            for extent in extents {
                put_near(extent.records.start.0, end, out);
                put_near(extent.records.end.0, extent.records.start.0, out);
                put_near(extent.latest.0, latest, out);
                put_number(pool.offset_of_place((extent.object, extent.block, extent.pack)), out);
                put_number(extent.within.start.into(), out);
                put_near(extent.within.end.into(), extent.within.start.into(), out);
                (end, latest) = (extent.records.end.0, extent.latest.0);
            }
        });
        *unpacked_bytes += bytes.len() - start + UNPACKED_NUMBER_BYTES * (1 + extents.len());
    }

    /// Gives the block to `take`, and begins the next.
    pub fn finish<T>(&mut self, take: impl FnOnce(&[u8]) -> T) -> T {
        let pool_at = self.bytes.len() as u32 - 1;
        let offsets_at = pool_at + self.pool.bytes.len() as u32;
        self.bytes.reserve(self.pool.bytes.len() + self.offsets.len() + FOOTER_BYTES);
        self.bytes.extend_from_slice(&self.pool.bytes);
        self.bytes.append(&mut self.offsets);
        self.bytes.extend(self.time.0.to_le_bytes());
        self.bytes.extend(pool_at.to_le_bytes());
        self.bytes.extend(offsets_at.to_le_bytes());
        let taken = take(&self.bytes);
        self.bytes.truncate(1);
        (self.pool, self.count, self.unpacked_bytes) = (Pool::new(), 0, 0);
        taken
    }
}

/// The object and the block of an extent.
type ExtentPlace = (Option<ObjectId>, BlockRef, Option<PackRef>);

/// Values with their lengths. The first is empty.
struct Pool {
    bytes: Vec<u8>,
    /// By the hash of a value, the offset of the last with that hash.
    slots: [u32; POOL_SLOTS],
    last_place: Option<(ExtentPlace, u64)>,
}

impl Pool {
    fn new() -> Self {
        Self { bytes: vec![0], slots: [0; POOL_SLOTS], last_place: None }
    }

    fn offset_of(&mut self, value: &[u8]) -> u64 {
        if value.is_empty() {
            return 0;
        }
        let slot = &mut self.slots[FixedState::default().hash_one(value) as usize % POOL_SLOTS];
        if Fields(&self.bytes[*slot as usize..]).bytes() != Ok(value) {
            *slot = self.bytes.len() as u32;
            put_bytes(value, &mut self.bytes);
        }
        (*slot).into()
    }

    /// Only neighbours by name share a record block, so only the last place is remembered.
    fn offset_of_place(&mut self, place: ExtentPlace) -> u64 {
        if let Some((_, offset)) = self.last_place.filter(|(last, _)| *last == place) {
            return offset;
        }
        let offset = self.bytes.len() as u64;
        put_with(&mut self.bytes, |out| codec::encode(&place, out));
        self.last_place = Some((place, offset));
        offset
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use freshet_core::stream::fork::ForkLinks;
    use freshet_core::stream::{Annotations, Origin, TailState};
    use freshet_core::{BatchNo, LogicalTime, Salt, SaltRange};

    use super::*;
    use crate::lsm::upgrade_directory_block;

    /// A row whose head has other fields set for each `number`.
    fn row(number: u64) -> (String, StreamHead, Vec<Extent>) {
        let has = |bit: u32| number >> bit & 1 == 1;
        let cleared = LogicalTime { batch: BatchNo(number % 3), ..LogicalTime::default() };
        let mut stored = Vec::new();
        let producer = |id: String| (id, (0u8, number, vec![(number, 1u8, 2u8)]));
        let first = has(0).then(|| producer(format!("writer-{}", number % 300)));
        let others = Vec::from_iter(has(1).then(|| producer("other".to_owned())));
        codec::encode(
            &(first, others, Vec::from_iter(has(2).then_some((number, 9u8)))),
            &mut stored,
        );
        let (producers, cohorts) = codec::decode(&stored).unwrap();
        let head = StreamHead {
            salts: [(2, 3, 7), (5, 5, 8)]
                .map(|(first, last, salt)| SaltRange {
                    first: Seq(first),
                    last: Seq(last),
                    salt: Salt::new(salt),
                })
                .into_iter()
                .collect(),
            id: StreamId { node: NodeEpoch(3), serial: number << 40 },
            origin: if has(3) { Origin::Continued { cleared } } else { Origin::Earlier },
            first: Seq(number),
            next: Seq(u64::MAX - number),
            closed: has(4),
            appended_bytes: number * 1000,
            touched: Timestamp(number * 7),
            changed: Timestamp(number % 5),
            is_json: has(5),
            writer_seq: has(6).then(|| Bytes::from(vec![1; 200]).into()),
            overflowed: has(7),
            fork_links: has(8).then(Box::<ForkLinks>::default),
            tailed: if has(9) { TailState::Now } else { TailState::No },
            producers,
            cohorts,
            undo: number.is_multiple_of(5).then(Box::default),
            began: freshet_core::LogicalTime {
                epoch: freshet_core::StreamEpoch(number % 2),
                batch: freshet_core::BatchNo(number % 3),
            },
            annotations: number.is_multiple_of(3).then(|| {
                let meta = has(1).then(|| format!(r#"{{"n":{number}}}"#).parse().unwrap());
                Box::new(Annotations { meta, snapshot: has(2).then_some(Seq(number)) })
            }),
        };
        let extent = |at: u64| Extent {
            records: Seq(at * 9)..Seq(at * 9 + 4),
            latest: Timestamp(number % (at + 2)),
            object: has(1).then_some(ObjectId { node: NodeEpoch(1), serial: at }),
            pack: None,
            block: BlockRef { offset: number as u32 / 4, ..BlockRef::default() },
            within: 200 * at as u32..u32::MAX,
        };
        (format!("s/{:04}", number * 2), head, (0..number % 4).map(extent).collect())
    }

    fn assert_holds(block: &[u8], rows: &[(String, StreamHead, Vec<Extent>)]) {
        let block = DirectoryBlock::new(block).unwrap();
        assert_eq!(block.rows_from("").count(), rows.len());
        for (at, (key, head, extents)) in rows.iter().enumerate() {
            let row = block.find(key).unwrap().unwrap().value;
            assert_eq!((&row.head().unwrap(), &row.extents().unwrap()), (head, extents));
            let between = format!("{key}a");
            assert!(block.find(&between).unwrap().is_none());
            let next = block.rows_from(&between).next().map(|row| row.unwrap().key);
            assert_eq!(next, rows.get(at + 1).map(|(key, ..)| key.as_str()));
        }
    }

    #[test]
    fn every_row_is_found_in_its_block_with_all_of_its_fields() {
        let (rows, time) = (Vec::from_iter((0..1024).map(row)), Timestamp(3000));
        let mut writer = DirectoryBlockWriter::new(time);
        for rows in [&rows[..1], &rows[1..17], &rows[17..]] {
            for (key, head, extents) in rows {
                let mut state = Vec::new();
                RowState::put_head(head, time, &mut state);
                let state = RowState::split(&state).unwrap();
                writer.add(NewRow { key, stream: head.id, state, extents, ..NewRow::default() });
            }
            writer.finish(|block| assert_holds(block, rows));
        }
    }

    #[test]
    fn a_released_block_has_the_same_rows() {
        let (mut rows, mut block) = (Vec::from_iter((0..1024).map(row)), Vec::new());
        for (key, head, extents) in &mut rows {
            // No release that wrote such blocks had salts, annotations or kept streams.
            (head.salts, head.annotations, head.undo, head.began) = Default::default();
            let [mut state, mut listed] = [Vec::new(), Vec::new()];
            codec::encode(head, &mut state);
            codec::encode(extents, &mut listed);
            codec::encode(&(key, head.id, state, listed), &mut block);
        }
        assert_holds(&upgrade_directory_block(block.into()).unwrap(), &rows);
    }
}
