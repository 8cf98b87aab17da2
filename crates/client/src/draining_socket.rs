//! A socket whose far end may close it without costing the answers that have already arrived.
//!
//! After its `GOAWAY` and its last response, a node closes the connection. The client may still be writing to it,
//! and at that error hyper would fail every open request, with the answers unread. So such a write is dropped,
//! and hyper learns of the end by reading up to it.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub struct DrainingSocket(pub TcpStream);

impl AsyncRead for DrainingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for DrainingSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, pieces).map(|written| {
            written.or_else(|error| match error.kind() {
                ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => {
                    Ok(pieces.iter().map(|piece| piece.len()).sum())
                }
                _ => Err(error),
            })
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn writes_to_a_closed_connection_cost_no_answer_that_has_arrived() -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut socket = DrainingSocket(TcpStream::connect(listener.local_addr()?).await?);
        listener.accept().await?.0.write_all(b"answer").await?;
        for _ in 0..100 {
            socket.write_all(b"late").await?;
        }
        let mut answer = [0; 6];
        socket.read_exact(&mut answer).await?;
        assert_eq!(&answer, b"answer");
        Ok(())
    }
}
