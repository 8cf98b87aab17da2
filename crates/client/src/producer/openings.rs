//! What a producer remembers of the streams that it has lately written: each name's last deletion.
//!
//! It is only a hint, which saves a look-up. A node refuses an append whose hint is out of date.

use std::collections::HashMap;
use std::mem;

use freshet_core::{LogicalTime, StreamName};
use tokio::time::Instant;

use crate::timing::OPENINGS_GENERATION;

/// The memory charged for an entry besides its name.
const ENTRY_BYTES: usize = 64;

/// Keeps the names that were used in this generation or the one before. Once it is full it takes no new
/// ones. Evicting the least recently used would miss every time when too many streams take turns.
pub struct RememberedOpenings {
    max_bytes: usize,
    recent: OpeningsGeneration,
    older: OpeningsGeneration,
    generation_began: Instant,
}

#[derive(Default)]
struct OpeningsGeneration {
    /// A [`StreamName`] may be a slice of a large buffer, and would keep all of that alive.
    last_deletions: HashMap<Box<str>, LogicalTime>,
    bytes: usize,
}

impl RememberedOpenings {
    pub fn new(max_bytes: usize, now: Instant) -> Self {
        let (recent, older) = Default::default();
        Self { max_bytes, recent, older, generation_began: now }
    }

    /// Drops the names that have not been used for a generation.
    pub fn age(&mut self, now: Instant) {
        let age = now - self.generation_began;
        if age >= OPENINGS_GENERATION {
            let recent = mem::take(&mut self.recent);
            self.older = if age < 2 * OPENINGS_GENERATION { recent } else { Default::default() };
            self.generation_began = now;
        }
    }

    pub fn recall(&mut self, name: &StreamName) -> Option<LogicalTime> {
        self.recent.last_deletions.get(name.as_str()).copied().or_else(|| {
            let last_deletion = *self.older.last_deletions.get(name.as_str())?;
            self.remember(name, last_deletion);
            Some(last_deletion)
        })
    }

    pub fn remember(&mut self, name: &StreamName, last_deletion: LogicalTime) {
        self.forget(name);
        if self.recent.bytes + self.older.bytes + bytes_of(name) <= self.max_bytes {
            self.recent.last_deletions.insert(name.as_str().into(), last_deletion);
            self.recent.bytes += bytes_of(name);
        }
    }

    pub fn forget(&mut self, name: &StreamName) {
        for generation in [&mut self.recent, &mut self.older] {
            if generation.last_deletions.remove(name.as_str()).is_some() {
                generation.bytes -= bytes_of(name);
            }
        }
    }
}

fn bytes_of(name: &StreamName) -> usize {
    name.as_str().len() + ENTRY_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_memory_keeps_the_names_in_use_and_makes_room_as_the_others_age() {
        let [used, idle, late] = ["a", "b", "c"].map(|name| StreamName::new(name).unwrap());
        let began = Instant::now();
        let mut openings = RememberedOpenings::new(2 * bytes_of(&used), began);
        for name in [&used, &idle, &late] {
            openings.remember(name, LogicalTime::default());
        }
        assert_eq!(openings.recall(&late), None);

        for generation in 1..=2 {
            openings.age(began + generation * OPENINGS_GENERATION);
            assert!(openings.recall(&used).is_some());
        }
        openings.remember(&late, LogicalTime::default());
        assert_eq!([idle, late].map(|name| openings.recall(&name).is_some()), [false, true]);
    }
}
