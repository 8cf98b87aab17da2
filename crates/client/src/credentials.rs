//! The token that authenticates a client, and the certificate authorities that authenticate nodes.

use std::str::FromStr;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

use http::HeaderValue;
use parking_lot::RwLock;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::draining_socket::DrainingSocket;
use crate::{Error, explain_tls};

/// A bearer token, which is never printed. Clones are the same token, and are renewed together.
#[derive(Clone)]
pub struct Token(Arc<RwLock<HeaderValue>>);

impl Token {
    /// Replaces the token for all later requests. Call this before the old one expires, so that
    /// tails continue.
    pub fn renew(&self, text: &str) -> Result<(), Error> {
        *self.0.write() = bearer(text)?;
        Ok(())
    }

    /// The value for `Authorization`.
    pub fn header(&self) -> HeaderValue {
        self.0.read().clone()
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Ok(Self(Arc::new(RwLock::new(bearer(text)?))))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

fn bearer(text: &str) -> Result<HeaderValue, Error> {
    HeaderValue::try_from(format!("Bearer {}", text.trim())).map_err(|_| Error::Token)
}

/// The certificate authorities that are trusted to sign a node's certificate. By default, the
/// system's.
#[derive(Clone, Debug, Default)]
pub struct Trust(Arc<OnceLock<Arc<ClientConfig>>>);

impl Trust {
    /// The authorities whose certificates are in `pem`, and no others.
    pub fn only(pem: &[u8]) -> Result<Self, Error> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem).flatten());
        if roots.is_empty() {
            return Err(Error::Authority);
        }
        Ok(Self(Arc::new(settings(roots).into())))
    }

    pub(crate) async fn encrypt(
        &self,
        host: &str,
        protocols: &[&str],
        socket: DrainingSocket,
    ) -> io::Result<TlsStream<DrainingSocket>> {
        let settings = self.0.get_or_init(|| {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            settings(roots)
        });
        let name = ServerName::try_from(host.trim_matches(['[', ']'])).map_err(io::Error::other)?;
        let mut settings = ClientConfig::clone(settings);
        settings.alpn_protocols = protocols.iter().map(|&protocol| protocol.into()).collect();
        let connected =
            TlsConnector::from(Arc::new(settings)).connect(name.to_owned(), socket).await;
        connected.map_err(|error| explain_tls(&error).map_or(error, io::Error::other))
    }
}

fn settings(roots: RootCertStore) -> Arc<ClientConfig> {
    let settings = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the default provider has the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    Arc::new(settings)
}
