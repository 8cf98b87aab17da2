//! Request bodies, read within bounds of size, time and the node's memory.

use std::mem::{replace, take};
use std::ops::Deref;
use std::time::Duration;

use bytes::Bytes;
use freshet_admission::Permit;
use freshet_core::stream::Refusal;
use http::StatusCode;
use http::header::{CONTENT_ENCODING, EXPECT};
use http::request::Parts;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::time::timeout;

use super::Exchange;
use super::exchange::{PREPAID_BYTES, priority_of_body};
use super::scheduler::cost;
use crate::problem::Problem;

const ARRIVE_WITHIN: Duration = Duration::from_secs(30);
const DISCARD_WITHIN: Duration = Duration::from_secs(5);
const DISCARD_BYTES: usize = 64 << 20;
const BLOCK_BYTES: usize = 256 << 10;

/// A request body that has not been read yet.
pub struct Upload {
    body: Incoming,
    /// The client sends nothing until the first read tells it to continue.
    withheld: bool,
    /// No body is ever inflated, and to store one as it came would surprise its readers.
    compressed: bool,
}

/// A request body that has arrived in full.
pub struct Received {
    pub bytes: Bytes,
    /// None for a small one, which its exchange has paid for.
    pub memory: Option<Permit>,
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
        exchange.take_turn(cost::REQUEST + cost::of_storing(body.len())).await;
        Ok(body)
    }

    /// Waits for the turn of a request that has no use for a body.
    pub fn ignore(self, cost: u32, exchange: &Exchange) -> impl Future<Output = ()> {
        exchange.take_turn(cost)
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
        let too_large =
            || Problem::too_large(format_args!("send at most {limit_bytes} bytes in one request"));
        if self.body.size_hint().lower() > limit_bytes as u64 {
            return Err(too_large());
        }
        if self.compressed {
            let advice = "send the body as it is, with no Content-Encoding";
            return Err(Problem::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, advice));
        }
        self.withheld = false;
        let mut arrived = Arrived { full: Vec::new(), last: Vec::new(), memory: None, exchange };
        while let Some(frame) = self.body.frame().await {
            let frame = frame.map_err(|_| Problem::bad("the body broke off; send it again"))?;
            let Ok(data) = frame.into_data() else { continue };
            if arrived.len() + data.len() > limit_bytes {
                return Err(too_large());
            }
            if arrived.len() == 0 && self.body.is_end_stream() {
                arrived.charge(data.len())?;
                return Ok(Received { bytes: data, memory: arrived.memory });
            }
            arrived.push(&data)?;
        }
        Ok(Received { bytes: arrived.join().into(), memory: arrived.memory })
    }
}

/// The start of a body. It is charged for what has come, since announcing a length costs nothing.
///
/// It is kept in blocks of one size. A single buffer that doubles leaves behind a trail of smaller
/// ones, which the allocator holds on to and no budget counts.
struct Arrived<'a> {
    full: Vec<Vec<u8>>,
    last: Vec<u8>,
    memory: Option<Permit>,
    exchange: &'a Exchange,
}

impl Arrived<'_> {
    fn len(&self) -> usize {
        self.full.len() * BLOCK_BYTES + self.last.len()
    }

    fn push(&mut self, mut data: &[u8]) -> Result<(), Refusal> {
        while let Some(fitting) = data.split_off(..BLOCK_BYTES - self.last.len()) {
            self.last.reserve_exact(fitting.len());
            self.last.extend_from_slice(fitting);
            self.full.push(replace(&mut self.last, Vec::with_capacity(BLOCK_BYTES)));
        }
        self.last.extend_from_slice(data);
        self.charge(self.full.len() * BLOCK_BYTES + self.last.capacity())
    }

    fn charge(&mut self, bytes: usize) -> Result<(), Refusal> {
        if bytes <= PREPAID_BYTES {
            return Ok(());
        }
        let (pool, tenant) = (&self.exchange.resources().uploads, self.exchange.tenant());
        let memory = self.memory.get_or_insert_with(|| pool.charge(tenant, 0));
        memory.try_grow(bytes, priority_of_body(bytes)).then_some(()).ok_or(Refusal::Overloaded)
    }

    fn join(&mut self) -> Vec<u8> {
        if self.full.is_empty() {
            return take(&mut self.last);
        }
        self.full.push(take(&mut self.last));
        self.full.concat()
    }
}
