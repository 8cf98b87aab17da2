//! Tells an owner, through another node, that a sealed node has readers who cannot reach it.
//!
//! A stream with a TTL must not expire under such a reader. A live node's heartbeats say that it is cut
//! off, but a sealed node has none. And a reader that is stalled by its client cannot be sent elsewhere.

use freshet_core::cluster::ClusterMap;
use freshet_host::Instant;

use super::subscriptions::Subscriptions;
use crate::timing::control::CUT_OFF_RELAY_CHECK_INTERVAL;

/// How many peers get each report. Some may be cut from the owner too.
const MESSENGERS: usize = 3;

#[derive(Default)]
pub(crate) struct CutOffReporter {
    next_report: Instant,
}

impl CutOffReporter {
    /// Passes other nodes' reports on to their owners, and sends this node's own if they are due.
    pub fn run(&mut self, subscriptions: &Subscriptions, map: &ClusterMap) {
        let Subscriptions { context, calls, .. } = subscriptions;
        let pool = &calls.pool;
        let received = std::mem::take(&mut *context.cut_off_reports.lock());
        for owner in received.into_iter().filter(|&owner| map.is_live(owner)) {
            pool.ready_link(owner).inspect(|link| link.report_cut_off_from(owner));
        }

        let now = context.host.now();
        if now < self.next_report || map.is_live(pool.table.own_epoch()) {
            return;
        }
        self.next_report = now + CUT_OFF_RELAY_CHECK_INTERVAL;
        for owner in subscriptions.owners_of_streams_with_ttl(map) {
            if !map.is_live(owner) || pool.ready_link(owner).is_some() {
                continue;
            }
            let mut links = pool.table.links();
            links.retain(|link| link.is_ready() && map.is_live(link.peer));
            let shuffled = links.iter().cycle().skip(context.host.random() as usize % 1024);
            for link in shuffled.take(links.len().min(MESSENGERS)) {
                link.report_cut_off_from(owner);
            }
        }
    }
}
