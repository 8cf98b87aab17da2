//! What happens to streams when their entries have become durable, just before those are acknowledged.

use freshet_core::Timestamp;
use freshet_core::stream::{Entry, due_renewals};
use freshet_peer::outbox::Outbox;

use super::resident::KEYS_PER_LOCK;
use super::server::StreamServer;
use super::stream::{ResidentStream, StreamVisit};
use crate::wal::WalPart;

/// Renews the deadlines of the part's streams, and sends its entries to their subscribers.
pub(crate) fn finish_durable(server: &StreamServer, part: &WalPart) {
    let mut outbox = Outbox::new(part.lane.number(), part.keys.len());
    for (keys, entries) in part.keys.chunks(KEYS_PER_LOCK).zip(part.entries.chunks(KEYS_PER_LOCK)) {
        let mut lane = server.streams.lock_lane(part.lane);
        lane.prefetch(keys.iter().copied(), StreamVisit::Notify);
        let now = server.context.host.wall();
        for (&key, entry) in keys.iter().zip(entries) {
            let (shard_set, stream) = lane.stripe(key.hash).find_with_shards(&entry.name, key);
            let Some(stream) = stream else { continue };
            if stream.head.next_deadline().is_some()
                && shard_set.find(key.hash).is_some_and(|it| it.is_open || it.is_closing)
            {
                renew_deadlines(server, stream, entry, now);
            }
            stream.notify_of_durable(entry, &mut outbox);
        }
    }
}

/// Makes a stream's TTL and retention count from `now`, if `entry`, which has just become durable, calls for that.
fn renew_deadlines(
    server: &StreamServer,
    stream: &mut ResidentStream,
    entry: &Entry,
    now: Timestamp,
) {
    if stream.head.id != entry.stream {
        return;
    }
    let sequencer = &server.sequencer;
    let is_write_waiting = stream.writes_end > sequencer.wal.acknowledged();
    for change in due_renewals(&stream.head, &entry.change, is_write_waiting, now) {
        let mut batch = sequencer.wal.open_batch(stream.key.hash);
        sequencer.add_to_wal(stream, &mut batch, entry.stream, change);
        sequencer.wal.note_renewal(batch.number());
    }
}
