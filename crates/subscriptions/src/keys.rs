//! The keys for webhooks' signatures and wakes' tokens. Both are derived from the cluster's secret,
//! so all nodes have the same ones and no stream holds them.

use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::hmac;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use freshet_core::{StreamName, Timestamp};
use freshet_node::Node;
use serde_json::{Value, json};

pub struct SubscriptionKeys {
    signing: Ed25519KeyPair,
    /// The signing key's JWK thumbprint (RFC 7638), after `ds_`.
    pub key_id: String,
    tokens: hmac::Key,
}

impl SubscriptionKeys {
    pub fn of(node: &Node) -> Self {
        let signing = Ed25519KeyPair::from_seed_unchecked(&node.derive_key("webhook signatures"))
            .expect("any 32 bytes are a seed");
        let x = URL_SAFE_NO_PAD.encode(signing.public_key());
        let jwk = format!(r#"{{"crv":"Ed25519","kty":"OKP","x":"{x}"}}"#);
        let key_id = format!("ds_{}", URL_SAFE_NO_PAD.encode(digest(&SHA256, jwk.as_bytes())));
        let tokens = hmac::Key::new(hmac::HMAC_SHA256, &node.derive_key("wake tokens"));
        Self { signing, key_id, tokens }
    }

    pub fn jwks(&self) -> Value {
        let x = URL_SAFE_NO_PAD.encode(self.signing.public_key());
        json!({ "keys": [
            { "kty": "OKP", "crv": "Ed25519", "kid": self.key_id, "use": "sig", "alg": "EdDSA", "x": x }
        ] })
    }

    /// The value of the `Webhook-Signature` header.
    pub fn sign(&self, body: &str, now: Timestamp) -> String {
        let unix_s = now.0 / 1000;
        let signature = self.signing.sign(format!("{unix_s}.{body}").as_bytes());
        format!("t={unix_s},kid={},ed25519={}", self.key_id, URL_SAFE_NO_PAD.encode(signature))
    }

    /// The token of one wake. It needs no expiry, since it is fenced when that wake ends.
    pub fn token(&self, subscription: &StreamName, wake_id: &str) -> String {
        let tag = hmac::sign(&self.tokens, format!("{subscription}\n{wake_id}").as_bytes());
        format!("{wake_id}.{}", URL_SAFE_NO_PAD.encode(tag))
    }

    /// The wake's ID, if the token is one of this subscription's.
    pub fn verify<'t>(&self, subscription: &StreamName, token: &'t str) -> Option<&'t str> {
        let (wake_id, tag) = token.split_once('.')?;
        let tag = URL_SAFE_NO_PAD.decode(tag).ok()?;
        hmac::verify(&self.tokens, format!("{subscription}\n{wake_id}").as_bytes(), &tag).ok()?;
        Some(wake_id)
    }
}
