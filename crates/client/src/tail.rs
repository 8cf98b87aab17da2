//! Tails many streams with a request per owner, and resumes each at its position after a failure.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use freshet_core::batch::{Delivery, Follow, MAX_ITEMS};
use freshet_core::stream::{Chunk, Refusal, Start};
use freshet_core::{StreamId, StreamName, Timestamp};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::sync::Barrier;
use tokio::time::timeout;

use crate::Error;
use crate::cluster::ClusterHandle;
use crate::frames::FrameReader;
use crate::node_client::NodeClient;
use crate::retry::CallBackoff;
use crate::timing::TAIL_START_PATIENCE;

const AS_OF_HEADER: &str = "freshet-as-of";

type TailEvent = (StreamName, Result<Chunk, Error>);

/// Starts one request for each owner's streams, and interleaves what they deliver. Deliveries wait
/// until each start that counts from the end is known as a number, since a new request would count again.
/// One that takes too long is counted as of the time before the first delivery.
pub fn start(
    cluster: &ClusterHandle,
    streams: impl IntoIterator<Item = (StreamName, Start)>,
) -> BoxStream<'static, TailEvent> {
    let cursor = |(name, from)| TailCursor {
        follow: Follow { name, from },
        since: if let Start::Time(since) = from { since } else { Timestamp(0) },
        id: None,
        heard: false,
        ended: false,
    };
    let as_of = Arc::<OnceLock<String>>::default();
    let mut tails = Vec::new();
    for group in cluster.router.view().group(streams.into_iter().map(cursor), |p| &p.follow.name) {
        for cursors in group.chunks(MAX_ITEMS) {
            tails.push(TailRequest::new(cluster.clone(), cursors.to_vec(), as_of.clone()));
        }
    }
    let next = |mut tail: TailRequest| async { Some((tail.next().await?, tail)) };
    let all_started = Arc::new(Barrier::new(tails.len()));
    let events = |tail: TailRequest| {
        let started = stream::once(tail.fix_starts(all_started.clone()));
        started.flat_map(move |tail| stream::unfold(tail, next)).boxed()
    };
    stream::select_all(tails.into_iter().map(events)).boxed()
}

/// How far one stream has been read.
#[derive(Clone)]
struct TailCursor {
    follow: Follow,
    /// The time at which the caller asked to begin, or 0. A request that resumes names only an offset.
    since: Timestamp,
    id: Option<StreamId>,
    /// Whether the current response has had a delivery for the stream.
    heard: bool,
    ended: bool,
}

impl TailCursor {
    fn has_open_start(&self) -> bool {
        !self.ended && matches!(self.follow.from, Start::Last(_))
    }

    /// Moves the cursor past what a node delivered. Returns that, unless it tells the caller
    /// nothing new.
    fn advance(&mut self, delivered: Result<Chunk, Error>) -> Option<Result<Chunk, Error>> {
        // After a reconnection, the name may belong to a later stream, or to a restored one with other records.
        let replaced = self.id.is_some_and(|id| match &delivered {
            Ok(chunk) => chunk.info.id != id,
            Err(error) => {
                matches!(error, Error::Refused(Refusal::BeyondTail { .. } | Refusal::OtherStream))
            }
        });
        let mut delivered = if replaced { Err(Refusal::NotFound.into()) } else { delivered };
        self.ended = delivered.as_ref().map_or(true, Chunk::is_final);
        let is_first = self.id.is_none();
        if let Ok(chunk) = &mut delivered {
            chunk.skip_before(self.since);
            self.id = Some(chunk.info.id);
            let end = Start::Offset(chunk.next_offset());
            let has_moved = std::mem::replace(&mut self.follow.from, end) != end;
            if !(is_first || has_moved || self.ended) {
                return None;
            }
        }
        Some(delivered)
    }
}

/// The tail of the streams that share one request, which is sent again after a failure.
struct TailRequest {
    cluster: ClusterHandle,
    cursors: Vec<TailCursor>,
    unended: usize,
    /// How many of the streams have a start that still counts from the end.
    open_starts: usize,
    /// The time as of which open starts are counted, once any request has made a delivery.
    as_of: Arc<OnceLock<String>>,
    /// Whether the current request has named `as_of`.
    has_named_as_of: bool,
    /// The time at which this request's latest response began.
    began: Option<String>,
    /// How many of the streams the current response has had no delivery for.
    unheard: usize,
    response: Option<FrameReader>,
    /// The node that was last asked.
    node: Option<Arc<NodeClient>>,
    /// The backoff, from a failure until there is progress: news of a stream, or an answer for each.
    backoff: Option<CallBackoff>,
    undelivered: VecDeque<TailEvent>,
}

impl TailRequest {
    fn new(cluster: ClusterHandle, cursors: Vec<TailCursor>, as_of: Arc<OnceLock<String>>) -> Self {
        let unended = cursors.len();
        let open_starts = cursors.iter().filter(|cursor| cursor.has_open_start()).count();
        Self {
            cluster,
            cursors,
            unended,
            open_starts,
            as_of,
            has_named_as_of: false,
            began: None,
            unheard: 0,
            response: None,
            node: None,
            backoff: None,
            undelivered: VecDeque::new(),
        }
    }

    /// Reads until no start is open, or records show that the node has stopped waiting for one. Then
    /// waits for the other requests to get as far.
    async fn fix_starts(mut self, all_started: Arc<Barrier>) -> Self {
        let has_records =
            |(_, chunk): &TailEvent| chunk.as_ref().is_ok_and(|it| !it.spans.is_empty());
        while self.unended > 0
            && self.open_starts > 0
            && !self.undelivered.back().is_some_and(has_records)
        {
            self.receive().await;
        }
        let _ = timeout(TAIL_START_PATIENCE, all_started.wait()).await;
        self
    }

    async fn next(&mut self) -> Option<TailEvent> {
        while self.unended > 0 && self.undelivered.is_empty() {
            self.receive().await;
        }
        if let Some(began) = &self.began {
            self.as_of.get_or_init(|| began.clone());
        }
        self.undelivered.pop_front()
    }

    async fn receive(&mut self) {
        match self.step().await {
            Ok(event) => self.undelivered.extend(event),
            Err(error) => self.recover(error).await,
        }
    }

    async fn step(&mut self) -> Result<Option<TailEvent>, Error> {
        let response = match &mut self.response {
            Some(response) => response,
            None => {
                self.cursors.retain(|cursor| !cursor.ended);
                self.cursors.iter_mut().for_each(|cursor| cursor.heard = false);
                self.unheard = self.cursors.len();
                let view = self.cluster.router.view();
                let node = view.pick(&self.cursors[0].follow.name, self.node.as_ref());
                self.node = Some(node.clone());
                let follows = Vec::from_iter(self.cursors.iter().map(|cursor| &cursor.follow));
                let as_of = self.as_of.get().map(|time| (AS_OF_HEADER, time.as_str()));
                self.has_named_as_of = as_of.is_some();
                let response = FrameReader::open(node, "/v1/tail", as_of, &follows).await?;
                let began = response.headers.get(AS_OF_HEADER).and_then(|it| it.to_str().ok());
                self.began = began.map(str::to_owned);
                self.response.insert(response)
            }
        };
        let Delivery { index, chunk } = response.next().await?;
        let cursor = self.cursors.get_mut(index).ok_or_else(|| {
            response.node.mark_unreachable("a stream that was not asked for").error
        })?;
        // The node goes on with a later stream of the name, at which the cursor has ended.
        if cursor.ended {
            return Ok(None);
        }
        let delivered = match chunk.map_err(Error::from) {
            Err(error) if error.is_transient() => return Err(error),
            delivered => delivered,
        };
        // The node may have counted this start after another request's first delivery.
        if cursor.has_open_start() && self.as_of.get().is_some() && !self.has_named_as_of {
            self.response = None;
            return Ok(None);
        }
        self.unheard -= usize::from(!std::mem::replace(&mut cursor.heard, true));
        self.open_starts -= usize::from(cursor.has_open_start());
        let event = cursor.advance(delivered);
        if let Some(backoff) = self.backoff.take_if(|_| event.is_some() || self.unheard == 0) {
            backoff.succeed();
        }
        self.unended -= usize::from(cursor.ended);
        Ok(event.map(|event| (cursor.follow.name.clone(), event)))
    }

    async fn recover(&mut self, error: Error) {
        self.response = None;
        let backoff = self.backoff.get_or_insert_with(|| self.cluster.backoff());
        if !(error.is_transient() && backoff.pause(&error).await) {
            let unended = self.cursors.drain(..).filter(|cursor| !cursor.ended);
            self.undelivered.extend(unended.map(|cursor| (cursor.follow.name, Err(error.clone()))));
            self.unended = 0;
        }
    }
}
