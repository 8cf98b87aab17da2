//! Erasing streams: deleting them together with their forks, and their forks' forks.
//!
//! A stream is deleted first, so that it gets no new fork. It stays stored, with its fork references,
//! until all of its forks are gone. So an erasure keeps no state of its own: one that is cut short
//! leaves every stream that it has yet to delete within reach of the next.
//!
//! A source that has been lost is erased through its [stand-in](stand_in). If not even its name is left, its forks may be
//! anybody's. To delete them could destroy a stranger's records, so every erasure names them instead.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_core::erasure::{ErasedPage, ErasurePlan, ErasureRoot, ErasureScope, PlannedErasure};
use freshet_core::erasure_log::{self, ErasureMark};
use freshet_core::listing::{ListPage, ListedStream, MAX_LIMIT, NameRange};
use freshet_core::stream::fork::{ForkRefCheck, ForkReply, ForkStep, Relatives};
use freshet_core::stream::{Answer, Append, Expiry, KeptStream, Op, Refusal, Start};
use freshet_core::{Bodies, Seq, StreamId, StreamName, stand_in};
use freshet_membership::timing::relay::ERASURE_RETRY_PAUSE;
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;
use futures::future::{join_all, try_join_all};

use super::fan_out::{BYTES_PER_STREAM, FanOut};
use super::late_erasure::LateErasureCheck;
use super::prefix_fence::PrefixFencer;
use super::ref_checks::drop_ref_unless_alive;
use super::requests::{find_orphans, fork_step};
use crate::calls::CallTable;
use crate::list::ListClient;

/// The most forks that a pass takes on in one generation while memory is short.
const FEW_FORKS: usize = 32;
/// So many records are searched for the end of the page before. If it is older, a range is logged needlessly.
const RECENT_RECORDS: u64 = 32;
/// A page with this many streams may have been cut short by its limit, since it has all of a name's or none.
const FULL_PAGE: usize = MAX_LIMIT - 1 - KeptStream::MAX_PER_NAME;

/// One request's erasure of some streams, its *roots*.
pub struct Erasure<'a> {
    pub calls: &'a Arc<CallTable>,
    pub fencer: &'a PrefixFencer,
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

/// What an erasure of one name must begin with.
#[derive(Default)]
struct NameRoots {
    stored: Option<ErasureRoot>,
    /// The deleted streams that could be brought back. Their erasure releases them.
    kept: Vec<ErasureRoot>,
}

impl NameRoots {
    fn all(self) -> impl Iterator<Item = ErasureRoot> {
        self.stored.into_iter().chain(self.kept)
    }
}

/// A stream that a pass has deleted, with some of its references.
struct DeletedSource {
    stream: Descendant,
    checks: Vec<ForkRefCheck>,
    has_more: bool,
}

/// For a stream, by its root and its ID, the last of its forks that must stay: the client may not delete
/// that fork, or one that descends from it. Later passes go on from there.
type Cursors = BTreeMap<(StreamName, StreamId), StreamId>;

impl Erasure<'_> {
    /// Runs an erasure. One that fails may have deleted some streams, so its outcome is unknown.
    pub async fn within_deadline(
        &self,
        erase: impl Future<Output = Result<ErasedPage, Refusal>>,
    ) -> Result<ErasedPage, Refusal> {
        let host = &self.calls.context.host;
        let now = host.now();
        let erase = async {
            let erased = erase.await?;
            Ok(ErasedPage { untraced: self.find_untraced().await?, ..erased })
        };
        match host.timeout(self.requester.deadline(now) - now, erase).await {
            Some(erased @ (Ok(_) | Err(Refusal::Damaged(_)))) => erased,
            _ => Err(Refusal::Unknown),
        }
    }

    /// Some of the untraced forks, if any is left.
    async fn find_untraced(&self) -> Result<Vec<StreamName>, Refusal> {
        let unknown = stand_in::unknown_ancestor();
        let stand_in = self.stand_in_for(&unknown);
        let mut untraced = BTreeSet::new();
        // Unlike a listing, the search for a root waits for a repair. The stand-in goes with its last reference.
        while untraced.is_empty() && self.find_root(&unknown, &stand_in).await?.is_some() {
            let step = ForkStep::ListRelatives { after: None, limit: FEW_FORKS };
            let found = self.relatives(&stand_in, step).await?;
            let Some(found) = found.filter(|it| !it.fork_refs.is_empty()) else { break };
            let checks = found.fork_refs.iter().map(|(id, it)| it.ref_check(&stand_in, *id));
            let checks = Vec::from_iter(checks);
            let drop_ref = |check| drop_ref_unless_alive(self.calls, self.requester, check);
            let alive = try_join_all(checks.iter().map(drop_ref)).await?;
            for (check, _) in checks.into_iter().zip(alive).filter(|&(_, is_alive)| is_alive) {
                let may_know = (self.may_delete)(&check.fork);
                untraced.insert(if may_know { check.fork } else { unknown.clone() });
            }
        }
        Ok(Vec::from_iter(untraced))
    }

    /// The stream that is stored under this name now, and the stand-in for the name.
    async fn find_roots(&self, name: &StreamName) -> Result<Vec<ErasureRoot>, Refusal> {
        // The name comes first: once its owner answers, any loss of its stream has been repaired.
        let stream = self.find_root(name, name).await?;
        let stand_in = self.find_root(name, &self.stand_in_for(name)).await?;
        Ok(stream.into_iter().chain(stand_in).collect())
    }

    /// The first page of the streams that are stored under these names now, and of the stand-ins for them.
    pub async fn plan(&self, lists: &ListClient, names: NameRange) -> Result<ErasurePlan, Refusal> {
        let streams = lists.list_stored(self.requester, names.clone()).await?;
        let stand_ins = self.list_stand_ins(lists, &names).await?;
        let stand_ins_end = stand_ins.next_after.as_ref().and_then(stand_in::source_of);
        let mut next_after = streams.next_after.into_iter().chain(stand_ins_end).min();

        // Each name, with that of the stream to look for.
        let mut found =
            Vec::from_iter(streams.streams.into_iter().map(|it| (it.name.clone(), it.name)));
        let source_of = |listed: &ListedStream| match stand_in::needs_whole_names(&names.prefix) {
            true => stand_in::whole_source_of(&listed.name, &listed.content_type),
            false => stand_in::source_of(&listed.name),
        };
        let stand_ins = stand_ins.streams.into_iter();
        found.extend(stand_ins.filter_map(|it| Some((source_of(&it)?, it.name))));
        found.retain(|(name, _)| names.contains(name.as_str()));
        found.sort();
        if found.len() > MAX_LIMIT {
            // A page must not end between the two entries of one name.
            next_after = next_after.into_iter().chain([found[MAX_LIMIT - 2].0.clone()]).min();
        }
        found.retain(|(name, _)| next_after.as_ref().is_none_or(|last| name <= last));
        // The listing has just given back about as much, for which it had waited.
        let _memory =
            self.calls.memory().charge(self.requester.tenant, found.len() * BYTES_PER_STREAM);
        let roots =
            try_join_all(found.iter().map(|(name, stored)| self.find_with_kept(name, stored)));
        let mut streams = Vec::from_iter(roots.await?.into_iter().flat_map(NameRoots::all));
        if let Some(beyond) = streams.get(MAX_LIMIT).map(|root| root.name.clone()) {
            streams.retain(|root| root.name < beyond);
            next_after = streams.last().map(|root| root.name.clone());
        }
        Ok(ErasurePlan { streams, planned: self.plan_scope(names).await?, next_after })
    }

    /// What an erasure that begins with this page must log. That is nothing if the page follows on from an erased one,
    /// since the first page of that erasure has logged all of its names.
    async fn plan_scope(&self, names: NameRange) -> Result<Option<PlannedErasure>, Refusal> {
        let NameRange { prefix, after } = names;
        let Some(after) = after.filter(|it| *it.as_str() >= *prefix) else {
            return self.planned(ErasureScope::Prefix(prefix)).await.map(Some);
        };
        let context = &self.calls.context;
        if !after.as_str().starts_with(&prefix) {
            return Ok(None);
        }
        let page_end = ErasureMark::of_page_end(context.identity.seed, &after);
        let planned = self.planned(ErasureScope::Range { prefix, after }).await?;
        let recent = Seq(planned.log_end.0.saturating_sub(RECENT_RECORDS));
        let follows_on = self.not_logged_since(recent, vec![page_end]).await.is_empty();
        Ok((!follows_on).then_some(planned))
    }

    /// The plan for one name, which has a single page.
    pub async fn plan_name(&self, name: StreamName) -> Result<ErasurePlan, Refusal> {
        let mut streams = Vec::from_iter(self.find_with_kept(&name, &name).await?.all());
        streams.extend(self.find_root(&name, &self.stand_in_for(&name)).await?);
        let planned = Some(self.planned(ErasureScope::Name(name)).await?);
        Ok(ErasurePlan { streams, planned, next_after: None })
    }

    async fn planned(&self, scope: ErasureScope) -> Result<PlannedErasure, Refusal> {
        Ok(PlannedErasure { scope, log_end: self.log_end().await? })
    }

    async fn log_end(&self) -> Result<Seq, Refusal> {
        match self.call_log(Op::Inspect).await {
            Ok(Answer::Found(info)) => Ok(info.next),
            Ok(_) => Err(Refusal::Unavailable),
            Err(Refusal::NotFound) => Ok(Seq(0)),
            Err(refusal) => Err(refusal),
        }
    }

    /// The first page of stand-ins that gets beyond the start of `names`. If their names are too short to
    /// tell their sources' order, the page has all of them.
    async fn list_stand_ins(
        &self,
        lists: &ListClient,
        names: &NameRange,
    ) -> Result<ListPage, Refusal> {
        let mut range = stand_in::range_for(names);
        let wants_all = stand_in::needs_whole_names(&names.prefix);
        let mut streams = Vec::new();
        loop {
            let mut page = lists.list_stored(self.requester, range.clone()).await?;
            let end = page.next_after.as_ref().map(stand_in::source_of);
            if end.is_none_or(|end| !wants_all && end > names.after) {
                page.streams.append(&mut streams);
                return Ok(page);
            }
            streams.extend(page.streams.into_iter().filter(|_| wants_all));
            range.after = page.next_after;
        }
    }

    /// The root for `name`, if there is a stream under `stored`, which is that name or its stand-in's.
    async fn find_root(
        &self,
        name: &StreamName,
        stored: &StreamName,
    ) -> Result<Option<ErasureRoot>, Refusal> {
        Ok(self.find_with_kept(name, stored).await?.stored)
    }

    /// One step finds all, so that no deletion or its undoing hides a stream.
    async fn find_with_kept(
        &self,
        name: &StreamName,
        stored: &StreamName,
    ) -> Result<NameRoots, Refusal> {
        let root = |id| ErasureRoot { name: name.clone(), id };
        match self.take_step(stored, ForkStep::FindRoot).await? {
            None => Ok(NameRoots::default()),
            Some(ForkReply::Relatives(found)) => {
                Ok(NameRoots { stored: Some(root(found.id)), kept: Vec::new() })
            }
            Some(ForkReply::Roots { stored, kept }) => Ok(NameRoots {
                stored: stored.map(root),
                kept: kept.into_iter().map(root).collect(),
            }),
            Some(_) => Err(Refusal::Unavailable),
        }
    }

    fn stand_in_for(&self, name: &StreamName) -> StreamName {
        stand_in::name_for(name, self.calls.context.identity.seed)
    }

    /// Erases the `roots`, and logs the scope for which they were `planned`, or else each of them.
    ///
    /// That is logged twice. The first record covers an erasure that is cut short. The second is later than
    /// every change of the streams, which shows them to be erased even in a backup that has both.
    ///
    /// Without roots this is the first step of an erasure, which logs the scope and then fences it.
    pub async fn erase(
        &self,
        lists: &ListClient,
        roots: Vec<ErasureRoot>,
        planned: Option<&PlannedErasure>,
    ) -> Result<ErasedPage, Refusal> {
        let seed = self.calls.context.identity.seed;
        let mut marks = match planned {
            Some(planned) => self.unlogged_marks(planned).await,
            None => Vec::new(),
        };
        let is_covered = |name| ErasureMark::covering(seed, name).any(|it| marks.contains(&it));
        let others = Vec::from_iter(roots.iter().filter(|root| !is_covered(&root.name)));
        marks.extend(try_join_all(others.into_iter().map(|root| self.mark_of(root))).await?);
        if roots.is_empty() {
            self.log(&marks).await?;
            if let Some(planned) = planned {
                self.fence(&planned.scope).await?;
            }
            return Ok(ErasedPage::default());
        }
        let ids = String::from_iter(roots.iter().map(|root| format!("{} ", root.id)));
        let description = ids + &planned.cloned().map(String::from).unwrap_or_default();
        let request = ErasureMark::of_request(seed, &description);
        marks.insert(0, request);
        let page_end =
            roots.iter().map(|root| &root.name).max().filter(|_| roots.len() >= FULL_PAGE);
        marks.extend(page_end.map(|name| ErasureMark::of_page_end(seed, name)));

        self.log(&marks).await?;
        let page = self.delete_with_forks(roots.clone()).await?;
        self.log(&marks).await?;
        if let Some(PlannedErasure { scope, .. }) = planned {
            // The scope's marks would cover the streams that were created between the plan and those records.
            let left = self.find_left(lists, scope, page_end).await?;
            let spared = left.into_iter().filter(|it| !roots.contains(it));
            self.spare(request, spared.map(|it| it.id)).await?;
        }
        Ok(page)
    }

    /// A mark with which no other request's records begin.
    pub fn new_request_mark(&self) -> ErasureMark {
        let Self { calls, .. } = self;
        // A restored cluster has the same log and seed, and uses the same node epochs again.
        let description = format!("{} {}", calls.next_id(), calls.context.host.wall().0);
        ErasureMark::of_request(calls.context.identity.seed, &description)
    }

    /// Logs the scope and fences it, like [`Self::erase`] without roots. The record begins with the mark of the `request`,
    /// so that streams can be [spared](Self::spare) from it.
    pub async fn begin(
        &self,
        planned: &PlannedErasure,
        request: ErasureMark,
    ) -> Result<(), Refusal> {
        let mut marks = self.unlogged_marks(planned).await;
        if !marks.is_empty() {
            marks.insert(0, request);
        }
        self.log(&marks).await?;
        self.fence(&planned.scope).await
    }

    /// Logs that the records of this `request` do not cover these streams.
    pub async fn spare(
        &self,
        request: ErasureMark,
        ids: impl Iterator<Item = StreamId>,
    ) -> Result<(), Refusal> {
        let seed = self.calls.context.identity.seed;
        self.log(&Vec::from_iter(ids.map(|id| request.sparing(seed, id)))).await
    }

    async fn fence(&self, scope: &ErasureScope) -> Result<(), Refusal> {
        match scope {
            ErasureScope::Name(name) => self.fence_name(name).await,
            ErasureScope::Prefix(prefix) => self.fencer.fence(self.requester.tenant, prefix).await,
            ErasureScope::Range { .. } => Ok(()),
        }
    }

    /// A page of the streams that are stored in the `scope` now, as far as `page_end`.
    async fn find_left(
        &self,
        lists: &ListClient,
        scope: &ErasureScope,
        page_end: Option<&StreamName>,
    ) -> Result<Vec<ErasureRoot>, Refusal> {
        let (prefix, after) = match scope {
            ErasureScope::Name(name) => {
                return self.find_root(name, name).await.map(Vec::from_iter);
            }
            ErasureScope::Prefix(prefix) => (prefix, None),
            ErasureScope::Range { prefix, after } => (prefix, Some(after.clone())),
        };
        let names = NameRange { prefix: prefix.clone(), after };
        let mut listed = lists.list_stored(self.requester, names).await?.streams;
        listed.retain(|it| it.name.is_within(prefix) && page_end.is_none_or(|end| it.name <= *end));
        let _memory =
            self.calls.memory().charge(self.requester.tenant, listed.len() * BYTES_PER_STREAM);
        let found = try_join_all(listed.iter().map(|it| self.find_root(&it.name, &it.name)));
        Ok(found.await?.into_iter().flatten().collect())
    }

    /// The scope's marks that have not been logged since the plan. A record since then covers every backup from
    /// before the plan already, and a further record would cover newer streams too.
    async fn unlogged_marks(&self, planned: &PlannedErasure) -> Vec<ErasureMark> {
        let seed = self.calls.context.identity.seed;
        let marks = match &planned.scope {
            ErasureScope::Name(name) => vec![ErasureMark::of_name(seed, name)],
            ErasureScope::Prefix(prefix) => Vec::from_iter(ErasureMark::of_prefix(seed, prefix)),
            ErasureScope::Range { prefix, after } => ErasureMark::of_range(seed, prefix, after),
        };
        self.not_logged_since(planned.log_end, marks).await
    }

    async fn not_logged_since(
        &self,
        mut from: Seq,
        mut marks: Vec<ErasureMark>,
    ) -> Vec<ErasureMark> {
        while !marks.is_empty() {
            let chunk = match self.call_log(Op::read(Start::At(from))).await {
                Ok(Answer::Read(chunk)) => chunk,
                Err(Refusal::Trimmed { first: next } | Refusal::Lost { next, .. }) => {
                    from = next;
                    continue;
                }
                // In doubt, the scope is logged again.
                _ => break,
            };
            for span in &chunk.spans {
                for logged in span.bodies.iter().flat_map(ErasureMark::in_record) {
                    marks.retain(|&mark| mark != logged);
                }
                from = span.end();
            }
            if chunk.spans.is_empty() || from >= chunk.info.next {
                break;
            }
        }
        marks
    }

    /// The mark of the root's name, which covers that name's earlier streams too. Once the root is gone, a newer
    /// stream may have the name, so the mark is of the root alone.
    async fn mark_of(&self, root: &ErasureRoot) -> Result<ErasureMark, Refusal> {
        let seed = self.calls.context.identity.seed;
        Ok(match self.find_roots(&root.name).await?.contains(root) {
            true => ErasureMark::of_name(seed, &root.name),
            false => ErasureMark::of_stream(seed, &root.name, root.id),
        })
    }

    /// Erases the stream that has this name now. The name is logged and fenced first, even if there is none.
    pub async fn erase_name(
        &self,
        name: &StreamName,
        late: &LateErasureCheck<'_>,
    ) -> Result<ErasedPage, Refusal> {
        let mark = ErasureMark::of_name(self.calls.context.identity.seed, name);
        self.log(&[mark]).await?;
        self.fence_name(name).await?;
        let mut page = ErasedPage::default();
        for stored in [name.clone(), self.stand_in_for(name)] {
            // A restore may replace the stream just before its deletion, which then deletes nothing.
            let mut missed = None;
            loop {
                let roots = Vec::from_iter(self.find_with_kept(name, &stored).await?.all());
                if roots.is_empty() || missed.replace(roots.clone()).as_ref() == Some(&roots) {
                    break;
                }
                late.run(std::slice::from_ref(&stored)).await?;
                let ErasedPage { deleted, kept, .. } = self.delete_with_forks(roots).await?;
                page.deleted += deleted;
                page.kept.extend(kept);
                if deleted > 0 {
                    break;
                }
            }
        }
        page.kept.dedup();
        self.log(&[mark]).await?;
        Ok(page)
    }

    async fn fence_name(&self, name: &StreamName) -> Result<(), Refusal> {
        while let Err(refusal) =
            fork_step(self.calls, self.requester, name, ForkStep::FenceName).await
        {
            if !matches!(refusal, Refusal::Unknown | Refusal::Unavailable) {
                return Err(refusal);
            }
            self.calls.context.host.sleep(ERASURE_RETRY_PAUSE).await;
        }
        Ok(())
    }

    async fn log(&self, marks: &[ErasureMark]) -> Result<(), Refusal> {
        if marks.is_empty() {
            return Ok(());
        }
        let body = Vec::from_iter(marks.iter().flat_map(|mark| mark.0));
        let bodies = Bodies::one(&body).expect("a page has few marks");
        let op = Op::Append(Append { bodies, or_create: Some(Expiry::Never), ..Append::default() });
        self.call_log(op).await.map(drop)
    }

    async fn call_log(&self, op: Op) -> Result<Answer, Refusal> {
        loop {
            let call = CallKind::Do(op.clone());
            match self.calls.submit(self.requester, erasure_log::name(), call).await {
                // A record that is stored twice does no harm.
                Err(Refusal::Unknown | Refusal::Unavailable) => {
                    self.calls.context.host.sleep(ERASURE_RETRY_PAUSE).await
                }
                outcome => return outcome,
            }
        }
    }

    async fn delete_with_forks(&self, roots: Vec<ErasureRoot>) -> Result<ErasedPage, Refusal> {
        let root = |ErasureRoot { name, id }| Descendant { root: name.clone(), name, id };
        let mut roots = Vec::from_iter(roots.into_iter().map(root));
        let mut page = ErasedPage::default();
        let mut cursors = Cursors::new();
        while !roots.is_empty() {
            let unfinished = self.pass(roots.clone(), &mut cursors, &mut page).await?;
            roots.retain(|root| unfinished.contains(&root.name));
        }
        page.kept = Vec::from_iter(cursors.into_keys().map(|(root, _)| root));
        page.kept.dedup();
        Ok(page)
    }

    /// Deletes the roots and a bounded number of their forks, a generation at a time. Then drops the
    /// references to those that are gone, youngest first. Returns the roots that need another pass.
    async fn pass(
        &self,
        roots: Vec<Descendant>,
        cursors: &mut Cursors,
        page: &mut ErasedPage,
    ) -> Result<BTreeSet<StreamName>, Refusal> {
        let cursor_bytes = cursors.len() * BYTES_PER_STREAM;
        let mut memory = self.calls.memory().charge(self.requester.tenant, cursor_bytes);
        let fan_out = FanOut::new(&self.calls.context, self.requester);
        let mut refs_to_roots = Vec::new();
        let mut generations = Vec::new();
        let mut generation = roots;
        while !generation.is_empty() {
            let are_roots = generations.is_empty();
            let room = fan_out.try_reserve_spare(Relatives::MAX_FORK_REFS);
            let forks = if room.is_some() { Relatives::MAX_FORK_REFS } else { FEW_FORKS };
            let limit = forks.div_ceil(generation.len());
            let deleted = generation.iter_mut().map(|stream| {
                let after = cursors.get(&(stream.root.clone(), stream.id)).copied();
                self.delete(stream, are_roots, after, limit)
            });
            // One failure does not end the wait, or the other deletions could run after the answer.
            let deleted: Vec<_> = join_all(deleted).await.into_iter().collect::<Result<_, _>>()?;
            let mut sources = Vec::new();
            for (stream, deleted) in std::mem::take(&mut generation).into_iter().zip(deleted) {
                let Relatives { id, is_soft_deleted, lineage, fork_refs, has_more } = deleted;
                page.deleted += u64::from(!is_soft_deleted);
                if let Some(lineage) = lineage.filter(|_| are_roots) {
                    refs_to_roots.push(lineage.fork_ref.ref_check(&lineage.source, id));
                }
                let mut checks = Vec::new();
                for (id, fork_ref) in fork_refs {
                    checks.push(fork_ref.ref_check(&stream.name, id));
                    if (self.may_delete)(&fork_ref.fork) {
                        let root = stream.root.clone();
                        generation.push(Descendant { root, name: fork_ref.fork, id });
                    }
                }
                memory.resize(memory.bytes() + checks.len() * BYTES_PER_STREAM);
                sources.push(DeletedSource { stream, checks, has_more });
            }
            generations.push(sources);
        }

        // The owners have seen the end of any repair, but this node may not have.
        self.calls.context.map_watcher.wait_for(|map| map.ref_repair().is_none()).await;
        let unfinished = self.drop_refs(generations, cursors).await?;
        let drop_ref = |check| drop_ref_unless_alive(self.calls, self.requester, check);
        try_join_all(refs_to_roots.iter().map(drop_ref)).await?;
        Ok(unfinished)
    }

    /// Drops the references to the forks that are gone, and moves the cursors past those that must stay.
    /// Returns the roots that need another pass.
    async fn drop_refs(
        &self,
        generations: Vec<Vec<DeletedSource>>,
        cursors: &mut Cursors,
    ) -> Result<BTreeSet<StreamName>, Refusal> {
        let mut unfinished = BTreeSet::new();
        // The streams that have forks left, but only ones that must stay.
        let mut staying = BTreeSet::new();
        for sources in generations.into_iter().rev() {
            let drop_ref = |check| drop_ref_unless_alive(self.calls, self.requester, check);
            let checks = Vec::from_iter(sources.iter().flat_map(|source| &source.checks));
            let mut alive = try_join_all(checks.into_iter().map(drop_ref)).await?.into_iter();
            for DeletedSource { stream, checks, has_more } in sources {
                let key = (stream.root.clone(), stream.id);
                let mut is_settled = true;
                for (check, _) in checks.iter().zip(&mut alive).filter(|&(_, is_alive)| is_alive) {
                    is_settled &= !(self.may_delete)(&check.fork) || staying.contains(&check.id);
                    if is_settled {
                        cursors.insert(key.clone(), check.id);
                    }
                }
                if is_settled && !has_more && cursors.contains_key(&key) {
                    staying.insert(stream.id);
                } else if !checks.is_empty() {
                    unfinished.insert(stream.root);
                }
            }
        }
        Ok(unfinished)
    }

    /// Deletes a stream, and returns its source and up to `limit` of the forks after `after`. One that is not
    /// under its name may have a stand-in, and is then given that one's name.
    async fn delete(
        &self,
        stream: &mut Descendant,
        is_root: bool,
        after: Option<StreamId>,
        limit: usize,
    ) -> Result<Relatives, Refusal> {
        let id = stream.id;
        let step = ForkStep::Erase { id, after, limit };
        if let Some(deleted) = self.relatives(&stream.name, step.clone()).await? {
            return Ok(deleted);
        }
        let stand_in = self.stand_in_for(&stream.name);
        let name = std::mem::replace(&mut stream.name, stand_in);
        // A stand-in that is a root stands for every lost stream of its name.
        if is_root && let Some(found) = self.relatives(&stream.name, step).await? {
            return Ok(found);
        }
        let fork_refs = find_orphans(self.calls, self.requester, (&name, id), after, limit).await?;
        let has_more = !fork_refs.is_empty();
        Ok(Relatives { id, is_soft_deleted: true, lineage: None, fork_refs, has_more })
    }

    /// Takes a step that is answered with a stream's relatives. Returns `None` if the stream is gone.
    async fn relatives(
        &self,
        name: &StreamName,
        step: ForkStep,
    ) -> Result<Option<Relatives>, Refusal> {
        match self.take_step(name, step).await? {
            Some(ForkReply::Relatives(relatives)) => Ok(Some(relatives)),
            Some(_) => Err(Refusal::Unavailable),
            None => Ok(None),
        }
    }

    async fn take_step(
        &self,
        name: &StreamName,
        step: ForkStep,
    ) -> Result<Option<ForkReply>, Refusal> {
        let context = &self.calls.context;
        loop {
            match fork_step(self.calls, self.requester, name, step.clone()).await {
                Err(Refusal::NotFound) => return Ok(None),
                // An owner erases nothing while fork references are being repaired.
                Err(Refusal::Unavailable) if !self.calls.is_shut_down() => {
                    context.host.sleep(ERASURE_RETRY_PAUSE).await;
                    context.map_watcher.wait_for(|map| map.ref_repair().is_none()).await;
                }
                found => return found.map(Some),
            }
        }
    }
}
