//! The flags that say how to reach a cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use freshet_client::{Client, Config, Token, Trust};

use super::failure::{CommandFailure, LAST_REFUSAL};
use super::output::with_progress;

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionFlags {
    /// Any node, or a load balancer. Separate several with commas
    #[arg(long, env = "FRESHET_SERVER", value_name = "URL", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:4437", value_parser = url)]
    server: Vec<String>,
    #[command(flatten)]
    common: CommonConnectionFlags,
}

/// What holds for the clients' port and the admin port alike.
#[derive(Args)]
pub struct CommonConnectionFlags {
    /// A token from `freshet token`, if the cluster asks for one
    #[arg(long, global = true, env = "FRESHET_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// The authority to trust at https:// URLs, in PEM [default: the system's]
    #[arg(long, global = true, env = "FRESHET_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// How long to keep trying while nothing gets done
    #[arg(long, global = true, env = "FRESHET_PATIENCE", value_name = "TIME")]
    #[arg(default_value = "60s", value_parser = humantime::parse_duration)]
    pub patience: Duration,
}

impl CommonConnectionFlags {
    /// Parses the token. This is not left to clap, whose errors would print it.
    pub fn token(&self) -> Result<Option<Token>> {
        Ok(self.token.as_deref().filter(|text| !text.is_empty()).map(str::parse).transpose()?)
    }

    /// What `parse` makes of the authority's certificate, if one was named.
    pub fn authority<T>(&self, parse: impl Fn(&[u8]) -> Result<T>) -> Result<Option<T>> {
        let Some(path) = &self.ca else { return Ok(None) };
        let parsed = crate::text::read(path).map_err(Into::into).and_then(|pem| parse(&pem));
        parsed.map(Some).with_context(|| format!("cannot use --ca {}", path.display()))
    }
}

impl ConnectionFlags {
    pub async fn open(&self) -> Result<Client> {
        let config = Config {
            patience: self.common.patience,
            token: self.common.token()?,
            trust: self.common.authority(|pem| Ok(Trust::only(pem)?))?.unwrap_or_default(),
            last_refusal: LAST_REFUSAL.clone(),
            ..Config::default()
        };
        let connecting = Client::connect_with(&self.server, config);
        let waiting = || format!("waiting for a node at {}", self.server.join(", "));
        Ok(with_progress(connecting, waiting).await.map_err(CommandFailure::from)?)
    }
}

pub fn url(text: &str) -> Result<String, &'static str> {
    match text.split_once("://") {
        Some(("http" | "https", rest)) if !rest.is_empty() => Ok(text.trim_end_matches('/').into()),
        _ => Err("give a URL of the form http://HOST:PORT"),
    }
}
