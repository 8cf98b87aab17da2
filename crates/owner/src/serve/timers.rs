//! What the server does to streams without a call: it times out reordered appends, and records that
//! tailing readers have left.

use std::sync::Arc;

use freshet_core::StreamName;
use freshet_core::stream::{Change, TailState};
use freshet_host::Instant;
use freshet_membership::timing::owner::PRESENCE_POLL_INTERVAL;

use super::pending_call::PendingCall;
use super::server::StreamServer;

/// Decides each append whose time in the reorder buffer is up, so that it is refused for its gap.
pub(crate) async fn run_reorder_timeouts(server: Arc<StreamServer>) {
    let context = &server.context;
    loop {
        let (name, append) =
            server.sequencer.reorder_deadlines.next_timeout(&context.admission).await;
        let hash = context.hash(&name);
        let stripe = &mut *server.streams.lock(hash);
        let stream = stripe.find(&name, context.hasher.key(&name, hash));
        if let Some(pending) = stream.and_then(|stream| stream.reorder_buffer.take(&append)) {
            server.dispatch_alone(stripe, PendingCall { reorder_waits_left: 0, ..pending });
        }
    }
}

/// Fires the presence timers of tailed streams.
pub(crate) async fn run_presence_checks(server: Arc<StreamServer>) {
    let host = &server.context.host;
    loop {
        host.sleep(PRESENCE_POLL_INTERVAL).await;
        while let Some((due, name)) = server.sequencer.presence_timers.pop_due(host.now()) {
            check_presence(&server, due, name);
        }
    }
}

/// Sets the stream's next timer. If it has no readers, lets the expiry rules record that.
fn check_presence(server: &Arc<StreamServer>, due: Instant, name: StreamName) {
    let context = &server.context;
    let hash = context.hash(&name);
    let mut stripe = server.streams.lock(hash);
    let Some(epoch) = stripe.shard_set.find(hash).map(|shard| shard.epoch) else { return };
    let Some(stream) = stripe.find(&name, context.hasher.key(&name, hash)) else { return };
    if server.sequencer.presence_timers.rearm(stream, due, context.host.now())
        && stream.tailed(context.host.wall()) != TailState::Now
    {
        drop(stripe);
        server.check_expiry(name, epoch);
    }
}

/// Writes to the WAL which streams of closed shards have lost their readers. Otherwise the next
/// owner would take those readers to be cut off by the handoff, and wait for them.
pub(crate) fn log_departed_readers(server: &StreamServer) {
    let StreamServer { context, sequencer, .. } = server;
    for name in sequencer.presence_timers.tracked_streams() {
        let hash = context.hash(&name);
        let now = context.host.wall();
        let mut stripe = server.streams.lock(hash);
        if stripe.shard_set.find(hash).is_some_and(|shard| !shard.is_open)
            && let Some(stream) = stripe.find(&name, context.hasher.key(&name, hash))
            && stream.head.ttl().is_some()
            && stream.head.is_tailed()
            && let tailed @ TailState::Until(left) = stream.tailed(now)
        {
            let change = Change::Tailed { at: left.min(now), tailed };
            sequencer.add_to_wal(
                stream,
                &mut sequencer.wal.open_batch(hash),
                stream.head.id,
                change,
            );
        }
    }
}
