//! What a feed with `keys=true` must know of each stream to give its [records' keys](record_keys).

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::feed::{StreamChange, record_keys};
use freshet_core::stream::Refusal;
use freshet_core::{Offset, StreamId, StreamTag};
use freshet_node::Node;
use futures::{StreamExt, TryStreamExt, stream};

use super::encoding::BatchEncoding;
use super::json;
use crate::handler::RequestContext;

const PARALLEL_LOOKUPS: usize = 64;
/// How many streams and originals a feed remembers, besides those of its latest page. They take about 256 KiB.
const REMEMBERED: usize = 4096;
/// A feed with keys is charged as this many more tails, for that memory.
pub const EXTRA_TAILS: usize = 64;

#[derive(Default)]
pub struct FeedKeys {
    /// A stream's originals never change within an era.
    originals: BTreeMap<StreamId, Vec<Offset>>,
    size: usize,
}

impl FeedKeys {
    /// Asks the owners of the streams that it does not know. It may forget those of all earlier changes.
    pub async fn look_up(
        &mut self,
        changes: &[StreamChange],
        node: &Node,
        context: &RequestContext,
    ) -> Result<(), Refusal> {
        if self.size > REMEMBERED {
            *self = Self::default();
        }
        let is_new =
            |it: &&StreamChange| !it.spans.is_empty() && !self.originals.contains_key(&it.id);
        let new =
            BTreeSet::from_iter(changes.iter().filter(is_new).map(|it| (it.id, it.name.clone())));
        let streams = node.streams(context.requester());
        let lookups = stream::iter(new).map(|(id, name)| async move {
            streams.originals(&name, id).await.map(|originals| (id, originals))
        });
        let mut found = lookups.buffer_unordered(PARALLEL_LOOKUPS);
        while let Some((id, originals)) = found.try_next().await? {
            self.size += 1 + originals.len();
            self.originals.insert(id, originals);
        }
        Ok(())
    }

    /// The keys of a change that has been [looked up](Self::look_up).
    pub fn of(&self, change: &StreamChange) -> Vec<String> {
        let originals = self.originals.get(&change.id).map_or(&[][..], Vec::as_slice);
        record_keys(
            &change.name,
            StreamTag::in_era(change.id, change.era),
            originals,
            &change.spans,
        )
    }
}

/// Adds a change to a frame of a feed, with its records' keys if the feed has `keys`.
pub fn write_change(
    change: StreamChange,
    keys: Option<&FeedKeys>,
    encoding: BatchEncoding,
    frame: &mut Vec<u8>,
) {
    match keys.filter(|_| change.meta.is_none()) {
        Some(keys) => json::write_change_with_keys(&change, keys.of(&change), frame),
        None => encoding.feed_frame(&Ok(change.into()), frame),
    }
}
