//! Tells two command logs apart that have reached the same position by different commands, as
//! happens when a database goes back to a backup and is then written to.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{ClusterMap, Command};
use crate::LogPosition;
use crate::codec::Versioned;

/// Marks are checked at every handoff, so a divergence is noticed long before it is this old.
const REMEMBERED: usize = 1024;

/// A hash of every command up to some position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub u32);

impl Fingerprint {
    /// The database keeps one too, and SHA-256 is a hash that it has.
    pub fn after(self, command: &[u8]) -> Self {
        let hash =
            Sha256::new().chain_update(self.0.to_be_bytes()).chain_update(command).finalize();
        Self(u32::from_be_bytes([hash[0], hash[1], hash[2], hash[3]]))
    }
}

/// The fingerprints of the latest positions, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fingerprints(VecDeque<Fingerprint>);

impl Fingerprints {
    pub fn extend(&mut self, command: &Command) {
        let next = self.latest().after(&command.to_bytes());
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front(next);
    }

    fn latest(&self) -> Fingerprint {
        self.0.front().copied().unwrap_or_default()
    }
}

impl ClusterMap {
    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprints.latest()
    }

    /// `None` if this map has yet to get there, or no longer remembers.
    pub fn fingerprint_at(&self, position: LogPosition) -> Option<Fingerprint> {
        let age = self.position.0.checked_sub(position.0)?;
        self.fingerprints.0.get(age as usize).copied()
    }

    /// Whether this map came through `position` by other commands than those of `fingerprint`.
    pub fn has_diverged_from(&self, position: LogPosition, fingerprint: Fingerprint) -> bool {
        self.fingerprint_at(position).is_some_and(|own| own != fingerprint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeEpoch;

    fn after(sealed: &[u64]) -> ClusterMap {
        let mut map = ClusterMap::default();
        sealed.iter().for_each(|&node| map.apply(Command::Seal(NodeEpoch(node))));
        map
    }

    #[test]
    fn a_log_that_grew_back_by_other_commands_has_diverged() {
        let lost = after(&[1, 2, 3]);
        assert!(!after(&[1, 2, 3, 4]).has_diverged_from(lost.position, lost.fingerprint()));
        assert!(after(&[1, 9, 3, 4]).has_diverged_from(lost.position, lost.fingerprint()));
    }
}
