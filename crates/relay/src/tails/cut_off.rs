//! Tells owners what they cannot see of this node's clients, so that no TTL ends under those.
//!
//! | This node | Tells | That |
//! |---|---|---|
//! | Has [refused](freshet_membership::refusals) clients whose streams it cannot renew | The owners concerned | Those clients are kept away, and for how long |
//! | Is saturated, and so leaves requests unread | Every owner | Its clients are kept away |
//! | Is sealed, and has readers of streams with a TTL | Their owners, if it cannot reach them | The same. A reader that is stalled by its client cannot be sent elsewhere. |
//! | Can write no heartbeat | The owners that it reaches | It does reach them. The others take it for cut off. |
//!
//! A report for an owner whose link is down, silent or full goes through other nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::ClusterMap;
use freshet_host::Instant;
use freshet_membership::timing::control::{
    CUT_OFF_REPORT_INTERVAL, REPORT_REACH_AFTER, REPORT_SATURATION_AFTER,
};

use super::subscriptions::Subscriptions;

/// How many peers get each report. Some may be cut from the owner too.
const MESSENGERS: usize = 3;

#[derive(Default)]
pub(crate) struct CutOffReporter {
    reported_at: Instant,
}

impl CutOffReporter {
    /// Passes other nodes' reports on to their owners, and sends this node's own if they are due.
    pub fn run(&mut self, subscriptions: &Subscriptions, map: &ClusterMap) {
        let Subscriptions { context, calls, .. } = subscriptions;
        let (pool, now) = (&calls.pool, context.host.now());
        let received = std::mem::take(&mut *context.cut_off_reports.lock());
        for (owner, back_at) in received.into_iter().filter(|&(owner, _)| map.is_live(owner)) {
            pool.ready_link(owner).inspect(|link| link.report_kept_away(owner, back_at - now));
        }
        if now < self.reported_at + CUT_OFF_REPORT_INTERVAL {
            return;
        }
        for (owner, back_at) in self.clients_kept_away(subscriptions, map) {
            Self::report(subscriptions, map, owner, back_at - now);
        }
        self.reported_at = now;

        let own = pool.table.own_epoch();
        if !map.is_live(own) || context.database_silence() >= REPORT_REACH_AFTER {
            let owners = map.owners().into_iter().filter(|&owner| map.is_live(owner));
            owners.filter_map(|owner| pool.ready_link(owner)).for_each(|it| it.report_reach(own));
        }
    }

    /// The live owners from which clients have been kept since the last report, and when those will be back.
    fn clients_kept_away(
        &self,
        subscriptions: &Subscriptions,
        map: &ClusterMap,
    ) -> BTreeMap<NodeEpoch, Instant> {
        let Subscriptions { context, calls, .. } = subscriptions;
        let now = context.host.now();
        let (mut from_all, mut owners) = {
            let mut kept_away = context.refusals.kept_away.lock();
            let owners = kept_away.from_owner.clone();
            kept_away.from_owner.retain(|_, back_at| *back_at > now);
            (kept_away.from_all, owners)
        };
        if context.admission.scheduler.saturated_for() >= REPORT_SATURATION_AFTER {
            from_all = from_all.max(now);
        }
        let mut add = |owner, back_at: Instant| {
            let latest = owners.entry(owner).or_default();
            *latest = back_at.max(*latest);
        };
        if from_all > self.reported_at {
            map.owners().into_iter().for_each(|owner| add(owner, from_all));
        }
        if !map.is_live(calls.pool.table.own_epoch()) {
            let read = subscriptions.owners_of_streams_with_ttl(map).into_iter();
            read.filter(|&it| map.is_live(it) && calls.pool.ready_link(it).is_none())
                .for_each(|owner| add(owner, now));
        }
        owners.retain(|&owner, _| map.is_live(owner));
        owners
    }

    fn report(subscriptions: &Subscriptions, map: &ClusterMap, owner: NodeEpoch, left: Duration) {
        let Subscriptions { context, calls, .. } = subscriptions;
        if let Some(link) = calls.pool.ready_link(owner) {
            return link.report_kept_away(owner, left);
        }
        let table = &calls.pool.table;
        let mut links = table.links();
        links.retain(|it| it.is_ready() && it.peer != table.own_epoch() && map.is_live(it.peer));
        let shuffled = links.iter().cycle().skip(context.host.random() as usize % 1024);
        let messengers = shuffled.take(links.len().min(MESSENGERS)).cloned();
        // A full link still carries the report, though late, and a cluster of two has no other way.
        messengers.chain(table.link(owner)).for_each(|link| link.report_kept_away(owner, left));
    }
}
