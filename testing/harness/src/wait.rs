//! How long, and how often, the lab asks whether something has happened yet.

use std::time::Duration;

use anyhow::{Error, Result, anyhow};
use tokio::time::{Instant, sleep};

/// Ends a wait that is hopeless. It measures nothing, so it is generous.
pub const LIMIT: Duration = Duration::from_secs(120);

pub(crate) struct Patience {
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

/// Looks again and again, and quickly, until there is something to find.
pub async fn wait_for<T>(
    what: &str,
    mut look: impl AsyncFnMut() -> Result<Option<T>>,
) -> Result<T> {
    let deadline = Instant::now() + LIMIT;
    while Instant::now() < deadline {
        if let Some(found) = look().await? {
            return Ok(found);
        }
        sleep(Duration::from_millis(5)).await;
    }
    Err(anyhow!("waited {LIMIT:?} in vain for {what}"))
}
