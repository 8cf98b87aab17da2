//! When a planned move may begin. A shard's requests wait from its release until its new owner has
//! loaded what they need, so a shard with traffic is kept until that owner has filled its caches.

use std::time::Duration;

use freshet_core::cluster::{NewOwner, ShardLoad};
use freshet_host::Instant;

use crate::context::NodeContext;

/// A new owner that takes longer to get ready gets its shards all the same.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct NewOwnerWait {
    waiting_since: Option<Instant>,
}

impl NewOwnerWait {
    /// Whether the shards should now be released to these `heirs`, which is done for all at once.
    pub async fn may_leave(
        &mut self,
        context: &NodeContext,
        heirs: &[NewOwner],
        loads: &[ShardLoad],
    ) -> bool {
        let has_traffic = |heir: &&NewOwner| {
            loads.iter().any(|load| load.shard == heir.shard && load.ops_per_s > 0)
        };
        let busy = Vec::from_iter(heirs.iter().filter(has_traffic));
        let since = *self.waiting_since.get_or_insert(context.host.now());
        let may_leave = busy.is_empty()
            || context.host.now() - since >= LONGEST_WAIT
            || context.metadata.read_heartbeats().await.is_ok_and(|survey| {
                busy.iter().all(|heir| {
                    survey
                        .get(&heir.node)
                        .is_some_and(|it| it.report.ready_for.contains(&heir.shard))
                })
            });
        if may_leave {
            self.waiting_since = None;
        }
        may_leave
    }
}
