//! Decides which sealed nodes this node [recovers](recover), and when.
//!
//! Any node can recover any sealed node, but each begins only
//! [its share](freshet_core::cluster::failover) and leaves the rest to the others.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::cluster::failover::{
    MAX_CONCURRENT_RECOVERIES, is_turn_to_recover, share_of_recoveries,
};
use freshet_core::cluster::{ClusterMap, Heartbeats, Job};
use freshet_core::timing::SEAL_RATE_WINDOW;
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::{Instant, Task, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::RECOVERY_COUNTS_FOR;
use freshet_peer::handshake::Dialer;

use super::recovery::recover;

pub(super) struct Failover {
    context: Arc<NodeContext>,
    dialer: Arc<Dialer>,
    own: NodeEpoch,
    /// The sealed nodes whose recovery has not been committed yet.
    sealed: BTreeMap<NodeEpoch, SealedNode>,
    /// When this node learned of each recent seal, oldest first.
    recent_seals: Vec<Instant>,
    /// The position of the last map that was searched for seals.
    searched: LogPosition,
}

struct SealedNode {
    /// The node that made the seal is the first to know of it, and so need not wait for its turn.
    is_sealed_here: bool,
    /// How many live nodes have declared an attempt at the recovery.
    attempts: usize,
    /// Since when that number has stayed the same. Nodes' turns are counted from then.
    unchanged_since: Instant,
    /// This node's own attempt, and when it began.
    running: Option<(Instant, Task<()>)>,
}

impl Failover {
    pub fn new(dialer: Arc<Dialer>, own: NodeEpoch) -> Self {
        Self {
            context: dialer.context.clone(),
            dialer,
            own,
            sealed: BTreeMap::new(),
            recent_seals: Vec::new(),
            searched: LogPosition(0),
        }
    }

    /// Records a seal that this node has just made.
    pub fn note_own_seal(&mut self, node: NodeEpoch) {
        self.note_seal(node, true);
    }

    fn note_seal(&mut self, node: NodeEpoch, is_sealed_here: bool) {
        let now = self.context.host.now();
        self.sealed.entry(node).or_insert_with(|| {
            self.recent_seals.push(now);
            SealedNode { is_sealed_here, attempts: 0, unchanged_since: now, running: None }
        });
    }

    /// How many nodes have been sealed, by any node, within the [`SEAL_RATE_WINDOW`].
    pub fn count_recent_seals(&mut self, now: Instant) -> usize {
        self.recent_seals.retain(|&at| now - at < SEAL_RATE_WINDOW);
        self.recent_seals.len()
    }

    /// Learns of other nodes' seals from `map`, and starts the recoveries that are due.
    pub fn advance(&mut self, map: &ClusterMap, heartbeats: &Heartbeats) {
        if std::mem::replace(&mut self.searched, map.position) != map.position {
            self.context.expected_nodes.lock().observe(map, heartbeats, self.context.host.now().0);
            for (&node, _) in map.members.iter().filter(|(_, member)| member.sealed) {
                self.note_seal(node, false);
            }
        }
        if !self.sealed.is_empty() {
            self.cancel_needless_recoveries(map);
            self.start_due_recoveries(map);
        }
    }

    fn cancel_needless_recoveries(&mut self, map: &ClusterMap) {
        self.sealed.retain(|node, _| map.members.contains_key(node));
        // A suspended recovery may stay so for days, and must not count against this node's share.
        for (&node, sealed) in &mut self.sealed {
            let job = Job::Recovery(node);
            sealed.running.take_if(|_| {
                map.jobs().is_suspended(job) && !map.jobs().is_attempting(self.own, job)
            });
        }
    }

    /// Starts each recovery for which it is this node's turn, as far as its share allows.
    fn start_due_recoveries(&mut self, map: &ClusterMap) {
        let host = &self.context.host;
        let now = host.now();
        let begun = self.sealed.values().filter_map(|sealed| Some(sealed.running.as_ref()?.0));
        let recent = begun.clone().filter(|&at| now - at < RECOVERY_COUNTS_FOR).count();
        let share = share_of_recoveries(map, self.context.expected_nodes.lock().at(now.0));
        let mut room = share.saturating_sub(recent).min(MAX_CONCURRENT_RECOVERIES - begun.count());

        // Writers go first, since no stream waits for a standby.
        let owners = map.owners();
        let mut waiting =
            Vec::from_iter(self.sealed.iter_mut().filter(|(_, it)| it.running.is_none()));
        waiting.sort_by_key(|(node, _)| !owners.contains(node));
        for (&node, sealed) in waiting {
            let attempts = map.jobs().live_attempts(Job::Recovery(node));
            if attempts != sealed.attempts || !map.jobs().allows_attempt(Job::Recovery(node)) {
                sealed.attempts = attempts;
                sealed.unchanged_since = now;
            } else if room > 0
                && (sealed.is_sealed_here && attempts == 0
                    || is_turn_to_recover(map, self.own, node, now - sealed.unchanged_since))
            {
                room -= 1;
                let task = host.spawn(ThreadPool::Recovery, recover(self.dialer.clone(), node));
                sealed.running = Some((now, task));
            }
        }
    }
}
