//! For how long this process has stood still, as after Ctrl-Z or in a suspended function.
//!
//! No node is to blame for that time, so it does not count against a call's patience.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::timing;

/// Unless it is [started](Self::start), it never finds that the process has stood still.
#[derive(Clone, Default)]
pub struct StillnessMeter(Option<Arc<Mutex<StillnessReading>>>);

struct StillnessReading {
    taken_at: Instant,
    total: Duration,
}

impl StillnessMeter {
    pub fn start() -> Self {
        let first = StillnessReading { taken_at: Instant::now(), total: Duration::ZERO };
        let reading = Arc::new(Mutex::new(first));
        tokio::spawn(keep_reading(Arc::downgrade(&reading)));
        Self(Some(reading))
    }

    pub fn total(&self) -> Duration {
        self.0.as_ref().map_or(Duration::ZERO, |reading| reading.lock().update())
    }
}

impl StillnessReading {
    fn update(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.taken_at, Instant::now());
        self.total += (self.taken_at - before).saturating_sub(timing::STOOD_STILL_AFTER);
        self.total
    }
}

async fn keep_reading(reading: Weak<Mutex<StillnessReading>>) {
    while reading.upgrade().map(|reading| reading.lock().update()).is_some() {
        sleep(timing::CHECK_STILLNESS_EVERY).await;
    }
}
