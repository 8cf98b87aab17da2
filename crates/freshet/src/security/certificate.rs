//! The certificate that a node shows, kept current with its files.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::RwLock;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use super::watch;

#[derive(Debug, Default)]
pub struct Certificate(RwLock<Option<Arc<CertifiedKey>>>);

impl Certificate {
    pub fn watch(chain: PathBuf, key: PathBuf) -> anyhow::Result<Arc<Self>> {
        let certificate = Arc::<Self>::default();
        let watched = certificate.clone();
        watch([chain, key], move |[chain, key]| {
            *watched.0.write() = Some(parse(chain, key)?.into());
            Ok(())
        })?;
        Ok(certificate)
    }

    pub fn chain(&self) -> Vec<CertificateDer<'static>> {
        self.0.read().iter().flat_map(|current| current.cert.clone()).collect()
    }

    /// The server's TLS settings. `protocols` are offered by ALPN, the best first.
    pub fn settings(self: &Arc<Self>, protocols: &[&str]) -> Arc<ServerConfig> {
        let mut settings = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider has the default versions")
            .with_no_client_auth()
            .with_cert_resolver(self.clone());
        settings.alpn_protocols = protocols.iter().map(|&protocol| protocol.into()).collect();
        Arc::new(settings)
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.0.read().clone()
    }
}

/// Parses a chain and its key. The PEM parser's errors are dropped, because they can quote the key.
fn parse(chain: &[u8], key: &[u8]) -> anyhow::Result<CertifiedKey> {
    let chain = Result::<Vec<_>, _>::from_iter(CertificateDer::pem_slice_iter(chain)).ok();
    let chain = chain.filter(|chain| !chain.is_empty()).context("give certificates in PEM")?;
    let key = PrivateKeyDer::from_pem_slice(key).ok().context("give --tls-key a key in PEM")?;
    CertifiedKey::from_der(chain, key, &default_provider()).context("--tls-key does not fit it")
}
