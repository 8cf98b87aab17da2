//! A thread that only sleeps, to measure how late the machine wakes it. The runtime's timers would not do: they are
//! rounded to a millisecond, which is several times the delay of a good machine.
#![allow(clippy::disallowed_methods, reason = "it measures the real machine")]

use std::sync::Arc;
use std::time::Instant;
use std::{io, thread};

use parking_lot::Mutex;

use crate::WakeUps;
use crate::timing::{LONGEST_COUNTED_WAKE_DELAY, SLEEPER_NAP};

/// Starts the thread, which adds to the result for as long as that is kept.
pub(crate) fn start() -> io::Result<Arc<Mutex<WakeUps>>> {
    let wake_ups = Arc::new(Mutex::new(WakeUps::default()));
    let shared = Arc::downgrade(&wake_ups);
    thread::Builder::new().name("sleeper".into()).spawn(move || {
        while let Some(wake_ups) = shared.upgrade() {
            // Naps of one length could fall into step with a host's time slices.
            let (nap, began) = (rand::random_range(SLEEPER_NAP), Instant::now());
            thread::sleep(nap);
            let delay = began.elapsed().saturating_sub(nap).min(LONGEST_COUNTED_WAKE_DELAY);
            let mut wake_ups = wake_ups.lock();
            wake_ups.count += 1;
            wake_ups.delay += delay;
        }
    })?;
    Ok(wake_ups)
}
