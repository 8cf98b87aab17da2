//! Files that a node reads again while it runs, so that keys and certificates change without a restart.

use std::path::PathBuf;

use anyhow::Context;
use tracing::{info, warn};

use crate::{text, timing};

/// Gives `take` the files' contents now, and again whenever they change. Only this first time is a
/// failure an error. Later it is logged once, and whatever was taken last stays in force.
pub fn watch<const N: usize>(
    paths: [PathBuf; N],
    take: impl Fn(&[Vec<u8>; N]) -> anyhow::Result<()> + Send + 'static,
) -> anyhow::Result<()> {
    let first = read(&paths)?;
    take(&first).with_context(|| format!("cannot use {}", paths[0].display()))?;
    let mut seen = Some(first);
    std::thread::Builder::new().name("files".into()).spawn(move || {
        loop {
            std::thread::sleep(timing::RELOAD_FILES_EVERY);
            let contents = read(&paths);
            if contents.as_ref().ok() == seen.as_ref() {
                continue;
            }
            seen = contents.as_ref().ok().cloned();
            let file = paths[0].display();
            match contents.and_then(|contents| take(&contents)) {
                Ok(()) => info!(%file, "a changed file is now in force"),
                Err(error) => warn!(%file, "a change is ignored: {error:#}"),
            }
        }
    })?;
    Ok(())
}

fn read<const N: usize>(paths: &[PathBuf; N]) -> anyhow::Result<[Vec<u8>; N]> {
    let mut contents = [const { Vec::new() }; N];
    for (path, content) in paths.iter().zip(&mut contents) {
        *content = text::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    }
    Ok(contents)
}
