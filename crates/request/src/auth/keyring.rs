//! Which tokens a node accepts: those of its own keys, and those of an identity provider.

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{Tenant, TenantKey};
use freshet_core::stream::Refusal;
use freshet_host::Host;
use parking_lot::RwLock;
use serde::Deserialize;

use super::access::VerifiedToken;
use super::clock::{TokenClock, machine_time};
use super::keys::{BadKeys, KeySet, SignedRights, TokenClaims};
use super::provider::IdentityProvider;
use crate::error::ApiError;
use crate::tenancy::{DEFAULT_SUBJECT, Principal, Tenants};
use crate::timing::ISSUER_CLOCK_LEEWAY;

/// The trusted keys, and the rules for their tokens. It has no keys at first.
pub struct Keyring {
    own_keys: RwLock<KeySet>,
    provider: Option<Arc<IdentityProvider>>,
    /// The time after its issue at which a token expires, whatever it says.
    max_lifetime: Option<Duration>,
    tenants: Arc<Tenants>,
    pub(super) clock: Arc<TokenClock>,
}

/// The claim that says from when a token is valid.
#[derive(Deserialize)]
struct NotBefore {
    nbf: Option<f64>,
}

impl Keyring {
    pub fn new(
        provider: Option<Arc<IdentityProvider>>,
        max_lifetime: Option<Duration>,
        tenants: Tenants,
    ) -> Self {
        Self {
            own_keys: RwLock::new(KeySet::own()),
            provider,
            max_lifetime,
            tenants: tenants.into(),
            clock: Arc::default(),
        }
    }

    /// From now on trusts the keys in this JSON Web Key Set as its own, and only those.
    pub fn trust(&self, key_set: &[u8]) -> Result<(), BadKeys> {
        self.own_keys.write().replace(key_set)
    }

    /// The accounts of the tokens' subjects.
    pub fn tenants(&self) -> Arc<Tenants> {
        self.tenants.clone()
    }

    /// From now on judges tokens by the cluster's time too, which `host` keeps.
    pub fn follow_time_of(&self, host: &Host) {
        self.clock.follow(host);
    }

    /// Fails, with a message for the client, unless work that a token began may go on: the token's issuer
    /// is still trusted, the token is not revoked, and its subject is not suspended.
    ///
    /// Release 0.1.0 recorded no keys. So only in a cluster that `has_always_recorded_keys` does a missing key
    /// show that the token was a provider's.
    pub fn check(
        &self,
        principal: Option<&Principal>,
        has_always_recorded_keys: bool,
    ) -> Result<(), &'static str> {
        let principal = principal.ok_or("it was made without a token")?;
        match &principal.own_key {
            Some(key) if self.own_keys.read().has_thumbprint(key) => self.tenants.check(principal),
            Some(_) => Err("the token's key was retired"),
            None if self.provider.is_some()
                && (principal.is_of_provider || has_always_recorded_keys) =>
            {
                self.tenants.check(principal)
            }
            None => Err("the token's key is not known, and may have been retired"),
        }
    }

    /// Whether the node cannot fetch its provider's keys, and so may have to put valid tokens off.
    pub fn is_provider_away(&self) -> bool {
        self.provider.as_ref().is_some_and(|it| it.is_away())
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
        self.check_has_begun(token)?;
        let tenant = subject.as_ref().map_or(Tenant::DEFAULT, |it| tenant_key.tenant_of(it));
        let subject = subject.unwrap_or_default();
        if subject == DEFAULT_SUBJECT {
            let advice = "use a token with another subject than `*`, which could not be revoked";
            return Err(ApiError::unauthorized(advice));
        }
        Ok(VerifiedToken {
            issued_unix_s: issued_unix_s.unwrap_or(0),
            expires_unix_s: self.cap_expiry(issued_unix_s, expires_unix_s, now)?,
            account: self.tenants.account(&subject),
            tenants: self.tenants.clone(),
            revocations: self.tenants.watch_revocations(&subject),
            subject: subject.into(),
            permissions,
            tenant,
            key,
            clock: self.clock.clone(),
        })
    }

    /// Refuses a token before its `nbf`. Its signature must have been checked.
    fn check_has_begun(&self, token: &[u8]) -> Result<(), ApiError> {
        let decoded = jsonwebtoken::dangerous::insecure_decode::<NotBefore>(token);
        let decoded = decoded.map_err(|_| ApiError::unauthorized("give `nbf` as a number"))?;
        let Some(begins_unix_s) = decoded.claims.nbf else { return Ok(()) };
        let cluster_time = self.clock.cluster_time();
        let now = cluster_time.unwrap_or_else(machine_time);
        if begins_unix_s > (now + ISSUER_CLOCK_LEEWAY).as_secs_f64() {
            return Err(ApiError::unauthorized("the token is not valid yet"));
        }
        // An accepted token is cached, so the machine's clock alone may refuse one but not accept it.
        cluster_time.map(drop).ok_or(Refusal::Unavailable.into())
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
