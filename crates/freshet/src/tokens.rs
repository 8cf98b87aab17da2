//! `freshet key` and `freshet token`. Nodes get only the public keys, so no node can sign a token.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use aws_lc_rs::signature::Ed25519KeyPair;
use clap::{ArgGroup, Args, Subcommand};
use freshet_http::{Grant, Scope, TokenClaims};
use jsonwebtoken::jwk::{Jwk, JwkSet, ThumbprintHash};
use jsonwebtoken::{Algorithm, EncodingKey, Header};

use crate::replace_file::{follow_links, rewrite_file};

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Make a key that signs tokens, and add its public half to the keys that nodes trust
    New {
        #[command(flatten)]
        signing: SigningKey,
        #[command(flatten)]
        trusted: TrustedKeys,
    },
    /// Remove a key from those that nodes trust, which ends every token that it has signed
    Retire {
        /// As `freshet key new` printed it: the `kid` in the file
        #[arg(allow_hyphen_values = true)]
        id: String,
        #[command(flatten)]
        trusted: TrustedKeys,
    },
}

#[derive(Args)]
pub struct SigningKey {
    /// The private key. Nodes do not need it
    #[arg(long, env = "FRESHET_SIGNING_KEY", value_name = "FILE", hide_env_values = true)]
    #[arg(default_value = "signing-key.pem")]
    signing_key: PathBuf,
}

#[derive(Args)]
pub struct TrustedKeys {
    /// The public keys, for `freshet serve --auth-keys`
    #[arg(long, env = "FRESHET_AUTH_KEYS", value_name = "FILE", default_value = "auth-keys.json")]
    auth_keys: PathBuf,
}

#[derive(Args)]
#[command(group(ArgGroup::new("grant").required(true).multiple(true)))]
pub struct TokenFlags {
    /// May read, tail and list these: `a/` is all under a, `a` is those and a itself, '*' is all
    #[arg(long, value_name = "SCOPE", group = "grant")]
    read: Vec<Scope>,
    /// May do all that --append, --trim, --delete and --fork allow to these, and use any producer's ID
    #[arg(long, value_name = "SCOPE", group = "grant")]
    write: Vec<Scope>,
    /// May create, append to and close these. Its producer IDs are its subject's own
    #[arg(long, value_name = "SCOPE", group = "grant")]
    append: Vec<Scope>,
    /// May drop the oldest records of these
    #[arg(long, value_name = "SCOPE", group = "grant")]
    trim: Vec<Scope>,
    /// May delete these
    #[arg(long, value_name = "SCOPE", group = "grant")]
    delete: Vec<Scope>,
    /// May create forks among these. A fork needs this on its own name, and with --read on its source
    #[arg(long, value_name = "SCOPE", group = "grant")]
    fork: Vec<Scope>,
    /// May use the admin port
    #[arg(long, group = "grant")]
    admin: bool,
    /// May fetch /metrics from the admin port, as Prometheus does
    #[arg(long, group = "grant")]
    metrics: bool,
    /// The tenant. A busy node is shared fairly between subjects; tokens without one are one tenant
    #[arg(long, value_name = "NAME")]
    subject: Option<String>,
    /// How long the token lasts
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    expires_in: Duration,
    #[command(flatten)]
    signing: SigningKey,
}

impl KeyCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::New { signing, trusted } => {
                let _lock = trusted.lock()?;
                let mut set = trusted.read()?;
                let public = public_half(&signing.create()?)?;
                let id = public.common.key_id.clone().unwrap_or_default();
                set.keys.push(public);
                trusted.write(&set)?;
                let private = signing.signing_key.display();
                let public = trusted.auth_keys.display();
                eprintln!("Keep {private} secret, and start nodes with --auth-keys {public}");
                println!("{id}");
            }
            Self::Retire { id, trusted } => {
                let _lock = trusted.lock()?;
                let mut set = trusted.read()?;
                let file = trusted.auth_keys.display();
                ensure!(set.find(&id).is_some(), "no key in {file} has that `kid`");
                set.keys.retain(|key| key.common.key_id.as_ref() != Some(&id));
                trusted.write(&set)?;
            }
        }
        Ok(())
    }
}

impl TokenFlags {
    pub fn run(self) -> anyhow::Result<()> {
        let Self { read, write, append, trim, delete, fork, admin, metrics, .. } = self;
        let key = self.signing.read()?;
        let kid = public_half(&key)?.common.key_id;
        let now = jsonwebtoken::get_current_timestamp();
        let claims = TokenClaims {
            issued_unix_s: Some(now),
            expires_unix_s: now.saturating_add(self.expires_in.as_secs()),
            subject: self.subject,
            grant: Grant { read, write, append, trim, delete, fork, admin, metrics },
        };
        let header = Header { kid, ..Header::new(Algorithm::EdDSA) };
        println!("{}", jsonwebtoken::encode(&header, &claims, &key)?);
        Ok(())
    }
}

/// The public key for a private one. Its ID is its thumbprint, so signing needs only the private
/// key.
fn public_half(key: &EncodingKey) -> anyhow::Result<Jwk> {
    let mut jwk = Jwk::from_encoding_key(key, Algorithm::EdDSA)
        .context("give --signing-key an Ed25519 key, as `freshet key new` makes")?;
    jwk.common.key_id = Some(jwk.thumbprint(ThumbprintHash::SHA256)?);
    Ok(jwk)
}

/// No error message repeats the path, since a user may give the key itself in its place by mistake.
impl SigningKey {
    fn create(&self) -> anyhow::Result<EncodingKey> {
        let key = Ed25519KeyPair::generate()?.to_pkcs8v1()?;
        let text = pem::encode(&pem::Pem::new("PRIVATE KEY", key.as_ref()));
        (File::options().write(true).create_new(true).mode(0o600).open(&self.signing_key))
            .and_then(|mut file| file.write_all(text.as_bytes()))
            .context("cannot write the key; give --signing-key the name of a new file")?;
        Ok(EncodingKey::from_ed_der(key.as_ref()))
    }

    fn read(&self) -> anyhow::Result<EncodingKey> {
        let text = crate::text::read(&self.signing_key).context(
            "cannot read the key; run this where `freshet key new` wrote it, or give --signing-key",
        )?;
        let key = pem::parse(text).ok().context("give --signing-key a private key in PEM")?;
        Ok(EncodingKey::from_ed_der(key.contents()))
    }
}

impl TrustedKeys {
    /// Makes other commands wait, whose changes this one's would undo. The file itself is replaced, so its folder is locked.
    fn lock(&self) -> anyhow::Result<File> {
        let folder = follow_links(&self.auth_keys)
            .with_context(|| format!("cannot find {}", self.auth_keys.display()))?
            .with_file_name("");
        File::open(&folder)
            .and_then(|it| it.lock().map(|()| it))
            .with_context(|| format!("cannot lock {}", folder.display()))
    }

    fn read(&self) -> anyhow::Result<JwkSet> {
        let file = self.auth_keys.display();
        match crate::text::read(&self.auth_keys) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(JwkSet { keys: Vec::new() }),
            text => serde_json::from_slice(&text.with_context(|| format!("cannot read {file}"))?)
                .ok()
                .with_context(|| format!("{file} is not a JSON Web Key Set")),
        }
    }

    fn write(&self, set: &JwkSet) -> anyhow::Result<()> {
        rewrite_file(&self.auth_keys, (serde_json::to_string_pretty(set)? + "\n").as_bytes())
            .with_context(|| format!("cannot write {}", self.auth_keys.display()))
    }
}
