//! The public keys that a node trusts, and the check of a token's signature against them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::{Jwk, JwkSet};
use jsonwebtoken::{DecodingKey, Validation};
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::Grant;

/// The `aud` claim that means this service. A token need not have the claim, but if it does, this
/// must be among its values.
const AUDIENCE: &str = "freshet";

/// The claims of a token's JWT.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenClaims {
    #[serde(rename = "exp")]
    pub expires_unix_s: u64,
    /// Names the tenant. Tokens with the same subject share one fair part of a busy node.
    #[serde(rename = "sub", default, skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    /// The token's rights. They are in a private claim, so that a token meant for another service
    /// allows nothing.
    #[serde(rename = "freshet")]
    pub grant: Grant,
}

/// Why a file of keys was rejected. The messages never quote the file, which may hold a secret.
#[derive(Debug, thiserror::Error)]
pub enum BadKeys {
    #[error("it is not a JSON Web Key Set (see line {0}); make one with `freshet key new`")]
    Syntax(usize),
    #[error("key {0} in it is unusable, or has no `kid` of its own")]
    Key(usize),
}

/// One trusted key. Tokens keep a reference to it, to see when it is retired.
pub(super) struct VerifyingKey {
    jwk: Jwk,
    decoding: DecodingKey,
    validation: Validation,
    /// Read by every request, which would contend for the lock inside `retirement`.
    retired: AtomicBool,
    /// Cancelled once `retired` is set.
    retirement: CancellationToken,
}

impl VerifyingKey {
    fn new(jwk: &Jwk) -> Option<Self> {
        let decoding = DecodingKey::from_jwk(jwk).ok()?;
        // The algorithm comes from the key and not from the token's header, which prevents
        // algorithm confusion.
        let mut validation = Validation::new_for_family(decoding.family());
        validation.set_audience(&[AUDIENCE]);
        // Expiry is not checked here, but at each use of the token, and with no leeway.
        validation.validate_exp = false;
        validation.validate_nbf = true;
        let retirement = CancellationToken::new();
        Some(Self { jwk: jwk.clone(), decoding, validation, retired: false.into(), retirement })
    }

    #[cfg(test)]
    pub fn for_tests() -> Arc<Self> {
        let jwk = serde_json::from_str(r#"{"kty": "oct", "k": "AAAA"}"#).unwrap();
        Arc::new(Self::new(&jwk).unwrap())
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
    }
}

/// The trusted keys, by their `kid`.
#[derive(Default)]
pub(super) struct KeySet(HashMap<String, Arc<VerifyingKey>>);

impl KeySet {
    /// Trusts the keys of this set, and retires all others. After an error nothing has changed.
    pub fn replace(&mut self, key_set: &[u8]) -> Result<(), BadKeys> {
        let set: JwkSet =
            serde_json::from_slice(key_set).map_err(|error| BadKeys::Syntax(error.line()))?;
        let mut next = HashMap::new();
        for (jwk, number) in set.keys.iter().zip(1..) {
            let id = jwk.common.key_id.clone().filter(|id| !next.contains_key(id));
            let id = id.ok_or(BadKeys::Key(number))?;
            let kept = self.0.get(&id).filter(|key| key.jwk == *jwk).cloned();
            let key = kept.or_else(|| VerifyingKey::new(jwk).map(Arc::new));
            next.insert(id, key.ok_or(BadKeys::Key(number))?);
        }
        for (id, old) in std::mem::replace(&mut self.0, next) {
            if !self.0.get(&id).is_some_and(|new| Arc::ptr_eq(new, &old)) {
                old.retire();
            }
        }
        Ok(())
    }

    /// Checks the token's signature, and returns its claims and its key. The error is a message for
    /// the client, and never quotes the token.
    pub fn verify(&self, token: &[u8]) -> Result<(TokenClaims, Arc<VerifyingKey>), &'static str> {
        let header = jsonwebtoken::decode_header(token)
            .map_err(|_| "the token is not a signed JWT; make one with `freshet token`")?;
        let key = (header.kid.and_then(|id| self.0.get(&id)))
            .ok_or("the token's key is not one that this node trusts; get a new token")?;
        match jsonwebtoken::decode(token, &key.decoding, &key.validation) {
            Ok(token) => Ok((token.claims, key.clone())),
            Err(error) => Err(match error.kind() {
                ErrorKind::ImmatureSignature => "the token is not valid yet",
                ErrorKind::InvalidAudience => "the token is meant for another service",
                ErrorKind::Json(_) | ErrorKind::MissingRequiredClaim(_) => {
                    "give the token the claims `exp` and `freshet`, as `freshet token` does"
                }
                _ => "the token's signature is wrong; get a new token",
            }),
        }
    }
}
