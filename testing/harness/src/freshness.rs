//! Detects a binary of this workspace that is older than its sources.
//!
//! Cargo builds no other package's binary for a test, so a test could pass against yesterday's
//! server. Building from inside a test would take the cores of the timing tests beside it. So this
//! only checks, as `make --question` does, against the dep-info file that Cargo writes beside each
//! binary. That costs one `stat` for each source file, and takes no lock.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};

/// Fails if `binary` is in a build directory of Cargo's, and a source has changed since its build.
/// A binary that was copied elsewhere, such as to another machine, has no sources to compare with.
pub fn ensure_current(binary: &Path) -> Result<()> {
    if !binary.with_file_name("deps").is_dir() {
        return Ok(());
    }
    let built = modified(binary)?;
    let dep_info = binary.with_extension("d");
    let rule =
        fs::read_to_string(&dep_info).with_context(|| format!("reading {}", dep_info.display()))?;
    // Git's files are listed for the commit in `--version`. A commit alone changes no behaviour.
    for source in prerequisites(&rule)?.into_iter().filter(|file| !file.ends_with("HEAD")) {
        ensure!(modified(&source)? <= built, "{} has changed", source.display());
    }
    Ok(())
}

/// The files after the colon of a Makefile rule. A backslash escapes a space within a path.
fn prerequisites(rule: &str) -> Result<Vec<PathBuf>> {
    let (_, files) = rule.split_once(": ").context("the dep-info file lists no sources")?;
    let files = files.trim().replace("\\ ", "\0");
    Ok(files.split(' ').map(|file| file.replace('\0', " ").into()).collect())
}

fn modified(file: &Path) -> Result<SystemTime> {
    let time = fs::metadata(file).and_then(|metadata| metadata.modified());
    time.with_context(|| format!("reading {}", file.display()))
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::time::Duration;

    use super::*;

    fn write_at(file: &Path, second: u64) {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(second);
        File::create(file).unwrap().set_modified(time).unwrap();
    }

    #[test]
    fn a_binary_is_stale_once_a_source_is_edited_or_removed_unless_it_is_a_copy() {
        let dir = tempfile::tempdir().unwrap();
        let root = dir.path().display();
        let binary = dir.path().join("server");
        let source = dir.path().join("with space.rs");
        let rule = format!("{root}/server: {root}/HEAD {root}/main.rs {root}/with\\ space.rs\n");
        fs::create_dir(dir.path().join("deps")).unwrap();
        write_at(&dir.path().join("main.rs"), 1);
        write_at(&dir.path().join("HEAD"), 3);
        write_at(&source, 1);
        write_at(&binary, 2);
        ensure_current(&binary).expect_err("nothing says what it was built from");
        fs::write(dir.path().join("server.d"), rule).unwrap();
        ensure_current(&binary).unwrap();

        write_at(&source, 3);
        assert!(ensure_current(&binary).unwrap_err().to_string().contains("with space.rs"));
        fs::remove_file(&source).unwrap();
        ensure_current(&binary).unwrap_err();

        fs::remove_dir(dir.path().join("deps")).unwrap();
        ensure_current(&binary).unwrap();
    }
}
