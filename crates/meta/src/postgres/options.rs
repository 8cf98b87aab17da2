//! A connection's options, by libpq's rules: from the URL, or else a service file, or else the environment.
//!
//! No error quotes the URL, or an unknown word from it, since that may be a piece of a badly escaped password.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use percent_encoding::percent_decode_str;

use super::text::read_text;
use crate::OpenError;

/// The options that the driver understands as libpq does, each with its variable.
const OF_DRIVER: &[(&str, &str)] = &[
    ("application_name", "PGAPPNAME"),
    ("channel_binding", "PGCHANNELBINDING"),
    ("connect_timeout", "PGCONNECT_TIMEOUT"),
    ("dbname", "PGDATABASE"),
    ("keepalives", ""),
    ("keepalives_count", ""),
    ("keepalives_idle", ""),
    ("keepalives_interval", ""),
    ("options", "PGOPTIONS"),
    ("password", "PGPASSWORD"),
    ("sslnegotiation", "PGSSLNEGOTIATION"),
    ("tcp_user_timeout", ""),
    ("user", "PGUSER"),
];

/// Those that this crate acts on.
const OWN: &[(&str, &str)] = &[
    ("gssencmode", "PGGSSENCMODE"),
    ("host", "PGHOST"),
    ("hostaddr", "PGHOSTADDR"),
    ("passfile", "PGPASSFILE"),
    ("password_file", ""),
    ("port", "PGPORT"),
    ("service", "PGSERVICE"),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"),
    ("sslcert", "PGSSLCERT"),
    ("sslkey", "PGSSLKEY"),
    ("sslmode", "PGSSLMODE"),
    ("sslrootcert", "PGSSLROOTCERT"),
];

/// Those that make no difference to a node. It finds the primary by itself, for one.
const IGNORED: &[(&str, &str)] = &[
    ("client_encoding", ""),
    ("fallback_application_name", ""),
    ("gssdelegation", ""),
    ("gsslib", ""),
    ("krbsrvname", ""),
    ("load_balance_hosts", ""),
    ("sslcompression", ""),
    ("sslsni", ""),
    ("target_session_attrs", ""),
];

/// Those that ask for something that a node would not do.
const UNSUPPORTED: &[(&str, &str)] = &[
    ("replication", ""),
    ("require_auth", "PGREQUIREAUTH"),
    ("requirepeer", "PGREQUIREPEER"),
    ("requiressl", "PGREQUIRESSL"),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION"),
    ("sslcertmode", "PGSSLCERTMODE"),
    ("sslcrl", "PGSSLCRL"),
    ("sslcrldir", "PGSSLCRLDIR"),
    ("sslpassword", ""),
];

/// Gives the value of an environment variable.
pub type Variables<'a> = &'a dyn Fn(&str) -> Option<String>;

pub struct LibpqOptions {
    values: BTreeMap<String, String>,
    home: Option<PathBuf>,
}

impl LibpqOptions {
    pub fn parse(url: &str, variables: Variables) -> Result<Self, OpenError> {
        let mut values = parse_url(url).ok_or(OpenError::Url)?;
        let home = variables("HOME").map(PathBuf::from);
        if let Some(service) = values.get("service").cloned().or_else(|| variables("PGSERVICE")) {
            let default = home.as_ref().map(|home| home.join(".pg_service.conf"));
            let file = variables("PGSERVICEFILE").map(PathBuf::from).or(default);
            let found = file.and_then(|file| read_service(&file, &service));
            values = found.ok_or(OpenError::Service)?.into_iter().chain(values).collect();
        }
        let known = [OF_DRIVER, OWN, IGNORED, UNSUPPORTED].concat();
        for (name, variable) in known.iter().filter(|(_, variable)| !variable.is_empty()) {
            if let Some(value) = variables(variable) {
                values.entry(name.to_string()).or_insert(value);
            }
        }
        if !values.keys().all(|key| known.iter().any(|(name, _)| name == key)) {
            return Err(OpenError::Url);
        }
        let options = Self { values, home };
        if let Some((name, _)) = UNSUPPORTED.iter().find(|(name, _)| options.get(name).is_some()) {
            return Err(OpenError::Unsupported(name));
        } else if options.get("gssencmode") == Some("require") {
            return Err(OpenError::Unsupported("gssencmode=require"));
        }
        Ok(options)
    }

    /// An empty value counts as none.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(String::as_str).filter(|value| !value.is_empty())
    }

    /// An option that has a value for each host.
    pub fn list(&self, name: &str) -> Vec<&str> {
        self.get(name).map_or(Vec::new(), |list| list.split(',').collect())
    }

    /// The file that an option names, or else the `default` in the home folder, if that exists.
    pub fn file(&self, name: &str, default: &str) -> Option<PathBuf> {
        let default = || Some(self.home.as_ref()?.join(default)).filter(|path| path.exists());
        self.get(name).map(PathBuf::from).or_else(default)
    }

    /// The settings that all hosts share, except for TLS.
    pub fn driver_config(&self) -> Result<tokio_postgres::Config, OpenError> {
        let pair = |&(name, _): &(&str, _)| {
            let value = self.get(name)?.replace('\\', "\\\\").replace('\'', "\\'");
            Some(format!("{}='{value}' ", name.replace("keepalives_count", "keepalives_retries")))
        };
        String::from_iter(OF_DRIVER.iter().filter_map(pair)).parse().map_err(|_| OpenError::Url)
    }
}

/// Reads `postgres://user:password@host:port,host:port/dbname?name=value&...`, whose parts are all optional.
fn parse_url(url: &str) -> Option<BTreeMap<String, String>> {
    let rest = url.split_once("://")?.1;
    let is_in_query = |before: &str| before.contains('/') && before.contains('?');
    let (credentials, rest) =
        rest.split_once('@').filter(|(before, _)| !is_in_query(before)).unwrap_or(("", rest));
    let (user, password) = split(credentials, ':');
    let (rest, query) = split(rest, '?');
    let (addresses, dbname) = split(rest, '/');
    let host_and_port = |address| match str::strip_prefix(address, '[') {
        Some(bracketed) => bracketed.split_once("]:").or(bracketed.strip_suffix(']').zip(Some(""))),
        None => Some(split(address, ':')),
    };
    let (hosts, ports): (Vec<_>, Vec<_>) =
        addresses.split(',').map(host_and_port).collect::<Option<_>>()?;
    let (host, port) = (&*hosts.join(","), &*ports.join(","));

    let parts = [
        ("user", user),
        ("password", password),
        ("dbname", dbname),
        ("host", host),
        ("port", port),
    ];
    let parts = parts.into_iter().filter(|(_, value)| !value.is_empty()).map(Some);
    let pairs = query.split('&').filter(|pair| !pair.is_empty()).map(|pair| match pair {
        "ssl=true" => Some(("sslmode", "require")),
        _ => pair.split_once('='),
    });
    let decode = |text| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
    parts.chain(pairs).map(|pair| decode(pair?.0).zip(decode(pair?.1))).collect()
}

fn split(text: &str, separator: char) -> (&str, &str) {
    text.split_once(separator).unwrap_or((text, ""))
}

/// The options in the section `[service]` of a service file.
fn read_service(file: &Path, service: &str) -> Option<Vec<(String, String)>> {
    let text = read_text(file).ok()?;
    let mut lines = text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'));
    lines.find(|line| *line == format!("[{service}]"))?;
    let pairs = lines.take_while(|line| !line.starts_with('[')).map(|line| line.split_once('='));
    pairs.map(|pair| pair.map(|(name, value)| (name.into(), value.into()))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parsed(url: &str, variables: &[(&str, &str)]) -> Result<String, OpenError> {
        let variable = |name: &str| Some(variables.iter().find(|it| it.0 == name)?.1.to_owned());
        let values = LibpqOptions::parse(url, &variable)?.values;
        Ok(Vec::from_iter(values.iter().map(|(name, value)| format!("{name}={value}"))).join(" "))
    }

    #[test]
    fn each_form_of_url_gives_the_options_that_libpq_finds_in_it() {
        for (url, options) in [
            ("postgres://", ""),
            ("postgres:///db?host=/run/pg&port=7", "dbname=db host=/run/pg port=7"),
            ("postgres://%2Frun%2Fpg/db", "dbname=db host=/run/pg"),
            (
                "postgres://me:a%40b+c@[::1]:7,[::2],h",
                "host=::1,::2,h password=a@b+c port=7,, user=me",
            ),
            ("postgres://h:1/db?user=me@corp&port=2", "dbname=db host=h port=2 user=me@corp"),
            ("postgres://h?ssl=true", "host=h sslmode=require"),
        ] {
            assert_eq!(parsed(url, &[]).unwrap(), options);
        }
    }

    #[test]
    fn the_url_outranks_its_service_and_that_the_environment() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "\u{feff}[prod]\n# Ours\nhost=b\nport=2\n[other]\nuser=b").unwrap();
        let path = file.path().to_str().unwrap();
        let variables =
            [("PGSERVICEFILE", path), ("PGHOST", "c"), ("PGPORT", "3"), ("PGUSER", "c")];
        let options = parsed("postgres://a?service=prod", &variables);
        assert_eq!(options.unwrap(), "host=a port=2 service=prod user=c");
        assert!(matches!(parsed("postgres://?service=no", &variables), Err(OpenError::Service)));
    }

    #[test]
    fn a_demand_that_would_not_be_met_is_refused() {
        let refusal = |url, variables| parsed(url, variables).unwrap_err().to_string();
        assert!(refusal("postgres://h", &[("PGSSLCRL", "revoked.pem")]).contains("sslcrl"));
        assert!(refusal("postgres://h?gssencmode=require", &[]).contains("gssencmode"));
        assert!(refusal("postgres://h?sslmdoe=require", &[]).contains("unknown"));
    }
}
