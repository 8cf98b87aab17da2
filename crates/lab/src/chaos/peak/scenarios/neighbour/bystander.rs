//! A modest tenant that keeps making one of each kind of request that a flood could crowd out.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use http::Method;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::client::{Client, complete, noise};

const STREAMS: u32 = 16;
const READ_BYTES: usize = 20 << 10;
const APPEND_BYTES: usize = 64 << 10;

pub struct Bystander {
    failures: Arc<Mutex<Vec<String>>>,
    _probes: JoinSet<()>,
}

#[derive(Clone, Copy, Debug)]
enum Probe {
    Read,
    Append,
    Listing,
    NewConnection,
}

impl Bystander {
    pub async fn start(clients: Vec<Client>) -> Result<Self> {
        for stream in 0..STREAMS {
            complete(clients[0].append(&format!("bystander/read/{stream}"), noise(READ_BYTES)))
                .await?;
        }
        let (failures, mut probes) = (Arc::<Mutex<Vec<_>>>::default(), JoinSet::new());
        for client in clients {
            for probe in [Probe::Read, Probe::Append, Probe::Listing, Probe::NewConnection] {
                let (client, failures) = (client.clone(), failures.clone());
                probes.spawn(async move {
                    loop {
                        if let Err(error) = probe.send(&client).await {
                            failures.lock().push(format!("the bystander's {probe:?}: {error:#}"));
                        }
                        sleep(probe.pause()).await;
                    }
                });
            }
        }
        Ok(Self { failures, _probes: probes })
    }

    /// Those since the last call.
    pub fn take_failures(&self) -> Vec<String> {
        std::mem::take(&mut self.failures.lock())
    }
}

impl Probe {
    fn pause(self) -> Duration {
        Duration::from_millis(if matches!(self, Self::Listing) { 500 } else { 50 })
    }

    async fn send(self, client: &Client) -> Result<()> {
        let stream = rand::random_range(0..STREAMS);
        let readable = format!("/v1/stream/bystander/read/{stream}");
        complete(match self {
            Self::Read => client.request(Method::GET, &readable),
            Self::Append => client.append(&format!("bystander/{stream}"), noise(APPEND_BYTES)),
            Self::Listing => client.request(Method::GET, "/v1/streams?prefix=bystander/"),
            Self::NewConnection => {
                Client::new(&client.url, &client.token)?.request(Method::HEAD, &readable)
            }
        })
        .await
    }
}
