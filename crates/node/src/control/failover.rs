//! The recoveries that this node runs. A sealed node is every node's job until it is finished, but a
//! node begins only [its share](freshet_core::cluster::failover), and leaves the rest to others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::failover::{self, MAX_CONCURRENT_RECOVERIES};
use freshet_core::cluster::{ClusterMap, Job};
use freshet_host::{Instant, Task, ThreadPool};

use super::recover;
use crate::context::NodeContext;

/// A recovery that has run for this long no longer counts against the node's share. It may be stuck
/// for good, as on a log that this release cannot read.
const COUNTS_FOR: Duration = Duration::from_secs(3);

pub(super) struct Recoveries {
    context: Arc<NodeContext>,
    own: NodeEpoch,
    sealed: BTreeMap<NodeEpoch, Sealed>,
}

struct Sealed {
    /// Whoever made the seal is the first to know of it, and so need not wait for a turn.
    sealed_here: bool,
    /// How many live nodes have declared its recovery, and since when that has been so.
    claims: (usize, Instant),
    /// This node's own attempt, and when it began.
    running: Option<(Instant, Task<()>)>,
}

impl Recoveries {
    pub fn new(context: Arc<NodeContext>, own: NodeEpoch) -> Self {
        Self { context, own, sealed: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.sealed.is_empty()
    }

    /// Notes a seal, and returns whether it is news.
    pub fn note_seal(&mut self, node: NodeEpoch, sealed_here: bool) -> bool {
        let is_news = !self.sealed.contains_key(&node);
        let claims = (0, self.context.host.now());
        self.sealed.entry(node).or_insert(Sealed { sealed_here, claims, running: None });
        is_news
    }

    /// Drops the recoveries that are finished, and begins those for which there is a turn and room.
    pub fn begin_due(&mut self, map: &ClusterMap, expected_nodes: usize) {
        let (host, now) = (&self.context.host, self.context.host.now());
        self.sealed.retain(|node, _| map.members.contains_key(node));
        // A suspended recovery may stay so for days, and must not take up room.
        for (&node, sealed) in &mut self.sealed {
            let job = Job::Recovery(node);
            sealed.running.take_if(|_| {
                map.jobs().is_suspended(job) && !map.jobs().is_attempting(self.own, job)
            });
        }
        let begun = self.sealed.values().filter_map(|sealed| Some(sealed.running.as_ref()?.0));
        let recent = begun.clone().filter(|&at| now - at < COUNTS_FOR).count();
        let share = failover::share_of_recoveries(map, expected_nodes);
        let mut room = share.saturating_sub(recent).min(MAX_CONCURRENT_RECOVERIES - begun.count());

        for (&node, sealed) in self.sealed.iter_mut().filter(|(_, it)| it.running.is_none()) {
            let claims = map.jobs().live_attempts(Job::Recovery(node));
            if claims != sealed.claims.0 || !map.jobs().allows_attempt(Job::Recovery(node)) {
                sealed.claims = (claims, now);
            } else if room > 0
                && (sealed.sealed_here && claims == 0
                    || failover::is_turn_to_recover(map, self.own, node, now - sealed.claims.1))
            {
                room -= 1;
                let task = host.spawn(ThreadPool::Compute, recover(self.context.clone(), node));
                sealed.running = Some((now, task));
            }
        }
    }
}
