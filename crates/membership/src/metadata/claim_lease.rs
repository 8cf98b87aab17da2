//! The time for which a node may believe that its database still has the bucket.
//!
//! A rebuild gives the bucket to another database, and cannot tell the old one. So a node that is cut from the
//! store would take its database's word for ever. Instead, it does so only for [`CLAIM_LEASE`] after *sending* a GET
//! that found no later claim, and the new database waits longer than that after its claim has landed.
//!
//! The lease runs by the machine's uptime, which is assumed to run on while the process is paused.

use std::time::Duration;

use freshet_host::{Host, watch};
use tokio::sync::Notify;

use crate::timing::control::{CLAIM_LEASE, CLAIM_LEASE_RENEWED_AFTER, CLAIM_LEASE_TIMEOUT};
use crate::wait::until;

pub struct ClaimLease {
    host: Host,
    /// The uptime at which the lease runs out.
    end: watch::Sender<Duration>,
    renewal_wanted: Notify,
}

impl ClaimLease {
    pub(super) fn new(host: Host) -> Self {
        Self { host, end: watch::Sender::default(), renewal_wanted: Notify::new() }
    }

    /// Whether the lease holds at some moment of this call. Only reads call this, so an idle node
    /// makes no request for its lease.
    pub async fn holds(&self) -> bool {
        let now = self.host.uptime();
        let left = self.end.borrow().saturating_sub(now);
        if left <= CLAIM_LEASE - CLAIM_LEASE_RENEWED_AFTER {
            self.renewal_wanted.notify_one();
        }
        let renewed = until(&self.end, |&end| (end > now).then_some(()));
        !left.is_zero() || self.host.timeout(CLAIM_LEASE_TIMEOUT, renewed).await.is_some()
    }

    pub(super) async fn renewal_wanted(&self) {
        self.renewal_wanted.notified().await
    }

    /// Records that a GET, sent at this uptime or later, has found no claim after the database's, and another
    /// has found that claim itself.
    pub(super) fn renew(&self, sent: Duration) {
        self.end.send_modify(|end| *end = (sent + CLAIM_LEASE).max(*end));
    }
}
