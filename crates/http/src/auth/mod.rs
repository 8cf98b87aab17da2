//! Who may do what. The [`Keyring`] turns a request's token into an [`Access`], which handlers ask.

mod access;
mod authenticator;
mod cache;
mod grant;
mod keys;

pub(crate) use access::Access;
pub use authenticator::Keyring;
pub(crate) use authenticator::{AuthResult, Authentication, Authenticator, ConnectionAuthCache};
pub(crate) use grant::Right;
pub use grant::{BadScope, Grant, Scope};
pub use keys::{BadKeys, TokenClaims};
