//! The flags for authentication and TLS, and how they are applied to the node's three ports.

mod certificate;
mod oidc;
mod peers;
mod watch;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{ArgGroup, Args, ValueEnum};
use freshet_host::{Network, Tcp};
use freshet_http::{AllowedHosts, AllowedOrigins, Keyring, Port, Tenants, WebhookTargets};
use freshet_node::NodeConfig;
use rustls::pki_types::ServerName;
use tokio::net::TcpListener;

use self::certificate::Certificate;
use self::oidc::OidcFlags;
use self::watch::watch;

#[derive(Args)]
#[command(next_help_heading = "Security", group(ArgGroup::new("authentication").multiple(true)))]
pub struct SecurityFlags {
    // Gains access control, for about 1 µs of a request's 11. Off because a first node on loopback
    // should need no keys. Turn it on before anyone else can reach a port. See `journal/decisions/tokens.md`.
    /// Ask every request for a token signed by one of these keys (see `freshet key`). Changes to
    /// the file take effect within seconds
    #[arg(long, env = "FRESHET_AUTH_KEYS", value_name = "FILE", group = "authentication")]
    auth_keys: Option<PathBuf>,
    // Bounds the harm of a leaked token; that was not measured. Off because it ends tokens before
    // their issuer meant to. Turn it on if you do not control their expiry. `journal/decisions/tenants.md` is
    // about leaked tokens, though not this flag.
    /// End every token this long after it was issued, whatever its own expiry
    #[arg(long, env = "FRESHET_MAX_TOKEN_LIFETIME", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration, requires = "authentication")]
    max_token_lifetime: Option<Duration>,
    // Gains limits and usage. Off because every request is then counted, and each node appends its
    // counts every 10 s: an append took 52.2 µs against 48.9, within the runs' spread. Turn it on
    // when customers share a cluster. See `journal/decisions/tenants.md`.
    /// Record each subject's usage, and enforce its limits (see `freshet tenant`). Give it to every
    /// node or to none
    #[arg(long, env = "FRESHET_TENANTS", requires = "authentication")]
    tenants: bool,
    // Spares the keys, and a token's 1 µs or so of each request. Off so that no node is left open
    // by mistake. Turn it on only where the network or a proxy keeps strangers out. See
    // `journal/decisions/tokens.md` and `journal/decisions/browsers.md`.
    /// Listen beyond loopback without --auth-keys. Whoever reaches a port can do anything
    #[arg(long, env = "FRESHET_ALLOW_ANONYMOUS")]
    allow_anonymous: bool,
    // Gains webhooks on one machine; that was not measured. Off because a client could run admin
    // commands that way. Turn it on only for development. See
    // `journal/bugs/bug-37-loopback-webhooks.md`.
    /// Let subscriptions send webhooks to `http://localhost`, for development. Whoever may create one
    /// can then make this node post to any port on its machine
    #[arg(long, env = "FRESHET_ALLOW_LOOPBACK_WEBHOOKS")]
    allow_loopback_webhooks: bool,
    /// The web pages that may call the API: `*`, `loopback`, `none`, or origins with commas between
    /// them [default: `*` with --auth-keys, and otherwise `loopback`]
    #[arg(long, env = "FRESHET_ALLOW_ORIGINS", value_name = "ORIGINS")]
    allow_origins: Option<AllowedOrigins>,
    /// The host names that requests may be sent to, besides localhost, IP addresses and those in
    /// --url and --advertise: `*`, or names with commas between them [default: `*` with --auth-keys]
    #[arg(long, env = "FRESHET_ALLOW_HOSTS", value_name = "NAMES")]
    allow_hosts: Option<AllowedHosts>,

    // Gains encryption, for about 1 µs a request, and 14 KB for a waiting reader in place of 6. Off
    // because it needs a certificate. Turn it on wherever the network is not trusted. See
    // `journal/decisions/tokens.md` and `journal/decisions/waiting-readers.md`.
    /// Speak TLS with this chain of certificates, in PEM. It is read again when it changes
    #[arg(long, env = "FRESHET_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(long, env = "FRESHET_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The ports that speak TLS [default: all three]
    #[arg(long, env = "FRESHET_TLS_PORTS", value_name = "PORTS", requires = "tls_cert")]
    #[arg(value_delimiter = ',')]
    tls_ports: Vec<PortKind>,
    /// The certificate authorities that sign other nodes' certificates, in PEM [default: the
    /// system's]
    #[arg(long, env = "FRESHET_PEER_CA", value_name = "FILE", requires = "tls_cert")]
    peer_ca: Option<PathBuf>,
    /// A name that every node's certificate has [default: each node's advertised host]
    #[arg(long, env = "FRESHET_PEER_NAME", value_name = "NAME", requires = "tls_cert")]
    #[arg(value_parser = peers::server_name)]
    peer_name: Option<ServerName<'static>>,

    #[command(flatten)]
    oidc: OidcFlags,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum PortKind {
    Clients,
    Admin,
    Peers,
}

impl SecurityFlags {
    pub fn webhook_targets(&self) -> WebhookTargets {
        match self.allow_loopback_webhooks {
            true => WebhookTargets::PublicAndLoopback,
            false => WebhookTargets::Public,
        }
    }

    /// Refuses a listener beyond loopback that lets anybody in, or whose traffic would let an
    /// eavesdropper in. Peers always prove that they know the cluster's secret.
    pub fn check_exposure(
        &self,
        kind: PortKind,
        flag: &str,
        address: SocketAddr,
        allow_plaintext: bool,
    ) -> anyhow::Result<()> {
        if address.ip().to_canonical().is_loopback() {
            return Ok(());
        }
        if kind == PortKind::Peers || self.requires_tokens() {
            ensure!(
                self.encrypts(kind) || allow_plaintext,
                "{flag} {address} would show its traffic to the network; encrypt that port with \
                 --tls-cert and --tls-key, or give --allow-plaintext"
            );
        } else {
            ensure!(
                self.allow_anonymous,
                "{flag} {address} would let in anybody who can reach it; \
                 give --auth-keys (see `freshet key new --help`), or --allow-anonymous"
            );
        }
        Ok(())
    }

    fn requires_tokens(&self) -> bool {
        self.auth_keys.is_some() || self.oidc.is_given()
    }

    pub fn scheme(&self, kind: PortKind) -> &'static str {
        if self.encrypts(kind) { "https" } else { "http" }
    }

    fn encrypts(&self, kind: PortKind) -> bool {
        self.tls_cert.is_some() && (self.tls_ports.is_empty() || self.tls_ports.contains(&kind))
    }

    /// Reads the files, and goes on watching them.
    pub fn load(&self) -> anyhow::Result<PortSecurity<'_>> {
        let keyring = self.requires_tokens().then(|| self.load_keyring());
        let pair = self.tls_cert.clone().zip(self.tls_key.clone());
        let certificate = pair.map(|(chain, key)| Certificate::watch(chain, key));
        Ok(PortSecurity {
            flags: self,
            keyring: keyring.transpose()?,
            certificate: certificate.transpose()?,
        })
    }

    fn load_keyring(&self) -> anyhow::Result<Arc<Keyring>> {
        let tenants = Tenants::new(self.tenants);
        let keyring = Arc::new(Keyring::new(self.oidc.start()?, self.max_token_lifetime, tenants));
        if let Some(keys) = self.auth_keys.clone() {
            let watched = keyring.clone();
            watch([keys], move |[keys]| Ok(watched.trust(keys)?))?;
        }
        Ok(keyring)
    }
}

/// The keys and the certificate, ready to be put on ports.
pub struct PortSecurity<'a> {
    flags: &'a SecurityFlags,
    keyring: Option<Arc<Keyring>>,
    certificate: Option<Arc<Certificate>>,
}

impl PortSecurity<'_> {
    pub fn port(&self, kind: PortKind, listener: TcpListener, config: &NodeConfig) -> Port {
        let tls = self.certificate(kind).map(|it| it.settings(&["h2", "http/1.1"]));
        // Without tokens, only these two checks keep a web page from using its visitor's node.
        let (origins, hosts) = match self.keyring {
            Some(_) => (AllowedOrigins::Any, AllowedHosts::Any),
            None => (AllowedOrigins::Loopback, AllowedHosts::Only([].into())),
        };
        let origins = self.flags.allow_origins.clone().unwrap_or(origins);
        let hosts = self.flags.allow_hosts.clone().unwrap_or(hosts);
        let hosts = hosts.with(&config.url).with(&config.peer_address);
        Port { listener, tls, keyring: self.keyring.clone(), origins, hosts }
    }

    /// Builds the network between nodes. `advertised` is the address that the other nodes will
    /// dial.
    pub fn network(
        &self,
        listener: TcpListener,
        advertised: &str,
    ) -> anyhow::Result<Arc<dyn Network>> {
        let Some(certificate) = self.certificate(PortKind::Peers) else {
            return Ok(Arc::new(Tcp::new(listener)?));
        };
        let authorities = peers::Authorities::watch(self.flags.peer_ca.clone())
            .context("cannot use --peer-ca")?;
        let name = self.flags.peer_name.clone();
        Ok(Arc::new(peers::TlsNetwork::new(
            Tcp::new(listener)?,
            certificate,
            authorities,
            name,
            advertised,
        )?))
    }

    fn certificate(&self, kind: PortKind) -> Option<&Arc<Certificate>> {
        self.certificate.as_ref().filter(|_| self.flags.encrypts(kind))
    }
}
