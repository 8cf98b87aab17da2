//! TLS between nodes. The certificate authenticates the listener. Inside the connection, both sides
//! then prove that they know the cluster's secret.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{bail, ensure};
use async_trait::async_trait;
use freshet_client::explain_tls;
use freshet_host::{Connection, Network, Newcomers, Tcp};
use parking_lot::RwLock;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, RootCertStore};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::certificate::Certificate;
use super::watch;
use crate::timing;

pub struct TlsNetwork {
    tcp: Tcp,
    acceptor: TlsAcceptor,
    authorities: Arc<Authorities>,
    /// The name expected in every peer's certificate, in place of its host.
    name: Option<ServerName<'static>>,
    /// The handshakes under way. They run concurrently, so that a silent caller holds up no other.
    handshakes: Mutex<JoinSet<Option<Connection>>>,
    newcomers: parking_lot::Mutex<Newcomers>,
    quiet_until: parking_lot::Mutex<Instant>,
}

/// The authorities whose certificates this node accepts from its peers, kept current with their file.
#[derive(Default)]
pub struct Authorities(RwLock<Option<PeerTrust>>);

/// What follows from one set of authorities.
#[derive(Clone)]
struct PeerTrust {
    verifier: Arc<WebPkiServerVerifier>,
    connector: TlsConnector,
}

impl Authorities {
    /// The authorities in `file`, or else the system's.
    pub fn watch(file: Option<PathBuf>) -> anyhow::Result<Arc<Self>> {
        let authorities = Arc::<Self>::default();
        let watched = authorities.clone();
        match file {
            Some(file) => watch([file], move |[pem]| {
                watched.trust(CertificateDer::pem_slice_iter(pem).flatten().collect())
            })?,
            None => authorities.trust(rustls_native_certs::load_native_certs().certs)?,
        }
        Ok(authorities)
    }

    fn trust(&self, certificates: Vec<CertificateDer>) -> anyhow::Result<()> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates);
        ensure!(!roots.is_empty(), "no authority was found; give a file of certificates in PEM");
        let provider = Arc::new(default_provider());
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
        let settings = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_webpki_verifier(verifier.clone())
            .with_no_client_auth();
        *self.0.write() = Some(PeerTrust { verifier, connector: Arc::new(settings).into() });
        Ok(())
    }

    fn current(&self) -> PeerTrust {
        self.0.read().clone().expect("the first authorities are read at the start")
    }
}

impl TlsNetwork {
    /// Fails if this node would refuse its own certificate. Its peers would refuse it too, and
    /// nodes that cannot reach each other take each other for dead.
    pub fn new(
        tcp: Tcp,
        certificate: &Arc<Certificate>,
        authorities: Arc<Authorities>,
        name: Option<ServerName<'static>>,
        advertised: &str,
    ) -> anyhow::Result<Self> {
        let verifier = authorities.current().verifier;
        let tls = Self {
            tcp,
            acceptor: certificate.settings(&[]).into(),
            authorities,
            name,
            handshakes: Mutex::default(),
            newcomers: parking_lot::Mutex::default(),
            quiet_until: Instant::now().into(),
        };
        let chain = certificate.chain();
        let name = tls.name_at(advertised)?;
        let now = UnixTime::now();
        if let Err(error) = verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], now) {
            let why = describe_tls_error(&error);
            let advice = "see --peer-ca, --peer-name and --tls-ports";
            bail!("other nodes would refuse this one, since {why}; {advice}");
        }
        Ok(tls)
    }

    fn name_at(&self, address: &str) -> io::Result<ServerName<'static>> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        self.name.clone().map_or_else(|| server_name(host), Ok)
    }

    fn warn_of_tls_error(&self, address: &str, error: &io::Error) {
        let mut quiet_until = self.quiet_until.lock();
        let now = Instant::now();
        if error.kind() == io::ErrorKind::InvalidData && now >= *quiet_until {
            *quiet_until = now + timing::WARN_OF_PEER_TLS_EVERY;
            tracing::warn!(%address, error = %describe_tls_error(error), "TLS with a peer fails");
        }
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let socket = self.tcp.connect(address).await?;
        let handshake =
            self.authorities.current().connector.connect(self.name_at(address)?, socket);
        let encrypted = timeout(timing::PEER_TLS_HANDSHAKE_TIMEOUT, handshake).await?;
        Ok(Box::new(encrypted.inspect_err(|error| self.warn_of_tls_error(address, error))?))
    }

    async fn accept(&self) -> io::Result<Connection> {
        let mut handshakes = self.handshakes.lock().await;
        loop {
            tokio::select! {
                biased;
                Some(ended) = handshakes.join_next() => if let Ok(Some(connection)) = ended {
                    return Ok(connection);
                },
                socket = self.tcp.accept() => {
                    let handshake = timeout(timing::PEER_TLS_HANDSHAKE_TIMEOUT, self.acceptor.accept(socket?));
                    let displaced = self.newcomers.lock().add();
                    handshakes.spawn(async {
                        tokio::select! {
                            biased;
                            ended = handshake => Some(Box::new(ended.ok()?.ok()?) as _),
                            () = displaced => None,
                        }
                    });
                }
            }
        }
    }
}

fn describe_tls_error(error: &(dyn std::error::Error + 'static)) -> String {
    explain_tls(error).map_or_else(|| error.to_string(), Into::into)
}

pub fn server_name(host: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).map_err(io::Error::other)
}
