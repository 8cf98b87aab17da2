//! The task that sends deferred calls as the [pacer](super::pacer) releases them.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_core::stream::Refusal;
use freshet_host::{ThreadPool, yield_now};
use freshet_membership::timing::relay::{MIN_CALL_TIME, PACER_ROUND};
use freshet_peer::wire::CallKey;
use futures::future::join_all;

use super::pending::Deferral;
use super::queue::CallQueue;
use super::route_table::RouteTable;
use super::table::CallTable;

/// How many calls are sent before other tasks get the thread.
const CALLS_PER_YIELD: usize = 256;

#[derive(Clone)]
pub(crate) struct DeferredCalls {
    calls: Arc<CallTable>,
}

impl DeferredCalls {
    pub fn new(calls: Arc<CallTable>) -> Self {
        Self { calls }
    }

    pub async fn send_forever(self) -> Infallible {
        let host = &self.calls.context.host;
        let pacer = &self.calls.pacer;
        loop {
            pacer.wait_until_active().await;
            pacer.begin_rounds(host.now());
            host.sleep(PACER_ROUND).await;
            // The node's own owner decides each call on the thread that sends it, so one task would be too few.
            let threads = self.calls.context.config.threads;
            let mut parts = vec![Vec::new(); threads];
            for key in pacer.take_windows(host.now()) {
                parts[key.hash.0 as usize % threads].push(key);
            }
            let mut parts = parts.into_iter().filter(|part| !part.is_empty());
            let Some(own) = parts.next() else { continue };
            let spawn = |part| host.spawn(ThreadPool::Requests, self.clone().send_all(part));
            let others = Vec::from_iter(parts.map(spawn));
            self.clone().send_all(own).await;
            join_all(others).await;
        }
    }

    async fn send_all(self, keys: Vec<CallKey>) {
        for keys in keys.chunks(CALLS_PER_YIELD) {
            for &key in keys {
                self.calls.with_queue(key.hash, |routes, queue| {
                    if let Some(index) = queue.position(key.serial) {
                        self.send(routes, queue, index);
                    }
                });
            }
            yield_now().await;
        }
    }

    /// Sends a call that the pacer has released. An ordered one that the owner refused while later ones
    /// were in flight first waits for their answers. If one of its own connection was applied, sending this one
    /// would break their order, so the client gets the refusal.
    fn send(&self, routes: &RouteTable, queue: &mut CallQueue, index: usize) {
        let calls = &self.calls;
        let host = &calls.context.host;
        let hash = queue.hash;
        queue.update(index, |it| calls.renewer.renew(&calls.context, it, hash, host.now()));
        let pending = &queue.calls()[index];
        let Some(Deferral { shortage, refused_on }) = &pending.deferral else { return };
        let shortage = *shortage;
        let refused_on = refused_on.clone().filter(|_| pending.must_not_be_overtaken());
        let is_overtaken = refused_on.is_some() && queue.applied.has_successor_of(&pending.call);
        let is_out_of_time = host.now() + MIN_CALL_TIME > pending.deadline;
        if is_overtaken || is_out_of_time || pending.is_cancelled() {
            return queue
                .remove(index)
                .complete(&calls.context, Err(Refusal::Overloaded(shortage)));
        }
        match refused_on.filter(|_| queue.has_ordered_in_flight_after(index)) {
            Some(link) => queue.update(index, |it| calls.pacer.defer(it, hash, &link, shortage)),
            None => {
                let route = calls.route_of(routes, &queue.calls()[index], hash);
                calls.dispatch(queue, index, &route, None)
            }
        }
    }
}
