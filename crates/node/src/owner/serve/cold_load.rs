//! Loading a cold stream's head, or some of a stream's producers, from the runs. The stream's calls
//! wait in order meanwhile, and no other stream's do. So nothing that is being loaded can change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_admission::Tenant;
use freshet_core::stream::{ProducerId, ProducerState, Refusal, StreamHead};
use freshet_core::{NameHash, StreamName};
use freshet_host::Event;
use freshet_storage::ReadError;
use freshet_storage::lsm::StreamRef;
use futures::future::join_all;

use crate::owner::Owner;
use crate::owner::serve::append::PendingCall;
use crate::owner::serve::producer_cache::ProducerCache;
use crate::owner::serve::stream::{ResidentStream, StripeEntry};
use crate::owner::shards::owned::OwnedShard;

/// The number of waiting calls that are decided in one round, with their producers fetched in
/// parallel. It bounds both a stream's GETs in flight and the time for which its stripe is locked.
const CALLS_PER_ROUND: usize = 128;

/// What a stream's calls have been waiting for.
enum Loaded {
    Head(Box<StreamHead>),
    /// The head cannot be read.
    Failed(Refusal),
    Producers {
        rows: BTreeMap<ProducerId, Option<ProducerState>>,
        failed: BTreeMap<ProducerId, Refusal>,
    },
}

impl Owner {
    pub(crate) async fn load(
        self: Arc<Self>,
        tenant: Tenant,
        mut owned: OwnedShard,
        name: StreamName,
        hash: NameHash,
    ) {
        self.context.host.note(Event::StreamLoaded);
        self.loads_under_way.fetch_add(1, Relaxed);
        loop {
            let loaded =
                match self.context.run_reader.head(tenant, &owned.manifest, &name, hash).await {
                    Ok(head) => Some(Loaded::Head(Box::new(head))),
                    Err(error) => self.diagnose(&owned, hash, error).await.map(Loaded::Failed),
                };
            if let Some(loaded) = loaded {
                self.wake(&owned, &name, hash, loaded);
                break;
            }
            // A shard that is leaving turns back the calls that wait here as it goes.
            match self.holdings().find(hash) {
                Some(now) if now.open && now.epoch == owned.epoch => owned = now.clone(),
                _ => break,
            }
        }
        self.loads_under_way.fetch_sub(1, Relaxed);
    }

    /// Starts the next round of the calls that wait on the stream, if any do. No round may be under
    /// way.
    pub(crate) fn load_producers(
        self: &Arc<Self>,
        owned: &OwnedShard,
        stream: &ResidentStream,
        hash: NameHash,
    ) {
        let Some(waiting) = &stream.loading else { return };
        let tenant = waiting.front().map_or(Tenant::DEFAULT, |job| job.reply.class.tenant);
        let wanted = waiting.iter().take(CALLS_PER_ROUND).filter_map(PendingCall::producer);
        let wanted = BTreeSet::from_iter(wanted.filter(|it| stream.lacks_producer(it)).cloned());
        let (this, owned) = (self.clone(), owned.clone());
        let (name, id) = (stream.name.clone(), stream.head.id);
        self.context.host.detach(async move {
            let (run_reader, stream) =
                (&this.context.run_reader, StreamRef { name: &name, hash, id });
            let results =
                wanted.iter().map(|it| run_reader.producer(tenant, &owned.manifest, stream, it));
            let results = join_all(results).await;
            let (mut rows, mut failed) = (BTreeMap::new(), BTreeMap::new());
            for (producer, result) in wanted.into_iter().zip(results) {
                match result {
                    Ok(row) => {
                        row.iter().for_each(|_| this.context.host.note(Event::ProducerLoaded));
                        rows.insert(producer, row);
                    }
                    // If the runs were merely out of date, the next round asks again.
                    Err(error) => {
                        let refusal = this.diagnose(&owned, hash, error).await;
                        failed.extend(refusal.map(|refusal| (producer, refusal)));
                    }
                }
            }
            this.wake(&owned, &name, hash, Loaded::Producers { rows, failed });
        });
    }

    /// What to answer when the runs of `holding` cannot be read, or `None` if they are merely out
    /// of date. The answer still needs confirming: a sealed owner's runs vanish too.
    pub(crate) async fn diagnose(
        &self,
        owned: &OwnedShard,
        hash: NameHash,
        error: ReadError,
    ) -> Option<Refusal> {
        let is_current = || {
            let same = |now: &OwnedShard| now.open && Arc::ptr_eq(&now.manifest, &owned.manifest);
            self.holdings().find(hash).is_some_and(same)
        };
        if matches!(error, ReadError::Gone(_)) && is_current() {
            // A sweeper may have acted on a commit of which this owner has yet to hear.
            drop(self.take_turn().await);
            self.context.claims.check_not_deposed().await;
        }
        match error {
            ReadError::Unavailable(_) => Some(Refusal::Unavailable),
            ReadError::Lost(lost) => Some(Refusal::Lost { first: lost.start, next: lost.end }),
            ReadError::Gone(_) if !is_current() => {
                self.context.host.note(Event::ReadReloaded);
                None
            }
            ReadError::Gone(_) | ReadError::Damaged(_) | ReadError::Unreadable(_) => {
                self.report_failed_read(owned, &error);
                Some(Refusal::Damaged(error.to_string()))
            }
        }
    }

    fn wake(
        self: &Arc<Self>,
        loaded_from: &OwnedShard,
        name: &StreamName,
        hash: NameHash,
        loaded: Loaded,
    ) {
        let stripe = &mut *self.streams.lock(hash);
        // If the shard has been away meanwhile, a stream that is loading now is not this one.
        let Some(owned) =
            stripe.holdings.find(hash).filter(|now| now.open && now.epoch == loaded_from.epoch)
        else {
            return;
        };
        let key = self.context.hasher.key(name, hash);
        let is_named =
            |resident: &StripeEntry| resident.key == key && resident.stream.name == *name;
        let Ok(mut entry) = stripe.table.find_entry(key.table_hash, is_named) else {
            unreachable!("a stream that is loading leaves only with its shard");
        };
        let stream = &mut entry.get_mut().stream;
        let mut jobs = stream.loading.take().unwrap_or_default();
        stripe.bytes -= stream.bytes();
        let mut unreadable = BTreeMap::new();
        match loaded {
            Loaded::Head(head) => stream.head = *head,
            Loaded::Failed(refusal) => {
                entry.remove();
                let refuse =
                    |job: PendingCall| self.unconfirmed.push(job.reply, Err(refusal.clone()));
                return jobs.into_iter().for_each(refuse);
            }
            Loaded::Producers { rows, failed } => {
                unreadable = failed;
                if !rows.is_empty() {
                    stream
                        .producers
                        .get_or_insert_with(|| ProducerCache::new(self.context.hasher))
                        .set_fetched(rows);
                }
            }
        }

        for _ in 0..CALLS_PER_ROUND {
            let Some(job) = jobs.pop_front() else { break };
            let lacking = job.producer().filter(|producer| stream.lacks_producer(producer));
            match lacking.and_then(|producer| unreadable.get(producer)) {
                Some(refusal) => self.unconfirmed.push(job.reply, Err(refusal.clone())),
                None => self.decide_in_turn(owned, stream, job),
            }
            if let Some(stuck) = stream.loading.take() {
                stuck.into_iter().rev().for_each(|job| jobs.push_front(job));
                break;
            }
        }
        if let Some(cache) = &mut stream.producers {
            cache.set_fetched(BTreeMap::new());
        }
        stream.loading = Some(jobs).filter(|jobs| !jobs.is_empty());
        stripe.bytes += stream.bytes();
        self.load_producers(owned, stream, hash);
    }
}
