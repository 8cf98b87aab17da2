//! Which records go into packs, into which, and when a pack is rewritten. No I/O.
//!
//! `journal/decisions/packs.md` has the sums behind these rules.

use std::time::Duration;

use freshet_core::Timestamp;
use freshet_core::stream::StreamHead;

use crate::lsm::{Extent, PackRef, TableSizes, WholeHead};
use crate::timing;

/// A stream with less would compress badly in a block of its own, and costs a merge little more than its head does.
const LEAST_BYTES: usize = 1 << 10;

/// The default packs nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct PackPolicy {
    /// The size of a pack whose streams do not expire soon, and so about what one deletion rewrites. A stream is
    /// *short* if it has under half as many bytes before compression.
    pub lasting_pack_bytes: usize,
    /// The time within which dead records must leave the bucket.
    pub reclaim_within: Duration,
    /// Whether dead records may stay for as long as that time allows. During a purge they may not.
    pub may_wait: bool,
}

/// How soon records will expire. Each class reaches four times as far as the last, and the last has no end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExpiryClass(pub usize);

impl ExpiryClass {
    pub const COUNT: usize = 4;
    /// Up to four thirds of `reclaim_within`. Deletions rewrite a pack of this class once before it expires.
    const SOON: Self = Self(1);
    const LASTING: Self = Self(Self::COUNT - 1);
}

/// What a pack must know of a stream's future.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Outlook {
    pub class: ExpiryClass,
    /// See [`PackRef::alive_at`].
    pub alive_at: Timestamp,
}

/// The sums of those of a stream's extents that a compaction keeps.
#[derive(Default)]
pub(crate) struct StreamShape {
    extents: usize,
    records: u64,
    bytes: usize,
    bytes_in_tables: usize,
    has_stream_object: bool,
    /// The times at which the first and the last extent end.
    times: Option<(Timestamp, Timestamp)>,
}

impl StreamShape {
    pub fn add(&mut self, extent: &Extent) {
        self.extents += 1;
        self.records = self
            .records
            .saturating_add(extent.records.end.0.saturating_sub(extent.records.start.0));
        self.bytes += extent.bytes();
        match (extent.object, extent.pack) {
            (None, _) => self.bytes_in_tables += extent.bytes(),
            (Some(_), None) => self.has_stream_object = true,
            (Some(_), Some(_)) => {}
        }
        self.times.get_or_insert((extent.latest, extent.latest)).1 = extent.latest;
    }
}

/// Applies the policy in one compaction.
#[derive(Clone, Copy)]
pub(crate) struct PackJudge {
    pub policy: PackPolicy,
    pub now: Timestamp,
    /// The time of the latest change in the inputs. A deletion that they lack came later.
    pub inputs_end: Timestamp,
}

impl PackJudge {
    /// Whether the stream's place is in packs, and not in objects of its own. Its records in other runs are taken
    /// to be as large as these. One that forks keep may have gaps, and a block of a pack has none.
    pub fn is_short(&self, head: &StreamHead, shape: &StreamShape) -> bool {
        let records = head.next.0.saturating_sub(head.fork_point().0);
        let limit = self.policy.lasting_pack_bytes as u128 / 2;
        shape.bytes as u128 * u128::from(records) < limit * u128::from(shape.records)
            && !shape.has_stream_object
            && head.costly_fork_refs().next().is_none()
    }

    /// Whether a short stream's records should leave the tables for a pack.
    ///
    /// | The stream | Is packed |
    /// |---|---|
    /// | Is so small that a block of its own would compress badly | Never |
    /// | Expires soon | By its first merge, in as many parts as there are merges while it is written |
    /// | Any other | In one piece, once it is closed or has been quiet for a while |
    ///
    /// A stream whose settings the inputs lack is taken to expire soon. Most such streams are being tailed and
    /// have a TTL, since only those have no whole head.
    pub fn should_pack(
        &self,
        head: &StreamHead,
        whole_head: Option<&WholeHead>,
        shape: &StreamShape,
    ) -> bool {
        if shape.bytes_in_tables == 0
            || shape.bytes < LEAST_BYTES.min(self.policy.lasting_pack_bytes / 256)
        {
            return false;
        }
        let is_quiet = self.now.since(head.changed) >= self.policy.reclaim_within / 6;
        head.is_fresh_start() && (head.closed || is_quiet)
            || self.class_by(StreamHead::deadline, head, whole_head) <= ExpiryClass::SOON
    }

    /// Whether a stream's packed records should return to the table, so that one GET can read all of it. That
    /// costs a GET for each part, which is not worth it for a stream that was written in one burst and expires soon.
    pub fn should_join(&self, head: &StreamHead, shape: &StreamShape) -> bool {
        let (first, last) = shape.times.unwrap_or_default();
        let is_burst = last.since(first) < timing::LONGEST_BURST;
        shape.extents > 1
            && head.is_fresh_start()
            && self.is_short(head, shape)
            && !(is_burst && self.class_by(StreamHead::deadline, head, None) <= ExpiryClass::SOON)
    }

    pub fn outlook(&self, head: &StreamHead, whole_head: Option<&WholeHead>) -> Outlook {
        let alive_at = if head.costly_fork_refs().next().is_some() {
            // A fork may have gone unannounced at any time.
            Timestamp(0)
        } else if head.is_fresh_start() {
            head.next_deadline().map_or(self.inputs_end, |deadline| deadline.min(self.inputs_end))
        } else {
            // An owner logs what has expired before it changes a stream.
            head.changed
        };
        Outlook { class: self.class_by(StreamHead::next_deadline, head, whole_head), alive_at }
    }

    fn class_by(
        &self,
        deadline_of: fn(&StreamHead) -> Option<Timestamp>,
        head: &StreamHead,
        whole_head: Option<&WholeHead>,
    ) -> ExpiryClass {
        let deadline = if head.is_fresh_start() {
            deadline_of(head)
        } else if let Some(whole) = whole_head.and_then(|whole| whole.decode(head.id).ok()) {
            deadline_of(&whole)
        } else {
            return ExpiryClass::SOON;
        };
        let left = deadline.map_or(Duration::MAX, |deadline| deadline.since(self.now));
        let reach =
            |class: usize| (self.policy.reclaim_within / 3).saturating_mul(1 << (2 * class));
        let class = (0..ExpiryClass::LASTING.0).find(|&class| left < reach(class));
        class.map_or(ExpiryClass::LASTING, ExpiryClass)
    }

    /// The size of a class's packs. Those that live longer meet more deletions, and so are smaller.
    pub fn pack_bytes(&self, class: ExpiryClass, sizes: TableSizes) -> usize {
        let bytes = match class {
            _ if class <= ExpiryClass::SOON => sizes.part_bytes(),
            ExpiryClass::LASTING => 0,
            _ => sizes.part_bytes() / 4,
        };
        bytes.max(self.policy.lasting_pack_bytes).min(sizes.part_bytes())
    }

    /// Whether a pack's dead records can wait for the next compaction, which is then due in a quarter of
    /// `reclaim_within`. So a pack is rewritten once for all the deletions of over half that time.
    pub fn can_wait(&self, pack: PackRef) -> bool {
        let patience = self.policy.reclaim_within / 12 * 7;
        self.policy.may_wait && (pack.alive_at..pack.alive_at + patience).contains(&self.now)
    }
}
