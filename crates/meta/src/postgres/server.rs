//! Where the server is and how far it is trusted, from a URL in libpq's form.
//!
//! As in libpq, `sslmode=prefer` (the default) and `require` encrypt without asking who answers,
//! unless there is an `sslrootcert`. `verify-ca` is as strict as `verify-full`, and naming roots
//! rules out a connection in the clear.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use percent_encoding::percent_decode_str;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_postgres::Config;
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::OpenError;

/// With several hosts in the URL, a silent one must not use up the whole of a caller's patience.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The root certificates of the operating system, as libpq names them.
const SYSTEM: &str = "system";

pub struct Server {
    pub config: Config,
    pub tls: MakeRustlsConnect,
}

impl Server {
    pub fn parse(url: &str) -> Result<Self, OpenError> {
        let (url, roots) = take_roots(url);
        // The parser's complaint may quote a piece of a badly escaped password.
        let mut config: Config = url.parse().map_err(|_| OpenError::Url)?;
        if config.get_application_name().is_none() {
            config.application_name("freshet");
        }
        if config.get_connect_timeout().is_none() {
            config.connect_timeout(CONNECT_TIMEOUT);
        }
        if roots.is_some() && config.get_ssl_mode() == SslMode::Prefer {
            config.ssl_mode(SslMode::Require);
        }
        Ok(Self { config, tls: MakeRustlsConnect::new(tls(roots.as_deref())?) })
    }
}

/// Takes out the options that the driver does not know, and says which roots they ask for.
fn take_roots(url: &str) -> (String, Option<String>) {
    let Some((address, options)) = url.split_once('?') else { return (url.into(), None) };
    let (mut kept, mut roots) = (Vec::new(), None);
    for option in options.split('&') {
        match option.split_once('=') {
            Some(("sslmode", "verify-ca" | "verify-full")) => {
                roots.get_or_insert_with(|| SYSTEM.into());
                kept.push("sslmode=require");
            }
            Some(("sslrootcert", path)) => {
                roots = Some(percent_decode_str(path).decode_utf8_lossy().into_owned());
            }
            _ => kept.push(option),
        }
    }
    (format!("{address}?{}", kept.join("&")), roots)
}

fn tls(roots: Option<&str>) -> Result<ClientConfig, OpenError> {
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let anyone = Arc::new(Anyone(provider.signature_verification_algorithms));
    let builder = ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions().map_err(tls_error)?;
    let builder = match roots {
        Some(roots) => builder.with_root_certificates(load(roots)?),
        None => builder.dangerous().with_custom_certificate_verifier(anyone),
    };
    Ok(builder.with_no_client_auth())
}

fn load(roots: &str) -> Result<RootCertStore, OpenError> {
    let certificates = match roots {
        SYSTEM => rustls_native_certs::load_native_certs().certs,
        path => CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect)
            .map_err(|error| tls_error(format!("sslrootcert: {error}")))?,
    };
    let mut store = RootCertStore::empty();
    store.add_parsable_certificates(certificates);
    if store.is_empty() { Err(tls_error("found no root certificate")) } else { Ok(store) }
}

fn tls_error(error: impl Display) -> OpenError {
    OpenError::Tls(error.to_string())
}

/// Accepts any certificate whose key the server holds.
#[derive(Debug)]
struct Anyone(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for Anyone {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_names_roots_does_not_fall_back_to_the_clear() {
        let mode = |url| Server::parse(url).unwrap().config.get_ssl_mode();
        assert_eq!(mode("postgres://db/freshet?sslrootcert=system"), SslMode::Require);
        assert_eq!(mode("postgres://db/freshet"), SslMode::Prefer);
    }
}
