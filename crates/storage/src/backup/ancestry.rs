//! From which names the streams of a backup have inherited records.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::stream::Origin;
use freshet_core::{StreamId, StreamName, stand_in};
use futures::TryStreamExt;

use super::error::BackupError;
use super::reader::{BackupReader, SavedStream};
use crate::ReadError;

/// The links that no lineage shows, since a restore or a loss has cut them. They are in the
/// [stand-ins](stand_in), and here by their forks' IDs.
#[derive(Default)]
pub struct Ancestry(BTreeMap<StreamId, Vec<(StreamName, StreamId)>>);

impl Ancestry {
    pub async fn read(reader: &BackupReader) -> Result<Self, BackupError> {
        let mut this = Self::default();
        let stand_ins = reader.all_heads(stand_in::FOLDER).map_ok(|saved| saved.name);
        for name in stand_ins.try_collect::<Vec<_>>().await? {
            let head = reader.head(&name).await.map_err(BackupError::in_backup)?;
            if let Origin::Created { settings, .. } = &head.origin
                && let Some(source) = stand_in::whole_source_of(&name, &settings.content_type)
            {
                for (fork, _) in head.fork_refs() {
                    this.0.entry(fork).or_default().push((source.clone(), head.id));
                }
            }
        }
        Ok(this)
    }

    /// The other streams and the stand-ins whose erasure would have deleted this stream.
    pub async fn ancestors_of(
        &self,
        reader: &BackupReader,
        saved: &SavedStream,
    ) -> Result<BTreeSet<(StreamName, StreamId)>, ReadError> {
        let mut ancestors = BTreeSet::new();
        let mut ids = vec![saved.head.id];
        let mut next = saved.head.lineage().cloned();
        while let Some(lineage) = next.take() {
            let named = Vec::from_iter(lineage.ancestors());
            if let Some(last) = named.last().filter(|_| named.len() < lineage.depth.into()) {
                let head = reader.head(&last.name).await?;
                next = head.lineage().filter(|_| head.id == last.id).cloned();
            }
            ids.extend(named.iter().map(|ancestor| ancestor.id));
            ancestors.extend(named.into_iter().map(|ancestor| (ancestor.name, ancestor.id)));
        }
        ancestors.extend(ids.iter().filter_map(|id| self.0.get(id)).flatten().cloned());
        Ok(ancestors)
    }
}
