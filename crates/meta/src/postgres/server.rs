//! The servers that a URL names, and how to connect to each.
//!
//! One option is Freshet's own: `password_file` names a file that is read for each new connection,
//! so that a password can change, as an IAM token does, while the node runs.

use std::error::Error;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tokio_postgres::Config;
use tokio_postgres::config::SslMode;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::options::{LibpqOptions, Variables};
use super::passwords::find_password;
use super::text::read_text;
use super::tls::DatabaseTls;
use crate::timing::CONNECT_TIMEOUT;
use crate::{Answered, OpenError, Unavailable};

const DEFAULT_PORT: u16 = 5432;
/// Where the servers of Linux distributions have their sockets. PostgreSQL's own default is `/tmp`.
const SOCKET_FOLDER: &str = "/var/run/postgresql";

/// One of the hosts in a URL.
#[derive(Clone)]
pub struct Server {
    /// Its address, for messages.
    pub name: String,
    pub connect_timeout: Duration,
    /// Whether it is beyond loopback, and plain text has not been allowed.
    pub must_verify: bool,
    /// What to look up: its `hostaddr` or its host. A socket has neither.
    host: Option<String>,
    config: Config,
    tls: DatabaseTls,
    password_file: Option<PathBuf>,
    /// libpq's password file, and the host, port, database and user to look up there.
    passwords: Option<(PathBuf, [String; 4])>,
}

impl Server {
    pub fn parse(url: &str, allow_plaintext: bool) -> Result<Vec<Self>, OpenError> {
        Self::parse_with(url, allow_plaintext, &|name| std::env::var(name).ok())
    }

    fn parse_with(
        url: &str,
        allow_plaintext: bool,
        variables: Variables,
    ) -> Result<Vec<Self>, OpenError> {
        let options = LibpqOptions::parse(url, variables)?;
        let [hosts, addresses, ports] = ["host", "hostaddr", "port"].map(|name| options.list(name));
        let count = hosts.len().max(addresses.len()).max(1);
        let is_one_each = |given: usize| given == 0 || given == count;
        let has_ports = ports.len() == 1 || is_one_each(ports.len());
        if !is_one_each(hosts.len()) || !is_one_each(addresses.len()) || !has_ports {
            return Err(OpenError::Url);
        }
        let server = |index: usize| {
            let [host, address, port] =
                [hosts.get(index), addresses.get(index), ports.get(index).or(ports.first())]
                    .map(|value| value.copied().filter(|value| !value.is_empty()));
            let port = port.map_or(Ok(DEFAULT_PORT), str::parse).map_err(|_| OpenError::Url)?;
            let folder = if Path::new(SOCKET_FOLDER).is_dir() { SOCKET_FOLDER } else { "/tmp" };
            let host = host.or(address).unwrap_or(folder);
            let address = address.map(str::parse).transpose().map_err(|_| OpenError::Url)?;
            Self::new(&options, (host, address, port), allow_plaintext, variables)
        };
        (0..count).map(server).collect()
    }

    fn new(
        options: &LibpqOptions,
        (host, address, port): (&str, Option<IpAddr>, u16),
        allow_plaintext: bool,
        variables: Variables,
    ) -> Result<Self, OpenError> {
        let is_socket = address.is_none() && host.starts_with('/');
        let is_local = match address.or(host.parse().ok()) {
            Some(address) => address.to_canonical().is_loopback(),
            None => is_socket || host.eq_ignore_ascii_case("localhost"),
        };
        let must_verify = !is_local && !allow_plaintext;
        let tls = DatabaseTls::new(options, must_verify)
            .map_err(|error| OpenError::Tls(error.to_string()))?;

        let mut config = options.driver_config()?;
        config.host(host).port(port).ssl_mode(if is_socket { SslMode::Disable } else { tls.mode });
        if config.get_application_name().is_none() {
            config.application_name("freshet");
        }
        let user = config.get_user().map(str::to_owned).or(variables("USER")).unwrap_or_default();
        let listed_host = if host == SOCKET_FOLDER { "localhost" } else { host };
        let wanted = [listed_host, &port.to_string(), config.get_dbname().unwrap_or(&user), &user];
        let wanted = wanted.map(str::to_owned);
        Ok(Self {
            name: format!("{host}:{port}"),
            connect_timeout: config.get_connect_timeout().copied().unwrap_or(CONNECT_TIMEOUT),
            must_verify,
            host: (!is_socket).then(|| address.map_or(host.to_owned(), |it| it.to_string())),
            password_file: options.get("password_file").map(PathBuf::from),
            passwords: options.file("passfile", ".pgpass").map(|file| (file, wanted)),
            config,
            tls,
        })
    }

    /// Its address and the database's name, which together tell the database from its copies.
    pub fn database_address(&self) -> String {
        let database = self.config.get_dbname().or(self.config.get_user());
        format!("{}/{}", self.name, database.unwrap_or_default())
    }

    /// Its addresses as of now, unless it is a socket. One whose server cannot commit does not come first every time.
    pub async fn addresses(&self) -> Answered<Option<Vec<IpAddr>>> {
        let Some(host) = &self.host else { return Ok(None) };
        freshet_names::look_up_shuffled(host).await.map(Some).map_err(Unavailable::because)
    }

    /// The settings for a new connection, with the password and the certificate that their files hold now.
    pub async fn current_settings(&self) -> Answered<(Config, MakeRustlsConnect)> {
        let server = self.clone();
        let read = move || server.read_settings().map_err(|error| Unavailable(error.to_string()));
        if self.password_file.is_none() && self.passwords.is_none() && !self.tls.reads_files() {
            return read();
        }
        tokio::task::spawn_blocking(read).await.map_err(Unavailable::because)?
    }

    fn read_settings(&self) -> Result<(Config, MakeRustlsConnect), Box<dyn Error>> {
        let mut config = self.config.clone();
        if let Some(path) = &self.password_file {
            config.password(read_text(path)?.trim_end_matches(['\r', '\n']));
        } else if let (None, Some((path, wanted))) = (config.get_password(), &self.passwords) {
            let file = read_text(path).unwrap_or_default();
            find_password(&file, wanted.each_ref().map(String::as_str))
                .map(|it| config.password(it));
        }
        Ok((config, self.tls.connector()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(url: &str, allow_plaintext: bool) -> Result<Vec<Server>, OpenError> {
        Server::parse_with(url, allow_plaintext, &|_| None)
    }

    #[test]
    fn each_host_of_a_url_is_a_server_with_all_of_its_settings() {
        let servers = parse("postgres://me:pw@a,b:6432/db?connect_timeout=7", true).unwrap();
        assert_eq!(servers.iter().map(|it| &it.name).collect::<Vec<_>>(), ["a:5432", "b:6432"]);
        for Server { config, connect_timeout, .. } in servers {
            assert_eq!((config.get_user(), config.get_dbname()), (Some("me"), Some("db")));
            assert_eq!((config.get_password(), connect_timeout.as_secs()), (Some(&b"pw"[..]), 7));
        }
    }

    #[test]
    fn whoever_names_roots_does_not_fall_back_to_the_clear() {
        let mode = |url| parse(url, true).unwrap()[0].config.get_ssl_mode();
        assert_eq!(mode("postgres://db/freshet?sslrootcert=system"), SslMode::Require);
        assert_eq!(mode("postgres://db/freshet"), SslMode::Prefer);
    }

    #[test]
    fn only_a_server_on_this_machine_may_go_without_tls_by_default() {
        let is_allowed =
            |place| parse(&format!("postgres://{place}&sslmode=disable"), false).is_ok();
        for place in ["localhost?", "127.0.0.2?", "[::1]?", "?host=/run", "db?hostaddr=::1", "?"] {
            assert!(is_allowed(place), "{place}");
        }
        for place in ["db?", "192.0.2.1?", "localhost,db?", "localhost?hostaddr=192.0.2.1"] {
            assert!(!is_allowed(place), "{place}");
        }
    }

    #[test]
    fn a_password_may_have_any_character() {
        let servers = parse("postgres://me:%27%20%5C@localhost?keepalives_count=3", false).unwrap();
        assert_eq!(servers[0].config.get_password(), Some(&b"' \\"[..]));
    }
}
