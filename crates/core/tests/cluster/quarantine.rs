//! Which deaths count against a job, and which do not.

use std::ops::Range;

use freshet_core::cluster::{
    ClusterMap, Command, FencedLog, Job, JobEvent, NewOwner, Ownership, RecoveryOutcome,
    ReplayOutcome,
};
use freshet_core::{BatchNo, NameHash, NodeEpoch};

use crate::fleet::{gap, member};

const SHARD: NameHash = NameHash(0);
const ADOPTION: Job = Job::Adoption(SHARD);

fn join(map: &mut ClusterMap) -> NodeEpoch {
    map.apply(Command::Join(member(1)));
    NodeEpoch(map.position.0)
}

/// A new node is given the shard and begins to adopt it, says `final_report`, and is sealed.
fn adopt_and_die(map: &mut ClusterMap, final_report: Option<JobEvent>) -> NodeEpoch {
    let node = join(map);
    map.apply(Command::Assign(vec![NewOwner { shard: SHARD, node }]));
    for event in [JobEvent::Begun(node)].into_iter().chain(final_report) {
        map.apply(Command::Jobs(event, vec![ADOPTION]));
    }
    map.apply(Command::Seal(node));
    map.apply(Command::Finish {
        node,
        new_owners: vec![],
        outcome: RecoveryOutcome::Ends(BatchNo(0)),
        nonce: 0,
    });
    node
}

fn fenced(batches: Range<u64>) -> RecoveryOutcome {
    let (trim, end) = (BatchNo(batches.start), BatchNo(batches.end));
    RecoveryOutcome::Fenced(FencedLog {
        trim,
        copied: end,
        end,
        rings: <_>::default(),
        is_cut_short: false,
    })
}

/// A new node is given the shard, and is sealed and recovered with this `outcome`.
fn own_and_fail(map: &mut ClusterMap, outcome: RecoveryOutcome) -> NodeEpoch {
    let node = join(map);
    map.apply(Command::Assign(vec![NewOwner { shard: SHARD, node }]));
    map.apply(Command::Seal(node));
    map.apply(Command::Finish { node, new_owners: vec![], outcome, nonce: 0 });
    node
}

#[test]
fn a_job_that_completes_between_deaths_is_never_quarantined() {
    let mut map = ClusterMap::default();
    for final_report in [None, None, Some(JobEvent::Completed)].into_iter().cycle().take(15) {
        adopt_and_die(&mut map, final_report);
        assert_eq!(map.shard_of(SHARD).ownership, Ownership::Free);
    }
}

#[test]
fn a_node_that_was_sealed_alive_takes_its_crash_back() {
    let mut map = ClusterMap::default();
    let [paused, ..] = [(); 3].map(|()| adopt_and_die(&mut map, None));
    assert_eq!(map.shard_of(SHARD).ownership, Ownership::Suspended);
    map.apply(Command::Jobs(JobEvent::Abandoned(paused), vec![ADOPTION]));
    assert_eq!(map.shard_of(SHARD).ownership, Ownership::Free);
}

#[test]
fn retries_that_are_ordered_twice_allow_one_attempt() {
    let mut map = ClusterMap::default();
    (0..3).for_each(|_| _ = adopt_and_die(&mut map, None));
    (0..2).for_each(|_| map.apply(Command::Jobs(JobEvent::Retried, vec![ADOPTION])));
    adopt_and_die(&mut map, None);
    assert_eq!((map.jobs().crashes(ADOPTION), map.jobs().is_suspended(ADOPTION)), (4, true));
}

#[test]
fn the_last_attempt_at_a_recovery_goes_to_one_node() {
    let mut map = ClusterMap::default();
    let sealed = join(&mut map);
    map.apply(Command::Seal(sealed));
    let job = Job::Recovery(sealed);
    let begin = |map: &mut ClusterMap| {
        let node = join(map);
        map.apply(Command::Jobs(JobEvent::Begun(node), vec![job]));
        map.jobs().is_attempting(node, job).then_some(node)
    };
    for node in [(); 3].map(|()| begin(&mut map).unwrap()) {
        map.apply(Command::Seal(node));
    }
    assert_eq!([(); 2].map(|()| begin(&mut map).is_some()), [true, false]);
}

#[test]
fn only_a_wal_that_an_earlier_release_has_deferred_counts_as_having_crashed_nodes() {
    let (trim, end) = (BatchNo(0), BatchNo(5));
    for (outcome, is_suspect) in
        [(RecoveryOutcome::Deferred { trim, end }, true), (fenced(0..5), false)]
    {
        let mut map = ClusterMap::default();
        own_and_fail(&mut map, outcome);
        assert_eq!(map.jobs().is_suspect(ADOPTION), is_suspect);
    }
}

#[test]
fn a_shard_keeps_the_wal_of_each_owner_that_failed_before_its_replay_was_committed() {
    let mut map = ClusterMap::default();
    let [first, _idle, second] = [0..5, 3..3, 2..4].map(|it| own_and_fail(&mut map, fenced(it)));
    let deferred = |map: &ClusterMap| {
        Vec::from_iter(map.shard_of(SHARD).deferred.iter().map(|log| log.wal.node))
    };
    assert_eq!(deferred(&map), [first, second]);

    let node = join(&mut map);
    let replay = |map: &mut ClusterMap, outcome| {
        map.apply(Command::Assign(vec![NewOwner { shard: SHARD, node }]));
        map.apply(Command::Replayed { node, shards: vec![SHARD], outcome });
    };
    replay(&mut map, ReplayOutcome::Stopped(second, gap(3)));
    assert_eq!(deferred(&map), [second]);
    assert!(map.has_stopped(second) && !map.has_stopped(first));

    map.apply(Command::Resume(second));
    replay(&mut map, ReplayOutcome::CutShort);
    assert_eq!(deferred(&map), []);
    assert!(map.must_skip_numbers(map.shard_of(SHARD)));
}

#[test]
fn an_overdue_attempt_is_shown_and_lets_one_more_begin() {
    let mut map = ClusterMap::default();
    let [sealed, first, second] = [(); 3].map(|()| join(&mut map));
    let job = Job::Recovery(sealed);
    map.apply(Command::Seal(sealed));
    for event in [JobEvent::Stopped(first, gap(3)), JobEvent::Retried, JobEvent::Begun(first)] {
        map.apply(Command::Jobs(event, vec![job]));
    }
    assert!(!map.jobs().allows_attempt(job));

    map.apply(Command::Jobs(JobEvent::Overdue(first, "slow".into()), vec![job]));
    assert_eq!(Vec::from_iter(map.jobs().overdue()), [(job, first, "slow")]);
    map.apply(Command::Jobs(JobEvent::Begun(second), vec![job]));
    assert!(map.jobs().is_attempting(second, job) && !map.jobs().allows_attempt(job));
}
