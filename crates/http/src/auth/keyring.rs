//! Which tokens a node accepts: those of its own keys, and those of an identity provider.

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{Tenant, TenantKey};
use parking_lot::RwLock;

use super::access::VerifiedToken;
use super::keys::{BadKeys, KeySet, SignedRights, TokenClaims};
use super::provider::IdentityProvider;
use crate::error::ApiError;
use crate::tenancy::{DEFAULT_SUBJECT, Tenants};
use crate::timing::ISSUER_CLOCK_LEEWAY;

/// The trusted keys, and the rules for their tokens. It has no keys at first.
pub struct Keyring {
    own_keys: RwLock<KeySet>,
    provider: Option<Arc<IdentityProvider>>,
    /// The time after its issue at which a token expires, whatever it says.
    max_lifetime: Option<Duration>,
    tenants: Option<Arc<Tenants>>,
}

impl Keyring {
    pub fn new(
        provider: Option<Arc<IdentityProvider>>,
        max_lifetime: Option<Duration>,
        tenants: Option<Arc<Tenants>>,
    ) -> Self {
        Self { own_keys: RwLock::new(KeySet::own()), provider, max_lifetime, tenants }
    }

    /// From now on trusts the keys in this JSON Web Key Set as its own, and only those.
    pub fn trust(&self, key_set: &[u8]) -> Result<(), BadKeys> {
        self.own_keys.write().replace(key_set)
    }

    /// The accounts of the tokens' subjects, if the node keeps any.
    pub fn tenants(&self) -> Option<Arc<Tenants>> {
        self.tenants.clone()
    }

    /// Checks the token's signature, and works out what it allows. `now` is the time since 1970.
    pub(super) fn verify(
        &self,
        token: &[u8],
        tenant_key: &TenantKey,
        now: Duration,
    ) -> Result<VerifiedToken, ApiError> {
        let SignedRights { issued_unix_s, expires_unix_s, subject, permissions, key } =
            self.check_signature(token)?;
        let tenant = subject.as_ref().map_or(Tenant::DEFAULT, |it| tenant_key.tenant_of(it));
        let subject = subject.unwrap_or_default();
        if self.tenants.is_some() && subject == DEFAULT_SUBJECT {
            let advice = "use a token with another subject than `*`, which could not be revoked";
            return Err(ApiError::unauthorized(advice));
        }
        Ok(VerifiedToken {
            issued_unix_s: issued_unix_s.unwrap_or(0),
            expires_unix_s: self.cap_expiry(issued_unix_s, expires_unix_s, now)?,
            account: self.tenants.as_ref().map(|tenants| tenants.account(&subject)),
            subject: subject.into(),
            permissions,
            tenant,
            key,
        })
    }

    fn check_signature(&self, token: &[u8]) -> Result<SignedRights, ApiError> {
        let not_a_jwt = "the token is not a signed JWT; make one with `freshet token`";
        let header =
            jsonwebtoken::decode_header(token).map_err(|_| ApiError::unauthorized(not_a_jwt))?;
        let key_id = header.kid.unwrap_or_default();
        let own_key = self.own_keys.read().get(&key_id);
        match (own_key, &self.provider) {
            (Some(key), _) => {
                let advice =
                    "give the token the claims `exp` and `freshet`, as `freshet token` does";
                let TokenClaims { issued_unix_s, expires_unix_s, subject, grant } =
                    key.verify(token, advice)?;
                let permissions = grant.into();
                Ok(SignedRights { issued_unix_s, expires_unix_s, subject, permissions, key })
            }
            (None, Some(provider)) => provider.verify(&key_id, token),
            (None, None) => Err(KeySet::unknown_key()),
        }
    }

    /// When a token expires under the cap on lifetimes. One that does not say when it was issued is
    /// refused for as long as it has more than the cap to go.
    fn cap_expiry(
        &self,
        issued_unix_s: Option<u64>,
        expires_unix_s: u64,
        now: Duration,
    ) -> Result<u64, ApiError> {
        let Some(max_lifetime) = self.max_lifetime else { return Ok(expires_unix_s) };
        let capped = issued_unix_s.map_or(expires_unix_s, |issued| {
            expires_unix_s.min(issued.saturating_add(max_lifetime.as_secs()))
        });
        if Duration::from_secs(capped).saturating_sub(now + ISSUER_CLOCK_LEEWAY) > max_lifetime {
            let seconds = max_lifetime.as_secs();
            let advice = format!("use a token that lasts at most {seconds} s, or has a true `iat`");
            return Err(ApiError::unauthorized(advice));
        }
        Ok(capped)
    }
}
