//! A JSON value that keeps its text, for records, whose content is the user's.
//!
//! serde_json's `RawValue` is meant for this, but refuses valid JSON in which an object begins with
//! the key [`RAW_VALUE`]. This type asks the parser and the writer for the same service, without
//! that check, which protects only a `serde_json::Value` that is made of the text.

use std::fmt;
use std::marker::PhantomData;

use encoding_rs::{Encoding, UTF_8};
use schemars::JsonSchema;
use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

use crate::error::ApiError;

/// The name of a struct for which serde_json passes on a value's text, after checking its syntax.
const RAW_VALUE: &str = "$serde_json::private::RawValue";

/// A body of JSON without the byte order mark that an editor may have saved it with. RFC 8259 lets a
/// parser ignore that, and allows no encoding but UTF-8.
pub fn unmarked(body: &[u8]) -> Result<&[u8], ApiError> {
    match Encoding::for_bom(body) {
        None => Ok(body),
        Some((encoding, mark_bytes)) if encoding == UTF_8 => Ok(&body[mark_bytes..]),
        Some((other, _)) => {
            Err(ApiError::bad_request(format!("send JSON in UTF-8, not {}", other.name())))
        }
    }
}

/// The text of one valid JSON value, as a `&str` or a `String`. Only parsing makes one.
#[derive(Clone, Copy, JsonSchema)]
#[schemars(with = "RawValue", bound = "", inline)]
pub struct JsonText<T>(T);

impl<T> JsonText<T> {
    pub fn text(self) -> T {
        self.0
    }
}

impl<T: Serialize> Serialize for JsonText<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut raw = serializer.serialize_struct(RAW_VALUE, 1)?;
        raw.serialize_field(RAW_VALUE, &self.0)?;
        raw.end()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for JsonText<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(RAW_VALUE, JsonTextVisitor(PhantomData))
    }
}

struct JsonTextVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for JsonTextVisitor<T> {
    type Value = JsonText<T>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut raw: A) -> Result<JsonText<T>, A::Error> {
        let (IgnoredAny, text) =
            raw.next_entry()?.ok_or_else(|| Error::missing_field(RAW_VALUE))?;
        Ok(JsonText(text))
    }
}
