//! Keeps a writer from acknowledging anything after a pause or a cut, until it has looked for its seal.
//!
//! Fences stop a sealed writer, and no promise of a sound store rests on anything else. But a fence is void once
//! the store ignores conditions, or an operator has overwritten it. A writer that woke up would then acknowledge
//! appends until its next periodic check.
//!
//! A node that follows the cluster map makes no request for this, and waits for nothing.

use std::sync::Arc;

use freshet_core::BatchNo;
use freshet_core::timing::silent_after;
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::{BUCKET_CHECK_INTERVAL, SEAL_NOTICE_PATIENCE};
use freshet_storage::wal::has_seal_notice;
use futures::future::join;
use parking_lot::Mutex;

use super::buffer::WalBuffer;

pub(crate) struct SealWatch {
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    /// When the last look began that found no notice of a seal.
    looked_at: Mutex<Instant>,
}

impl SealWatch {
    pub fn new(context: &Arc<NodeContext>, wal: &Arc<WalBuffer>) -> Arc<Self> {
        let looked_at = context.host.now().into();
        Arc::new(Self { context: context.clone(), wal: wal.clone(), looked_at })
    }

    /// Returns, and so ends the epoch, once the bucket shows what a silent database cannot tell: that the
    /// epoch is sealed, or that a rebuild has taken the bucket. Either must read the WAL to its end to fence
    /// it, and might never catch up with a busy writer. An idle one would keep its tails waiting.
    pub async fn until_replaced(self: Arc<Self>) {
        let Self { context, wal, .. } = &*self;
        loop {
            let before = wal.stored();
            context.host.sleep(BUCKET_CHECK_INTERVAL).await;
            if context.database_silence() < BUCKET_CHECK_INTERVAL {
                continue;
            }
            if self.finds_notice().await {
                return;
            }
            if wal.stored() > before && context.claims.is_taken_by_rebuild().await {
                return tracing::warn!("the database is being rebuilt; taking no more appends");
            }
        }
    }

    /// Whether a stored batch may be acknowledged. If the writer has been without news for long enough to be
    /// replaced, it first asks the store. The database's answer does as well.
    pub(super) async fn allows(&self, batch: BatchNo) -> bool {
        if self.wal.witnesses.is_known_to_database(batch) {
            return true;
        }
        let (NodeContext { host, map_watcher, .. }, node) = (&*self.context, self.wal.keys.node);
        let last_news = map_watcher.current_at().max(*self.looked_at.lock());
        let (is_live, nodes) = map_watcher.peek(|map| (map.is_live(node), map.members.len()));
        if is_live && host.now() < last_news + silent_after(nodes) {
            return true;
        }
        tokio::select! {
            biased;
            is_sealed = self.ask_store() => !is_sealed,
            () = map_watcher.until_current_at(host.now()) => map_watcher.peek(|map| map.is_live(node)),
        }
    }

    /// Stops the node if the WAL's buckets ignore conditions, and returns whether there is a notice of a seal.
    /// The notice only backs the fences up, and a WAL in log buckets must outlast an outage of the main
    /// store. So the notice is waited for only briefly.
    async fn ask_store(&self) -> bool {
        let NodeContext { host, bucket_check, .. } = &*self.context;
        let given_up_at = host.now() + SEAL_NOTICE_PATIENCE;
        let notice = host.timeout(SEAL_NOTICE_PATIENCE, self.finds_notice());
        let conditions = bucket_check.check_wal_conditions(self.wal.keys.node, &self.wal.buckets);
        let (found, ()) = join(notice, conditions).await;
        if found.is_none() {
            self.note_look(given_up_at);
        }
        found == Some(true)
    }

    fn note_look(&self, at: Instant) {
        let mut looked_at = self.looked_at.lock();
        *looked_at = at.max(*looked_at);
    }

    async fn finds_notice(&self) -> bool {
        let began = self.context.host.now();
        if has_seal_notice(&self.context.bucket, self.wal.keys.node).await {
            tracing::warn!("the bucket has a notice that this node is sealed");
            return true;
        }
        self.note_look(began);
        false
    }
}
