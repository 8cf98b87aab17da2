//! The lease under which a node takes tokens: the time for which it knows that it has missed no revocation.
//!
//! A node that is cut off or paused hears of no revocation, and nobody can tell it. So it takes tokens only for
//! [`SETTINGS_LEASE`] after *asking* how far the revocations go, and only once it has applied the settings that far. A
//! revocation succeeds only once every answer to that question includes it, and all earlier leases have run out.
//!
//! The [beacons](super::beacons) answer the question. Only requests have the lease renewed, so an idle node asks nothing.
//! The lease runs by the machine's uptime, which is assumed to run on while the process is paused.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use freshet_core::Seq;
use freshet_core::stream::Refusal;
use freshet_host::Host;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::timing::{RENEW_SETTINGS_LEASE_AFTER, SETTINGS_LEASE, SETTINGS_LEASE_TIMEOUT};

/// All times are uptimes, in milliseconds.
#[derive(Default)]
pub(super) struct SettingsLease {
    /// Empty until the node serves clients.
    host: OnceLock<Host>,
    end: AtomicU64,
    /// The end that the last failed renewal would have given the lease.
    denied_end: AtomicU64,
    /// Requests wake renewals only from this time on, so that most of them write to no shared memory.
    renewal_due: AtomicU64,
    /// The position that the last renewal was told to reach.
    required: AtomicU64,
    renewal_wanted: Notify,
    /// It wakes its waiters in their order, which keeps a producer's appends in theirs.
    renewal_ended: Notify,
}

/// An attempt to renew the lease. It must be begun before its question is asked.
pub(super) struct LeaseRenewal<'a> {
    lease: &'a SettingsLease,
    end: u64,
}

impl SettingsLease {
    pub fn run_by(&self, host: &Host) {
        self.host.get_or_init(|| host.clone());
    }

    /// Whether the lease holds now. Has it renewed if that is due.
    pub fn holds(&self) -> bool {
        let now = self.now();
        if now >= self.renewal_due.load(Relaxed) {
            self.renewal_wanted.notify_one();
        }
        now < self.end.load(Acquire)
    }

    /// Succeeds once the lease is known to cover the moment of this call. However long the renewal takes, the request
    /// that waits for it was made before any revocation that it misses had succeeded.
    pub async fn renewed(&self) -> Result<(), Refusal> {
        let now = self.now();
        let is_covered = || now < self.end.load(Acquire);
        let outcome = async {
            loop {
                let ended = self.renewal_ended.notified();
                if is_covered() {
                    return Ok(());
                }
                self.renewal_wanted.notify_one();
                ended.await;
                if !is_covered() && now < self.denied_end.load(Relaxed) {
                    return Err(Refusal::Unavailable);
                }
            }
        };
        timeout(SETTINGS_LEASE_TIMEOUT, outcome).await.unwrap_or(Err(Refusal::Unavailable))
    }

    pub fn required(&self) -> Seq {
        Seq(self.required.load(Relaxed))
    }

    /// Waits until a request wants the lease renewed, and that is due.
    pub async fn next_renewal(&self) -> LeaseRenewal<'_> {
        self.renewal_wanted.notified().await;
        let wait = self.renewal_due.load(Relaxed).saturating_sub(self.now());
        if wait > 0 {
            tokio::time::sleep(Duration::from_millis(wait)).await;
        }
        let now = self.now();
        self.renewal_due.store(now + RENEW_SETTINGS_LEASE_AFTER.as_millis() as u64, Relaxed);
        LeaseRenewal { lease: self, end: now + SETTINGS_LEASE.as_millis() as u64 }
    }

    fn now(&self) -> u64 {
        self.host.get().map_or(0, |host| host.uptime().as_millis() as u64)
    }
}

impl LeaseRenewal<'_> {
    pub fn require(&self, position: Seq) {
        self.lease.required.store(position.0, Relaxed);
    }

    /// Call it once the required settings are in force.
    pub fn grant(self) {
        self.lease.end.store(self.end, Release);
        self.lease.renewal_ended.notify_waiters();
    }

    pub fn deny(self) {
        self.lease.denied_end.store(self.end, Relaxed);
        self.lease.renewal_ended.notify_waiters();
    }
}
