//! Byte streams between nodes.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OnceCell;

use crate::real::is_on_control_thread;

/// A byte stream in both directions.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub type Connection = Box<dyn Duplex>;

/// The network between nodes. Both methods may be called on the control thread or on the requests'
/// threads, and a connection may then be handed from the former to the latter.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Fails with [`io::ErrorKind::ConnectionRefused`] if the machine is up and nobody listens.
    async fn connect(&self, address: &str) -> io::Result<Connection>;
    async fn accept(&self) -> io::Result<Connection>;
}

/// The real network.
pub struct Tcp {
    socket: std::net::TcpListener,
    /// The listener is registered with the runtime that first accepts, so that its wake-ups do not
    /// wait for a busier runtime.
    listener: OnceCell<TcpListener>,
}

impl Tcp {
    pub fn new(listener: TcpListener) -> io::Result<Self> {
        Ok(Self { socket: listener.into_std()?, listener: OnceCell::new() })
    }
}

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        MigratingSocket::open(freshet_names::connect(address).await?)
    }

    async fn accept(&self) -> io::Result<Connection> {
        let register = async || TcpListener::from_std(self.socket.try_clone()?);
        MigratingSocket::open(self.listener.get_or_try_init(register).await?.accept().await?.0)
    }
}

/// A TCP stream that re-registers with its user's runtime once it has left the control thread.
/// Otherwise that one thread would handle the readiness events of all peer traffic.
struct MigratingSocket {
    /// `None` if the move failed.
    stream: Option<TcpStream>,
    is_on_control: bool,
}

impl MigratingSocket {
    fn open(stream: TcpStream) -> io::Result<Connection> {
        stream.set_nodelay(true)?;
        Ok(Box::new(Self { stream: Some(stream), is_on_control: is_on_control_thread() }))
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if self.is_on_control && !is_on_control_thread() {
            self.is_on_control = false;
            let moved = self.stream.take().map(|stream| TcpStream::from_std(stream.into_std()?));
            self.stream = moved.transpose()?;
        }
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for MigratingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for MigratingSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream()?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(context)
    }
}
