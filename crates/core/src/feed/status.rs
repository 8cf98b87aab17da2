//! How far behind a group of workers is.

use serde::{Deserialize, Serialize};

use crate::StreamName;

/// The body of `POST /v1/feed/status`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct GroupName {
    /// The stream that holds the group's state.
    pub group: StreamName,
    /// The prefix that the group's workers follow.
    #[serde(default)]
    pub prefix: String,
}

/// The answer to `POST /v1/feed/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct GroupStatus {
    /// The group has committed every change that is older than this.
    pub lag_ms: u64,
    /// Whether the group has yet to get through the streams that existed when it began. Its lag then
    /// counts from its beginning, and older changes are waiting too.
    pub first_pass: bool,
    /// The saved position. A feed from there gives what the group has yet to commit.
    pub position: String,
    /// The workers whose leases have not run out, by name.
    pub workers: Vec<WorkerStatus>,
    /// How many changes its workers have parked. They do not count towards its lag.
    #[serde(default)]
    pub parked: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct WorkerStatus {
    pub name: String,
    /// The part of all streams that the worker holds, from 0 to 1.
    pub share: f64,
    /// The lag of that share, if the worker has one.
    pub lag_ms: Option<u64>,
}
