//! Gives this node's shards an [outage](freshet_membership::outage_log) while another node's clients may be unable to reach them.
//!
//! A node that is cut off cannot say so, but goes on telling its clients to try again. So a TTL runs only while every
//! other node is accounted for, in one of these ways:
//!
//! | The node | Shown by |
//! |---|---|
//! | Reaches this one | A timely heartbeat that does not call this node unreachable, or else [its own report](freshet_peer::wire::PeerRequest::Reaches) |
//! | Has no process | Its address refuses connections, or a later member has that address. |
//! | Has been gone for long | It has been sealed for [`SEALED_RELAY_AWAITED_FOR`]. A lost machine looks like one that is cut off for good. |

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterMap, Heartbeats};
use freshet_core::timing::late_after;
use freshet_host::{Instant, Task, ThreadPool};
use freshet_membership::timing::control::{
    CUT_OFF_RELAY_CHECK_INTERVAL, REPORT_REACH_AFTER, SEALED_RELAY_AWAITED_FOR,
    UNHEARD_RELAY_IS_CUT_OFF_AFTER, UNHEARD_RELAY_IS_DOUBTED_AFTER,
};
use freshet_owner::Owner;
use freshet_peer::handshake::Dialer;
use futures::FutureExt;
use parking_lot::Mutex;

use super::failure_detector::FailureDetector;

/// The other nodes that may have clients. It outlasts this node's epochs, since the map forgets a node soon after its seal.
#[derive(Default)]
pub struct RelayWatch(Mutex<BTreeMap<NodeEpoch, WatchedRelay>>);

struct WatchedRelay {
    address: String,
    /// When the node was last known to reach this one.
    heard_at: Instant,
    /// When this node last saw it in the map, unsealed.
    live_at: Instant,
    presence: Presence,
}

enum Presence {
    Heard,
    /// The task ends once the node has left its address.
    Doubted(Task<()>),
    NoProcess,
}

impl RelayWatch {
    pub(super) async fn run_forever(
        &self,
        owner: &Owner,
        dialer: &Arc<Dialer>,
        failure_detector: &FailureDetector,
    ) -> ! {
        let context = &dialer.context;
        loop {
            let (map, heartbeats) = (context.map(), failure_detector.heartbeats());
            let says_so = heartbeats.iter().any(|(&node, heartbeat)| {
                map.is_live(node) && heartbeat.report.unreachable.contains(&owner.epoch)
            });
            if self.finds_unheard(dialer, &map, &heartbeats) || says_so {
                owner.server.note_clients_kept_away(Duration::ZERO);
            }
            // A node that leaves is sealed just before it exits, and its address may vanish soon after that.
            let has_lost_member = |next: &ClusterMap| map.live().any(|(it, _)| !next.is_live(it));
            let seal = context.map_watcher.wait_for(has_lost_member);
            context.host.timeout(CUT_OFF_RELAY_CHECK_INTERVAL, seal).await;
        }
    }

    /// Takes in what is new, and returns whether some node is not accounted for.
    fn finds_unheard(
        &self,
        dialer: &Arc<Dialer>,
        map: &ClusterMap,
        heartbeats: &Heartbeats,
    ) -> bool {
        let context = &dialer.context;
        let (now, mut relays) = (context.host.now(), self.0.lock());
        let has_heartbeats = context.database_silence() < REPORT_REACH_AFTER;
        let late_after = late_after(map.members.len());
        // A node may be sealed, and even be gone, before this one has seen it live.
        for (&node, member) in &map.members {
            let relay = relays.entry(node).or_insert_with(|| WatchedRelay {
                address: member.peer_address.clone(),
                heard_at: now,
                live_at: now,
                presence: Presence::Heard,
            });
            if !member.sealed {
                relay.live_at = now;
                let is_timely = heartbeats.get(&node).is_none_or(|it| it.lateness() <= late_after);
                if has_heartbeats && is_timely {
                    (relay.heard_at, relay.presence) = (now, Presence::Heard);
                }
            }
        }
        let reports = std::mem::take(&mut *context.reach_reports.lock());
        for node in reports {
            relays.entry(node).and_modify(|it| (it.heard_at, it.presence) = (now, Presence::Heard));
        }
        let is_awaited = |relay: &WatchedRelay| now - relay.live_at < SEALED_RELAY_AWAITED_FOR;
        relays.retain(|node, relay| map.members.contains_key(node) || is_awaited(relay));

        let latest_at =
            BTreeMap::from_iter(relays.iter().map(|(&it, at)| (at.address.clone(), it)));
        let mut has_unheard = false;
        for (&node, relay) in relays.iter_mut() {
            let is_replaced = latest_at[&relay.address] != node;
            if is_replaced || node == dialer.own_epoch() || !is_awaited(relay) {
                relay.presence = Presence::NoProcess;
                continue;
            }
            let silence = now - relay.heard_at;
            if !map.is_live(node) || silence >= UNHEARD_RELAY_IS_DOUBTED_AFTER {
                has_unheard |= relay.may_have_process(node, dialer)
                    && silence >= UNHEARD_RELAY_IS_CUT_OFF_AFTER;
            }
        }
        has_unheard
    }
}

impl WatchedRelay {
    fn may_have_process(&mut self, node: NodeEpoch, dialer: &Arc<Dialer>) -> bool {
        match &mut self.presence {
            Presence::Heard => {
                let vacancy = dialer.clone().until_vacated(node, self.address.clone());
                self.presence =
                    Presence::Doubted(dialer.context.host.spawn(ThreadPool::Control, vacancy));
            }
            Presence::Doubted(vacancy) => {
                if vacancy.now_or_never().is_some() {
                    self.presence = Presence::NoProcess;
                }
            }
            Presence::NoProcess => {}
        }
        !matches!(self.presence, Presence::NoProcess)
    }
}
