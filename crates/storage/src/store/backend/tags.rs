//! Each provider's form of a [`Tag`].

use std::sync::{Arc, OnceLock};

use object_store::UpdateVersion;

use crate::{StoreError, Tag};

/// How an ETag is written in a PUT's `If-Match`. S3 takes either form.
#[derive(Clone, Copy)]
pub enum ETagForm {
    /// As RFC 9110 has it. R2 answers any other form with 400.
    Quoted,
    /// Some releases of Ceph compare the header with the bare value, and so refuse every tag in quotes.
    Bare,
}

impl ETagForm {
    pub fn condition(self, tag: &Tag) -> UpdateVersion {
        let e_tag = match self {
            Self::Quoted => format!("\"{}\"", tag.as_str()),
            Self::Bare => tag.as_str().to_owned(),
        };
        UpdateVersion { e_tag: Some(e_tag), version: None }
    }
}

#[derive(Clone)]
pub enum TagKind {
    /// The ETag, as the store has sent it.
    ETag,
    /// The ETag without its quotes. The cell has the form in which the store has first accepted one.
    S3ETag(Arc<OnceLock<ETagForm>>),
    /// Google's conditions on a PUT take no ETag.
    Generation,
}

impl TagKind {
    /// The tag among the headers of an answer.
    pub fn of_answer(
        &self,
        e_tag: Option<String>,
        version: Option<String>,
    ) -> Result<Tag, StoreError> {
        let (header, value) = match self {
            Self::ETag => ("ETag", e_tag.as_deref()),
            Self::S3ETag(_) => ("ETag", e_tag.as_deref().map(|it| it.trim_matches('"'))),
            Self::Generation => ("x-goog-generation", version.as_deref()),
        };
        // A store may take an empty condition for none.
        value.filter(|it| !it.is_empty()).map(Tag::new).ok_or_else(|| {
            StoreError::Failed(format!(
                "the answer has no {header} header; bypass any proxy in front of the store"
            ))
        })
    }

    pub fn condition(&self, tag: &Tag) -> UpdateVersion {
        let value = Some(tag.as_str().to_owned());
        match self {
            Self::ETag => UpdateVersion { e_tag: value, version: None },
            Self::S3ETag(form) => form.get().unwrap_or(&ETagForm::Quoted).condition(tag),
            Self::Generation => UpdateVersion { e_tag: None, version: value },
        }
    }
}
