//! Finding the programs that a cluster is made of, and saying how to get one that is missing.

use std::env;
use std::path::{self, Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, anyhow};

use crate::freshness;

/// The server: `$FRESHET_BIN`, or else the one in the build directory, if that is current.
pub fn freshet() -> Result<PathBuf> {
    static FOUND: OnceLock<PathBuf> = OnceLock::new();
    find_built("freshet", "FRESHET_BIN", &FOUND)
}

/// The same for `freshet-lab`, which serves the stand-in store.
pub fn freshet_lab() -> Result<PathBuf> {
    static FOUND: OnceLock<PathBuf> = OnceLock::new();
    find_built("freshet-lab", "FRESHET_LAB_BIN", &FOUND)
}

/// The mock of the next release: `$FRESHET_NEXT_BIN`, or else the one in the build directory, if that is current.
pub fn next_release() -> Result<PathBuf> {
    let (variable, remedy) = ("FRESHET_NEXT_BIN", "run scripts/build-next-release");
    let dirs = build_dirs().map(|dir| dir.join("next-release/debug"));
    let binary = find("freshet", variable, dirs, remedy)?;
    if env::var_os(variable).is_none() {
        freshness::ensure_current(&binary).context(remedy)?;
    }
    Ok(binary)
}

/// The server of the last release: `$FRESHET_LAST_BIN`, or else the one in the build directory.
pub fn last_release() -> Result<PathBuf> {
    let dirs = build_dirs().map(|dir| dir.join("last-release/target/debug"));
    find("freshet", "FRESHET_LAST_BIN", dirs, "run scripts/build-last-release")
}

pub fn weed() -> Result<PathBuf> {
    let installed = build_dirs().map(|dir| dir.join("tools/seaweedfs/bin"));
    find("weed", "FRESHET_WEED_BIN", installed.chain(search_path()), "run scripts/install")
}

pub fn azurite() -> Result<PathBuf> {
    let installed = Path::new(env!("CARGO_MANIFEST_DIR")).join("../azurite/node_modules/.bin");
    let dirs = std::iter::once(installed).chain(search_path());
    find("azurite-blob", "FRESHET_AZURITE_BIN", dirs, "run scripts/install")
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

/// Finds a binary of this workspace, and refuses a stale one. `found` remembers the first success,
/// so that editing a source does not end a long run halfway.
fn find_built(name: &str, variable: &str, found: &OnceLock<PathBuf>) -> Result<PathBuf> {
    if let Some(binary) = found.get() {
        return Ok(binary.clone());
    }
    let remedy = format!("run `{}`", build_command());
    let binary = find(name, variable, build_dirs().take(2), &remedy)?;
    let is_chosen = env::var_os(variable).is_some();
    let is_this_program = binary == env::current_exe()?;
    if !is_chosen && !is_this_program {
        freshness::ensure_current(&binary).map_err(|why| {
            anyhow!("`{name}` needs building ({why:#}): {remedy}, or set {variable}")
        })?;
    }
    Ok(found.get_or_init(|| binary).clone())
}

/// The command that builds the binaries in the running executable's profile.
fn build_command() -> String {
    let profile_dir = build_dirs().find(|dir| dir.join("deps").is_dir());
    match profile_dir.as_deref().and_then(Path::file_name).and_then(|name| name.to_str()) {
        None | Some("debug") => "cargo build --workspace".to_owned(),
        Some(profile) => format!("cargo build --workspace --profile {profile}"),
    }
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
