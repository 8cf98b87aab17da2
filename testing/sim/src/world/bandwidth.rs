//! The store's total bandwidth, which all transfers in flight share equally (processor sharing).

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;

use super::executor;

/// Unlimited by default.
#[derive(Clone, Default)]
pub struct Bandwidth(Arc<Mutex<State>>);

/// The [`State::progress`] at which a transfer ends, and a serial number.
type Transfer = (u128, u64);

/// Progress is counted in bytes times this, so that a nanosecond at any rate is a whole number.
const SCALE: u128 = 1_000_000_000;

#[derive(Default)]
struct State {
    bytes_per_s: Option<u64>,
    /// How far a transfer would have got that had been in flight since the seed began.
    progress: u128,
    updated: Duration,
    /// Only the first has a timer. It is woken whenever its end may have come closer.
    transfers: BTreeMap<Transfer, Waker>,
    serial: u64,
    busy: Duration,
}

impl Bandwidth {
    pub fn set(&self, bytes_per_s: Option<u64>) {
        self.change(|state| state.bytes_per_s = bytes_per_s);
    }

    /// For how long in all some transfer has been in flight.
    pub fn busy(&self) -> Duration {
        self.change(|state| state.busy)
    }

    /// Dropping the future ends the transfer, and what it had sent is wasted.
    pub async fn transfer(&self, bytes: usize) {
        if self.0.lock().bytes_per_s.is_some() {
            // It runs apart from the caller, who would hold up the next one if paused or busy.
            let (transfer, done) = self.clone().run(bytes).remote_handle();
            executor::spawn(transfer);
            done.await;
        }
    }

    async fn run(self, bytes: usize) {
        let transfer = self.change(|state| {
            state.serial += 1;
            let transfer = (state.progress + bytes as u128 * SCALE, state.serial);
            state.transfers.insert(transfer, Waker::noop().clone());
            transfer
        });
        let _in_flight = InFlight(&self, transfer);
        let mut timer = None;
        poll_fn(|context| {
            let mut state = self.0.lock();
            state.advance();
            state.transfers.insert(transfer, context.waker().clone());
            if state.transfers.keys().next() != Some(&transfer) {
                return Poll::Pending;
            }
            timer.insert(executor::sleep(state.time_left(transfer))).poll_unpin(context)
        })
        .await;
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        state.advance();
        let result = change(&mut state);
        state.transfers.values().take(1).for_each(Waker::wake_by_ref);
        result
    }
}

impl State {
    fn advance(&mut self) {
        let elapsed = executor::now() - std::mem::replace(&mut self.updated, executor::now());
        if let (Some(rate), count @ 1..) = (self.bytes_per_s, self.transfers.len()) {
            self.progress += elapsed.as_nanos() * u128::from(rate) / count as u128;
            self.busy += elapsed;
        }
    }

    fn time_left(&self, (end, _): Transfer) -> Duration {
        let work = end.saturating_sub(self.progress) * self.transfers.len() as u128;
        let nanos = self.bytes_per_s.map_or(0, |rate| work.div_ceil(rate.into()));
        Duration::from_nanos(nanos as u64)
    }
}

struct InFlight<'a>(&'a Bandwidth, Transfer);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.change(|state| state.transfers.remove(&self.1));
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join3;

    use super::executor::Process;
    use super::*;

    #[test]
    fn transfers_share_the_bandwidth_for_as_long_as_they_are_in_flight() {
        let ends = executor::run(async {
            let bandwidth = Bandwidth::default();
            bandwidth.set(Some(300));
            let transfer = |bytes| bandwidth.transfer(bytes).map(|()| executor::now().as_millis());
            let abandoned = executor::timeout(Duration::from_secs(1), transfer(1000));
            join3(abandoned, transfer(250), transfer(550)).await
        });
        assert_eq!(ends, (None, 2000, 3000));
    }

    #[test]
    fn a_paused_process_holds_up_no_other_transfer() {
        let end = executor::run(async {
            let (bandwidth, process) = (Bandwidth::default(), Process::new("paused".into()));
            bandwidth.set(Some(100));
            let shared = bandwidth.clone();
            process.spawn(0, async move { shared.transfer(100).await }.boxed());
            executor::sleep(Duration::from_millis(500)).await;
            process.pause();
            bandwidth.transfer(100).await;
            executor::now().as_millis()
        });
        assert_eq!(end, 2000);
    }
}
