//! A round-robin TCP balancer, as clients would have in front of a cluster.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::net::TcpStream;

use crate::port::Port;
use crate::proxy::{Proxy, connect};

pub struct Balancer {
    backends: Arc<Mutex<Vec<SocketAddr>>>,
    _proxy: Proxy,
    port: Port,
}

impl Balancer {
    pub fn open() -> Result<Self> {
        let port = Port::claim()?;
        let backends = Arc::new(Mutex::new(Vec::new()));
        let rota = backends.clone();
        let proxy = Proxy::open(port.address(), move |client| {
            let mut rota = rota.lock();
            let step = rota.len().min(1);
            rota.rotate_left(step);
            relay(client, rota.clone())
        })?;
        Ok(Self { backends, _proxy: proxy, port })
    }

    pub fn add(&self, backend: SocketAddr) {
        self.backends.lock().push(backend);
    }

    pub fn url(&self) -> String {
        self.port.url()
    }
}

/// Joins `client` to the first of `backends` that takes a connection.
async fn relay(mut client: TcpStream, backends: Vec<SocketAddr>) -> io::Result<()> {
    for backend in backends {
        if let Ok(mut server) = connect(backend).await {
            return tokio::io::copy_bidirectional(&mut client, &mut server).await.map(drop);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn connections_take_turns_and_pass_over_a_dead_backend() {
        let balancer = Balancer::open().unwrap();
        let ports = [(); 3].map(|()| Port::claim().unwrap());
        let mut backends = Vec::new();
        for (name, port) in (0..).zip(&ports) {
            let say_name = move |mut socket: TcpStream| async move { socket.write_u8(name).await };
            backends.push(Proxy::open(port.address(), say_name).unwrap());
            balancer.add(port.address());
        }
        let six_answers = async || {
            let mut counts = [0; 3];
            for _ in 0..6 {
                let mut socket = connect(balancer.port.address()).await.unwrap();
                counts[usize::from(socket.read_u8().await.unwrap())] += 1;
            }
            counts
        };
        assert_eq!(six_answers().await, [2, 2, 2]);
        backends.remove(0).close().await;
        assert_eq!(six_answers().await, [0, 4, 2]);
    }
}
