//! What stays true of the map whatever lands in the log, however stale.

use freshet_core::cluster::{
    ClusterMap, Command, Job, JobEvent, NewOwner, Ownership, Plan, RecoveryOutcome, Shard,
};
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, NameHash, NodeEpoch, StreamEpoch};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::fleet::{Fleet, gap, member};

/// Random numbers from which `command` makes a command that fits a given map.
type Dice = (u8, [Index; 3]);

fn command(map: &ClusterMap, (kind, [shard, node, new_owner]): Dice) -> Command {
    let nodes: Vec<_> = map.members.keys().copied().chain([NodeEpoch(1)]).collect();
    let (shard, new_owner) = (shard.get(map.shards()), *new_owner.get(&nodes));
    let anyone = *node.get(&nodes);
    let node = shard.owner().filter(|_| node.index(4) > 0).unwrap_or(anyone);
    let shards = vec![shard.id()];
    let new_owners = vec![NewOwner { shard: shard.id(), node: new_owner }];
    match kind {
        0 | 1 => Command::Join(member(1)),
        2 => Command::SetWeight { node, weight: 2 },
        3 => Command::Seal(anyone),
        4 => Command::Finish {
            node,
            new_owners,
            outcome: RecoveryOutcome::Ends(BatchNo(7)),
            nonce: 0,
        },
        5 => Command::Jobs(JobEvent::Stopped(new_owner, gap(3)), vec![Job::Recovery(node)]),
        6 => Command::Release { node, shards, new_owners },
        7 => Command::Split { node, shards },
        8 => Command::ChangePlans(vec![shard.plan_change(Some(Plan::Move(new_owner)))]),
        9 => Command::ChangePlans(vec![shard.plan_change(Some(Plan::Split))]),
        10 => Command::Resume(node),
        11 => Command::Pin { shard: shard.id(), node: Some(new_owner) },
        12 => Command::SetWeight { node, weight: 0 },
        _ => Command::Assign(new_owners),
    }
}

fn assert_well_formed(map: &ClusterMap) {
    let shards = map.shards();
    assert_eq!(shards[0].id(), NameHash(0));
    assert_eq!(shards[shards.len() - 1].range.last, NameHash(u64::MAX));
    assert!(shards.windows(2).all(|pair| pair[0].range.last.0 + 1 == pair[1].id().0));
    for shard in shards {
        assert_eq!(map.shard_of(shard.id()), shard);
        assert_eq!(map.shard_of(shard.range.last), shard);
        assert!(shard.owner().is_none_or(|owner| map.members.contains_key(&owner)));
        assert!(shard.plan.is_none() || shard.owner().is_some());
        assert!(shard.pin.is_none_or(|pin| map.takes_shards(pin)));
        if let Some(Plan::Move(to)) = shard.plan {
            assert!(map.is_live(to) && shard.owner() != Some(to));
        }
    }
}

/// `was` held the hashes of `is` in `before`, the map to which `command` was applied.
fn assert_lawful(before: &ClusterMap, command: &Command, was: &Shard, is: &Shard) {
    if is.range != was.range {
        assert!(was.range.halves().unwrap().contains(&is.range));
        let by_owner = |&node: &NodeEpoch| was.owner() == Some(node) && before.is_live(node);
        assert!(matches!(command, Command::Split { node, .. } if by_owner(node)));
    }
    if (&is.ownership, is.epoch) == (&was.ownership, was.epoch) {
        return;
    }
    let next_epoch = StreamEpoch(before.position.0 + 1);
    assert!(next_epoch > was.epoch);
    assert_eq!(is.epoch, if is.owner().is_some() { next_epoch } else { was.epoch });
    assert!(is.owner().is_none_or(|new_owner| before.is_live(new_owner)));
    match (&was.ownership, command) {
        (Ownership::Free, _) => {}
        (Ownership::Owned(owner), Command::Release { node, shards, .. }) => {
            assert!(owner == node && before.is_live(*node) && shards.contains(&was.id()));
        }
        (Ownership::Owned(owner), Command::Finish { node, .. }) => {
            assert!(owner == node && before.members[node].sealed);
        }
        _ => panic!("{command:?} took {was:?}"),
    }
}

proptest! {
    #[test]
    fn a_shard_leaves_its_owner_only_by_release_or_seal_and_a_new_owner_raises_its_epoch(
        throws in vec(((0u8..16, any::<[Index; 3]>()), prop::option::weighted(0.3, any::<Index>())), 0..200),
    ) {
        let mut maps = vec![ClusterMap::default()];
        for (dice, stale) in throws {
            let before = maps.last().unwrap();
            let command = command(stale.map_or(before, |stale| stale.get(&maps)), dice);
            let mut after = before.clone();
            after.apply(Command::from_bytes(&command.to_bytes())?);

            assert_eq!(after.position, before.position + 1);
            assert_well_formed(&after);
            for shard in after.shards() {
                assert_lawful(before, &command, before.shard_of(shard.id()), shard);
            }
            for (node, _) in after.live() {
                assert!(before.is_live(node) || node.0 == after.position.0);
            }
            assert_eq!(ClusterMap::from_bytes(&after.to_bytes())?, after);
            maps.push(after);
        }
    }
}

#[test]
fn a_plan_for_a_shard_that_has_since_moved_or_split_is_ignored() {
    let (node, new_owner) = (NodeEpoch(1), NodeEpoch(2));
    let map = Fleet::of([1, 1]).map;
    let shard = map.shards_of(node).next().unwrap();
    let (shards, new_owners) =
        (vec![shard.id()], vec![NewOwner { shard: shard.id(), node: new_owner }]);
    let split = Command::Split { node, shards: shards.clone() };
    for overtaking in [split, Command::Release { node, shards, new_owners }] {
        let mut map = map.clone();
        map.apply(overtaking);
        map.apply(Command::ChangePlans(vec![shard.plan_change(Some(Plan::Split))]));
        assert_eq!(map.shard_of(shard.id()).plan, None);
    }
}

#[test]
fn damaged_shards_go_to_nobody_and_an_operator_accepts_only_the_loss_that_was_reported() {
    let (node, new_owner) = (NodeEpoch(1), NodeEpoch(2));
    let (mut map, job) = (Fleet::of([1, 1]).map, Job::Recovery(node));
    let new_owners: Vec<_> =
        map.shards_of(node).map(|s| NewOwner { shard: s.id(), node: new_owner }).collect();
    let stopped = |from| Command::Jobs(JobEvent::Stopped(new_owner, gap(from)), vec![job]);
    map.apply(Command::Seal(node));
    map.apply(stopped(5));
    map.apply(Command::Assign(new_owners.clone()));
    assert!(map.has_stopped(node) && map.jobs().is_suspended(job));
    assert_eq!(map.shards_of(node).count(), new_owners.len());

    map.apply(Command::Resume(node));
    map.apply(stopped(5));
    assert!(!map.has_stopped(node) && map.jobs().allows_attempt(job));
    map.apply(stopped(4));
    assert!(map.has_stopped(node));
}

#[test]
fn a_failed_audit_stops_the_shards_of_its_log_however_they_have_split() {
    let (node, new_owner) = (NodeEpoch(1), NodeEpoch(2));
    let mut map = Fleet::of([1, 1]).map;
    let shards = Vec::from_iter(map.shards_of(node).map(Shard::id));
    let new_owners = shards.iter().map(|&shard| NewOwner { shard, node: new_owner }).collect();
    map.apply(Command::Seal(node));
    map.apply(Command::Finish {
        node,
        new_owners,
        outcome: RecoveryOutcome::Ends(BatchNo(7)),
        nonce: 0,
    });
    assert_eq!(map.kept_logs(), [node].into());

    map.apply(Command::Split { node: new_owner, shards: shards.clone() });
    map.apply(Command::Audited(vec![(node, Some("lost".into()))]));
    map.apply(Command::Audited(vec![(node, None)]));
    assert_eq!(
        map.shards().iter().filter_map(|shard| map.stop_reason(shard)).count(),
        2 * shards.len()
    );
    assert_eq!(map.kept_logs(), [node].into());

    map.apply(Command::Resume(node));
    assert!(!map.has_stopped(node) && map.kept_logs().is_empty());

    let unskipped = |map: &ClusterMap| {
        let shards = map.shards().iter().filter(|shard| map.must_skip_numbers(shard));
        Vec::from_iter(shards.map(|shard| shard.range))
    };
    let halves = unskipped(&map);
    assert_eq!(halves.len(), 2 * shards.len());
    map.apply(Command::NumbersSkipped(vec![halves[0]]));
    assert_eq!(unskipped(&map), halves[1..]);
}
