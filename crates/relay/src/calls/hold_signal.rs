//! Tells the maintenance loop whether calls are held, and when they are worth scanning.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Why calls are held. A later variant calls for a scan sooner.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum HoldReason {
    /// No call is held.
    #[default]
    None,
    /// The held calls have no route, so a scan is of no use until the map or a link changes.
    NoRoute,
    /// A scan may be able to send or complete some held call.
    Other,
}

#[derive(Default)]
pub struct HoldSignal {
    /// The most urgent reason that the last scan found, or that has come up since.
    reason: Mutex<HoldReason>,
    raised: Notify,
}

impl HoldSignal {
    /// Says that a held call may be able to go on.
    pub fn request_scan(&self) {
        self.raise(HoldReason::Other);
    }

    /// Records why a call is held, and wakes the loop unless it already has as urgent a reason.
    pub fn raise(&self, reason: HoldReason) {
        let mut current = self.reason.lock();
        if *current < reason {
            *current = reason;
            self.raised.notify_one();
        }
    }

    pub async fn raised(&self) {
        self.raised.notified().await;
    }

    pub fn reason(&self) -> HoldReason {
        *self.reason.lock()
    }

    pub fn begin_scan(&self) {
        *self.reason.lock() = HoldReason::None;
    }

    /// Records why the calls that the scan has left are held, without waking the loop.
    pub fn end_scan(&self, found: HoldReason) {
        let mut current = self.reason.lock();
        *current = found.max(*current);
    }
}
