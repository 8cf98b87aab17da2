//! The ways in which one log bucket fails, for benchmarks and chaos scenarios.

use anyhow::Result;
use freshet_fake_s3::{Conditions, Faults, Latency, StoreControl};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LogBucketFault {
    /// Every request gets 503.
    Down,
    /// No request is answered for a minute.
    Silent,
    /// It takes 30 to 150 ms, like the main store.
    Slow,
    /// It has lost all of its objects, and answers as usual.
    Empty,
}

impl LogBucketFault {
    pub async fn inflict(self, bucket: &StoreControl) -> Result<()> {
        let latency = match self {
            Self::Down => {
                return bucket.set_faults(Faults { outage: true, ..Faults::default() }).await;
            }
            Self::Empty => return bucket.empty().await,
            Self::Silent => Latency::Uniform { min_ms: 60e3, max_ms: 60e3 },
            Self::Slow => Conditions::default().latency,
        };
        bucket.set_conditions(Conditions { latency, ..bucket.conditions().await? }).await
    }
}
