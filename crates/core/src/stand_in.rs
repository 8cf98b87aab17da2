//! The names of *stand-ins*. One holds the fork references of a source that a loss has removed.
//!
//! The source's own name is free again. So its stand-in is a soft-deleted stream without records, under
//! the same name in a folder of the cluster's own. An erasure of that name, or of a prefix of it, looks there
//! too. Like any soft-deleted stream, a stand-in goes with its last fork.

use crate::listing::NameRange;
use crate::{HashSeed, StreamName};

const FOLDER: &str = "_freshet/lost/";
const MAX_NAME_BYTES: usize = StreamName::MAX_BYTES - FOLDER.len();
/// How much is kept of a longer name. Its hash makes up the rest.
const KEPT_BYTES: usize = MAX_NAME_BYTES - 16;

pub fn name_for(source: &StreamName, seed: HashSeed) -> StreamName {
    in_folder(source, || seed.hash(source).to_string())
}

/// A name whose stand-in this is, and which has every prefix of the source's that [`range_for`] finds it by.
pub fn source_of(stand_in: &StreamName) -> Option<StreamName> {
    StreamName::new(stand_in.as_str().strip_prefix(FOLDER)?).ok()
}

/// A range with the stand-ins of these names. It begins a little early if `after` is very long.
pub fn range_for(NameRange { prefix, after }: &NameRange) -> NameRange {
    // No character of a name sorts before a space.
    let after = after.as_ref().map(|after| in_folder(after, || " ".to_owned()));
    NameRange { prefix: format!("{FOLDER}{prefix}"), after }
}

/// The name in the folder. One that does not fit is cut short, and given an `ending`.
fn in_folder(name: &StreamName, ending: impl FnOnce() -> String) -> StreamName {
    let name = name.as_str();
    let moved = if name.len() <= MAX_NAME_BYTES {
        format!("{FOLDER}{name}")
    } else {
        format!("{FOLDER}{}{}", &name[..name.floor_char_boundary(KEPT_BYTES)], ending())
    };
    StreamName::new(&moved).expect("it fits, and has no new segment but the last")
}
