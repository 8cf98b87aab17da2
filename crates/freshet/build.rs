//! Tells the binary its commit, and makes the lock file and the manifests count as its sources.
//!
//! No other crate knows the commit, so a new commit rebuilds no other.

use std::path::Path;
use std::process::Command;
use std::{fs, io};

fn main() -> io::Result<()> {
    let commit = archived_commit().or_else(checked_out_commit);
    let commit = commit.as_deref().and_then(|hash| hash.get(..8)).unwrap_or("unknown commit");
    println!("cargo::rustc-env=BUILT_FROM_COMMIT={commit}");
    watch_manifests()
}

/// The commit that `git archive` has written in place of the file's placeholder.
fn archived_commit() -> Option<String> {
    fs::read_to_string("archived-commit").ok().filter(|text| !text.starts_with('$'))
}

fn checked_out_commit() -> Option<String> {
    // A copy of the sources may lie within some other repository, whose commits mean nothing here.
    git(&["rev-parse", "--show-prefix"]).filter(|prefix| prefix == "crates/freshet/")?;
    // HEAD's log grows with every commit, checkout and reset. Cargo would take a missing file for a
    // changed one at every build.
    for name in ["HEAD", "logs/HEAD"] {
        let file = git(&["rev-parse", "--git-path", name])?;
        if Path::new(&file).exists() {
            println!("cargo::rerun-if-changed={file}");
        }
    }
    git(&["rev-parse", "HEAD"])
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// Has Cargo list these files in `freshet.d`, by which the tests tell whether the binary is current.
/// Otherwise a test could run a server that was built before a dependency or a profile changed.
fn watch_manifests() -> io::Result<()> {
    println!("cargo::rerun-if-changed=../../Cargo.lock");
    println!("cargo::rerun-if-changed=../../Cargo.toml");
    for entry in fs::read_dir("..")? {
        let manifest = entry?.path().join("Cargo.toml");
        if manifest.is_file() {
            println!("cargo::rerun-if-changed={}", manifest.display());
        }
    }
    Ok(())
}
