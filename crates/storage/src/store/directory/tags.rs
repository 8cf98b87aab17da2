//! The [`Tag`] of a file, which comes from its metadata, so that a ranged read need not read all of it.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{Duration, UNIX_EPOCH};

use xxhash_rust::xxh3::xxh3_64;

use crate::Tag;

/// Whatever is replaced on a condition begins with its slot's number or with its checksum.
const HASHED_BYTES: u64 = 4096;

/// A file system that keeps only milliseconds or less drops most of the [random fraction](assign), so that
/// an earlier version's metadata can come back. There the tag covers the file's first bytes too.
pub(super) fn of(file: &File, metadata: &Metadata) -> io::Result<Tag> {
    let (length, fraction) = (metadata.len(), metadata.mtime_nsec());
    let mut tag = format!("{}-{length}-{}.{fraction}", metadata.ino(), metadata.mtime());
    if fraction % 1_000_000 == 0 {
        let mut front = vec![0; length.min(HASHED_BYTES) as usize];
        file.read_exact_at(&mut front, 0)?;
        tag += &format!("-{:x}", xxh3_64(&front));
    }
    Ok(Tag::new(&tag))
}

/// Gives a file that has just been written a tag of its own. Inodes are reused at once, and the
/// kernel's times are coarse, so the fraction of a second in the file's time becomes a `random` one.
pub(super) fn assign(file: &File, random: u64) -> io::Result<Tag> {
    let second = u64::try_from(file.metadata()?.mtime() - 1).unwrap_or_default();
    file.set_modified(UNIX_EPOCH + Duration::new(second, (random % 1_000_000_000) as u32))?;
    of(file, &file.metadata()?)
}
