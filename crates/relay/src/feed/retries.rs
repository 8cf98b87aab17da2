//! The feed of a worker's round of retries, which reads the [parked](freshet_core::feed::Parking) changes' records again.

use std::sync::Arc;

use freshet_core::feed::{FeedQuery, RetryPosition, StreamChange};
use freshet_core::stream::{Answer, Chunk, Op, Page, Paging, Read, Refusal, Start};
use freshet_core::{Seq, StreamId};
use freshet_peer::admission::Requester;
use freshet_peer::wire::CallKind;

use super::client::FeedClient;

pub struct RetryFeed {
    client: Arc<FeedClient>,
    requester: Requester,
    query: FeedQuery,
    left: RetryPosition,
    /// The saved position of the worker's share.
    share: Option<String>,
}

impl RetryFeed {
    /// `None` unless the `position` is that of a round.
    pub fn open(
        client: &Arc<FeedClient>,
        requester: Requester,
        query: &FeedQuery,
        position: &str,
    ) -> Option<Self> {
        let (left, share) = client.signer(&query.prefix).read_retry_position(position)?;
        Some(Self {
            client: client.clone(),
            requester,
            query: query.clone(),
            left,
            share: share.map(str::to_owned),
        })
    }

    pub fn is_done(&self) -> bool {
        self.left.0.is_empty()
    }

    /// The position after all changes so far.
    pub fn position(&self) -> String {
        self.client
            .signer(&self.query.prefix)
            .write_retry_position(&self.left, self.share.as_deref())
    }

    /// Where the worker's other changes go on, once the round is done.
    pub fn position_after_round(&self) -> Option<&str> {
        self.share.as_deref().filter(|_| self.is_done())
    }

    /// Makes an inspection and at most one read, and gives a change unless those have found its records to be gone. A parked
    /// change that is larger than a page comes in parts.
    pub async fn step(&mut self) -> Result<Option<StreamChange>, Refusal> {
        let Some(parked) = self.left.0.first_mut() else { return Ok(None) };
        let (name, id) = (parked.stream.clone(), StreamId::parse(&parked.id).unwrap_or_default());
        let inspection = CallKind::Do(Op::Inspect);
        let present = match self.client.calls.submit(self.requester, name.clone(), inspection).await
        {
            Ok(Answer::Found(info)) => Some(info),
            Ok(_) => unreachable!("an inspection is answered with the stream's state"),
            Err(Refusal::NotFound | Refusal::Gone) => None,
            Err(refusal) => return Err(refusal),
        };
        let mut change = StreamChange::naming(name.clone(), id, None);
        if parked.deleted {
            (change.deleted, change.next, change.closed) = (true, parked.next, parked.closed);
            self.left.0.remove(0);
            // If the name has a stream, the feed tells of that. The deletion would then have the last word, and be wrong.
            return Ok(present.is_none().then_some(change));
        }
        // The change may be the one that has told of an undo. A worker begins anew at that, so it needs the whole stream.
        if let Some(info) = present.filter(|it| it.id == id && it.undeleted().is_some())
            && (parked.first <= info.first || !self.query.with_records)
        {
            change.undeleted = info.undeleted();
            (parked.first, parked.next, parked.closed) = (info.first, info.next, info.closed);
        }
        let end = parked.next;
        (change.next, change.closed) = (end, parked.closed);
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
