//! The producers of a saved stream, as the fences that its copy gets.

use freshet_core::stream::{ProducerFence, ProducerId, ProducerState};
use freshet_storage::ReadError;
use freshet_storage::backup::{BackupReader, SavedStream};

/// All of the stream's fences, unless some of its producers have rows of their own.
pub(super) fn of_head(saved: &SavedStream) -> Option<Vec<ProducerFence>> {
    let producers = &saved.head.producers;
    let fits = !saved.head.overflowed && producers.count() <= ProducerFence::MAX_PER_OP;
    fits.then(|| producers.iter().map(fence).collect())
}

/// The fences of the producers whose IDs come `after` this one, in order, and whether they are the last.
pub(super) async fn page(
    reader: &BackupReader,
    saved: &SavedStream,
    after: Option<&ProducerId>,
) -> Result<(Vec<ProducerFence>, bool), ReadError> {
    let mut producers = reader.producer_rows(saved, after, ProducerFence::MAX_PER_OP + 1).await?;
    let inline = saved.head.producers.iter().filter(|&(id, _)| Some(id) > after);
    producers.extend(inline.map(|(id, state)| (id.clone(), state.clone())));
    let fences = producers.iter().take(ProducerFence::MAX_PER_OP).map(fence).collect();
    Ok((fences, producers.len() <= ProducerFence::MAX_PER_OP))
}

fn fence((producer, state): (&ProducerId, &ProducerState)) -> ProducerFence {
    ProducerFence::of(producer, state)
}
