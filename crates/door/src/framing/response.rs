//! A response's head, in a form that is the same for every version of HTTP.

use std::time::SystemTime;

use http::{HeaderMap, StatusCode};
use smallvec::SmallVec;

use super::Name;
use super::head::is_value;

/// A response's status and headers. A usual head lies on the stack.
///
/// The connection adds `Date`, and the headers that frame the body or end the connection. So a head
/// must have none of those.
#[derive(Clone, Debug)]
pub struct ResponseHead {
    pub status: StatusCode,
    fields: SmallVec<[Stored; 16]>,
    text: SmallVec<[u8; 256]>,
    /// What an ordinary handler has put in `Content-Length`. It counts only in a response to `HEAD`.
    stated_bytes: Option<u64>,
    asks_to_close: bool,
}

/// A [`ResponseField`] whose bytes are the next ones in the head's text.
#[derive(Clone, Copy, Debug)]
enum Stored {
    Constant(Name, &'static str),
    Varying(Name, u32),
    Unknown(u32, u32),
}

#[derive(Clone, Copy, Debug)]
pub(super) enum ResponseField<'a> {
    Constant(Name, &'static str),
    Varying(Name, &'a [u8]),
    Unknown(&'a [u8], &'a [u8]),
}

impl ResponseHead {
    #[inline]
    pub fn new(status: StatusCode) -> Self {
        Self {
            status,
            fields: SmallVec::new(),
            text: SmallVec::new(),
            stated_bytes: None,
            asks_to_close: false,
        }
    }

    /// Adds a header that many responses have. HTTP/2 sends it once, and then one byte for it.
    #[inline]
    pub fn constant(&mut self, name: Name, value: &'static str) -> &mut Self {
        debug_assert!(is_value(value.as_bytes()));
        self.fields.push(Stored::Constant(name, value));
        self
    }

    /// Like [`Self::constant`], but takes the place of an earlier constant with this name.
    pub fn set_constant(&mut self, name: Name, value: &'static str) -> &mut Self {
        let is_earlier =
            |field: &&mut Stored| matches!(field, Stored::Constant(own, _) if *own == name);
        match self.fields.iter_mut().find(is_earlier) {
            Some(earlier) => *earlier = Stored::Constant(name, value),
            None => self.fields.push(Stored::Constant(name, value)),
        }
        self
    }

    /// Adds a header. Panics if `value` has control characters.
    #[inline]
    pub fn text(&mut self, name: Name, value: impl AsRef<[u8]>) -> &mut Self {
        let value = value.as_ref();
        assert!(is_value(value), "the value of {name} is printable");
        self.text.extend_from_slice(value);
        self.fields.push(Stored::Varying(name, value.len() as u32));
        self
    }

    #[inline]
    pub fn number(&mut self, name: Name, number: u64) -> &mut Self {
        self.text(name, itoa::Buffer::new().format(number))
    }

    /// Adds the headers of an ordinary handler's response, but for those that the connection adds.
    pub fn extend(&mut self, headers: &HeaderMap) -> &mut Self {
        for (name, value) in headers {
            let (name, value) = (name.as_str().as_bytes(), value.as_bytes());
            match Name::find(name) {
                Some(Name::ContentLength) => {
                    self.stated_bytes = str::from_utf8(value).ok().and_then(|it| it.parse().ok());
                }
                Some(Name::Connection) => {
                    self.asks_to_close |= value.eq_ignore_ascii_case(b"close")
                }
                Some(Name::Date | Name::KeepAlive | Name::TransferEncoding) => {}
                Some(name) => _ = self.text(name, value),
                None => {
                    self.text.extend_from_slice(name);
                    self.text.extend_from_slice(value);
                    self.fields.push(Stored::Unknown(name.len() as u32, value.len() as u32));
                }
            }
        }
        self
    }

    /// The value of the first header with this name.
    pub fn get(&self, wanted: Name) -> Option<&[u8]> {
        self.fields().find_map(|field| match field {
            ResponseField::Constant(name, value) => (name == wanted).then_some(value.as_bytes()),
            ResponseField::Varying(name, value) => (name == wanted).then_some(value),
            ResponseField::Unknown(..) => None,
        })
    }

    /// Every header's name and value.
    pub fn headers(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.fields().map(ResponseField::as_bytes)
    }

    /// Makes this the last response of an HTTP/1.1 connection.
    pub fn close_connection(&mut self) -> &mut Self {
        self.asks_to_close = true;
        self
    }

    pub(super) fn asks_to_close(&self) -> bool {
        self.asks_to_close
    }

    /// The value for `Content-Length`, and whether a body follows.
    pub(super) fn framing(
        &self,
        body_bytes: Option<u64>,
        is_for_head: bool,
    ) -> (Option<u64>, bool) {
        match self.status {
            StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED => (None, false),
            // An empty body here says nothing of what a `GET` would have got.
            _ if is_for_head => (self.stated_bytes.or(body_bytes.filter(|&it| it > 0)), false),
            _ => (body_bytes, body_bytes != Some(0)),
        }
    }

    #[inline]
    pub(super) fn fields(&self) -> impl Iterator<Item = ResponseField<'_>> {
        let mut text = &self.text[..];
        let mut next = move |bytes: u32| text.split_off(..bytes as usize).unwrap_or_default();
        self.fields.iter().map(move |field| match *field {
            Stored::Constant(name, value) => ResponseField::Constant(name, value),
            Stored::Varying(name, value) => ResponseField::Varying(name, next(value)),
            Stored::Unknown(name, value) => ResponseField::Unknown(next(name), next(value)),
        })
    }
}

impl<'a> ResponseField<'a> {
    #[inline]
    pub fn as_bytes(self) -> (&'a [u8], &'a [u8]) {
        match self {
            Self::Constant(name, value) => (name.as_str().as_bytes(), value.as_bytes()),
            Self::Varying(name, value) => (name.as_str().as_bytes(), value),
            Self::Unknown(name, value) => (name, value),
        }
    }
}

/// The value of the `Date` header. Making it is slow, so make it once a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Date(pub(super) [u8; 29]);

impl From<SystemTime> for Date {
    fn from(time: SystemTime) -> Self {
        let text = httpdate::fmt_http_date(time.max(SystemTime::UNIX_EPOCH));
        Self(text.as_bytes().try_into().expect("such a date has a fixed length"))
    }
}
