//! A pass through the directories of a compaction's inputs, to find which blocks of their packs will stay in use.
//!
//! Nothing records that a block has died. A pack has dead blocks if those in use do not fill it.

use std::collections::BTreeMap;
use std::ops::Range;

use freshet_core::stream::Origin;
use freshet_core::{ObjectId, Timestamp};

use super::policy::{ExpiryClass, Outlook, PackJudge, StreamShape};
use crate::ReadError;
use crate::lsm::{BlockRef, Extent, PackRef, Scan, ScannedStream};

#[derive(Default)]
pub(super) struct PackSurvey {
    pub packs: BTreeMap<ObjectId, LiveBlocks>,
    /// The extents that are to return to the table, in the order of the scan. They are trimmed in part, or are to
    /// be joined with their stream's others.
    pub to_unpack: Vec<Extent>,
}

/// The blocks of one pack that will stay in use.
pub(super) struct LiveBlocks {
    pub pack: PackRef,
    /// In order, and with gaps between them. A pack is written in the order of the scan, so most blocks only
    /// lengthen the last range.
    pub ranges: Vec<Range<u32>>,
    /// The sum of the blocks' checksums, which checks a copy without a list of the blocks.
    pub checksums: u64,
    bytes_by_class: [u32; ExpiryClass::COUNT],
    alive_at: Timestamp,
}

impl PackSurvey {
    /// `scan` needs no records. Streams are joined only until `most_unpacked` extents are listed.
    pub async fn of(
        mut scan: Scan<'_>,
        judge: PackJudge,
        most_unpacked: usize,
    ) -> Result<Self, ReadError> {
        let (mut survey, mut packed) = (Self::default(), Vec::new());
        let mut next_kept = None;
        while let Some(stream) =
            if next_kept.is_some() { next_kept.take() } else { scan.next().await? }
        {
            let is_tombstone = matches!(stream.head.origin, Origin::Deleted { .. });
            if is_tombstone && stream.head.undo.is_none() {
                continue;
            }
            let (kept, mut shape) = (stream.head.kept(), StreamShape::default());
            while let Some(page) = scan.next_own_extents().await? {
                let own = page.sources.into_iter().filter(|_| !page.is_superseded && !is_tombstone);
                for extent in own.map(|it| it.extent).filter(|it| kept.has_any(&it.records)) {
                    shape.add(&extent);
                    packed.extend(extent.pack.is_some().then_some(extent));
                }
            }
            next_kept = scan.next_kept(&stream)?;
            if packed.is_empty() {
                continue;
            }
            let ScannedStream { head, whole_head, .. } = stream;
            let joins = survey.to_unpack.len() < most_unpacked && judge.should_join(&head, &shape);
            let outlook = judge.outlook(&head, whole_head.as_ref());
            for extent in packed.drain(..) {
                if joins || !kept.has_all(&extent.records) {
                    survey.to_unpack.push(extent);
                } else if let Some((object, pack)) = extent.object.zip(extent.pack) {
                    let live = survey.packs.entry(object).or_insert_with(|| LiveBlocks::new(pack));
                    live.add(extent.block, outlook);
                }
            }
        }
        Ok(survey)
    }
}

impl LiveBlocks {
    fn new(pack: PackRef) -> Self {
        let (ranges, bytes_by_class) = (Vec::with_capacity(1), Default::default());
        Self { pack, ranges, checksums: 0, bytes_by_class, alive_at: Timestamp(u64::MAX) }
    }

    fn add(&mut self, block: BlockRef, Outlook { class, alive_at }: Outlook) {
        self.checksums += u64::from(block.checksum);
        self.bytes_by_class[class.0] =
            self.bytes_by_class[class.0].saturating_add(block.stored_bytes);
        self.alive_at = self.alive_at.min(alive_at);
        let mut new = block.offset..block.offset.saturating_add(block.stored_bytes);
        let at = self.ranges.partition_point(|range| range.start < new.start);
        if self.ranges.get(at).is_some_and(|next| next.start == new.end) {
            new.end = self.ranges.remove(at).end;
        }
        match self.ranges[..at].last_mut() {
            Some(previous) if previous.end == new.start => previous.end = new.end,
            _ => self.ranges.insert(at, new),
        }
    }

    pub fn include(&self, block: BlockRef) -> bool {
        let at = self.ranges.partition_point(|range| range.end <= block.offset);
        self.ranges.get(at).is_some_and(|range| range.contains(&block.offset))
    }

    pub fn fill_the_pack(&self) -> bool {
        self.ranges.len() == 1 && self.ranges[0] == (0..self.pack.bytes)
    }

    /// From the first of them to the end of the last.
    pub fn span(&self) -> Range<u32> {
        self.ranges[0].start..self.ranges[self.ranges.len() - 1].end
    }

    /// The blocks move together, in the class that most of their bytes are of.
    pub fn outlook(&self) -> Outlook {
        let class = (0..ExpiryClass::COUNT).max_by_key(|&class| self.bytes_by_class[class]);
        Outlook { class: ExpiryClass(class.expect("there are classes")), alive_at: self.alive_at }
    }
}
