//! Numbers that have a meaning, each with a type of its own.

use std::fmt;
use std::ops::{Add, Sub};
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
    /// A record's place in its stream: 0, 1, 2, ...
    Seq
}
counter! {
    /// A command's place in the command log: 1, 2, 3, ...
    LogPosition
}
counter! {
    /// One life of one node. It is the position of the command with which the node joined.
    NodeEpoch
}
counter! {
    /// A claim's place in the bucket's chain of claims: 1, 2, 3, ...
    Generation
}
counter! {
    /// How many owners a shard has had.
    StreamEpoch
}
counter! {
    /// A batch's place in its node epoch's write-ahead log, and the slot that is written for it.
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

/// A point in a shard's history, told without a clock: just before this owner cut this batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogicalTime {
    pub epoch: StreamEpoch,
    pub batch: BatchNo,
}

macro_rules! minted {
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

minted! {
    /// One creation of a name. No two streams share one, whatever their names.
    StreamId
}
minted! {
    /// A checkpoint, a part of a run or a stream object. No key in the bucket is ever used twice.
    ObjectId
}
