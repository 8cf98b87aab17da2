//! A key that a cluster's nodes trust, and the tokens that the lab signs with it.

use std::io::Write;

use anyhow::Result;
use aws_lc_rs::signature::Ed25519KeyPair;
use jsonwebtoken::jwk::{Jwk, JwkSet};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

const KEY_ID: &str = "lab";
/// Longer than any run.
const TOKEN_LIFETIME_S: u64 = 7 * 86_400;

pub struct Issuer {
    key: EncodingKey,
    key_der: Vec<u8>,
    public_keys: NamedTempFile,
}

impl Issuer {
    pub fn new() -> Result<Self> {
        let key_der = Ed25519KeyPair::generate()?.to_pkcs8v1()?.as_ref().to_vec();
        let key = EncodingKey::from_ed_der(&key_der);
        let mut public = Jwk::from_encoding_key(&key, Algorithm::EdDSA)?;
        public.common.key_id = Some(KEY_ID.to_owned());
        let mut public_keys = NamedTempFile::with_prefix("freshet-keys-")?;
        public_keys.write_all(&serde_json::to_vec(&JwkSet { keys: vec![public] })?)?;
        Ok(Self { key, key_der, public_keys })
    }

    /// Makes `freshet serve` ask for this issuer's tokens.
    pub fn node_flag(&self) -> String {
        format!("--auth-keys={}", self.public_keys.path().display())
    }

    /// The private key, as PKCS #8 in hexadecimal.
    pub fn signing_key(&self) -> String {
        self.key_der.iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// A token with which `subject` may read and write every stream.
    pub fn tenant_token(&self, subject: &str) -> Result<String> {
        self.sign(subject, json!({"read": ["*"], "write": ["*"]}))
    }

    pub fn admin_token(&self) -> Result<String> {
        self.sign("operator", json!({"admin": true}))
    }

    fn sign(&self, subject: &str, grant: Value) -> Result<String> {
        let expiry = jsonwebtoken::get_current_timestamp() + TOKEN_LIFETIME_S;
        // The ID makes every token a new one.
        let id = format!("{:08x}", rand::random::<u32>());
        let claims = json!({"sub": subject, "exp": expiry, "jti": id, "freshet": grant});
        let header = Header { kid: Some(KEY_ID.to_owned()), ..Header::new(Algorithm::EdDSA) };
        Ok(jsonwebtoken::encode(&header, &claims, &self.key)?)
    }
}
