//! Which deaths count against a job, and which do not.

use freshet_core::cluster::{
    ClusterMap, Command, Job, JobEvent, NewOwner, Ownership, RecoveryOutcome,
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
fn after_a_crash_the_third_recovery_defers_without_waiting_for_the_second_to_be_sealed() {
    let mut map = ClusterMap::default();
    let [sealed, first, second, third] = [(); 4].map(|()| join(&mut map));
    map.apply(Command::Seal(sealed));
    let defers = |map: &mut ClusterMap, node| {
        map.apply(Command::Jobs(JobEvent::Begun(node), vec![Job::Recovery(sealed)]));
        map.jobs().must_defer(sealed)
    };
    assert!(!defers(&mut map, first));
    map.apply(Command::Seal(first));
    assert_eq!([second, third].map(|node| defers(&mut map, node)), [false, true]);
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
