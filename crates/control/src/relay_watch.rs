//! Gives this node's shards an [outage](freshet_membership::outage_log) while another node's clients may be unable to reach them.
//!
//! A node that is cut off cannot say so, but goes on telling its clients to try again. So a TTL is judged as of the last
//! time at which every other node was accounted for, in one of these ways:
//!
//! | The node | Shown by |
//! |---|---|
//! | Reaches this one | A timely heartbeat that does not call this node unreachable, or else [its own report](freshet_peer::wire::PeerRequest::Reaches) |
//! | Has no process | Its address refuses connections, or a later member has that address. |
//! | Has been gone for long | It has been sealed for [`SEALED_RELAY_AWAITED_FOR`]. A lost machine looks like one that is cut off for good. |
//!
//! Even a node that is heard may have clients whose trouble has only just begun. So the TTL is judged as of
//! [`CLIENTS_TROUBLE_SHOWS_WITHIN`] before that time. By then their requests have arrived, or their wait is an outage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{AwaitedNode, ClusterMap, Heartbeats};
use freshet_core::timing::late_after;
use freshet_host::{Instant, Task, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::{
    CLIENTS_TROUBLE_SHOWS_WITHIN, EXIT_SHOWS_WITHIN, RELAY_WATCH_INTERVAL, REPORT_REACH_AFTER,
    SEALED_RELAY_AWAITED_FOR, UNHEARD_RELAY_IS_CUT_OFF_AFTER,
};
use freshet_owner::Owner;
use freshet_peer::handshake::Dialer;
use futures::FutureExt;
use parking_lot::Mutex;

/// The other nodes that may have clients. It outlasts this node's epochs, since the map forgets a node soon after its seal.
/// For the same reason, heartbeats pass such nodes on to processes that start later.
#[derive(Default)]
pub struct RelayWatch(Mutex<BTreeMap<NodeEpoch, WatchedRelay>>);

struct WatchedRelay {
    address: String,
    /// When the node was last known to reach this one.
    heard_at: Instant,
    /// When this node last had no reason to doubt that. In a large cluster it reads the heartbeats only now and then.
    trusted_at: Instant,
    /// [`SEALED_RELAY_AWAITED_FOR`] after it was last seen in the map, unsealed.
    awaited_until: Instant,
    presence: Presence,
}

enum Presence {
    Heard,
    /// The task ends once the node has left its address.
    Doubted(Task<()>),
    NoProcess,
}

/// What is known of the other nodes that may have clients.
#[derive(Default)]
struct Roll {
    /// The earliest of the times at which each was last heard. It is `None` if there is no such node.
    all_heard_at: Option<Instant>,
    /// The same for those that have been silent for too long.
    cut_off_since: Option<Instant>,
}

impl Roll {
    fn add(&mut self, heard_at: Instant, is_cut_off: bool) {
        let earliest = |so_far: Option<Instant>| so_far.into_iter().chain([heard_at]).min();
        self.all_heard_at = earliest(self.all_heard_at);
        if is_cut_off {
            self.cut_off_since = earliest(self.cut_off_since);
        }
    }
}

impl RelayWatch {
    pub(super) async fn run_forever(
        &self,
        owner: &Owner,
        dialer: &Arc<Dialer>,
        last_read: impl Fn() -> (Arc<Heartbeats>, Instant),
    ) -> ! {
        let context = &dialer.context;
        let mut stranger_since = None;
        loop {
            let (map, (heartbeats, read_at)) = (context.map(), last_read());
            let says_so = heartbeats.iter().any(|(&node, heartbeat)| {
                map.is_live(node) && heartbeat.report.unreachable.contains(&owner.epoch)
            });
            if says_so {
                owner.server.note_clients_kept_away(Duration::ZERO);
            }
            let mut roll = self.call(dialer, &map, &heartbeats, read_at);
            // A node can join and get clients just before the database falls silent. Nothing is heard of it until the map has it.
            let now = context.host.now();
            let has_stranger = context.newest_caller.lock().0 > map.position.0;
            stranger_since = has_stranger.then(|| stranger_since.unwrap_or(now));
            if let Some(since) = stranger_since {
                roll.add(since, now - since >= UNHEARD_RELAY_IS_CUT_OFF_AFTER);
            }
            let Roll { all_heard_at, cut_off_since } = roll;
            if let Some(since) = cut_off_since {
                let passed = context.host.now() - since;
                owner
                    .server
                    .note_clients_away(passed + CLIENTS_TROUBLE_SHOWS_WITHIN, Duration::ZERO);
            }
            // This comes after the outages, so that no TTL is judged as of a time whose outage is yet to be noted.
            owner.server.note_uses_known_until(
                all_heard_at.map(|at| before(at, CLIENTS_TROUBLE_SHOWS_WITHIN)),
            );
            // A node that leaves is sealed just before it exits, and its address may vanish soon after that.
            let has_lost_member = |next: &ClusterMap| map.live().any(|(it, _)| !next.is_live(it));
            let seal = context.map_watcher.wait_for(has_lost_member);
            context.host.timeout(RELAY_WATCH_INTERVAL, seal).await;
        }
    }

    /// Takes over the nodes that others wait for. Any read of the `heartbeats` may be the last to show them.
    pub(super) fn learn(&self, own: NodeEpoch, heartbeats: &Heartbeats, read_at: Instant) {
        let mut relays = self.0.lock();
        // Only older nodes are believed, so that no two prolong each other's waits.
        for heartbeat in heartbeats.range(..own).map(|(_, it)| it) {
            for AwaitedNode { node, address, left } in &heartbeat.report.awaited {
                let awaited_until = read_at + left.saturating_sub(heartbeat.age);
                let heard_at = before(awaited_until, SEALED_RELAY_AWAITED_FOR);
                relays.entry(*node).or_insert_with(|| WatchedRelay {
                    address: address.clone(),
                    heard_at,
                    trusted_at: heard_at,
                    awaited_until,
                    presence: Presence::Heard,
                });
            }
        }
    }

    /// The sealed nodes that may still have clients.
    pub(super) fn awaited(&self, map: &ClusterMap, now: Instant) -> Vec<AwaitedNode> {
        let relays = self.0.lock();
        let awaited = relays.iter().filter(|&(&node, relay)| {
            !map.is_live(node)
                && matches!(relay.presence, Presence::Doubted(_))
                && now < relay.awaited_until
        });
        Vec::from_iter(awaited.map(|(&node, relay)| AwaitedNode {
            node,
            address: relay.address.clone(),
            left: relay.awaited_until - now,
        }))
    }

    /// Whether this node's heartbeat must outlast it, since it may be the only one to name a node that is awaited.
    ///
    /// The wait lets a heartbeat name a node that has only just been sealed, or lets that node exit.
    pub async fn needs_heartbeat_kept(&self, context: &NodeContext) -> bool {
        let awaits_any = || !self.awaited(&context.map(), context.host.now()).is_empty();
        if awaits_any() {
            context.host.sleep(EXIT_SHOWS_WITHIN).await;
        }
        awaits_any()
    }

    /// Takes in what is new, such as the `heartbeats` from a read that began at `read_at`.
    fn call(
        &self,
        dialer: &Arc<Dialer>,
        map: &ClusterMap,
        heartbeats: &Heartbeats,
        read_at: Instant,
    ) -> Roll {
        let context = &dialer.context;
        let (now, mut relays) = (context.host.now(), self.0.lock());
        let has_heartbeats = context.database_silence() < REPORT_REACH_AFTER;
        let late_after = late_after(map.members.len());
        // A node may be sealed, and even be gone, before this one has seen it live.
        for (&node, member) in &map.members {
            let heartbeat = heartbeats.get(&node);
            let written_at = heartbeat.map_or(read_at, |it| before(read_at, it.age));
            let relay = relays.entry(node).or_insert_with(|| WatchedRelay {
                address: member.peer_address.clone(),
                heard_at: written_at,
                trusted_at: now,
                awaited_until: now + SEALED_RELAY_AWAITED_FOR,
                presence: Presence::Heard,
            });
            if !member.sealed {
                relay.awaited_until = now + SEALED_RELAY_AWAITED_FOR;
                if has_heartbeats && heartbeat.is_none_or(|it| it.lateness() <= late_after) {
                    relay.hear(written_at, now);
                }
            }
        }
        for (node, received_at) in std::mem::take(&mut *context.reach_reports.lock()) {
            relays.entry(node).and_modify(|it| it.hear(received_at, received_at));
        }
        let is_awaited = |relay: &WatchedRelay| now < relay.awaited_until;
        relays.retain(|node, relay| map.members.contains_key(node) || is_awaited(relay));

        let latest_at =
            BTreeMap::from_iter(relays.iter().map(|(&it, at)| (at.address.clone(), it)));
        let mut roll = Roll::default();
        for (&node, relay) in relays.iter_mut() {
            let is_replaced = latest_at[&relay.address] != node;
            if is_replaced || node == dialer.own_epoch() || !is_awaited(relay) {
                relay.presence = Presence::NoProcess;
                continue;
            }
            let is_cut_off = now - relay.trusted_at >= UNHEARD_RELAY_IS_CUT_OFF_AFTER;
            if (is_cut_off || !map.is_live(node)) && !relay.may_have_process(node, dialer) {
                continue;
            }
            roll.add(relay.heard_at, is_cut_off);
        }
        roll
    }
}

fn before(time: Instant, length: Duration) -> Instant {
    Instant(time.0.saturating_sub(length))
}

impl WatchedRelay {
    fn hear(&mut self, heard_at: Instant, trusted_at: Instant) {
        self.heard_at = self.heard_at.max(heard_at);
        self.trusted_at = self.trusted_at.max(trusted_at);
        self.presence = Presence::Heard;
    }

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
