//! Which live streams were there when a restore began, so that its later runs replace no others.

use std::collections::BTreeMap;

use freshet_core::{NodeEpoch, StreamId, StreamName};
use serde::{Deserialize, Serialize};

/// The streams that had the names under a prefix before a restore wrote to any of them.
///
/// It is a version vector. Each node numbers the streams that are created through it in order, so
/// the highest number of each node stands for any number of streams, and no clock is needed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSurvey {
    pub prefix: String,
    highest_serials: BTreeMap<NodeEpoch, u64>,
}

impl StreamSurvey {
    pub(super) fn new(prefix: String) -> Self {
        Self { prefix, highest_serials: BTreeMap::new() }
    }

    pub(super) fn add(&mut self, id: StreamId) {
        let highest = self.highest_serials.entry(id.node).or_default();
        *highest = id.serial.max(*highest);
    }

    pub(super) fn covers(&self, name: &StreamName) -> bool {
        name.as_str().starts_with(&self.prefix)
    }

    /// Whether the stream with this ID and a covered name was created after the survey.
    pub(super) fn precedes(&self, id: StreamId) -> bool {
        self.highest_serials.get(&id.node).is_none_or(|&highest| highest < id.serial)
    }
}
