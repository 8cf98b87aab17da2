//! The feed of a worker's round of retries, which reads the [parked](freshet_core::feed::Parking) changes' records again.

use std::sync::Arc;

use freshet_core::feed::{FeedQuery, RetryPosition, StreamChange};
use freshet_core::stream::{Answer, Chunk, Op, Page, Paging, Read, Refusal, Start};
use freshet_core::{Era, Salts, Seq, StreamId};
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;

use super::client::FeedClient;

pub struct RetryFeed {
    client: Arc<FeedClient>,
    requester: Requester,
    query: FeedQuery,
    left: RetryPosition,
}

impl RetryFeed {
    /// `None` unless the `position` is that of a round.
    pub fn open(
        client: &Arc<FeedClient>,
        requester: Requester,
        query: &FeedQuery,
        position: &str,
    ) -> Option<Self> {
        let left = client.signer(&query.prefix).read_retry_position(position)?;
        Some(Self { client: client.clone(), requester, query: query.clone(), left })
    }

    pub fn is_done(&self) -> bool {
        self.left.0.is_empty()
    }

    /// The position after all changes so far.
    pub fn position(&self) -> String {
        self.client.signer(&self.query.prefix).write_retry_position(&self.left)
    }

    /// Makes at most one read, and gives a change unless that has found its records to be gone. A parked change that is
    /// larger than a page comes in parts.
    pub async fn step(&mut self) -> Result<Option<StreamChange>, Refusal> {
        let Some(parked) = self.left.0.first() else { return Ok(None) };
        let (name, end) = (parked.stream.clone(), parked.next);
        let id = StreamId::parse(&parked.id).unwrap_or_default();
        let mut change = StreamChange {
            name: name.clone(),
            id,
            next: end,
            closed: parked.closed,
            deleted: parked.deleted,
            is_json: false,
            spans: Vec::new(),
            era: Era::default(),
            salts: Salts::default(),
            meta: None,
            undeleted: None,
        };
        if parked.deleted {
            let is_undone = match self
                .client
                .calls
                .submit(self.requester, name, CallKind::Do(Op::Inspect))
                .await
            {
                Ok(answer) => matches!(answer, Answer::Found(info) if info.id == id),
                Err(Refusal::NotFound | Refusal::Gone) => false,
                Err(refusal) => return Err(refusal),
            };
            self.left.0.remove(0);
            return Ok((!is_undone).then_some(change));
        }
        let from = Start::PeekAt(if self.query.with_records { parked.first } else { end });
        let paging = Some(Paging { before: Some(end.into()), ..Paging::default() });
        let read = CallKind::Do(Op::Read(Read { from, stream: Some(id), paging }));
        let (reached, is_found) = match self.client.calls.submit(self.requester, name, read).await {
            Ok(Answer::Page(page)) => {
                let Page { chunk, more, .. } = *page;
                change.next = chunk.end();
                let Chunk { info, spans, .. } = chunk;
                change.closed &= !more;
                change.is_json = info.settings.content_type.is_json();
                (change.spans, change.salts) = (spans, info.salts);
                (if more { change.next } else { Seq(u64::MAX) }, true)
            }
            Ok(_) => unreachable!("a read with paging is answered with a page"),
            Err(Refusal::Trimmed { first: next } | Refusal::Lost { next, .. }) => (next, false),
            Err(Refusal::NotFound | Refusal::Gone | Refusal::BeyondTail { .. }) => {
                (Seq(u64::MAX), false)
            }
            Err(refusal) => return Err(refusal),
        };
        if reached <= end {
            self.left.0[0].first = reached;
        } else {
            self.left.0.remove(0);
        }
        Ok(is_found.then_some(change))
    }
}
