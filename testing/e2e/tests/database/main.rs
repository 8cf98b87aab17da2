//! One contract, kept by every kind of database.

mod contract;
mod failover;
mod names;
mod postgres;
mod races;
mod rig;
mod shared_file;
mod state;
mod tls;

macro_rules! for_every_database {
    ($($file:ident::$promise:ident),* $(,)?) => {
        for_every_database!(@on memory: $($file::$promise)*);
        for_every_database!(@on sqlite: $($file::$promise)*);
        for_every_database!(@on postgresql: $($file::$promise)*);
        for_every_database!(@on pgbouncer: $($file::$promise)*);
    };
    (@on $kind:ident: $($file:ident::$promise:ident)*) => {
        mod $kind {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
            async fn $promise() -> anyhow::Result<()> {
                crate::$file::$promise(&crate::rig::Rig::$kind().await?).await
            }
        )*}
    };
}

for_every_database! {
    contract::catching_up_gives_the_commands_or_a_snapshot_and_the_rest,
    contract::an_epoch_commits_in_turn_until_it_is_sealed_and_finished,
    contract::a_database_that_lost_history_changes_nothing,
    contract::a_snapshot_selects_by_shard_and_by_object_with_all_64_bits,
    contract::a_pairing_is_replaced_only_in_turn_and_for_this_incarnation,
    contract::a_rebuild_replaces_everything_but_never_a_longer_log,
    contract::a_log_skips_only_from_its_end_and_keeps_its_epochs_and_tables,
    contract::a_heartbeat_ages_until_the_next,
    races::nodes_that_start_together_agree_on_one_identity,
    races::the_log_has_no_gaps_while_many_append_and_drop,
    races::a_call_sent_many_times_at_once_takes_effect_once,
    races::nothing_is_committed_after_the_seal_and_a_snapshot_is_never_halfway,
}
