//! Checkpoints cut a log into deltas anywhere, and compactions combine them in any grouping. The
//! resulting head must be the same.

use freshet_core::stream::{
    Annotate, Append, Change, Configure, Entry, Expiry, Op, Retention, SnapshotMark, Start,
    StreamHead,
};
use freshet_core::{Seq, Timestamp, codec};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use serde::Serialize;

use crate::claims::held;
use crate::forks::{drop_ref, fork_ref};
use crate::owner::{INLINE_PRODUCERS, Owner, Rows, create, records, stamped};

const IDLE: Expiry = Expiry::Idle { seconds: 16 };

#[derive(Clone, Debug)]
enum Action {
    Burst {
        producer: usize,
        size: usize,
        appends: usize,
    },
    Restart {
        producer: usize,
    },
    Ask(Op),
    Configure(Configure),
    Annotate {
        key: u8,
        value: Option<u8>,
        is_snapshot: bool,
    },
    /// The latest claim's holder appends.
    Hold {
        counter: u64,
    },
    AddRef(u64),
    DropRef(u64),
    /// The clock may also go back.
    Wait {
        ms: i64,
    },
}

fn action() -> impl Strategy<Value = Action> {
    let with_writer_seq =
        |writer_seq: u8| Append { writer_seq: Some(vec![writer_seq].into()), ..records(1) };
    prop_oneof![
        12 => (0usize..3, 0usize..3, prop_oneof![1usize..3, 1usize..40])
            .prop_map(|(producer, size, appends)| Action::Burst { producer, size, appends }),
        2 => (0usize..3).prop_map(|producer| Action::Restart { producer }),
        3 => any::<u8>().prop_map(move |writer_seq| Action::Ask(Op::Append(with_writer_seq(writer_seq)))),
        3 => (0u64..60).prop_map(|before| Action::Ask(Op::Trim { before: Seq(before) })),
        3 => Just(Action::Ask(Op::read(Start::Oldest))),
        1 => Just(Action::Ask(Op::Append(Append { close: true, ..records(0) }))),
        4 => (0u8..3, any::<Option<u8>>(), any::<bool>())
            .prop_map(|(key, value, is_snapshot)| Action::Annotate { key, value, is_snapshot }),
        2 => (0u64..3).prop_map(Action::AddRef),
        4 => (0u64..3).prop_map(Action::DropRef),
        1 => Just(Action::Ask(Op::Delete)),
        1 => Just(Action::Ask(create(IDLE))),
        4 => (-10_000i64..20_000).prop_map(|ms| Action::Wait { ms }),
    ]
}

fn history(actions: Vec<Action>) -> Owner {
    let mut owner = Owner::with_stream(IDLE);
    let mut producers = [(0, 0); 3];
    for action in actions {
        match action {
            Action::Burst { producer, size, appends } => {
                let (epoch, counter) = &mut producers[producer];
                for _ in 0..appends {
                    let append = stamped(producer, *epoch, *counter, size);
                    let (or_create, retention) = (Some(IDLE), Retention::from_secs(8).ok());
                    let stored = owner.append(Append { or_create, retention, ..append }).is_ok();
                    *counter = if stored { *counter + 1 } else { 0 };
                }
            }
            Action::Restart { producer } => producers[producer] = (producers[producer].0 + 1, 0),
            Action::Ask(op) => drop(owner.ask(op)),
            Action::Configure(change) => {
                drop(owner.ask(Op::Configure(Configure { stream: Some(owner.head.id), ..change })))
            }
            Action::Annotate { key, value, is_snapshot } => {
                let meta = serde_json::json!({ key.to_string(): value }).to_string().parse().ok();
                let snapshot = is_snapshot.then_some(SnapshotMark::FirstRecord);
                let op = if is_snapshot {
                    Op::Append(records(1))
                } else {
                    Op::Annotate { stream: None }
                };
                drop(owner.ask_with(op, &Annotate { meta, snapshot }))
            }
            Action::Hold { counter } => {
                let claims = owner.log.iter().rev().map(|entry| &entry.change);
                let epoch = { claims }.find_map(|it| match it {
                    Change::Claim { epoch, .. } => Some(*epoch),
                    _ => None,
                });
                drop(owner.append(held((owner.head.id, epoch.unwrap_or(0)), counter)));
            }
            Action::AddRef(fork) => drop(owner.take(fork_ref(owner.head.id, fork))),
            Action::DropRef(fork) => drop(owner.take(drop_ref(fork))),
            Action::Wait { ms } => owner.now_ms = owner.now_ms.saturating_add_signed(ms),
        }
    }
    owner
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    codec::encode(value, &mut bytes);
    bytes
}

/// The head after a run has stored it, with its fork references in pages if it has more than one.
fn stored_and_loaded(head: &StreamHead) -> StreamHead {
    let load = |head: &StreamHead| codec::decode::<StreamHead>(&encoded(head)).unwrap();
    let (bare, pages) = head.page_fork_refs(1).unwrap_or((head.clone(), Vec::new()));
    let mut loaded = StreamHead { annotations: bare.annotations.clone(), ..load(&bare) };
    pages.iter().for_each(|page| loaded.absorb(load(page)));
    loaded
}

/// Cuts the log into deltas, and joins those until one is left.
fn folded(log: &[Entry], cuts_and_joins: &[(Index, Index)]) -> Vec<(StreamHead, Rows)> {
    let cuts: Vec<_> = cuts_and_joins.iter().map(|(cut, _)| cut.index(log.len())).collect();
    let mut deltas = Vec::new();
    for (at, entry) in log.iter().enumerate() {
        if at == 0 || cuts.contains(&at) {
            deltas.push((StreamHead::default(), Rows::default()));
        }
        let (head, rows) = deltas.last_mut().unwrap();
        head.apply(entry);
        rows.apply(entry);
    }
    for (_, join) in cuts_and_joins.iter().take(deltas.len() - 1) {
        let older = join.index(deltas.len() - 1);
        let (head, rows) = deltas.remove(older + 1);
        deltas[older].1.absorb(rows, head.is_fresh_start());
        deltas[older].0.absorb(stored_and_loaded(&head));
    }
    deltas
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn stretches_absorbed_in_any_grouping_equal_the_entries_applied_one_by_one(
        actions in vec(action(), 0..40),
        cuts_and_joins in vec(any::<(Index, Index)>(), 0..30),
    ) {
        let Owner { head, rows, log, .. } = history(actions);
        prop_assert_eq!(folded(&log, &cuts_and_joins), [(head, rows)]);
    }

    #[test]
    fn no_delta_has_more_than_a_few_producers_and_cohorts(
        actions in vec(action(), 0..200),
        start in any::<Index>(),
    ) {
        let log = history(actions).log;
        let mut head = StreamHead::default();
        for entry in &log[start.index(log.len())..] {
            head.apply(entry);
            prop_assert!(head.producers.count() <= INLINE_PRODUCERS);
            // A list's encoding begins with its length.
            prop_assert!(encoded(&head.cohorts)[0] <= 18);
        }
    }

    #[test]
    fn numbers_have_no_gaps_and_timestamps_never_go_back(actions in vec(action(), 0..40)) {
        let (mut next, mut latest) = (Seq(0), Timestamp(0));
        for entry in history(actions).log {
            if entry.change.is_fresh_start() {
                (next, latest) = (Seq(0), Timestamp(0));
            }
            if let Change::Write(write) = entry.change {
                prop_assert_eq!(write.span.first, next);
                prop_assert!(write.span.timestamp >= latest);
                (next, latest) = (write.span.end(), write.span.timestamp);
            }
        }
    }
}

#[test]
fn fork_refs_that_come_and_go_within_a_delta_leave_nothing_in_it() {
    let forks = |count| (0..count).flat_map(|fork| [Action::AddRef(fork), Action::DropRef(fork)]);
    let stretch_after_creation = |count| {
        let mut head = StreamHead::default();
        history(forks(count).collect()).log[1..].iter().for_each(|entry| head.apply(entry));
        head
    };
    assert_eq!(stretch_after_creation(100), stretch_after_creation(1));
}

fn setting_action() -> impl Strategy<Value = Action> {
    use proptest::option::of;
    let expiry = prop_oneof![Just(Expiry::Never), Just(IDLE)];
    let retention = (0u32..20).prop_map(std::num::NonZeroU32::new);
    let configure =
        (of(expiry), of(retention), of(0u32..50)).prop_map(|(expiry, retention, keep_last)| {
            Configure { stream: None, expiry, retention, keep_last }
        });
    prop_oneof![
        10 => action(),
        3 => configure.prop_map(Action::Configure),
        1 => Just(Action::Ask(Op::Claim { if_epoch: None })),
        2 => (0u64..2).prop_map(|counter| Action::Hold { counter }),
        1 => Just(Action::Ask(Op::Append(Append { trim: true, ..records(1) }))),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn claims_and_changes_of_settings_add_up_alike_in_any_grouping(
        actions in vec(setting_action(), 0..40),
        cuts_and_joins in vec(any::<(Index, Index)>(), 0..30),
    ) {
        let Owner { head, rows, log, .. } = history(actions);
        prop_assert_eq!(folded(&log, &cuts_and_joins), [(head, rows)]);
    }
}
