//! Replacing a file's contents whole, so that whoever could read the old ones reads the new ones.
//!
//! A rename is what keeps a reader from seeing half of a file. But it replaces a name, and so by itself would leave a
//! link's target as it was, and lose the file's owner and permissions.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf, absolute};

use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};

const ACCESS_LIST: &str = "system.posix_acl_access";
/// Linux's limit on an extended attribute.
const MAX_ACCESS_LIST_BYTES: usize = 64 << 10;
const READ_BY_ALL: u32 = 0o444;
const WRITTEN_BY_OWNER: u32 = 0o200;

/// The absolute path of the file that `path` leads to, which need not exist yet.
pub fn follow_links(path: &Path) -> io::Result<PathBuf> {
    match fs::canonicalize(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => match fs::read_link(path) {
            Ok(target) => follow_links(&path.with_file_name(target)),
            Err(_) => absolute(path),
        },
        resolved => resolved,
    }
}

/// Durably gives the path these contents, or creates it. A reader finds either the old contents or the new ones.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = follow_links(path)?;
    let folder = path.parent().ok_or(ErrorKind::IsADirectory)?;
    let mut draft =
        tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(folder)?;
    match fs::metadata(&path) {
        Ok(old) => copy_access(&path, &old, draft.as_file())?,
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) => return Err(error),
    }
    draft.write_all(contents)?;
    draft.as_file().sync_all()?;
    draft.persist(&path)?;
    File::open(folder)?.sync_all()
}

/// Like [`replace_file`], but the file stays the same, so that its hard links and a container's mount of it get the new
/// contents too. The path leads to a replacement only while the file itself is written.
pub fn rewrite_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = follow_links(path)?;
    let folder = path.parent().ok_or(ErrorKind::IsADirectory)?;
    let mut file = match fs::metadata(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return replace_file(&path, contents),
        old => open_to_write(&path, &old?)?,
    };
    let aside = tempfile::Builder::new().make_in(folder, |aside| fs::hard_link(&path, aside))?;
    replace_file(&path, contents)?;
    file.write_all(contents)?;
    file.set_len(contents.len() as u64)?;
    file.sync_all()?;
    aside.persist(&path)?;
    File::open(folder)?.sync_all()
}

/// Opens a file that is read-only too, for its owner.
fn open_to_write(path: &Path, old: &Metadata) -> io::Result<File> {
    let open = || File::options().write(true).open(path);
    open().or_else(|error| {
        fs::set_permissions(path, Permissions::from_mode(old.mode() | WRITTEN_BY_OWNER))
            .or(Err(error))?;
        let file = open();
        fs::set_permissions(path, old.permissions()).and(file)
    })
}

fn copy_access(path: &Path, old: &Metadata, draft: &File) -> io::Result<()> {
    // Only root may give a file away. If everybody may read the file, no reader depends on its owner.
    if let Err(error) = fchown(draft, Some(old.uid()), Some(old.gid()))
        && old.mode() & READ_BY_ALL != READ_BY_ALL
    {
        let advice = format!("its owner and group cannot be kept ({error}); run this as root");
        return Err(io::Error::other(advice));
    }
    let mut list = vec![0; MAX_ACCESS_LIST_BYTES];
    match getxattr(path, ACCESS_LIST, &mut list[..]) {
        Ok(length) => fsetxattr(draft, ACCESS_LIST, &list[..length], XattrFlags::empty())?,
        // The file has no list, but the draft may have got its folder's default.
        Err(_) => _ = fremovexattr(draft, ACCESS_LIST),
    }
    draft.set_permissions(old.permissions())
}

#[cfg(test)]
mod tests {
    use std::io::Seek;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_file_behind_links_is_created_and_replaced_and_keeps_its_permissions() {
        let folder = tempfile::tempdir().unwrap();
        let [file, near, far] = ["file", "near", "far"].map(|it| folder.path().join(it));
        symlink("file", &near).unwrap();
        symlink(&near, &far).unwrap();
        replace_file(&far, b"first").unwrap();
        for mode in [0o600, 0o640, 0o666, 0o444] {
            fs::set_permissions(&file, Permissions::from_mode(mode)).unwrap();
            replace_file(&far, &mode.to_be_bytes()).unwrap();
            assert_eq!(fs::read(&file).unwrap(), mode.to_be_bytes());
            assert_eq!(fs::metadata(&file).unwrap().mode() & 0o777, mode);
        }
        assert!(near.is_symlink() && far.is_symlink());
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 3);
    }

    /// A mount of the file alone holds on to the file as this handle does.
    #[test]
    fn a_mount_of_the_file_shows_every_change() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("file");
        fs::write(&file, "the first").unwrap();
        let mut mount = File::open(&file).unwrap();
        for contents in ["second", "and the third"] {
            rewrite_file(&file, contents.as_bytes()).unwrap();
            mount.rewind().unwrap();
            assert_eq!(io::read_to_string(&mount).unwrap(), contents);
        }
    }

    #[test]
    fn every_hard_link_to_a_file_shows_its_change() {
        let folder = tempfile::tempdir().unwrap();
        let [file, link] = ["file", "link"].map(|it| folder.path().join(it));
        fs::write(&file, "old").unwrap();
        fs::hard_link(&file, &link).unwrap();
        rewrite_file(&link, b"new").unwrap();
        assert_eq!([&file, &link].map(|it| fs::read(it).unwrap()), [b"new"; 2]);
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 2);
    }
}
