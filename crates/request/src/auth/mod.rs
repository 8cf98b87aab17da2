//! Access control: which requests get in, and what they may do.
//!
//! A request's token is a JWT that a key in the [`Keyring`] has signed. The [`Authenticator`] turns
//! it into an [`Access`], which the handlers consult. [`hosts`] and [`origins`] keep web pages from
//! misusing their visitors' browsers.

mod access;
mod authenticator;
mod cache;
mod clock;
mod grant;
mod grant_rules;
mod hosts;
mod keyring;
mod keys;
mod origins;
mod provider;

pub use access::{Access, SUBSCRIPTION_PREFIX};
pub use authenticator::{AuthResult, Authentication, Authenticator, ConnectionAuthCache};
pub use grant::Right;
pub use grant::{BadScope, Grant, Scope};
pub use grant_rules::{BadGrantRule, GrantRule};
pub use hosts::ip_address;
pub use hosts::{AllowedHosts, BadHost};
pub use keyring::Keyring;
pub use keys::{BadKeys, TokenClaims};
pub use origins::CorsPolicy;
pub use origins::{AllowedOrigins, BadOrigin};
pub use origins::{forbidden_origin, same_origin};
pub use provider::IdentityProvider;
