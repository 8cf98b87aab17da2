//! Takes the records that have expired out of a feed's changes.
//!
//! The runs and the WAL keep records after their retention has ended or their stream has expired,
//! until a call or a compaction meets the stream. So, as in a listing, a stream that seems to have
//! something due is inspected. That logs what is due, and tells what is left once it is durable.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::feed::StreamChange;
use freshet_core::stream::{Answer, Op, Refusal, StreamHead};
use freshet_core::{Seq, StreamId, StreamName, Timestamp};
use freshet_peer::Caller;
use freshet_peer::admission::TrafficClass;
use freshet_peer::wire::{Call, CallKind, PeerResponse};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;

use crate::serve::server::StreamServer;
use crate::shards::{OwnedShard, OwnedShards};

/// The number of streams that are looked up or inspected at once.
const PARALLEL_CHECKS: usize = 256;

pub(super) struct ExpiryFilter<'a> {
    pub server: &'a Arc<StreamServer>,
    pub shards: &'a OwnedShards,
    pub tenant: Tenant,
}

impl ExpiryFilter<'_> {
    /// The most memory that the inspections for `changes` hold at once.
    pub fn bytes_for(changes: &[StreamChange]) -> usize {
        let with_records = changes.iter().filter(|change| !change.spans.is_empty());
        with_records.take(PARALLEL_CHECKS).count() * CallKind::Do(Op::Inspect).bytes()
    }

    /// Leaves in `changes` only the records that a read would give now. The caller must have reserved
    /// [its memory](Self::bytes_for).
    pub async fn apply(&self, changes: &mut [StreamChange]) -> Result<(), Refusal> {
        // Each stream's first record in these changes.
        let mut oldest = BTreeMap::new();
        for change in changes.iter().filter(|change| !change.spans.is_empty()) {
            oldest.entry((change.name.clone(), change.id)).or_insert(change.first());
        }
        let check = |((name, id), oldest)| async move {
            let first_kept = self.first_kept(&name, id, oldest).await?;
            Ok::<_, Refusal>(((name, id), first_kept))
        };
        let checks = stream::iter(oldest).map(check).buffer_unordered(PARALLEL_CHECKS);
        let first_kept: BTreeMap<_, _> = checks.try_collect().await?;
        for change in changes.iter_mut().filter(|change| !change.spans.is_empty()) {
            let first = first_kept[&(change.name.clone(), change.id)];
            let spans = std::mem::take(&mut change.spans).into_iter();
            change.spans = spans.filter_map(|span| span.starting_at(first)).collect();
        }
        Ok(())
    }

    /// The first record, from `oldest` on, that the stream with this ID still has.
    async fn first_kept(
        &self,
        name: &StreamName,
        id: StreamId,
        oldest: Seq,
    ) -> Result<Seq, Refusal> {
        let context = &self.server.context;
        let hash = context.hash(name);
        let now = context.host.wall();
        let is_in_doubt = |head: &StreamHead| {
            let is_due = head.next_deadline().is_some_and(|deadline| deadline <= now);
            is_due || head.id != id || head.is_deleted() || head.first > oldest
        };
        let in_memory = {
            let mut stripe = self.server.streams.lock(hash);
            let stream = stripe.find(name, context.hasher.key(name, hash));
            stream.map(|stream| stream.awaiting_load.is_some() || is_in_doubt(&stream.head))
        };
        // These runs are the later look, so they have all of a stream that was not in memory.
        let shard = self.shards.current().find(hash).filter(|shard| shard.is_open).cloned();
        let shard = shard.ok_or(Refusal::Unavailable)?;
        let must_inspect = match in_memory {
            Some(is_in_doubt) => is_in_doubt,
            None if !may_have_anything_due(&shard, name, now) => false,
            None => {
                let rows =
                    context.run_reader.head_rows(self.tenant, &shard.manifest, name, hash).await;
                // An inspection finds out what a failure means.
                rows.ok().is_none_or(|rows| is_in_doubt(&rows.without_fork_pages()))
            }
        };
        if must_inspect { self.inspect(&shard, name, id).await } else { Ok(oldest) }
    }

    /// The first record of the stream with this ID, or a number beyond all if that stream is gone.
    async fn inspect(
        &self,
        shard: &OwnedShard,
        name: &StreamName,
        id: StreamId,
    ) -> Result<Seq, Refusal> {
        let (sender, mut responses) = mpsc::unbounded_channel();
        let class = TrafficClass { tenant: self.tenant, ..TrafficClass::default() };
        let call = Call::internal(name.clone(), shard.epoch, CallKind::Do(Op::Inspect));
        // The poll holds this call's memory. If the call asked for its own, a large page would leave it none.
        let memory = self.server.waiting_memory.charge(self.tenant, 0);
        self.server.submit_with_memory(Call { class, ..call }, &Caller::Local(sender), memory);
        match responses.recv().await.map(PeerResponse::unpacked) {
            Some(PeerResponse::Answer(_, outcome, ..)) => match outcome {
                Ok(Answer::Found(info)) if info.id == id => Ok(info.first),
                Ok(_) | Err(Refusal::NotFound | Refusal::Gone) => Ok(Seq(u64::MAX)),
                Err(refusal) => Err(refusal),
            },
            _ => Err(Refusal::Unavailable),
        }
    }
}

/// Whether any table that may have a row of this name has a deadline that has passed. A later row can
/// only put off a deadline of an earlier one.
fn may_have_anything_due(shard: &OwnedShard, name: &StreamName, now: Timestamp) -> bool {
    let mut tables = shard.manifest.tables_of(name.as_str());
    tables.any(|table| table.expires.is_some_and(|expires| expires <= now))
}
