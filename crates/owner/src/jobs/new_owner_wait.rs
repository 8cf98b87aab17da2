//! Decides when a planned move may begin. A shard's requests wait from its release until its new
//! owner has loaded what they need, so a shard with traffic is kept until that node has filled its
//! caches.

use freshet_core::cluster::{Heartbeats, NewOwner, ShardLoad};
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::NEW_OWNER_READY_TIMEOUT;

#[derive(Default)]
pub(super) struct NewOwnerWait {
    waiting_since: Option<Instant>,
}

impl NewOwnerWait {
    /// Whether to release the shards to their new owners now. They are all released together.
    pub async fn may_release(
        &mut self,
        context: &NodeContext,
        new_owners: &[NewOwner],
        loads: &[ShardLoad],
    ) -> bool {
        let has_traffic =
            |to: &&NewOwner| loads.iter().any(|load| load.shard == to.shard && load.ops_per_s > 0);
        let is_ready = |to: &NewOwner, heartbeats: &Heartbeats| {
            heartbeats.get(&to.node).is_some_and(|it| it.report.ready_for.contains(&to.shard))
        };
        let busy = Vec::from_iter(new_owners.iter().filter(has_traffic));
        let since = *self.waiting_since.get_or_insert(context.host.now());
        let may_release = busy.is_empty()
            || context.host.now() - since >= NEW_OWNER_READY_TIMEOUT
            || context
                .metadata
                .read_heartbeats()
                .await
                .is_ok_and(|it| busy.iter().all(|to| is_ready(to, &it)));
        if may_release {
            self.waiting_since = None;
        }
        may_release
    }
}
