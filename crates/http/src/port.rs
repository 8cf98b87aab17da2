//! A listening socket, and the terms on which it lets anybody in.

use std::sync::Arc;

use tokio::net::TcpListener;
use tokio_rustls::rustls::ServerConfig;

use crate::{AllowedHosts, AllowedOrigins, Keyring};

pub struct Port {
    pub listener: TcpListener,
    /// Without this, the port speaks plain text.
    pub tls: Option<Arc<ServerConfig>>,
    /// Without this, anybody may do anything.
    pub keyring: Option<Arc<Keyring>>,
    pub origins: AllowedOrigins,
    pub hosts: AllowedHosts,
}
