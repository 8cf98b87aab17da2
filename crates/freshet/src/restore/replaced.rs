//! Tells which undos an overwrite has ended or not begun, as `freshet rm` does for a deletion.
//!
//! The answer to a replacement is that of an append, and may be lost in a failover. So this compares the kept streams
//! before the restore with those after it.

use std::collections::BTreeMap;

use freshet_client::{Answer, Client, ConditionalItem, Error, Op, Refusal, StreamName, Timestamp};
use freshet_core::stream::KeptStream;
use freshet_core::undo::Deletion;
use freshet_node::ItemOutcome;
use futures::TryStreamExt;
use parking_lot::Mutex;

use crate::cli::deleted_pages;

/// Each name's kept streams, oldest first.
type KeptByName = BTreeMap<StreamName, Vec<Deletion>>;

pub struct ReplacedStreams<'a> {
    client: &'a Client,
    prefix: &'a str,
    kept_before: Result<KeptByName, Error>,
    /// Each name for which a replacement was not refused, and whether that is known to have been done.
    names: Mutex<BTreeMap<StreamName, bool>>,
}

impl<'a> ReplacedStreams<'a> {
    /// For a restore that has yet to replace any stream under the `prefix`.
    pub async fn begin(client: &'a Client, prefix: &'a str) -> Self {
        let kept_before = list_kept(client, prefix).await;
        Self { client, prefix, kept_before, names: Mutex::default() }
    }

    pub fn note(&self, items: &[ConditionalItem], outcomes: &[ItemOutcome]) {
        for (ConditionalItem { item, .. }, outcome) in items.iter().zip(outcomes) {
            if let (
                Op::Replace(_),
                Ok(outcome @ (Ok(Answer::Appended(_)) | Err(Refusal::Unknown))),
            ) = (&item.op, outcome)
            {
                self.names.lock().insert(item.name.clone(), outcome.is_ok());
            }
        }
    }

    /// Names what can no longer be brought back. A replacement in doubt was done, unless the restore `has_failures`.
    pub async fn report(&self, has_failures: bool) {
        let mut names = std::mem::take(&mut *self.names.lock());
        names.retain(|_, is_done| *is_done || !has_failures);
        if names.is_empty() {
            return;
        }
        let kept_after = list_kept(self.client, self.prefix).await;
        let (before, after) = match (&self.kept_before, &kept_after) {
            (Ok(before), Ok(after)) => (before, after),
            (Err(error), _) | (_, Err(error)) => {
                return eprintln!(
                    "Some replaced streams may not be kept, and cannot be named: {error}"
                );
            }
        };
        for name in names.keys() {
            let [before, after] = [before, after].map(|it| it.get(name).map_or(&[][..], |it| it));
            if after.iter().all(|it| before.contains(it)) {
                eprintln!(
                    "not kept: {name}: the stream that has been replaced cannot be brought back"
                );
            } else if before.len() >= KeptStream::MAX_PER_NAME {
                eprintln!(
                    "not kept: {name}: the oldest deleted stream of that name can no longer be brought back"
                );
            }
        }
    }
}

async fn list_kept(client: &Client, prefix: &str) -> Result<KeptByName, Error> {
    let mut pages = std::pin::pin!(deleted_pages(client, prefix, None, Timestamp(0)));
    let mut kept = KeptByName::new();
    while let Some(page) = pages.try_next().await? {
        for stream in page.streams {
            kept.entry(stream.name.clone()).or_default().push(stream.deletion());
        }
    }
    Ok(kept)
}
