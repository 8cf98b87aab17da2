//! Makes a request's head of decoded fields, by the rules of RFC 9113, sections 8.2 and 8.3.

use http::Version;

use crate::framing::head::BadHead;
use crate::framing::hpack::{DecodedField, Kind};
use crate::framing::{Head, Name};

/// The most that a request's fields may add up to, counted as HPACK does.
pub const MAX_HEAD_BYTES: usize = 16 << 10;

const METHOD: u8 = 1;
const SCHEME: u8 = 2;
const PATH: u8 = 4;
const AUTHORITY: u8 = 8;
const ORDINARY: u8 = 16;

pub struct HeadBuilder<'a> {
    head: &'a mut Head,
    size: usize,
    /// The kinds of field that have come.
    seen: u8,
    /// The fields after a fault are still decoded, for the sake of HPACK's table.
    outcome: Result<(), BadHead>,
}

impl<'a> HeadBuilder<'a> {
    pub fn new(head: &'a mut Head) -> Self {
        head.clear(Version::HTTP_2);
        Self { head, size: 0, seen: 0, outcome: Ok(()) }
    }

    #[inline]
    pub fn add(&mut self, field: DecodedField) {
        if self.outcome.is_ok() {
            self.outcome = self.try_add(field);
        }
    }

    #[inline]
    fn try_add(&mut self, field: DecodedField) -> Result<(), BadHead> {
        self.size += field.size();
        if self.size > MAX_HEAD_BYTES {
            return Err(BadHead::TooLarge);
        }
        let DecodedField { kind, name, value, is_value_valid } = field;
        let head = &mut *self.head;
        let (bit, outcome) = match kind {
            _ if !is_value_valid => return Err(BadHead::Malformed),
            Kind::Forbidden => return Err(BadHead::Malformed),
            Kind::Scheme | Kind::Authority if value.is_empty() => return Err(BadHead::Malformed),
            Kind::Known(Name::Te) if !value.eq_ignore_ascii_case(b"trailers") => {
                return Err(BadHead::Malformed);
            }
            Kind::Known(name) => (ORDINARY, head.push_known(name, value)),
            Kind::Unknown => (ORDINARY, head.push_unknown(name, value)),
            Kind::Method => (METHOD, head.set_method(value)),
            Kind::Path => (PATH, head.set_target(value)),
            Kind::Authority => (AUTHORITY, head.set_authority(value)),
            Kind::Scheme => {
                head.is_https = value == b"https";
                (SCHEME, Ok(()))
            }
        };
        // Each pseudo-header comes once, before all ordinary headers.
        let is_in_place = bit == ORDINARY || self.seen & (bit | ORDINARY) == 0;
        self.seen |= bit;
        if is_in_place { outcome } else { Err(BadHead::Malformed) }
    }

    pub fn finish(self) -> Result<(), BadHead> {
        self.outcome?;
        let needed = METHOD | SCHEME | PATH;
        if self.seen & needed != needed || !names_one_host(self.head) {
            return Err(BadHead::Malformed);
        }
        self.head.declared_bytes = self.head.content_length()?;
        Ok(())
    }

    pub fn are_trailers(&self) -> bool {
        self.outcome.is_ok() && self.seen & !ORDINARY == 0
    }
}

/// Whether any `Host` header agrees with `:authority`.
fn names_one_host(head: &Head) -> bool {
    let Some(authority) = head.authority() else { return true };
    let usual_port: &[u8] = if head.is_https { b":443" } else { b":80" };
    let authority = authority.as_bytes();
    let authority = authority.strip_suffix(usual_port).unwrap_or(authority);
    let mut hosts = head.get_all(Name::Host);
    hosts.all(|host| host.strip_suffix(usual_port).unwrap_or(host).eq_ignore_ascii_case(authority))
}
