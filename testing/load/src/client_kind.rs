//! The kinds of client in a load, and how each behaves when a request fails or is slow: how long it
//! waits, and where it tries next.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use clap::ValueEnum;

use crate::Setback;

/// A patient client's pause is short because it counts in the time that a stream is unavailable.
const SHORT_PAUSE: Duration = Duration::from_millis(50);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);

/// How long the impatient clients wait, unless told otherwise.
pub const IMPATIENT_TIMEOUT: Duration = Duration::from_secs(3);
const STOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// npm's default `maxInFlight`.
const STOCK_IN_FLIGHT: usize = 5;
/// That of `examples/producers/retrying-fetch.mjs`.
const STOCK_LONGEST_BACKOFF: Duration = Duration::from_secs(5);

/// The choice of `--clients`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Clients {
    /// 512 appends in flight on a stream, each cancelled after 3 s and sent again.
    Impatient,
    /// As npm's producer: 5 in flight, waits 30 s, and loses its records on a 429 or 503.
    Stock,
    /// The Rust client's producer.
    Batching,
    /// Each of the three writes a third of every tenant's streams, over its own connections.
    #[default]
    Mix,
}

impl Clients {
    /// The kinds of client that this stands for. The impatient ones give up after `timeout`.
    pub fn kinds(self, timeout: Duration) -> Vec<ClientKind> {
        let impatient = ClientKind::Impatient { timeout };
        match self {
            Self::Impatient => vec![impatient],
            Self::Stock => vec![ClientKind::Stock],
            Self::Batching => vec![ClientKind::Batching],
            Self::Mix => vec![impatient, ClientKind::Stock, ClientKind::Batching],
        }
    }
}

/// One kind of client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientKind {
    /// Clients that show what the cluster itself can do. They wait for any node that is alive,
    /// and after a failure go on to the next node almost at once.
    Patient,
    /// Clients that give up on an append or a create after `timeout`, back off exponentially with
    /// jitter, honour every `Retry-After`, and retry on another node.
    Impatient { timeout: Duration },
    /// A model of npm's `IdempotentProducer` on JSON streams, with a `fetch` that retries broken
    /// connections. A 429 or 503 loses its records. The load counts them as lost and then sends
    /// them again itself, so that the stream still has exactly one right content.
    Stock,
    /// The Rust client's producer writes. Creates and reads are as with `Stock`.
    Batching,
}

impl ClientKind {
    /// What reports call this kind.
    pub fn name(self) -> &'static str {
        match self {
            Self::Patient => "patient",
            Self::Impatient { .. } => "impatient",
            Self::Stock => "stock",
            Self::Batching => "batching",
        }
    }

    /// Whether records queue in the client while the server makes it wait.
    pub(super) fn queues(self) -> bool {
        matches!(self, Self::Stock | Self::Batching)
    }

    /// The most appends in flight on one stream, if the plan allows `pipeline`.
    pub(super) fn window(self, pipeline: usize) -> usize {
        if self == Self::Stock { pipeline.min(STOCK_IN_FLIGHT) } else { pipeline }
    }

    pub(super) fn timeout(self) -> Option<Duration> {
        match self {
            Self::Patient => None,
            Self::Impatient { timeout } => Some(timeout),
            Self::Stock | Self::Batching => Some(STOCK_TIMEOUT),
        }
    }

    /// Work that makes no progress for this long is stuck, and fails the load.
    pub(super) fn stuck_after(self) -> Duration {
        match self {
            // Three times what a handoff may take.
            Self::Patient => Duration::from_secs(30),
            // These clients are for measuring outages, so they must outlast one.
            _ => Duration::from_secs(300),
        }
    }

    /// How long to pause before a retry. `streak` counts the pauses since the last success.
    pub(super) fn pause(
        self,
        setback: Setback,
        retry_after: Option<Duration>,
        streak: u32,
    ) -> Duration {
        match (self, retry_after) {
            (Self::Patient, Some(asked)) if setback == Setback::Throttled => asked,
            // After a 503, another node may well be able to serve at once.
            (Self::Patient, _) => SHORT_PAUSE,
            _ => {
                let longest = if self.queues() { STOCK_LONGEST_BACKOFF } else { LONGEST_BACKOFF };
                let backoff = (FIRST_BACKOFF * 2u32.pow(streak.min(8))).min(longest);
                retry_after.unwrap_or_default() + backoff.mul_f64(rand::random())
            }
        }
    }

    /// The node to try after a failure at `node`. Both count modulo the number of `nodes`.
    pub(super) fn another(self, node: usize, nodes: usize) -> usize {
        match self {
            Self::Patient => node + 1,
            _ => node + rand::random_range(1..nodes.max(2)),
        }
    }

    /// Which of the `serving` nodes stands in for `preferred`, counting round from that one.
    pub(super) fn substitute(self, preferred: usize, serving: usize) -> usize {
        match self {
            Self::Patient => 0,
            // A hash spreads a lost node's clients over all the others, and keeps each in one place.
            _ => {
                let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(preferred);
                hash as usize % serving.max(1)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IMPATIENT: ClientKind = ClientKind::Impatient { timeout: Duration::from_secs(3) };

    #[test]
    fn an_impatient_client_never_retries_sooner_than_it_was_asked_to() {
        let asked = Duration::from_secs(2);
        for streak in 0..100 {
            let pause = IMPATIENT.pause(Setback::Unavailable, Some(asked), streak);
            assert!((asked..=asked + LONGEST_BACKOFF).contains(&pause), "{pause:?}");
        }
    }

    #[test]
    fn a_lost_nodes_clients_are_spread_over_all_the_survivors() {
        let mut shares = [0; 5];
        for client in (2..60_000).step_by(6) {
            shares[IMPATIENT.substitute(client, shares.len())] += 1;
        }
        assert!(shares.iter().all(|share| (1_800..2_200).contains(share)), "{shares:?}");
    }
}
