//! Byte streams between nodes.

use std::io;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

pub type Connection = Box<dyn Duplex>;

#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Fails with [`io::ErrorKind::ConnectionRefused`] if the machine is up and nobody listens.
    async fn connect(&self, address: &str) -> io::Result<Connection>;
    async fn accept(&self) -> io::Result<Connection>;
}

pub struct Tcp(pub TcpListener);

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        undelayed(TcpStream::connect(address).await?)
    }

    async fn accept(&self) -> io::Result<Connection> {
        undelayed(self.0.accept().await?.0)
    }
}

fn undelayed(stream: TcpStream) -> io::Result<Connection> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}
