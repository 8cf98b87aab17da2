//! The members that this process has seen leave the cluster map. Their processes may still run, and know of a WAL.
//!
//! Only the recovery of a WAL whose heartbeat is of the cluster's version 2 needs them, since that names no witnesses.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterMap, Member};
use freshet_host::{Host, Instant};
use parking_lot::Mutex;

/// How many of the latest departures are remembered.
const MOST_DEPARTURES: usize = 1024;

pub struct FormerMembers {
    host: Host,
    seen: Mutex<SeenMembers>,
}

#[derive(Default)]
struct SeenMembers {
    latest: Arc<ClusterMap>,
    departures: VecDeque<(Instant, NodeEpoch, Arc<Member>)>,
}

impl FormerMembers {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), seen: Mutex::default() }
    }

    /// Notes who has left since the latest map that was shown here.
    pub fn note(&self, map: Arc<ClusterMap>) {
        let SeenMembers { latest, departures } = &mut *self.seen.lock();
        if map.position > latest.position {
            let gone = latest.members.iter().filter(|(node, _)| !map.members.contains_key(node));
            departures.extend(gone.map(|(&node, member)| (self.host.now(), node, member.clone())));
            departures.drain(..departures.len().saturating_sub(MOST_DEPARTURES));
            *latest = map;
        }
    }

    /// Everyone who has been a member at some time within the last `period`, as far as this process has seen.
    pub fn within(&self, period: Duration) -> Vec<(NodeEpoch, Arc<Member>)> {
        let (seen, now) = (self.seen.lock(), self.host.now());
        let recent = seen.departures.iter().filter(|(at, ..)| now - *at <= period);
        let all = recent.map(|(_, node, member)| (node, member)).chain(&seen.latest.members);
        all.map(|(&node, member)| (node, member.clone())).collect()
    }
}
