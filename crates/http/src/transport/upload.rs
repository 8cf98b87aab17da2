//! Request bodies, read within bounds of size, time and the node's memory.

use std::mem::{replace, take};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use freshet_admission::{MemoryPermit, cost};
use freshet_core::batch::MAX_REQUEST_BYTES;
use freshet_core::stream::Refusal;
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, Aborted};
use http::StatusCode;
use http::header::{CONTENT_ENCODING, EXPECT};
use http::request::Parts;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::time::timeout;

use super::context::{NO_MEMORY, PREPAID_BYTES};
use super::evictable::Eviction;
use super::{EvictableMemory, RequestContext, priority};
use crate::error::ApiError;
use crate::timing::{DISCARD_TIMEOUT, SHARED_UPLOAD_MEMORY_WAIT, UPLOAD_TIMEOUT};

/// The most that is read and thrown away of a refused request's body.
const DISCARD_BYTES: usize = 64 << 20;
/// A body larger than this pays the CPU cost of reading it in advance, and so waits only once. On a
/// busy node, a wait for each piece would take minutes.
const PREPAY_READING_FROM_BYTES: usize = 32 << 10;
/// The size of the blocks of a [`PartialBody`].
const BLOCK_BYTES: usize = 256 << 10;

/// A request body that has not been read yet.
pub struct Upload {
    body: Incoming,
    /// Whether the client is sending nothing, because it waits for `100 Continue` or has stalled.
    is_withheld: bool,
    /// Whether the body has a `Content-Encoding`. Such a body is refused: the node never
    /// decompresses one, and storing it compressed would surprise its readers.
    is_compressed: bool,
}

/// A request body that has arrived in full.
pub struct ReceivedBody {
    pub bytes: Bytes,
    /// The body's memory. `None` for a small body, which the request's own memory covers.
    pub memory: Option<MemoryPermit>,
}

impl Deref for ReceivedBody {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Upload {
    pub(super) fn new(head: &Parts, body: Incoming) -> Self {
        let mut codings = head.headers.get_all(CONTENT_ENCODING).iter();
        let is_compressed =
            codings.any(|coding| !coding.as_bytes().eq_ignore_ascii_case(b"identity"));
        Self { body, is_withheld: head.headers.contains_key(EXPECT), is_compressed }
    }

    /// The size of the body, if the client has declared one that some route would take.
    pub fn declared_bytes(&self) -> Option<u64> {
        self.body.size_hint().exact().filter(|&bytes| bytes <= MAX_REQUEST_BYTES as u64)
    }

    /// Receives the body, and then waits for the CPU to process it.
    pub async fn read(
        self,
        limit_bytes: usize,
        context: &RequestContext,
    ) -> Result<ReceivedBody, ApiError> {
        let body = self.receive(limit_bytes, context).await?;
        context.acquire_cpu(cost::REQUEST + cost::of_storing(body.len())).await;
        Ok(body)
    }

    /// Drops the body, and waits for `cost` of CPU time.
    pub fn ignore(self, cost: u32, context: &RequestContext) -> impl Future<Output = ()> {
        context.acquire_cpu(cost)
    }

    /// Receives the body, and leaves it to the caller to wait for CPU.
    pub async fn receive(
        mut self,
        limit_bytes: usize,
        context: &RequestContext,
    ) -> Result<ReceivedBody, ApiError> {
        match self.collect(limit_bytes, context).await {
            Ok(body) => {
                context.meter.get().inspect(|meter| meter.note_received(body.len()));
                Ok(body)
            }
            Err(error) => Err(self.refuse(error).await),
        }
    }

    /// Receives the body of a request that is refused, if its client sends that anyway. The subject does not pay for it.
    pub async fn receive_refused(mut self, context: &RequestContext) -> Option<ReceivedBody> {
        if !self.is_withheld
            && let Ok(Ok(body)) =
                timeout(DISCARD_TIMEOUT, self.collect(MAX_REQUEST_BYTES, context)).await
        {
            return Some(body);
        }
        self.discard().await;
        None
    }

    /// Discards the body, so that the client gets to see `error`, and returns that error.
    pub async fn refuse(self, error: ApiError) -> ApiError {
        // Boxed, so that the usual request carries no room for this.
        Box::pin(self.discard()).await;
        error
    }

    /// Reads the body and throws it away. Closing a socket while the client is still sending resets
    /// the connection, and the client would see the reset instead of its response.
    pub(super) async fn discard(mut self) {
        let discard = async {
            let mut bytes = 0;
            while !self.is_withheld
                && bytes < DISCARD_BYTES
                && let Some(Ok(frame)) = self.body.frame().await
            {
                bytes += frame.data_ref().map_or(0, Bytes::len);
            }
        };
        let _ = timeout(DISCARD_TIMEOUT, discard).await;
    }

    async fn collect(
        &mut self,
        limit_bytes: usize,
        context: &RequestContext,
    ) -> Result<ReceivedBody, ApiError> {
        let declared = self.body.size_hint().exact().map(|bytes| bytes as usize);
        check_size(declared.unwrap_or(0), limit_bytes)?;
        if self.is_compressed {
            let advice = "send the body as it is, with no Content-Encoding";
            return Err(ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, advice));
        }
        // Polling a withheld body makes hyper send `100 Continue`, so that must wait until there is
        // memory.
        let first =
            if self.is_withheld { None } else { self.next_piece().now_or_never().transpose()? };
        let first = match first {
            Some((whole, true)) => {
                check_size(whole.len(), limit_bytes)?;
                return ReceivedBody::new(whole, None, context).await;
            }
            piece => piece.unwrap_or_default().0,
        };
        let (evict, evicted) = AbortHandle::new_pair();
        let partial =
            PartialBody { full: Vec::new(), last: Vec::new(), memory: None, evict, context };
        let rest =
            Abortable::new(self.collect_rest(first, partial, declared, limit_bytes), evicted);
        let in_time = async move {
            tokio::select! {
                biased;
                outcome = rest => Some(outcome),
                () = context.connection().allow_client(UPLOAD_TIMEOUT) => None,
            }
        };
        // Boxed, so that the usual request carries no room for this.
        let error = match Box::pin(in_time).await {
            Some(Ok(outcome)) => return outcome,
            Some(Err(Aborted)) => NO_MEMORY.into(),
            None => {
                let advice = format!("send the whole body within {UPLOAD_TIMEOUT:?}");
                ApiError::new(StatusCode::REQUEST_TIMEOUT, advice)
            }
        };
        // The upload has stalled, so the refusal is sent without waiting to discard the rest.
        self.is_withheld = true;
        Err(error)
    }

    /// Receives a body that has not come whole with its head. It begins with `piece`.
    async fn collect_rest(
        &mut self,
        mut piece: Bytes,
        mut partial: PartialBody<'_>,
        declared_bytes: Option<usize>,
        limit_bytes: usize,
    ) -> Result<ReceivedBody, ApiError> {
        let mut is_last = false;
        loop {
            check_size(partial.len() + piece.len(), limit_bytes)?;
            partial.push(&piece);
            if is_last {
                return ReceivedBody::new(partial.join().into(), partial.memory, partial.context)
                    .await;
            }
            let guess = if partial.len() < BLOCK_BYTES { BLOCK_BYTES } else { limit_bytes };
            partial.reserve(declared_bytes.unwrap_or(guess).min(limit_bytes)).await?;
            self.is_withheld = false;
            (piece, is_last) = self.next_piece().await?;
        }
    }

    /// The next bytes of the body, and whether they are the last.
    async fn next_piece(&mut self) -> Result<(Bytes, bool), ApiError> {
        let Some(frame) = self.body.frame().await else { return Ok((Bytes::new(), true)) };
        let frame =
            frame.map_err(|_| ApiError::bad_request("the body broke off; send it again"))?;
        Ok((frame.into_data().unwrap_or_default(), self.body.is_end_stream()))
    }
}

fn check_size(bytes: usize, limit_bytes: usize) -> Result<(), ApiError> {
    if bytes > limit_bytes {
        return Err(ApiError::too_large(format_args!(
            "send at most {limit_bytes} bytes in one request"
        )));
    }
    Ok(())
}

impl ReceivedBody {
    /// Moves a body that has arrived from the pool for uploads to that for requests. A large one
    /// waits for room there, which the node's work will make.
    async fn new(
        bytes: Bytes,
        upload: Option<Arc<EvictableMemory>>,
        context: &RequestContext,
    ) -> Result<Self, ApiError> {
        if let Some(upload) = &upload {
            upload.end_transfer();
            context.count_as_request();
        }
        let pool = &context.admission().requests;
        let memory = match bytes.len() {
            ..=PREPAID_BYTES => None,
            // The body is in memory already, so it is charged without a wait. The connection is not
            // read while the pool is short.
            length if upload.is_none() && context.is_multiplexed() => {
                Some(pool.memory().charge(context.requester().tenant, length))
            }
            length => Some(context.take(pool, length, priority::MORE_REQUESTS).await?),
        };
        Ok(Self { bytes, memory })
    }
}

/// The part of a body that has arrived so far.
///
/// It is kept in blocks of one size. A single buffer that doubles would leave behind a trail of
/// smaller ones, which the allocator keeps and no pool counts.
struct PartialBody<'a> {
    full: Vec<Vec<u8>>,
    last: Vec<u8>,
    memory: Option<Arc<EvictableMemory>>,
    /// Refuses the request, if the pool evicts `memory`.
    evict: AbortHandle,
    context: &'a RequestContext,
}

impl PartialBody<'_> {
    /// Takes the memory for the whole body at once. If each upload took memory only as its bytes
    /// arrived, they could fill the pool between them and deadlock.
    async fn reserve(&mut self, body_bytes: usize) -> Result<(), Refusal> {
        let Self { context, evict, memory, .. } = self;
        let bytes = body_bytes + context.own_bytes();
        if bytes <= memory.as_ref().map_or(PREPAID_BYTES, |memory| memory.bytes()) {
            return Ok(());
        }
        let pool = &context.admission().uploads;
        let priority = priority::of_body(body_bytes);
        let permit = match pool.try_take(context.requester().tenant, bytes, priority) {
            Some(permit) => permit,
            None if context.is_alone() => {
                let _pause = context.connection().pause_reading();
                context.take(pool, bytes, priority).await?
            }
            None => {
                let taking = context.take_within(SHARED_UPLOAD_MEMORY_WAIT, pool, bytes, priority);
                let permit = context.connection().pause_for_memory(taking.map(Result::ok));
                permit.await.ok_or(NO_MEMORY)?
            }
        };
        context.stop_counting_as_request();
        let eviction = Eviction::RefuseUpload(evict.clone());
        let evictable = EvictableMemory::new(pool, permit, context.connection().clone(), eviction);
        if body_bytes > PREPAY_READING_FROM_BYTES {
            context.acquire_cpu(cost::of_reading(body_bytes)).await;
            context.connection().prepaid_bytes.fetch_add(body_bytes, Relaxed);
        }
        memory.insert(evictable).begin_transfer();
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
