//! Where one response cannot suit every reader.

use freshet_door::framing::{Head, Name};

#[derive(Clone, Copy)]
pub struct ReaderQuirks {
    /// HTTP libraries such as Python's `requests` take text without a charset for Latin-1. A reader that follows
    /// the Fetch standard needs none, and the protocol's conformance tests, which are such readers, refuse one.
    pub needs_charset: bool,
}

impl ReaderQuirks {
    pub fn of(head: &Head) -> Self {
        Self { needs_charset: !head.contains(Name::SecFetchMode) }
    }
}
