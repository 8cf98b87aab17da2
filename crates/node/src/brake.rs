//! Stopping a node that has found that it must not go on.

use freshet_core::codec::DecodeError;
use freshet_host::watch;
use freshet_storage::checkpoint::ForeignEntry;
use freshet_storage::mark::Mismatch;

use crate::base::until;

/// Why a node must stop, since going on could destroy something.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fatal {
    #[error(transparent)]
    Mismatch(#[from] Mismatch),
    #[error(
        "the store overwrote an object despite If-None-Match; Freshet needs a store that honours \
         conditional writes"
    )]
    Unconditional,
    #[error("cannot read what the database holds: {0}")]
    Unreadable(#[from] DecodeError),
}

impl Fatal {
    pub(crate) fn behind(evidence: impl ToString) -> Self {
        Mismatch::Behind(evidence.to_string()).into()
    }
}

impl From<ForeignEntry> for Fatal {
    fn from(entry: ForeignEntry) -> Self {
        Self::behind(entry)
    }
}

/// Stops the whole node, from wherever the reason comes to light.
#[derive(Clone, Default)]
pub(crate) struct Brake(watch::Sender<Option<Fatal>>);

impl Brake {
    /// Never returns: the caller is stopped with everything else.
    pub async fn pull<T>(&self, fatal: impl Into<Fatal>) -> T {
        self.0.send_modify(|reason| *reason = reason.take().or(Some(fatal.into())));
        std::future::pending().await
    }

    pub async fn unless<T>(&self, result: Result<T, impl Into<Fatal>>) -> T {
        match result.map_err(Into::into) {
            Ok(value) => value,
            Err(fatal) => self.pull(fatal).await,
        }
    }

    pub async fn pulled(&self) -> Fatal {
        until(&self.0, Clone::clone).await
    }

    /// Runs `work`, unless the brake is pulled first.
    pub async fn guard<T>(&self, work: impl Future<Output = T>) -> Result<T, Fatal> {
        tokio::select! {
            biased;
            fatal = self.pulled() => Err(fatal),
            done = work => Ok(done),
        }
    }
}
