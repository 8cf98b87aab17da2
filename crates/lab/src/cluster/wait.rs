//! How long, and how often, the lab asks whether something has happened yet.

use std::time::Duration;

use anyhow::{Error, Result};
use tokio::time::{Instant, sleep};

/// Ends a wait that is hopeless. It measures nothing, so it is generous.
pub const LIMIT: Duration = Duration::from_secs(120);

pub struct Patience {
    deadline: Instant,
}

impl Patience {
    pub fn new() -> Self {
        Self { deadline: Instant::now() + LIMIT }
    }

    /// Pauses before another attempt or, when time is up, fails with `why` the last one failed.
    pub async fn pause(&self, why: Error) -> Result<()> {
        if Instant::now() >= self.deadline {
            return Err(why.context(format!("gave up after {LIMIT:?}")));
        }
        sleep(Duration::from_millis(25)).await;
        Ok(())
    }
}
