//! Notices that this node can read no run at all, while the store answers its other requests.
//!
//! Such a node can load no cold stream, so it reports a stall, and a node that can read runs seals it. The
//! folder may also be slow or unreliable for every node, and a seal would then only make warm streams cold. So
//! the two sides need very different evidence: dozens of requests here must all have failed, and several in a
//! row must have been prompt [for the sealer](super::store_probe).

use std::sync::Arc;
use std::time::Duration;

use freshet_core::timing::STORE_STALL_TIMEOUT;
use freshet_host::Instant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::{
    RUNS_STALL_TIMEOUT, SLOW_STORE_PROBE_TIMEOUT, STORE_PROBE_INTERVAL,
};
use freshet_storage::keys;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

pub(super) struct RunProbe {
    context: Arc<NodeContext>,
    /// Since when every probe has gone unanswered.
    silent_since: Mutex<Option<Instant>>,
}

impl RunProbe {
    pub fn new(context: Arc<NodeContext>) -> Arc<Self> {
        Arc::new(Self { context, silent_since: Mutex::default() })
    }

    /// For how long the folder has been silent, if that is long enough to count.
    pub fn stall(&self) -> Option<Duration> {
        let silence = self.context.host.now() - (*self.silent_since.lock())?;
        (silence >= RUNS_STALL_TIMEOUT).then_some(silence)
    }

    /// Probes only while some request for a run is failing.
    pub async fn run_forever(self: Arc<Self>) -> ! {
        let NodeContext { host, bucket, .. } = &*self.context;
        loop {
            if bucket.longest_failing(keys::RUNS).is_some() {
                *self.silent_since.lock() = Some(host.now());
                self.probe_until_answered().await;
                *self.silent_since.lock() = None;
                host.sleep(STORE_STALL_TIMEOUT).await;
            }
            host.sleep(STORE_PROBE_INTERVAL).await;
        }
    }

    /// No probe waits for the one before.
    async fn probe_until_answered(&self) {
        let NodeContext { host, bucket, .. } = &*self.context;
        let mut probes = FuturesUnordered::new();
        loop {
            probes.push(host.timeout(SLOW_STORE_PROBE_TIMEOUT, bucket.probe_reads_of_runs()));
            let mut interval = host.sleep(STORE_PROBE_INTERVAL);
            loop {
                tokio::select! {
                    biased;
                    Some(answer) = probes.next() => if answer == Some(true) {
                        return;
                    },
                    () = &mut interval => break,
                }
            }
        }
    }
}
