//! An OpenID Connect identity provider, whose access tokens (RFC 9068) a node accepts.

use std::collections::{BTreeMap, BTreeSet};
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

/// Anybody can name a key. Tokens that name more between two fetches get 503 in place of 401.
const MAX_WANTED_IDS: usize = 64;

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
    /// The IDs of the unknown keys that tokens have named since the last fetch began.
    wanted_ids: Mutex<BTreeSet<String>>,
    /// Those that they had named before it, and which that fetch has therefore looked for.
    looked_for: Mutex<BTreeSet<String>>,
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
            wanted_ids: Mutex::default(),
            looked_for: Mutex::default(),
        }
    }

    /// From now on trusts the public signing keys in this JSON Web Key Set, and only those, even if it has none.
    pub fn trust(&self, key_set: &[u8]) -> Result<(), BadKeys> {
        let published: PublishedKeys =
            serde_json::from_slice(key_set).map_err(|error| BadKeys::Syntax(error.line()))?;
        let by_id = BTreeMap::from_iter(published.keys.into_iter().filter_map(signing_key));
        let keys = Vec::from_iter(by_id.into_values());
        self.keys.write().replace_with(&keys)?;
        *self.fetched_at.lock() = Some(Instant::now());
        if keys.is_empty() { Err(BadKeys::NoneUsable) } else { Ok(()) }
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
        *self.looked_for.lock() = std::mem::take(&mut self.wanted_ids.lock());
    }

    pub(super) fn verify(&self, key_id: &str, token: &[u8]) -> Result<SignedRights, ApiError> {
        let key = self.keys.read().get(key_id);
        let key = key.ok_or_else(|| self.unknown_key(key_id, token))?;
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

    /// The error for a token whose key is not known. Unless a fetch has just looked for that key,
    /// the client is told to try again, and the keys are fetched meanwhile.
    fn unknown_key(&self, key_id: &str, token: &[u8]) -> ApiError {
        let unverified = jsonwebtoken::dangerous::insecure_decode::<Value>(token);
        let is_of_provider = unverified.is_ok_and(|token| token.claims["iss"] == *self.issuer);
        if !is_of_provider {
            return KeySet::unknown_key();
        }
        let mut wanted = self.wanted_ids.lock();
        if wanted.len() < MAX_WANTED_IDS {
            wanted.insert(key_id.to_owned());
        }
        drop(wanted);
        self.keys_wanted.notify_one();
        let is_absent = self.has_fresh_keys() && self.looked_for.lock().contains(key_id);
        if is_absent { KeySet::unknown_key() } else { Refusal::Unavailable.into() }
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

#[cfg(test)]
mod tests {
    use http::StatusCode;
    use jsonwebtoken::{EncodingKey, Header};
    use serde_json::json;

    use super::*;
    use crate::response::ResponseBuilder;

    fn provider_with_key(id: &str) -> IdentityProvider {
        let provider = IdentityProvider::new("issuer", "freshet", "sub", Vec::new());
        let key = json!({"kty": "OKP", "crv": "Ed25519", "kid": id, "x": "A".repeat(43)});
        provider.trust(json!({"keys": [key]}).to_string().as_bytes()).unwrap();
        provider
    }

    fn status_of_unknown(provider: &IdentityProvider, key_id: &str) -> StatusCode {
        let (claims, key) = (json!({"iss": "issuer"}), EncodingKey::from_secret(b"any").unwrap());
        let token = jsonwebtoken::encode(&Header::default(), &claims, &key).unwrap();
        let error = provider.verify(key_id, token.as_bytes()).err().unwrap();
        ResponseBuilder::from(error).head().status
    }

    #[test]
    fn a_provider_that_publishes_no_key_has_none_that_is_trusted() {
        let provider = provider_with_key("leaked");
        assert!(provider.trust(b"no JSON").is_err());
        assert!(provider.keys.read().get("leaked").is_some());
        assert!(provider.trust(br#"{"keys": []}"#).is_err());
        assert!(provider.keys.read().get("leaked").is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_key_is_refused_for_good_only_after_a_fetch_that_has_looked_for_it() {
        let provider = provider_with_key("present");
        status_of_unknown(&provider, "dropped");
        provider.keys_due().await;
        _ = provider.trust(br#"{"keys": []}"#);
        assert_eq!(status_of_unknown(&provider, "dropped"), StatusCode::UNAUTHORIZED);
        assert_eq!(status_of_unknown(&provider, "new"), StatusCode::SERVICE_UNAVAILABLE);
    }
}
