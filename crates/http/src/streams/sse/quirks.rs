//! Where one response cannot suit every reader.

use http::HeaderMap;

#[derive(Clone, Copy)]
pub struct ReaderQuirks {
    /// HTTP libraries such as Python's `requests` take text without a charset for Latin-1. A reader that follows
    /// the Fetch standard needs none, and the protocol's conformance tests, which are such readers, refuse one.
    pub needs_charset: bool,
}

impl ReaderQuirks {
    pub fn of(headers: &HeaderMap) -> Self {
        Self { needs_charset: !headers.contains_key("sec-fetch-mode") }
    }
}
