//! The stream that holds a subscription's state: each record is the whole state, and the last counts.

use freshet_core::listing::ListedStream;
use freshet_core::stream::{
    Answer, Append, ContentType, Create, Info, Op, Paging, Read, Refusal, Start, Terms,
};
use freshet_core::{Bodies, Offset, Salts, Seq, Span, StreamId, StreamName, Timestamp};
use freshet_node::{RESTORED_HEADER, Streams};
use futures::future::try_join_all;

use super::state::{SubscriptionState, TailObservation};
use freshet_request::auth::SUBSCRIPTION_PREFIX;

/// The most subscriptions in a cluster. One node may come to run all of their dispatchers.
pub const MAX_SUBSCRIPTIONS: usize = 256;
/// How often a request tries to save before it is answered with 503.
pub const MAX_SAVE_ATTEMPTS: usize = 16;
/// The memory that is reserved before a state is loaded, while its size is unknown.
pub const WORKING_BYTES: usize = 512 << 10;
/// The type of a subscription's stream is its incarnation, in hexadecimal, between these two.
const TYPE_PREFIX: &str = "application/vnd.freshet.subscription.";
const TYPE_SUFFIX: &str = "+json";
/// An empty stream that exists once any subscription has. Without it, a failover lists nothing.
const IN_USE_MARKER: &str = "_freshet/subscriptions";
/// The save whose record's number is a multiple of this also trims the older records, up to any with links that have been set aside.
const TRIM_EVERY: u64 = 16;

#[derive(Clone, Copy)]
pub struct StateStream<'a> {
    pub streams: Streams<'a>,
    pub name: &'a StreamName,
}

/// A state that has been loaded, and may be changed and saved.
pub struct LoadedState {
    pub state: SubscriptionState,
    /// The number of the record that replaces this state.
    pub next: Seq,
    /// The ID of the stream that it was read from.
    pub stream: StreamId,
    /// When the record that it was read from was stored.
    pub saved_at: Timestamp,
    /// Whether a restore by prefix has written that record.
    pub is_marked_as_restored: bool,
    record: Vec<u8>,
    content_type: ContentType,
}

/// One record of a subscription's stream.
#[derive(Default)]
struct StoredState {
    record: Vec<u8>,
    saved_at: Timestamp,
    is_marked_as_restored: bool,
}

impl StoredState {
    fn last_in(span: &Span) -> Option<Self> {
        let last = span.bodies.records().last()?;
        let is_marked_as_restored = last.headers.get(RESTORED_HEADER).is_some();
        Some(Self { record: last.body.to_vec(), saved_at: span.timestamp, is_marked_as_restored })
    }
}

impl LoadedState {
    /// About the memory of the state as it was last stored, both encoded and decoded, and of a webhook.
    pub fn bytes(&self) -> usize {
        3 * self.record.len()
    }

    /// The append of `record` that succeeds only if this state is still the last.
    fn next_append(&self, record: &[u8]) -> Append {
        Append {
            content_type: self.content_type.clone(),
            bodies: bodies(record),
            if_next: Some(self.next),
            ..Append::default()
        }
    }
}

impl StateStream<'_> {
    /// Returns false if the subscription exists.
    pub async fn create(self, state: &SubscriptionState) -> Result<bool, Refusal> {
        mark_in_use(self.streams).await?;
        let bodies = bodies(&encode(state));
        let create = Create { settings: content_type(state).into(), bodies, closed: false };
        match self.streams.call(self.name.clone(), Op::Create(create)).await {
            Ok(_) => Ok(true),
            Err(Refusal::Exists) => Ok(false),
            Err(refusal) => Err(refusal),
        }
    }

    pub async fn load(self) -> Result<Option<LoadedState>, Refusal> {
        let (last, info) = match self.last_record().await {
            Ok((_, info)) if info.closed => return Ok(None),
            Ok(found) => found,
            Err(Refusal::NotFound | Refusal::Gone) => return Ok(None),
            // Later saves have overtaken the read.
            Err(Refusal::Trimmed { .. }) => return Err(Refusal::Unavailable),
            Err(refusal) => return Err(refusal),
        };
        let StoredState { record, saved_at, is_marked_as_restored } = last;
        let state = serde_json::from_slice(&record).map_err(|error| {
            Refusal::Damaged(format!("delete {}, which is no subscription: {error}", self.name))
        })?;
        let content_type = info.settings.content_type;
        Ok(Some(LoadedState {
            state,
            next: info.next,
            stream: info.id,
            saved_at,
            is_marked_as_restored,
            record,
            content_type,
        }))
    }

    /// The state in an earlier record, or `None` if that cannot be read any more.
    pub async fn earlier_state(self, record: Seq) -> Result<Option<SubscriptionState>, Refusal> {
        let paging = Paging { before: Some((record + 1).into()), ..Paging::default() };
        match self.streams.call(self.name.clone(), Op::page(Start::At(record), paging)).await {
            Ok(Answer::Page(page)) => {
                let stored = page.chunk.spans.iter().find_map(StoredState::last_in);
                Ok(stored.and_then(|it| serde_json::from_slice(&it.record).ok()))
            }
            Ok(_) => Err(Refusal::Unavailable),
            Err(Refusal::Trimmed { .. } | Refusal::Lost { .. } | Refusal::Damaged(_)) => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }

    /// Waits until the record `next` has been saved.
    pub async fn wait_for_save(self, next: Seq) -> Result<(), Refusal> {
        let mut saves = self.streams.tail(self.name.clone(), Start::At(next));
        while saves.next().await?.spans.is_empty() {}
        Ok(())
    }

    /// The last record that is not lost, and the state of the stream when that was read.
    async fn last_record(self) -> Result<(StoredState, Info), Refusal> {
        let mut from = Start::Last(1);
        let mut stream = None;
        let mut last = StoredState::default();
        loop {
            let read = Op::Read(Read { from, stream, paging: None });
            from = match self.streams.call(self.name.clone(), read).await {
                Ok(Answer::Read(chunk)) => {
                    stream = Some(chunk.info.id);
                    last = chunk.spans.iter().rev().find_map(StoredState::last_in).unwrap_or(last);
                    if chunk.is_up_to_date() {
                        return Ok((last, chunk.info));
                    }
                    Start::At(chunk.end())
                }
                Ok(_) => return Err(Refusal::Unavailable),
                Err(Refusal::Lost { .. }) if from == Start::Last(1) => Start::Oldest,
                Err(Refusal::Lost { next, .. }) => Start::At(next),
                Err(refusal) => return Err(refusal),
            };
        }
    }

    /// Stores the state if it has changed. Returns false if another change has come first.
    pub async fn save(self, loaded: &mut LoadedState) -> Result<bool, Refusal> {
        let record = encode(&loaded.state);
        if record == loaded.record {
            return Ok(true);
        }
        let number = loaded.next;
        let Some(same_stream) = self.compare_and_append(loaded.next_append(&record)).await? else {
            return Ok(false);
        };
        loaded.next = number + 1;
        loaded.record = record;
        loaded.is_marked_as_restored = false;
        if number.0.is_multiple_of(TRIM_EVERY) {
            // If this fails, a later trim makes up for it.
            let before = loaded.state.set_aside.front().map_or(number, |it| it.record);
            let trim = Op::Trim { before };
            let _ = self.streams.call_conditional(self.name.clone(), trim, same_stream).await;
        }
        Ok(true)
    }

    /// Deletes the subscription. Returns false if another change has come first.
    ///
    /// A deletion cannot depend on the stream's last record. So the stream is closed first, and counts as deleted from then on.
    pub async fn withdraw(self, loaded: &LoadedState) -> Result<bool, Refusal> {
        let close = Append { close: true, ..loaded.next_append(&loaded.record) };
        let Some(same_stream) = self.compare_and_append(close).await? else { return Ok(false) };
        match self.streams.call_conditional(self.name.clone(), Op::Delete, same_stream).await {
            Ok(_) | Err(Refusal::NotFound | Refusal::OtherStream) => Ok(true),
            Err(refusal) => Err(refusal),
        }
    }

    /// Returns the terms that keep a further change out of any later subscription with this ID, or `None` if another
    /// change has come first.
    async fn compare_and_append(self, append: Append) -> Result<Option<Terms>, Refusal> {
        match self.streams.call(self.name.clone(), Op::Append(append)).await {
            Ok(Answer::Appended(ack)) => {
                let offsets = ack.offsets().ok_or(Refusal::Unknown)?;
                Ok(Some(Terms::requiring(Some(offsets.end))))
            }
            Ok(_) => Err(Refusal::Unknown),
            Err(
                Refusal::NotNext { .. }
                | Refusal::NotFound
                | Refusal::WrongContentType { .. }
                | Refusal::Closed { .. },
            ) => Ok(None),
            Err(refusal) => Err(refusal),
        }
    }
}

/// The streams of all subscriptions.
pub async fn list_subscriptions(streams: Streams<'_>) -> Result<Vec<ListedStream>, Refusal> {
    let mut listed = Vec::new();
    match streams.call(in_use_marker(), Op::Inspect).await {
        Err(Refusal::NotFound) => return Ok(listed),
        outcome => drop(outcome?),
    }
    let mut after = None;
    loop {
        let page = streams.list(SUBSCRIPTION_PREFIX, after, MAX_SUBSCRIPTIONS).await?;
        listed.extend(page.streams);
        after = page.next_after;
        if after.is_none() {
            return Ok(listed);
        }
    }
}

/// The streams of the subscriptions whose shards are neither stopped nor quarantined.
pub async fn list_served_subscriptions(streams: Streams<'_>) -> Result<Vec<ListedStream>, Refusal> {
    let mut page = streams.list_served(SUBSCRIPTION_PREFIX, None).await?;
    let mut listed = page.streams;
    while page.next_after.is_some() {
        page = streams.list_served(SUBSCRIPTION_PREFIX, page.next_after).await?;
        listed.extend(page.streams);
    }
    Ok(listed)
}

pub async fn mark_in_use(streams: Streams<'_>) -> Result<(), Refusal> {
    streams.call(in_use_marker(), Op::Create(Create::default())).await.map(drop)
}

/// Creates [`IN_USE_MARKER`] again if it has been lost to damage while subscriptions exist.
pub async fn repair_in_use_marker(streams: Streams<'_>) -> Result<(), Refusal> {
    let mut after = None;
    loop {
        let page = streams.list(SUBSCRIPTION_PREFIX, after, 1).await?;
        if !page.streams.is_empty() {
            return mark_in_use(streams).await;
        }
        after = page.next_after;
        if after.is_none() {
            return Ok(());
        }
    }
}

/// Finds the tails of these streams. A new link to any of them starts at its tail.
pub async fn inspect_tails(
    streams: Streams<'_>,
    names: Vec<StreamName>,
) -> Result<Vec<TailObservation>, Refusal> {
    let inspect = |name: StreamName| async move {
        let (stream, undeleted, tail, salts) = match streams.call(name.clone(), Op::Inspect).await {
            Ok(Answer::Found(info)) => (Some(info.id), info.undeleted(), info.next, info.salts),
            Ok(_) => return Err(Refusal::Unavailable),
            Err(Refusal::NotFound | Refusal::Gone) => (None, None, Seq(0), Salts::default()),
            Err(refusal) => return Err(refusal),
        };
        let (first, first_recent) = (tail, Seq(0));
        Ok(TailObservation { name, stream, undeleted, first, first_recent, tail, salts })
    };
    try_join_all(names.into_iter().map(inspect)).await
}

/// Those of the offsets that their streams accept.
pub async fn accepted_offsets(
    streams: Streams<'_>,
    offsets: impl IntoIterator<Item = (StreamName, Offset)>,
) -> Result<Vec<(StreamName, Offset)>, Refusal> {
    let ask = |(name, offset): (StreamName, Offset)| async move {
        let terms = Terms::requiring(Some(offset));
        match streams.call_conditional(name.clone(), Op::Inspect, terms).await {
            Ok(_) => Ok(Some((name, offset))),
            Err(Refusal::OtherStream | Refusal::NotFound | Refusal::Gone) => Ok(None),
            Err(refusal) => Err(refusal),
        }
    };
    Ok(try_join_all(offsets.into_iter().map(ask)).await?.into_iter().flatten().collect())
}

/// Like [`inspect_tails`], but leaves out the streams that are damaged, so that those hold up no others.
pub async fn inspect_sound_tails(
    streams: Streams<'_>,
    names: Vec<StreamName>,
) -> Result<Vec<TailObservation>, Refusal> {
    let inspect = |name| async move {
        match inspect_tails(streams, vec![name]).await {
            Err(Refusal::Damaged(_)) => Ok(Vec::new()),
            outcome => outcome,
        }
    };
    Ok(try_join_all(names.into_iter().map(inspect)).await?.into_iter().flatten().collect())
}

/// Finds the records that a stream has got from `time` on. If the first of them is lost, it is all records.
pub async fn records_since(
    streams: Streams<'_>,
    name: StreamName,
    time: Timestamp,
) -> Result<TailObservation, Refusal> {
    let first = match streams.call(name.clone(), Op::read(Start::Time(time))).await {
        Ok(Answer::Read(chunk)) => chunk.start,
        Ok(_) => return Err(Refusal::Unavailable),
        Err(Refusal::NotFound | Refusal::Gone | Refusal::Lost { .. }) => Seq(0),
        Err(refusal) => return Err(refusal),
    };
    Ok(TailObservation { first, ..inspect_tails(streams, vec![name]).await?.remove(0) })
}

/// The type names the incarnation, so that a late save cannot land in a later subscription with the
/// same ID and as many records (the ABA problem).
fn content_type(state: &SubscriptionState) -> ContentType {
    let text = format!("{TYPE_PREFIX}{:016x}{TYPE_SUFFIX}", state.incarnation);
    ContentType::new(&text).expect("the media type is valid")
}

pub fn incarnation_of(stream: &ListedStream) -> Option<u64> {
    let digits =
        stream.content_type.as_str().strip_prefix(TYPE_PREFIX)?.strip_suffix(TYPE_SUFFIX)?;
    u64::from_str_radix(digits, 16).ok()
}

fn in_use_marker() -> StreamName {
    StreamName::new(IN_USE_MARKER).expect("it is a constant")
}

fn encode(state: &SubscriptionState) -> Vec<u8> {
    serde_json::to_vec(state).expect("it is plain data")
}

fn bodies(record: &[u8]) -> Bodies {
    Bodies::one(record).expect("the limits on links and texts keep a state under 1 MB")
}
