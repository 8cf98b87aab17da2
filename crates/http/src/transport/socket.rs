//! A client's socket, whose reads are scheduled and accounted for, and whose small writes are gathered.

use std::io::{IoSlice, Result};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::line::Line;
use super::scheduler::cost;

/// How much is read in one poll of a connection. h2 would otherwise parse all that the socket has,
/// into memory that nothing counts, before the first of those requests could be refused.
const READ_PER_POLL_BYTES: usize = 16 << 10;
/// The same while its tenant is short of memory, so that the connection need not grow and be closed.
const TRICKLE_BYTES: usize = 512;
/// A connection's buffers stay at their first size until it reads this much without answering.
const SMALL_BUFFER_BYTES: usize = 8 << 10;

pub(super) struct Socket<S> {
    socket: S,
    line: Arc<Line>,
    activity: Arc<Activity>,
    /// The wait for the processor time that earlier reads have taken.
    paying: Option<BoxFuture<'static, ()>>,
    read_since_write_bytes: usize,
    has_written: bool,
}

/// What a socket tells the code that polls its connection, from inside hyper.
#[derive(Default)]
pub(super) struct Activity {
    read_bytes: AtomicUsize,
    is_write_blocked: AtomicBool,
}

impl Activity {
    /// To be called after each poll of the connection. Returns whether it wrote all that it had.
    pub fn end_poll(&self) -> bool {
        self.read_bytes.store(0, Relaxed);
        !self.is_write_blocked.load(Relaxed)
    }
}

impl<S> Socket<S> {
    pub fn new(socket: S, line: Arc<Line>, activity: Arc<Activity>) -> Self {
        Self { socket, line, activity, paying: None, read_since_write_bytes: 0, has_written: false }
    }

    fn note_read(&mut self, bytes: usize) {
        self.activity.read_bytes.fetch_add(bytes, Relaxed);
        self.read_since_write_bytes += bytes;
        if self.read_since_write_bytes > SMALL_BUFFER_BYTES {
            self.line.note_grown_buffers();
        }
        let cost = self.line.cpu_debt.swap(0, Relaxed) + cost::of_reading(bytes);
        self.paying = self.line.resources.scheduler.pay_for_reads(self.line.tenant(), cost);
    }

    fn note_write(&mut self, written: Poll<Result<usize>>) -> Poll<Result<usize>> {
        (self.has_written, self.read_since_write_bytes) = (true, 0);
        self.activity.is_write_blocked.store(written.is_pending(), Relaxed);
        if written.is_pending() {
            self.line.note_grown_buffers();
        }
        written
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Socket<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<Result<()>> {
        if let Some(paying) = &mut self.paying {
            ready!(paying.poll_unpin(context));
            self.paying = None;
        }
        let trickles = self.line.is_short_of_memory();
        let most_bytes = if trickles { TRICKLE_BYTES } else { READ_PER_POLL_BYTES };
        if self.activity.read_bytes.load(Relaxed) >= most_bytes {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        if trickles {
            let mut bytes = [0; TRICKLE_BYTES];
            let mut little = ReadBuf::new(&mut bytes[..TRICKLE_BYTES.min(buffer.remaining())]);
            ready!(Pin::new(&mut self.socket).poll_read(context, &mut little))?;
            buffer.put_slice(little.filled());
        } else {
            ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        }
        self.note_read(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Socket<S> {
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

    /// h2 copies a frame into its buffer if it is small, and otherwise makes a system call for it
    /// alone. Small means under 256 bytes if the socket has vectored writes, and under 1 KiB if not,
    /// and an event with one short record falls in between. h2 asks before its first write, so
    /// until then the answer is no. Afterwards vectored writes save a large frame a second call.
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

    use tokio::io::{AsyncReadExt, repeat};

    use super::*;
    use crate::transport::Resources;
    use crate::transport::resources::PLENTY;

    #[tokio::test]
    async fn other_work_waits_for_only_a_little_of_a_flood_however_many_bring_it() {
        let (resources, bytes) = (Resources::new(PLENTY), Arc::new(AtomicUsize::new(0)));
        for _ in 0..500 {
            let (activity, bytes) = (Arc::<Activity>::default(), bytes.clone());
            let mut socket = Socket::new(repeat(0), Line::for_test(&resources), activity.clone());
            tokio::spawn(async move {
                let mut flood = pin!(async {
                    while let Ok(count) = socket.read(&mut [0; 16 << 10]).await {
                        bytes.fetch_add(count, Relaxed);
                    }
                });
                poll_fn(|context| (flood.poll_unpin(context), activity.end_poll()).0).await;
            });
        }
        let mut turns = Vec::new();
        while turns.len() < 1000 {
            tokio::spawn(async {}).await.unwrap();
            turns.push(bytes.swap(0, Relaxed));
        }
        // Each socket's first read is on credit.
        let turns = &turns[1..];
        assert!(turns.iter().all(|&bytes| bytes <= 256 << 10), "{turns:?}");
        assert!(turns.iter().sum::<usize>() > 0);
    }
}
