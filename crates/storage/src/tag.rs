//! What a conditional write names.

use std::sync::Arc;

/// A store's name for what one key holds: an ETag, or on Google Cloud Storage a generation.
///
/// A tag means nothing for another key or another bucket. Writing other bytes changes the tag.
/// Writing the same bytes again may keep it, as on S3, or change it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag(Arc<str>);

impl Tag {
    pub fn new(text: &str) -> Self {
        Self(text.into())
    }

    /// A tag that no object has, for tests of a store. It is a number, as Google's store demands.
    pub fn of_no_object() -> Self {
        Self::new("1000000000000001")
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}
