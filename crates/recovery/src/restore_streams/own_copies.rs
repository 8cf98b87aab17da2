//! Calls that must reach the stream that a copy has begun, and no other stream that has taken its name since.

use freshet_core::batch::{ConditionalItem, Item};
use freshet_core::stream::{Answer, Op, Refusal};

use super::copy::{ItemOutcome, Rejection, StreamCopy};

/// Looks each stream up, has it prove to be the copy's, and then sends it `op`. Gives the answer to that, `None` if
/// the copy's stream is gone, or why that is not known.
pub(super) async fn send_to<Error>(
    copies: &[&StreamCopy],
    op: Op,
    send: &impl AsyncFn(Vec<ConditionalItem>) -> Result<Vec<ItemOutcome>, Error>,
) -> Result<Vec<Result<Option<Answer>, String>>, Error> {
    use Refusal::{Closed, DeletedSince, Gone, NotFound, NotNext, StaleProducer, WrongContentType};
    let mut answers = vec![Ok(None); copies.len()];
    // The copies that go on, each with the condition that holds its calls to the stream that was looked up.
    let mut remaining = Vec::from_iter((0..copies.len()).map(|index| (index, None)));
    let steps: [&dyn Fn(&StreamCopy) -> Op; 3] =
        [&|_| Op::LookUp, &StreamCopy::proof, &|_| op.clone()];
    for step in steps {
        if remaining.is_empty() {
            break;
        }
        let items = remaining.iter().map(|&(index, last_deletion)| {
            let item = Item { name: copies[index].name.clone(), op: step(copies[index]) };
            ConditionalItem { last_deletion, ..item.into() }
        });
        let outcomes = send(items.collect()).await?;
        for ((index, condition), outcome) in
            std::mem::take(&mut remaining).into_iter().zip(outcomes)
        {
            answers[index] = match outcome {
                Ok(Ok(answer)) => {
                    remaining.push(match answer {
                        Answer::LookedUp { last_deletion } => (index, Some(last_deletion)),
                        _ => (index, condition),
                    });
                    Ok(Some(answer))
                }
                Ok(Err(NotFound | Gone | DeletedSince { .. })) => Ok(None),
                // Another stream has refused the proof.
                Ok(Err(
                    NotNext { .. } | Closed { .. } | WrongContentType { .. } | StaleProducer { .. },
                )) => Ok(None),
                Ok(Err(refusal)) => Err(refusal.to_string()),
                Err(Rejection(why)) => Err(why),
            };
        }
    }
    Ok(answers)
}
