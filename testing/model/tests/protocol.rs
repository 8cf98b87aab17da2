//! The commit protocol keeps its promises in every interleaving, and needs each of its safeguards to do so.

use std::collections::BTreeSet;

use freshet_core::BatchNo;
use freshet_model::*;
use freshet_storage::wal::ReadPurpose;
use stateright::{Checker, HasDiscoveries, Model};

const BACKUP: ReadPurpose = ReadPurpose::Observe { limit: BatchNo(100) };
const ANY_WRITE: &[Fault] = &[Fault::LostKey, Fault::ForgottenWrite, Fault::IgnoredCondition];

/// Asserts that no promise is broken but those among `expected`, and that all of those are met with.
fn explore(design: Design, expected: &[&'static str]) {
    let mut promises = BTreeSet::from([
        NOTHING_BEYOND_THE_END,
        NOTHING_WITNESSED_BEYOND_THE_END,
        BACKUP_IS_WHOLE,
        NO_GAP,
        NOBODY_IS_STUCK,
    ]);
    promises.retain(|promise| !expected.contains(promise));
    let broken = HasDiscoveries::AnyOf(promises.clone());
    let checker = design.checker().finish_when(broken).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    promises.into_iter().for_each(|promise| checker.assert_no_discovery(promise));
    let commit = design.readers.contains(&ReadPurpose::Seal).then_some(&ALL_COMMITTED);
    for name in expected.iter().chain(commit) {
        checker.assert_any_discovery(name);
    }
}

fn holds(design: Design) {
    explore(design, &[]);
}

fn loses_nothing_in_silence(design: Design) {
    explore(design, &[NO_GAP]);
}

/// Prints a counterexample, for `--nocapture`.
fn breaks(promise: &'static str, design: Design) {
    let found = HasDiscoveries::AnyOf(BTreeSet::from([promise]));
    let checker = design.checker().finish_when(found).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(promise).into_actions());
}

fn one_bucket() -> Design {
    Design::sound(1, 3, 3)
}

fn three_buckets() -> Design {
    Design::sound(3, 1, 2)
}

/// The fewest batches with which a key can be used again.
fn two_laps() -> Design {
    Design { trims: true, ..Design::sound(1, 2, 6) }
}

fn with(flaw: Flaw, design: Design) -> Design {
    Design { flaw: Some(flaw), ..design }
}

mod promises {
    use super::*;

    #[test]
    fn hold_whatever_is_carried_and_however_late_blanks_arrive() {
        holds(Design { carry: Carry::Sometimes, repeats_blanks: true, ..one_bucket() });
    }

    #[test]
    fn hold_for_batches_that_get_no_spare_copies() {
        holds(Design { carry: Carry::Never, batches: 4, ..one_bucket() });
    }

    #[test]
    fn hold_across_laps_and_rings() {
        for readers in [&[ReadPurpose::Seal], &[BACKUP]] {
            explore(Design { readers, ..two_laps() }, &[SECOND_LAP, SECOND_RING]);
        }
    }

    #[test]
    fn hold_for_two_readers_at_once() {
        for readers in [&[ReadPurpose::Seal; 2], &[BACKUP, ReadPurpose::Seal]] {
            holds(Design { readers, faults: &[Fault::TornUpload], ..Design::sound(1, 2, 3) });
        }
    }

    #[test]
    fn hold_if_any_one_key_is_lost_while_any_other_is_silent() {
        holds(Design { faults: &[Fault::LostKey], ..one_bucket() });
    }

    #[test]
    fn hold_if_any_one_write_is_undone() {
        for readers in [&[ReadPurpose::Seal], &[BACKUP]] {
            for design in [one_bucket(), three_buckets()] {
                holds(Design { readers, faults: ANY_WRITE, is_patient: true, ..design });
            }
        }
    }

    #[test]
    fn hold_if_any_one_write_is_undone_whatever_is_carried() {
        let carry = Carry::Sometimes;
        holds(Design { carry, faults: ANY_WRITE, is_patient: true, ..one_bucket() });
    }

    #[test]
    fn hold_if_one_late_put_replaces_a_newer_lap() {
        holds(Design { faults: &[Fault::IgnoredCondition], is_patient: true, ..two_laps() });
    }

    #[test]
    fn hold_whenever_one_of_three_buckets_is_emptied() {
        holds(Design { faults: &[Fault::EmptiedBucket], ..three_buckets() });
        holds(Design { faults: &[Fault::EmptiedBucket], ..Design::sound(3, 2, 1) });
    }

    #[test]
    #[ignore = "takes minutes; run it after a change to the writer's or the sealer's rules"]
    fn hold_whenever_one_of_three_buckets_is_emptied_with_two_slots_in_flight() {
        holds(Design { faults: &[Fault::EmptiedBucket], ..Design::sound(3, 2, 2) });
    }

    #[test]
    fn hold_if_one_of_three_buckets_gets_its_keys_late() {
        holds(Design { has_late_bucket: true, repeats_blanks: true, ..three_buckets() });
    }
}

mod witness {
    use super::*;

    fn witnessed(design: Design) -> Design {
        Design { witness: Witness::Answering, ..design }
    }

    fn small() -> Design {
        witnessed(Design::sound(1, 2, 3))
    }

    fn forgetful() -> Design {
        Design { faults: &[Fault::ForgottenWrite], most_faults: 2, ..small() }
    }

    #[test]
    fn has_every_loss_reported_whatever_the_store_undoes_and_whichever_keys_are_silent() {
        for (design, most_faults) in [(small(), 3), (witnessed(Design::sound(3, 1, 1)), 2)] {
            let faults = ANY_WRITE;
            loses_nothing_in_silence(Design {
                faults,
                most_faults,
                repeats_blanks: true,
                ..design
            });
        }
    }

    #[test]
    fn makes_a_lost_key_harmless_however_late_blanks_arrive() {
        holds(witnessed(Design {
            faults: &[Fault::LostKey],
            repeats_blanks: true,
            ..one_bucket()
        }));
    }

    #[test]
    fn has_a_silent_copy_waited_for_when_the_other_is_forgotten() {
        holds(witnessed(Design { faults: &[Fault::ForgottenWrite], ..one_bucket() }));
    }

    #[test]
    fn covers_a_key_that_a_repeated_blank_reopens_in_an_emptied_bucket() {
        let faults = &[Fault::EmptiedBucket];
        let design = Design { faults, repeats_blanks: true, ..Design::sound(3, 1, 1) };
        breaks(NOTHING_BEYOND_THE_END, design);
        holds(witnessed(design));
    }

    #[test]
    fn covers_a_late_key_that_is_lost_while_another_bucket_is_down() {
        let design =
            Design { faults: &[Fault::LostKey], has_late_bucket: true, ..Design::sound(3, 1, 1) };
        breaks(NOTHING_BEYOND_THE_END, design);
        loses_nothing_in_silence(witnessed(design));
    }

    #[test]
    fn invents_no_gap_and_loses_nothing_to_one_fault_though_it_fails_too() {
        let faults = &[Fault::LostKey, Fault::ForgottenWrite, Fault::ForgottenStatement];
        holds(Design { witness: Witness::Fitful, faults, is_patient: true, ..small() });
    }

    #[test]
    fn invents_no_gap_across_laps_or_for_a_second_sealer() {
        explore(witnessed(two_laps()), &[SECOND_LAP, SECOND_RING]);
        holds(Design { readers: &[ReadPurpose::Seal; 2], ..small() });
    }

    #[test]
    fn covers_just_the_batches_for_which_it_has_answered() {
        let design = Design { witness: Witness::Fitful, ..forgetful() };
        explore(design, &[NO_GAP, NOTHING_BEYOND_THE_END]);
    }

    #[test]
    fn covers_nothing_that_it_forgets_together_with_the_store() {
        let faults = &[Fault::ForgottenWrite, Fault::ForgottenStatement];
        breaks(
            NOTHING_BEYOND_THE_END,
            Design { faults, most_faults: 3, is_patient: true, ..small() },
        );
    }

    #[test]
    fn must_not_be_told_beside_the_puts_or_a_plain_kill_looks_like_damage() {
        breaks(NO_GAP, with(Flaw::StatesCutBatches, small()));
    }

    #[test]
    fn must_not_be_told_of_a_first_copy_or_one_lost_object_stops_the_shards() {
        breaks(
            NO_GAP,
            with(Flaw::StatesFirstCopies, Design { faults: &[Fault::LostKey], ..small() }),
        );
    }

    #[test]
    fn must_refuse_a_writer_that_is_sealed() {
        breaks(NOTHING_BEYOND_THE_END, with(Flaw::WitnessIgnoresSeal, forgetful()));
    }
}

/// What the store alone does not withstand, while no witness answers.
mod limits {
    use super::*;

    #[test]
    fn the_loss_of_two_keys_is_reported() {
        loses_nothing_in_silence(Design {
            faults: &[Fault::LostKey],
            most_faults: 2,
            ..one_bucket()
        });
    }

    #[test]
    fn two_lost_keys_are_reported_even_if_they_were_never_used() {
        breaks(
            NO_GAP,
            Design { faults: &[Fault::LostKey], most_faults: 2, batches: 0, ..one_bucket() },
        );
    }

    #[test]
    fn two_forgotten_writes_or_ignored_conditions_lose_a_batch() {
        for faults in [&[Fault::ForgottenWrite], &[Fault::IgnoredCondition]] {
            breaks(
                NOTHING_BEYOND_THE_END,
                Design { faults, most_faults: 2, is_patient: true, ..one_bucket() },
            );
        }
    }

    #[test]
    fn a_forgotten_write_loses_a_batch_whose_other_copy_never_answers() {
        for design in [one_bucket(), three_buckets()] {
            breaks(NOTHING_BEYOND_THE_END, Design { faults: &[Fault::ForgottenWrite], ..design });
        }
    }

    #[test]
    fn a_lost_key_that_a_late_blank_makes_again_is_like_a_forgotten_write() {
        let design = Design { faults: &[Fault::LostKey], repeats_blanks: true, ..one_bucket() };
        holds(Design { is_patient: true, ..design });
        breaks(NOTHING_BEYOND_THE_END, design);
    }

    #[test]
    fn a_repeated_blank_reopens_a_key_in_an_emptied_bucket() {
        let faults = &[Fault::EmptiedBucket];
        breaks(NOTHING_BEYOND_THE_END, Design { faults, repeats_blanks: true, ..three_buckets() });
    }

    #[test]
    fn a_key_that_is_lost_while_another_bucket_is_down_is_missed_only_if_it_came_late() {
        let design = Design { faults: &[Fault::LostKey], ..three_buckets() };
        loses_nothing_in_silence(design);
        breaks(NOTHING_BEYOND_THE_END, Design { has_late_bucket: true, ..design });
    }
}

mod safeguards {
    use super::*;

    #[test]
    fn one_object_does_not_withstand_a_forgotten_write() {
        let mut design =
            Design { faults: &[Fault::ForgottenWrite], is_patient: true, ..one_bucket() };
        design.shape.has_two_objects = false;
        breaks(NOTHING_BEYOND_THE_END, design);
        breaks(BACKUP_IS_WHOLE, Design { readers: &[BACKUP], ..design });
    }

    #[test]
    fn a_refused_put_must_be_read_back() {
        breaks(NOTHING_BEYOND_THE_END, with(Flaw::TakesRefusalForSuccess, one_bucket()));
    }

    #[test]
    fn one_of_three_buckets_is_not_enough() {
        breaks(NOTHING_BEYOND_THE_END, with(Flaw::OneBucketIsEnough, three_buckets()));
    }

    #[test]
    fn a_key_must_not_be_used_again_before_its_trim_is_committed() {
        breaks(NO_GAP, with(Flaw::ReusesKeysBeforeCommit, Design { batches: 7, ..two_laps() }));
    }

    #[test]
    fn a_trim_point_that_is_read_before_the_seal_invents_a_gap() {
        breaks(NO_GAP, with(Flaw::ReadsTrimBeforeSeal, Design { batches: 7, ..two_laps() }));
    }

    #[test]
    fn any_fewer_fences_than_the_window_let_a_batch_past() {
        breaks(NOTHING_BEYOND_THE_END, with(Flaw::FencesOneSlotTooFew, one_bucket()));
    }

    #[test]
    fn a_missing_key_must_not_pass_for_a_fence() {
        let design = Design { faults: &[Fault::LostKey], most_faults: 2, ..one_bucket() };
        breaks(NOTHING_BEYOND_THE_END, with(Flaw::TakesMissingKeyForFence, design));
    }

    #[test]
    fn an_emptied_bucket_must_not_vote() {
        let design =
            Design { faults: &[Fault::EmptiedBucket], has_late_bucket: true, ..three_buckets() };
        holds(design);
        breaks(NOTHING_BEYOND_THE_END, with(Flaw::IgnoresCookie, design));
    }

    #[test]
    fn a_sweep_of_the_fences_lets_late_blanks_reopen_the_wal() {
        let design = Design { repeats_blanks: true, ..one_bucket() };
        breaks(NOTHING_BEYOND_THE_END, with(Flaw::SweepsFences, design));
    }
}
