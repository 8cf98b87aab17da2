//! Request bodies, as an ordinary handler gets them from the door.

use std::ops::Deref;

use bytes::Bytes;
use freshet_admission::{MemoryPermit, cost};
use freshet_core::batch::MAX_REQUEST_BYTES;
use freshet_door::framing::{Head, Name};
use freshet_door::{Body, BodyError, UPLOAD_TIMEOUT};
use http::StatusCode;
use tokio::time::timeout;

use super::RequestContext;
use super::context::NO_MEMORY;
use crate::error::ApiError;
use crate::timing::REFUSED_BODY_TIMEOUT;

/// A request body that has not been read yet. If it never is, the door discards it.
pub struct Upload {
    declared_bytes: Option<u64>,
    /// Whether the client is sending nothing, because it waits for `100 Continue`.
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

impl From<Body<'_>> for ReceivedBody {
    fn from(Body { bytes, memory }: Body<'_>) -> Self {
        Self { bytes: bytes.into_owned().into(), memory }
    }
}

impl From<BodyError> for ApiError {
    fn from(error: BodyError) -> Self {
        match error {
            BodyError::TooLarge { limit_bytes } => {
                Self::too_large(format_args!("send at most {limit_bytes} bytes in one request"))
            }
            BodyError::NoMemory => NO_MEMORY.into(),
            BodyError::TimedOut => Self::new(
                StatusCode::REQUEST_TIMEOUT,
                format_args!("send the whole body within {UPLOAD_TIMEOUT:?}"),
            ),
        }
    }
}

impl Upload {
    pub fn new(head: &Head) -> Self {
        let is_compressed =
            head.get_all(Name::ContentEncoding).any(|it| !it.eq_ignore_ascii_case(b"identity"));
        Self {
            declared_bytes: head.declared_bytes(),
            is_withheld: head.expects_continue(),
            is_compressed,
        }
    }

    /// The size of the body, if the client has declared one that some route would take.
    pub fn declared_bytes(&self) -> Option<u64> {
        self.declared_bytes.filter(|&bytes| bytes <= MAX_REQUEST_BYTES as u64)
    }

    /// Refuses a body by what its request's head says of it.
    pub fn check(&self, limit_bytes: usize) -> Result<(), ApiError> {
        if self.declared_bytes.is_some_and(|bytes| bytes > limit_bytes as u64) {
            return Err(BodyError::TooLarge { limit_bytes }.into());
        }
        if self.is_compressed {
            let advice = "send the body as it is, with no Content-Encoding";
            return Err(ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, advice));
        }
        Ok(())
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
        self,
        limit_bytes: usize,
        context: &RequestContext,
    ) -> Result<ReceivedBody, ApiError> {
        let body = self.collect(limit_bytes, context).await?;
        context.meter.get().inspect(|meter| meter.note_received(body.len()));
        Ok(body)
    }

    /// Receives the body of a request that is refused, if its client sends that anyway. The subject does not pay for it.
    pub async fn receive_refused(self, context: &RequestContext) -> Option<ReceivedBody> {
        if self.is_withheld {
            return None;
        }
        timeout(REFUSED_BODY_TIMEOUT, self.collect(MAX_REQUEST_BYTES, context)).await.ok()?.ok()
    }

    async fn collect(
        self,
        limit_bytes: usize,
        context: &RequestContext,
    ) -> Result<ReceivedBody, ApiError> {
        self.check(limit_bytes)?;
        if self.declared_bytes == Some(0) {
            return Ok(ReceivedBody { bytes: Bytes::new(), memory: None });
        }
        Ok(context.handle().receive_body(limit_bytes).await?.into())
    }
}
