//! Renews the TTLs of the streams whose requests a subject's limit has refused.
//!
//! A refused request counts as a use, but never reaches the stream's owner. So the node collects the names, and reads
//! nothing from each stream in the background. That has a pace of its own, or a refusal would save the owners no work.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_admission::{MemoryPermit, Priority, Tenant};
use freshet_core::StreamName;
use freshet_core::stream::{Op, Start};
use freshet_host::ThreadPool;
use freshet_node::Node;
use futures::future::{join, join_all};
use parking_lot::Mutex;

use crate::timing::REFUSED_USES_INTERVAL;

/// The most streams of one subject that are renewed in each [`REFUSED_USES_INTERVAL`].
const STREAMS_PER_ROUND: usize = 100;
/// The memory of a waiting name, besides its text.
const ENTRY_BYTES: usize = 96;
/// The names must leave room for the subject's requests that are admitted.
const PRIORITY: Priority = Priority::fraction(1, 8);

type WaitingNames = BTreeMap<StreamName, MemoryPermit>;

/// One subject's names. It is `None` while no task is renewing any.
#[derive(Default)]
pub struct RefusedUses(Mutex<Option<WaitingNames>>);

impl RefusedUses {
    pub fn note(
        self: &Arc<Self>,
        names: impl IntoIterator<Item = StreamName>,
        node: &Node,
        tenant: Tenant,
    ) {
        let mut waiting = self.0.lock();
        let waiting = waiting.get_or_insert_with(|| {
            node.host().detach_on(ThreadPool::Requests, self.clone().renew(node.clone(), tenant));
            WaitingNames::new()
        });
        let pool = node.admission().requests.memory();
        waiting.extend(names.into_iter().filter_map(|name| {
            let memory = pool.try_take(tenant, name.as_str().len() + ENTRY_BYTES, PRIORITY)?;
            Some((name, memory))
        }));
    }

    /// Takes the waiting names. If there are none, the task that has asked must end.
    fn take(&self) -> Option<WaitingNames> {
        let mut waiting = self.0.lock();
        waiting.take_if(|names| names.is_empty());
        waiting.as_mut().map(std::mem::take)
    }

    async fn renew(self: Arc<Self>, node: Node, tenant: Tenant) {
        while let Some(names) = self.take() {
            let mut names = names.into_keys();
            while names.len() > 0 {
                let read = |name| node.streams(tenant).call(name, Op::read(Start::Last(0)));
                let reads = join_all(names.by_ref().take(STREAMS_PER_ROUND).map(read));
                join(reads, node.host().sleep(REFUSED_USES_INTERVAL)).await;
            }
        }
    }
}
