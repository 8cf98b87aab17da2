//! A hash chain over the command log, which tells apart two logs that reached the same position by
//! different commands. That happens when a database is restored from a backup and then written to.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// How many positions' fingerprints a map keeps. Every handoff compares a fingerprint with the
/// bucket's progress markers, so a divergence is noticed long before it is this many commands old.
const REMEMBERED_POSITIONS: usize = 1024;

/// A hash of every command up to some position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub u32);

impl Fingerprint {
    /// The fingerprint of the log once `command` is appended. The hash is SHA-256 because PostgreSQL
    /// computes the same chain, and has that function built in.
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
    pub fn extend(&mut self, command: &[u8]) {
        let next = self.latest().after(command);
        self.0.truncate(REMEMBERED_POSITIONS - 1);
        self.0.push_front(next);
    }

    pub fn latest(&self) -> Fingerprint {
        self.0.front().copied().unwrap_or_default()
    }

    /// The fingerprint as it was `commands` commands ago, if that is still remembered.
    pub fn ago(&self, commands: u64) -> Option<Fingerprint> {
        self.0.get(commands as usize).copied()
    }
}
