//! The network link that all requests share, with an equal part of its bandwidth for each.
//!
//! This is processor sharing, which is about what TCP arrives at. As in fair queueing, it is
//! worked out in virtual time, so a transfer costs one heap entry however many others come and go.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

pub(super) struct SharedLink {
    transfers: Mutex<Transfers>,
    changed: Notify,
}

struct Transfers {
    /// `None` for no limit.
    bytes_per_s: Option<f64>,
    /// Virtual time: the bytes that a transfer would have moved had it always been under way.
    progress: f64,
    updated: Instant,
    /// By the progress at which each ends, and then by order of arrival.
    ends: BTreeMap<(u64, u64), oneshot::Sender<()>>,
    arrivals: u64,
}

impl SharedLink {
    pub fn unlimited() -> Self {
        let transfers = Transfers {
            bytes_per_s: None,
            progress: 0.0,
            updated: Instant::now(),
            ends: BTreeMap::new(),
            arrivals: 0,
        };
        Self { transfers: Mutex::new(transfers), changed: Notify::new() }
    }

    /// Applies to the transfers under way too.
    pub fn set_bandwidth(&self, mb_s: Option<f64>) {
        let mut transfers = self.transfers.lock();
        transfers.advance();
        transfers.bytes_per_s = mb_s.map(|mb_s| (mb_s * 1e6).max(1.0));
        self.changed.notify_one();
    }

    /// Waits until `bytes` have crossed. They take their bandwidth even if the wait is abandoned.
    pub async fn transfer(&self, bytes: usize) {
        let (done, crossed) = oneshot::channel();
        {
            let mut transfers = self.transfers.lock();
            if bytes == 0 || transfers.bytes_per_s.is_none() {
                return;
            }
            transfers.advance();
            transfers.arrivals += 1;
            let end = (transfers.progress as u64 + bytes as u64, transfers.arrivals);
            transfers.ends.insert(end, done);
        }
        self.changed.notify_one();
        let _ = crossed.await;
    }

    /// Ends each transfer when its time comes.
    pub async fn run_forever(&self) -> ! {
        loop {
            let until_next = self.transfers.lock().advance();
            let _ = timeout(until_next.unwrap_or(Duration::MAX), self.changed.notified()).await;
        }
    }
}

impl Transfers {
    /// Ends the transfers that are done by now, and returns how long the next one still needs.
    fn advance(&mut self) -> Option<Duration> {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let mut capacity = self.bytes_per_s.map_or(f64::INFINITY, |it| it * elapsed.as_secs_f64());
        loop {
            let sharers = self.ends.len() as f64;
            let first = self.ends.first_entry()?;
            let end = self.progress.max(first.key().0 as f64);
            let needed = (end - self.progress) * sharers;
            if needed > capacity {
                self.progress += capacity / sharers;
                let seconds = (needed - capacity) / self.bytes_per_s?;
                return Some(Duration::from_secs_f64(seconds).max(Duration::from_millis(1)));
            }
            capacity -= needed;
            self.progress = end;
            let _ = first.remove().send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time at which each transfer ends, in tenths of a second, at 1 MB/s.
    async fn ends(abandoned: usize, sizes: &[usize]) -> Vec<u128> {
        let (link, began) = (SharedLink::unlimited(), Instant::now());
        link.set_bandwidth(Some(1.0));
        let _ = timeout(Duration::ZERO, link.transfer(abandoned)).await;
        let transfer = async |&bytes| {
            link.transfer(bytes).await;
            (began.elapsed().as_millis() + 50) / 100
        };
        tokio::select! {
            ends = futures::future::join_all(sizes.iter().map(transfer)) => ends,
            never = link.run_forever() => never,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_share_the_bandwidth_equally_while_they_last() {
        assert_eq!(ends(0, &[1_000_000, 100_000, 500_000]).await, [16, 3, 11]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_abandoned_transfer_still_takes_its_bandwidth() {
        assert_eq!(ends(1_000_000, &[2_000_000]).await, [30]);
    }
}
