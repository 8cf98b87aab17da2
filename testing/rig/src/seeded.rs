//! A machine whose random numbers and time of day follow from a seed, so that a failure can be repeated.
//!
//! Each test takes a new seed, and prints it. `FRESHET_TEST_SEED` gives it one instead.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::Timestamp;
use freshet_host::{Instant, Machine, RealMachine, ThreadPool, WakeUps};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Builder;

/// A seed is the time of day at which its test began, in milliseconds, times this, plus a random rest.
const SEEDS_PER_MS: u64 = 1_000_000;

thread_local! {
    /// The seed of the test that runs on this thread, and the number of machines that it has made.
    static TEST: Cell<Option<(u64, u64)>> = const { Cell::new(None) };
}

pub struct SeededMachine {
    real: RealMachine,
    start: Timestamp,
    state: AtomicU64,
    /// What the machine reports as the delay of its wake-ups. Its timers stay on time.
    pub wake_delay: Arc<Mutex<Duration>>,
    wake_ups: Mutex<WakeUps>,
}

impl SeededMachine {
    pub fn new() -> Self {
        let real = RealMachine::on_current_runtime();
        let (seed, machines) = TEST.get().unwrap_or_else(|| (choose_seed(&real), 0));
        TEST.set(Some((seed, machines + 1)));
        let start = Timestamp(seed / SEEDS_PER_MS);
        let (wake_delay, wake_ups) = Default::default();
        Self { real, start, state: mix(mix(seed) ^ machines).into(), wake_delay, wake_ups }
    }
}

/// Runs `test` on a paused clock of its own, as if `FRESHET_TEST_SEED` were `seed`.
pub fn run_with_seed<T>(seed: u64, test: impl Future<Output = T>) -> T {
    run_on(&mut Builder::new_current_thread(), seed, test)
}

/// The same on a `runtime` that has settings of its own.
pub fn run_on<T>(runtime: &mut Builder, seed: u64, test: impl Future<Output = T>) -> T {
    println!("running with the seed {seed}");
    TEST.set(Some((seed, 0)));
    runtime.enable_all().start_paused(true).build().unwrap().block_on(test)
}

fn choose_seed(real: &RealMachine) -> u64 {
    let given = std::env::var("FRESHET_TEST_SEED");
    let fresh = real.wall().0 * SEEDS_PER_MS + real.random() % SEEDS_PER_MS;
    let seed = given.map_or(fresh, |it| it.parse().expect("a seed is a number"));
    println!("to repeat this run, set FRESHET_TEST_SEED={seed}");
    seed
}

/// The output function of SplitMix64.
fn mix(state: u64) -> u64 {
    let bits = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

impl Machine for SeededMachine {
    fn now(&self) -> Instant {
        self.real.now()
    }

    fn wake_ups(&self) -> WakeUps {
        let mut wake_ups = self.wake_ups.lock();
        wake_ups.count += 1;
        wake_ups.delay += *self.wake_delay.lock();
        *wake_ups
    }

    fn wall(&self) -> Timestamp {
        self.start + self.now().0
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.real.sleep(duration)
    }

    fn spawn(&self, pool: ThreadPool, task: BoxFuture<'static, ()>) {
        self.real.spawn(pool, task);
    }

    fn random(&self) -> u64 {
        mix(self.state.fetch_add(0x9e37_79b9_7f4a_7c15, Relaxed))
    }
}
