//! How far the reader of a feed has got.
//!
//! A position is a claim that certain changes have been delivered. A weaker claim is always safe, since
//! it only makes the feed repeat changes. That is how the positions of a thousand shards become one.

use serde::{Deserialize, Serialize};

use crate::codec::Versioned;
use crate::timing::FEED_JOIN_WITHIN;
use crate::{HashRange, Seq, StreamEpoch, StreamId, StreamName, Timestamp};

/// The most segments in the position of one feed. A feed catches up at all owners at once, so it may need
/// one for each shard. This is enough for a hundred writers.
const MAX_SEGMENTS: usize = 2048;
/// The size of scans' keys at which the position of one feed is full too.
const MAX_KEY_BYTES: usize = 64 << 10;
/// The most segments in the position of a group. Each
/// commit works on them, so their number must not be the choice of whoever forges a group's record.
const MAX_GROUP_SEGMENTS: usize = 4 * MAX_SEGMENTS;
/// The longest key at which a scan goes on. A row's key is a name, and at most two IDs after it.
const MAX_SCAN_KEY_BYTES: usize = 2 * StreamName::MAX_BYTES;

/// Stands for the changes that were made in a stream epoch up to `epoch`, with a time before `time`.
///
/// An owner can promise to make no more of those, without a write and whatever its clock does: it keeps
/// its own times above a floor, and its successor will have a later epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub epoch: StreamEpoch,
    pub time: Timestamp,
}

impl Watermark {
    pub fn covers(self, epoch: StreamEpoch, time: Timestamp) -> bool {
        epoch <= self.epoch && time < self.time
    }

    /// What is known once the owner in `epoch` has delivered all up to `promised` as well.
    pub fn advance(self, epoch: StreamEpoch, promised: Self) -> Self {
        if self.epoch < epoch {
            return promised;
        }
        Self { epoch: self.epoch.max(promised.epoch), time: self.time.max(promised.time) }
    }

    /// The watermark that claims only what both of these do.
    fn meet(self, other: Self) -> Self {
        Self { epoch: self.epoch.min(other.epoch), time: self.time.min(other.time) }
    }
}

/// What has been delivered of the streams in some range of hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedProgress {
    pub since: Watermark,
    pub scan: Option<Box<CatchUpScan>>,
    /// While `since` claims nothing, the oldest state of any stream that the reader has had even so.
    seen: Option<Watermark>,
}

impl FeedProgress {
    pub fn at(since: Watermark) -> Self {
        Self { since, scan: None, seen: None }
    }

    /// The watermark after which the reader needs to learn of deletions. `None` if it knows no stream.
    pub fn needs_deletions_since(&self) -> Option<Watermark> {
        if self.since != Watermark::default() {
            return Some(self.since);
        }
        self.scan.iter().map(|scan| scan.until).chain(self.seen).reduce(Watermark::meet)
    }

    /// Every watermark in it.
    pub fn watermarks_mut(&mut self) -> impl Iterator<Item = &mut Watermark> {
        let until = self.scan.iter_mut().map(|scan| &mut scan.until);
        until.chain(&mut self.seen).chain([&mut self.since])
    }

    /// The progress of a reader that has had, of the page which leads from this to `after`, only the
    /// streams whose names sort before `name`. That is a scan, even if the page has come from the WAL.
    pub fn partway(&self, after: &Self, name: &StreamName) -> Self {
        let has_passed = |scan: &CatchUpScan| scan.next.key.as_str() >= name.as_str();
        let next = ScanPoint { key: name.as_str().to_owned(), record: None };
        let (base, scan) = match after.scan.as_deref() {
            _ if self.scan.as_deref().is_some_and(has_passed) => return self.clone(),
            Some(scan) if has_passed(scan) => (after, CatchUpScan { next, ..*scan }),
            Some(_) => return after.clone(),
            None => (self, CatchUpScan { until: after.since, stops_at_until: false, next }),
        };
        Self { scan: Some(Box::new(scan)), ..*base }
    }

    fn meet(&self, other: &Self) -> Self {
        let since = self.since.meet(other.since);
        let seen = [self, other].into_iter().filter_map(Self::needs_deletions_since);
        let seen = seen.reduce(Watermark::meet).filter(|_| since == Watermark::default());
        Self { since, scan: None, seen }
    }
}

/// An unfinished pass through a shard's runs, in the order of names. The streams before `next` have
/// been delivered up to `until`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchUpScan {
    pub until: Watermark,
    /// Whether the runs had no change as late as `until` when the scan began. It then leaves the later
    /// records to the next scan. They may have had one if an earlier owner's clock was ahead.
    pub stops_at_until: bool,
    pub next: ScanPoint,
}

/// Where a scan goes on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPoint {
    /// No name that is left sorts before this.
    pub key: String,
    /// The next record of the stream whose name is `key`, if some of its records have been delivered.
    pub record: Option<(StreamId, Seq)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    pub hashes: HashRange,
    pub progress: FeedProgress,
}

impl Segment {
    fn key_bytes(&self) -> usize {
        self.progress.scan.as_ref().map_or(0, |scan| scan.next.key.len())
    }
}

/// The progress in one range of hashes: all of them, unless it is a worker's share. It has at least one
/// segment, and each begins where the one before ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPosition(Vec<Segment>);

impl Versioned for FeedPosition {
    const VERSION: u8 = 1;
}

impl FeedPosition {
    /// The position at which nothing has been delivered.
    pub fn start() -> Self {
        Self(vec![Segment { hashes: HashRange::ALL, progress: FeedProgress::default() }])
    }

    /// A short position that claims no more than `segments` do, which must have no holes. It is exact
    /// for the lowest hashes, which a feed catches up first, so a feed that keeps failing still gets on.
    pub fn summarize(mut segments: Vec<Segment>) -> Self {
        segments.sort_by_key(|segment| segment.hashes.start);
        let mut kept = Vec::<Segment>::new();
        let mut key_bytes = 0;
        for segment in segments {
            let is_full = kept.len() == MAX_SEGMENTS || key_bytes >= MAX_KEY_BYTES;
            match kept.last_mut() {
                Some(last) if last.progress == segment.progress => {
                    last.hashes.last = segment.hashes.last;
                }
                Some(last) if is_full || are_close(&last.progress, &segment.progress) => {
                    last.progress = last.progress.meet(&segment.progress);
                    last.hashes.last = segment.hashes.last;
                }
                _ => {
                    key_bytes += segment.key_bytes();
                    kept.push(segment);
                }
            }
        }
        Self(kept)
    }

    /// Whether its reader knows no stream in some of the hashes, and so needs no deletion there.
    pub fn is_partly_blank(&self) -> bool {
        self.0.iter().any(|segment| segment.progress.needs_deletions_since().is_none())
    }

    /// Notes that where it is blank, its reader may yet come to know streams as they were at `now` or
    /// later, without ever saving a position that shows it.
    pub fn assume_seen_from(&mut self, now: &Self) {
        let seen = now.0.iter().map(|segment| segment.progress.since).reduce(Watermark::meet);
        for Segment { progress, .. } in &mut self.0 {
            if progress.needs_deletions_since().is_none() {
                progress.seen = seen;
            }
        }
    }

    /// Whether its reader has yet to get through the streams that existed when it began.
    pub(super) fn is_in_first_pass(&self) -> bool {
        self.0.iter().any(|segment| segment.progress.since == Watermark::default())
    }

    /// The time before which every change has been delivered, or at which the first pass began.
    pub(super) fn reached(&self) -> Option<Timestamp> {
        self.0.iter().filter_map(|it| Some(it.progress.needs_deletions_since()?.time)).min()
    }

    pub fn segments(&self) -> &[Segment] {
        &self.0
    }

    pub fn hashes(&self) -> HashRange {
        HashRange { start: self.0[0].hashes.start, last: self.0[self.0.len() - 1].hashes.last }
    }

    /// The position of those of its hashes that are in `hashes`, of which there must be some.
    pub(super) fn part(&self, hashes: HashRange) -> Self {
        let part =
            |it: &Segment| Some(Segment { hashes: it.hashes.overlap(hashes)?, ..it.clone() });
        Self(self.0.iter().filter_map(part).collect())
    }

    /// Replaces the progress of the hashes that `newer` has.
    pub(super) fn update(&mut self, newer: &Self) {
        let hashes = newer.hashes();
        let first = self.0.partition_point(|it| it.hashes.last < hashes.start);
        let end = self.0.partition_point(|it| it.hashes.start <= hashes.last);
        let replaced = Self(self.0[first..end].to_vec());
        let [before, after] = hashes.complement();
        let part = |hashes: Option<HashRange>| hashes.map_or(Vec::new(), |it| replaced.part(it).0);
        self.0.splice(first..end, [part(before), newer.0.clone(), part(after)].concat());
        if self.0.len() > MAX_GROUP_SEGMENTS {
            *self = Self::summarize(std::mem::take(&mut self.0));
        }
    }

    /// The position, or a summary of it if it has too many segments to be given to a client.
    pub(super) fn shortened(self) -> Self {
        if self.is_short() { self } else { Self::summarize(self.0) }
    }

    /// Whether a node could have given this to a client. Each poll copies the position's parts, so its
    /// size must not be the client's choice.
    pub(super) fn is_valid_from_client(&self) -> bool {
        self.is_short() && self.is_valid()
    }

    fn is_short(&self) -> bool {
        let key_bytes: usize = self.0.iter().map(Segment::key_bytes).sum();
        self.0.len() <= MAX_SEGMENTS && key_bytes <= MAX_KEY_BYTES + MAX_SCAN_KEY_BYTES
    }

    pub(super) fn is_valid(&self) -> bool {
        let mut scans = self.0.iter().filter_map(|segment| segment.progress.scan.as_ref());
        let follows =
            |a: &Segment, b: &Segment| a.hashes.last.0.checked_add(1) == Some(b.hashes.start.0);
        (1..=MAX_GROUP_SEGMENTS).contains(&self.0.len())
            && self.0.is_sorted_by(follows)
            && self.0.iter().all(|segment| segment.hashes.start <= segment.hashes.last)
            && scans.all(|scan| scan.next.key.len() <= MAX_SCAN_KEY_BYTES)
    }
}

/// Whether joining these would make a feed repeat only a little.
fn are_close(a: &FeedProgress, b: &FeedProgress) -> bool {
    let apart = a.since.time.since(b.since.time).max(b.since.time.since(a.since.time));
    a.scan.is_none()
        && b.scan.is_none()
        && a.since.epoch == b.since.epoch
        && apart <= FEED_JOIN_WITHIN
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::feed::FeedSigner;
    use crate::{ClusterLife, HashSeed};

    const SIGNER: FeedSigner = FeedSigner { seed: HashSeed(7), life: None, prefix: "orders/" };

    fn segments(watermarks: &[(u64, u64)]) -> Vec<Segment> {
        let segment = |(index, &(epoch, time))| {
            let since = Watermark { epoch: StreamEpoch(epoch), time: Timestamp(time) };
            let hashes = HashRange::nth_of(index, watermarks.len());
            Segment { hashes, progress: FeedProgress::at(since) }
        };
        watermarks.iter().enumerate().map(segment).collect()
    }

    #[test]
    fn the_position_of_ten_thousand_live_shards_has_about_forty_characters() {
        let watermarks = (0..10_000).map(|shard| (90_000, 1_799_059_200_000 + shard * 7 % 600));
        let position = FeedPosition::summarize(segments(&Vec::from_iter(watermarks)));
        assert_eq!(SIGNER.write_position(&position).len(), 43);
    }

    #[test]
    fn a_position_is_read_only_for_its_own_cluster_and_prefix() {
        let text = SIGNER.write_position(&FeedPosition::start());
        assert_eq!(SIGNER.read_position(&text).unwrap().position, FeedPosition::start());
        assert_eq!(FeedSigner { prefix: "orders", ..SIGNER }.read_position(&text), None);
        assert_eq!(FeedSigner { seed: HashSeed(8), ..SIGNER }.read_position(&text), None);
    }

    #[test]
    fn a_position_is_read_only_in_its_own_life_and_the_seed_does_not_sign_one() {
        let in_life = |number| FeedSigner { life: Some(ClusterLife::new(|| number)), ..SIGNER };
        let start = FeedPosition::start();
        let text = in_life(1).write_position(&start);
        assert_eq!(in_life(1).read_position(&text).unwrap().position, start);
        assert_eq!(in_life(2).read_position(&text), None);
        assert_eq!(in_life(1).read_position(&SIGNER.write_position(&start)), None);
    }

    #[test]
    fn a_position_that_is_larger_than_any_node_makes_is_refused_whatever_its_signature() {
        let is_read =
            |parts| SIGNER.read_position(&SIGNER.write_position(&FeedPosition(parts))).is_some();
        let with_key = |bytes| {
            let next = ScanPoint { key: "k".repeat(bytes), record: None };
            let scan = CatchUpScan { until: Watermark::default(), stops_at_until: true, next };
            let mut parts = segments(&[(0, 0)]);
            parts[0].progress.scan = Some(scan.into());
            parts
        };
        assert!(is_read(with_key(StreamName::MAX_BYTES)) && !is_read(with_key(700_000)));
        assert!(is_read(segments(&[(0, 0); MAX_SEGMENTS])));
        assert!(!is_read(segments(&[(0, 0); MAX_SEGMENTS + 1])));
        let mut long_keys = segments(&[(0, 0); 200]);
        for (index, segment) in long_keys.iter_mut().enumerate() {
            segment.progress = with_key(StreamName::MAX_BYTES - index % 2).remove(0).progress;
        }
        assert!(!is_read(long_keys.clone()) && is_read(FeedPosition::summarize(long_keys).0));
    }

    #[test]
    fn a_groups_position_is_bounded_whatever_its_records_hold() {
        let of_length = |length| FeedPosition(segments(&vec![(0, 0); length]));
        assert!(!of_length(MAX_GROUP_SEGMENTS + 1).is_valid());
        let mut position = of_length(MAX_GROUP_SEGMENTS);
        assert!(position.is_valid());
        let [half, _] = position.0[0].hashes.halves().unwrap();
        position.update(&FeedPosition::start().part(half));
        assert!(position.is_valid() && position.hashes() == HashRange::ALL);
    }

    proptest! {
        #[test]
        fn a_summary_is_short_and_claims_no_more_than_its_parts(
            watermarks in vec((0u64..3, 0u64..10_000), 1..2 * MAX_SEGMENTS),
        ) {
            let parts = segments(&watermarks);
            let summary = FeedPosition::summarize(parts.clone());
            prop_assert!(summary.is_valid() && summary.0.len() <= MAX_SEGMENTS);
            for Segment { hashes, progress } in parts {
                let index = summary.0.partition_point(|it| it.hashes.last < hashes.start);
                let claimed = summary.0[index].progress.since;
                prop_assert_eq!(claimed.meet(progress.since), claimed);
            }
        }
    }
}
