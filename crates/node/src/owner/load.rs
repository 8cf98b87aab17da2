//! Waking a cold stream. Its calls wait in order, and no other stream's do.

use std::sync::Arc;

use freshet_core::stream::{Head, Refusal};
use freshet_core::{NameHash, StreamName};
use freshet_host::Event;
use freshet_storage::ReadError;

use super::Owner;
use super::accept::Job;
use super::holdings::Holding;
use super::streams::Resident;
use crate::stripes::table_hash;

impl Owner {
    pub(super) async fn load(
        self: Arc<Self>,
        mut holding: Holding,
        name: StreamName,
        hash: NameHash,
    ) {
        self.base.host.note(Event::StreamLoaded);
        loop {
            let loaded = match self.base.archive.head(&holding.manifest, &name, hash).await {
                Ok(head) => Some(Ok(head)),
                Err(error) => self.diagnose(&holding, hash, error).await.map(Err),
            };
            if let Some(loaded) = loaded {
                return self.wake(&holding, &name, hash, loaded);
            }
            // A shard that is leaving turns back the calls that wait here as it goes.
            match self.holdings().find(hash) {
                Some(now) if now.open && now.epoch == holding.epoch => holding = now.clone(),
                _ => return,
            }
        }
    }

    /// What to answer when the runs of `holding` cannot be read, or `None` if they are merely out
    /// of date. The answer still needs confirming: a sealed owner's runs vanish too.
    pub(super) async fn diagnose(
        &self,
        holding: &Holding,
        hash: NameHash,
        error: ReadError,
    ) -> Option<Refusal> {
        let is_current = || {
            let same = |now: &Holding| now.open && Arc::ptr_eq(&now.manifest, &holding.manifest);
            self.holdings().find(hash).is_some_and(same)
        };
        if matches!(error, ReadError::Gone(_)) && is_current() {
            // A sweeper may have acted on a commit of which this owner has yet to hear.
            drop(self.take_turn().await);
        }
        match error {
            ReadError::Unavailable(_) => Some(Refusal::Unavailable),
            ReadError::Gone(_) if !is_current() => {
                self.base.host.note(Event::ReadReloaded);
                None
            }
            ReadError::Gone(_) | ReadError::Damaged(_) => Some(Refusal::Damaged(error.to_string())),
        }
    }

    fn wake(
        self: &Arc<Self>,
        loaded_from: &Holding,
        name: &StreamName,
        hash: NameHash,
        loaded: Result<Head, Refusal>,
    ) {
        let stripe = &mut *self.streams.lock(hash);
        // If the shard has been away meanwhile, a stream that is loading now is not this one.
        let Some(holding) =
            stripe.holdings.find(hash).filter(|now| now.open && now.epoch == loaded_from.epoch)
        else {
            return;
        };
        let is_named = |resident: &Resident| resident.hash == hash && resident.stream.name == *name;
        let Ok(mut entry) = stripe.table.find_entry(table_hash(hash), is_named) else {
            unreachable!("a stream that is loading leaves only with its shard");
        };
        let stream = &mut entry.get_mut().stream;
        let jobs = stream.loading.take().unwrap_or_default();
        stripe.bytes -= stream.bytes();
        match loaded {
            Ok(head) => {
                stream.head = head;
                jobs.into_iter().for_each(|job| self.decide_in_turn(holding, stream, job));
                stripe.bytes += stream.bytes();
            }
            Err(refusal) => {
                entry.remove();
                jobs.into_iter().for_each(|Job { reply, .. }| {
                    self.unconfirmed.push(reply, Err(refusal.clone()))
                });
            }
        }
    }
}
