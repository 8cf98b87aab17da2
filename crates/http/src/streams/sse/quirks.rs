//! Where one response cannot suit every reader.

use http::HeaderMap;
use http::header::USER_AGENT;

#[derive(Clone, Copy)]
pub struct ReaderQuirks {
    /// HTTP libraries such as Python's `requests` take text without a charset for Latin-1. A reader that follows
    /// the Fetch standard needs none, and the protocol's conformance tests, which are such readers, refuse one.
    pub needs_charset: bool,
    /// The protocol's Python reader, which goes by the name of `httpx`, takes the end of a response
    /// for the end of its stream. But the protocol has a response end about once a minute.
    pub never_reconnects: bool,
}

impl ReaderQuirks {
    pub fn of(headers: &HeaderMap) -> Self {
        let agent = headers.get(USER_AGENT).map_or(&[][..], |it| it.as_bytes());
        Self {
            needs_charset: !headers.contains_key("sec-fetch-mode"),
            never_reconnects: agent.starts_with(b"python-httpx/"),
        }
    }
}
