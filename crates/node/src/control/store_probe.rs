//! Probing the store, to tell a node that is cut off from it from a store that is slow for all.
//!
//! A probe is an empty PUT from the vital lane, so it gets through when the node is short of CPU or
//! the store of bandwidth. It serves both sides. A node whose requests go unanswered probes, and is
//! only reported as cut off if that fails too. An observer probes before it seals such a node.

use std::time::Duration;

use freshet_core::cluster::Heartbeats;
use freshet_core::timing::STORE_STALL_TIMEOUT;
use freshet_host::Instant;
use parking_lot::Mutex;

use crate::owner::Owner;

/// A stall that a survey has shown is a reason to probe for this long.
const DOUBT_LASTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct StoreProbe {
    /// Since when every probe has succeeded.
    well_since: Mutex<Option<Instant>>,
    /// When the latest survey was taken, if it shows a stalled node.
    stall_seen: Mutex<Option<Instant>>,
}

impl StoreProbe {
    pub fn note_survey(&self, survey: &Heartbeats, now: Instant) {
        let has_stall = survey.values().any(|heartbeat| heartbeat.report.may_be_stalled());
        *self.stall_seen.lock() = has_stall.then_some(now);
    }

    /// For how long the store has answered every probe, and taken this node's own log.
    pub fn well_for(&self, now: Instant) -> Duration {
        self.well_since.lock().map_or(Duration::ZERO, |since| now - since)
    }

    pub async fn run(&self, owner: &Owner) {
        let (host, bucket) = (&owner.context.host, &owner.context.bucket);
        loop {
            let seen = self.stall_seen.lock().filter(|&at| host.now() - at < DOUBT_LASTS);
            let is_in_doubt = seen.is_some() || bucket.stalled() > STORE_STALL_TIMEOUT / 4;
            let is_well = is_in_doubt
                && host.timeout(STORE_STALL_TIMEOUT / 2, bucket.probe()).await == Some(true)
                && owner.stalled() < STORE_STALL_TIMEOUT / 2;
            {
                let mut since = self.well_since.lock();
                *since = is_well.then(|| since.unwrap_or(host.now()));
            }
            host.sleep(STORE_STALL_TIMEOUT / 8).await;
        }
    }
}
