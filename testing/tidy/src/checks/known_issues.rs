//! The page of known issues names just the tests that are expected to fail.

use anyhow::{Context, Result};

use crate::markdown::Document;
use crate::repository::Repository;
use crate::violation::Violation;

const PAGE: &str = "docs/known-issues.md";
/// A name in snake case with at least this many words is a test's, and not a flag's or a metric's.
const FEWEST_TEST_WORDS: usize = 6;

/// Reports each expected failure that the page lacks, and each test on the page that is not expected to fail.
pub fn stale_known_issues(repository: &Repository) -> Result<Vec<Violation>> {
    let page = repository.text(PAGE).with_context(|| format!("{PAGE} is missing"))?;
    let mut listed = Document::parse(page).code;
    let mut violations = Vec::new();
    for (file, text) in repository.files() {
        for (line, test) in expected_failures(file, text) {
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

/// The line of each mark of an open bug, and the name of its test.
fn expected_failures<'a>(file: &str, source: &'a str) -> Vec<(usize, &'a str)> {
    match file.rsplit('.').next() {
        Some("rs") => marked_functions(source, "#[should_panic(expected = \"bug ", "fn "),
        Some("py") => marked_functions(source, "@expect_failure(\"bug ", "def "),
        Some("js" | "mjs") => marking_calls(source),
        _ => Vec::new(),
    }
}

/// For marks that stand before a function, which begins with `keyword`.
fn marked_functions<'a>(source: &'a str, mark: &str, keyword: &str) -> Vec<(usize, &'a str)> {
    let marks = source.lines().zip(1..).filter(|it| it.0.trim().starts_with(mark));
    Vec::from_iter(marks.filter_map(|(_, line)| {
        let (_, signature) = source.lines().skip(line).find_map(|it| it.split_once(keyword))?;
        Some((line, signature.split_once('(')?.0))
    }))
}

/// For JavaScript, whose tests have no functions' names. The call's first two strings are the bug and a name.
fn marking_calls(source: &str) -> Vec<(usize, &str)> {
    Vec::from_iter(source.match_indices("expectFailure(").filter_map(|(at, call)| {
        let arguments = source[at + call.len()..].trim_start().strip_prefix("\"bug ")?;
        Some((source[..at].matches('\n').count() + 1, arguments.split('"').nth(2)?))
    }))
}
