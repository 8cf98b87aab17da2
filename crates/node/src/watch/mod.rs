//! The part of a node that looks after the cluster. Every node beats, surveys the others' beats,
//! seals those that have failed and recovers their shards. One, the steward, also does the chores.

mod audit;
mod calendar;
mod headcount;
mod heartbeat;
mod recoveries;
mod recovery;
mod steward;
mod store_probe;

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::failover::expected_nodes;
use freshet_core::cluster::suspicion::{self, Cause, Observer, SEAL_WINDOW};
use freshet_core::cluster::{ClusterMap, ShardLoad, Survey};
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::{Event, Instant, Lane};
use futures::future::join;
use parking_lot::Mutex;

pub(crate) use self::calendar::Calendar;
use self::headcount::Headcount;
use self::recoveries::Recoveries;
pub(crate) use self::recovery::{Replay, Scope, recover};
use self::store_probe::StoreProbe;
use crate::base::Base;
use crate::owner::Owner;
use crate::relay::Relay;

/// The oldest nodes survey at every beat: the steward, and those who would take over from it.
const ELDERS: usize = 3;

pub(crate) struct Watch {
    base: Arc<Base>,
    relay: Arc<Relay>,
    owner: Arc<Owner>,
    /// Since when, and until when, this node's beats have got through without a break.
    contact: Mutex<Option<(Instant, Instant)>>,
    store_probe: StoreProbe,
    survey: Mutex<Arc<Survey>>,
    /// When this node learned of each recent seal, oldest first.
    seals: Mutex<Vec<Instant>>,
    headcount: Mutex<Headcount>,
    /// When this epoch began, and how many nodes owned shards then.
    start: (Instant, usize),
    loads: Mutex<Vec<ShardLoad>>,
    /// When this node was last seen to be working off a backlog.
    last_behind: Mutex<Option<Instant>>,
}

impl Watch {
    pub fn new(relay: Arc<Relay>, owner: Arc<Owner>) -> Arc<Self> {
        Arc::new(Self {
            start: (relay.base.host.now(), relay.base.map().count_owners()),
            base: relay.base.clone(),
            relay,
            owner,
            contact: Mutex::default(),
            store_probe: StoreProbe::default(),
            survey: Mutex::default(),
            seals: Mutex::default(),
            headcount: Mutex::default(),
            loads: Mutex::default(),
            last_behind: Mutex::default(),
        })
    }

    pub fn survey(&self) -> Arc<Survey> {
        self.survey.lock().clone()
    }

    /// Whether this node has only just started, and most of its cluster has yet to. A load balancer
    /// would send it all of the cluster's clients, and their connections would stay.
    pub fn is_early(&self) -> bool {
        let (started, owners) = self.start;
        let expected = expected_nodes(owners, self.base.host.now() - started);
        expected > 1 && suspicion::count_beating(&self.base.map(), &self.survey()) < expected
    }

    pub async fn run(self: &Arc<Self>) {
        let host = &self.base.host;
        let chores = join(self.clone().keep_order(), self.clone().stand_in());
        let _chores = host.spawn(Lane::Bulk, chores);
        let _audits = host.spawn(Lane::Bulk, self.clone().keep_auditing());
        let _sweeps = host.spawn(Lane::Spare, self.clone().keep_sweeping());
        let _watch = host.spawn(Lane::Vital, self.clone().keep_watch());
        let this = self.clone();
        host.spawn(Lane::Vital, async move { this.store_probe.run(&this.owner).await }).await;
    }

    async fn keep_watch(self: Arc<Self>) {
        let host = &self.base.host;
        let mut recoveries = Recoveries::new(self.base.clone(), self.owner.epoch);
        let (mut next_survey, mut next_alarm) = (host.now(), host.now());
        let (mut tended, mut was_elder) = (LogPosition(0), false);
        loop {
            let map = self.base.map();
            let beat = suspicion::beat_interval(&map);
            let refused = self.relay.links.refused_wards(&map);
            // A new elder may be the steward, and must not place shards by a survey that is seconds old.
            let is_elder = self.is_elder(&map);
            if !std::mem::replace(&mut was_elder, is_elder) && is_elder {
                next_survey = host.now();
            }
            if host.now() >= next_survey || !refused.is_empty() && host.now() >= next_alarm {
                // Whatever its size, the cluster takes about fifty surveys a second between its nodes.
                let nodes = if is_elder { 1 } else { map.members.len() };
                let pace = (Duration::from_millis(20) * nodes as u32).max(beat);
                let asked = host.now();
                next_survey = asked + pace / 2 + pace * (host.random() % 16) as u32 / 16;
                for node in self.seal_suspects().await {
                    self.note_seal(&mut recoveries, node, true);
                }
                // No survey can show one of them dead before it has been silent for long enough.
                let survey = self.survey();
                let silence = refused.iter().filter_map(|node| Some(survey.get(node)?.age)).max();
                let limit = suspicion::dead_after_refusals(&map, self.relay.links.refused().len());
                let to_go = silence.map(|age| limit.saturating_sub(age));
                next_alarm = asked + to_go.unwrap_or_default();
            }
            let map = self.base.map();
            if std::mem::replace(&mut tended, map.position) != map.position {
                self.headcount.lock().observe(&map, host.now());
                for (&node, _) in map.members.iter().filter(|(_, member)| member.sealed) {
                    self.note_seal(&mut recoveries, node, false);
                }
            }
            if !recoveries.is_empty() {
                recoveries.begin_due(&map, self.expected_nodes());
            }
            let alarm = (!refused.is_empty()).then(|| next_alarm - host.now());
            host.sleep(alarm.unwrap_or(beat).clamp(beat / 10, beat / 3)).await;
        }
    }

    /// Returns those that this node has sealed.
    async fn seal_suspects(&self) -> Vec<NodeEpoch> {
        let (base, mut sealed) = (&self.base, Vec::new());
        let Ok(survey) = base.catalog.survey().await.map(Arc::new) else { return sealed };
        *self.survey.lock() = survey.clone();
        self.store_probe.note_survey(&survey, base.host.now());
        let map = base.map();
        for (node, cause) in suspicion::suspects(&map, &survey, &self.observe(&map, &survey)) {
            if !base.follower.peek(|map| map.is_live(node)) {
                continue;
            }
            match base.catalog.seal(node).await {
                Ok(true) => {
                    tracing::warn!(%node, ?cause, "sealed a node");
                    base.host.note(match cause {
                        Cause::Dead => Event::SealedDead,
                        Cause::Silent => Event::SealedSilent,
                        Cause::Stalled => Event::SealedStalled,
                        Cause::Isolated => Event::SealedIsolated,
                    });
                    sealed.push(node);
                }
                Ok(false) => {}
                Err(_) => break,
            }
            base.follower.hurry();
        }
        sealed
    }

    fn observe(&self, map: &ClusterMap, survey: &Survey) -> Observer {
        let (node, now) = (self.owner.epoch, self.base.host.now());
        let mut contact = self.contact.lock();
        // A database that answers surveys can still be stuck on writes. And at the end of an outage,
        // a beat that was stuck on the way can land before this node has noticed the break.
        let gap = heartbeat::longest_gap(map);
        let has_lapsed = contact.is_some_and(|(_, until)| now - until > gap);
        if has_lapsed || survey.get(&node).is_none_or(|own| own.age > gap) {
            *contact = None;
        }
        let in_contact = contact.map_or(Duration::ZERO, |(since, until)| until - since);
        drop(contact);

        let links = &self.relay.links;
        let late = suspicion::late_nodes(map, survey, in_contact);
        if self.is_elder(map) {
            late.iter().for_each(|&other| _ = links.prober.probe(other));
        }
        let mut seals = self.seals.lock();
        seals.retain(|&at| now - at < SEAL_WINDOW);
        Observer {
            node,
            in_contact,
            store_well: self.store_probe.well_for(now),
            refused: links.refused(),
            maybe_alive: late.into_iter().filter(|&other| !links.seems_gone(other)).collect(),
            recent_seals: seals.len(),
        }
    }

    fn is_elder(&self, map: &ClusterMap) -> bool {
        map.live().take(ELDERS).any(|(node, _)| node == self.owner.epoch)
    }

    fn note_seal(&self, recoveries: &mut Recoveries, node: NodeEpoch, sealed_here: bool) {
        if recoveries.note_seal(node, sealed_here) {
            self.seals.lock().push(self.base.host.now());
        }
    }

    fn expected_nodes(&self) -> usize {
        self.headcount.lock().expected(self.base.host.now())
    }
}
