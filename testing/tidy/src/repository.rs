//! The repository's files, held in memory so that a check can be tested on a small example.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use ignore::WalkBuilder;

/// Every file that git does not ignore, by its path from the root.
pub struct Repository {
    /// A file that is not UTF-8 has an empty text.
    texts: BTreeMap<String, String>,
}

impl Repository {
    pub fn read(root: &Path) -> Result<Self> {
        let walk = WalkBuilder::new(root)
            .hidden(false)
            .parents(false)
            .require_git(false)
            .filter_entry(|entry| entry.file_name() != ".git")
            .build();
        let mut texts = BTreeMap::new();
        for entry in walk {
            let entry = entry?;
            if entry.file_type().is_some_and(|kind| kind.is_file()) {
                let path = entry.path().strip_prefix(root)?.to_string_lossy().into_owned();
                let bytes = fs::read(entry.path()).with_context(|| format!("reading {path}"))?;
                texts.insert(path, String::from_utf8(bytes).unwrap_or_default());
            }
        }
        Ok(Self { texts })
    }

    /// A repository of the given paths and texts.
    pub fn of(files: &[(&str, &str)]) -> Self {
        Self { texts: files.iter().map(|&(path, text)| (path.into(), text.into())).collect() }
    }

    /// Each file's path and text.
    pub(crate) fn files(&self) -> impl Iterator<Item = (&str, &str)> {
        self.texts.iter().map(|(path, text)| (path.as_str(), text.as_str()))
    }

    pub(crate) fn text(&self, path: &str) -> Option<&str> {
        self.texts.get(path).map(String::as_str)
    }

    /// Whether `path` is a file, or a directory with a file in it.
    pub(crate) fn contains(&self, path: &str) -> bool {
        self.texts.keys().any(|file| Path::new(file).starts_with(path))
    }
}
