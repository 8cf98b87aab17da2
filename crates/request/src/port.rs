//! A listening socket, with its settings for TLS and access control.

use std::sync::Arc;

use tokio::net::TcpListener;
use tokio_rustls::rustls::ServerConfig;

use crate::auth::{AllowedHosts, AllowedOrigins, Keyring};

/// All that is needed to serve one of the two HTTP ports.
pub struct Port {
    pub listener: TcpListener,
    /// The TLS settings. With `None`, the port speaks plain text.
    pub tls: Option<Arc<ServerConfig>>,
    /// The keys that tokens must be signed with. With `None`, anybody may do anything.
    pub keyring: Option<Arc<Keyring>>,
    pub origins: AllowedOrigins,
    pub hosts: AllowedHosts,
}
