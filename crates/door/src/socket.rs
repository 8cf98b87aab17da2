//! Sockets that never block, and the poller that tells which are ready.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime};

use freshet_admission::LATE_AFTER;
use freshet_host::{Duplex, Host, Instant};
use mio::net::TcpStream;
use mio::{Events, Interest, Token};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeValLike;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;

pub(crate) enum Socket {
    Tcp(TcpStream),
    /// For tests and the fuzzer.
    Memory(Box<MemorySocket>),
}

pub(crate) struct MemorySocket {
    pub duplex: Box<dyn Duplex>,
    /// Stands in for the poller.
    pub waker: Waker,
    /// When the waker was called, if no read has followed. It stands in for the kernel's time of receipt.
    pub woken_at: Option<Instant>,
    pub _on_close: oneshot::Sender<()>,
}

impl MemorySocket {
    fn attempt<T>(
        &mut self,
        poll: impl FnOnce(Pin<&mut Box<dyn Duplex>>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> io::Result<T> {
        match poll(Pin::new(&mut self.duplex), &mut Context::from_waker(&self.waker)) {
            Poll::Ready(outcome) => outcome,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }
}

impl Socket {
    /// Whether a short read shows that the socket has no more, and will report when it has.
    pub fn reports_after_short_read(&self) -> bool {
        matches!(self, Self::Tcp(_))
    }

    /// Ends this side's bytes. That fails only if the client is gone, which the next read finds.
    pub fn close_own_side(&mut self) {
        let _ = match self {
            Self::Tcp(stream) => stream.shutdown(Shutdown::Write),
            Self::Memory(socket) => socket.attempt(AsyncWrite::poll_shutdown),
        };
    }

    /// Returns how many bytes it has read, and a time by which they had reached this machine.
    pub fn read(&mut self, buffer: &mut [u8], host: &Host) -> io::Result<(usize, Instant)> {
        let (count, age) = match self {
            Self::Tcp(stream) => read_with_age(stream, buffer)?,
            Self::Memory(socket) => {
                let (mut buffer, woken_at) = (ReadBuf::new(buffer), socket.woken_at.take());
                socket.attempt(|duplex, context| duplex.poll_read(context, &mut buffer))?;
                (buffer.filled().len(), woken_at.map(|at| host.now() - at))
            }
        };
        // The door sees a longer wait for itself, and the kernel's may be a step of the time of day.
        let age = age.filter(|&age| age < LATE_AFTER).unwrap_or_default();
        Ok((count, Instant(host.now().0.saturating_sub(age))))
    }

    pub fn write(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        match (self, pieces) {
            // `send` skips the checks of the file system that `writev` makes.
            (Self::Tcp(stream), [piece]) => stream.write(piece),
            (Self::Tcp(stream), _) => stream.write_vectored(pieces),
            (Self::Memory(socket), _) => {
                socket.attempt(|duplex, context| duplex.poll_write_vectored(context, pieces))
            }
        }
    }
}

/// Has the kernel note when bytes reach this socket. Without that, they count as just come.
pub(crate) fn note_times_of_receipt(socket: &impl AsFd) {
    let _ = setsockopt(socket, sockopt::ReceiveTimestamp, &true);
}

/// Returns how many bytes it has read, and how long ago the kernel received the last of them.
fn read_with_age(stream: &TcpStream, buffer: &mut [u8]) -> io::Result<(usize, Option<Duration>)> {
    #[repr(align(8))]
    struct ControlBuffer([u8; 64]);

    let (mut control, mut pieces) = (ControlBuffer([0; _]), [IoSliceMut::new(buffer)]);
    let message =
        recvmsg::<()>(stream.as_raw_fd(), &mut pieces, Some(&mut control.0), MsgFlags::empty())?;
    let age = message.cmsgs().into_iter().flatten().find_map(|control| {
        let ControlMessageOwned::ScmTimestamp(time) = control else { return None };
        let since_epoch = Duration::from_micros(time.num_microseconds().try_into().ok()?);
        (SystemTime::UNIX_EPOCH + since_epoch).elapsed().ok()
    });
    Ok((message.bytes, age))
}

/// Writes to a socket until that is full, or a budget is spent.
pub(crate) struct BoundedWriter<'a> {
    pub socket: &'a mut Socket,
    pub budget_bytes: usize,
    /// Whether the socket has taken less than it was given, and will report when it takes more.
    pub is_full: bool,
}

impl Write for BoundedWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        if self.budget_bytes == 0 || self.is_full {
            return Err(ErrorKind::WouldBlock.into());
        }
        let outcome = self.socket.write(pieces);
        match &outcome {
            Ok(written) => {
                self.budget_bytes = self.budget_bytes.saturating_sub(*written);
            }
            Err(error) => self.is_full = error.kind() == ErrorKind::WouldBlock,
        }
        outcome
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Has the runtime report when the file is readable.
#[expect(
    unsafe_code,
    reason = "tokio has no safe way to watch a file that is not one of its own sockets"
)]
pub(crate) fn watch_with_runtime<T: AsRawFd + Into<OwnedFd>>(file: T) -> io::Result<AsyncFd<T>> {
    // SAFETY: The value owns its descriptor, which therefore stays open and the same for as long as the value is held.
    Ok(unsafe { AsyncFd::register_with_interest(file, tokio::io::Interest::READABLE) }?)
}

/// What the poller has reported of one socket.
#[derive(Clone, Copy)]
pub(crate) struct SocketReadiness {
    pub index: u32,
    pub is_readable: bool,
    pub is_writable: bool,
    /// The client has sent its last bytes, though those may still be unread.
    pub has_hung_up: bool,
}

/// A door's own `epoll` or `kqueue`. With the runtime's, every packet would wake a thread, even between ticks.
pub(crate) struct Poller {
    poll: mio::Poll,
    events: Events,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        Ok(Self { poll: mio::Poll::new()?, events: Events::with_capacity(1024) })
    }

    /// Has the runtime report when a socket is ready, until the result is dropped.
    pub fn watch_with_runtime(&self) -> io::Result<AsyncFd<OwnedFd>> {
        watch_with_runtime(self.poll.registry().as_fd().try_clone_to_owned()?)
    }

    /// Closing the socket ends this.
    pub fn watch(&self, stream: &mut TcpStream, index: u32) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(stream, Token(index as usize), interest)
    }

    /// Reports each socket that has become ready since the last call. It does not wait.
    pub fn take_ready(&mut self, mut report: impl FnMut(SocketReadiness)) {
        loop {
            // The call is interrupted only if it waits, and has no other way to fail.
            let _ = self.poll.poll(&mut self.events, Some(Duration::ZERO));
            let mut count = 0;
            for event in &self.events {
                count += 1;
                let has_hung_up = event.is_read_closed() || event.is_error();
                report(SocketReadiness {
                    index: event.token().0 as u32,
                    is_readable: event.is_readable() || has_hung_up,
                    is_writable: event.is_writable() || event.is_write_closed(),
                    has_hung_up,
                });
            }
            if count < self.events.capacity() {
                return;
            }
        }
    }
}
