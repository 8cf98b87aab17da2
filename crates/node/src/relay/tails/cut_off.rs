//! Tells an owner, through another node, that a sealed node has readers who cannot reach it.
//!
//! A stream with a TTL must not expire under such a reader. A live node's heartbeats say that it is cut
//! off, but a sealed node has none. And a reader that is stalled by its client cannot be sent elsewhere.
//!
//! A saturated node sends every owner the same report. It refuses requests unread, and so cannot say which TTLs they would have renewed.

use freshet_core::cluster::ClusterMap;
use freshet_host::Instant;

use super::subscriptions::Subscriptions;
use crate::timing::control::{CUT_OFF_RELAY_CHECK_INTERVAL, REPORT_SATURATION_AFTER};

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
        let tell =
            |owner| _ = pool.ready_link(owner).inspect(|link| link.report_cut_off_from(owner));
        received.into_iter().filter(|&owner| map.is_live(owner)).for_each(tell);

        let now = context.host.now();
        let is_saturated = context.admission.scheduler.saturated_for() >= REPORT_SATURATION_AFTER;
        let is_live = map.is_live(pool.table.own_epoch());
        if now < self.next_report || is_live && !is_saturated {
            return;
        }
        self.next_report = now + CUT_OFF_RELAY_CHECK_INTERVAL;
        if is_live {
            return map.owners().into_iter().for_each(tell);
        }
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
