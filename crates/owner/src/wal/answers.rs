//! The answers that wait for a batch to become durable.

use freshet_core::stream::Outcome;
use freshet_host::Instant;
use freshet_peer::Caller;
use freshet_peer::wire::CallAnswer;

use crate::responder::Responder;

/// The most memory that a held answer takes, without what its responder has reserved.
pub(super) const ANSWER_BYTES: usize = size_of::<(Responder, Outcome)>();

/// A group of so many answers does not grow, which would move them all. The next answer begins another group.
const MOST_MOVED_ANSWERS: usize = 16;

/// One lane's answers, in the order of their decisions.
#[derive(Default)]
pub(super) struct HeldAnswers {
    groups: Vec<AnswerGroup>,
    count: usize,
}

enum AnswerGroup {
    /// Consecutive small answers for one caller, which are sent as one message.
    Small(Caller, Vec<CallAnswer>),
    /// An answer that holds memory of its own.
    Large(Box<(Responder, Outcome)>),
}

impl HeldAnswers {
    pub fn count(&self) -> usize {
        self.count
    }

    /// Adds an answer. `expected` is how many the same caller may add in a row, this one included.
    pub fn push(&mut self, responder: Responder, outcome: Outcome, expected: usize) {
        self.count += 1;
        if Responder::is_large(&outcome) {
            return self.groups.push(AnswerGroup::Large(Box::new((responder, outcome))));
        }
        let answer = responder.answer(outcome);
        let room = match self.groups.last_mut() {
            Some(AnswerGroup::Small(caller, answers)) if *caller == responder.caller => {
                if answers.len() < answers.capacity().max(MOST_MOVED_ANSWERS) {
                    return answers.push(answer);
                }
                expected.max(MOST_MOVED_ANSWERS)
            }
            _ => expected,
        };
        let mut answers = Vec::with_capacity(room);
        answers.push(answer);
        self.groups.push(AnswerGroup::Small(responder.caller, answers));
    }

    pub fn send(self, now: Instant) {
        for group in self.groups {
            match group {
                AnswerGroup::Small(caller, mut answers) => {
                    answers.iter_mut().for_each(|(.., waits)| waits.count_until(now));
                    caller.send_answers(answers)
                }
                AnswerGroup::Large(mut answer) => {
                    answer.0.waits.count_until(now);
                    answer.0.send(answer.1)
                }
            }
        }
    }
}
