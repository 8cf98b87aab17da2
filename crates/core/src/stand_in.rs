//! The names of *stand-ins*. One holds the fork references of a source that a loss has removed.
//!
//! The source's own name is free again. So its stand-in is a soft-deleted stream without records, under
//! the same name in a folder of the cluster's own. An erasure of that name, or of a prefix of it, looks there
//! too. Like any soft-deleted stream, a stand-in goes with its last fork.
//!
//! A restore makes a fork a stream of its own. The stand-ins for its ancestors' names then refer to that stream.
//!
//! The longest names do not fit there. Such a stand-in keeps the rest of the name in its content type, which a
//! listing shows.

use crate::listing::NameRange;
use crate::stream::ContentType;
use crate::stream::fork::AncestorNames;
use crate::{HashSeed, StreamName};

pub const FOLDER: &str = "_freshet/lost/";
const MAX_NAME_BYTES: usize = StreamName::MAX_BYTES - FOLDER.len();
const HASH_BYTES: usize = 16;
/// How much is kept of a longer name. Its hash makes up the rest.
const KEPT_BYTES: usize = MAX_NAME_BYTES - HASH_BYTES;
/// A content type's beginning, which the rest of a longer name follows in hexadecimal.
const REST_OF_NAME: &str = "application/octet-stream;rest=";

/// Takes the place of ancestors whose very names are lost. Its stand-in refers to their *untraced* forks.
pub fn unknown_ancestor() -> StreamName {
    StreamName::new(AncestorNames::UNKNOWN).expect("it is a constant")
}

pub fn name_for(source: &StreamName, seed: HashSeed) -> StreamName {
    in_folder(source, || seed.hash(source).to_string())
}

pub fn content_type_for(source: &StreamName) -> ContentType {
    let name = source.as_str();
    if name.len() <= MAX_NAME_BYTES {
        return ContentType::BINARY;
    }
    let rest = name.bytes().skip(kept_of(name).len());
    let rest = String::from_iter(rest.map(|byte| format!("{byte:02x}")));
    ContentType::new(&format!("{REST_OF_NAME}{rest}")).expect("it is short and plain")
}

/// Whether stand-ins' own names cannot tell which of their sources have this prefix.
pub fn needs_whole_names(prefix: &str) -> bool {
    prefix.len() > KEPT_BYTES
}

/// The name of a stand-in's source.
pub fn whole_source_of(stand_in: &StreamName, content_type: &ContentType) -> Option<StreamName> {
    let source = source_of(stand_in)?;
    let Some(rest) = content_type.as_str().strip_prefix(REST_OF_NAME) else {
        return Some(source);
    };
    let mut name = source.as_str().as_bytes().to_vec();
    name.truncate(name.len().checked_sub(HASH_BYTES)?);
    for at in (0..rest.len()).step_by(2) {
        name.push(u8::from_str_radix(rest.get(at..at + 2)?, 16).ok()?);
    }
    StreamName::new(str::from_utf8(&name).ok()?).ok()
}

/// A name whose stand-in this is. It has every prefix of the source's that does not [need](needs_whole_names) more.
pub fn source_of(stand_in: &StreamName) -> Option<StreamName> {
    StreamName::new(stand_in.as_str().strip_prefix(FOLDER)?).ok()
}

/// A range with the stand-ins of these names. It begins a little early if `after` is very long, and
/// has others too if the prefix is.
pub fn range_for(NameRange { prefix, after }: &NameRange) -> NameRange {
    let after = after.as_ref().filter(|_| !needs_whole_names(prefix));
    // No character of a name sorts before a space.
    let after = after.map(|after| in_folder(after, || " ".to_owned()));
    NameRange { prefix: format!("{FOLDER}{}", kept_of(prefix)), after }
}

/// The name in the folder. One that does not fit is cut short, and given an `ending`.
fn in_folder(name: &StreamName, ending: impl FnOnce() -> String) -> StreamName {
    let name = name.as_str();
    let moved = if name.len() <= MAX_NAME_BYTES {
        format!("{FOLDER}{name}")
    } else {
        format!("{FOLDER}{}{}", kept_of(name), ending())
    };
    StreamName::new(&moved).expect("it fits, and has no new segment but the last")
}

fn kept_of(name: &str) -> &str {
    &name[..name.floor_char_boundary(KEPT_BYTES)]
}
