//! The host names under which a node answers, as a defence against DNS rebinding.
//!
//! Any web site can point one of its own names at a node's address. A browser then treats the node
//! as the same origin as that site's pages, and only the `Host` header reveals the attack.

use std::net::IpAddr;
use std::str::FromStr;
use std::sync::Arc;

use freshet_door::framing::{Head, Name};
use http::{StatusCode, Uri};

use crate::error::ApiError;

/// The value of `--allow-hosts`: `*`, or names with commas between them.
#[derive(Clone, Debug)]
pub enum AllowedHosts {
    Any,
    /// The listed names, and those that no web site can own: `localhost` and IP addresses.
    Only(Arc<[String]>),
}

#[derive(Debug, thiserror::Error)]
#[error("give `*`, or host names with no scheme or port, such as freshet.internal")]
pub struct BadHost;

impl FromStr for AllowedHosts {
    type Err = BadHost;

    fn from_str(text: &str) -> Result<Self, BadHost> {
        let name = |name: &str| {
            let is_plain =
                name.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it));
            (is_plain && !name.is_empty()).then(|| name.to_owned()).ok_or(BadHost)
        };
        match text {
            "*" => Ok(Self::Any),
            _ => text.split(',').map(name).collect::<Result<_, _>>().map(Self::Only),
        }
    }
}

impl AllowedHosts {
    /// Adds the host of a URL or of a `host:port`.
    pub fn with(self, address: &str) -> Self {
        match (self, address.parse::<Uri>().as_ref().map(Uri::host)) {
            (Self::Only(names), Ok(Some(host))) => {
                Self::Only(names.iter().cloned().chain([host.to_owned()]).collect())
            }
            (hosts, _) => hosts,
        }
    }

    /// Fails with a 403 unless the request's host is allowed. A request that names no host is not
    /// from a browser, and is let in.
    pub fn admit(&self, head: &Head) -> Result<(), ApiError> {
        let Self::Only(names) = self else { return Ok(()) };
        let Some(host) = authority(head).map(without_port) else { return Ok(()) };
        let is_listed = || names.iter().any(|name| name.eq_ignore_ascii_case(host));
        if ip_address(host).is_some() || is_localhost(host) || is_listed() {
            return Ok(());
        }
        Err(ApiError::new(StatusCode::FORBIDDEN, "add this request's host name to --allow-hosts"))
    }
}

/// The host and port that the request was sent to. It is empty if they are not ASCII.
pub fn authority(head: &Head) -> Option<&str> {
    let in_header = || {
        Some(
            str::from_utf8(head.get(Name::Host)?)
                .ok()
                .filter(|it| it.is_ascii())
                .unwrap_or_default(),
        )
    };
    head.authority().or_else(in_header)
}

pub fn is_loopback(host: &str) -> bool {
    is_localhost(host) || ip_address(host).is_some_and(|address| address.is_loopback())
}

fn without_port(authority: &str) -> &str {
    match authority.rsplit_once(':') {
        Some((host, port)) if !port.ends_with(']') => host,
        _ => authority,
    }
}

/// Browsers never look up `localhost` or a name under it (RFC 6761).
fn is_localhost(host: &str) -> bool {
    host.rsplit('.').next().is_some_and(|last| last.eq_ignore_ascii_case("localhost"))
}

pub fn ip_address(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok()
}

#[cfg(test)]
mod tests {
    use http::Request;

    use super::*;

    #[test]
    fn only_listed_names_and_those_that_no_site_can_own_are_admitted() {
        let hosts =
            "listed".parse::<AllowedHosts>().unwrap().with("http://own:4437").with("peer:4439");
        let admits = |host: &str| {
            let (head, ()) = Request::get("/")
                .header(Name::Host, host.as_bytes())
                .body(())
                .unwrap()
                .into_parts();
            hosts.admit(&Head::from_parts(&head).unwrap()).is_ok()
        };
        for host in ["localhost", "a.localhost:1", "10.0.0.7:80", "[::1]", "[::1]:1"] {
            assert!(admits(host), "{host}");
        }
        for host in ["Listed:1", "own", "peer:4437"] {
            assert!(admits(host), "{host}");
        }
        for host in ["evil.example", "localhost.evil.example", "127.0.0.1.evil.example:1", "é"] {
            assert!(!admits(host), "{host}");
        }
    }
}
