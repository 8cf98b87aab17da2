//! The public keys that a node trusts, and the check of a token's signature against them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, JwkSet, ThumbprintHash};
use jsonwebtoken::{DecodingKey, Validation};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use tokio_util::sync::CancellationToken;

use super::grant::{Grant, Permissions};
use crate::error::ApiError;

/// The `aud` claim that means this service. A token need not have the claim, but if it does, this
/// must be among its values.
const AUDIENCE: &str = "freshet";

/// The claims of a JWT that one of the cluster's own keys has signed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenClaims {
    #[serde(rename = "iat", default, deserialize_with = "whole_seconds_if_any")]
    pub issued_unix_s: Option<u64>,
    #[serde(rename = "exp", deserialize_with = "whole_seconds")]
    pub expires_unix_s: u64,
    /// Names the tenant. Tokens with the same subject share one fair part of a busy node.
    #[serde(rename = "sub", default, skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    /// The token's rights. They are in a private claim, so that a token meant for another service
    /// allows nothing.
    #[serde(rename = "freshet")]
    pub grant: Grant,
}

/// Reads a time that may have a fraction, as RFC 7519 allows.
fn whole_seconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    f64::deserialize(deserializer).map(|seconds| seconds as u64)
}

/// Like [`whole_seconds`], but anything other than a number counts as absent.
fn whole_seconds_if_any<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<u64>, D::Error> {
    Ok(whole_seconds(serde_json::Value::deserialize(deserializer)?).ok())
}

/// What a token with a good signature says, whoever has issued it.
pub(super) struct SignedRights {
    pub issued_unix_s: Option<u64>,
    pub expires_unix_s: u64,
    pub subject: Option<String>,
    pub permissions: Permissions,
    pub key: Arc<VerifyingKey>,
}

/// Why a file of keys was rejected. The messages never quote the file, which may hold a secret.
#[derive(Debug, thiserror::Error)]
pub enum BadKeys {
    #[error("it is not a JSON Web Key Set (see line {0}); make one with `freshet key new`")]
    Syntax(usize),
    #[error("key {0} in it is unusable, or has no `kid` of its own")]
    Key(usize),
    #[error("it has no public key for signatures that has a `kid`")]
    NoneUsable,
}

/// One trusted key. Tokens keep a reference to it, to see when it is retired.
pub(super) struct VerifyingKey {
    jwk: Jwk,
    decoding: DecodingKey,
    validation: Validation,
    /// The thumbprint (RFC 7638) of one of the cluster's own keys. Unlike a `kid`, it cannot pass to a
    /// later key. An identity provider's keys have none.
    pub own_thumbprint: Option<String>,
    /// Read by every request, which would contend for the lock inside `retirement`.
    retired: AtomicBool,
    /// Cancelled once `retired` is set.
    retirement: CancellationToken,
}

impl VerifyingKey {
    fn new(jwk: &Jwk, expected: &Validation) -> Option<Self> {
        let decoding = DecodingKey::from_jwk(jwk).ok()?;
        let mut validation = expected.clone();
        // The algorithm comes from the key and not from the token's header, which prevents
        // algorithm confusion.
        validation.algorithms = Validation::new_for_family(decoding.family()).algorithms;
        let retirement = CancellationToken::new();
        let own_thumbprint = match expected.iss {
            None => Some(jwk.thumbprint(ThumbprintHash::SHA256).ok()?),
            Some(_) => None,
        };
        Some(Self {
            jwk: jwk.clone(),
            decoding,
            validation,
            own_thumbprint,
            retired: false.into(),
            retirement,
        })
    }

    #[cfg(test)]
    pub fn for_tests() -> Arc<Self> {
        let jwk = serde_json::from_str(r#"{"kty": "oct", "k": "AAAA"}"#).unwrap();
        Arc::new(Self::new(&jwk, &Validation::default()).unwrap())
    }

    /// Checks the token's signature, and returns its claims. An error never quotes the token, and is
    /// `missing_claims` if the token lacks some.
    pub fn verify<Claims: DeserializeOwned>(
        &self,
        token: &[u8],
        missing_claims: &str,
    ) -> Result<Claims, ApiError> {
        match jsonwebtoken::decode(token, &self.decoding, &self.validation) {
            Ok(token) => Ok(token.claims),
            Err(error) => Err(ApiError::unauthorized(match error.kind() {
                ErrorKind::InvalidAudience => "the token is meant for another service",
                ErrorKind::InvalidIssuer => "the token's `iss` is not the node's --oidc-issuer",
                ErrorKind::Json(_) | ErrorKind::MissingRequiredClaim(_) => missing_claims,
                _ => "the token's signature is wrong; get a new token",
            })),
        }
    }

    pub fn is_retired(&self) -> bool {
        self.retired.load(Relaxed)
    }

    /// A signal that is cancelled when the key is retired. Each has a lock of its own.
    pub fn retirement(&self) -> CancellationToken {
        self.retirement.child_token()
    }

    pub fn retire(&self) {
        self.retired.store(true, Relaxed);
        self.retirement.cancel();
        crate::token_ends::signal_token_ends();
    }
}

/// The trusted keys of one issuer.
pub(super) struct KeySet {
    by_id: HashMap<String, Arc<VerifyingKey>>,
    /// What the claims of their tokens must be.
    expected: Validation,
}

impl KeySet {
    /// An empty set for the cluster's own keys.
    pub fn own() -> Self {
        let mut expected = Validation::default();
        expected.set_audience(&[AUDIENCE]);
        // The library would judge both by the machine's clock alone.
        expected.validate_exp = false;
        expected.validate_nbf = false;
        Self { by_id: HashMap::new(), expected }
    }

    /// An empty set for an identity provider's keys. Those also sign tokens for other services, so
    /// the issuer and the audience are required.
    pub fn of_provider(issuer: &str, audience: &str) -> Self {
        let mut keys = Self::own();
        keys.expected.set_issuer(&[issuer]);
        keys.expected.set_audience(&[audience]);
        keys.expected.set_required_spec_claims(&["exp", "iss", "aud"]);
        keys
    }

    /// Trusts the keys of this JSON Web Key Set, as [`Self::replace_with`] does.
    pub fn replace(&mut self, key_set: &[u8]) -> Result<(), BadKeys> {
        let set: JwkSet =
            serde_json::from_slice(key_set).map_err(|error| BadKeys::Syntax(error.line()))?;
        self.replace_with(&set.keys)
    }

    /// Trusts these keys, and retires all others. After an error nothing has changed.
    pub fn replace_with(&mut self, keys: &[Jwk]) -> Result<(), BadKeys> {
        let mut next = HashMap::new();
        for (jwk, number) in keys.iter().zip(1..) {
            let id = jwk.common.key_id.clone().filter(|id| !next.contains_key(id));
            let id = id.ok_or(BadKeys::Key(number))?;
            let kept = self.get(&id).filter(|key| key.jwk == *jwk);
            let key = kept.or_else(|| VerifyingKey::new(jwk, &self.expected).map(Arc::new));
            next.insert(id, key.ok_or(BadKeys::Key(number))?);
        }
        for (id, old) in std::mem::replace(&mut self.by_id, next) {
            if !self.by_id.get(&id).is_some_and(|new| Arc::ptr_eq(new, &old)) {
                old.retire();
            }
        }
        Ok(())
    }

    pub fn get(&self, id: &str) -> Option<Arc<VerifyingKey>> {
        self.by_id.get(id).cloned()
    }

    pub fn has_thumbprint(&self, thumbprint: &str) -> bool {
        self.by_id.values().any(|key| key.own_thumbprint.as_deref() == Some(thumbprint))
    }

    pub fn unknown_key() -> ApiError {
        ApiError::unauthorized("the token's key is not one that this node trusts; get a new token")
    }
}
