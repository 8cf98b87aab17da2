//! How a store's client finds its host: by [`freshet_names`], so that a slow name server fails no connection.

use std::sync::Arc;

use object_store::ClientOptions;
use object_store::client::{DnsFuture, DnsResolver};

pub fn with_cached_names(options: &ClientOptions) -> ClientOptions {
    options.clone().with_dns_resolver(Arc::new(StoreResolver))
}

#[derive(Debug)]
struct StoreResolver;

impl DnsResolver for StoreResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let host = host.to_owned();
        Box::pin(async move { Ok(freshet_names::look_up_shuffled(&host).await?) })
    }
}
