//! `freshet tenant` and `freshet usage`: the subjects' limits and revocations, and what each has used.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use freshet_client::{Error, Refusal, Start, Timestamp};
use freshet_http::{SubjectLimits, USAGE_STREAM, UsageRecord};
use futures::TryStreamExt;
use reqwest::Method;
use serde_json::{Value, json};

use super::cluster::{AdminClient, AdminFlags};
use super::connection::ConnectionFlags;
use super::failure::CommandFailure;
use super::output::OutputFormat;
use super::read::since;

#[derive(Args)]
pub struct TenantFlags {
    #[command(subcommand)]
    command: TenantCommand,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    admin: AdminFlags,
}

#[derive(Subcommand)]
enum TenantCommand {
    /// Show every subject that has limits, a revocation or a suspension
    #[command(alias = "list")]
    Ls,
    /// Replace a subject's limits, which hold over all nodes. One that is left out is that of '*'
    Limit(LimitFlags),
    /// End every token that a subject has been issued so far, and the tails that use them
    Revoke { subject: String },
    /// Refuse all of a subject's tokens, new ones too
    Suspend { subject: String },
    /// End a suspension
    Resume { subject: String },
    /// Forget a subject's limits, revocation and suspension. Its unexpired tokens work again
    Forget { subject: String },
}

#[derive(Args)]
struct LimitFlags {
    /// A subject, or '*' for the limits of each subject that lacks its own
    subject: String,
    /// Requests in a second. Each item of a batch call counts as one
    #[arg(long, value_name = "COUNT")]
    operations_per_s: Option<NonZeroU64>,
    /// Bytes that it may send in a second, such as 5MB
    #[arg(long, value_name = "SIZE", value_parser = size)]
    bytes_in_per_s: Option<NonZeroU64>,
    /// Bytes that it may receive in a second
    #[arg(long, value_name = "SIZE", value_parser = size)]
    bytes_out_per_s: Option<NonZeroU64>,
    /// Connections that are open at once
    #[arg(long, value_name = "COUNT")]
    connections: Option<NonZeroU64>,
}

fn size(text: &str) -> Result<NonZeroU64, String> {
    NonZeroU64::new(text.parse::<ByteSize>()?.0).ok_or_else(|| "give a size above 0".to_owned())
}

#[derive(Args)]
pub struct UsageFlags {
    /// Only this subject
    subject: Option<String>,
    /// From this time on, such as 2030-01-01T00:00:00Z, or 24h for that long ago
    #[arg(long, value_name = "WHEN", value_parser = since)]
    since: Option<Timestamp>,
    /// Up to this time, and without it
    #[arg(long, value_name = "WHEN", value_parser = since)]
    until: Option<Timestamp>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionFlags,
}

pub async fn tenant(TenantFlags { command, format, admin }: TenantFlags) -> Result<()> {
    let admin = AdminClient::new(admin)?;
    let post = async |subject: &str, action: &str| {
        admin.change_settings(Method::POST, &["tenant", action], subject, "").await
    };
    match command {
        TenantCommand::Ls => {
            let subjects: BTreeMap<String, Value> =
                serde_json::from_value(admin.get(&["tenants"]).await?)?;
            subjects.into_iter().try_for_each(|(subject, mut settings)| {
                let text = format!("{subject}  {}", describe(&settings));
                settings["subject"] = subject.into();
                format.print(settings, text)
            })
        }
        TenantCommand::Limit(flags) => {
            let LimitFlags {
                operations_per_s, bytes_in_per_s, bytes_out_per_s, connections, ..
            } = flags;
            let limits =
                SubjectLimits { operations_per_s, bytes_in_per_s, bytes_out_per_s, connections };
            let body = json!(limits).to_string();
            admin.change_settings(Method::PUT, &["tenant", "limits"], &flags.subject, &body).await
        }
        TenantCommand::Revoke { subject } => post(&subject, "revoke").await,
        TenantCommand::Suspend { subject } => post(&subject, "suspend").await,
        TenantCommand::Resume { subject } => post(&subject, "resume").await,
        TenantCommand::Forget { subject } => {
            admin.change_settings(Method::DELETE, &["tenant"], &subject, "").await
        }
    }
}

fn describe(settings: &Value) -> String {
    let limits = settings["limits"].as_object().into_iter().flatten();
    let limits = limits.map(|(name, limit)| format!("{limit} {}", name.replace('_', " ")));
    let revoked = settings["revoked_before"].as_i64().filter(|&seconds| seconds > 0);
    let revoked = revoked.and_then(|seconds| jiff::Timestamp::from_second(seconds).ok());
    let revoked = revoked.map(|time| format!("tokens from before {time} are revoked"));
    let suspended = (settings["suspended"] == true).then(|| "suspended".to_owned());
    Vec::from_iter(limits.chain(revoked).chain(suspended)).join(", ")
}

/// Sums the usage stream by subject. A record counts in the period in which it was appended.
pub async fn usage(flags: UsageFlags) -> Result<()> {
    let stream = flags.connection.open().await?.stream(USAGE_STREAM)?;
    let mut chunks = stream.replay(flags.since.map_or(Start::Oldest, Start::Time));
    let mut totals = BTreeMap::<String, UsageRecord>::new();
    'period: loop {
        let chunk = match chunks.try_next().await {
            Ok(Some(chunk)) => chunk,
            Ok(None) => break,
            Err(Error::Refused(Refusal::Lost { next, .. })) => {
                eprintln!(
                    "warning: {USAGE_STREAM} may have lost records, so the sums may be too low"
                );
                chunks = stream.replay(Start::At(next));
                continue;
            }
            Err(error) => return Err(explain(error)),
        };
        for span in &chunk.spans {
            if flags.until.is_some_and(|until| span.timestamp >= until) {
                break 'period;
            }
            for body in span.bodies.iter() {
                let record: UsageRecord = serde_json::from_slice(body)
                    .with_context(|| format!("{USAGE_STREAM} has a record that no node wrote"))?;
                if flags.subject.as_ref().is_none_or(|subject| *subject == record.subject) {
                    let total = totals.entry(record.subject).or_default();
                    total.operations += record.operations;
                    total.bytes_in += record.bytes_in;
                    total.bytes_out += record.bytes_out;
                }
            }
        }
    }
    totals.into_iter().try_for_each(|(subject, total)| {
        let [bytes_in, bytes_out] = [total.bytes_in, total.bytes_out].map(ByteSize);
        let operations = total.operations;
        let name = if subject.is_empty() { "(no subject)" } else { &subject };
        let text =
            format!("{operations:>12} operations  {bytes_in:>10} in  {bytes_out:>10} out  {name}");
        flags.format.print(json!(UsageRecord { subject, ..total }), text)
    })
}

fn explain(error: Error) -> anyhow::Error {
    match error {
        Error::Refused(Refusal::NotFound) => {
            anyhow::anyhow!("no usage has been recorded yet; nodes with --tenants do so every 10 s")
        }
        error => CommandFailure::from(error).into(),
    }
}
