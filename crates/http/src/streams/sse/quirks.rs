//! What two common readers need that the protocol rules out for the others.

use http::HeaderMap;
use http::header::USER_AGENT;

#[derive(Clone, Copy)]
pub struct ReaderQuirks {
    /// Python's `requests` takes text without a charset for Latin-1. But the protocol's conformance
    /// tests demand the content type without a parameter.
    pub needs_charset: bool,
    /// The protocol's Python reader, which goes by the name of `httpx`, takes the end of a response
    /// for the end of its stream. But the protocol has a response end about once a minute.
    pub never_reconnects: bool,
}

impl ReaderQuirks {
    pub fn of(headers: &HeaderMap) -> Self {
        let agent = headers.get(USER_AGENT).map_or(&[][..], |it| it.as_bytes());
        Self {
            needs_charset: agent.starts_with(b"python-requests/"),
            never_reconnects: agent.starts_with(b"python-httpx/"),
        }
    }
}
