//! The scheduler on a paused clock, where each round of the runtime takes a millisecond.

use tokio::task::JoinSet;
use tokio::time::advance;

use super::*;

const ROUND: Duration = Duration::from_millis(1);
/// The node's capacity is a tenth of its quantum, in requests for each round.
const COST: u32 = QUANTUM / 10;

#[derive(Default)]
struct Outcome {
    refused: usize,
    /// Of the requests that were served, in the order of their arrival.
    waits: Vec<Duration>,
}

/// Offers so many requests in each round, for so many rounds.
async fn offer(scheduler: &Arc<Scheduler>, tenant: u64, per_round: usize, rounds: u32) -> Outcome {
    let (tenant, mut outcome) = (Tenant::from_hash(tenant), Outcome::default());
    let (mut requests, start) = (JoinSet::new(), Instant::now());
    for round in 0..rounds {
        tokio::time::sleep_until(start + ROUND * round).await;
        for number in 0..per_round {
            if !scheduler.admits(tenant, &format!("{round}/{number}")) {
                outcome.refused += 1;
                continue;
            }
            let (scheduler, arrived) = (scheduler.clone(), Instant::now());
            requests.spawn(async move {
                scheduler.take_turn(tenant, COST).await;
                arrived.elapsed()
            });
        }
    }
    outcome.waits = requests.join_all().await;
    outcome
}

fn start() -> (Arc<Scheduler>, AbortOnDropHandle<()>) {
    let clock = tokio::spawn(async {
        loop {
            advance(ROUND).await;
        }
    });
    (Arc::new(Scheduler::new(Aging::new(1 << 20))), AbortOnDropHandle::new(clock))
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_a_seconds_work_is_queued_and_not_refused() {
    let (scheduler, _clock) = start();
    let burst = offer(&scheduler, 1, 50, 200).await;
    assert_eq!(burst.refused, 0);
    assert!(burst.waits.iter().any(|wait| *wait > Duration::from_millis(700)));
}

#[tokio::test(start_paused = true)]
async fn lasting_overload_is_refused_at_once_and_only_to_the_tenant_that_brings_it() {
    let (scheduler, _clock) = start();
    let (flood, trickle) =
        tokio::join!(offer(&scheduler, 1, 30, 6000), offer(&scheduler, 2, 1, 6000));
    assert!(flood.waits.len() > 9 * 6000, "only {} were served", flood.waits.len());
    assert!(flood.waits.iter().all(|wait| *wait < LONGEST_DELAY * 5 / 4));
    assert_eq!(trickle.refused, 0);
    assert!(trickle.waits.iter().all(|wait| *wait <= 3 * ROUND));
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_was_refused_gets_in_when_it_comes_back_as_it_was_told_to() {
    let (scheduler, _clock) = start();
    let retries = async {
        tokio::time::sleep(Duration::from_secs(6)).await;
        let admits = |path: &String| scheduler.admits(Tenant::from_hash(1), path);
        let mut refused = Vec::new();
        for stream in 0..100 {
            refused.extend(Some(format!("patient/{stream}")).filter(|path| !admits(path)));
            tokio::time::sleep(ROUND).await;
        }
        tokio::time::sleep(Duration::from_millis(1500)).await;
        assert!(!refused.is_empty());
        for path in refused {
            assert!(admits(&path));
            tokio::time::sleep(ROUND).await;
        }
    };
    tokio::join!(offer(&scheduler, 1, 30, 8000), retries);
}

#[tokio::test(start_paused = true)]
async fn requests_whose_clients_have_gone_take_no_turn_from_those_behind_them() {
    let (scheduler, _clock) = start();
    let abandoned = tokio::time::timeout(10 * ROUND, offer(&scheduler, 1, 10_000, 1)).await;
    assert!(abandoned.is_err());
    assert!(offer(&scheduler, 1, 1, 1).await.waits[0] <= 3 * ROUND);
}
