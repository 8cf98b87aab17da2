//! Each provider's form of a [`Tag`].

use object_store::UpdateVersion;

use crate::{StoreError, Tag};

#[derive(Clone, Copy)]
pub enum TagKind {
    /// The ETag, as the store has sent it.
    ETag,
    /// The ETag without its quotes. S3 takes either form, but some releases of Ceph compare a PUT's
    /// `If-Match` with the bare value, and so refuse every tag in quotes.
    BareETag,
    /// Google's conditions on a PUT take no ETag.
    Generation,
}

impl TagKind {
    /// The tag among the headers of an answer.
    pub fn of_answer(
        self,
        e_tag: Option<String>,
        version: Option<String>,
    ) -> Result<Tag, StoreError> {
        let (header, value) = match self {
            Self::ETag => ("ETag", e_tag.as_deref()),
            Self::BareETag => ("ETag", e_tag.as_deref().map(|it| it.trim_matches('"'))),
            Self::Generation => ("x-goog-generation", version.as_deref()),
        };
        // A store may take an empty condition for none.
        value.filter(|it| !it.is_empty()).map(Tag::new).ok_or_else(|| {
            StoreError::Failed(format!(
                "the answer has no {header} header; bypass any proxy in front of the store"
            ))
        })
    }

    pub fn condition(self, tag: &Tag) -> UpdateVersion {
        let value = Some(tag.as_str().to_owned());
        match self {
            Self::ETag | Self::BareETag => UpdateVersion { e_tag: value, version: None },
            Self::Generation => UpdateVersion { e_tag: None, version: value },
        }
    }
}
