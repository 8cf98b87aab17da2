//! The admin port, as the command line calls it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result};
use clap::Args;
use freshet_client::explain_tls;
use reqwest::header::AUTHORIZATION;
use reqwest::redirect::{Action, Attempt, Policy};
use reqwest::{Certificate, Method, StatusCode, Url};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::view::ClusterStatus;
use crate::cli::connection::{CommonConnectionFlags, url};
use crate::cli::failure::{CommandFailure, FailureCode};
use crate::cli::output::progress;
use crate::timing;

#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct AdminFlags {
    /// Any node's admin port. Separate several with commas
    #[arg(long, global = true, env = "FRESHET_ADMIN", value_name = "URL", value_delimiter = ',')]
    #[arg(default_value = "http://127.0.0.1:4438", value_parser = url)]
    admin: Vec<String>,
    #[command(flatten)]
    common: CommonConnectionFlags,
}

pub struct AdminClient {
    flags: AdminFlags,
    http: reqwest::Client,
    /// The index in `--admin` of the node that gave the last answer.
    last_answered: AtomicUsize,
}

/// What a request does if a node carries it out late, after the operator's next command.
#[derive(Clone, Copy, PartialEq, Eq)]
enum LateCopy {
    Harmless,
    UndoesLaterOrders,
}

impl AdminClient {
    pub fn new(flags: AdminFlags) -> Result<Self> {
        let mut http = crate::names::http_client(timing::ADMIN_REQUEST_TIMEOUT)
            .redirect(Policy::custom(keep_method))
            .no_proxy();
        if let Some(token) = flags.common.token()? {
            http = http.default_headers([(AUTHORIZATION, token.header())].into_iter().collect());
        }
        let named = flags.common.authority(|pem| Ok(Certificate::from_pem_bundle(pem)?))?;
        // A container may have no authorities of its own, which matters only if they are needed.
        let is_plain = flags.admin.iter().all(|url| url.starts_with("http:"));
        if named.is_some() || is_plain {
            http = http.tls_certs_only(named.unwrap_or_default());
        }
        Ok(Self { http: http.build()?, flags, last_answered: AtomicUsize::new(0) })
    }

    pub async fn get(&self, path: &[&str]) -> Result<Value> {
        let body = self.call(Method::GET, path, "").await?;
        serde_json::from_str(&body).context(WRONG_PORT)
    }

    pub async fn post(&self, path: &[&str]) -> Result<()> {
        self.call(Method::POST, path, "").await.map(drop)
    }

    /// Gives an order that a later one may reverse. It goes first to the node that answered last, and to
    /// no other once an answer is lost. So if it succeeds, no frozen node still holds a copy.
    pub async fn order(&self, path: &[&str]) -> Result<String> {
        body_of(self.ask_any(Method::POST, path, &[], "", LateCopy::UndoesLaterOrders).await?)
    }

    pub async fn view(&self) -> Result<ClusterStatus> {
        ClusterStatus::deserialize(self.get(&["cluster"]).await?).context(WRONG_PORT)
    }

    /// Polls the cluster until `left`, which counts the remaining steps of the `task`, returns 0.
    pub async fn wait_until_done(
        &self,
        task: &str,
        left: impl Fn(&ClusterStatus) -> Result<u64>,
    ) -> Result<()> {
        let bar = progress("{spinner} {msg} {wide_bar} {pos} of {len}", None);
        bar.set_message(task.to_owned());
        let mut most = 0;
        let mut least = u64::MAX;
        let mut advanced = Instant::now();
        loop {
            let view = self
                .view()
                .await
                .with_context(|| format!("{task} continues, but cannot be watched"))?;
            let left = left(&view)?;
            if left == 0 {
                return Ok(());
            } else if left < least {
                (least, advanced) = (left, Instant::now());
            } else if advanced.elapsed() > self.flags.common.patience {
                let advice = "is stuck, but has not been cancelled; see `freshet cluster status`";
                return Err(FailureCode::Unavailable.because(format!("{task} {advice}")).into());
            }
            most = most.max(left);
            bar.set_length(most);
            bar.set_position(most - left);
            sleep(timing::POLL_CLUSTER_EVERY).await;
        }
    }

    /// Changes a subject's settings. A node that does not answer may still carry its request out later,
    /// so each request holds only for the position that the settings had before it was sent.
    pub async fn change_settings(
        &self,
        method: Method,
        path: &[&str],
        subject: &str,
        body: &str,
    ) -> Result<()> {
        loop {
            let position = self.get(&["tenants-position"]).await?.to_string();
            let query = [("subject", subject), ("position", &position)];
            match self.ask_any(method.clone(), path, &query, body, LateCopy::Harmless).await? {
                (StatusCode::PRECONDITION_FAILED, _) => {}
                answer => return body_of(answer).map(drop),
            }
        }
    }

    pub async fn call(&self, method: Method, path: &[&str], body: &str) -> Result<String> {
        body_of(self.ask_any(method, path, &[], body, LateCopy::Harmless).await?)
    }

    /// Tries each node in turn.
    async fn ask_any(
        &self,
        method: Method,
        path: &[&str],
        query: &[(&str, &str)],
        body: &str,
        late_copy: LateCopy,
    ) -> Result<(StatusCode, String)> {
        let mut nodes = Vec::from_iter(self.flags.admin.iter().enumerate());
        if late_copy == LateCopy::UndoesLaterOrders {
            nodes.rotate_left(self.last_answered.load(Relaxed));
        }
        let mut errors = Vec::new();
        let mut in_doubt = false;
        for (index, base) in nodes {
            if in_doubt && late_copy == LateCopy::UndoesLaterOrders {
                break;
            }
            let answer = self.ask(base, method.clone(), path, query, body).await;
            in_doubt |= !method.is_safe() && is_lost(&answer);
            match answer {
                Ok((
                    StatusCode::BAD_GATEWAY
                    | StatusCode::SERVICE_UNAVAILABLE
                    | StatusCode::GATEWAY_TIMEOUT,
                    why,
                )) => {
                    errors.push(format!("{base}: {}", why.trim()));
                }
                Ok((StatusCode::NOT_FOUND, _)) if method == Method::GET => {
                    return Err(FailureCode::Other.because(WRONG_PORT).into());
                }
                Ok(answer) => {
                    self.last_answered.store(index, Relaxed);
                    return Ok(answer);
                }
                Err(error) => errors.push(match explain_tls(error.as_ref()) {
                    Some(why) => format!("{base}: {why}"),
                    None => format!("{base}: {}", error.root_cause()),
                }),
            }
        }
        let errors = errors.join("; ");
        if in_doubt {
            let advice = format!("no answer came ({errors}), and the change may have been made");
            return Err(FailureCode::Unknown.because(advice).into());
        }
        Err(CommandFailure::unanswered(&errors, "--admin").into())
    }

    /// A path loses its tabs and line breaks, and its segments `.` and `..`. So free text goes in `query`.
    async fn ask(
        &self,
        base: &str,
        method: Method,
        path: &[&str],
        query: &[(&str, &str)],
        body: &str,
    ) -> Result<(StatusCode, String)> {
        let mut url = Url::parse(base)?;
        if !query.is_empty() {
            url.query_pairs_mut().extend_pairs(query);
        }
        url.path_segments_mut().ok().context("it is no URL")?.pop_if_empty().extend(path);
        // A slow name server must not use up the request's time. The request reports a failure.
        if let Some(name) = url.domain() {
            _ = freshet_names::look_up(name).await;
        }
        let response = self.http.request(method, url).body(body.to_owned()).send().await?;
        Ok((response.status(), response.text().await?))
    }
}

/// The body of a success.
fn body_of((status, body): (StatusCode, String)) -> Result<String> {
    match status.is_success() {
        true => Ok(body),
        false => Err(CommandFailure::rejected(status.as_u16(), &body).into()),
    }
}

/// Follows only the redirects that keep a request's method. Any other would turn an order into a GET,
/// whose success would pass for the order's.
fn keep_method(attempt: Attempt) -> Action {
    match attempt.status() {
        StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT => {
            Policy::default().redirect(attempt)
        }
        _ => attempt.stop(),
    }
}

/// Whether a node may have got a request whose answer did not arrive.
fn is_lost(answer: &Result<(StatusCode, String)>) -> bool {
    match answer {
        Ok((status, _)) => matches!(*status, StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT),
        Err(error) => error.downcast_ref::<reqwest::Error>().is_some_and(|it| !it.is_connect()),
    }
}

const WRONG_PORT: &str = "that is not an admin port; --admin wants a node's --admin-listen port";
