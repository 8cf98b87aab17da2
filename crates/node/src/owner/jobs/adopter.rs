//! Shards arriving. All that can be read early is, so that one round trip to the store lies between
//! a shard's arrival and its first decision. Reading early only fills caches, and needs no right.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::cluster::{ClusterMap, Job, Plan, Shard};
use freshet_core::{NameHash, StreamName};
use freshet_host::Event;
use freshet_meta::{MetadataSnapshot, Wanted};
use freshet_storage::lsm::Manifest;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::owner::Owner;
use crate::owner::serve::presence::RECONNECT_GRACE;
use crate::owner::shards::owned::{OwnedShard, ShardSet};

impl Owner {
    /// Fills the caches for the shards that are planned to come here, and then says so.
    pub(crate) async fn expect_shards(self: Arc<Self>) {
        let (mut maps, mut expected) = (self.context.map_watcher.maps(), Vec::new());
        loop {
            let map = maps.borrow_and_update().clone();
            let planned = map.shards().iter().filter(|s| s.plan == Some(Plan::Move(self.epoch)));
            // This loading is not declared, so it is left out where nodes have died already.
            let planned = planned.filter(|shard| {
                let jobs = shard.owner().map(Job::Recovery).into_iter();
                jobs.chain([Job::Adoption(shard.id())]).all(|job| map.jobs().crashes(job) == 0)
            });
            let known = std::mem::replace(&mut expected, planned.cloned().collect());
            let news: Vec<_> = expected.iter().filter(|s| !known.contains(s)).cloned().collect();
            if !news.is_empty() {
                let (run_reader, (manifests, _)) =
                    (&self.context.run_reader, self.manifests(&news).await);
                let filters = self.warm(&manifests);
                // A survey reads every node's report, which idle shards are not worth.
                if manifests.iter().any(|it| it.is_active(self.context.host.wall()))
                    && let Ok(survey) = self.context.metadata.read_heartbeats().await
                {
                    self.arrivals.note_loads(&news, &survey);
                }
                filters.await;
                join_all(manifests.iter().map(|it| run_reader.prefetch_directories(it))).await;
            }
            self.arrivals.set_ready(&expected);
            maps.changed().await;
        }
    }

    pub(crate) async fn adopt_shards(self: Arc<Self>) {
        let (mut maps, mut changes) = (self.context.map_watcher.maps(), self.holdings.subscribe());
        let (mut adoptions, mut begun) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            // In this order: a released shard leaves the holdings only after the map shows it gone.
            let holdings = changes.borrow_and_update().clone();
            let map = maps.borrow_and_update().clone();
            let is_new =
                |shard: &&Shard| holdings.find(shard.id()).is_none() && begun.insert(shard.id());
            let arrived: Vec<_> = map.shards_of(self.epoch).filter(is_new).cloned().collect();
            let (suspects, others): (Vec<_>, Vec<_>) = arrived.into_iter().partition(|shard| {
                shard.deferred.is_some() || map.jobs().is_suspect(Job::Adoption(shard.id()))
            });
            let groups = suspects.into_iter().map(|shard| vec![shard]).chain([others]);
            for shards in groups.filter(|shards| !shards.is_empty()) {
                adoptions.push(self.adopt(shards, map.clone()));
            }
            tokio::select! {
                biased;
                Some(adopted) = adoptions.next() => adopted.iter().for_each(|shard| {
                    begun.remove(&shard.id());
                }),
                _ = maps.changed() => {}
                _ = changes.changed() => {}
            }
        }
    }

    /// Returns the shards, each of which is now held or else may be tried again.
    async fn adopt(self: &Arc<Self>, shards: Vec<Shard>, given_by: Arc<ClusterMap>) -> Vec<Shard> {
        let inherited = shards.iter().filter(|shard| shard.inherited);
        let jobs = inherited.map(|shard| Job::Adoption(shard.id())).collect();
        let declared = self.context.quarantine.declare(jobs);
        let (Some(attempt), (mut manifests, mut ledger)) =
            join(declared, self.manifests(&shards)).await
        else {
            // This epoch is sealed, or must be for the shard to be suspended.
            return self.end().await;
        };
        if let [shard] = &shards[..]
            && let Some(log) = &shard.deferred
        {
            if !self.replay_deferred(shard, log).await {
                attempt.forget();
                // This turns back the calls that are parked for the shard, which has stopped.
                self.change_holdings(|_| {});
                return shards;
            }
            (manifests, ledger) = self.manifests(&shards).await;
        }
        // Readers are not to be shown a head, from a cached row, that the salvage is bound to lose.
        for (shard, manifest) in shards.iter().zip(&manifests) {
            if shard.loss_accepted_in().is_some() {
                self.context.run_reader.forget(manifest.tables(), |_| false);
            }
        }
        // If the database forgot this handoff, the last owner's heirs would never see what is
        // written here. So the mark comes first, in the time that filters and heads take anyway.
        let filters = self.warm(&manifests);
        self.change_holdings(|holdings| holdings.arriving.extend(manifests.iter().cloned()));
        let mark = async {
            self.save_mark(&ledger).await;
            self.context.claims.is_still_held(&ledger).await
        };
        let (is_confirmed, ()) = join(mark, filters).await;

        // That vouches for the map as it is now, which may have leapt so far ahead that nothing
        // shows whether it is of the same log.
        let then = self.context.map().fingerprint_at(given_by.position);
        let is_sound = is_confirmed && then == Some(given_by.fingerprint());
        self.change_holdings(|holdings| {
            holdings.arriving.retain(|arriving| shards.iter().all(|s| s.range != arriving.range));
            if is_sound {
                for (shard, manifest) in shards.iter().zip(manifests) {
                    self.context.host.note(Event::ShardAdopted);
                    let (host, mut manifest) = (&self.context.host, Arc::unwrap_or_clone(manifest));
                    let had_readers = manifest.await_readers(host.wall() + RECONNECT_GRACE);
                    let mut owned = OwnedShard::new(manifest, shard.epoch, host);
                    owned.uncommitted_grace = had_readers.then(|| host.now());
                    owned.read_only = shard.loss_accepted_in().is_some();
                    if let Some(ops_per_s) = self.arrivals.take_load(shard.id()) {
                        owned.meter.start_from(ops_per_s);
                    }
                    holdings.shards.push(owned);
                }
                holdings.shards.sort_by_key(OwnedShard::id);
            }
        });
        attempt.complete();
        if is_sound {
            tracing::info!(shards = shards.len(), "adopted shards");
        }
        shards
    }

    /// The manifests of these shards, and the ledger that they were read from.
    async fn manifests(&self, shards: &[Shard]) -> (Vec<Arc<Manifest>>, MetadataSnapshot) {
        let ids = shards.iter().map(Shard::id).collect();
        let ledger = self.own_ledger(Wanted::Shards(self.epoch, ids)).await;
        let manifest =
            |shard: &Shard| Manifest::from_rows(shard.range, &ledger.tables).map(Arc::new);
        let manifests = shards.iter().map(manifest).collect::<Result<_, _>>();
        (self.context.fatal.unwrap_or_stop(manifests).await, ledger)
    }

    /// The loads begin with this call, not with the first poll.
    fn warm(&self, manifests: &[Arc<Manifest>]) -> impl Future<Output = ()> + use<> {
        join_all(manifests.iter().map(|manifest| self.context.run_reader.warm(manifest))).map(drop)
    }

    /// Fetches the head that a parked call will need, if its shard is being adopted.
    pub(crate) fn fetch_ahead(
        &self,
        tenant: Tenant,
        holdings: &ShardSet,
        name: &StreamName,
        hash: NameHash,
    ) {
        if let Some(manifest) = holdings.arriving.iter().find(|m| m.range.contains(hash)) {
            let (run_reader, manifest, name) =
                (self.context.run_reader.clone(), manifest.clone(), name.clone());
            self.context.host.detach(async move {
                run_reader.prefetch_head(tenant, &manifest, &name, hash).await
            });
        }
    }
}
