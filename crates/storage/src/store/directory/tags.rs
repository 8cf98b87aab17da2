//! The [`Tag`] of a file, which comes from its metadata, so that a ranged read need not read all of it.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use crate::Tag;

pub(super) fn of(file: &Metadata) -> Tag {
    Tag::new(&format!("{}-{}-{}.{}", file.ino(), file.len(), file.mtime(), file.mtime_nsec()))
}

/// Gives a file that has just been written a tag of its own. Inodes are reused at once, and the
/// kernel's times are coarse, so the fraction of a second in the file's time becomes a `random` one.
pub(super) fn assign(file: &File, random: u64) -> io::Result<Tag> {
    let second = u64::try_from(file.metadata()?.mtime() - 1).unwrap_or_default();
    file.set_modified(UNIX_EPOCH + Duration::new(second, (random % 1_000_000_000) as u32))?;
    Ok(of(&file.metadata()?))
}
