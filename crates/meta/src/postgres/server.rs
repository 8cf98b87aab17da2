//! Where the servers are and how far they are trusted, from a URL in libpq's form.
//!
//! As in libpq, `sslmode=prefer` (the default) and `require` encrypt without asking who answers,
//! unless there is an `sslrootcert`. `verify-ca` is as strict as `verify-full`, and naming roots
//! rules out a connection in the clear.
//!
//! One option is Freshet's own: `password_file` names a file that is read for each new connection,
//! so that a password can change, as an IAM token does, while the node runs.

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
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::timing::CONNECT_TIMEOUT;
use crate::{Answered, OpenError, Unavailable};

/// The root certificates of the operating system, as libpq names them.
const SYSTEM: &str = "system";
const DEFAULT_PORT: u16 = 5432;

/// One of the hosts in a URL.
pub struct Server {
    /// Its address, for messages.
    pub name: String,
    pub connect_timeout: Duration,
    config: Config,
    password_file: Option<String>,
    pub tls: MakeRustlsConnect,
}

impl Server {
    pub fn parse(url: &str) -> Result<Vec<Self>, OpenError> {
        let (url, ExtraOptions { roots, password_file }) = take_extra_options(url);
        // The parser's complaint may quote a piece of a badly escaped password.
        let mut config: Config = url.parse().map_err(|_| OpenError::Url)?;
        if config.get_application_name().is_none() {
            config.application_name("freshet");
        }
        if roots.is_some() && config.get_ssl_mode() == SslMode::Prefer {
            config.ssl_mode(SslMode::Require);
        }
        let tls = MakeRustlsConnect::new(tls(roots.as_deref())?);
        let connect_timeout = config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT);

        let (hosts, addresses, ports) =
            (config.get_hosts(), config.get_hostaddrs(), config.get_ports());
        let count = hosts.len().max(addresses.len());
        let is_one_each = |given: usize| given == 0 || given == count;
        let has_ports = ports.len() == 1 || is_one_each(ports.len());
        if count == 0 || !is_one_each(hosts.len()) || !is_one_each(addresses.len()) || !has_ports {
            return Err(OpenError::Url);
        }
        let server = |index: usize| {
            let (mut own, mut name) = (without_hosts(&config), String::new());
            if let Some(&address) = addresses.get(index) {
                own.hostaddr(address);
                name = address.to_string();
            }
            if let Some(host) = hosts.get(index) {
                name = match host {
                    Host::Tcp(host) => host.clone(),
                    Host::Unix(directory) => directory.display().to_string(),
                };
                own.host(&name);
            }
            let port = *ports.get(index).or(ports.first()).unwrap_or(&DEFAULT_PORT);
            own.port(port);
            Self {
                name: format!("{name}:{port}"),
                connect_timeout,
                config: own,
                password_file: password_file.clone(),
                tls: tls.clone(),
            }
        };
        Ok((0..count).map(server).collect())
    }

    /// Its address and the database's name, which together tell the database from its copies.
    pub fn database_address(&self) -> String {
        let database = self.config.get_dbname().or(self.config.get_user());
        format!("{}/{}", self.name, database.unwrap_or_default())
    }

    /// The settings for a new connection, with the password that the password file holds now.
    pub async fn current_config(&self) -> Answered<Config> {
        let mut config = self.config.clone();
        if let Some(path) = &self.password_file {
            let password = tokio::fs::read_to_string(path)
                .await
                .map_err(|error| Unavailable(format!("cannot read {path}: {error}")))?;
            config.password(password.trim_end_matches(['\r', '\n']));
        }
        Ok(config)
    }
}

/// The settings that all hosts share. `target_session_attrs` is left out, since every statement
/// checks for itself that it runs on the primary.
fn without_hosts(all: &Config) -> Config {
    let mut config = Config::new();
    all.get_user().map(|user| config.user(user));
    all.get_password().map(|password| config.password(password));
    all.get_dbname().map(|name| config.dbname(name));
    all.get_options().map(|options| config.options(options));
    all.get_application_name().map(|name| config.application_name(name));
    all.get_tcp_user_timeout().map(|&limit| config.tcp_user_timeout(limit));
    all.get_keepalives_interval().map(|interval| config.keepalives_interval(interval));
    all.get_keepalives_retries().map(|retries| config.keepalives_retries(retries));
    config
        .keepalives(all.get_keepalives())
        .keepalives_idle(all.get_keepalives_idle())
        .ssl_mode(all.get_ssl_mode())
        .ssl_negotiation(all.get_ssl_negotiation())
        .channel_binding(all.get_channel_binding())
        // If a name has several addresses, a silent one must not come first every time.
        .load_balance_hosts(LoadBalanceHosts::Random);
    config
}

/// The options of a URL that the driver does not know.
#[derive(Default)]
struct ExtraOptions {
    /// The file of root certificates, or [`SYSTEM`].
    roots: Option<String>,
    password_file: Option<String>,
}

/// Splits a URL into one that the driver accepts, and the options that were taken out of it.
fn take_extra_options(url: &str) -> (String, ExtraOptions) {
    let mut extra = ExtraOptions::default();
    let Some((address, options)) = url.split_once('?') else { return (url.into(), extra) };
    let decode = |path| percent_decode_str(path).decode_utf8_lossy().into_owned();
    let mut kept = Vec::new();
    for option in options.split('&') {
        match option.split_once('=') {
            Some(("sslmode", "verify-ca" | "verify-full")) => {
                extra.roots.get_or_insert_with(|| SYSTEM.into());
                kept.push("sslmode=require");
            }
            Some(("sslrootcert", path)) => extra.roots = Some(decode(path)),
            Some(("password_file", path)) => extra.password_file = Some(decode(path)),
            _ => kept.push(option),
        }
    }
    (format!("{address}?{}", kept.join("&")), extra)
}

fn tls(roots: Option<&str>) -> Result<ClientConfig, OpenError> {
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let accept_any = Arc::new(AcceptAnyCertificate(provider.signature_verification_algorithms));
    let builder = ClientConfig::builder_with_provider(provider);
    let builder = builder.with_safe_default_protocol_versions().map_err(tls_error)?;
    let builder = match roots {
        Some(roots) => builder.with_root_certificates(load(roots)?),
        None => builder.dangerous().with_custom_certificate_verifier(accept_any),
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
struct AcceptAnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AcceptAnyCertificate {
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
    fn each_host_of_a_url_is_a_server_with_all_of_its_settings() {
        let servers = Server::parse("postgres://me:pw@a,b:6432/db?connect_timeout=7").unwrap();
        assert_eq!(servers.iter().map(|it| &it.name).collect::<Vec<_>>(), ["a:5432", "b:6432"]);
        for Server { config, connect_timeout, .. } in servers {
            assert_eq!((config.get_user(), config.get_dbname()), (Some("me"), Some("db")));
            assert_eq!((config.get_password(), connect_timeout.as_secs()), (Some(&b"pw"[..]), 7));
        }
    }

    #[test]
    fn whoever_names_roots_does_not_fall_back_to_the_clear() {
        let mode = |url| Server::parse(url).unwrap()[0].config.get_ssl_mode();
        assert_eq!(mode("postgres://db/freshet?sslrootcert=system"), SslMode::Require);
        assert_eq!(mode("postgres://db/freshet"), SslMode::Prefer);
    }
}
