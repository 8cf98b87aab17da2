//! Listening sockets, set up for very many connections.

use std::io;
use std::net::SocketAddr;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};

/// The length of the accept queue, which the kernel may cap. When a node dies, all of its clients
/// connect to the others at once.
const BACKLOG: u32 = 65_535;

/// Listens on `address`. An error names `flag`, the flag that sets the address.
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

/// Raises the limit on open files to its maximum. Each connection is a file, and the usual soft
/// limit of 1,024 exists only for programs that use `select`.
pub fn use_all_allowed_files() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!(%error, files = limit.current, "the limit on open files stays as it is");
    }
}
