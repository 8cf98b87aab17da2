//! Creating a fork, in three steps: check that its name is free, add a fork reference to its source,
//! and only then create it.
//!
//! If the steps are cut short, the source is left with a reference to no fork, which a
//! [check](super::ref_checks) removes. A fork is never left without its reference.

use std::sync::Arc;

use freshet_admission::Patience;
use freshet_core::stream::fork::{Fork, ForkRefCheck, ForkReply, ForkStep, Lineage};
use freshet_core::stream::skips::has_skip_between;
use freshet_core::stream::{
    Answer, Create, Expiry, Info, Op, Outcome, Read, Refusal, Settings, Start, Terms, add_salts,
};
use freshet_core::{Bodies, LogicalTime, Record, Seq, StreamName, StreamTag};
use freshet_membership::context::NodeContext;
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;

use super::requests::fork_step;
use super::restore::{add_unnamed_ancestors, restore_refs_of};
use crate::calls::CallTable;

/// An attempt fails if the fork's name is created or deleted between the first step and the last.
const ATTEMPTS: usize = 3;

pub struct ForkCreator {
    calls: Arc<CallTable>,
}

/// Queues a check of a new fork reference when it is dropped, even if that is because the client has
/// hung up. It is disarmed once the reference is known to have its fork, or not to exist.
struct ForkRefGuard<'a> {
    context: &'a NodeContext,
    check: Option<ForkRefCheck>,
}

impl ForkRefGuard<'_> {
    fn disarm(mut self) {
        self.check = None;
    }
}

impl Drop for ForkRefGuard<'_> {
    fn drop(&mut self) {
        if let Some(check) = self.check.take() {
            self.context.ref_checks.push(check);
        }
    }
}

impl ForkCreator {
    pub fn new(calls: Arc<CallTable>) -> Self {
        Self { calls }
    }

    /// Sets `source_tag` once it has found the source.
    pub async fn create(
        &self,
        requester: Requester,
        name: &StreamName,
        fork: &Fork,
        source_tag: &mut StreamTag,
    ) -> Outcome {
        let _memory = self.calls.memory().charge(requester.tenant, fork.bodies.packed().len());
        let host = &self.calls.context.host;
        let now = host.now();
        let requester = requester.for_steps(now);
        let attempts = async {
            for _ in 0..ATTEMPTS {
                if let Some(answer) = self.attempt(requester, name, fork, source_tag).await? {
                    return Ok(answer);
                }
            }
            Err(Refusal::Unavailable)
        };
        host.timeout(requester.deadline(now) - now, attempts).await.unwrap_or(Err(Refusal::Unknown))
    }

    /// Gives `None` if nothing has been created, and another attempt may succeed.
    ///
    /// Under overload, a client that gives up is refused only in the first two steps. A refusal in
    /// the third would leave a fork reference to be cleaned up, which is more work than finishing.
    async fn attempt(
        &self,
        requester: Requester,
        name: &StreamName,
        fork: &Fork,
        source_tag: &mut StreamTag,
    ) -> Result<Option<Answer>, Refusal> {
        // Only these calls need the client's terms. Any later deletion of the fork's name fails the
        // attempt, and the later steps name the source by its ID.
        let source_terms = Terms::requiring(fork.required_offset());
        let own_terms = Terms { last_deletion: fork.last_deletion, ..source_terms.clone() };
        let inspect = CallKind::Do(Op::Inspect);
        let probe = ForkStep::Probe.into();
        let (probed, source) = futures::join!(
            self.calls.submit_conditional(requester, name.clone(), probe, own_terms),
            self.calls.submit_conditional(requester, fork.source.clone(), inspect, source_terms)
        );
        let Answer::Fork(probed) = probed? else { return Err(Refusal::Unavailable) };
        match *probed {
            ForkReply::Vacant(since) => {
                let Answer::Found(source) = source? else { return Err(Refusal::Unavailable) };
                let (tag, salts) = (source.tag(), source.salts.clone());
                let created = self.add_ref_and_create(requester, name, fork, source, since).await;
                created.inspect_err(|refusal| {
                    *source_tag = add_salts(&mut Err(refusal.clone()), tag, &salts)
                })
            }
            ForkReply::Taken(info, lineage) if fork.describes(&info, &lineage) => {
                Ok(Some(Answer::Found(info)))
            }
            _ => Err(Refusal::Exists),
        }
    }

    /// The second and third steps of an attempt, which found the fork's name free at time `since`.
    async fn add_ref_and_create(
        &self,
        requester: Requester,
        name: &StreamName,
        fork: &Fork,
        source: Info,
        since: LogicalTime,
    ) -> Result<Option<Answer>, Refusal> {
        let mut settings = source.settings.clone();
        if fork.content_type.as_ref().is_some_and(|own| *own != settings.content_type) {
            return Err(Refusal::WrongContentType { expected: settings.content_type });
        }
        if fork.source_settings.as_ref().is_some_and(|checked| *checked != settings) {
            return Err(Refusal::Unavailable);
        }
        let mut annotations = source.activity.clone().unwrap_or_default().annotations;
        // Metadata that is too large must be refused before the source has a reference.
        annotations.for_fork(source.next, fork.meta.as_ref())?;
        let (point, partial_record) = self.find_fork_point(requester, fork, &source).await?;
        if let Some(point) = point {
            self.check_outside_skip(requester, &fork.source, &source, point).await?;
        }

        let id = self.calls.next_id();
        let check = ForkRefCheck { source: fork.source.clone(), fork: name.clone(), id, since };
        let guard = ForkRefGuard { context: &self.calls.context, check: Some(check) };
        let seen = self.calls.context.map().position;
        let add_ref = ForkStep::AddRef { source: source.id, id, fork: name.clone(), since, point };
        let added = fork_step(&self.calls, requester, &fork.source, add_ref).await;
        let inspected = annotations.clone();
        let (fork_ref, depth, distant, originals, at) = match added {
            Ok(ForkReply::RefAdded {
                fork_ref,
                depth,
                distant,
                originals,
                at,
                annotations: latest,
            }) => {
                // The source may have been written since its inspection.
                annotations.absorb(latest);
                (fork_ref, depth, distant, originals, at)
            }
            // The reference may exist, but the fork does not, so the client can safely retry.
            Ok(_) | Err(Refusal::Unknown) => return Err(Refusal::Unavailable),
            Err(refusal) => {
                guard.disarm();
                return Err(refusal);
            }
        };

        let has_newer_parts = fork_ref.records.end > source.next || annotations != inspected;
        if has_newer_parts && (fork.expiry.is_none() || fork.retention.is_none()) {
            let Some(latest) = self.latest_settings(requester, fork, &source).await? else {
                return Ok(None);
            };
            settings = latest;
        }
        settings.expiry = fork.expiry.unwrap_or(settings.expiry);
        settings.retention = fork.retention.or(settings.retention);

        // The new fork must not depend on a reference that a repair has yet to come to.
        if depth > 1 && self.calls.context.map().ref_repair().is_some() {
            let restored = restore_refs_of(&self.calls, requester, &fork.source, source.id).await;
            restored
                .map_err(|it| if it == Refusal::Unknown { Refusal::Unavailable } else { it })?;
        }

        let annotate = annotations.for_fork(fork_ref.records.end, fork.meta.as_ref())?.into_term();
        let mut lineage = Lineage {
            source: fork.source.clone(),
            stream: source.id,
            offset: fork.offset.unwrap_or(fork_ref.records.end),
            sub_offset: fork.sub_offset,
            fork_ref,
            depth,
            distant,
        };
        add_unnamed_ancestors(&self.calls, requester, &mut lineage).await?;
        let bodies = fork.bodies_after(partial_record.as_ref());
        let create = Create { settings, bodies, closed: fork.closed };
        let step = ForkStep::Create { id, lineage, originals, create, at, seen };
        let patient = Requester { patience: Patience::Waits, ..requester };
        let terms = Terms { annotate, ..Terms::default() };
        match self.calls.submit_conditional(patient, name.clone(), step.into(), terms).await {
            Ok(created) => {
                guard.disarm();
                Ok(Some(created))
            }
            Err(Refusal::Exists | Refusal::Unavailable) => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }

    /// The source's settings now. With those that were `inspected`, the fork could get records with a TTL or a retention
    /// that had been removed before they were written.
    ///
    /// Gives `None` if the source has gone, or has got a limit for which the client's rights have not been checked.
    async fn latest_settings(
        &self,
        requester: Requester,
        fork: &Fork,
        inspected: &Info,
    ) -> Result<Option<Settings>, Refusal> {
        let inspect = CallKind::Do(Op::Inspect);
        let latest = match self.calls.submit(requester, fork.source.clone(), inspect).await {
            Ok(Answer::Found(info)) if info.id == inspected.id => info.settings,
            Ok(_) | Err(Refusal::NotFound | Refusal::Gone) => return Ok(None),
            Err(refusal) => return Err(refusal),
        };
        let is_checked = fork.source_settings.as_ref().is_none_or(|checked| {
            (latest.expiry == Expiry::Never || checked.expiry != Expiry::Never)
                && (latest.retention.is_none() || checked.retention.is_some())
        });
        Ok(is_checked.then_some(latest))
    }

    /// Refuses a fork `point` among the numbers that a loss has skipped. The fork would inherit a part of a skip, and
    /// its records can be [counted](freshet_core::stream::skips) only if every skip is whole.
    async fn check_outside_skip(
        &self,
        requester: Requester,
        name: &StreamName,
        source: &Info,
        point: Seq,
    ) -> Result<(), Refusal> {
        if point <= source.first || !has_skip_between(point, source.next) {
            return Ok(());
        }
        let from = Start::PeekAt(Seq(point.0 - 1));
        let read = Op::Read(Read { from, stream: Some(source.id), paging: None });
        match self.calls.submit(requester, name.clone(), CallKind::Do(read)).await {
            Err(lost @ Refusal::Lost { next, .. }) if has_skip_between(point, next) => Err(lost),
            Ok(_) | Err(Refusal::Lost { .. } | Refusal::Trimmed { .. }) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// The fork point, where `None` means the source's end. If the client has asked for a point
    /// within a record, also returns the part of that record which the fork inherits.
    async fn find_fork_point(
        &self,
        requester: Requester,
        fork: &Fork,
        source: &Info,
    ) -> Result<(Option<Seq>, Option<Bodies>), Refusal> {
        let offset = match fork.offset {
            _ if fork.sub_offset == 0 => return Ok((fork.offset, None)),
            None => return Err(Refusal::BeyondRecord),
            Some(offset) if source.settings.content_type.is_json() => {
                return Ok((Some(offset + fork.sub_offset), None));
            }
            Some(offset) => offset,
        };
        let read =
            Op::Read(Read { from: Start::At(offset), stream: Some(source.id), paging: None });
        let answer = self.calls.submit(requester, fork.source.clone(), CallKind::Do(read)).await?;
        let Answer::Read(chunk) = answer else { return Err(Refusal::Unavailable) };
        let Record { headers, body } = chunk.records().next().unwrap_or_default();
        match body.split_at_checked(usize::try_from(fork.sub_offset).unwrap_or(usize::MAX)) {
            None => Err(Refusal::BeyondRecord),
            Some((_, [])) => Ok((Some(offset + 1), None)),
            Some((part, _)) => {
                let part = Bodies::from_records([Record { headers, body: part }].into_iter());
                Ok((Some(offset), Some(part.expect("the whole record was not too large"))))
            }
        }
    }
}
