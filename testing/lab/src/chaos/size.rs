//! The two sizes at which every scenario can run.

use std::time::Duration;

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Size {
    /// Few streams and short faults, as in the tests.
    Small,
    /// Up to 500,000 streams for each node.
    Full,
}

impl Size {
    pub(super) fn pick<T>(self, small: T, full: T) -> T {
        if self == Self::Small { small } else { full }
    }

    pub(super) fn seconds(self, small: u64, full: u64) -> Duration {
        Duration::from_secs(self.pick(small, full))
    }
}
