//! Claims: one writer at a time, with a fencing token that the stream's owner assigns.
//!
//! A claim's holder is an ordinary producer, so its appends are deduplicated, ordered and fenced by the
//! producers' rules. Two things differ. Only a claim begins a new epoch, so no two holders have the same.
//! And the producer's ID names the stream, so a holder never writes to a later stream of the name.

use super::{
    Answer, Change, Context, Decision, Info, ProducerId, ProducerState, Refusal, Stamp, StreamHead,
};

/// Gives the stream a new holder, if its latest claim has the epoch `if_epoch`, which is 0 at first.
pub(super) fn claim(
    head: &StreamHead,
    info: Info,
    if_epoch: Option<u64>,
    context: &Context,
) -> Decision {
    let holder = head.producers.get(&ProducerId::of_claims(head.id));
    let latest = holder.map_or(0, ProducerState::epoch);
    if info.closed {
        return Decision::Answer(Err(Refusal::Closed { next: info.next }));
    }
    if if_epoch.is_some_and(|expected| expected != latest) {
        return Decision::Answer(Err(Refusal::StaleProducer { epoch: latest }));
    }
    // The first term alone orders the claims. The time keeps an epoch from being given out again after a
    // restore or an accepted loss has undone its claim.
    let at = context.timestamp(head);
    let epoch = (latest + 1).max(at.0);
    Decision::Log(head.id, Change::Claim { epoch, at }, Answer::Claimed { epoch, info })
}

/// Refuses a stamp that names a claim which the stream has not given out.
pub(super) fn check_holder(stamp: &Stamp, known: Option<&ProducerState>) -> Result<(), Refusal> {
    match known.map(ProducerState::epoch) {
        _ if !stamp.producer.is_of_claims() => Ok(()),
        None => Err(Refusal::NotFound),
        Some(epoch) if epoch != stamp.epoch => Err(Refusal::StaleProducer { epoch }),
        Some(_) => Ok(()),
    }
}
