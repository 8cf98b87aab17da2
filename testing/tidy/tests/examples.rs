//! Each check finds what it should in a small repository, and nothing else.

use freshet_tidy::Repository;
use freshet_tidy::checks::{self, Check};

const LIB: &str = "crates/x/src/lib.rs";

/// The `file:line` of each violation.
fn places(check: Check, files: &[(&str, &str)]) -> Vec<String> {
    let mut violations = check(&Repository::of(files)).unwrap();
    violations.sort();
    violations.iter().map(|found| format!("{}:{}", found.file, found.line)).collect()
}

/// The line of each violation in a crate of one file.
fn lines(check: Check, source: &str) -> Vec<usize> {
    let mut violations = check(&Repository::of(&[(LIB, source)])).unwrap();
    violations.sort();
    violations.iter().map(|found| found.line).collect()
}

#[test]
fn a_cycle_is_found_however_its_paths_are_written() {
    for uses_a in [
        "use crate::a::A;",
        "use super::{a::{self}};",
        "use crate::a::*;",
        "use crate::Renamed;",
        "use crate::FromGlob;",
        "pub use crate::a::A;",
        "fn f() { use crate::a::A; }",
        "fn f() { println!(\"{}\", crate::a::A); }",
        "mod inner { fn f(_: super::super::a::A) {} }",
    ] {
        let source = format!(
            "pub use a::{{A as Renamed, *}};
             mod a {{ use crate::b::B; pub struct A; pub struct FromGlob; }}
             mod b {{ pub struct B; {uses_a} }}"
        );
        assert_eq!(lines(checks::import_cycles, &source), [2, 3], "{uses_a}");
    }
}

#[test]
fn a_long_cycle_is_found_below_the_root_and_spelled_out() {
    let repository = Repository::of(&[
        (LIB, "mod m;"),
        ("crates/x/src/m/mod.rs", "mod a; mod b; mod c; mod bystander;"),
        ("crates/x/src/m/a.rs", "use super::b::B;"),
        ("crates/x/src/m/b.rs", "use super::c::C;"),
        ("crates/x/src/m/c.rs", "use crate::m::a::A;"),
        ("crates/x/src/m/bystander.rs", "use super::a::A;"),
    ]);
    let violations = checks::import_cycles(&repository).unwrap();
    assert_eq!(violations.len(), 3);
    assert!(violations[0].message.contains("x::m::a -> x::m::b -> x::m::c -> x::m::a"));
}

#[test]
fn a_parent_is_in_a_cycle_with_a_child_only_if_it_uses_the_child() {
    let source = |parent: &str| {
        format!("pub use child::Child; {parent}\nmod child {{ pub struct Child(super::Parent); }}")
    };
    assert_eq!(lines(checks::import_cycles, &source("struct Parent;")), [0; 0]);
    assert_eq!(lines(checks::import_cycles, &source("struct Parent(Box<Child>);")), [1, 2]);
}

#[test]
fn tests_variables_and_other_crates_make_no_cycle() {
    let source = "
        use anyhow::anyhow;
        fn f(b: u8) -> Error { anyhow::anyhow!(b) }
        mod a { use crate::b::B; pub(super) struct A; }
        mod b { use other::a::A; use crate::f; #[cfg(test)] mod tests { use crate::a::A; } }";
    assert_eq!(lines(checks::import_cycles, source), [0; 0]);
}

#[test]
fn methods_in_a_child_module_are_found_but_trait_impls_are_not() {
    let files = [
        (LIB, "mod child; struct Owner<T>(T); impl<T> Owner<T> {} id!(Epoch); impl Epoch {}"),
        ("crates/x/src/child.rs", "impl<T> Drop for Owner<T> {}\nimpl<T> super::Owner<T> {}"),
    ];
    assert_eq!(places(checks::stray_methods, &files), ["crates/x/src/child.rs:2"]);
}

#[test]
fn a_type_name_is_found_twice_across_crates_but_not_in_tests() {
    let other = "crates/y/src/main.rs";
    let files = [
        (LIB, "struct A;\nenum B {}\ntrait C {}\nstruct D;\nimpl T for D { type Output = (); }"),
        (other, "type A = u8;\nid!(/** Doc. */ B);\nfn f() { struct C; }\n#[cfg(test)] struct D;"),
        ("testing/z/src/lib.rs", "struct D;"),
    ];
    let expected = [LIB, other].map(|file| [1, 2, 3].map(|line| format!("{file}:{line}")));
    assert_eq!(places(checks::duplicate_type_names, &files), expected.concat());
}

#[test]
fn a_retired_word_is_found_as_part_of_a_name_but_not_of_a_word() {
    let source = "fn name_heirs() {}
        struct LitterBin;
        // The steward decides.
        struct Watch;
        // Their litter is of a kind.
        struct MapWatcher { kind: Gateway, #[serde(rename = \"verdict\")] outcome: bool }";
    assert_eq!(lines(checks::retired_words, source), [1, 2, 3, 4]);
}

#[test]
fn a_retired_word_is_found_in_documents_and_paths_but_not_in_history() {
    let files = [
        ("docs/glossary.md", "An Inquest.\n## Former names\ninquest"),
        ("journal/old.md", "An inquest."),
        ("testing/heirs.py", ""),
    ];
    assert_eq!(places(checks::retired_words, &files), ["docs/glossary.md:1", "testing/heirs.py:1"]);
}

#[test]
fn a_literal_duration_is_found_outside_the_timing_module() {
    let source = "const A: Duration = Duration::from_secs(5 * 60);
        fn f() { select! { _ = sleep(std::time::Duration::from_millis(1)) => {} } }
        const SPREAD_MS: u64 = 500;
        const PUTS_PER_S: u64 = 50;
        fn g(seconds: u64) -> Duration { Duration::from_secs(seconds).max(Duration::ZERO) }
        mod timing { const B: Duration = Duration::from_secs(1); }
        impl T { #[cfg(test)] fn h() { Duration::from_secs(1); } }";
    assert_eq!(lines(checks::stray_durations, source), [1, 2, 3]);
}

#[test]
fn a_journal_entry_without_a_link_from_the_index_is_found() {
    let files = [
        ("journal/README.md", "[A](a.md#why), [D](bugs/d.md), and b.md without a link."),
        ("journal/a.md", ""),
        ("journal/b.md", ""),
        ("journal/bugs/README.md", "[C](c.md)"),
        ("journal/bugs/c.md", ""),
        ("journal/bugs/d.md", ""),
    ];
    let found = places(checks::unindexed_journal_entries, &files);
    assert_eq!(found, ["journal/b.md:1", "journal/bugs/d.md:1"]);
}

#[test]
fn a_link_to_a_missing_file_or_heading_is_found() {
    let text = "[ok](../README.md#whats-new-in-x) [ok](../docs/) [ok](https://example.com/x.md)
        [missing](b.md)
        [missing](../README.md#old)
        ![missing](../../README.md)";
    let files = [("README.md", "# What's new in `x`"), ("docs/a.md", text)];
    assert_eq!(places(checks::broken_links, &files), ["docs/a.md:2", "docs/a.md:3", "docs/a.md:4"]);
}

#[test]
fn a_path_that_does_not_exist_is_found_except_in_the_journal() {
    let text = "`crates/x/`, `x/lib.rs`, `lib.rs`, `chats/42` and `crates/*/src` are fine.\n\
                `crates/y`\n`x/gone.rs`\n```sh\ncrates/x\ncrates/run --all\n```";
    let files = [(LIB, ""), ("README.md", text), ("journal/a.md", text)];
    assert_eq!(
        places(checks::missing_paths, &files),
        ["README.md:2", "README.md:3", "README.md:6"]
    );
}

#[test]
fn a_mutation_whose_snippet_or_test_is_gone_is_found() {
    let mutations = r#"mutation = [
        { rule = "fits", file = "a.rs", old = "once", suite = "x/gc", test = "memory::it_holds" },
        { rule = "gone", file = "a.rs", old = "never", suite = "x/gc", test = "it_holds" },
        { rule = "ambiguous", file = "a.rs", old = "twice", suite = "x/gc", test = "it_holds" },
        { rule = "renamed test", file = "a.rs", old = "once", suite = "x/gc", test = "it" },
        { rule = "renamed suite", file = "a.rs", old = "once", suite = "x/g", test = "it_holds" },
    ]"#;
    let files = [
        ("testing/mutations.toml", mutations),
        ("a.rs", "once twice twice"),
        ("crates/x/tests/gc.rs", "fn it_holds() {}"),
    ];
    let expected = [3, 4, 5, 6].map(|line| format!("testing/mutations.toml:{line}"));
    assert_eq!(places(checks::stale_mutations, &files), expected);
}

#[test]
fn an_unlisted_expected_failure_and_a_listed_test_that_passes_are_found() {
    let failing = |name| format!("#[should_panic(expected = \"bug 1\")]\nasync fn {name}() {{}}\n");
    let source = failing("listed") + &failing("unlisted") + "fn a_bug_that_is_fixed_passes() {}";
    let page = "`listed` and `a_metric`\n`a_bug_that_is_fixed_passes`";
    assert_eq!(
        places(checks::stale_known_issues, &[(LIB, &source), ("docs/known-issues.md", page)]),
        ["crates/x/src/lib.rs:3", "docs/known-issues.md:2"]
    );
}

#[test]
fn expected_failures_in_python_and_javascript_are_known_issues_too() {
    let python = |name| format!("@expect_failure(\"bug 1\")\nasync def {name}(self): pass\n");
    let javascript = |name| format!("expectFailure(\n\"bug 2\", \"{name}\", check);\n");
    let files = [
        ("a.js", &*(javascript("in_javascript") + &javascript("unlisted"))),
        ("b.py", &*(python("in_python") + &python("unlisted"))),
        ("docs/known-issues.md", "`in_python` and `in_javascript`"),
    ];
    assert_eq!(places(checks::stale_known_issues, &files), ["a.js:3", "b.py:3"]);
}
