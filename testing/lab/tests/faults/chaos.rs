//! Every chaos scenario at its small size: real processes, real faults, and a checked history.

use freshet_fake_s3::LogStores;
use freshet_harness::FEWEST_WRITERS;
use freshet_lab::chaos::{Scenario, Size};

async fn passes(scenario: Scenario, min_writers: usize) {
    let report = scenario.run(Size::Small, LogStores::default(), min_writers, None).await.unwrap();
    assert!(report.has_passed(), "{report}");
}

macro_rules! scenarios {
    ($min_writers:expr; $($promise:ident: $scenario:expr,)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $promise() {
            passes($scenario, $min_writers).await;
        }
    )*};
}

scenarios! {
    FEWEST_WRITERS;
    a_killed_node_loses_nothing: Scenario::Kill,
    a_node_that_wakes_from_a_pause_tells_no_lies: Scenario::Zombie,
    a_recovery_outlives_its_sealer: Scenario::SealerDies,
    the_death_of_every_node_loses_nothing: Scenario::MassFailure,
    a_third_of_the_nodes_die_with_a_log_bucket_and_nothing_is_lost: Scenario::ZoneLoss,
    a_rolling_restart_shows_clients_no_error: Scenario::RollingRestart,
    an_upgrade_and_its_rollback_show_clients_no_error: Scenario::RollingUpgrade,
    neighbouring_releases_recover_each_others_nodes: Scenario::MixedReleases,
    an_upgrade_from_the_last_release_rolls_both_ways_through_kills: Scenario::LastRelease,
    many_streams_change_epoch_at_once_and_lose_nothing: Scenario::EpochBurst,
    a_node_that_is_cut_off_gives_way: Scenario::Partition,
    service_goes_on_without_the_database: Scenario::SqlOutage,
    a_stale_database_is_refused_and_destroys_nothing: Scenario::SqlStale,
    a_lost_database_is_rebuilt_with_every_record: Scenario::SqlLost,
    a_bad_store_gives_right_answers_or_clear_errors: Scenario::BadStore,
    overload_is_refused_within_the_memory_budget: Scenario::Overload,
    a_mix_of_faults_breaks_no_promise: Scenario::Random(Default::default()),
}

scenarios! {
    1;
    the_kill_of_the_only_writer_loses_nothing: Scenario::Kill,
    a_rolling_restart_with_one_writer_shows_clients_no_error: Scenario::RollingRestart,
}
