//! Shards splitting and leaving.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_core::NameHash;
use freshet_core::cluster::{Command, NewOwner, Plan, Shard};
use freshet_core::codec::Versioned;
use freshet_host::Event;
use freshet_meta::Commit;
use freshet_storage::lsm::Manifest;

use crate::new_owners;
use crate::owner::Owner;
use crate::owner::jobs::new_owner_wait::NewOwnerWait;
use crate::owner::serve::append::PendingCall;
use crate::owner::shards::damage::needs_new_epoch;
use crate::owner::shards::owned::OwnedShard;
use crate::peer::wire::Update;

impl Owner {
    /// The shards that are held as the map has them.
    fn held_shards(&self) -> Vec<Shard> {
        let (holdings, map) = (self.holdings(), self.context.map());
        let shards = holdings.shards.iter().map(|owned| (owned, map.shard_of(owned.id())));
        shards
            .filter(|(owned, shard)| owned.epoch == shard.epoch)
            .map(|(_, shard)| shard.clone())
            .collect()
    }

    /// Both halves keep the parent's runs. Log entries name no shard, so no checkpoint is needed.
    pub(crate) async fn split_as_planned(self: &Arc<Self>) {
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

        self.change_holdings(|holdings| {
            let mut highs = Vec::new();
            for halves in halves {
                self.context.host.note(Event::ShardSplit);
                let parent = holdings.get_mut(halves[0].start);
                let half = |range| OwnedShard {
                    read_only: parent.read_only,
                    uncommitted_grace: parent.uncommitted_grace,
                    ..OwnedShard::new(
                        Manifest { range, runs: parent.manifest.runs.clone() },
                        parent.epoch,
                        &self.context.host,
                    )
                };
                let [low, high] = halves.map(half);
                *parent = low;
                highs.push(high);
            }
            holdings.shards.extend(highs);
            holdings.shards.sort_by_key(OwnedShard::id);
        });
        drop(turn);
        self.context.map_watcher.reach(position).await;
    }

    /// From now on, every shard that is here or arrives is released.
    pub fn drain(&self) {
        self.draining.store(true, Relaxed);
    }

    pub(crate) async fn release_as_planned(self: &Arc<Self>, departures: &mut NewOwnerWait) {
        let (held, holdings) = (self.held_shards(), self.holdings());
        let is_draining = self.draining.load(Relaxed) && !held.is_empty();
        let mut heirs = Vec::from_iter(held.iter().filter_map(|shard| match shard.plan {
            Some(Plan::Move(node)) => Some(NewOwner { shard: shard.id(), node }),
            _ if holdings.find(shard.id()).is_some_and(|it| needs_new_epoch(shard, it)) => {
                Some(NewOwner { shard: shard.id(), node: self.epoch })
            }
            _ => None,
        }));
        if is_draining {
            let Ok(survey) = self.context.metadata.read_heartbeats().await else { return };
            new_owners::announce(&self.context, self.epoch, &survey).await;
            heirs = new_owners::choose(&self.context.map(), self.epoch, &survey);
            heirs.retain(|heir| held.iter().any(|shard| shard.id() == heir.shard));
        }
        if !departures.may_leave(&self.context, &heirs, &self.loads()).await {
            return;
        }
        if is_draining {
            self.release(held.iter().map(Shard::id).collect(), heirs).await;
        } else if !heirs.is_empty() {
            self.release(heirs.iter().map(|heir| heir.shard).collect(), heirs).await;
        }
    }

    /// A release is a checkpoint that reaches past the shards' last entries.
    async fn release(self: &Arc<Self>, shards: Vec<NameHash>, heirs: Vec<NewOwner>) {
        self.commit_graces(&shards).await;
        // The less is left for the last checkpoint, the shorter the shards are closed. More comes in
        // while a backlog is worked off, so that goes on for as long as it halves what is left.
        let mut worth_it = self.context.config.tuning.checkpoint_bytes / 32..usize::MAX;
        while let Some((_, bytes)) = self.log.backlog().filter(|(_, it)| worth_it.contains(it)) {
            self.checkpoint(self.work_up_to(self.log.shelved()).await, None).await;
            worth_it.end = bytes / 2;
        }
        self.change_holdings(|holdings| {
            for &id in &shards {
                let owned = holdings.get_mut(id);
                (owned.open, owned.is_closing) = (false, true);
            }
        });
        self.log_departures();
        let stretch = self.work_up_to(self.log.flush().await).await;
        self.litter.share_all(u64::MAX);
        let command =
            Command::Release { node: self.epoch, shards: shards.clone(), new_owners: heirs };
        let position = self.checkpoint(stretch, Some(command)).await;
        self.litter.share_all(self.object_ids.ceiling());
        self.context.map_watcher.refresh_soon();
        self.turn_out_streams();
        self.context.map_watcher.reach(position).await;

        self.change_holdings(|holdings| {
            for gone in holdings.shards.extract_if(.., |owned| !owned.open) {
                self.context.host.note(Event::ShardReleased);
                self.context.run_reader.forget(gone.manifest.tables(), |_| true);
            }
        });
        tracing::info!(shards = shards.len(), "released shards");
    }

    /// Drops the streams of closed shards, and sends their readers and writers to the new owners.
    fn turn_out_streams(&self) {
        let holdings = self.holdings();
        for mut stripe in self.streams.each() {
            let gone =
                stripe.remove(|resident| holdings.find(resident.key.hash).is_some_and(|h| !h.open));
            drop(stripe);
            for stream in gone.into_iter().map(|resident| resident.stream) {
                stream.tell_followers(&Update::Ended);
                let early = stream.early.into_jobs();
                stream
                    .loading
                    .into_iter()
                    .flat_map(|jobs| *jobs)
                    .chain(early)
                    .for_each(PendingCall::turn_back);
            }
        }
    }
}
