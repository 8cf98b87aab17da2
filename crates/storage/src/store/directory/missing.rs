//! Treats a missing file as an ordinary result, since another process may delete any file.

use std::io::{self, ErrorKind};

/// Turns a "not found" error into `None`.
pub(super) fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
