//! One planned move while the database may fail for good, under the present design and under three others.
//! `journal/bugs/bug-339-move-during-a-database-outage.md` draws the conclusions. No code of the node runs here.

use stateright::{Checker, Model, Property};

const ONE_OWNER: &str = "at most one node accepts appends";
const NOTHING_LOST: &str = "a later owner has every acknowledged append";
const SERVED: &str = "without a death, the shard is served in the end";

#[derive(Clone, Copy, PartialEq)]
enum Design {
    /// The database alone decides. This is what is built.
    Database,
    /// The old owner opens the shard again if its release gets no answer.
    Timeout,
    /// Each owner must win a conditional PUT of one key before it opens the shard.
    Store { recovery_reads_key: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum OldOwner {
    /// It has closed the shard, and sent the release.
    #[default]
    InDoubt,
    Reopened,
    Dead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Key {
    Kept,
    Taken,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Move {
    is_database_down: bool,
    is_released: bool,
    old: OldOwner,
    is_new_owner_open: bool,
    key: Option<Key>,
    /// Whether an acknowledged append is only in the old owner's WAL.
    needs_replay: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    DatabaseFails,
    ReleaseCommits,
    OldOwnerReopensAndAppends,
    OldOwnerDies,
    NewOwnerAdopts,
    Failover,
}

impl Model for Design {
    type State = Move;
    type Action = Step;

    fn init_states(&self) -> Vec<Move> {
        vec![Move::default()]
    }

    fn actions(&self, now: &Move, steps: &mut Vec<Step>) {
        let has_database = !now.is_database_down;
        let may_open = now.key.is_none() || !matches!(self, Self::Store { .. });
        let may_reopen = *self != Self::Database && now.old == OldOwner::InDoubt && may_open;
        let possible = [
            (Step::DatabaseFails, has_database),
            (Step::ReleaseCommits, has_database && !now.is_released),
            (Step::OldOwnerReopensAndAppends, may_reopen),
            (Step::OldOwnerDies, now.old == OldOwner::Reopened),
            (Step::NewOwnerAdopts, has_database && now.is_released && may_open),
            (Step::Failover, has_database && now.old == OldOwner::Dead),
        ];
        steps.extend(possible.into_iter().filter_map(|(step, may)| may.then_some(step)));
    }

    fn next_state(&self, now: &Move, step: Step) -> Option<Move> {
        let mut next = now.clone();
        match step {
            Step::DatabaseFails => next.is_database_down = true,
            Step::ReleaseCommits => next.is_released = true,
            Step::OldOwnerReopensAndAppends => {
                (next.old, next.needs_replay) = (OldOwner::Reopened, true);
                next.key = Some(Key::Kept);
            }
            Step::OldOwnerDies => next.old = OldOwner::Dead,
            Step::NewOwnerAdopts => (next.is_new_owner_open, next.key) = (true, Some(Key::Taken)),
            // A recovery replays a WAL for the shards that it believes the writer to own.
            Step::Failover => {
                let reads_key = *self == Self::Store { recovery_reads_key: true };
                next.needs_replay &= now.is_released && !reads_key;
                next.is_new_owner_open = true;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_OWNER, |_, now: &Move| {
                !(now.is_new_owner_open && now.old == OldOwner::Reopened)
            }),
            Property::always(NOTHING_LOST, |_, now: &Move| {
                !(now.is_new_owner_open && now.needs_replay)
            }),
            Property::always(SERVED, |design: &Self, now: &Move| {
                let is_closed = now.old == OldOwner::InDoubt && !now.is_new_owner_open;
                !(is_closed && design.next_states(now).is_empty())
            }),
        ]
    }
}

fn broken_promises(design: Design) -> Vec<&'static str> {
    let checker = design.checker().spawn_bfs().join();
    let promises = [ONE_OWNER, NOTHING_LOST, SERVED].into_iter();
    promises.filter(|&promise| checker.discovery(promise).is_some()).collect()
}

#[test]
fn a_move_that_the_database_decides_is_safe_and_waits_for_the_database() {
    assert_eq!(broken_promises(Design::Database), [SERVED]);
}

#[test]
fn reopening_after_a_timeout_allows_two_owners() {
    assert_eq!(broken_promises(Design::Timeout), [ONE_OWNER, NOTHING_LOST]);
}

#[test]
fn the_store_can_decide_a_move_only_if_it_overrules_the_database_in_recoveries_too() {
    assert_eq!(broken_promises(Design::Store { recovery_reads_key: false }), [NOTHING_LOST]);
    assert_eq!(broken_promises(Design::Store { recovery_reads_key: true }), [""; 0]);
}
