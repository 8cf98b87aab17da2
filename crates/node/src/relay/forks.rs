//! Creating a fork: probe its name, anchor its source, and only then have it born.

use std::sync::Arc;

use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_core::stream::fork::{Fork, ForkRefCheck, ForkReply, ForkStep, Lineage};
use freshet_core::stream::{Answer, Create, Info, Op, Outcome, Read, Refusal, Start};
use freshet_core::{LogicalTime, Seq, StreamName};

use super::Relay;
use super::calls::PATIENCE;
use crate::peer::wire::CallKind;

/// An attempt is lost if the name is taken or deleted between its probe and its birth.
const ATTEMPTS: usize = 3;

/// Has an anchor reviewed unless its fork is known to be born, even if the client hangs up.
struct Doubt<'a>(&'a Relay, Option<ForkRefCheck>);

impl Drop for Doubt<'_> {
    fn drop(&mut self) {
        self.1.take().into_iter().for_each(|ref_check| self.0.context.ref_checks.ask(ref_check));
    }
}

impl Relay {
    pub async fn fork(self: &Arc<Self>, tenant: Tenant, name: &StreamName, fork: &Fork) -> Outcome {
        let _memory = self.memory().charge(tenant, fork.bodies.packed().len());
        let attempts = async {
            for _ in 0..ATTEMPTS {
                if let Some(answer) = self.attempt(tenant, name, fork).await? {
                    return Ok(answer);
                }
            }
            Err(Refusal::Unavailable)
        };
        self.context.host.timeout(PATIENCE, attempts).await.unwrap_or(Err(Refusal::Unknown))
    }

    /// Takes a step whose answer is a word.
    pub(super) async fn step(
        self: &Arc<Self>,
        tenant: Tenant,
        name: &StreamName,
        step: ForkStep,
    ) -> Result<ForkReply, Refusal> {
        match self.submit(tenant, name.clone(), step.into()).await? {
            Answer::Fork(word) => Ok(*word),
            _ => Err(Refusal::Unavailable),
        }
    }

    pub(super) async fn inspect(
        self: &Arc<Self>,
        tenant: Tenant,
        name: &StreamName,
    ) -> Result<Info, Refusal> {
        match self.submit(tenant, name.clone(), CallKind::Do(Op::Inspect)).await? {
            Answer::Found(info) => Ok(info),
            _ => Err(Refusal::Unavailable),
        }
    }

    /// `None` if nothing has been created, and another attempt may do better.
    async fn attempt(
        self: &Arc<Self>,
        tenant: Tenant,
        name: &StreamName,
        fork: &Fork,
    ) -> Result<Option<Answer>, Refusal> {
        let (probed, source) = futures::join!(
            self.step(tenant, name, ForkStep::Probe),
            self.inspect(tenant, &fork.source)
        );
        match probed? {
            ForkReply::Vacant(since) => {
                self.anchor_and_bear(tenant, name, fork, source?, since).await
            }
            ForkReply::Taken(info, lineage) if fork.describes(&info, &lineage) => {
                Ok(Some(Answer::Found(info)))
            }
            _ => Err(Refusal::Exists),
        }
    }

    async fn anchor_and_bear(
        self: &Arc<Self>,
        tenant: Tenant,
        name: &StreamName,
        fork: &Fork,
        source: Info,
        since: LogicalTime,
    ) -> Result<Option<Answer>, Refusal> {
        let mut settings = source.settings.clone();
        if fork.content_type.as_ref().is_some_and(|own| *own != settings.content_type) {
            return Err(Refusal::WrongContentType { expected: settings.content_type });
        }
        settings.expiry = fork.expiry.unwrap_or(settings.expiry);
        settings.retention = fork.retention.or(settings.retention);
        let (point, part) = self.locate(tenant, fork, &source).await?;

        let id = self.mint_id();
        let ref_check = ForkRefCheck { source: fork.source.clone(), fork: name.clone(), id, since };
        let mut doubt = Doubt(self, Some(ref_check));
        let fork_ref = ForkStep::AddRef { source: source.id, id, fork: name.clone(), since, point };
        let (fork_ref, depth, at) = match self.step(tenant, &fork.source, fork_ref).await {
            Ok(ForkReply::RefAdded { fork_ref, depth, at }) => (fork_ref, depth, at),
            // Whether or not there is an anchor, there is no fork.
            Ok(_) | Err(Refusal::Unknown) => return Err(Refusal::Unavailable),
            Err(refusal) => {
                doubt.1 = None;
                return Err(refusal);
            }
        };

        let (offset, sub_offset) = (fork.offset.unwrap_or(fork_ref.records.end), fork.sub_offset);
        let (source, stream) = (fork.source.clone(), source.id);
        let lineage = Lineage { source, stream, fork_ref, depth, offset, sub_offset };
        let bodies = fork.bodies_after(part.as_ref());
        let create = Create { settings, bodies, closed: fork.closed };
        match self
            .submit(tenant, name.clone(), ForkStep::Create { id, lineage, create, at }.into())
            .await
        {
            Ok(created) => {
                doubt.1 = None;
                Ok(Some(created))
            }
            Err(Refusal::Exists | Refusal::Unavailable) => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }

    /// The fork point, and if the client means one within a record, the part of it that is inherited.
    async fn locate(
        self: &Arc<Self>,
        tenant: Tenant,
        fork: &Fork,
        source: &Info,
    ) -> Result<(Option<Seq>, Option<Bytes>), Refusal> {
        let offset = match fork.offset {
            _ if fork.sub_offset == 0 => return Ok((fork.offset, None)),
            None => return Err(Refusal::BeyondRecord),
            Some(offset) if source.settings.content_type.is_json() => {
                return Ok((Some(offset + fork.sub_offset), None));
            }
            Some(offset) => offset,
        };
        let read = Op::Read(Read { from: Start::At(offset), stream: Some(source.id) });
        let Answer::Read(chunk) =
            self.submit(tenant, fork.source.clone(), CallKind::Do(read)).await?
        else {
            return Err(Refusal::Unavailable);
        };
        let record = chunk.bodies().next().unwrap_or_default();
        match record.split_at_checked(usize::try_from(fork.sub_offset).unwrap_or(usize::MAX)) {
            None => Err(Refusal::BeyondRecord),
            Some((_, [])) => Ok((Some(offset + 1), None)),
            Some((part, _)) => Ok((Some(offset), Some(Bytes::copy_from_slice(part)))),
        }
    }
}
