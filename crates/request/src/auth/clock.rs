//! The time by which tokens begin and end.

use std::sync::OnceLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use freshet_host::Host;

/// The machine's time of day and the cluster's, as times since 1970. A node learns the cluster's time
/// when it joins, and acts on no token before then.
#[derive(Default)]
pub(super) struct TokenClock(OnceLock<Host>);

impl TokenClock {
    pub fn follow(&self, host: &Host) {
        self.0.get_or_init(|| host.clone());
    }

    /// The time against which an expiry is judged: the later of the two. A token then outlives its
    /// expiry only if both are slow.
    pub fn latest(&self) -> Duration {
        machine_time().max(self.cluster_time().unwrap_or_default())
    }

    pub fn cluster_time(&self) -> Option<Duration> {
        self.0.get().map(|host| Duration::from_millis(host.wall().0))
    }
}

pub(super) fn machine_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or(Duration::MAX)
}
