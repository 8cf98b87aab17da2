//! Who may do what. The [`Keyring`] turns a request's token into an [`Access`], which handlers ask.

mod access;
mod cache;
mod gate;
mod grant;
mod keys;

pub(crate) use access::Access;
pub use gate::Keyring;
pub(crate) use gate::{Authenticator, Identified, Identity, Wicket};
pub(crate) use grant::Right;
pub use grant::{BadScope, Grant, Scope};
pub use keys::{BadKeys, TokenClaims};
