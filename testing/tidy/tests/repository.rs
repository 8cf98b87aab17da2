//! Holds this repository to every check.

use std::path::Path;

use freshet_tidy::Repository;
use freshet_tidy::checks::{self, Check};

fn assert_passes(check: Check) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let violations = check(&Repository::read(&root).unwrap()).unwrap();
    let lines = Vec::from_iter(violations.iter().map(ToString::to_string));
    assert!(lines.is_empty(), "\n{}\n", lines.join("\n"));
}

#[test]
fn no_modules_import_each_other() {
    assert_passes(checks::import_cycles);
}

#[test]
fn methods_are_in_the_file_of_their_type() {
    assert_passes(checks::stray_methods);
}

#[test]
fn no_two_types_have_one_name() {
    assert_passes(checks::duplicate_type_names);
}

#[test]
fn no_retired_word_is_used() {
    assert_passes(checks::retired_words);
}

#[test]
fn durations_are_in_the_timing_modules() {
    assert_passes(checks::stray_durations);
}

#[test]
fn every_journal_entry_is_in_the_index() {
    assert_passes(checks::unindexed_journal_entries);
}

#[test]
fn every_link_resolves() {
    assert_passes(checks::broken_links);
}

#[test]
fn every_path_in_a_document_exists() {
    assert_passes(checks::missing_paths);
}

#[test]
fn every_mutation_fits_the_code() {
    assert_passes(checks::stale_mutations);
}

#[test]
fn the_known_issues_name_just_the_expected_failures() {
    assert_passes(checks::stale_known_issues);
}
