//! What one producer's row holds.

use freshet_core::StreamId;
use freshet_core::stream::ProducerState;

/// The state of one producer ID in each stored stream of a name. There are several only if the name has kept streams.
#[derive(Default)]
pub(crate) struct ProducerSums(pub Vec<(StreamId, ProducerState)>);

impl ProducerSums {
    pub fn add(&mut self, stream: StreamId, newer: ProducerState) {
        match self.0.iter_mut().find(|(id, _)| *id == stream) {
            Some((_, sum)) => sum.absorb(newer),
            None => self.0.push((stream, newer)),
        }
    }
}
