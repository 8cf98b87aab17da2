//! A client's socket, which is read only when admission control allows it.
//!
//! This is where backpressure reaches the client. While the connection waits for CPU or memory, its
//! requests stay in the kernel's buffers, and then in the client.

use std::io::{Error, ErrorKind, IoSlice, Result};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use freshet_admission::{Admission, Backlog, Holder, LONG_CPU_WAIT, Patience, Tenant, cost};
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::frame_counter::{FrameCounter, PREFACE, RequestCounts};
use super::frame_filter::FrameFilter;
use super::priority::MORE_REQUESTS;
use super::receive_queue::{PIECE_BYTES, ReceiveQueue};
use super::state::ConnectionState;

/// The bytes that are read in one poll until a valid token has come. A connection pays for its
/// reads afterwards, and an evicted one never does. So without this limit, each of a flood of new
/// connections would get a thousand requests parsed for free.
const ANONYMOUS_READ_BYTES: usize = 512;
/// The CPU time that a connection may owe before it has to wait in the scheduler's queue.
const MAX_CPU_DEBT: u32 = cost::of_reading(PIECE_BYTES);
/// The largest backlog that a connection with little debt may begin to parse without waiting.
const MAX_REQUESTS_ON_CREDIT: usize = 64;
/// About the memory of the requests that one poll brings.
const REQUESTS_PER_POLL_BYTES: usize = 256 << 10;
/// A poll may read this many times as much of bodies whose reading has been paid for, which only have to be
/// copied. A busy node polls a connection a few times a second. Without this, a connection with large batch calls would
/// bring 50 appends in a poll, while another brings hundreds of replays that each cost as much as all of those.
const PREPAID_READ_FACTOR: usize = 16;
/// What a request that begins or ends among such bytes counts as, so that none gains from being there.
const BYTES_PER_REQUEST_AMONG_PREPAID: usize = 1 << 10;
/// hyper's buffers keep their initial size until the connection reads this much without writing.
const SMALL_BUFFER_BYTES: usize = 8 << 10;
/// The size of a read that is too small to make those buffers grow.
const TRICKLE_BYTES: usize = 4 << 10;
/// The most bytes that are read at once only to see what the client sends.
const READ_AHEAD_BYTES: usize = 512;

pub(super) struct ThrottledSocket<S> {
    socket: S,
    connection: Arc<ConnectionState>,
    /// Bytes that have been read and accounted for already, with which the next read begins.
    unread: Bytes,
    frames: FrameCounter,
    received: ReceiveQueue,
    filter: FrameFilter,
    /// Set once new requests are being discarded. It has what the filter has kept, and is still to be read.
    filtered: Option<Bytes>,
    /// The connection's wait for CPU or memory, which gives the backlog that it began with.
    waiting: Option<BoxFuture<'static, Backlog>>,
    read_since_write_bytes: usize,
    has_written: bool,
    /// Whether the client's patience has been judged since its first request.
    has_been_judged: bool,
}

impl<S> ThrottledSocket<S> {
    pub fn new(socket: S, connection: Arc<ConnectionState>) -> Self {
        Self {
            socket,
            connection,
            unread: Bytes::new(),
            frames: FrameCounter::default(),
            received: ReceiveQueue::default(),
            filter: FrameFilter::new(),
            filtered: None,
            waiting: None,
            read_since_write_bytes: 0,
            has_written: false,
            has_been_judged: false,
        }
    }

    /// Puts back bytes that have been read, so that the next read begins with them.
    pub fn unread(&mut self, bytes: &[u8]) {
        self.unread = [bytes, &self.unread].concat().into();
    }

    /// Charges the connection for bytes that have been read. Returns whether all of them were paid for in advance.
    fn note_read(&mut self, bytes: &[u8], requests: RequestCounts) -> bool {
        self.connection.end_silence();
        if self.frames.is_rapid_reset_attack() {
            tracing::debug!(
                "closing a connection that resets its requests as soon as it sends them"
            );
            self.connection.evict();
        }
        let prepaid = self
            .connection
            .prepaid_bytes
            .update(Relaxed, Relaxed, |it| it.saturating_sub(bytes.len()));
        self.connection
            .cpu_debt
            .fetch_add(cost::of_reading(bytes.len().saturating_sub(prepaid)), Relaxed);
        let is_prepaid = prepaid >= bytes.len();
        let mut counted = bytes.len();
        if is_prepaid {
            let RequestCounts { begun, ended, cancelled } = requests;
            let for_requests = (begun + ended + cancelled) * BYTES_PER_REQUEST_AMONG_PREPAID;
            counted = counted.min(counted.div_ceil(PREPAID_READ_FACTOR) + for_requests);
        }
        self.connection.read_in_poll_bytes.fetch_add(counted, Relaxed);
        is_prepaid
    }

    fn note_write(&mut self, written: Poll<Result<usize>>) -> Poll<Result<usize>> {
        self.has_written = true;
        self.read_since_write_bytes = 0;
        self.connection.note_write(written.is_pending());
        written
    }
}

impl<S: AsyncRead + Unpin> ThrottledSocket<S> {
    /// Whether the client speaks HTTP/2, by its first bytes. They are left to be read.
    pub fn poll_is_http2(&mut self, context: &mut Context<'_>) -> Poll<Result<bool>> {
        while !self.frames.is_http2() && PREFACE.starts_with(&self.unread) {
            ready!(self.poll_read_ahead(context))?;
        }
        Poll::Ready(Ok(self.frames.is_http2()))
    }

    /// Resolves if the client hangs up. If it sends another request instead, no more is read, and
    /// only a later write shows a hang-up.
    pub fn poll_hang_up(&mut self, context: &mut Context<'_>) -> Poll<Error> {
        if self.unread.is_empty()
            && let Err(error) = ready!(self.poll_read_ahead(context))
        {
            return Poll::Ready(error);
        }
        Poll::Pending
    }

    /// Reads a few bytes and keeps them for the next read. Fails if the client has sent its last.
    fn poll_read_ahead(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        let mut bytes = [MaybeUninit::uninit(); READ_AHEAD_BYTES];
        let mut buffer = ReadBuf::uninit(&mut bytes);
        ready!(self.poll_read_socket(context, &mut buffer))?;
        if buffer.filled().is_empty() {
            return Poll::Ready(Err(ErrorKind::UnexpectedEof.into()));
        }
        self.unread = [&self.unread, buffer.filled()].concat().into();
        Poll::Ready(Ok(()))
    }

    /// Resolves when the connection has paid its CPU debt and may be read, with the time that it has
    /// waited for that.
    fn poll_readable(&mut self, context: &mut Context<'_>) -> Poll<Result<Duration>> {
        if self.waiting.is_none() {
            self.waiting = self.begin_waiting(context)?;
        }
        let mut waited = Duration::ZERO;
        if let Some(waiting) = &mut self.waiting {
            let Poll::Ready(backlog) = waiting.poll_unpin(context) else {
                self.receive_meanwhile(context)?;
                return Poll::Pending;
            };
            let now = self.connection.now();
            waited = now - backlog.since;
            if self.connection.patience() == Patience::GivesUp {
                self.received.begin_turn(now);
            }
            self.waiting = None;
        }
        // Over HTTP/1.1, hyper itself reads no more of a body than its request has asked for.
        if self.frames.is_http2() && self.connection.is_paused() {
            Poll::Pending
        } else {
            Poll::Ready(Ok(waited))
        }
    }

    /// Takes a new connection for that of a client that gives up, if it is likely to replace an abandoned one.
    /// Such a client would otherwise be patient again after each `GOAWAY`, and never be refused.
    fn inherit_impatience(&mut self) {
        let (admission, tenant) = (&self.connection.admission, self.connection.tenant());
        if admission.scheduler.pauses.follows_abandonment(tenant)
            && admission.has_lasting_overload(tenant)
        {
            self.frames.note_impatience(self.connection.now());
        }
    }

    /// Judges the client by its frames so far, and records that for the requests that are read next.
    fn judge_patience(&mut self) -> Patience {
        let cancelled_tails = self.connection.cancelled_tails.swap(0, Relaxed);
        if !self.has_been_judged && self.connection.has_had_request() {
            self.has_been_judged = true;
            self.inherit_impatience();
        }
        let patience = self.frames.patience(cancelled_tails, || self.connection.now());
        self.connection.set_patience(patience);
        patience
    }

    /// Pays the connection's CPU debt. Returns a wait if the connection may not be read at once.
    fn begin_waiting(
        &mut self,
        context: &mut Context<'_>,
    ) -> Result<Option<BoxFuture<'static, Backlog>>> {
        let patience = self.judge_patience();
        let connection = &self.connection;
        let tenant = connection.tenant();
        // An HTTP/1.1 connection has one request, which waits for its memory by itself.
        let is_multiplexed = self.frames.is_http2();
        let lacks_memory =
            is_multiplexed && !connection.admission.requests.admits(tenant, MORE_REQUESTS);
        let debt = connection.cpu_debt.swap(0, Relaxed);
        if !lacks_memory && connection.admission.scheduler.try_acquire_cpu(debt) {
            return Ok(None);
        }
        self.receive_meanwhile(context)?;
        let connection = &self.connection;
        let now = connection.now();
        let backlog =
            if is_multiplexed { self.received.backlog(now) } else { Backlog::single(now) };
        let is_small = debt < MAX_CPU_DEBT && backlog.requests <= MAX_REQUESTS_ON_CREDIT;
        // A handshake passes nothing. While it waited, its client would send later requests on other connections.
        let is_handshake =
            (!is_multiplexed || backlog.requests == 0) && !connection.has_had_request();
        if is_small
            && (is_handshake || !lacks_memory && connection.admission.scheduler.may_pass(tenant))
        {
            connection.cpu_debt.fetch_add(debt, Relaxed);
            return Ok(None);
        }
        // The end of a large backlog is small too, but it is old, and keeps its place.
        let is_light =
            backlog.requests <= MAX_REQUESTS_ON_CREDIT && now - backlog.since < LONG_CPU_WAIT;
        let admission = connection.admission.clone();
        let pause = connection.pause_reading();
        let waiting = async move {
            let Admission { scheduler, requests, .. } = &*admission;
            scheduler.acquire_cpu_for(tenant, patience, backlog, debt).await;
            if is_multiplexed {
                // If connections took turns at memory, the requests of a whole queue would be read side by side.
                let may_pass =
                    patience == Patience::GivesUp || is_light && scheduler.may_pass(tenant);
                let since = (!may_pass).then_some(backlog.since);
                requests.take_in_order(tenant, REQUESTS_PER_POLL_BYTES, MORE_REQUESTS, since).await;
            }
            drop(pause);
            backlog
        };
        Ok(Some(waiting.boxed()))
    }

    /// Queues what arrives while an HTTP/2 connection with a valid token waits.
    fn receive_meanwhile(&mut self, context: &mut Context<'_>) -> Result<()> {
        if self.frames.is_http2()
            && self.connection.tenant() != Tenant::UNAUTHENTICATED
            && let Poll::Ready(error) = self.received.poll_fill(
                &mut self.socket,
                &mut self.frames,
                &self.connection,
                context,
            )
        {
            return Err(error);
        }
        Ok(())
    }

    /// Begins to [discard](super::frame_filter) new requests, if their client has abandoned most of them.
    fn discard_if_abandoned(&mut self, context: &mut Context<'_>) {
        if self.filtered.is_none()
            && self.received.is_abandoned(|| self.connection.now())
            && (self.judge_patience() == Patience::GivesUp
                || self.connection.admission.has_lasting_overload(self.connection.tenant()))
            && !self.connection.has_patient_client()
        {
            tracing::debug!("draining a connection whose client cancels most of its requests");
            self.filtered = Some(Bytes::new());
            self.connection.admission.scheduler.pauses.note_abandonment(self.connection.tenant());
            self.connection.begin_draining();
            context.waker().wake_by_ref();
        }
    }

    fn poll_read_unfiltered(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        if self.unread.is_empty() {
            return self.poll_read_socket(context, buffer);
        }
        self.read_unread(buffer);
        Poll::Ready(Ok(()))
    }

    /// Reads the oldest piece of the receive queue, and returns false if there is none. Unless the piece is
    /// paid for, it is the last that this poll reads, so that younger ones do not pass other connections' requests.
    fn read_queued_piece(&mut self, buffer: &mut ReadBuf<'_>) -> bool {
        let Some(piece) = self.received.pop() else { return false };
        self.note_wait(self.connection.now() - piece.arrived);
        if !self.note_read(&piece.bytes, piece.requests) {
            self.connection.read_in_poll_bytes.store(PIECE_BYTES, Relaxed);
        }
        self.note_buffered(piece.bytes.len());
        self.unread = piece.bytes;
        self.read_unread(buffer);
        true
    }

    /// Charges the connection if these bytes make hyper's buffers grow.
    fn note_buffered(&mut self, bytes: usize) {
        self.read_since_write_bytes += bytes;
        if self.read_since_write_bytes > SMALL_BUFFER_BYTES {
            // h2 has buffers of fixed sizes, which it begins to use.
            let bytes =
                if self.frames.is_http2() { usize::MAX } else { self.read_since_write_bytes };
            self.connection.grow_buffers(bytes);
        }
    }

    fn read_unread(&mut self, buffer: &mut ReadBuf<'_>) {
        // Splitting off all of the bytes also lets go of their allocation.
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(count));
    }

    /// Records how long the bytes of the next read have waited.
    fn note_wait(&mut self, waited: Duration) {
        self.frames.note_wait(waited);
        self.connection.set_unread_for(waited);
    }

    /// Reads as much from the socket as admission control allows.
    fn poll_read_socket(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        let is_anonymous = self.connection.tenant() == Tenant::UNAUTHENTICATED;
        let most_bytes = if is_anonymous { ANONYMOUS_READ_BYTES } else { PIECE_BYTES };
        match self.connection.read_in_poll_bytes.load(Relaxed) {
            0 => {
                let waited = ready!(self.poll_readable(context))?;
                if self.read_queued_piece(buffer) {
                    return Poll::Ready(Ok(()));
                }
                self.note_wait(waited);
            }
            bytes if bytes < most_bytes => {
                if self.read_queued_piece(buffer) {
                    return Poll::Ready(Ok(()));
                }
            }
            _ => {
                // A token among these bytes must not raise this poll's limit. A whole piece would then pass
                // the queue in which the tenant's earlier requests wait.
                self.connection.read_in_poll_bytes.store(PIECE_BYTES, Relaxed);
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
        }
        let before = buffer.filled().len();
        if is_anonymous {
            ready!(poll_read_at_most(ANONYMOUS_READ_BYTES, &mut self.socket, context, buffer))?;
        } else if buffer.remaining() > TRICKLE_BYTES && self.connection.must_keep_buffers_small() {
            ready!(poll_read_at_most(TRICKLE_BYTES, &mut self.socket, context, buffer))?;
        } else {
            ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
            self.note_buffered(buffer.filled().len() - before);
        }
        let requests = self.frames.count(&buffer.filled()[before..]);
        self.note_read(&buffer.filled()[before..], requests);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ThrottledSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        if !self.frames.is_http2() {
            return self.poll_read_unfiltered(context, buffer);
        }
        self.discard_if_abandoned(context);
        loop {
            if let Some(kept) = self.filtered.as_mut().filter(|kept| !kept.is_empty()) {
                buffer.put_slice(&kept.split_to(kept.len().min(buffer.remaining())));
                return Poll::Ready(Ok(()));
            }
            let before = buffer.filled().len();
            ready!(self.poll_read_unfiltered(context, buffer))?;
            let bytes = &buffer.filled()[before..];
            if self.filtered.is_none() || bytes.is_empty() {
                self.filter.pass(bytes);
                return Poll::Ready(Ok(()));
            }
            self.filtered = Some(self.filter.filter(bytes));
            buffer.set_filled(before);
        }
    }
}

fn poll_read_at_most(
    bytes: usize,
    socket: &mut (impl AsyncRead + Unpin),
    context: &mut Context<'_>,
    buffer: &mut ReadBuf<'_>,
) -> Poll<Result<()>> {
    let bytes = bytes.min(buffer.remaining());
    let mut part = ReadBuf::new(buffer.initialize_unfilled_to(bytes));
    ready!(Pin::new(socket).poll_read(context, &mut part))?;
    let filled = part.filled().len();
    buffer.advance(filled);
    Poll::Ready(Ok(()))
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ThrottledSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.note_write(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.note_write(written)
    }

    /// Says no until the first write, so that h2 gathers small frames into one system call.
    ///
    /// h2 copies a small frame into its buffer, and makes a system call for any other frame alone.
    /// Small means under 256 bytes if the socket has vectored writes, and under 1 KiB if not, and
    /// an event with one short record falls in between. h2 picks the limit before its first write.
    /// Afterwards, vectored writes save a large frame a second system call.
    fn is_write_vectored(&self) -> bool {
        self.has_written && self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::pin::pin;
    use std::sync::atomic::AtomicUsize;

    use tokio::io::{AsyncReadExt, repeat};

    use super::*;
    use crate::transport::connection::tests::{PLENTY, admission, open_connection};

    #[tokio::test]
    async fn other_work_waits_for_only_a_little_of_a_flood_however_many_bring_it() {
        let (admission, bytes) = (admission(PLENTY), Arc::new(AtomicUsize::new(0)));
        for _ in 0..500 {
            let bytes = bytes.clone();
            let connection = open_connection(&admission).await.0;
            let mut socket = ThrottledSocket::new(repeat(0), connection.clone());
            tokio::spawn(async move {
                let mut flood = pin!(async {
                    while let Ok(count) = socket.read(&mut [0; 16 << 10]).await {
                        bytes.fetch_add(count, Relaxed);
                    }
                });
                poll_fn(|context| (flood.poll_unpin(context), connection.end_poll()).0).await;
            });
        }
        let mut bytes_per_round = Vec::new();
        while bytes_per_round.len() < 1000 {
            tokio::spawn(async {}).await.unwrap();
            bytes_per_round.push(bytes.swap(0, Relaxed));
        }
        // Each socket's first read is on credit.
        let bytes_per_round = &bytes_per_round[1..];
        assert!(bytes_per_round.iter().all(|&bytes| bytes <= 256 << 10), "{bytes_per_round:?}");
        assert!(bytes_per_round.iter().sum::<usize>() > 0);
    }
}
