//! Reading the small files that a connection's options name.

use std::io;
use std::path::Path;

/// The file's text, which is in UTF-8 unless a byte order mark says otherwise. It blocks.
pub fn read_text(path: &Path) -> io::Result<String> {
    let name_it = |error| io::Error::other(format!("cannot read {}: {error}", path.display()));
    Ok(encoding_rs::UTF_8.decode(&std::fs::read(path).map_err(name_it)?).0.into_owned())
}
