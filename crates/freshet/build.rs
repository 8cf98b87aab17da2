//! Makes the lock file and the manifests count as sources of the binary.
//!
//! Cargo then lists them in `freshet.d`, by which the tests tell whether the binary is current.
//! Otherwise a test could run a server that was built before a dependency or a profile changed.

use std::{fs, io};

fn main() -> io::Result<()> {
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
