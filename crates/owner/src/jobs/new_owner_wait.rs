//! Decides when a planned move may begin. A shard's requests wait from its release until its new
//! owner has loaded what they need. So a shard with traffic is kept until that node has filled its
//! caches, and a node gets no more traffic at once than it can load.

use std::collections::BTreeMap;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{NewOwner, ShardLoad};
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::{LONGEST_PACED_HANDOFF, NEW_OWNER_READY_TIMEOUT};

/// A node gets about one in this many of a writer's full load at once. It loads those streams in a fraction of a second.
const PARTS_OF_FULL_LOAD: u64 = 10;

pub(super) struct NewOwnerWait {
    own: NodeEpoch,
    waiting_since: Option<Instant>,
    /// Since when some busy shard has always been waiting to move.
    moving_since: Option<Instant>,
}

impl NewOwnerWait {
    pub fn new(own: NodeEpoch) -> Self {
        Self { own, waiting_since: None, moving_since: None }
    }

    /// Returns the `moves` that are to be put off. The others are made together.
    pub async fn put_off(
        &mut self,
        context: &NodeContext,
        moves: &[NewOwner],
        loads: &[ShardLoad],
    ) -> Vec<NewOwner> {
        let traffic = |to: &NewOwner| {
            loads.iter().find(|it| it.shard == to.shard).map_or(0, |it| u64::from(it.ops_per_s))
        };
        let mut busy = Vec::from_iter(moves.iter().copied().filter(|to| traffic(to) > 0));
        if busy.is_empty() {
            (self.waiting_since, self.moving_since) = (None, None);
            return busy;
        }
        let since = *self.waiting_since.get_or_insert(context.host.now());
        let moving_since = *self.moving_since.get_or_insert(since);
        let has_time = context.host.now() - moving_since < LONGEST_PACED_HANDOFF;
        let heartbeats = context.metadata.read_heartbeats().await.unwrap_or_default();
        let report = |node| heartbeats.get(&node).map(|it| &it.report);

        // An owner that is overloaded itself delays its streams more than any new owner would.
        let is_at_ease = |full: &u64| {
            has_time
                && report(self.own).is_some_and(|it| !it.behind && it.ops_per_s() * 2 <= full * 3)
        };
        let full = context.config.writer_load.map(|it| u64::from(it.get())).filter(is_at_ease);
        let mut given = BTreeMap::<NodeEpoch, u64>::new();
        let is_too_much = |to: &mut NewOwner| {
            let given = given.entry(to.node).or_default();
            let is_full = full.is_some_and(|full| *given * PARTS_OF_FULL_LOAD >= full);
            *given += traffic(to);
            is_full && to.node != self.own
        };
        let later = Vec::from_iter(busy.extract_if(.., is_too_much));

        let is_ready =
            |to: &NewOwner| report(to.node).is_some_and(|it| it.ready_for.contains(&to.shard));
        if context.host.now() - since < NEW_OWNER_READY_TIMEOUT && !busy.iter().all(is_ready) {
            return moves.to_vec();
        }
        self.waiting_since = None;
        self.moving_since.take_if(|_| later.is_empty());
        later
    }
}
