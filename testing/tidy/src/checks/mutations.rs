//! The mutations of `scripts/mutate`, which runs only nightly, still fit the code.

use anyhow::{Context, Result};
use serde::Deserialize;
use toml::Spanned;

use crate::repository::Repository;
use crate::violation::Violation;

const MUTATIONS: &str = "testing/mutations.toml";

#[derive(Deserialize)]
struct MutationFile {
    mutation: Vec<Spanned<Mutation>>,
}

#[derive(Deserialize)]
struct Mutation {
    rule: String,
    file: String,
    old: String,
    suite: String,
    test: String,
}

/// Reports each mutation whose snippet is not in its file exactly once, or whose test is gone.
pub fn stale_mutations(repository: &Repository) -> Result<Vec<Violation>> {
    let text = repository.text(MUTATIONS).with_context(|| format!("{MUTATIONS} is missing"))?;
    let mut violations = Vec::new();
    for entry in toml::from_str::<MutationFile>(text)?.mutation {
        let line = text[..entry.span().start].matches('\n').count() + 1;
        let Mutation { rule, file, old, suite, test } = entry.into_inner();
        let mut report = |problem: String| {
            let message =
                format!("{problem}. Update this entry, and run `scripts/mutate \"{rule}\"`.");
            violations.push(Violation::new(MUTATIONS, line, message));
        };
        let occurrences = repository.text(&file).unwrap_or_default().matches(&old).count();
        if occurrences != 1 {
            report(format!("`{old}` occurs {occurrences} times in {file}, and must occur once"));
        }
        let declaration = format!("fn {}(", test.rsplit("::").next().unwrap_or_default());
        let suite_path = format!("/{}", suite.replace('/', "/tests/"));
        let mut sources = repository.files().filter(|(path, _)| {
            path.split_once(&suite_path).is_some_and(|(_, rest)| rest.starts_with(['.', '/']))
        });
        if !sources.any(|(_, source)| source.contains(&declaration)) {
            report(format!("There is no test `{test}` in the suite {suite}"));
        }
    }
    Ok(violations)
}
