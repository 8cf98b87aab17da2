//! A record's headers: text about the record, by name, which plain reads leave out.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Serialize, Serializer};

use crate::codec;

/// The headers of one record, in their stored form: names and values in turn, sorted by name.
///
/// Only a client's headers are [checked](Self::check). All else passes over them by their length.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Headers<'a>(Cow<'a, [u8]>);

/// Why headers cannot be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadHeaders {
    #[error("give a record at most {} bytes of headers", Headers::MAX_BYTES)]
    TooLarge,
    #[error("give each header a name, and put no control character in a name or a value")]
    Text,
    #[error("send a record's headers in UTF-8, sorted by name, with each name once")]
    Malformed,
}

impl<'a> Headers<'a> {
    pub const NONE: Self = Self(Cow::Borrowed(&[]));
    /// The size limit of one record's headers, with one or two bytes for the length of each text.
    pub const MAX_BYTES: usize = 16 << 10;

    /// Makes headers of names and values. Of two with the same name, the later one counts.
    pub fn new(
        pairs: impl IntoIterator<Item = (impl Into<String>, impl Into<String>)>,
    ) -> Result<Self, BadHeaders> {
        let sorted: BTreeMap<String, String> =
            pairs.into_iter().map(|(name, value)| (name.into(), value.into())).collect();
        let mut packed = Vec::new();
        sorted.iter().for_each(|pair| codec::encode(&pair, &mut packed));
        let headers = Self(packed.into());
        headers.check().map(|()| headers)
    }

    pub(crate) fn from_packed(packed: &'a [u8]) -> Self {
        Self(packed.into())
    }

    pub fn packed(&self) -> &[u8] {
        &self.0
    }

    /// The same headers, without a copy.
    pub fn borrowed(&self) -> Headers<'_> {
        Headers::from_packed(&self.0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter().find_map(|(own, value)| (own == name).then_some(value))
    }

    /// The names and values, in the order of the names.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> {
        let mut rest = self.packed();
        std::iter::from_fn(move || codec::take(&mut rest).ok())
    }

    /// An upper bound on the size of the headers as a JSON object. With no control characters to
    /// escape, a text at most doubles, and each has two quotes and a separator.
    pub fn json_size(&self) -> usize {
        "{}".len() + 3 * self.0.len()
    }

    pub fn check(&self) -> Result<(), BadHeaders> {
        if self.0.len() > Self::MAX_BYTES {
            return Err(BadHeaders::TooLarge);
        }
        let has_control = |text: &str| text.bytes().any(|byte| byte.is_ascii_control());
        let mut rest = self.packed();
        let mut previous_name = "";
        while !rest.is_empty() {
            let (name, value): (&str, &str) =
                codec::take(&mut rest).map_err(|_| BadHeaders::Malformed)?;
            if name.is_empty() || has_control(name) || has_control(value) {
                return Err(BadHeaders::Text);
            }
            if name <= previous_name {
                return Err(BadHeaders::Malformed);
            }
            previous_name = name;
        }
        Ok(())
    }
}

/// Writes a map, for JSON. Stored records hold [`Headers::packed`] instead.
impl Serialize for Headers<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_are_sorted_and_the_later_of_two_counts() {
        let headers = Headers::new([("b", "1"), ("a", ""), ("b", "é")]).unwrap();
        assert_eq!(Vec::from_iter(headers.iter()), [("a", ""), ("b", "é")]);
        assert_eq!([headers.get("b"), headers.get("c")], [Some("é"), None]);
    }

    #[test]
    fn the_size_limit_is_inclusive() {
        let with_value_of = |bytes| Headers::new([("a", "x".repeat(bytes))]).map(drop);
        assert_eq!(with_value_of(Headers::MAX_BYTES - 4), Ok(()));
        assert_eq!(with_value_of(Headers::MAX_BYTES - 3), Err(BadHeaders::TooLarge));
    }

    #[test]
    fn what_a_binary_client_could_send_is_checked() {
        for (packed, error) in [
            (&b"\x00\x01v"[..], BadHeaders::Text),
            (b"\x01a\x01\n", BadHeaders::Text),
            (b"\x01a\x01\xff", BadHeaders::Malformed),
            (b"\x01a", BadHeaders::Malformed),
            (b"\x01a\x00\x01a\x00", BadHeaders::Malformed),
            (b"\x01b\x00\x01a\x00", BadHeaders::Malformed),
        ] {
            assert_eq!(Headers::from_packed(packed).check(), Err(error));
        }
    }
}
