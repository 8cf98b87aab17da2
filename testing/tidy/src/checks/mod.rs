//! The checks, one to a file.

mod documents;
mod durations;
mod import_cycles;
mod known_issues;
mod mutations;
mod retired_words;
mod types;

pub use documents::{broken_links, missing_paths, unindexed_journal_entries};
pub use durations::stray_durations;
pub use import_cycles::import_cycles;
pub use known_issues::stale_known_issues;
pub use mutations::stale_mutations;
pub use retired_words::retired_words;
pub use types::{duplicate_type_names, stray_methods};

use crate::repository::Repository;
use crate::violation::Violation;

/// A check fails with an error only if it cannot parse the repository.
pub type Check = fn(&Repository) -> anyhow::Result<Vec<Violation>>;

pub const ALL: &[Check] = &[
    import_cycles,
    stray_methods,
    duplicate_type_names,
    retired_words,
    stray_durations,
    unindexed_journal_entries,
    broken_links,
    missing_paths,
    stale_mutations,
    stale_known_issues,
];
