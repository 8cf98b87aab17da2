//! `freshet ls`: the streams whose names have some beginning.

use clap::Args;
use freshet_client::{ListedStream, StreamName};
use serde_json::json;

use super::connection::ConnectionFlags;
use super::failure::CommandFailure;
use super::output::{OutputFormat, time};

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
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionFlags,
}

pub async fn list(flags: ListFlags) -> anyhow::Result<()> {
    let client = flags.connection.open().await?;
    let mut after = flags.after;
    let mut wanted = flags.limit.unwrap_or(usize::MAX);
    let mut found_any = false;
    while wanted > 0 {
        let page = client.list(&flags.prefix, after, wanted).await;
        let page = page.map_err(CommandFailure::from)?;
        found_any |= !page.streams.is_empty();
        wanted = wanted.saturating_sub(page.streams.len());
        for listed in page.streams {
            let ListedStream { name, content_type, first, next, closed, bytes, changed_ms } =
                listed;
            let records = next - first;
            let state = if closed { "closed" } else { "open" };
            let text = match flags.long {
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
            flags.format.print(described, text)?;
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
