//! The flags for an OpenID Connect identity provider, and the fetching of its keys.

use std::net::IpAddr;
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use freshet_http::{GrantRule, IdentityProvider};
use reqwest::redirect::Policy;
use reqwest::{Client, Url};
use serde::Deserialize;
use tracing::{info, warn};

use crate::timing::FETCH_PROVIDER_KEYS_TIMEOUT;

/// The size limit of a discovery document or a set of keys.
const MAX_DOCUMENT_BYTES: usize = 1 << 20;

#[derive(Args)]
#[command(next_help_heading = "Identity provider")]
pub struct OidcFlags {
    // Spares a second service that mints tokens; that was not measured. Off because it needs a
    // provider and rules. Turn it on if your users already sign in with one. See
    // `journal/decisions/tenants.md`.
    /// Also accept the tokens of this OpenID Connect provider. Give it exactly as their `iss` has it
    #[arg(long, env = "FRESHET_OIDC_ISSUER", value_name = "URL", group = "authentication")]
    #[arg(requires = "oidc_audience", requires = "oidc_grant")]
    oidc_issuer: Option<String>,
    /// What the `aud` of those tokens must include
    #[arg(long, env = "FRESHET_OIDC_AUDIENCE", value_name = "NAME", requires = "oidc_issuer")]
    oidc_audience: Option<String>,
    /// Rights that are made from their claims, such as 'read,append=users/{sub}/' or 'admin if
    /// groups=operators'. Repeat it, or put `;` between rules
    #[arg(long, env = "FRESHET_OIDC_GRANT", value_name = "RULE", requires = "oidc_issuer")]
    #[arg(value_delimiter = ';')]
    oidc_grant: Vec<GrantRule>,
    /// The claim that names the tenant
    #[arg(long, env = "FRESHET_OIDC_SUBJECT", value_name = "CLAIM", default_value = "sub")]
    oidc_subject: String,
    /// Where the provider's keys are [default: as the issuer's discovery document says]
    #[arg(long, env = "FRESHET_OIDC_JWKS", value_name = "URL", requires = "oidc_issuer")]
    oidc_jwks: Option<String>,
}

#[derive(Deserialize)]
struct DiscoveryDocument {
    issuer: String,
    jwks_uri: String,
}

struct KeyFetcher {
    http: Client,
    issuer: String,
    /// The URL of the keys, if it was given or has been discovered.
    keys_url: Option<Url>,
    is_url_given: bool,
    provider: Arc<IdentityProvider>,
}

impl OidcFlags {
    pub fn is_given(&self) -> bool {
        self.oidc_issuer.is_some()
    }

    /// Begins to fetch the provider's keys. The node does not wait for them, so that it can start and
    /// serve its own tokens while the provider is down.
    pub fn start(&self) -> anyhow::Result<Option<Arc<IdentityProvider>>> {
        let Some(fetcher) = self.fetcher()? else { return Ok(None) };
        let provider = fetcher.provider.clone();
        tokio::spawn(fetcher.run_forever());
        Ok(Some(provider))
    }

    fn fetcher(&self) -> anyhow::Result<Option<KeyFetcher>> {
        let Some((issuer, audience)) = self.oidc_issuer.clone().zip(self.oidc_audience.as_ref())
        else {
            return Ok(None);
        };
        let first_url = safe_url(self.oidc_jwks.as_ref().unwrap_or(&issuer))?;
        let mut http =
            crate::names::http_client(FETCH_PROVIDER_KEYS_TIMEOUT).redirect(Policy::none());
        if first_url.scheme() == "http" {
            // A container may have no authorities, which matters only if they are needed.
            http = http.no_proxy().tls_certs_only([]);
        }
        let rules = self.oidc_grant.clone();
        let provider =
            Arc::new(IdentityProvider::new(&issuer, audience, &self.oidc_subject, rules));
        let is_url_given = self.oidc_jwks.is_some();
        let keys_url = is_url_given.then_some(first_url);
        Ok(Some(KeyFetcher { http: http.build()?, issuer, keys_url, is_url_given, provider }))
    }
}

impl KeyFetcher {
    /// Logs each change between success and failure. After a failure the last keys stay in force.
    async fn run_forever(mut self) {
        let mut last_outcome = None;
        loop {
            let outcome = self.fetch_keys().await.map_err(|error| format!("{error:#}"));
            match &outcome {
                _ if last_outcome.as_ref() == Some(&outcome) => {}
                Ok(()) => info!(issuer = self.issuer, "fetched the identity provider's keys"),
                Err(error) => warn!("cannot fetch the identity provider's keys: {error}"),
            }
            last_outcome = Some(outcome);
            self.provider.keys_due().await;
        }
    }

    async fn fetch_keys(&mut self) -> anyhow::Result<()> {
        let url = match self.keys_url.clone() {
            Some(given) if self.is_url_given => given,
            // A provider may move its keys, and leave withdrawn ones at the old place.
            last => self.discover().await.or_else(|error| last.ok_or(error))?,
        };
        self.keys_url = Some(url.clone());
        self.provider.trust(&self.get(&url).await?).with_context(|| format!("cannot use {url}"))
    }

    /// Finds the URL of the keys, by OpenID Connect Discovery.
    async fn discover(&self) -> anyhow::Result<Url> {
        let base = self.issuer.trim_end_matches('/');
        let url = safe_url(&format!("{base}/.well-known/openid-configuration"))?;
        let DiscoveryDocument { issuer, jwks_uri } = serde_json::from_slice(&self.get(&url).await?)
            .with_context(|| format!("{url} is no discovery document; give --oidc-jwks"))?;
        ensure!(issuer == self.issuer, "give --oidc-issuer as the provider does: {issuer}");
        safe_url(&jwks_uri)
    }

    async fn get(&self, url: &Url) -> anyhow::Result<Vec<u8>> {
        let mut response = self.http.get(url.clone()).send().await?;
        ensure!(response.status().is_success(), "{url} answered {}", response.status());
        let mut body = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            body.extend(chunk);
            ensure!(body.len() <= MAX_DOCUMENT_BYTES, "{url} is too large");
        }
        Ok(body)
    }
}

/// Parses a URL from which keys may come. Whoever could change them on the way could sign tokens.
fn safe_url(text: &str) -> anyhow::Result<Url> {
    let url = Url::parse(text).with_context(|| format!("{text} is no URL"))?;
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback());
    let is_safe = url.scheme() == "https" || url.scheme() == "http" && is_loopback;
    ensure!(is_safe, "reach the identity provider by https:// or on loopback, and not at {url}");
    Ok(url)
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// Answers one request with this body, and returns its path.
    async fn answer(listener: &TcpListener, body: impl ToString) -> String {
        let mut connection = BufReader::new(listener.accept().await.unwrap().0);
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert!(connection.read_line(&mut head).await.unwrap() > 0);
        }
        let response = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{}", body.to_string());
        connection.write_all(response.as_bytes()).await.unwrap();
        head.split(' ').nth(1).unwrap().to_owned()
    }

    #[tokio::test]
    async fn the_keys_are_fetched_from_where_the_discovery_document_last_had_them() {
        const DISCOVERY: &str = "/.well-known/openid-configuration";
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let issuer = format!("http://{}", listener.local_addr().unwrap());
        let flags = OidcFlags {
            oidc_issuer: Some(issuer.clone()),
            oidc_audience: Some("freshet".into()),
            oidc_grant: Vec::new(),
            oidc_subject: "sub".into(),
            oidc_jwks: None,
        };
        let key = json!({"kty": "OKP", "crv": "Ed25519", "kid": "key", "x": "A".repeat(43)});
        let mut fetcher = flags.fetcher().unwrap().unwrap();
        for (named, fetched) in [(Some("/old"), "/old"), (Some("/new"), "/new"), (None, "/new")] {
            let document =
                named.map(|it| json!({"issuer": issuer, "jwks_uri": issuer.clone() + it}));
            let provider = async {
                assert_eq!(answer(&listener, json!(document)).await, DISCOVERY);
                assert_eq!(answer(&listener, json!({"keys": [key]})).await, fetched);
            };
            tokio::join!(fetcher.fetch_keys(), provider).0.unwrap();
        }
    }
}
