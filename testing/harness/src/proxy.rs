//! A TCP listener that hands each connection to a task, and a copy loop that can be held still.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;

/// Dropping it closes the port. Connections go on until one of their ends closes them.
pub struct Proxy {
    address: SocketAddr,
    accepting: JoinHandle<()>,
}

impl Proxy {
    pub fn open<F>(
        address: SocketAddr,
        mut handle: impl FnMut(TcpStream) -> F + Send + 'static,
    ) -> Result<Self>
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        let listener = freshet_fake_s3::listen(address)?;
        let accepting = tokio::spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((socket, _)) => {
                        drop(socket.set_nodelay(true));
                        tokio::spawn(handle(socket));
                    }
                    // Out of file descriptors, most likely, until some connection ends.
                    Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        });
        Ok(Self { address, accepting })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Returns once the port is closed.
    pub async fn close(mut self) {
        self.accepting.abort();
        drop((&mut self.accepting).await);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.accepting.abort();
    }
}

pub async fn connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

/// Copies until the end of `from`. Bytes, the end and errors alike wait for `passable`.
pub async fn forward<F: Future<Output = ()>>(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    passable: impl Fn() -> F,
) {
    let mut buffer = Vec::with_capacity(64 << 10);
    loop {
        buffer.clear();
        let read = from.read_buf(&mut buffer).await;
        passable().await;
        if !matches!(read, Ok(1..)) || to.write_all(&buffer).await.is_err() {
            break;
        }
    }
    drop(to.shutdown().await);
}
