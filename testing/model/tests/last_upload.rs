//! The upload of a handoff's last checkpoint into a blank that was proved while the shards were open.
//!
//! Each request may reach either of two buckets, and the store may forget a write as it answers. The release trims the WAL, so
//! the run must be in the cluster's bucket by then. No code of the node runs here.

use stateright::{Checker, Model, Property};

const KEPT: &str = "a released run is in the cluster's bucket";
const RELEASED: &str = "a run can be released";

#[derive(Clone, Copy)]
struct Design {
    /// An unanswered PUT of the blank is not repeated at its key.
    has_key_for_each_attempt: bool,
    /// A listing shows the blank beside an object that only the cluster's bucket has.
    proves_blank: bool,
    /// The run is written with `If-Match`.
    needs_blank: bool,
    reads_back: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Object {
    #[default]
    Absent,
    Blank,
    Run,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Step {
    #[default]
    PutBlank,
    List,
    Fill,
    ReadBack,
    Release,
    /// The owner falls back on an ordinary upload, which a listing proves.
    GiveUpKey,
}

const RIGHT: usize = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Upload {
    /// What each bucket has at the key.
    buckets: [Object; 2],
    next: Step,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Request {
    bucket: usize,
    /// The answer to a blank's PUT is lost, or the run's PUT is answered and forgotten.
    is_faulty: bool,
}

impl Model for Design {
    type State = Upload;
    type Action = Request;

    fn init_states(&self) -> Vec<Upload> {
        vec![Upload::default()]
    }

    fn actions(&self, _: &Upload, requests: &mut Vec<Request>) {
        for bucket in 0..2 {
            requests.extend([false, true].map(|is_faulty| Request { bucket, is_faulty }));
        }
    }

    fn next_state(&self, now: &Upload, Request { bucket, is_faulty }: Request) -> Option<Upload> {
        let (mut buckets, found) = (now.buckets, now.buckets[bucket]);
        let only_if = |is_met, step| if is_met { step } else { Step::GiveUpKey };
        let next = match now.next {
            Step::PutBlank => {
                buckets[bucket] = Object::Blank;
                match is_faulty {
                    true => only_if(!self.has_key_for_each_attempt, Step::PutBlank),
                    false => Step::List,
                }
            }
            Step::List => {
                only_if(!self.proves_blank || bucket == RIGHT && found == Object::Blank, Step::Fill)
            }
            Step::Fill if self.needs_blank && found != Object::Blank => Step::GiveUpKey,
            Step::Fill => {
                buckets[bucket] = if is_faulty { found } else { Object::Run };
                Step::ReadBack
            }
            Step::ReadBack => only_if(!self.reads_back || found == Object::Run, Step::Release),
            Step::Release | Step::GiveUpKey => return None,
        };
        Some(Upload { buckets, next })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, now: &Upload| {
                now.next != Step::Release || now.buckets[RIGHT] == Object::Run
            }),
            Property::sometimes(RELEASED, |_, now: &Upload| now.next == Step::Release),
        ]
    }
}

const WHOLE: Design = Design {
    has_key_for_each_attempt: true,
    proves_blank: true,
    needs_blank: true,
    reads_back: true,
};

#[test]
fn a_run_in_a_proved_blank_needs_no_listing_of_its_own() {
    WHOLE.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn a_released_run_can_be_lost_without_any_one_safeguard() {
    for design in [
        Design { has_key_for_each_attempt: false, ..WHOLE },
        Design { proves_blank: false, ..WHOLE },
        Design { needs_blank: false, ..WHOLE },
        Design { reads_back: false, ..WHOLE },
    ] {
        design.checker().spawn_bfs().join().assert_any_discovery(KEPT);
    }
}
