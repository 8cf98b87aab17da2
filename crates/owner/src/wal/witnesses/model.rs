//! Runs [`WitnessState`] against a database, two peers and a recovery, in every order.
//!
//! Each heartbeat names any set of peers. Any message may be late or lost, and a heartbeat that has been given up may still land.

use std::collections::BTreeSet;

use freshet_core::BatchNo;

use super::WitnessState;

const PEERS: [&str; 2] = ["a", "b"];
/// Two would take minutes and gigabytes.
const BATCHES: u64 = 1;

/// A heartbeat's durable prefix, and the peers that it names.
type Report = (BatchNo, Vec<String>);

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Call {
    #[default]
    None,
    Sent(Report),
    /// The answer is on its way, and says whether the epoch was unsealed.
    Answered(Report, bool),
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Peer {
    knows: BatchNo,
    has_testified: bool,
    /// The answer to a statement, on its way to the writer.
    answer: Option<(BatchNo, bool)>,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    writer: WitnessState,
    stored: BatchNo,
    acknowledged: BatchNo,
    heartbeat: Call,
    /// A heartbeat that was given up. It can land until another has.
    stray: Option<Report>,
    row: Report,
    is_sealed: bool,
    peers: [Peer; 2],
    /// The least end that the recovery would accept, and the peers that it has yet to ask.
    recovery: Option<Report>,
}

#[derive(Clone, Copy)]
struct Design {
    /// Whether a heartbeat may name nobody.
    may_be_alone: bool,
    /// Whether a peer stops counting as soon as a heartbeat without it is sent.
    drops_peers_at_once: bool,
}

const AS_BUILT: Design = Design { may_be_alone: false, drops_peers_at_once: true };

impl World {
    fn successors(&self, design: Design) -> Vec<Self> {
        let mut next = Vec::new();
        let mut step = |change: &dyn Fn(&mut Self)| {
            let mut world = self.clone();
            change(&mut world);
            next.push(world);
        };

        if self.stored.0 < BATCHES {
            step(&|it| it.stored = it.stored + 1);
        }
        // Any wait may have run out.
        let impatient = WitnessState { is_database_silent: true, ..self.writer.clone() };
        if self.acknowledged < self.stored && impatient.clearance(self.acknowledged) == Some(true) {
            step(&|it| it.acknowledged = it.acknowledged + 1);
        }

        match &self.heartbeat {
            Call::None => {
                let choices = [&PEERS[..], &PEERS[..1], &PEERS[1..], &[]];
                for named in choices.iter().filter(|it| design.may_be_alone || !it.is_empty()) {
                    let named = Vec::from_iter(named.iter().map(ToString::to_string));
                    step(&|it| {
                        if design.drops_peers_at_once {
                            it.writer.name_peers(&named);
                        }
                        it.heartbeat = Call::Sent((it.stored, named.clone()));
                    });
                }
            }
            Call::Sent(report) => {
                step(&|it| (it.heartbeat, it.stray) = (Call::None, Some(report.clone())));
                step(&|it| {
                    (it.row, it.stray) = (report.clone(), None);
                    it.heartbeat = Call::Answered(report.clone(), !it.is_sealed);
                });
            }
            Call::Answered((stored, named), is_unsealed) => {
                step(&|it| it.heartbeat = Call::None);
                step(&|it| {
                    it.heartbeat = Call::None;
                    it.writer.note_heartbeat(*stored, named, *is_unsealed);
                });
            }
        }
        if let Some(stray) = &self.stray {
            step(&|it| (it.row, it.stray) = (stray.clone(), None));
        }

        for (at, peer) in self.peers.iter().enumerate() {
            match peer.answer {
                None => step(&|it| {
                    let peer = &mut it.peers[at];
                    if !peer.has_testified {
                        peer.knows = it.stored;
                    }
                    peer.answer = Some((it.stored, !peer.has_testified));
                }),
                Some((stored, is_kept)) => step(&|it| {
                    it.peers[at].answer = None;
                    it.writer.note_peer(PEERS[at], stored, is_kept);
                }),
            }
        }

        match &self.recovery {
            None if !self.is_sealed => step(&|it| it.is_sealed = true),
            None => step(&|it| it.recovery = Some(it.row.clone())),
            Some((end, unasked)) => {
                if let Some((address, rest)) = unasked.split_first() {
                    let at = PEERS.iter().position(|it| it == address).unwrap();
                    step(&|it| {
                        it.peers[at].has_testified = true;
                        it.recovery = Some((it.peers[at].knows.max(*end), rest.to_vec()));
                    });
                }
            }
        }
        next
    }

    fn has_unreported_loss(&self) -> bool {
        let recovery = self.recovery.as_ref();
        recovery.is_some_and(|(end, unasked)| unasked.is_empty() && *end < self.acknowledged)
    }
}

/// Whether some order of steps leads to a world that `is_wanted`.
fn can_reach(design: Design, is_wanted: impl Fn(&World) -> bool) -> bool {
    let (mut seen, mut unvisited) = (BTreeSet::new(), vec![World::default()]);
    while let Some(world) = unvisited.pop() {
        if is_wanted(&world) {
            return true;
        }
        let successors = world.successors(design).into_iter();
        unvisited.extend(successors.filter(|it| seen.insert(it.clone())));
    }
    println!("{} states", seen.len());
    false
}

#[test]
fn a_recovery_hears_of_every_batch_that_a_writer_with_peers_has_acknowledged() {
    assert!(!can_reach(AS_BUILT, World::has_unreported_loss));
}

#[test]
fn a_peers_word_is_enough_to_acknowledge() {
    assert!(can_reach(AS_BUILT, |it| it.acknowledged.0 == BATCHES && it.row.0 == BatchNo(0)));
}

#[test]
fn a_peer_that_counted_until_the_answer_to_its_removal_could_go_unasked() {
    let design = Design { drops_peers_at_once: false, ..AS_BUILT };
    assert!(can_reach(design, World::has_unreported_loss));
}

#[test]
fn a_writer_that_is_alone_goes_on_without_any_witness() {
    assert!(can_reach(Design { may_be_alone: true, ..AS_BUILT }, World::has_unreported_loss));
}
