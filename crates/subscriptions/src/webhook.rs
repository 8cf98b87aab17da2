//! Sends webhooks, and keeps them from private addresses (server-side request forgery).
//!
//! A name is checked as it is resolved for a connection, so changing its address later does not help
//! an attacker. Redirects are not followed, and no proxy is used.

use std::error::Error;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use http::header::CONTENT_TYPE;
use ipnet::IpNet;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::redirect::Policy;
use reqwest::{Client, Url};
use tokio::sync::OnceCell;

use super::answer::AnswerOutline;
use super::config::MAX_TEXT_BYTES;
use freshet_request::auth::ip_address;

pub type DeliveryError = Box<dyn Error + Send + Sync>;

/// The ranges of IANA's special-purpose registries that are not the public internet's, or that embed
/// an IPv4 address, and Azure's address for its platform. The last three are all of IPv6 outside
/// `2000::/3`.
static PRIVATE_NETWORKS: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
    "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 168.63.129.16/32 169.254.0.0/16 172.16.0.0/12 \
     192.0.0.0/24 192.0.2.0/24 192.88.99.0/24 192.168.0.0/16 198.18.0.0/15 198.51.100.0/24 \
     203.0.113.0/24 224.0.0.0/3 2001::/23 2001:db8::/32 2002::/16 3fff::/20 ::/3 4000::/2 8000::/1"
        .split(' ')
        .map(|network| network.parse().expect("it is a constant"))
        .collect()
});

/// Where a node may send webhooks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WebhookTargets {
    /// To public addresses, by HTTPS.
    Public,
    /// Also to `http://localhost` and `http://127.0.0.x`, the protocol's exception for development.
    PublicAndLoopback,
}

impl WebhookTargets {
    /// Parses a webhook's URL, or says what is wrong with it.
    pub(super) fn check(self, text: &str) -> Result<Url, &'static str> {
        let url = Url::parse(text).ok().filter(|_| text.len() <= MAX_TEXT_BYTES);
        let url = url.ok_or("give the webhook an absolute URL of at most 2,048 bytes")?;
        let host = url.host_str().unwrap_or_default();
        let address = ip_address(host);
        let is_loopback = host == "localhost" || address.is_some() && host.starts_with("127.0.0.");
        match url.scheme() {
            "http" if is_loopback && self == Self::PublicAndLoopback => Ok(url),
            "https" if !is_loopback && address.is_none_or(is_public) => Ok(url),
            _ => Err("give the webhook an https:// URL with a public address; \
                      http://localhost works only on nodes with --allow-loopback-webhooks"),
        }
    }
}

fn is_public(address: IpAddr) -> bool {
    !PRIVATE_NETWORKS.iter().any(|network| network.contains(&address))
}

/// A resolver that gives only the addresses that its function allows.
struct FilteringResolver(fn(IpAddr) -> bool);

impl Resolve for FilteringResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let is_allowed = self.0;
        Box::pin(async move {
            let found = tokio::net::lookup_host((name.as_str(), 0)).await?;
            let allowed: Vec<SocketAddr> = found.filter(|it| is_allowed(it.ip())).collect();
            if allowed.is_empty() {
                return Err("the host has only private addresses".into());
            }
            Ok(Box::new(allowed.into_iter()) as Addrs)
        })
    }
}

/// Each client is built for its first webhook, since loading the system's authorities takes memory.
pub struct WebhookSender {
    pub targets: WebhookTargets,
    public: OnceCell<Client>,
    loopback: OnceCell<Client>,
}

impl WebhookSender {
    pub fn new(targets: WebhookTargets) -> Self {
        Self { targets, public: OnceCell::new(), loopback: OnceCell::new() }
    }

    /// Returns whether the receiver has answered `{"done": true}`.
    pub async fn post(
        &self,
        url: &str,
        signature: String,
        body: String,
        timeout: Duration,
    ) -> Result<bool, DeliveryError> {
        let url = self.targets.check(url)?;
        let request = self.client_for(&url).await?.post(url).timeout(timeout).body(body);
        let request =
            request.header(CONTENT_TYPE, "application/json").header("webhook-signature", signature);
        // A URL may hold a secret, which must stay out of the log.
        let mut response = request.send().await.map_err(reqwest::Error::without_url)?;
        if !response.status().is_success() {
            return Err(format!("the receiver answered {}", response.status()).into());
        }
        let mut answer = AnswerOutline::default();
        while answer.may_be_object()
            && let Some(chunk) = response.chunk().await.map_err(reqwest::Error::without_url)?
        {
            answer.add(&chunk)?;
        }
        Ok(answer.says_done())
    }

    async fn client_for(&self, url: &Url) -> reqwest::Result<&Client> {
        let builder = |is_allowed| {
            // The limit on connecting is divided among a name's addresses, so a dead one leaves time for the next.
            let builder =
                Client::builder().connect_timeout(freshet_request::timing::MIN_WEBHOOK_TIMEOUT);
            let builder = builder.no_proxy().redirect(Policy::none());
            builder.pool_max_idle_per_host(0).dns_resolver(Arc::new(FilteringResolver(is_allowed)))
        };
        if url.scheme() == "https" {
            return self.public.get_or_try_init(async || builder(is_public).build()).await;
        }
        let build = async || builder(|it| it.is_loopback()).tls_certs_only([]).build();
        self.loopback.get_or_try_init(build).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_private_address_is_refused_however_it_is_spelt() {
        let hosts = "10.0.0.1 169.254.169.254 100.64.0.1 0 2130706433 0x7f.1 127.1.1.1 localhost \
                     a@192.168.0.1 [::1] [::ffff:10.0.0.1] [64:ff9b::a00:1] [fd00::1] [fe80::1]";
        for host in hosts.split(' ') {
            let url = format!("https://{host}/");
            assert!(WebhookTargets::PublicAndLoopback.check(&url).is_err(), "{url}");
        }
        for url in ["https://example.com/", "https://1.1.1.1/", "https://[2606:4700::1111]/"] {
            assert!(WebhookTargets::Public.check(url).is_ok(), "{url}");
        }
    }

    #[test]
    fn plain_http_is_only_for_loopback_in_development() {
        for url in ["http://localhost:1/", "http://127.0.0.2/"] {
            assert!(WebhookTargets::PublicAndLoopback.check(url).is_ok(), "{url}");
            assert!(WebhookTargets::Public.check(url).is_err(), "{url}");
        }
        for url in ["http://example.com/", "http://127.0.0.example.com/", "file:///etc/passwd"] {
            assert!(WebhookTargets::PublicAndLoopback.check(url).is_err(), "{url}");
        }
    }

    #[tokio::test]
    async fn a_name_with_a_private_address_is_not_connected_to() {
        let resolve =
            |is_allowed| FilteringResolver(is_allowed).resolve("localhost".parse().unwrap());
        assert!(resolve(|_| true).await.is_ok());
        assert!(resolve(is_public).await.is_err());
    }
}
