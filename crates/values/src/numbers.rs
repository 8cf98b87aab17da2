//! Counters, times and IDs, each with a type of its own so that none can be mistaken for another.

use std::fmt;
use std::ops::{Add, Range, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
        pub struct $name(pub u64);

        impl Add<u64> for $name {
            type Output = Self;
            fn add(self, steps: u64) -> Self {
                Self(self.0.saturating_add(steps))
            }
        }

        /// How many steps `self` is ahead of `earlier`: none, if it is not ahead.
        impl Sub for $name {
            type Output = u64;
            fn sub(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

counter! {
    /// A record's sequence number in its stream: 0, 1, 2, ...
    Seq
}
counter! {
    /// A command's position in the command log: 1, 2, 3, ...
    LogPosition
}
counter! {
    /// A node's identity from its joining to its sealing: the position of its `Join` command. A
    /// node that restarts or rejoins gets a new epoch, so the number also serves as a fencing
    /// token.
    NodeEpoch
}
counter! {
    /// The number of a database's claim on the bucket, among all claims on that bucket: 1, 2, 3,
    /// ...
    Generation
}
counter! {
    /// A shard's ownership epoch, like a Kafka leader epoch: the position of the command that gave
    /// the shard its owner. So the epochs of different shards can be compared.
    StreamEpoch
}
counter! {
    /// The number of a batch in a node epoch's write-ahead log, and of the slot that is written for
    /// it.
    BatchNo
}

/// Milliseconds since 1970, by some node's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline))]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;
    fn add(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(wait.as_millis()).unwrap_or(u64::MAX)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;
    fn sub(self, age: Duration) -> Self {
        Self(self.0.saturating_sub(u64::try_from(age.as_millis()).unwrap_or(u64::MAX)))
    }
}

/// A logical clock for one shard: the moment just before the owner of this epoch cut this batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogicalTime {
    pub epoch: StreamEpoch,
    pub batch: BatchNo,
}

impl fmt::Display for LogicalTime {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.epoch, self.batch)
    }
}

impl LogicalTime {
    /// The inverse of `Display`.
    pub fn parse(text: &str) -> Option<Self> {
        let (epoch, batch) = text.split_once('.')?;
        Some(Self { epoch: StreamEpoch(epoch.parse().ok()?), batch: BatchNo(batch.parse().ok()?) })
    }
}

macro_rules! unique_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name {
            pub node: NodeEpoch,
            pub serial: u64,
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}.{}", self.node, self.serial)
            }
        }

        impl $name {
            /// The inverse of `Display`.
            pub fn parse(text: &str) -> Option<Self> {
                let (node, serial) = text.split_once('.')?;
                Some(Self { node: NodeEpoch(node.parse().ok()?), serial: serial.parse().ok()? })
            }
        }
    };
}

unique_id! {
    /// The identity of a stream. A name that is deleted and created again gets a new one.
    StreamId
}
unique_id! {
    /// The identity of a checkpoint, a part of a run or a stream object. No ID is used twice, so no
    /// object in the bucket is ever overwritten.
    ObjectId
}

/// An era has room for 68 billion commands.
const POSITION_BITS: u32 = 36;
/// A restore or a copy skips a random number of eras, so that two of one original differ.
const LONGEST_STEP: u64 = 4096;
/// Half of the eras whose epochs are exact in JavaScript. The steps shrink as these run out, so that the other half
/// lasts for a chain of as many copies.
const SKIPPABLE_ERAS: u64 = 1 << (52 - POSITION_BITS);
/// The eras that an upgrade from 0.1.0 begins. No chain of copies under 0.2.0 has got that far.
const UPGRADE_ERAS: Range<u64> = SKIPPABLE_ERAS + LONGEST_STEP..SKIPPABLE_ERAS + 2 * LONGEST_STEP;

/// What tells a restored or copied cluster's offsets from its original's.
///
/// Such a cluster keeps its streams' IDs, and gives the numbers from after the backup or the copy to other
/// records. So it begins a new era, and a stream's [tag](crate::StreamTag) depends on the era. The era is the high bits
/// of every log position, and so of every epoch. Hence whoever has a stream's state knows it.
/// It is 0 in a cluster that descends from no whole restore, no copy and no [upgrade](Self::of_upgrade).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Era(pub u64);

impl Era {
    /// The position at which a cluster begins that is restored or copied from one of this era.
    pub fn start_of_later(self, random: u64) -> LogPosition {
        let (next, skippable) = match self.0 + 1 {
            next if next < UPGRADE_ERAS.start => (next, SKIPPABLE_ERAS),
            next => (next.max(UPGRADE_ERAS.end), 2 * SKIPPABLE_ERAS - LONGEST_STEP),
        };
        let longest_step = (skippable.saturating_sub(self.0) / 16).clamp(1, LONGEST_STEP);
        Self(next + random % longest_step).start()
    }

    /// The era in which a cluster of 0.1.0 goes on. That release's own restore began none, so an earlier upgrade of the
    /// same streams may have been rolled back. Its offsets had no tags, so nothing of its era needs to be kept.
    pub fn of_upgrade(random: u64) -> Self {
        Self(UPGRADE_ERAS.start + random % LONGEST_STEP)
    }

    pub fn is_of_upgrade(self) -> bool {
        UPGRADE_ERAS.contains(&self.0)
    }

    /// Whether this stream, of a cluster that is in this era, was created before an [upgrade](Self::of_upgrade).
    pub fn has_upgraded(self, stream: StreamId) -> bool {
        self.0 >= UPGRADE_ERAS.start && stream.node.era() == Self(0)
    }

    pub fn start(self) -> LogPosition {
        LogPosition(self.0 << POSITION_BITS)
    }
}

impl LogPosition {
    pub fn era(self) -> Era {
        Era(self.0 >> POSITION_BITS)
    }
}

impl StreamEpoch {
    pub fn era(self) -> Era {
        LogPosition(self.0).era()
    }
}

impl NodeEpoch {
    pub fn era(self) -> Era {
        LogPosition(self.0).era()
    }
}
