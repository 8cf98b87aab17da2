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
use freshet_admission::{Admission, Holder, Patience, Tenant, cost};
use freshet_host::Instant;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::frame_counter::{FrameCounter, PREFACE};
use super::priority::MORE_REQUESTS;
use super::state::ConnectionState;
use crate::timing::READ_BURST;

/// The bytes that are read in one poll of a connection. Without a limit, h2 would parse all that
/// the socket has into uncounted memory before the first of those requests was admitted.
const READ_PER_POLL_BYTES: usize = 16 << 10;
/// The bytes that are read in one poll until a valid token has come. A connection pays for its
/// reads afterwards, and an evicted one never does. So without this limit, each of a flood of new
/// connections would get a thousand requests parsed for free.
const ANONYMOUS_READ_BYTES: usize = 512;
/// The most bytes in one [`ReadBurst`].
const READ_BURST_BYTES: usize = 2 << 20;
/// The bytes that are read in one poll during a [`ReadBurst`].
const LARGE_READ_BYTES: usize = 256 << 10;
/// A connection counts as backlogged if one poll has brought this many requests.
const BACKLOGGED_REQUESTS: u32 = 32;
/// The CPU time that a connection may owe before it has to wait in the scheduler's queue.
const MAX_CPU_DEBT: u32 = cost::of_reading(READ_PER_POLL_BYTES);
/// About the memory of the requests that one poll brings.
const REQUESTS_PER_POLL_BYTES: usize = 256 << 10;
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
    waiting: Option<ReadWait>,
    patience: Patience,
    burst: Option<ReadBurst>,
    read_since_write_bytes: usize,
    has_written: bool,
}

/// A connection's wait to be read. It gives the time waited, and a burst if the connection was
/// backlogged.
type ReadWait = BoxFuture<'static, (Duration, Option<ReadBurst>)>;

/// A backlogged connection's permission to be read without waiting, for a limited time and number
/// of bytes.
///
/// A burst is meant to empty the connection. Every request then waits for one round of bursts,
/// however many others its connection brings, and few overtake each other. An empty socket does not
/// end the burst, since most of the backlog may still be in the client.
struct ReadBurst {
    ends: Instant,
    left_bytes: usize,
}

impl<S> ThrottledSocket<S> {
    pub fn new(socket: S, connection: Arc<ConnectionState>) -> Self {
        Self {
            socket,
            connection,
            unread: Bytes::new(),
            frames: FrameCounter::default(),
            waiting: None,
            patience: Patience::Waits,
            burst: None,
            read_since_write_bytes: 0,
            has_written: false,
        }
    }

    /// Puts back bytes that have been read, so that the next read begins with them.
    pub fn unread(&mut self, bytes: &[u8]) {
        self.unread = [bytes, &self.unread].concat().into();
    }

    /// Resolves when the connection may be read. By now the requests of the last poll have joined
    /// their queues, so it waits behind them.
    fn poll_readable(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let connection = &self.connection;
        // During a burst, requests take memory without waiting for it. So the burst ends when
        // memory runs short.
        let has_memory =
            || connection.admission.requests.memory().admits(connection.tenant(), MORE_REQUESTS);
        self.burst.take_if(|burst| {
            burst.left_bytes == 0 || connection.now() >= burst.ends || !has_memory()
        });
        if self.waiting.is_none() && self.burst.is_none() {
            self.patience = self
                .frames
                .patience(connection.cancelled_tails.swap(0, Relaxed), || connection.now());
            connection.begin_read(self.patience, Duration::ZERO);
            self.waiting = self.begin_waiting(self.patience);
        }
        if let Some(waiting) = &mut self.waiting {
            let (waited, burst) = ready!(waiting.poll_unpin(context));
            self.waiting = None;
            self.burst = burst;
            self.frames.note_wait(waited);
            self.connection.begin_read(self.patience, waited);
        }
        // Over HTTP/1.1, hyper itself reads no more of a body than its request has asked for.
        if self.frames.is_http2() && self.connection.is_paused() {
            Poll::Pending
        } else {
            Poll::Ready(())
        }
    }

    /// Pays the connection's CPU debt. Returns a wait if the connection may not be read at once.
    fn begin_waiting(&mut self, patience: Patience) -> Option<ReadWait> {
        let connection = &self.connection;
        let tenant = self.connection.tenant();
        let is_multiplexed = self.frames.is_http2();
        let is_backlogged =
            is_multiplexed && self.frames.take_new_requests() >= BACKLOGGED_REQUESTS;
        // An HTTP/1.1 connection has one request, which waits for its memory by itself.
        let lacks_memory =
            is_multiplexed && !connection.admission.requests.admits(tenant, MORE_REQUESTS);
        let debt = connection.cpu_debt.swap(0, Relaxed);
        if !is_backlogged && !lacks_memory {
            if debt == 0 || connection.admission.scheduler.try_acquire_cpu(debt) {
                return None;
            } else if debt < MAX_CPU_DEBT {
                connection.cpu_debt.fetch_add(debt, Relaxed);
                return None;
            }
        }
        let admission = connection.admission.clone();
        let pause = connection.pause_reading();
        let began = connection.now();
        let waiting = async move {
            let Admission { scheduler, requests, host, .. } = &*admission;
            match is_backlogged {
                true => scheduler.acquire_cpu_to_read(tenant, patience, debt).await,
                false => scheduler.acquire_cpu(tenant, patience, debt).await,
            }
            if is_multiplexed {
                requests.take_eventually(tenant, REQUESTS_PER_POLL_BYTES, MORE_REQUESTS).await;
            }
            drop(pause);
            let now = host.now();
            (
                now - began,
                is_backlogged
                    .then_some(ReadBurst { ends: now + READ_BURST, left_bytes: READ_BURST_BYTES }),
            )
        };
        Some(waiting.boxed())
    }

    fn note_read(&mut self, bytes: &[u8]) {
        self.burst
            .iter_mut()
            .for_each(|it| it.left_bytes = it.left_bytes.saturating_sub(bytes.len()));
        self.connection.end_silence();
        self.frames.count(bytes);
        if self.frames.is_rapid_reset_attack() {
            tracing::debug!(
                "closing a connection that resets its requests as soon as it sends them"
            );
            self.connection.evict();
        }
        self.connection.read_in_poll_bytes.fetch_add(bytes.len(), Relaxed);
        let prepaid = self
            .connection
            .prepaid_bytes
            .update(Relaxed, Relaxed, |it| it.saturating_sub(bytes.len()));
        self.connection
            .cpu_debt
            .fetch_add(cost::of_reading(bytes.len().saturating_sub(prepaid)), Relaxed);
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

    /// Reads as much from the socket as admission control allows.
    fn poll_read_socket(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        let is_anonymous = self.connection.tenant() == Tenant::UNAUTHENTICATED;
        let most_bytes = match &self.burst {
            _ if is_anonymous => ANONYMOUS_READ_BYTES,
            Some(_) => LARGE_READ_BYTES,
            None => READ_PER_POLL_BYTES,
        };
        match self.connection.read_in_poll_bytes.load(Relaxed) {
            0 => ready!(self.poll_readable(context)),
            bytes if bytes < most_bytes => {}
            _ => {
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
            self.read_since_write_bytes += buffer.filled().len() - before;
            if self.read_since_write_bytes > SMALL_BUFFER_BYTES {
                self.connection.grow_buffers();
            }
        }
        self.note_read(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ThrottledSocket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        if self.unread.is_empty() {
            return self.poll_read_socket(context, buffer);
        }
        // Splitting off all of the bytes also lets go of their allocation.
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.split_to(count));
        Poll::Ready(Ok(()))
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
