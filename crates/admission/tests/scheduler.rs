//! The scheduler on a paused clock, where each round of the runtime takes a millisecond.

#![allow(clippy::disallowed_methods, reason = "these tests drive tokio's clock themselves")]

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Patience::{self, GivesUp, Waits};
use freshet_admission::{Admission, ClientMemory, Tenant};
use freshet_host::{Host, RealMachine};
use tokio::task::JoinSet;
use tokio::time::{Instant, advance};
use tokio_util::task::AbortOnDropHandle;

const ROUND: Duration = Duration::from_millis(1);
/// The node's capacity is then ten requests in each round.
const COST: u32 = 100;

#[derive(Default)]
struct Outcome {
    refused: usize,
    /// Of the requests that were served, in the order of their arrival.
    waits: Vec<Duration>,
}

/// Offers so many requests in each round, for so many rounds.
async fn offer(
    node: &Arc<Admission>,
    (tenant, patience): (u64, Patience),
    per_round: usize,
    rounds: u32,
) -> Outcome {
    let (tenant, mut outcome) = (Tenant::from_hash(tenant), Outcome::default());
    let (mut requests, start) = (JoinSet::new(), Instant::now());
    for round in 0..rounds {
        tokio::time::sleep_until(start + ROUND * round).await;
        for _ in 0..per_round {
            if patience.refusal_for_cpu(node.scheduler.delay(tenant, patience)).is_some() {
                outcome.refused += 1;
                continue;
            }
            let (node, arrived) = (node.clone(), Instant::now());
            requests.spawn(async move {
                node.scheduler.acquire_cpu(tenant, patience, COST).await;
                arrived.elapsed()
            });
        }
    }
    outcome.waits = requests.join_all().await;
    outcome
}

fn start() -> (Arc<Admission>, AbortOnDropHandle<()>) {
    let clock = tokio::spawn(async {
        loop {
            advance(ROUND).await;
        }
    });
    let memory = ClientMemory { connections: 0, uploads: 0, requests: 0, responses: 0 };
    (
        Admission::new(&Host::new(RealMachine::on_current_runtime()), 1, memory),
        AbortOnDropHandle::new(clock),
    )
}

#[tokio::test(start_paused = true)]
async fn a_burst_is_queued_for_most_of_its_clients_patience() {
    for (patience, rounds, wait_ms) in [(GivesUp, 300, 1050), (Waits, 1600, 5600)] {
        let (node, _clock) = start();
        let burst = offer(&node, (1, patience), 50, rounds).await;
        assert_eq!(burst.refused, 0);
        assert!(burst.waits.iter().any(|wait| *wait > Duration::from_millis(wait_ms)));
    }
}

#[tokio::test(start_paused = true)]
async fn lasting_overload_is_refused_at_once_and_only_to_the_tenant_that_brings_it() {
    let (node, _clock) = start();
    let (flood, trickle) =
        tokio::join!(offer(&node, (1, GivesUp), 30, 6000), offer(&node, (2, GivesUp), 1, 6000));
    assert!(flood.waits.len() > 9 * 6000, "only {} were served", flood.waits.len());
    assert!(flood.waits.iter().all(|wait| *wait < Duration::from_millis(1500) * 5 / 4));
    assert_eq!(trickle.refused, 0);
    assert!(trickle.waits.iter().all(|wait| *wait <= 3 * ROUND));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_waits_is_not_refused_and_does_not_shut_out_one_that_gives_up() {
    let (node, _clock) = start();
    let (flood, trickle) =
        tokio::join!(offer(&node, (1, Waits), 30, 3000), offer(&node, (1, GivesUp), 1, 3000));
    assert_eq!((flood.refused, trickle.refused), (0, 0));
    assert!(flood.waits.iter().any(|wait| *wait > Duration::from_secs(5)));
    assert!(trickle.waits.iter().all(|wait| *wait <= 3 * ROUND));
}

#[tokio::test(start_paused = true)]
async fn requests_whose_clients_have_gone_take_no_cpu_from_those_behind_them() {
    let (node, _clock) = start();
    let abandoned = tokio::time::timeout(10 * ROUND, offer(&node, (1, Waits), 10_000, 1)).await;
    assert!(abandoned.is_err());
    assert!(offer(&node, (1, Waits), 1, 1).await.waits[0] <= 3 * ROUND);
}
