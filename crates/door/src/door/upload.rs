//! Request bodies, received within bounds of size, time and memory.
//!
//! | A body that | Is charged to |
//! |---|---|
//! | Is small | Nothing: its request's own charge covers it |
//! | Has not been asked for | The pool for uploads, as it comes. Its client gets no credit for more. |
//! | Is arriving | The pool for uploads, for its whole size at once. If uploads took memory only as their bytes came, they could fill the pool between them and deadlock. |
//! | Is whole | The pool for requests, once that has room |

use std::borrow::Cow;
use std::task::{Context, Poll};

use freshet_admission::MemoryPermit;
use futures::FutureExt;

use super::{Door, PendingNews};
use crate::handle::Eviction;
use crate::mailbox::{BodySender, Order};
use crate::request::{UploadNeed, UploadStage};
use crate::timers::Timer;
use crate::timing::{
    READ_AFTER_VAIN_PAUSE, SHARED_UPLOAD_MEMORY_WAIT, UPLOAD_MEMORY_WAIT, UPLOAD_TIMEOUT,
};
use crate::{Body, BodyError, EvictableMemory, RequestId};

/// The largest body that needs no charge of its own.
pub const PREPAID_BYTES: usize = 1 << 10;
/// The client of a larger body may be waiting for a window, so its door does not let requests [gather](crate::gathering).
const CONVERSING_BYTES: usize = 32 << 10;
/// The memory that a body of undeclared length takes first. If it outgrows that, it takes as much as its limit.
const GUESSED_BYTES: usize = 256 << 10;

impl Door {
    /// Asks for the request's body, which may be empty. [`Application::body`](crate::Application::body) follows once,
    /// unless the response begins first.
    pub fn receive_body(&mut self, request: RequestId, limit_bytes: usize) {
        self.ask_for_body(request, limit_bytes, None);
    }

    pub(super) fn ask_for_body(
        &mut self,
        request: RequestId,
        limit_bytes: usize,
        sender: Option<BodySender>,
    ) {
        let Some((open, _)) = self.open(request) else { return };
        let was_dropped = match open.upload.stage {
            UploadStage::Unasked => false,
            UploadStage::Dropped => true,
            UploadStage::Asked { .. } | UploadStage::Over => return,
        };
        (open.upload.stage, open.upload.sender) = (UploadStage::Asked { limit_bytes }, sender);
        if was_dropped {
            return self.fail_upload(request.index, BodyError::NoMemory);
        }
        self.timers.set(Timer::Upload(request.index), self.now + UPLOAD_TIMEOUT);
        self.set_pausing(request.index, false);
        self.advance_upload(request.index);
    }

    /// Takes the next bytes of a body. Returns the body if the application waits for it, and it is all in these bytes.
    pub(crate) fn take_piece<'a>(
        &mut self,
        request: RequestId,
        bytes: &'a [u8],
        is_last: bool,
    ) -> Option<Body<'a>> {
        let open = self
            .requests
            .get_mut(request.index())
            .filter(|it| it.generation == request.generation)?;
        let upload = &mut open.upload;
        upload.is_whole = is_last;
        match upload.stage {
            UploadStage::Dropped | UploadStage::Over => return None,
            UploadStage::Asked { limit_bytes }
                if is_last
                    && upload.partial.is_none()
                    && upload.sender.is_none()
                    && bytes.len() <= limit_bytes =>
            {
                let (pool, priority) = UploadNeed::Whole.pool(&self.mailbox.admission, bytes.len());
                let is_prepaid = bytes.len() <= PREPAID_BYTES;
                let memory = if is_prepaid {
                    None
                } else {
                    pool.try_take(open.tenant, bytes.len(), priority)
                };
                if is_prepaid || memory.is_some() {
                    self.end_upload(request.index);
                    return Some(Body { bytes: Cow::Borrowed(bytes), memory });
                }
            }
            UploadStage::Asked { .. } | UploadStage::Unasked => {}
        }
        if !bytes.is_empty() {
            let partial = upload.partial.get_or_insert_default();
            partial.bytes.extend_from_slice(bytes);
            if partial.bytes.len() > CONVERSING_BYTES {
                self.gathering.note_conversation(self.now);
            }
            if partial.memory.as_ref().is_some_and(|it| it.note_moved(bytes.len(), self.now)) {
                self.connections[open.connection as usize].last_used = self.now;
            }
        }
        self.advance_upload(request.index);
        None
    }

    /// Does whatever the upload's state calls for.
    fn advance_upload(&mut self, index: u32) {
        let request = &self.requests[index as usize];
        let (upload, held_bytes) = (&request.upload, request.upload.held_bytes());
        let limit_bytes = match upload.stage {
            UploadStage::Asked { limit_bytes } => limit_bytes,
            UploadStage::Unasked if held_bytes > PREPAID_BYTES => {
                return self.keep_unasked(index, held_bytes);
            }
            UploadStage::Unasked | UploadStage::Dropped | UploadStage::Over => return,
        };
        let declared = request.arrival.declared_bytes.map(|it| it.try_into().unwrap_or(usize::MAX));
        if declared.unwrap_or(0).max(held_bytes) > limit_bytes {
            return self.fail_upload(index, BodyError::TooLarge { limit_bytes });
        }
        if upload.partial.as_ref().is_some_and(|it| it.wait.is_some()) {
            return;
        }
        if upload.is_whole {
            return match held_bytes {
                ..=PREPAID_BYTES => self.deliver_body(index, None),
                _ => self.take_memory(index, UploadNeed::Whole, held_bytes),
            };
        }
        // Memory is taken only once the body has begun, since most bodies then turn out to be whole.
        let wanted_bytes = match declared {
            _ if held_bytes == 0 && !upload.is_withheld => return,
            Some(declared) => declared,
            None if held_bytes <= PREPAID_BYTES && !upload.is_withheld => return,
            None if held_bytes <= GUESSED_BYTES => GUESSED_BYTES.min(limit_bytes),
            None => limit_bytes,
        };
        if wanted_bytes
            > upload.partial.as_ref().map_or(0, |it| it.reserved_bytes).max(PREPAID_BYTES)
        {
            self.take_memory(index, UploadNeed::Arriving, wanted_bytes);
        } else if upload.is_withheld {
            self.credit(index, 0);
        }
    }

    /// Charges the bytes of a body whose request waits for something else, such as its tenant's limit.
    fn keep_unasked(&mut self, index: u32, held_bytes: usize) {
        let request = &self.requests[index as usize];
        let (pool, priority) = UploadNeed::Arriving.pool(&self.mailbox.admission, held_bytes);
        if !request.arrival.is_multiplexed {
            self.set_pausing(index, !request.upload.is_whole);
        } else if !pool.admits(request.tenant, priority) {
            return self.fail_upload(index, BodyError::NoMemory);
        }
        self.charge_held(index);
    }

    /// Makes the upload's charge cover the bytes that it holds.
    fn charge_held(&mut self, index: u32) {
        let (handle, pool) = (self.handle_at(index), &self.mailbox.admission.uploads);
        let request = &mut self.requests[index as usize];
        let partial = request.upload.partial.get_or_insert_default();
        let bytes = partial.bytes.capacity();
        match &partial.memory {
            Some(memory) => memory.grow(pool, bytes.saturating_sub(memory.bytes())),
            None => {
                let memory = pool.charge(request.tenant, bytes);
                let memory = EvictableMemory::new(pool, memory, handle, Eviction::RefuseUpload);
                partial.memory.insert(memory).begin_transfer(self.now);
            }
        }
    }

    /// Takes memory, or begins to wait for it.
    fn take_memory(&mut self, index: u32, purpose: UploadNeed, bytes: usize) {
        let (tenant, now) = (self.requests[index as usize].tenant, self.now);
        let (pool, priority) = purpose.pool(&self.mailbox.admission, bytes);
        if let Some(memory) = pool.try_take(tenant, bytes, priority) {
            return self.use_memory(index, purpose, memory);
        }
        let (_, connection) = self.at(index);
        let is_shared = purpose == UploadNeed::Arriving && connection.requests.len() > 1;
        // The connection's other uploads may hold that memory, and only reading them frees it. If every new upload
        // paused the connection, a client that goes on sending would never be read.
        if is_shared && now < connection.unpaused_until {
            return self.fail_upload(index, BodyError::NoMemory);
        }
        let admission = self.mailbox.admission.clone();
        let wait =
            async move { purpose.pool(&admission, bytes).0.take(tenant, bytes, priority).await };
        let partial = self.requests[index as usize].upload.partial.get_or_insert_default();
        partial.wait = Some((purpose, wait.boxed()));
        if purpose == UploadNeed::Whole {
            self.charge_held(index);
        }
        // The wait is not the client's fault.
        let partial = self.requests[index as usize].upload.partial.iter();
        partial.flat_map(|it| &it.memory).for_each(|it| it.end_transfer());
        self.set_pausing(index, purpose == UploadNeed::Arriving);
        let limit = if is_shared { SHARED_UPLOAD_MEMORY_WAIT } else { UPLOAD_MEMORY_WAIT };
        self.timers.set(Timer::Upload(index), now + limit);
        self.poll_upload(self.id_at(index));
    }

    pub(super) fn poll_upload(&mut self, request: RequestId) {
        let open =
            self.requests.get_mut(request.index()).filter(|it| it.generation == request.generation);
        let Some(partial) = open.and_then(|it| it.upload.partial.as_mut()) else { return };
        let Some((purpose, wait)) = &mut partial.wait else { return };
        let (purpose, waker) = (*purpose, self.mailbox.waker(move || Order::Poll(request)));
        let Poll::Ready(memory) = wait.poll_unpin(&mut Context::from_waker(&waker)) else { return };
        partial.wait = None;
        match memory {
            Some(memory) => self.use_memory(request.index, purpose, memory),
            None => self.fail_upload(request.index, BodyError::NoMemory),
        }
    }

    fn use_memory(&mut self, index: u32, purpose: UploadNeed, memory: MemoryPermit) {
        if purpose == UploadNeed::Whole {
            return self.deliver_body(index, Some(memory));
        }
        let (bytes, pool) = (memory.bytes(), &self.mailbox.admission.uploads);
        let memory =
            EvictableMemory::new(pool, memory, self.handle_at(index), Eviction::RefuseUpload);
        let partial = self.requests[index as usize].upload.partial.get_or_insert_default();
        partial.memory.insert(memory).begin_transfer(self.now);
        // A buffer that doubles would leave behind a trail of smaller ones, which the allocator keeps and no pool counts.
        partial.bytes.reserve_exact(bytes.saturating_sub(partial.bytes.len()));
        let more_bytes = bytes - std::mem::replace(&mut partial.reserved_bytes, bytes);
        self.timers.set(Timer::Upload(index), self.now + UPLOAD_TIMEOUT);
        self.set_pausing(index, false);
        self.credit(index, more_bytes);
        self.advance_upload(index);
    }

    fn credit(&mut self, index: u32, bytes: usize) {
        let (request, connection) = self.at(index);
        request.upload.is_withheld = false;
        connection.framing.credit(request.stream, bytes);
        let connection = request.connection;
        self.touch(connection);
    }

    fn set_pausing(&mut self, index: u32, is_pausing: bool) {
        let now = self.now;
        let (request, connection) = self.at(index);
        let Some(partial) =
            request.upload.partial.as_mut().filter(|it| it.is_pausing != is_pausing)
        else {
            return;
        };
        partial.is_pausing = is_pausing;
        connection.count_pause(is_pausing, now);
        let connection = request.connection;
        self.touch(connection);
    }

    pub(super) fn time_out_upload(&mut self, index: u32) {
        let now = self.now;
        let (request, connection) = self.at(index);
        let partial = request.upload.partial.as_ref();
        if partial.is_some_and(|it| it.is_pausing) {
            connection.unpaused_until = now + READ_AFTER_VAIN_PAUSE;
        }
        let is_waiting = partial.is_some_and(|it| it.wait.is_some());
        self.fail_upload(index, if is_waiting { BodyError::NoMemory } else { BodyError::TimedOut });
    }

    fn deliver_body(&mut self, index: u32, memory: Option<MemoryPermit>) {
        let partial = self.requests[index as usize].upload.partial.as_mut();
        let mut bytes = partial.map(|it| std::mem::take(&mut it.bytes)).unwrap_or_default();
        if bytes.capacity() > bytes.len() + PREPAID_BYTES {
            bytes.shrink_to_fit();
        }
        self.conclude_upload(index, Ok(Body { bytes: Cow::Owned(bytes), memory }));
    }

    pub(super) fn fail_upload(&mut self, index: u32, error: BodyError) {
        match self.requests[index as usize].upload.stage {
            UploadStage::Asked { .. } => self.conclude_upload(index, Err(error)),
            UploadStage::Unasked => {
                self.end_upload(index);
                self.requests[index as usize].upload.stage = UploadStage::Dropped;
            }
            UploadStage::Dropped | UploadStage::Over => {}
        }
    }

    fn conclude_upload(&mut self, index: u32, outcome: Result<Body<'static>, BodyError>) {
        let sender = self.requests[index as usize].upload.sender.take();
        self.end_upload(index);
        match sender {
            // That fails only if the handler has stopped waiting.
            Some(sender) => drop(sender.send(outcome)),
            None => self.news.push_back(PendingNews::Body(self.id_at(index), outcome)),
        }
    }

    /// Frees all that the upload holds. Further bytes of the body are dropped.
    pub(super) fn end_upload(&mut self, index: u32) {
        if self.requests[index as usize].upload.stage == UploadStage::Over {
            return;
        }
        self.set_pausing(index, false);
        self.timers.clear(Timer::Upload(index));
        let upload = &mut self.requests[index as usize].upload;
        (upload.stage, upload.sender, upload.partial) = (UploadStage::Over, None, None);
    }
}
