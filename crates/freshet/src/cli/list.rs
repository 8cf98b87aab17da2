//! `freshet ls`: the streams whose names have some beginning.

use std::pin::pin;

use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use freshet_client::{Error, ListedStream, Meta, StreamName, Timestamp, View, ViewedStream};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::connection::ConnectionFlags;
use super::failure::CommandFailure;
use super::output::{OutputFormat, time};
use super::read::since;
use super::undo::{deleted_pages, print_deleted};

#[derive(Args)]
pub struct ListFlags {
    /// Only the names that begin with this, such as chats/
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Begin after this name
    #[arg(long, value_name = "NAME", value_parser = StreamName::new)]
    after: Option<StreamName>,
    /// Stop after this many streams
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
    /// Show each one's count of records, its bytes, its last change, its state and its type too
    #[arg(short, long)]
    long: bool,
    /// Only the streams that changed at a time or later, such as 2030-01-31T12:00:00Z, or 15m for that long ago
    #[arg(long, value_name = "WHEN", value_parser = since)]
    since: Option<Timestamp>,
    /// With 1, only the names that have no / after the prefix
    #[arg(long, value_parser = ["1"])]
    depth: Option<String>,
    /// With `changed`, the streams that changed last, newest first, and at most 1,000
    #[arg(long, value_parser = ["name", "changed"], default_value = "name")]
    order: String,
    /// Show each one's metadata, its last record, or both
    #[arg(long, value_parser = ["meta", "last"], value_delimiter = ',')]
    include: Vec<String>,
    /// The deleted streams that `freshet undelete` can bring back: when each went, by whose token, and its count of records
    #[arg(long, conflicts_with_all = ["long", "depth", "order", "include"])]
    deleted: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionFlags,
}

#[derive(Serialize)]
struct DescribedStream {
    #[serde(flatten)]
    described: Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    meta: Option<Meta>,
    #[serde(flatten)]
    last: Option<ListedRecord>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum ListedRecord {
    Json { last: Box<RawValue> },
    Text { last: String },
    Binary { last_base64: String },
}

impl ListedRecord {
    fn new(body: Vec<u8>, is_json: bool) -> anyhow::Result<Self> {
        Ok(match String::from_utf8(body) {
            // In valid JSON, line breaks are only white space.
            Ok(text) if is_json => {
                Self::Json { last: RawValue::from_string(text.replace(['\n', '\r'], " "))? }
            }
            Ok(last) => Self::Text { last },
            Err(binary) => Self::Binary { last_base64: BASE64_STANDARD.encode(binary.as_bytes()) },
        })
    }
}

pub async fn list(flags: ListFlags) -> anyhow::Result<()> {
    let client = flags.connection.open().await?;
    if flags.deleted {
        let pages =
            deleted_pages(&client, &flags.prefix, flags.after, flags.since.unwrap_or_default());
        let streams = pages.map_ok(|page| stream::iter(page.streams).map(Ok)).try_flatten();
        let mut streams = pin!(streams.take(flags.limit.unwrap_or(usize::MAX)));
        while let Some(deleted) =
            streams.try_next().await.map_err(|it: Error| CommandFailure::from(it))?
        {
            print_deleted(&deleted, flags.format)?;
        }
        return Ok(());
    }
    let view = View {
        with_meta: flags.include.iter().any(|it| it == "meta"),
        with_last: flags.include.iter().any(|it| it == "last"),
        is_shallow: flags.depth.is_some(),
        is_ordered: flags.order == "changed",
        since: flags.since.unwrap_or_default(),
        ..View::default()
    };
    let mut after = flags.after;
    let mut wanted = flags.limit.unwrap_or(usize::MAX);
    let mut found_any = false;
    while wanted > 0 {
        let page = client.view(&flags.prefix, after, wanted, view).await;
        let page = page.map_err(CommandFailure::from)?;
        found_any |= !page.streams.is_empty();
        wanted = wanted.saturating_sub(page.streams.len());
        for ViewedStream { listed, meta, last } in page.streams {
            let ListedStream { name, content_type, first, next, closed, bytes, changed_ms } =
                listed;
            let records = next - first;
            let state = if closed { "closed" } else { "open" };
            let mut text = match flags.long {
                true => format!(
                    "{records:>10}  {bytes:>13}  {}  {state:6}  {:24}  {name}",
                    time(changed_ms),
                    content_type.as_str()
                ),
                false => name.to_string(),
            };
            let described = json!({
                "stream": name,
                "content_type": content_type,
                "first": first,
                "next": next,
                "closed": closed,
                "bytes": bytes,
                "changed_ms": changed_ms,
            });
            text.extend(meta.iter().map(|meta| format!("  {meta}")));
            text.extend(last.iter().map(|record| match str::from_utf8(record) {
                Ok(record) => format!("  {record:?}"),
                Err(_) => format!("  \"{}\"", record.escape_ascii()),
            }));
            let last = last.map(|it| ListedRecord::new(it, content_type.is_json())).transpose()?;
            flags
                .format
                .print(serde_json::to_string(&DescribedStream { described, meta, last })?, text)?;
        }
        after = page.next_after;
        if after.is_none() {
            break;
        }
    }
    if !found_any && flags.prefix.ends_with('*') {
        eprintln!("freshet: `ls` takes the beginning of names, not a pattern; leave out the *");
    }
    Ok(())
}
