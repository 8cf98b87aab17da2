//! A shard may be served before its last owner's WAL is in a checkpoint, but only with each of the safeguards.

use std::collections::BTreeSet;

use freshet_model::takeover::*;
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn nothing_that_was_shown_is_lost_whenever_the_next_owner_fails_too() {
    let checker = Takeovers(None).checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (shortcut, promise) in [
        (Shortcut::CommitBeforeFence, FAILOVER_IS_WHOLE),
        (Shortcut::NoCopyOfTheEnd, FAILOVER_IS_WHOLE),
        (Shortcut::OnlyTheFirstWalIsDeferred, FAILOVER_IS_WHOLE),
        (Shortcut::ServeBeforeMarker, REBUILD_IS_WHOLE),
        (Shortcut::MarkerNamesNoWal, REBUILD_IS_WHOLE),
        (Shortcut::SweepIgnoresMarkedWals, BACKUP_ENDS_WHOLE),
        (Shortcut::OwnCheckpointFirst, RUNS_HAVE_NO_HOLE),
    ] {
        let found = HasDiscoveries::AnyOf(BTreeSet::from([promise]));
        let checker = Takeovers(Some(shortcut)).checker().finish_when(found).spawn_bfs().join();
        println!("{shortcut:?}: {:?}", checker.assert_any_discovery(promise).into_actions());
    }
}
