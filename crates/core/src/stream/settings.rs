//! A stream's settings.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, de};

use super::Retention;
use crate::Timestamp;

/// The properties of a stream that are fixed when it is created.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub content_type: ContentType,
    pub expiry: Expiry,
    pub retention: Option<Retention>,
}

/// A stream of this type that never expires, and keeps all its records.
impl From<ContentType> for Settings {
    fn from(content_type: ContentType) -> Self {
        Self { content_type, ..Self::default() }
    }
}

/// When a whole stream is deleted automatically.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    #[default]
    Never,
    /// A TTL: the stream is deleted once nobody has read or written it for this long.
    Idle {
        seconds: u64,
    },
    At(Timestamp),
}

impl Expiry {
    pub(super) fn kind(self) -> Option<ExpiryKind> {
        match self {
            Self::Never => None,
            Self::Idle { .. } => Some(ExpiryKind::Idle),
            Self::At(_) => Some(ExpiryKind::At),
        }
    }
}

/// The two kinds of [`Expiry`], which clients of the HTTP API see as two settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExpiryKind {
    Idle,
    At,
}

/// A media type with its parameters, as the stream's creator wrote it. Valid as a header's value.
#[derive(Clone, Debug, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema), schemars(inline, with = "String"))]
pub struct ContentType(Cow<'static, str>);

/// The error for a text that is not one valid media type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("send one Content-Type of the form type/subtype, in at most 256 characters of ASCII")]
pub struct BadContentType;

impl ContentType {
    pub const BINARY: Self = Self(Cow::Borrowed("application/octet-stream"));
    pub const JSON: Self = Self(Cow::Borrowed("application/json"));
    pub const TEXT: Self = Self(Cow::Borrowed("text/plain"));

    pub fn new(text: &str) -> Result<Self, BadContentType> {
        // Nearly every stream has one of these types, which need no allocation.
        if let Some(usual) = [Self::BINARY, Self::JSON, Self::TEXT].iter().find(|t| t.0 == text) {
            return Ok(usual.clone());
        }
        let this = Self(Cow::Owned(text.trim().to_owned()));
        let printable = text.bytes().all(|byte| matches!(byte, b' '..=b'~' | b'\t'));
        match this.essence().split_once('/') {
            Some(("", _) | (_, "")) | None => Err(BadContentType),
            Some(_) if text.len() > 256 || !printable || may_be_list(text) => Err(BadContentType),
            Some(_) => Ok(this),
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_json(&self) -> bool {
        *self == Self::JSON
    }

    pub fn is_text(&self) -> bool {
        self.0.get(..5).is_some_and(|kind| kind.eq_ignore_ascii_case("text/"))
    }

    /// The type and subtype without parameters, as the MIME Sniffing standard defines it.
    fn essence(&self) -> &str {
        self.0.split(';').next().unwrap_or_default().trim()
    }
}

/// Whether a browser may take the text for several types. It would then use the last, as in
/// `application/json;,text/html`. A comma is safe only between plain quotes.
fn may_be_list(text: &str) -> bool {
    let mut unquoted = text.split('"').step_by(2);
    let is_plain = !text.contains('\\') && text.matches('"').count().is_multiple_of(2);
    text.contains(',') && (!is_plain || unquoted.any(|part| part.contains(',')))
}

impl Default for ContentType {
    fn default() -> Self {
        Self::BINARY
    }
}

/// Case and parameters make no difference.
impl PartialEq for ContentType {
    fn eq(&self, other: &Self) -> bool {
        // Only the constants are borrowed, and no two of them are alike.
        let are_constants = matches!((&self.0, &other.0), (Cow::Borrowed(_), Cow::Borrowed(_)));
        self.0 == other.0 || !are_constants && self.essence().eq_ignore_ascii_case(other.essence())
    }
}

impl Eq for ContentType {}

impl fmt::Display for ContentType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl<'de> Deserialize<'de> for ContentType {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::new(<&str>::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_content_type_cannot_hide_a_second_one() {
        assert!(ContentType::new(r#"video/mp4; codecs="avc1, mp4a""#).is_ok());
        for text in ["application/json;,text/html", "a/b,text/html", r#"a/b;c="\"",text/html;d=""#]
        {
            assert_eq!(ContentType::new(text), Err(BadContentType), "{text}");
        }
    }
}
