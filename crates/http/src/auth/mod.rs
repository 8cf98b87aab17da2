//! Access control: which requests get in, and what they may do.
//!
//! A request's token is a JWT that a key in the [`Keyring`] has signed. The [`Authenticator`] turns
//! it into an [`Access`], which the handlers consult. [`hosts`] and [`origins`] keep web pages from
//! misusing their visitors' browsers.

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
pub(crate) use hosts::ip_address;
pub use hosts::{AllowedHosts, BadHost};
pub use keys::{BadKeys, TokenClaims};
pub use origins::{AllowedOrigins, BadOrigin};
pub(crate) use origins::{forbidden_origin, same_origin};
