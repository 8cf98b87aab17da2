//! A move that is committed while the old owner still serves, and then completed by one message between the nodes,
//! the *baton*. It is not built: `journal/bugs/bug-339-move-during-a-database-outage.md` says what it would take.

use stateright::{Checker, Model, Property};

const ONE_OWNER: &str = "at most one node accepts appends";
const NOTHING_LOST: &str = "whoever serves has every acknowledged append";
const SERVED: &str = "the shard is served in the end, unless both a node and the database fail";

#[derive(Clone, Copy)]
struct Design {
    /// The old owner closes only once the new one needs nothing more of the database.
    waits_until_ready: bool,
    /// The recovery of either node ends the other's part in the shard too, and replays both WALs.
    recovers_both: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Owner {
    #[default]
    Waiting,
    Ready,
    Open,
    Closed,
    /// Sealed and fenced, or made to give the shard up by a commit of its own.
    Stopped,
}

const OLD: usize = 0;
const NEW: usize = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Move {
    is_database_down: bool,
    is_committed: bool,
    owners: [Owner; 2],
    has_failed: [bool; 2],
    /// Whether each node's WAL has an acknowledged append.
    has_appended: [bool; 2],
    /// Which WALs a third node has replayed, once it serves the shard.
    replayed: Option<[bool; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    DatabaseFails,
    MoveCommits,
    /// The new owner reads the manifest, and saves a marker that names both WALs.
    NewOwnerPrepares,
    /// The old owner closes the shard, flushes its WAL, and sends the baton with that WAL's last entries.
    OldOwnerCloses,
    BatonArrives,
    Appends(usize),
    /// A node that is taken for dead may still be running.
    Fails(usize),
    Recovery(usize),
}

impl Model for Design {
    type State = Move;
    type Action = Step;

    fn init_states(&self) -> Vec<Move> {
        vec![Move { owners: [Owner::Open, Owner::Waiting], ..Move::default() }]
    }

    fn actions(&self, now: &Move, steps: &mut Vec<Step>) {
        let ([old, new], has_database) = (now.owners, !now.is_database_down);
        let may_close = now.is_committed && (new == Owner::Ready || !self.waits_until_ready);
        let mut possible = vec![
            (Step::DatabaseFails, has_database),
            (Step::MoveCommits, has_database && !now.is_committed && now.replayed.is_none()),
            (Step::NewOwnerPrepares, has_database && now.is_committed && new == Owner::Waiting),
            (Step::OldOwnerCloses, old == Owner::Open && may_close),
            (Step::BatonArrives, old == Owner::Closed && new == Owner::Ready),
        ];
        for node in [OLD, NEW] {
            let has_shard = now.replayed.is_none() && (node == OLD || now.is_committed);
            possible.extend([
                (Step::Appends(node), now.owners[node] == Owner::Open && !now.has_appended[node]),
                (Step::Fails(node), !now.has_failed[node]),
                (Step::Recovery(node), has_database && now.has_failed[node] && has_shard),
            ]);
        }
        steps.extend(possible.into_iter().filter_map(|(step, may)| may.then_some(step)));
    }

    fn next_state(&self, now: &Move, step: Step) -> Option<Move> {
        let mut next = now.clone();
        match step {
            Step::DatabaseFails => next.is_database_down = true,
            Step::MoveCommits => next.is_committed = true,
            Step::NewOwnerPrepares => next.owners[NEW] = Owner::Ready,
            Step::OldOwnerCloses => next.owners[OLD] = Owner::Closed,
            Step::BatonArrives => next.owners[NEW] = Owner::Open,
            Step::Appends(node) => next.has_appended[node] = true,
            Step::Fails(node) => next.has_failed[node] = true,
            Step::Recovery(failed) => {
                let is_ended = [OLD, NEW].map(|node| node == failed || self.recovers_both);
                next.owners =
                    [OLD, NEW].map(|it| if is_ended[it] { Owner::Stopped } else { now.owners[it] });
                next.replayed = Some(is_ended);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn count_serving(now: &Move) -> usize {
            let open = now.owners.iter().filter(|&&owner| owner == Owner::Open);
            open.count() + usize::from(now.replayed.is_some())
        }
        vec![
            Property::always(ONE_OWNER, |_, now: &Move| count_serving(now) <= 1),
            Property::always(NOTHING_LOST, |_, now: &Move| {
                let has_all = |replayed: [bool; 2]| {
                    [OLD, NEW].into_iter().all(|node| replayed[node] || !now.has_appended[node])
                };
                now.replayed.is_none_or(has_all)
            }),
            Property::always(SERVED, |design: &Self, now: &Move| {
                let mut steps = Vec::new();
                design.actions(now, &mut steps);
                steps.retain(|step| !matches!(step, Step::Fails(_) | Step::DatabaseFails));
                let is_excused = now.is_database_down && now.has_failed.contains(&true);
                count_serving(now) > 0 || !steps.is_empty() || is_excused
            }),
        ]
    }
}

fn broken_promises(design: Design) -> Vec<&'static str> {
    let checker = design.checker().spawn_bfs().join();
    let promises = [ONE_OWNER, NOTHING_LOST, SERVED].into_iter();
    promises.filter(|&promise| checker.discovery(promise).is_some()).collect()
}

const WHOLE: Design = Design { waits_until_ready: true, recovers_both: true };

#[test]
fn a_move_by_a_baton_is_safe_and_needs_no_database_while_the_shard_is_closed() {
    assert_eq!(broken_promises(WHOLE), [""; 0]);
}

#[test]
fn closing_before_the_new_owner_is_ready_strands_the_shard() {
    assert_eq!(broken_promises(Design { waits_until_ready: false, ..WHOLE }), [SERVED]);
}

#[test]
fn a_recovery_that_ends_only_the_failed_nodes_part_is_unsafe() {
    let broken = broken_promises(Design { recovers_both: false, ..WHOLE });
    assert_eq!(broken, [ONE_OWNER, NOTHING_LOST]);
}
