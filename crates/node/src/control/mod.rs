//! The part of a node that looks after the cluster. Every node beats, surveys the others' beats,
//! seals those that have failed and recovers their shards. One, the steward, also does the chores.

mod auditor;
mod coordinator;
mod expected_nodes;
mod failover;
mod heartbeater;
mod recovery;
mod store_probe;

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::failover::expected_nodes;
use freshet_core::cluster::failure_detector::{self, Observer, SealCause};
use freshet_core::cluster::{ClusterMap, Heartbeats, ShardLoad};
use freshet_core::timing::SEAL_RATE_WINDOW;
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::{Event, Instant, ThreadPool};
use futures::future::join;
use parking_lot::Mutex;

use self::expected_nodes::Headcount;
use self::failover::Recoveries;
pub(crate) use self::recovery::recover;
use self::store_probe::StoreProbe;
use crate::context::NodeContext;
use crate::owner::Owner;
use crate::relay::Relay;

/// The oldest nodes survey at every beat: the steward, and those who would take over from it.
const ELDERS: usize = 3;

pub(crate) struct Controller {
    context: Arc<NodeContext>,
    relay: Arc<Relay>,
    owner: Arc<Owner>,
    /// Since when, and until when, this node's beats have got through without a break.
    contact: Mutex<Option<(Instant, Instant)>>,
    store_probe: StoreProbe,
    survey: Mutex<Arc<Heartbeats>>,
    /// When this node learned of each recent seal, oldest first.
    seals: Mutex<Vec<Instant>>,
    headcount: Mutex<Headcount>,
    /// When this epoch began, and how many nodes owned shards then.
    start: (Instant, usize),
    loads: Mutex<Vec<ShardLoad>>,
    /// When this node was last seen to be working off a backlog.
    last_behind: Mutex<Option<Instant>>,
}

impl Controller {
    pub fn new(relay: Arc<Relay>, owner: Arc<Owner>) -> Arc<Self> {
        Arc::new(Self {
            start: (relay.context.host.now(), relay.context.map().count_owners()),
            context: relay.context.clone(),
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

    pub fn survey(&self) -> Arc<Heartbeats> {
        self.survey.lock().clone()
    }

    /// Whether this node has only just started, and most of its cluster has yet to. A load balancer
    /// would send it all of the cluster's clients, and their connections would stay.
    pub fn is_early(&self) -> bool {
        let (started, owners) = self.start;
        let expected = expected_nodes(owners, self.context.host.now() - started);
        expected > 1
            && failure_detector::count_heartbeating(&self.context.map(), &self.survey()) < expected
    }

    pub async fn run(self: &Arc<Self>) {
        let host = &self.context.host;
        let chores = join(self.clone().keep_order(), self.clone().stand_in());
        let _chores = host.spawn(ThreadPool::Compute, chores);
        let _audits = host.spawn(ThreadPool::Compute, self.clone().keep_auditing());
        let _sweeps = host.spawn(ThreadPool::Background, self.clone().keep_sweeping());
        let _watch = host.spawn(ThreadPool::Control, self.clone().keep_watch());
        let this = self.clone();
        host.spawn(ThreadPool::Control, async move { this.store_probe.run(&this.owner).await })
            .await;
    }

    async fn keep_watch(self: Arc<Self>) {
        let host = &self.context.host;
        let mut recoveries = Recoveries::new(self.context.clone(), self.owner.epoch);
        let (mut next_survey, mut next_alarm) = (host.now(), host.now());
        let (mut tended, mut was_elder) = (LogPosition(0), false);
        loop {
            let map = self.context.map();
            let beat = failure_detector::heartbeat_interval(&map);
            let refused = self.relay.peers.refused_neighbours(&map);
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
                let limit =
                    failure_detector::dead_after_refusals(&map, self.relay.peers.refused().len());
                let to_go = silence.map(|age| limit.saturating_sub(age));
                next_alarm = asked + to_go.unwrap_or_default();
            }
            let map = self.context.map();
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
        let (context, mut sealed) = (&self.context, Vec::new());
        let Ok(survey) = context.metadata.read_heartbeats().await.map(Arc::new) else {
            return sealed;
        };
        *self.survey.lock() = survey.clone();
        self.store_probe.note_survey(&survey, context.host.now());
        let map = context.map();
        for (node, cause) in failure_detector::suspects(&map, &survey, &self.observe(&map, &survey))
        {
            if !context.map_watcher.peek(|map| map.is_live(node)) {
                continue;
            }
            match context.metadata.seal(node).await {
                Ok(true) => {
                    tracing::warn!(%node, ?cause, "sealed a node");
                    context.host.note(match cause {
                        SealCause::Dead => Event::SealedDead,
                        SealCause::Silent => Event::SealedSilent,
                        SealCause::Stalled => Event::SealedStalled,
                        SealCause::Isolated => Event::SealedIsolated,
                    });
                    sealed.push(node);
                }
                Ok(false) => {}
                Err(_) => break,
            }
            context.map_watcher.refresh_soon();
        }
        sealed
    }

    fn observe(&self, map: &ClusterMap, survey: &Heartbeats) -> Observer {
        let (node, now) = (self.owner.epoch, self.context.host.now());
        let mut contact = self.contact.lock();
        // A database that answers surveys can still be stuck on writes. And at the end of an outage,
        // a beat that was stuck on the way can land before this node has noticed the break.
        let gap = heartbeater::longest_gap(map);
        let has_lapsed = contact.is_some_and(|(_, until)| now - until > gap);
        if has_lapsed || survey.get(&node).is_none_or(|own| own.age > gap) {
            *contact = None;
        }
        let in_contact = contact.map_or(Duration::ZERO, |(since, until)| until - since);
        drop(contact);

        let links = &self.relay.peers;
        let late = failure_detector::late_nodes(map, survey, in_contact);
        if self.is_elder(map) {
            late.iter().for_each(|&other| _ = links.prober.probe(other));
        }
        let mut seals = self.seals.lock();
        seals.retain(|&at| now - at < SEAL_RATE_WINDOW);
        Observer {
            node,
            in_contact,
            store_healthy: self.store_probe.well_for(now),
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
            self.seals.lock().push(self.context.host.now());
        }
    }

    fn expected_nodes(&self) -> usize {
        self.headcount.lock().expected(self.context.host.now())
    }
}
