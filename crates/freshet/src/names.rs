//! The HTTP client for admin ports and identity providers, which finds its hosts by [`freshet_names`].

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use reqwest::ClientBuilder;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};

/// The library divides the limit on connecting among a name's addresses, so a dead one leaves time for the next.
pub fn http_client(timeout: Duration) -> ClientBuilder {
    ClientBuilder::new()
        .timeout(timeout)
        .connect_timeout(timeout)
        .dns_resolver(Arc::new(CachedNames))
}

struct CachedNames;

impl Resolve for CachedNames {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let addresses = freshet_names::look_up(name.as_str()).await?;
            Ok(Box::new(addresses.into_iter().map(|it| SocketAddr::new(it, 0))) as Addrs)
        })
    }
}
