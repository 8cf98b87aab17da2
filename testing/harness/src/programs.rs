//! Finding the programs that a cluster is made of, and saying how to get one that is missing.

use std::env;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result};

pub fn freshet() -> Result<PathBuf> {
    find("freshet", "FRESHET_BIN", build_dirs().take(2), "run `cargo build --workspace`")
}

pub fn freshet_lab() -> Result<PathBuf> {
    find("freshet-lab", "FRESHET_LAB_BIN", build_dirs().take(2), "run `cargo build --workspace`")
}

pub fn weed() -> Result<PathBuf> {
    let installed = build_dirs().map(|dir| dir.join("tools/seaweedfs/bin"));
    find("weed", "FRESHET_WEED_BIN", installed.chain(search_path()), "run scripts/install")
}

pub fn pgbouncer() -> Result<PathBuf> {
    let dirs = search_path().chain([PathBuf::from("/usr/sbin")]);
    find("pgbouncer", "FRESHET_PGBOUNCER_BIN", dirs, "run `apt-get install pgbouncer`")
}

/// The directory of PostgreSQL's programs. Debian keeps one for each version, off the `PATH`.
pub fn postgres_dir() -> Result<PathBuf> {
    let versions = std::fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
    let mut debian: Vec<_> = versions.map(|version| version.path().join("bin")).collect();
    debian.sort();
    let dirs = debian.into_iter().rev().chain(search_path());
    let server =
        find("postgres", "FRESHET_POSTGRES_BIN", dirs, "run `apt-get install postgresql`")?;
    Ok(server.canonicalize()?.with_file_name(""))
}

fn find(
    name: &str,
    variable: &str,
    dirs: impl Iterator<Item = PathBuf>,
    remedy: &str,
) -> Result<PathBuf> {
    if let Some(chosen) = env::var_os(variable) {
        return Ok(path::absolute(chosen)?);
    }
    let found = dirs.map(|dir| dir.join(name)).find(|candidate| candidate.is_file());
    found.with_context(|| format!("found no `{name}`: {remedy}, or set {variable}"))
}

/// The running executable's directory and those above it. A test runs one below the binaries.
fn build_dirs() -> impl Iterator<Item = PathBuf> {
    let executable = env::current_exe().unwrap_or_default();
    executable.ancestors().skip(1).map(Path::to_owned).collect::<Vec<_>>().into_iter()
}

fn search_path() -> impl Iterator<Item = PathBuf> {
    env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect::<Vec<_>>().into_iter()
}
