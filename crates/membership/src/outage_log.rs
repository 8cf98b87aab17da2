//! Notices a shard's [outages](ShardOutages), and hands them from owner to owner.
//!
//! Each outage is a row beside the shard's manifest. The commit that takes a shard from its owner, a release or the
//! end of a recovery, adds an outage without an end. The next owner reads the rows with the manifest, and ends that
//! outage when it opens the shard. So no handoff waits for a further request.
//!
//! Markers have the outages too, for backups and rebuilds.

use std::time::Duration;

use freshet_core::codec::{DecodeError, Versioned};
use freshet_core::stream::{OutageRow, ShardOutage, ShardOutages};
use freshet_core::timing::CALL_ENDS_WITHIN;
use freshet_core::{HashRange, NameHash, StreamEpoch, StreamName, Timestamp};
use freshet_host::{Host, Instant};
use freshet_meta::{Commit, TableKey, TableRow};

use crate::context::NodeContext;
use crate::timing::control::LONGEST_CLIENT_PAUSE;
use crate::timing::owner::{OUTAGE_CHECK_INTERVAL, SHORTEST_OWN_OUTAGE};

/// The row for an outage of the shard that has this range and epoch.
pub fn outage_row(range: HashRange, epoch: StreamEpoch, outage: ShardOutage) -> TableRow {
    let table = OutageRow { outage, epoch }.to_bytes();
    TableRow { key: TableKey::of_outage(range, outage.start), table }
}

/// The outages that `rows` have for the shard with this range.
pub fn outages_in(rows: &[TableRow], range: HashRange) -> Result<Vec<OutageRow>, DecodeError> {
    let own = rows.iter().filter(|row| row.key.is_of_outage() && row.key.shard == range.last);
    own.map(|row| OutageRow::from_bytes(&row.table)).collect()
}

/// What a shard's owner knows of its outages.
#[derive(Clone)]
pub struct OutageLog {
    epoch: StreamEpoch,
    outages: ShardOutages,
    /// The same, with those whose grace has only just ended. An outage is noted some seconds after it has begun, which
    /// may have been within such a grace. And a TTL is judged as of some seconds ago.
    recent: ShardOutages,
    /// What the database has, or gets with the commit that is under way.
    stored: Vec<ShardOutage>,
    observed_at: Instant,
    /// The stream whose head damage has last kept from loading, and when. It is `None` again once the damage is gone.
    unreadable_head: Option<(NameHash, Instant)>,
    /// The stream whose head the store has last failed to deliver. The shard is out until that head can be read.
    pub failed_load: Option<StreamName>,
}

impl OutageLog {
    /// The log of a shard that opens now.
    pub fn opening(epoch: StreamEpoch, stored: Vec<ShardOutage>, host: &Host) -> Self {
        let mut outages = ShardOutages::default();
        let now = host.wall();
        for &outage in &stored {
            // Clients that were told to pause stay away, whoever serves the shard.
            let is_pause = outage.start <= now && outage.end <= now + LONGEST_CLIENT_PAUSE;
            outages.add(if is_pause { outage } else { outage.ended_by(now) });
        }
        Self {
            epoch,
            recent: outages.clone(),
            outages,
            stored,
            observed_at: host.now(),
            unreadable_head: None,
            failed_load: None,
        }
    }

    /// The outages up to now. The shard is out while the store answers nothing, while a batch of the WAL waits, as the
    /// oldest has for `wal_lag`, or while requests queue for the node's threads. This is called at short intervals, so a
    /// long one shows that the node was paused, which counts too.
    pub fn observe(&mut self, context: &NodeContext, wal_lag: Duration) -> &ShardOutages {
        let (now, wall) = (context.host.now(), context.host.wall());
        let paused = now - std::mem::replace(&mut self.observed_at, now);
        let stalled = context.bucket.stalled().max(context.bucket.half_stalled()).max(wal_lag);
        let length = paused.max(stalled).max(context.admission.scheduler.saturated_for());
        if length >= SHORTEST_OWN_OUTAGE {
            self.note_wait(length, wall);
        }
        let is_damaged = |hash| context.map_watcher.peek(|map| map.shard_of(hash).damage.is_some());
        // The report of damage takes a moment to reach the map.
        self.unreadable_head
            .take_if(|&mut (hash, at)| now - at > CALL_ENDS_WITHIN && !is_damaged(hash));
        if self.unreadable_head.is_some() || self.failed_load.is_some() {
            self.note_wait(paused + OUTAGE_CHECK_INTERVAL, wall);
        }
        self.recent.forget_past(wall - CALL_ENDS_WITHIN);
        self.outages.clone_from(&self.recent);
        self.outages.forget_past(wall);
        &self.recent
    }

    /// Notes that the shard has kept calls waiting for this `length` of time, up to its `end`.
    pub fn note_wait(&mut self, length: Duration, end: Timestamp) {
        self.add(ShardOutage { start: end - length, end });
    }

    fn add(&mut self, outage: ShardOutage) {
        self.recent.add(outage);
        self.outages.add(outage);
    }

    /// Notes that damage keeps a stream's clients from renewing its TTL. The shard is out until that is repaired.
    pub fn note_unreadable_head(&mut self, stream: NameHash, now: Instant) {
        self.unreadable_head = Some((stream, now));
    }

    /// The outages as of the last look.
    pub fn as_slice(&self) -> &[ShardOutage] {
        self.outages.as_slice()
    }

    pub fn is_stored(&self) -> bool {
        self.stored == self.outages.as_slice()
    }

    /// Has `commit` bring the shard's rows up to date. The caller must hold the commit lock.
    pub fn store_with(&mut self, commit: &mut Commit, range: HashRange) {
        let earlier = std::mem::replace(&mut self.stored, self.outages.as_slice().to_vec());
        let gone = earlier.iter().filter(|old| self.stored.iter().all(|it| it.start != old.start));
        commit.remove.extend(gone.map(|outage| TableKey::of_outage(range, outage.start)));
        commit.add.extend(self.stored_rows(range));
    }

    /// The stored outages, as rows of the shard with this range.
    pub fn stored_rows(&self, range: HashRange) -> impl Iterator<Item = TableRow> {
        self.stored.iter().map(move |&outage| outage_row(range, self.epoch, outage))
    }

    /// Notes that the shard closes for its release.
    pub fn close(&mut self, now: Timestamp) {
        self.add(ShardOutage::since(now));
    }
}
