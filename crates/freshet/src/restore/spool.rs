//! The folder on this machine for the [`Spool`] of an overwrite that may not hold its backup.

use std::env;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;

use freshet_storage::DirectoryStore;
use freshet_storage::backup::Spool;

pub struct SpoolFolder(pub PathBuf);

impl SpoolFolder {
    /// The folder for restores of streams under this prefix, in the user's folder for state.
    pub fn of(prefix: &str) -> Self {
        // A folder that all users share would let any of them give ops to this one's token.
        let in_home = || env::home_dir().unwrap_or_default().join(".local/state");
        let state = env::var_os("XDG_STATE_HOME").map_or_else(in_home, PathBuf::from);
        Self(state.join("freshet").join(Spool::name_for(prefix)))
    }

    /// The spool, if an earlier run has left the folder.
    pub fn find(&self) -> anyhow::Result<Option<Spool>> {
        self.0.is_dir().then(|| self.open()).transpose()
    }

    /// Only this user may read the folder. If it cannot be made, only the streams that need it fail.
    pub fn create(&self) -> anyhow::Result<Spool> {
        _ = DirBuilder::new().recursive(true).mode(0o700).create(&self.0);
        self.open()
    }

    fn open(&self) -> anyhow::Result<Spool> {
        Ok(Spool(Arc::new(DirectoryStore::new(&self.0)?)))
    }
}
