//! How far a connection is encrypted and its server verified, and the node's own certificate.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, version};
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::options::LibpqOptions;
use super::text::read_text;
use super::verifier::DatabaseVerifier;

/// The root certificates of the operating system, as libpq names them.
const SYSTEM: &str = "system";

type TlsResult<T> = Result<T, Box<dyn Error>>;

#[derive(Debug, PartialEq)]
struct TlsDemands {
    mode: SslMode,
    /// The file of the roots to which the server's chain must lead, or [`SYSTEM`].
    roots: Option<PathBuf>,
    checks_name: bool,
}

impl TlsDemands {
    /// With `must_verify`, an `sslmode` that would accept any server counts as `verify-full`.
    fn of(options: &LibpqOptions, must_verify: bool) -> TlsResult<Self> {
        let roots = options.file("sslrootcert", ".postgresql/root.crt");
        let names_roots = options.get("sslrootcert").is_some();
        let (mode, checks_chain, checks_name) = match options.get("sslmode").unwrap_or("prefer") {
            "disable" if must_verify => {
                Err("beyond loopback, sslmode=disable needs --allow-plaintext")?
            }
            "disable" => (SslMode::Disable, false, false),
            "allow" | "prefer" if !must_verify && !names_roots => (SslMode::Prefer, false, false),
            "require" => (SslMode::Require, must_verify || roots.is_some(), false),
            "verify-ca" => (SslMode::Require, true, false),
            "allow" | "prefer" | "verify-full" => (SslMode::Require, true, true),
            _ => Err("the sslmode is none of libpq's")?,
        };
        let roots = checks_chain.then(|| roots.unwrap_or(SYSTEM.into()));
        // Anybody can get a certificate from the system's authorities, for a name of their own.
        let checks_name = checks_name || roots.as_deref() == Some(SYSTEM.as_ref());
        Ok(Self { mode, roots, checks_name })
    }
}

#[derive(Clone)]
pub struct DatabaseTls {
    pub mode: SslMode,
    config: ClientConfig,
    /// The files of the node's certificate, and of its key.
    client_files: Option<(PathBuf, PathBuf)>,
}

impl DatabaseTls {
    pub fn new(options: &LibpqOptions, must_verify: bool) -> TlsResult<Self> {
        let TlsDemands { mode, roots, checks_name } = TlsDemands::of(options, must_verify)?;
        let provider = Arc::new(default_provider());
        let verifier = DatabaseVerifier {
            roots: roots.as_deref().map(read_certificates).transpose()?,
            checks_name,
            algorithms: provider.signature_verification_algorithms,
        };
        let versions = match options.get("ssl_min_protocol_version") {
            Some(least) if least.eq_ignore_ascii_case("TLSv1.3") => &[&version::TLS13],
            _ => rustls::DEFAULT_VERSIONS,
        };
        let builder =
            ClientConfig::builder_with_provider(provider).with_protocol_versions(versions)?;
        let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(verifier));
        let mut config = builder.with_no_client_auth();
        // A server demands this with `sslnegotiation=direct`.
        config.alpn_protocols = vec![b"postgresql".into()];

        let certificate = options.file("sslcert", ".postgresql/postgresql.crt");
        let key = options.file("sslkey", ".postgresql/postgresql.key");
        let client_files = match certificate.filter(|_| mode != SslMode::Disable) {
            Some(certificate) => Some((certificate, key.ok_or("sslcert needs an sslkey")?)),
            None => None,
        };
        let tls = Self { mode, config, client_files };
        tls.connector()?;
        Ok(tls)
    }

    pub fn reads_files(&self) -> bool {
        self.client_files.is_some()
    }

    /// The connector for a new connection, with the certificate that the files hold now. It blocks.
    pub fn connector(&self) -> TlsResult<MakeRustlsConnect> {
        let mut config = self.config.clone();
        if let Some((certificate, key)) = &self.client_files {
            let key = PrivateKeyDer::from_pem_slice(read_text(key)?.as_bytes())
                .map_err(|_| format!("found no unencrypted private key in {}", key.display()))?;
            let key = config.crypto_provider().key_provider.load_private_key(key)?;
            let certified = CertifiedKey::new(read_certificates(certificate)?, key);
            config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(certified));
        }
        Ok(MakeRustlsConnect::new(config))
    }
}

fn read_certificates(path: &Path) -> TlsResult<Vec<CertificateDer<'static>>> {
    let certificates = match path.to_str() {
        Some(SYSTEM) => rustls_native_certs::load_native_certs().certs,
        _ => {
            CertificateDer::pem_slice_iter(read_text(path)?.as_bytes()).collect::<Result<_, _>>()?
        }
    };
    if certificates.is_empty() {
        Err(format!("found no certificate in {}", path.display()))?;
    }
    Ok(certificates)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beyond_loopback_every_mode_without_roots_of_its_own_is_verify_full() {
        let full =
            TlsDemands { mode: SslMode::Require, roots: Some(SYSTEM.into()), checks_name: true };
        for mode in ["", "allow", "prefer", "require", "verify-ca", "verify-full"] {
            let options = LibpqOptions::parse(&format!("postgres://db?sslmode={mode}"), &|_| None);
            assert_eq!(TlsDemands::of(&options.unwrap(), true).unwrap(), full, "{mode}");
        }
    }
}
