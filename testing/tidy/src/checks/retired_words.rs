//! Home-made words that the field's own have replaced do not come back.

use std::collections::BTreeSet;

use anyhow::Result;
use heck::ToSnakeCase;

use crate::modules::shipped_modules;
use crate::repository::Repository;
use crate::tokens::paths;
use crate::violation::Violation;

/// Words that are retired in every file, and what to say instead.
const RETIRED_EVERYWHERE: &[(&str, &str)] = &[
    ("errand", "call kind"),
    ("heir", "new owner"),
    ("hindrance", "hold reason"),
    ("inquest", "WAL recovery"),
    ("steward", "coordinator"),
    ("wicket", "auth cache"),
];

/// Words that have a use in ordinary English, and are retired only in the names of what ships.
///
/// Strings are not searched, so a metric, JSON field or bucket key can keep its spelling.
const RETIRED_IN_NAMES: &[(&str, &str)] = &[
    ("anchor", "fork reference"),
    ("archive", "run reader"),
    ("books", "commit state"),
    ("brake", "fatal signal"),
    ("calendar", "sweep schedule"),
    ("catalog", "metadata client"),
    ("census", "list scan"),
    ("elsewhere", "not owner"),
    ("fate", "in-doubt write"),
    ("gate", "authenticator"),
    ("holdings", "owned shards"),
    ("inquiry", "list request"),
    ("kin", "fork links"),
    ("ledger", "metadata snapshot"),
    ("litter", "garbage"),
    ("loan", "source range"),
    ("lobby", "unauthenticated connections"),
    ("mint", "object ID allocator"),
    ("pan", "node load"),
    ("parcel", "body chunk"),
    ("party", "tail group"),
    ("pulse", "pause detector"),
    ("reel", "table stream"),
    ("review", "fork reference check"),
    ("scales", "load model"),
    ("stretch", "batch range"),
    ("suspicion", "failure detector"),
    ("tidy", "garbage collection"),
    ("verdict", "recovery outcome"),
    ("vouch", "progress marker"),
];

/// Words that are fine as part of a name, and retired only as the whole name of a type or variant.
const RETIRED_AS_TYPES: &[(&str, &str)] = &[
    ("Addition", "append request"),
    ("Ask", "parsed request"),
    ("Base", "node context"),
    ("Bear", "create"),
    ("Bucket", "retrying store"),
    ("Cloud", "store backend"),
    ("Follower", "map watcher"),
    ("Life", "supervisor"),
    ("Mark", "progress marker"),
    ("Merge", "compaction"),
    ("Pass", "verified token"),
    ("Said", "JSON reply"),
    ("Series", "ordered calls"),
    ("Watch", "controller"),
];

/// Files that record the past, or must spell the retired words.
const EXEMPT_PREFIXES: &[&str] = &["journal/", "CHANGELOG.md", "testing/tidy/"];

/// Names that libraries have chosen.
const EXEMPT_NAMES: &[&str] = &["verify_server_cert_signed_by_trust_anchor"];

/// The glossary is exempt from this heading on.
const FORMER_NAMES_HEADING: &str = "## Former names";

/// Reports each line that has a retired word.
pub fn retired_words(repository: &Repository) -> Result<Vec<Violation>> {
    let mut violations = BTreeSet::new();
    let mut report = |file: &str, line, (word, replacement): &(&str, &str)| {
        let message = format!("\"{word}\" is retired. The field's word is \"{replacement}\".");
        violations.insert(Violation::new(file, line, message));
    };
    for (file, text) in repository.files() {
        if EXEMPT_PREFIXES.iter().any(|prefix| file.starts_with(prefix)) {
            continue;
        }
        let lines = text.lines().take_while(|line| *line != FORMER_NAMES_HEADING);
        // The path is searched too, and reported as the first line.
        for (number, line) in (1..).zip(lines).chain([(1, file)]) {
            for retired in found_in(line, RETIRED_EVERYWHERE) {
                report(file, number, retired);
            }
        }
    }
    for module in shipped_modules(repository)? {
        let own_name = module.path.last().map(|name| (name.clone(), 1));
        let names = paths(module.tokens())
            .into_iter()
            .flat_map(|path| path.segments.into_iter().map(move |name| (name, path.line)));
        for (name, line) in names.chain(own_name).filter(|it| !EXEMPT_NAMES.contains(&&*it.0)) {
            let as_type = RETIRED_AS_TYPES.iter().filter(|(word, _)| *word == name);
            for retired in found_in(&name, RETIRED_IN_NAMES).chain(as_type) {
                report(&module.file, line, retired);
            }
        }
    }
    Ok(Vec::from_iter(violations))
}

/// The entries of `table` whose word is in `text`, in any case, as a plural or a past tense too.
fn found_in<'a>(
    text: &str,
    table: &'a [(&'a str, &'a str)],
) -> impl Iterator<Item = &'a (&'a str, &'a str)> + use<'a> {
    let words = text.to_snake_case();
    table.iter().filter(move |(retired, _)| {
        let mut endings = words.split('_').filter_map(|word| word.strip_prefix(retired));
        endings.any(|ending| ["", "s", "es", "ed"].contains(&ending))
    })
}
