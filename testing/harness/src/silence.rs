//! An address at which nothing answers, as when a machine or its zone is gone.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::wait::wait_for;

/// What becomes of a connection to a [`SilentHost`].
#[derive(Clone, Copy, Debug)]
pub enum Silence {
    /// Its packets are dropped.
    BlackHole,
    /// It is accepted, and never read.
    Hang,
}

/// Holds its address until it is dropped.
pub struct SilentHost {
    listener: TcpListener,
    _backlog: Vec<TcpStream>,
}

impl SilentHost {
    /// Waits until the address is free.
    pub async fn at(address: SocketAddr, silence: Silence) -> Result<Self> {
        let listen = async || {
            let socket = TcpSocket::new_v4()?;
            socket.set_reuseaddr(true)?;
            let backlog = if matches!(silence, Silence::Hang) { 4096 } else { 0 };
            Ok(socket.bind(address).and_then(|()| socket.listen(backlog)).ok())
        };
        let listener = wait_for("a free address", listen).await?;
        // Linux drops the packets that would overfill a listener's backlog.
        let (address, mut backlog) = (listener.local_addr()?, Vec::new());
        while matches!(silence, Silence::BlackHole)
            && let Ok(filler) =
                timeout(Duration::from_millis(50), TcpStream::connect(address)).await
        {
            backlog.push(filler?);
        }
        Ok(Self { listener, _backlog: backlog })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }
}
