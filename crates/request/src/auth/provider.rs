//! An OpenID Connect identity provider, whose access tokens (RFC 9068) a node accepts.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use freshet_core::stream::Refusal;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey};
use parking_lot::{Mutex, RwLock};
use serde::Deserialize;
use serde_json::Value;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::grant_rules::{GrantRule, claim_values, permissions_from};
use super::keys::{BadKeys, KeySet, SignedRights};
use crate::error::ApiError;
use crate::timing::{PROVIDER_KEYS_FRESH_FOR, REFETCH_PROVIDER_KEYS_EVERY};

/// A provider's keys, and what its tokens' claims mean here. The caller fetches the keys.
pub struct IdentityProvider {
    issuer: String,
    /// The claim that names the tenant.
    subject_claim: String,
    rules: Vec<GrantRule>,
    keys: RwLock<KeySet>,
    fetched_at: Mutex<Option<Instant>>,
    /// Whether the last attempt to fetch the keys has succeeded.
    has_answered: AtomicBool,
    /// Notified when a token names a key that the provider may have added since the last fetch.
    keys_wanted: Notify,
}

/// A JSON Web Key Set that may also hold keys of kinds that this node cannot use.
#[derive(Deserialize)]
struct PublishedKeys {
    keys: Vec<Value>,
}

impl IdentityProvider {
    pub fn new(issuer: &str, audience: &str, subject_claim: &str, rules: Vec<GrantRule>) -> Self {
        Self {
            issuer: issuer.to_owned(),
            subject_claim: subject_claim.to_owned(),
            rules,
            keys: RwLock::new(KeySet::of_provider(issuer, audience)),
            fetched_at: Mutex::default(),
            has_answered: AtomicBool::new(false),
            keys_wanted: Notify::new(),
        }
    }

    /// From now on trusts the public signing keys in this JSON Web Key Set, and only those.
    pub fn trust(&self, key_set: &[u8]) -> Result<(), BadKeys> {
        let published: PublishedKeys =
            serde_json::from_slice(key_set).map_err(|error| BadKeys::Syntax(error.line()))?;
        let by_id = BTreeMap::from_iter(published.keys.into_iter().filter_map(signing_key));
        if by_id.is_empty() {
            return Err(BadKeys::NoneUsable);
        }
        self.keys.write().replace_with(&Vec::from_iter(by_id.into_values()))?;
        *self.fetched_at.lock() = Some(Instant::now());
        Ok(())
    }

    /// Whether the last attempt to fetch the keys has failed, so that a valid token may be refused for long.
    pub(super) fn is_away(&self) -> bool {
        !self.has_answered.load(Relaxed)
    }

    /// Resolves when it is time to fetch the keys again. Call it as soon as an attempt has ended.
    pub async fn keys_due(&self) {
        self.has_answered.store(self.has_fresh_keys(), Relaxed);
        sleep(PROVIDER_KEYS_FRESH_FOR).await;
        if self.fetched_at.lock().is_some() {
            let _ = timeout(REFETCH_PROVIDER_KEYS_EVERY, self.keys_wanted.notified()).await;
        }
    }

    pub(super) fn verify(&self, key_id: &str, token: &[u8]) -> Result<SignedRights, ApiError> {
        let key = self.keys.read().get(key_id);
        let key = key.ok_or_else(|| self.unknown_key(token))?;
        let advice =
            format!("use a token with `exp`, `iss`, `aud` and one `{}`", self.subject_claim);
        let claims: Value = key.verify(token, &advice)?;
        let seconds = |name| claims.get(name)?.as_f64().map(|seconds| seconds as u64);
        let subjects = claim_values(&claims, &self.subject_claim);
        let (Some(expires_unix_s), Ok([subject])) = (seconds("exp"), <[_; 1]>::try_from(subjects))
        else {
            return Err(ApiError::unauthorized(advice));
        };
        Ok(SignedRights {
            issued_unix_s: seconds("iat"),
            expires_unix_s,
            subject: Some(subject),
            permissions: permissions_from(&self.rules, &claims),
            key,
        })
    }

    /// The error for a token whose key is not known. If the provider may have added that key since
    /// the last fetch, the client is told to try again, and the keys are fetched meanwhile.
    fn unknown_key(&self, token: &[u8]) -> ApiError {
        let unverified = jsonwebtoken::dangerous::insecure_decode::<Value>(token);
        let is_of_provider = unverified.is_ok_and(|token| token.claims["iss"] == *self.issuer);
        if !is_of_provider {
            return KeySet::unknown_key();
        }
        self.keys_wanted.notify_one();
        if self.has_fresh_keys() { KeySet::unknown_key() } else { Refusal::Unavailable.into() }
    }

    fn has_fresh_keys(&self) -> bool {
        self.fetched_at.lock().is_some_and(|it| it.elapsed() < PROVIDER_KEYS_FRESH_FOR)
    }
}

/// The key with its ID, if it is a public key for signatures. Anybody could sign with a symmetric key
/// that is published.
fn signing_key(key: Value) -> Option<(String, Jwk)> {
    let key: Jwk = serde_json::from_value(key).ok()?;
    let is_public = DecodingKey::from_jwk(&key).ok()?.family() != AlgorithmFamily::Hmac;
    let signs = matches!(key.common.public_key_use, None | Some(PublicKeyUse::Signature));
    (is_public && signs).then_some((key.common.key_id.clone()?, key))
}
