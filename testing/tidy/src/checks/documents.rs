//! The documents refer only to what exists, and the journal's index is complete.

use std::collections::HashSet;

use anyhow::Result;

use crate::markdown::Document;
use crate::repository::Repository;
use crate::violation::Violation;

/// A word in backticks that ends in one of these names a file of the repository.
const SOURCE_EXTENSIONS: &[&str] = &[".rs", ".md", ".py", ".mjs", ".toml"];

/// Reports each journal entry that the index of its folder does not link to.
pub fn unindexed_journal_entries(repository: &Repository) -> Result<Vec<Violation>> {
    let journal = || documents(repository).filter(|(file, _)| file.starts_with("journal/"));
    let mut indexed = HashSet::new();
    for (index, document) in journal().filter(|&(file, _)| file == index_of(file)) {
        let linked = document.links.iter().map(|(_, link)| follow(index, link).0);
        indexed.extend(linked.filter(|target| index_of(target) == index));
        indexed.insert(index.to_owned());
    }
    let unindexed = journal().filter(|(file, _)| !indexed.contains(*file)).map(|(file, _)| {
        let index = index_of(file);
        Violation::new(
            file,
            1,
            format!("Link to this entry from {index}, and sum it up in a line."),
        )
    });
    Ok(unindexed.collect())
}

/// Returns the path of the index of the folder that holds `file`.
fn index_of(file: &str) -> String {
    format!("{}/README.md", file.rsplit_once('/').map_or("", |(folder, _)| folder))
}

/// Reports each relative link, in any document, to a file or a heading that does not exist.
pub fn broken_links(repository: &Repository) -> Result<Vec<Violation>> {
    let mut violations = Vec::new();
    for (file, document) in documents(repository) {
        for (line, link) in document.links.iter().filter(|(_, link)| !link.contains(':')) {
            let (target, fragment) = follow(file, link);
            let missing = if !repository.contains(&target) {
                "file"
            } else if let Some(fragment) = fragment
                && let Some(text) = repository.text(&target).filter(|_| target.ends_with(".md"))
                && !Document::parse(text).fragments.iter().any(|heading| heading == fragment)
            {
                "heading"
            } else {
                continue;
            };
            let message = format!("The {missing} of the link `{link}` is missing. Mend the link.");
            violations.push(Violation::new(file, *line, message));
        }
    }
    Ok(violations)
}

/// Reports each path in a code span or block that names no file or directory.
///
/// The journal and the changelog are exempt, because they describe the repository as it was.
pub fn missing_paths(repository: &Repository) -> Result<Vec<Violation>> {
    let mut violations = Vec::new();
    for (file, document) in documents(repository) {
        if file.starts_with("journal/") || file == "CHANGELOG.md" {
            continue;
        }
        for (line, code) in &document.code {
            for word in code.split_whitespace().filter(|word| is_path(repository, word)) {
                if !exists_somewhere(repository, word) {
                    let message = format!("There is no `{word}`. Write the path as it is now.");
                    violations.push(Violation::new(file, *line, message));
                }
            }
        }
    }
    Ok(violations)
}

fn documents(repository: &Repository) -> impl Iterator<Item = (&str, Document)> {
    let markdown = repository.files().filter(|(file, _)| file.ends_with(".md"));
    markdown.map(|(file, text)| (file, Document::parse(text)))
}

/// The path from the root, and the fragment, that a relative `link` in `file` leads to.
fn follow<'a>(file: &str, link: &'a str) -> (String, Option<&'a str>) {
    let (path, fragment) = link.split_once('#').map_or((link, None), |(a, b)| (a, Some(b)));
    let mut target = Vec::from_iter(file.split('/'));
    if !path.is_empty() {
        target.pop();
    }
    for step in path.split('/') {
        match step {
            "" | "." => {}
            ".." if target.last().is_some_and(|last| *last != "..") => _ = target.pop(),
            _ => target.push(step),
        }
    }
    (target.join("/"), fragment)
}

/// Whether `word` begins with a top-level directory, or ends as a source file does.
fn is_path(repository: &Repository, word: &str) -> bool {
    let first_directory = word.split_once('/').map(|(first, _)| first);
    word.starts_with(|c: char| c.is_alphanumeric())
        && word.chars().all(|c| c.is_alphanumeric() || "/._-".contains(c))
        && (first_directory.is_some_and(|first| repository.contains(first))
            || SOURCE_EXTENSIONS.iter().any(|extension| word.ends_with(extension)))
}

/// Whether `path` exists. A document may leave out leading directories, and a crate's `src`.
fn exists_somewhere(repository: &Repository, path: &str) -> bool {
    let wanted = format!("/{}/", path.trim_end_matches('/'));
    repository.files().any(|(file, _)| {
        let file = format!("/{file}/");
        file.contains(&wanted) || file.replacen("/src/", "/", 1).contains(&wanted)
    })
}
