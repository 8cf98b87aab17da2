//! Authentication: finds a request's token and verifies it.
//!
//! A signature check is expensive, so there are two caches. Each connection remembers its last
//! token, and the port's [`Authenticator`] remembers the tokens of all connections.

use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use freshet_admission::{Tenant, TenantKey};
use freshet_door::framing::{Head, Name};
use http::Method;
use parking_lot::Mutex;

use super::access::{PresentedToken, VerifiedToken};
use super::cache::{TokenCache, TokenDigest};
use super::{Access, Keyring};
use crate::error::ApiError;

const MAX_TOKEN_BYTES: usize = 4 << 10;
const _: () = assert!(MAX_TOKEN_BYTES <= crate::tenancy::MAX_SUBJECT_BYTES);

/// Verifies the tokens of one port, and caches the results.
pub struct Authenticator {
    keyring: Arc<Keyring>,
    tenant_key: TenantKey,
    cache: TokenCache,
}

impl Authenticator {
    pub fn new(keyring: Arc<Keyring>, tenant_key: TenantKey, cache_bytes: usize) -> Arc<Self> {
        Arc::new(Self { keyring, tenant_key, cache: TokenCache::new(cache_bytes) })
    }

    /// Sets `missed_cache` if the token has to be decoded and its signature checked.
    fn verify(
        &self,
        token: &[u8],
        missed_cache: &mut bool,
    ) -> Result<Arc<VerifiedToken>, ApiError> {
        if token.len() > MAX_TOKEN_BYTES {
            return Err(ApiError::unauthorized("use a token of at most 4 KiB"));
        }
        let digest = TokenDigest::of(token);
        let now = self.keyring.clock.latest();
        if let Some(cached) = self.cache.get(digest, now).filter(|it| !it.key.is_retired()) {
            return Ok(cached);
        }
        *missed_cache = true;
        let verified = Arc::new(self.keyring.verify(token, &self.tenant_key, now)?);
        self.cache.insert(digest, verified.clone(), now);
        Ok(verified)
    }
}

/// What a request may do, or why its token is no good.
pub type AuthResult = Result<Access, ApiError>;

/// The outcome of authenticating one request.
pub struct Authentication {
    /// The tenant that is charged for the request.
    pub tenant: Tenant,
    pub auth: AuthResult,
    /// Whether the token's signature had to be checked, which takes about five appends' worth of
    /// CPU.
    pub missed_cache: bool,
}

/// One connection's cache of its last token, in front of the port's [`Authenticator`]. A run of
/// requests with one token then writes to no memory that other cores use. A clone starts empty.
pub struct ConnectionAuthCache {
    /// `None` if authentication is off.
    authenticator: Option<Arc<Authenticator>>,
    last: Mutex<Option<Arc<PresentedToken>>>,
}

impl Clone for ConnectionAuthCache {
    fn clone(&self) -> Self {
        Self::new(self.authenticator.clone())
    }
}

impl ConnectionAuthCache {
    pub fn new(authenticator: Option<Arc<Authenticator>>) -> Self {
        Self { authenticator, last: Mutex::new(None) }
    }

    pub fn requires_token(&self) -> bool {
        self.authenticator.is_some()
    }

    /// The tenant that is charged for a connection before its first request.
    pub fn first_tenant(&self) -> Tenant {
        if self.requires_token() { Tenant::UNAUTHENTICATED } else { Tenant::DEFAULT }
    }

    pub fn authenticate(&self, head: &Head) -> Authentication {
        let mut missed_cache = false;
        let auth = self.admit(head, &mut missed_cache);
        let tenant = match &auth {
            Ok(Access(Some(presented))) => presented.verified.tenant,
            _ => self.first_tenant(),
        };
        Authentication { tenant, auth, missed_cache }
    }

    fn admit(&self, head: &Head, missed_cache: &mut bool) -> Result<Access, ApiError> {
        let Some(authenticator) = &self.authenticator else { return Ok(Access::EVERYTHING) };
        let in_header = bearer(head);
        let token = in_header.or_else(|| in_query(head)).ok_or_else(|| {
            ApiError::unauthorized("send `Authorization: Bearer` and a token from `freshet token`")
        })?;
        // The comparison takes constant time, since a gateway's connection carries many users'
        // tokens.
        let is_same = |presented: &Arc<PresentedToken>| {
            verify_slices_are_equal(&presented.token, token).is_ok()
        };
        let last = self.last.lock().clone();
        let presented = match last
            .filter(|presented| is_same(presented) && !presented.verified.key.is_retired())
        {
            Some(presented) => presented,
            None => {
                let verified = authenticator.verify(token, missed_cache)?;
                let presented = Arc::new(PresentedToken::new(token, verified));
                self.last.lock().insert(presented).clone()
            }
        };
        presented.time_left()?;
        if in_header.is_none() && !presented.verified.permissions.only_read() {
            let advice = "URLs end up in logs, so put only a token that can only read in one";
            return Err(ApiError::unauthorized(advice));
        }
        Ok(Access(Some(presented)))
    }
}

fn bearer(head: &Head) -> Option<&[u8]> {
    let (scheme, token) = head.get(Name::Authorization)?.split_at_checked(7)?;
    scheme.eq_ignore_ascii_case(b"bearer ").then(|| token.trim_ascii())
}

/// The token in the query string of a GET. That is for a browser's `EventSource`, which cannot send
/// headers. A JWT has nothing that needs unescaping.
fn in_query(head: &Head) -> Option<&[u8]> {
    let query = head.query().filter(|_| head.method() == Method::GET)?;
    query.split('&').find_map(|pair| pair.strip_prefix("access_token=")).map(str::as_bytes)
}
