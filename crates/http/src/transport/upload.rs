//! Request bodies, read within bounds of size, time and the node's memory.

use std::mem::{replace, take};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshet_admission::{MemoryPermit, cost};
use freshet_core::stream::Refusal;
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable};
use http::StatusCode;
use http::header::{CONTENT_ENCODING, EXPECT};
use http::request::Parts;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::time::timeout;

use super::exchange::{NO_MEMORY, PREPAID_BYTES};
use super::{Exchange, Holding, priority};
use crate::problem::Problem;

const ARRIVE_WITHIN: Duration = Duration::from_secs(30);
/// How long a body may wait for memory if it shares its connection. The connection is not read
/// meanwhile, so its other uploads cannot finish, and they may be the ones that hold the memory.
const SHARED_PAUSE: Duration = Duration::from_millis(250);
const DISCARD_WITHIN: Duration = Duration::from_secs(5);
const DISCARD_BYTES: usize = 64 << 20;
/// A larger body waits once to be read. On a busy node, a wait for each piece would take minutes.
const READ_IN_ONE_TURN_FROM_BYTES: usize = 32 << 10;
const BLOCK_BYTES: usize = 256 << 10;

/// A request body that has not been read yet.
pub struct Upload {
    body: Incoming,
    /// The client is sending nothing: it waits to be told to continue, or has stalled.
    withheld: bool,
    /// No body is ever inflated, and to store one as it came would surprise its readers.
    compressed: bool,
}

/// A request body that has arrived in full.
pub struct Received {
    pub bytes: Bytes,
    /// None for a small one, which its exchange has paid for.
    pub memory: Option<MemoryPermit>,
}

impl Deref for Received {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Upload {
    pub(super) fn new(head: &Parts, body: Incoming) -> Self {
        let mut codings = head.headers.get_all(CONTENT_ENCODING).iter();
        let compressed = codings.any(|coding| !coding.as_bytes().eq_ignore_ascii_case(b"identity"));
        Self { body, withheld: head.headers.contains_key(EXPECT), compressed }
    }

    /// Receives the body, and then waits for the request's turn.
    pub async fn read(self, limit_bytes: usize, exchange: &Exchange) -> Result<Received, Problem> {
        let body = self.receive(limit_bytes, exchange).await?;
        exchange.acquire_cpu(cost::REQUEST + cost::of_storing(body.len())).await;
        Ok(body)
    }

    /// Waits for the turn of a request that has no use for a body.
    pub fn ignore(self, cost: u32, exchange: &Exchange) -> impl Future<Output = ()> {
        exchange.acquire_cpu(cost)
    }

    /// Receives the body of a request that waits for its turns by itself.
    pub async fn receive(
        mut self,
        limit_bytes: usize,
        exchange: &Exchange,
    ) -> Result<Received, Problem> {
        let problem = match timeout(ARRIVE_WITHIN, self.collect(limit_bytes, exchange)).await {
            Ok(Ok(body)) => return Ok(body),
            Ok(Err(problem)) => problem,
            Err(_) => {
                let advice = format!("send the whole body within {ARRIVE_WITHIN:?}");
                return Err(Problem::new(StatusCode::REQUEST_TIMEOUT, advice));
            }
        };
        Err(self.refuse(problem).await)
    }

    pub async fn refuse(self, problem: Problem) -> Problem {
        self.discard().await;
        problem
    }

    /// Lets the body run out. Closing on a client that is still sending resets the connection, and
    /// it would see that in place of its answer.
    pub(super) async fn discard(mut self) {
        let discard = async {
            let mut bytes = 0;
            while !self.withheld
                && bytes < DISCARD_BYTES
                && let Some(Ok(frame)) = self.body.frame().await
            {
                bytes += frame.data_ref().map_or(0, Bytes::len);
            }
        };
        let _ = timeout(DISCARD_WITHIN, discard).await;
    }

    async fn collect(
        &mut self,
        limit_bytes: usize,
        exchange: &Exchange,
    ) -> Result<Received, Problem> {
        let declared = self.body.size_hint().exact().map(|bytes| bytes as usize);
        check_size(declared.unwrap_or(0), limit_bytes)?;
        if self.compressed {
            let advice = "send the body as it is, with no Content-Encoding";
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, advice));
        }
        // Asking for a body that the client withholds tells it to go on, so that needs memory first.
        let first =
            if self.withheld { None } else { self.next_piece().now_or_never().transpose()? };
        let first = match first {
            Some((whole, true)) => {
                check_size(whole.len(), limit_bytes)?;
                return Received::new(whole, None, exchange).await;
            }
            piece => piece.unwrap_or_default().0,
        };
        let (evict, evicted) = AbortHandle::new_pair();
        let arrived = Arrived { full: Vec::new(), last: Vec::new(), memory: None, evict, exchange };
        // Boxed, so that the usual request carries no room for this.
        let rest = Box::pin(self.collect_rest(first, arrived, declared, limit_bytes));
        let outcome = Abortable::new(rest, evicted).await;
        // A client that has stalled is told at once, and not waited for again.
        self.withheld |= outcome.is_err();
        outcome.unwrap_or(Err(NO_MEMORY.into()))
    }

    /// Receives a body that has not come whole with its head. It begins with `piece`.
    async fn collect_rest(
        &mut self,
        mut piece: Bytes,
        mut arrived: Arrived<'_>,
        declared_bytes: Option<usize>,
        limit_bytes: usize,
    ) -> Result<Received, Problem> {
        let mut is_last = false;
        loop {
            check_size(arrived.len() + piece.len(), limit_bytes)?;
            arrived.push(&piece);
            if is_last {
                return Received::new(arrived.join().into(), arrived.memory, arrived.exchange)
                    .await;
            }
            let guess = if arrived.len() < BLOCK_BYTES { BLOCK_BYTES } else { limit_bytes };
            arrived.reserve(declared_bytes.unwrap_or(guess).min(limit_bytes)).await?;
            self.withheld = false;
            (piece, is_last) = self.next_piece().await?;
        }
    }

    /// The next bytes of the body, and whether they are the last.
    async fn next_piece(&mut self) -> Result<(Bytes, bool), Problem> {
        let Some(frame) = self.body.frame().await else { return Ok((Bytes::new(), true)) };
        let frame = frame.map_err(|_| Problem::bad("the body broke off; send it again"))?;
        Ok((frame.into_data().unwrap_or_default(), self.body.is_end_stream()))
    }
}

fn check_size(bytes: usize, limit_bytes: usize) -> Result<(), Problem> {
    if bytes > limit_bytes {
        return Err(Problem::too_large(format_args!(
            "send at most {limit_bytes} bytes in one request"
        )));
    }
    Ok(())
}

impl Received {
    /// Moves a body that has arrived from the pool for uploads to that for requests. A large one
    /// waits for room there, which the node's work will make.
    async fn new(
        bytes: Bytes,
        upload: Option<Arc<Holding>>,
        exchange: &Exchange,
    ) -> Result<Self, Problem> {
        if let Some(upload) = &upload {
            upload.end_transfer();
            exchange.count_as_request();
        }
        let pool = &exchange.admission().requests;
        let memory = match bytes.len() {
            ..=PREPAID_BYTES => None,
            // It is in memory already, and its connection is not read while the pool is short.
            length if upload.is_none() && exchange.is_multiplexed() => {
                Some(pool.memory().charge(exchange.requester().tenant, length))
            }
            length => Some(exchange.take(pool, length, priority::MORE_REQUESTS).await?),
        };
        Ok(Self { bytes, memory })
    }
}

/// The start of a body.
///
/// It is kept in blocks of one size. A single buffer that doubles leaves behind a trail of smaller
/// ones, which the allocator holds on to and no budget counts.
struct Arrived<'a> {
    full: Vec<Vec<u8>>,
    last: Vec<u8>,
    memory: Option<Arc<Holding>>,
    /// Refuses the request, if the pool takes that memory back.
    evict: AbortHandle,
    exchange: &'a Exchange,
}

impl Arrived<'_> {
    /// Takes the memory for the whole body. Uploads that each took only what had come could fill the
    /// pool between them, with none able to finish.
    async fn reserve(&mut self, body_bytes: usize) -> Result<(), Refusal> {
        let Self { exchange, evict, memory, .. } = self;
        let bytes = body_bytes + exchange.own_bytes();
        if bytes <= memory.as_ref().map_or(PREPAID_BYTES, |memory| memory.bytes()) {
            return Ok(());
        }
        let (pool, priority) = (&exchange.admission().uploads, priority::of_body(body_bytes));
        let patience = exchange.requester().patience;
        let limit = if exchange.is_alone() { patience.longest_wait() } else { SHARED_PAUSE };
        let permit = match pool.try_take(exchange.requester().tenant, bytes, priority) {
            Some(permit) => permit,
            None => {
                let _pause = exchange.line().pause_reading();
                exchange.take_within(limit, pool, bytes, priority).await?
            }
        };
        exchange.stop_counting_as_request();
        let holding = Holding::new(pool, permit, exchange.line().clone(), Some(evict.clone()));
        if body_bytes > READ_IN_ONE_TURN_FROM_BYTES {
            exchange.acquire_cpu(cost::of_reading(body_bytes)).await;
            exchange.line().prepaid_bytes.fetch_add(body_bytes, Relaxed);
        }
        memory.insert(holding).begin_transfer();
        Ok(())
    }

    fn len(&self) -> usize {
        self.full.len() * BLOCK_BYTES + self.last.len()
    }

    fn push(&mut self, mut data: &[u8]) {
        self.memory.iter().for_each(|memory| memory.note_progress(data.len()));
        while let Some(fitting) = data.split_off(..BLOCK_BYTES - self.last.len()) {
            self.last.reserve_exact(fitting.len());
            self.last.extend_from_slice(fitting);
            self.full.push(replace(&mut self.last, Vec::with_capacity(BLOCK_BYTES)));
        }
        self.last.extend_from_slice(data);
    }

    fn join(&mut self) -> Vec<u8> {
        if self.full.is_empty() {
            return take(&mut self.last);
        }
        self.full.push(take(&mut self.last));
        take(&mut self.full).concat()
    }
}
