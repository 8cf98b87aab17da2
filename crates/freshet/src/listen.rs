//! Listening sockets that can take a crowd.

use std::io;
use std::net::SocketAddr;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};

/// When a node dies, all of its clients come to the others at once. The kernel may cap this.
const BACKLOG: u32 = 65_535;

/// `flag` is the one that chose the address, for the advice.
pub fn listen(address: SocketAddr, flag: &str) -> anyhow::Result<TcpListener> {
    bind(address)
        .with_context(|| format!("cannot listen on {address} (choose another with {flag})"))
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Each connection is a file, and the usual soft limit of 1,024 is only there for `select`.
pub fn use_all_allowed_files() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!(%error, files = limit.current, "the limit on open files stays as it is");
    }
}
