//! A thread that only sleeps, to measure how late the machine wakes it. The runtime's timers would not do: they are
//! rounded to a millisecond, which is several times the delay of a good machine.
//!
//! That shows a host or a quota that stops the whole process. But Linux prefers such a thread to busy neighbours, for which the
//! request threads must wait. So no wake-up counts as prompter than theirs have lately been.
#![allow(clippy::disallowed_methods, reason = "it measures the real machine")]

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;

use crate::WakeUps;
use crate::timing::{LONGEST_COUNTED_WAKE_DELAY, SLEEPER_NAP};

/// The name that the threads of [`ThreadPool::Requests`](crate::ThreadPool::Requests) must have to be measured.
pub const REQUEST_THREAD_NAME: &str = "live";
/// The request threads' waits are read once in so many naps.
const NAPS_PER_READING: usize = 10;

/// Starts the thread, which adds to the result for as long as that is kept.
pub(crate) fn start() -> io::Result<Arc<Mutex<WakeUps>>> {
    let wake_ups = Arc::new(Mutex::new(WakeUps::default()));
    let shared = Arc::downgrade(&wake_ups);
    thread::Builder::new().name("sleeper".into()).spawn(move || {
        // A thread sets its name only once it runs.
        thread::sleep(SLEEPER_NAP.end);
        let threads = request_threads();
        let mut waits = waits_for_a_core(&threads);
        while let Some(wake_ups) = shared.upgrade() {
            let earlier = std::mem::replace(&mut waits, waits_for_a_core(&threads));
            let least = waits.mean_delay_since(earlier).unwrap_or_default();
            for _ in 0..NAPS_PER_READING {
                // Naps of one length could fall into step with a host's time slices.
                let (nap, began) = (rand::random_range(SLEEPER_NAP), Instant::now());
                thread::sleep(nap);
                let delay = began.elapsed().saturating_sub(nap).max(least);
                let mut wake_ups = wake_ups.lock();
                wake_ups.count += 1;
                wake_ups.delay += delay.min(LONGEST_COUNTED_WAKE_DELAY);
            }
        }
    })?;
    Ok(wake_ups)
}

/// The request threads' folders in `/proc`. Other systems than Linux have none.
fn request_threads() -> Vec<PathBuf> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let is_named = |thread: &PathBuf| {
        fs::read_to_string(thread.join("comm")).is_ok_and(|name| name.trim() == REQUEST_THREAD_NAME)
    };
    threads.map(|thread| thread.path()).filter(is_named).collect()
}

/// How often the `threads` have got a core, and how long they have waited for it.
fn waits_for_a_core(threads: &[PathBuf]) -> WakeUps {
    let read = |thread: &PathBuf| {
        let statistics = fs::read_to_string(thread.join("schedstat")).ok()?;
        let mut numbers = statistics.split_whitespace().skip(1).map(|it| it.parse().ok());
        Some((Duration::from_nanos(numbers.next()??), numbers.next()??))
    };
    threads.iter().filter_map(read).fold(WakeUps::default(), |sum, (delay, count)| WakeUps {
        count: sum.count + count,
        delay: sum.delay + delay,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn the_wake_ups_of_a_request_thread_are_counted() {
        let naps = || {
            let threads = request_threads();
            let before = waits_for_a_core(&threads);
            (0..5).for_each(|_| thread::sleep(SLEEPER_NAP.start));
            waits_for_a_core(&threads).count - before.count
        };
        let thread = thread::Builder::new().name(REQUEST_THREAD_NAME.into()).spawn(naps);
        assert!((5..1000).contains(&thread.unwrap().join().unwrap()));
    }
}
