//! A stream's metadata: a small JSON object, into which clients merge keys.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::value::RawValue;

/// A JSON object without spaces, with its keys in order. Each value keeps its client's text, so no number is rounded.
/// As a patch, it sets its keys, and removes those whose value is `null`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Meta(Arc<str>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadMeta {
    #[error("make the metadata one JSON object")]
    NotAnObject,
    #[error("keep the metadata within {} bytes", Meta::MAX_BYTES)]
    TooLarge,
}

type JsonMembers<'a> = BTreeMap<String, &'a RawValue>;

impl Meta {
    /// The most bytes of UTF-8 in a stream's metadata, and in one patch, without spaces between the tokens.
    pub const MAX_BYTES: usize = 1024;

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.as_str() == "{}"
    }

    /// This object with the `patch` applied.
    pub fn merge(&self, patch: &Self) -> Result<Self, BadMeta> {
        let mut members = self.members();
        members.extend(patch.members());
        members.retain(|_, value| value.get() != "null");
        Self::of(&members)
    }

    /// The same object in printable ASCII, as a header must be.
    pub fn to_ascii(&self) -> String {
        let mut text = String::with_capacity(self.0.len());
        for unit in self.0.encode_utf16() {
            match u8::try_from(unit) {
                Ok(byte @ b' '..=b'~') => text.push(byte.into()),
                _ => write!(text, "\\u{unit:04x}").expect("a string takes any text"),
            }
        }
        text
    }

    fn members(&self) -> JsonMembers<'_> {
        serde_json::from_str(&self.0).expect("it was made from members")
    }

    fn of(members: &JsonMembers) -> Result<Self, BadMeta> {
        let mut text = serde_json::to_string(members).expect("the keys are strings");
        let (mut is_quoted, mut is_escaped) = (false, false);
        text.retain(|character| {
            is_quoted ^= character == '"' && !is_escaped;
            is_escaped = character == '\\' && !is_escaped;
            is_quoted || !character.is_ascii_whitespace()
        });
        if text.len() <= Self::MAX_BYTES { Ok(Self(text.into())) } else { Err(BadMeta::TooLarge) }
    }
}

impl Default for Meta {
    fn default() -> Self {
        Self("{}".into())
    }
}

impl FromStr for Meta {
    type Err = BadMeta;

    fn from_str(text: &str) -> Result<Self, BadMeta> {
        // A text this long is refused before its members take any memory. It leaves room for spaces and escapes.
        if text.len() > 16 * Self::MAX_BYTES {
            return Err(BadMeta::TooLarge);
        }
        let members: JsonMembers = serde_json::from_str(text).map_err(|_| BadMeta::NotAnObject)?;
        let unescaped = Vec::from_iter(members.values().map(|value| unescape(value.get())));
        let values = unescaped.iter().map(|it| serde_json::from_str(it).expect("it is as valid"));
        Self::of(&members.keys().cloned().zip(values).collect())
    }
}

/// The JSON text with the shortest form of each string, so that an object has one size whether or not it has come in a header.
fn unescape(mut text: &str) -> String {
    let mut shortest = String::with_capacity(text.len());
    while let Some(quote) = text.find('"') {
        let (before, from_quote) = text.split_at(quote);
        let mut values = serde_json::Deserializer::from_str(from_quote).into_iter::<&RawValue>();
        let string = values.next().and_then(Result::ok).expect("the text is valid").get();
        shortest.push_str(before);
        // Half of a surrogate pair has no other form.
        match serde_json::from_str::<String>(string) {
            Ok(content) => shortest.push_str(&serde_json::Value::from(content).to_string()),
            Err(_) => shortest.push_str(string),
        }
        text = &from_quote[string.len()..];
    }
    shortest + text
}

impl fmt::Display for Meta {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// It is the object itself in JSON, and the object's text in the binary encoding.
impl Serialize for Meta {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => self.members().serialize(serializer),
            false => serializer.serialize_str(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for Meta {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Box::<RawValue>::deserialize(deserializer)?.get().parse(),
            false => <&str>::deserialize(deserializer)?.parse(),
        }
        .map_err(de::Error::custom)
    }
}

#[cfg(feature = "schema")]
impl schemars::JsonSchema for Meta {
    fn schema_name() -> std::borrow::Cow<'static, str> {
        "Meta".into()
    }

    fn json_schema(_: &mut schemars::SchemaGenerator) -> schemars::Schema {
        let description = format!("A stream's metadata, of up to {} bytes.", Self::MAX_BYTES);
        schemars::json_schema!({ "type": "object", "description": description })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Value, json};

    use super::*;

    fn meta(text: &str) -> Meta {
        text.parse().unwrap()
    }

    #[test]
    fn a_patch_replaces_its_keys_whole_and_null_removes_one() {
        let old = meta(r#"{"title": "a b", "read": 1, "tags": {"x": 1}}"#);
        let patch = meta(r#"{"read": null, "tags": {"y": [null, 12345678901234567890123.10]}}"#);
        let merged = r#"{"tags":{"y":[null,12345678901234567890123.10]},"title":"a b"}"#;
        assert_eq!(old.merge(&patch).unwrap().as_str(), merged);
    }

    #[test]
    fn only_an_object_within_the_limit_is_taken() {
        for text in ["", "null", "[]", "1", r#"{"a":}"#, "{}{}"] {
            assert_eq!(text.parse::<Meta>(), Err(BadMeta::NotAnObject), "{text}");
        }
        let of_size = |bytes: usize| json!({"k": "x".repeat(bytes - 8)}).to_string();
        assert_eq!(of_size(1025).parse::<Meta>(), Err(BadMeta::TooLarge));
        assert_eq!(meta(&of_size(1024)).merge(&meta(r#"{"l":0}"#)), Err(BadMeta::TooLarge));
    }

    #[test]
    fn half_of_a_surrogate_pair_is_kept() {
        assert_eq!(meta(r#"{"a": "\ud83d" }"#).as_str(), r#"{"a":"\ud83d"}"#);
    }

    proptest! {
        #[test]
        fn any_text_comes_back_through_a_header(key in "(?s).{0,20}", text in r#"(?s)(.|[\\" \n]){0,40}"#) {
            let object = json!({ key: [text, { text.clone(): 1 }] });
            let stored = meta(&serde_json::to_string_pretty(&object)?);
            prop_assert_eq!(stored.as_str(), object.to_string());
            let header = stored.to_ascii();
            prop_assert!(header.bytes().all(|byte| (b' '..=b'~').contains(&byte)));
            prop_assert_eq!(serde_json::from_str::<Value>(&header)?, object);
            prop_assert_eq!(meta(&header), stored);
        }
    }
}
