//! From which names the streams of a backup have inherited records.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::stream::Origin;
use freshet_core::{StreamId, StreamName, stand_in};
use futures::TryStreamExt;

use super::error::BackupError;
use super::reader::{BackupReader, SavedStream};
use crate::ReadError;

/// The links that no lineage shows, since a restore or a loss has cut them. They are in the
/// [stand-ins](stand_in), and here by their forks' names. Each has its reference's ID, and the ancestor.
#[derive(Default)]
pub struct Ancestry(BTreeMap<StreamName, Vec<(StreamId, StreamName, StreamId)>>);

impl Ancestry {
    pub async fn read(reader: &BackupReader) -> Result<Self, BackupError> {
        let mut this = Self::default();
        let stand_ins = reader.all_heads(stand_in::FOLDER).map_ok(|saved| saved.name);
        for name in stand_ins.try_collect::<Vec<_>>().await? {
            let head = reader.head(&name).await.map_err(BackupError::in_backup)?;
            if let Origin::Created { settings, .. } = &head.origin
                && let Some(source) = stand_in::whole_source_of(&name, &settings.content_type)
            {
                for (id, fork_ref) in head.fork_refs() {
                    this.0.entry(fork_ref.fork.clone()).or_default().push((
                        id,
                        source.clone(),
                        head.id,
                    ));
                }
            }
        }
        Ok(this)
    }

    pub(super) fn links_to(&self, name: &StreamName) -> &[(StreamId, StreamName, StreamId)] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    /// The other streams and the stand-ins whose erasure would have deleted this stream.
    pub async fn ancestors_of(
        &self,
        reader: &BackupReader,
        saved: &SavedStream,
    ) -> Result<BTreeSet<(StreamName, StreamId)>, ReadError> {
        let mut ancestors = BTreeSet::new();
        let mut next = saved.head.lineage().cloned();
        while let Some(lineage) = next.take() {
            let named = Vec::from_iter(lineage.ancestors());
            if let Some(last) = named.last().filter(|_| named.len() < lineage.depth.into()) {
                let head = reader.head(&last.name).await?;
                next = head.lineage().filter(|_| head.id == last.id).cloned();
            }
            ancestors.extend(named.into_iter().map(|ancestor| (ancestor.name, ancestor.id)));
        }
        for (name, id) in ancestors.clone().into_iter().chain([(saved.name.clone(), saved.head.id)])
        {
            let Some(links) = self.0.get(&name) else { continue };
            let head = reader.head(&name).await?;
            for (fork, ancestor, stand_in) in links {
                if *fork == id || head.id == id && head.is_fork(*fork) {
                    ancestors.insert((ancestor.clone(), *stand_in));
                }
            }
        }
        // The backup may be from between a loss of links and their repair.
        for name in saved.head.ancestor_names().iter().flat_map(|it| &it.names) {
            if ancestors.iter().all(|(linked, _)| linked != name) {
                ancestors.insert((name.clone(), StreamId::default()));
            }
        }
        Ok(ancestors)
    }
}
