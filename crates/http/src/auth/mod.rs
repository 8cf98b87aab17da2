//! Who may do what. The [`Keyring`] turns a request's token into an [`Access`], which handlers ask.

mod access;
mod authenticator;
mod cache;
mod grant;
mod hosts;
mod keys;
mod origins;

pub(crate) use access::Access;
pub use authenticator::Keyring;
pub(crate) use authenticator::{AuthResult, Authentication, Authenticator, ConnectionAuthCache};
pub(crate) use grant::Right;
pub use grant::{BadScope, Grant, Scope};
pub use hosts::{AllowedHosts, BadHost};
pub use keys::{BadKeys, TokenClaims};
pub use origins::{AllowedOrigins, BadOrigin};
pub(crate) use origins::{forbidden_origin, same_origin};
