//! The page of known issues names just the tests that are expected to fail.

use anyhow::{Context, Result};

use crate::markdown::Document;
use crate::repository::Repository;
use crate::violation::Violation;

const PAGE: &str = "docs/known-issues.md";
const EXPECTED_FAILURE: &str = "#[should_panic(expected = \"bug ";
/// A name in snake case with at least this many words is a test's, and not a flag's or a metric's.
const FEWEST_TEST_WORDS: usize = 6;

/// Reports each expected failure that the page lacks, and each test on the page that is not expected to fail.
pub fn stale_known_issues(repository: &Repository) -> Result<Vec<Violation>> {
    let page = repository.text(PAGE).with_context(|| format!("{PAGE} is missing"))?;
    let mut listed = Document::parse(page).code;
    let mut violations = Vec::new();
    for (file, text) in repository.files().filter(|(file, _)| file.ends_with(".rs")) {
        for (line, test) in expected_failures(text) {
            if listed.extract_if(.., |(_, code)| code == test).count() == 0 {
                let message = format!("Describe this bug in {PAGE}, and name `{test}` there.");
                violations.push(Violation::new(file, line, message));
            }
        }
    }
    for (line, test) in listed.iter().filter(|it| it.1.split('_').count() >= FEWEST_TEST_WORDS) {
        let message = format!("`{test}` is no expected failure. Update this page and the README.");
        violations.push(Violation::new(PAGE, *line, message));
    }
    Ok(violations)
}

/// The line of each mark of an open bug, and the name of the function that follows it.
fn expected_failures(source: &str) -> impl Iterator<Item = (usize, &str)> {
    let marks = source.lines().zip(1..).filter(|it| it.0.trim().starts_with(EXPECTED_FAILURE));
    marks.filter_map(|(_, line)| {
        let (_, signature) = source.lines().skip(line).find_map(|it| it.split_once("fn "))?;
        Some((line, signature.split_once('(')?.0))
    })
}
