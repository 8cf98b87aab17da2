//! Erasing streams: deleting them together with their forks, and their forks' forks.
//!
//! A stream is deleted first, so that it gets no new fork. It stays stored, with its fork references,
//! until all of its forks are gone. So an erasure keeps no state of its own: one that is cut short
//! leaves every stream that it has yet to delete within reach of the next.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_core::erasure::{ErasedPage, ErasureRoot};
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::{ForkRefCheck, ForkStep, Relatives};
use freshet_core::{StreamId, StreamName};
use futures::future::{join_all, try_join_all};

use super::ref_checks::drop_ref_unless_alive;
use super::requests::relatives;
use crate::admission::Requester;
use crate::relay::calls::CallTable;

/// Roughly the memory that a stream takes while it is erased, besides that of its calls.
const BYTES_PER_STREAM: usize = 1 << 10;

/// One request's erasure of some streams, its *roots*.
pub(crate) struct Erasure<'a> {
    pub calls: &'a Arc<CallTable>,
    pub requester: Requester,
    /// Whether the client may delete the fork with this name.
    pub may_delete: &'a (dyn Fn(&StreamName) -> bool + Sync),
}

/// A stream to delete: a root, or a fork that descends from one.
#[derive(Clone)]
struct Descendant {
    root: StreamName,
    name: StreamName,
    id: StreamId,
}

impl Erasure<'_> {
    /// Runs an erasure. One that fails may have deleted some streams, so its outcome is unknown.
    pub async fn within_deadline(
        &self,
        erase: impl Future<Output = Result<ErasedPage, Refusal>>,
    ) -> Result<ErasedPage, Refusal> {
        let host = &self.calls.context.host;
        let now = host.now();
        match host.timeout(self.requester.deadline(now) - now, erase).await {
            Some(erased @ (Ok(_) | Err(Refusal::Damaged(_)))) => erased,
            _ => Err(Refusal::Unknown),
        }
    }

    /// The streams that are stored under these names now.
    pub async fn find_roots(&self, names: Vec<StreamName>) -> Result<Vec<ErasureRoot>, Refusal> {
        let step = ForkStep::ListRelatives { after: None, limit: 0 };
        let found = names.iter().map(|name| self.relatives(name, step.clone()));
        let found = try_join_all(found).await?;
        let root =
            |(name, found): (_, Option<Relatives>)| Some(ErasureRoot { name, id: found?.id });
        Ok(names.into_iter().zip(found).filter_map(root).collect())
    }

    pub async fn erase(&self, roots: Vec<ErasureRoot>) -> Result<ErasedPage, Refusal> {
        let root = |ErasureRoot { name, id }| Descendant { root: name.clone(), name, id };
        let mut roots = Vec::from_iter(roots.into_iter().map(root));
        let mut page = ErasedPage::default();
        while !roots.is_empty() {
            let unfinished = self.pass(roots.clone(), &mut page).await?;
            roots.retain(|root| unfinished.contains(&root.name));
        }
        page.kept.sort();
        Ok(page)
    }

    /// Deletes the roots and a bounded number of their forks, a generation at a time. Then drops the
    /// references to those that are gone, youngest first. Returns the roots that need another pass.
    async fn pass(
        &self,
        roots: Vec<Descendant>,
        page: &mut ErasedPage,
    ) -> Result<BTreeSet<StreamName>, Refusal> {
        let mut memory = self.calls.memory().charge(self.requester.tenant, 0);
        let mut unfinished = BTreeSet::new();
        // For each generation, the references to its streams, each with the root that it descends from.
        let mut references = vec![Vec::<(Option<StreamName>, ForkRefCheck)>::new()];
        let mut generation = roots;
        while !generation.is_empty() {
            let limit = Relatives::MAX_FORK_REFS.div_ceil(generation.len());
            let delete = |it: &Descendant| ForkStep::Erase { id: it.id, limit };
            let deleted = generation.iter().map(|it| self.relatives(&it.name, delete(it)));
            // One failure does not end the wait, or the other deletions could run after the answer.
            let deleted: Vec<_> = join_all(deleted).await.into_iter().collect::<Result<_, _>>()?;
            let mut checks = Vec::new();
            for (stream, deleted) in std::mem::take(&mut generation).into_iter().zip(deleted) {
                let Some(Relatives { id, is_soft_deleted, lineage, fork_refs, .. }) = deleted
                else {
                    continue;
                };
                page.deleted += u64::from(!is_soft_deleted);
                if let Some(lineage) = lineage.filter(|_| references.len() == 1) {
                    references[0].push((None, lineage.fork_ref.ref_check(&lineage.source, id)));
                }
                for (id, fork_ref) in fork_refs {
                    let root = stream.root.clone();
                    unfinished.insert(root.clone());
                    checks.push((Some(root.clone()), fork_ref.ref_check(&stream.name, id)));
                    if (self.may_delete)(&fork_ref.fork) {
                        generation.push(Descendant { root, name: fork_ref.fork, id });
                    }
                }
            }
            memory.resize(memory.bytes() + checks.len() * BYTES_PER_STREAM);
            references.push(checks);
        }

        for checks in references.into_iter().rev() {
            let drop_ref = |check| drop_ref_unless_alive(self.calls, self.requester, check);
            let alive = try_join_all(checks.iter().map(|(_, check)| drop_ref(check))).await?;
            for ((root, check), is_alive) in checks.into_iter().zip(alive) {
                let is_in_the_way = is_alive && !(self.may_delete)(&check.fork);
                page.kept
                    .extend(root.filter(|_| is_in_the_way).and_then(|it| unfinished.take(&it)));
            }
        }
        Ok(unfinished)
    }

    /// Takes a step that is answered with a stream's relatives. Returns `None` if the stream is gone.
    async fn relatives(
        &self,
        name: &StreamName,
        step: ForkStep,
    ) -> Result<Option<Relatives>, Refusal> {
        match relatives(self.calls, self.requester, name, step).await {
            Err(Refusal::NotFound) => Ok(None),
            found => found.map(Some),
        }
    }
}
