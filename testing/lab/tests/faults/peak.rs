//! The scenarios at peak load, at their small size. Every answer must be right, no healthy node may
//! be sealed, and no stream may be unavailable for 10 s. Latency is judged only at the full size.

use freshet_lab::chaos::{
    FailureVariant, PeakOptions, PeakReport, PeakScenario, ShortStoreVariant, Size,
};
use freshet_load::Clients;

fn impatient() -> PeakOptions {
    PeakOptions { clients: Clients::Impatient, ..PeakOptions::default() }
}

async fn passes(scenario: PeakScenario) {
    let check = |report: PeakReport| {
        println!("{report}");
        anyhow::ensure!(report.has_passed(), "the scenario failed, as its report says");
        Ok(())
    };
    scenario.run(Size::Small, None, check).await.unwrap();
}

fn failure(variant: FailureVariant) -> PeakScenario {
    PeakScenario::FailureAtPeak { variant: Some(variant), options: PeakOptions::default() }
}

#[tokio::test]
async fn a_kill_a_pause_and_a_cut_on_a_busy_cluster_get_no_healthy_node_sealed() {
    passes(failure(FailureVariant::Busy)).await;
}

#[tokio::test]
async fn the_loss_of_a_third_of_the_nodes_gets_no_survivor_sealed() {
    passes(failure(FailureVariant::ThirdLost)).await;
}

#[tokio::test]
async fn a_cluster_grows_and_shrinks_under_load_and_seals_nobody() {
    passes(PeakScenario::Resize(PeakOptions::default())).await;
}

#[tokio::test]
async fn writers_follow_a_load_that_triples_and_no_stream_is_away_for_two_seconds() {
    passes(PeakScenario::Surge { writer_load: None, options: PeakOptions::default() }).await;
}

#[tokio::test]
async fn the_kill_of_the_only_writer_and_a_surge_lose_nothing_and_get_nobody_else_sealed() {
    passes(PeakScenario::SmallCluster { surge_to: None, options: PeakOptions::default() }).await;
}

fn short_store(variant: ShortStoreVariant) -> PeakScenario {
    PeakScenario::ShortStore { variant: Some(variant), options: PeakOptions::default() }
}

#[tokio::test]
async fn a_store_with_too_little_bandwidth_gets_nobody_sealed() {
    passes(short_store(ShortStoreVariant::TooNarrow)).await;
}

#[tokio::test]
async fn nor_does_it_when_every_client_times_out_and_retries() {
    let variant = Some(ShortStoreVariant::TooNarrow);
    passes(PeakScenario::ShortStore { variant, options: impatient() }).await;
}

#[tokio::test]
async fn failovers_need_no_prompt_listing_and_no_key_that_takes_many_writes() {
    passes(short_store(ShortStoreVariant::Failovers)).await;
}

#[tokio::test]
async fn bursts_beyond_capacity_lose_nothing_and_get_nobody_sealed() {
    passes(PeakScenario::Bursts(PeakOptions::default())).await;
}

#[tokio::test]
async fn nor_do_bursts_in_which_every_client_times_out_and_retries() {
    passes(PeakScenario::Bursts(impatient())).await;
}

#[tokio::test]
async fn no_flood_of_one_tenants_gets_a_request_of_anothers_refused() {
    passes(PeakScenario::NoisyNeighbour { floods: vec![], options: PeakOptions::default() }).await;
}
