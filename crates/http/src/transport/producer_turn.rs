//! When the refusal of a producer's append becomes a [pause](freshet_admission::ProducerPauses) of that producer.

use freshet_admission::{LONG_CPU_WAIT, ProducerAppend, cost};
use freshet_core::StreamName;
use freshet_core::stream::{ProducerId, Refusal, Shortage, Stamp};

use super::{RequestContext, priority};
use crate::error::ApiError;

/// A smaller gap is answered with 409, even in an overload. npm's producer has five appends in flight, puts those
/// in order by itself, and would lose their records on a 429.
pub(super) const SMALLEST_GAP_TO_PAUSE: u64 = 5;

pub struct ProducerTurn<'a> {
    context: &'a RequestContext,
    append: ProducerAppend<(&'a StreamName, ProducerId, u64)>,
    body_bytes: usize,
}

impl<'a> ProducerTurn<'a> {
    pub fn new(
        context: &'a RequestContext,
        name: &'a StreamName,
        stamp: &Stamp,
        body_bytes: usize,
    ) -> Self {
        let (tenant, producer) =
            (context.requester().tenant, (name, stamp.producer.clone(), stamp.epoch));
        let append = ProducerAppend { tenant, producer, counter: stamp.counter };
        Self { context, append, body_bytes }
    }

    /// Refuses the append if a pause keeps its predecessor away. It would wait in vain, and take the memory in
    /// which other appends wait for theirs.
    pub fn check(&self) -> Result<(), ApiError> {
        let is_behind = self.context.admission().scheduler.pauses.is_behind_refusal(&self.append);
        is_behind.then(|| self.pause(Shortage::Cpu)).flatten().map_or(Ok(()), Err)
    }

    /// Turns `error` into a pause, if an overload has lasted and the producer's appends may go round for it.
    pub fn pause_for(&self, error: ApiError) -> ApiError {
        let shortage = match error {
            ApiError::Refused(Refusal::Overloaded(shortage), _) if self.is_overloaded() => shortage,
            ApiError::Refused(Refusal::ProducerGap { expected, received }, _)
                if received.saturating_sub(expected) >= SMALLEST_GAP_TO_PAUSE =>
            {
                Shortage::Cpu
            }
            _ => return error,
        };
        self.pause(shortage).unwrap_or(error)
    }

    /// Whether this node is short itself, and not only the stream's owner.
    fn is_overloaded(&self) -> bool {
        let admission = self.context.admission();
        admission.scheduler.saturated_for() > LONG_CPU_WAIT
            || !admission.requests.admits(self.append.tenant, priority::LONG_GAP_WAIT)
    }

    fn pause(&self, shortage: Shortage) -> Option<ApiError> {
        let (admission, bytes) = (self.context.admission(), self.body_bytes);
        let cost =
            cost::PARSE_HEADERS + cost::REQUEST + cost::of_reading(bytes) + cost::of_storing(bytes);
        let overload = admission.overload(self.append.tenant, cost);
        let pause = admission.scheduler.pauses.pause(&self.append, overload);
        pause.map(|pause| ApiError::Paused { shortage, pause })
    }
}
