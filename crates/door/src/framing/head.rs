//! A request's head, in a form that is the same for every version of HTTP.

use std::ops::Range;

use http::request::Parts;
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderName, HeaderValue, Method, Request, Uri, Version};

use super::Name;

/// The most headers in a request.
pub const MAX_HEADERS: usize = 128;

/// A request's method, target and headers. One value is filled anew for each request, so decoding
/// allocates nothing. Whoever needs a head for longer clones it.
///
/// The target is visible ASCII or UTF-8, names are tokens in lower case, and values have no control
/// characters but tabs.
#[derive(Clone, Debug)]
pub struct Head {
    pub(super) method: Method,
    pub(super) version: Version,
    pub(super) declared_bytes: Option<u64>,
    pub(super) is_https: bool,
    /// The path and the query.
    target: String,
    path_bytes: usize,
    /// Empty if the request has none.
    authority: String,
    /// The headers' values, and their unknown names.
    text: Vec<u8>,
    fields: Vec<HeaderSpan>,
    /// For each [`Name`], the position of its first field plus one, or 0.
    first: [u8; Name::ALL.len()],
}

#[derive(Clone, Debug)]
struct HeaderSpan {
    known: Option<Name>,
    /// An unknown name lies from here to the value's start.
    start: u32,
    value: Range<u32>,
}

/// A request breaks the rules of HTTP, or a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BadHead {
    Malformed,
    TooLarge,
}

impl Default for Head {
    fn default() -> Self {
        Self {
            method: Method::GET,
            version: Version::HTTP_11,
            declared_bytes: None,
            is_https: false,
            target: String::new(),
            path_bytes: 0,
            authority: String::new(),
            text: Vec::new(),
            fields: Vec::new(),
            first: [0; Name::ALL.len()],
        }
    }
}

impl Head {
    pub fn method(&self) -> &Method {
        &self.method
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// The path, still percent-encoded.
    pub fn path(&self) -> &str {
        &self.target[..self.path_bytes]
    }

    /// What follows the `?`, if there is one.
    pub fn query(&self) -> Option<&str> {
        self.target.get(self.path_bytes + 1..)
    }

    pub fn path_and_query(&self) -> &str {
        &self.target
    }

    /// HTTP/2's `:authority`, or the host and port of an absolute target. The `Host` header is apart.
    pub fn authority(&self) -> Option<&str> {
        (!self.authority.is_empty()).then_some(&self.authority)
    }

    /// Whether HTTP/2's `:scheme`, or that of an absolute target, is `https`.
    pub fn is_https(&self) -> bool {
        self.is_https
    }

    /// The body's length, if it is known. A body that has come whole with its head has one.
    pub fn declared_bytes(&self) -> Option<u64> {
        self.declared_bytes
    }

    /// Whether the client sends no body until it has got [credit](super::Framer::credit).
    pub fn expects_continue(&self) -> bool {
        self.version != Version::HTTP_10
            && self.get(Name::Expect).is_some_and(|it| it.eq_ignore_ascii_case(b"100-continue"))
    }

    /// The value of the first header with this name.
    #[inline]
    pub fn get(&self, name: Name) -> Option<&[u8]> {
        let position = self.first[name as usize].checked_sub(1)?;
        Some(self.value(&self.fields[usize::from(position)]))
    }

    #[inline]
    pub fn contains(&self, name: Name) -> bool {
        self.first[name as usize] != 0
    }

    /// The values of all headers with this name.
    pub fn get_all(&self, name: Name) -> impl Iterator<Item = &[u8]> {
        let first = self.first[name as usize].checked_sub(1).map_or(self.fields.len(), usize::from);
        let fields = self.fields[first..].iter().filter(move |field| field.known == Some(name));
        fields.map(|field| self.value(field))
    }

    /// Every header in the order sent: its name if that is known, its name's text, and its value.
    pub fn headers(&self) -> impl Iterator<Item = (Option<Name>, &[u8], &[u8])> {
        self.fields.iter().map(|field| {
            let unknown = &self.text[field.start as usize..field.value.start as usize];
            let name = field.known.map_or(unknown, |name| name.as_str().as_bytes());
            (field.known, name, self.value(field))
        })
    }

    /// The memory that a clone takes.
    pub fn held_bytes(&self) -> usize {
        let text = self.target.len() + self.authority.len() + self.text.len();
        size_of::<Self>() + text + size_of_val(&self.fields[..])
    }

    /// The same head for ordinary handlers. This allocates for every header. It fails if the `http`
    /// crate takes the target for no URI, which deserves a 400.
    pub fn to_parts(&self) -> Result<Parts, http::Error> {
        let mut uri = http::uri::Parts::default();
        uri.path_and_query = Some(PathAndQuery::try_from(self.path_and_query())?);
        if let Some(authority) = self.authority() {
            uri.scheme = Some(if self.is_https { Scheme::HTTPS } else { Scheme::HTTP });
            uri.authority = Some(Authority::try_from(authority)?);
        }
        let (mut parts, ()) = Request::new(()).into_parts();
        (parts.method, parts.version) = (self.method.clone(), self.version);
        parts.uri = Uri::from_parts(uri)?;
        parts.headers.reserve(self.fields.len());
        for (known, name, value) in self.headers() {
            let name = known.map_or_else(|| HeaderName::from_bytes(name), |it| Ok(it.into()))?;
            parts.headers.append(name, HeaderValue::from_bytes(value)?);
        }
        Ok(parts)
    }

    /// The reverse of [`Self::to_parts`]. Returns `None` if no connection would take the head.
    pub fn from_parts(parts: &Parts) -> Option<Self> {
        let mut head = Self { method: parts.method.clone(), ..Self::default() };
        head.version = parts.version;
        head.set_uri(&parts.uri).ok()?;
        for (name, value) in &parts.headers {
            head.push(name.as_str().as_bytes(), value.as_bytes()).ok()?;
        }
        head.declared_bytes = head.content_length().ok()?;
        Some(head)
    }

    #[inline]
    fn value(&self, field: &HeaderSpan) -> &[u8] {
        &self.text[field.value.start as usize..field.value.end as usize]
    }

    pub(super) fn clear(&mut self, version: Version) {
        (self.version, self.declared_bytes, self.is_https) = (version, None, false);
        self.target.clear();
        self.path_bytes = 0;
        self.authority.clear();
        self.text.clear();
        self.fields.clear();
        self.first.fill(0);
    }

    pub(super) fn set_method(&mut self, method: &[u8]) -> Result<(), BadHead> {
        self.method = Method::from_bytes(method).map_err(|_| BadHead::Malformed)?;
        Ok(())
    }

    /// Takes a path with its query, or `*`. A fragment is dropped.
    pub(super) fn set_target(&mut self, target: &[u8]) -> Result<(), BadHead> {
        let is_path = target.starts_with(b"/") || target == b"*";
        if !is_path || !all(target, |byte| byte > b' ' && byte != 0x7f) {
            return Err(BadHead::Malformed);
        }
        let target = &target[..memchr::memchr(b'#', target).unwrap_or(target.len())];
        self.target.clear();
        self.target.push_str(str::from_utf8(target).map_err(|_| BadHead::Malformed)?);
        self.path_bytes = memchr::memchr(b'?', target).unwrap_or(target.len());
        Ok(())
    }

    pub(super) fn set_authority(&mut self, authority: &[u8]) -> Result<(), BadHead> {
        let is_allowed = |byte: u8| byte.is_ascii_graphic() & !matches!(byte, b'/' | b'?' | b'#');
        let text = str::from_utf8(authority).ok().filter(|_| all(authority, is_allowed));
        self.authority.clear();
        self.authority.push_str(text.ok_or(BadHead::Malformed)?);
        Ok(())
    }

    pub(super) fn set_uri(&mut self, uri: &Uri) -> Result<(), BadHead> {
        self.is_https = uri.scheme() == Some(&Scheme::HTTPS);
        self.set_authority(uri.authority().map_or("", Authority::as_str).as_bytes())?;
        match uri.query() {
            Some(query) => self.set_target(format!("{}?{query}", uri.path()).as_bytes()),
            None => self.set_target(uri.path().as_bytes()),
        }
    }

    /// Adds a header whose name, in any case, and value have been checked.
    pub(super) fn push(&mut self, name: &[u8], value: &[u8]) -> Result<(), BadHead> {
        let start = self.text.len();
        self.text.extend(name.iter().map(u8::to_ascii_lowercase));
        let known = Name::find(&self.text[start..]);
        if known.is_some() {
            self.text.truncate(start);
        }
        self.push_value(known, start, value)
    }

    pub(super) fn push_unknown(&mut self, name: &[u8], value: &[u8]) -> Result<(), BadHead> {
        let start = self.text.len();
        self.text.extend_from_slice(name);
        self.push_value(None, start, value)
    }

    #[inline]
    pub(super) fn push_known(&mut self, name: Name, value: &[u8]) -> Result<(), BadHead> {
        self.push_value(Some(name), self.text.len(), value)
    }

    #[inline]
    fn push_value(
        &mut self,
        known: Option<Name>,
        start: usize,
        value: &[u8],
    ) -> Result<(), BadHead> {
        if self.fields.len() == MAX_HEADERS {
            return Err(BadHead::TooLarge);
        }
        let value_start = self.text.len() as u32;
        self.text.extend_from_slice(value);
        let value = value_start..self.text.len() as u32;
        self.fields.push(HeaderSpan { known, start: start as u32, value });
        if let Some(name) = known
            && !self.contains(name)
        {
            self.first[name as usize] = self.fields.len() as u8;
        }
        Ok(())
    }

    /// The length in `Content-Length`, which must be given at most once, and in digits alone.
    pub(super) fn content_length(&self) -> Result<Option<u64>, BadHead> {
        let mut values = self.get_all(Name::ContentLength);
        let Some(digits) = values.next() else { return Ok(None) };
        let is_number = (1..=18).contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit);
        if !is_number || values.next().is_some() {
            return Err(BadHead::Malformed);
        }
        Ok(Some(digits.iter().fold(0, |sum, digit| sum * 10 + u64::from(digit - b'0'))))
    }
}

/// Whether every byte passes. Having no early exit, this compiles to vector instructions.
#[inline]
pub(super) fn all(bytes: &[u8], passes: impl Fn(u8) -> bool) -> bool {
    bytes.iter().fold(true, |so_far, &byte| so_far & passes(byte))
}

/// Whether these bytes may be a header's value.
#[inline]
pub(super) fn is_value(bytes: &[u8]) -> bool {
    all(bytes, |byte| (byte >= b' ') & (byte != 0x7f) | (byte == b'\t'))
}

/// Whether these bytes may be a header's name, in any case.
pub(super) fn is_token(bytes: &[u8]) -> bool {
    let is_sign = |byte| matches!(byte, b'!' | b'#'..=b'\'' | b'*' | b'+' | b'-' | b'.' | b'^'..=b'`' | b'|' | b'~');
    !bytes.is_empty() && all(bytes, |byte| byte.is_ascii_alphanumeric() | is_sign(byte))
}
