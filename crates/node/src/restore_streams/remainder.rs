//! What a run has left to do, so that the next brings back nothing that was restored and then deleted.

use std::collections::BTreeSet;

use freshet_core::StreamName;
use serde::{Deserialize, Serialize};

use super::copy::StreamOutcome;

/// The most streams that a remainder names. It is saved in one record of the restore's note.
const MOST_STREAMS: usize = 1000;

/// The cluster's own streams are restored only by name. Otherwise restoring all streams would undo
/// the revocations and the usage since the backup.
pub(super) fn is_wanted(name: &StreamName, prefix: &str) -> bool {
    let is_system = |text: &str| text.starts_with(StreamName::SYSTEM_PREFIX);
    !is_system(name.as_str()) || is_system(prefix)
}

/// The streams that a run has failed for or skipped. It has restored the others that it selected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreRemainder {
    prefix: String,
    new_prefix: String,
    /// By their names in the backup. `None` if they are too many.
    left: Option<BTreeSet<StreamName>>,
}

impl RestoreRemainder {
    /// It holds only once the run has [added](Self::add) the outcomes of all of its streams.
    pub fn new(prefix: &str, new_prefix: &str) -> Self {
        Self { prefix: prefix.into(), new_prefix: new_prefix.into(), left: Some(BTreeSet::new()) }
    }

    pub fn add(&mut self, saved: &StreamName, outcome: &StreamOutcome) {
        let is_done = matches!(
            outcome,
            StreamOutcome::Restored | StreamOutcome::RestoredBefore | StreamOutcome::Expired
        );
        if let Some(left) = self.left.as_mut().filter(|_| !is_done) {
            left.insert(saved.clone());
        }
        self.left.take_if(|left| left.len() > MOST_STREAMS);
    }

    /// Whether this is from a run of the same streams as `earlier`, which it then makes needless.
    pub fn supersedes(&self, earlier: &Self) -> bool {
        self.prefix == earlier.prefix && self.new_prefix == earlier.new_prefix
    }

    /// Whether the run has restored the stream that is `saved` under `new_name`.
    pub(super) fn has_restored(&self, saved: &StreamName, new_name: &StreamName) -> bool {
        let rest = saved.as_str().strip_prefix(&self.prefix);
        rest.is_some()
            && rest == new_name.as_str().strip_prefix(&self.new_prefix)
            && is_wanted(saved, &self.prefix)
            && self.left.as_ref().is_some_and(|left| !left.contains(saved))
    }
}
