//! Shards arriving, splitting and leaving.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_core::NameHash;
use freshet_core::cluster::{Command, Heir, Plan, Shard, placement, suspicion};
use freshet_core::codec::Versioned;
use freshet_host::Event;
use freshet_meta::{Commit, Wanted};
use freshet_storage::run::Manifest;
use futures::future::{join_all, join3};

use super::Owner;
use super::accept::Job;
use super::holdings::Holding;
use crate::peer::wire::Update;

impl Owner {
    pub(super) async fn adopt_shards(self: Arc<Self>) {
        let (mut maps, mut changes) = (self.base.follower.maps(), self.holdings.subscribe());
        loop {
            // In this order: a released shard leaves the holdings only after the map shows it gone.
            let holdings = changes.borrow_and_update().clone();
            let map = maps.borrow_and_update().clone();
            let arrived =
                map.shards_of(self.epoch).filter(|shard| holdings.find(shard.id()).is_none());
            let arrived: Vec<_> = arrived.collect();
            if !arrived.is_empty() {
                self.adopt(&arrived).await;
            }
            tokio::select! {
                biased;
                _ = maps.changed() => {}
                _ = changes.changed() => {}
            }
        }
    }

    async fn adopt(self: &Arc<Self>, shards: &[&Shard]) {
        let base = &self.base;
        let ids = shards.iter().map(|shard| shard.id()).collect();
        let ledger = self.own_ledger(Wanted::Shards(self.epoch, ids)).await;
        let manifests = shards.iter().map(|shard| Manifest::from_rows(shard.range, &ledger.tables));
        let manifests: Vec<_> = base.brake.unless(manifests.collect::<Result<_, _>>()).await;

        // If the database forgot this handoff, the last owner's heirs would never see what is
        // written here. So the mark comes first, in the time that the filters take anyway.
        // The others' marks show whether it has forgotten an earlier one.
        let filters = join_all(manifests.iter().map(|manifest| base.archive.warm(manifest)));
        join3(self.save_mark(), base.check_marks(), filters).await;

        let now = base.host.now();
        self.change_holdings(|holdings| {
            for (shard, manifest) in shards.iter().zip(manifests) {
                base.host.note(Event::ShardAdopted);
                holdings.shards.push(Holding::new(manifest, shard.epoch, now));
            }
            holdings.shards.sort_by_key(Holding::id);
        });
        tracing::info!(shards = shards.len(), "adopted shards");
    }

    /// The shards that are held as the map has them.
    fn held_shards(&self) -> Vec<Shard> {
        let (holdings, map) = (self.holdings(), self.base.map());
        let shards = holdings.shards.iter().map(|holding| (holding, map.shard_of(holding.id())));
        shards
            .filter(|(holding, shard)| holding.epoch == shard.epoch)
            .map(|(_, shard)| shard.clone())
            .collect()
    }

    /// Both halves keep the parent's runs. Log entries name no shard, so no checkpoint is needed.
    pub(super) async fn split_as_planned(self: &Arc<Self>) {
        let planned =
            self.held_shards().into_iter().filter(|shard| shard.plan == Some(Plan::Split));
        let halves: Vec<_> = planned.filter_map(|shard| shard.range.halves()).collect();
        if halves.is_empty() {
            return;
        }
        let mut turn = self.take_turn().await;
        let holdings = self.holdings();
        let manifest = |id| &holdings.find(id).expect("it has just been seen").manifest;
        let add = halves
            .iter()
            .flat_map(|[low, high]| manifest(low.start).tables().map(|t| t.row(high.start)));
        let shards = halves.iter().map(|[low, _]| low.start).collect();
        let command = Some(Command::Split { node: self.epoch, shards }.to_bytes());
        let position =
            turn.commit(Commit { add: add.collect(), command, ..Commit::default() }).await;

        let now = self.base.host.now();
        self.change_holdings(|holdings| {
            let mut highs = Vec::new();
            for halves in halves {
                self.base.host.note(Event::ShardSplit);
                let parent = holdings.get_mut(halves[0].start);
                let half = |range| {
                    Holding::new(
                        Manifest { range, runs: parent.manifest.runs.clone() },
                        parent.epoch,
                        now,
                    )
                };
                let [low, high] = halves.map(half);
                *parent = low;
                highs.push(high);
            }
            holdings.shards.extend(highs);
            holdings.shards.sort_by_key(Holding::id);
        });
        drop(turn);
        self.base.follower.reach(position).await;
    }

    /// From now on, every shard that is here or arrives is released.
    pub fn drain(&self) {
        self.draining.store(true, Relaxed);
    }

    pub(super) async fn release_as_planned(self: &Arc<Self>) {
        let held = self.held_shards();
        if self.draining.load(Relaxed) && !held.is_empty() {
            let Ok(survey) = self.base.catalog.survey().await else { return };
            let map = self.base.map();
            let mut fit = suspicion::fit_nodes(&map, &survey);
            fit.remove(&self.epoch);
            let heirs = placement::heirs(&map, &survey, &fit, &held);
            return self.release(held.iter().map(Shard::id).collect(), heirs).await;
        }
        let heir = |shard: &Shard| match shard.plan {
            Some(Plan::Move(node)) => Some(Heir { shard: shard.id(), node }),
            _ => None,
        };
        let heirs: Vec<_> = held.iter().filter_map(heir).collect();
        if !heirs.is_empty() {
            self.release(heirs.iter().map(|heir| heir.shard).collect(), heirs).await;
        }
    }

    /// A release is a checkpoint that reaches past the shards' last entries.
    async fn release(self: &Arc<Self>, shards: Vec<NameHash>, heirs: Vec<Heir>) {
        self.change_holdings(|holdings| {
            shards.iter().for_each(|&id| holdings.get_mut(id).open = false)
        });
        let last_entry = self.log.flush().await;
        let mut stretch = self.next_stretch();
        while stretch.end < last_entry {
            self.checkpoint(stretch, None).await;
            stretch = self.next_stretch();
        }
        self.litter.share_all(u64::MAX);
        let command = Command::Release { node: self.epoch, shards: shards.clone(), heirs };
        let position = self.checkpoint(stretch, Some(command)).await;
        self.litter.share_all(self.mint.ceiling());
        self.base.follower.hurry();
        self.turn_out_streams();
        self.base.follower.reach(position).await;

        self.change_holdings(|holdings| {
            for gone in holdings.shards.extract_if(.., |holding| !holding.open) {
                self.base.host.note(Event::ShardReleased);
                gone.manifest.tables().for_each(|table| self.base.archive.forget(table, true));
            }
        });
        tracing::info!(shards = shards.len(), "released shards");
    }

    /// Drops the streams of closed shards, and sends their readers and writers to the new owners.
    fn turn_out_streams(&self) {
        let holdings = self.holdings();
        for mut stripe in self.streams.each() {
            let gone =
                stripe.remove(|resident| holdings.find(resident.hash).is_some_and(|h| !h.open));
            drop(stripe);
            for stream in gone.into_iter().map(|resident| resident.stream) {
                stream.tell_followers(&Update::Ended);
                let early = stream.early.into_jobs();
                stream.loading.into_iter().flatten().chain(early).for_each(Job::turn_back);
            }
        }
    }
}
