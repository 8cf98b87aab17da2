//! `freshet ls --deleted` and `freshet undelete`: the deleted streams that can be brought back.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anyhow::{Context, Result};
use clap::Args;
use freshet_client::{
    Client, DeletedPage, DeletedStream, Error, StreamName, Timestamp, UndeletedPage,
};
use freshet_core::stream::KeptStream;
use futures::{Stream, TryStreamExt, stream};
use serde_json::json;

use super::connection::ConnectionFlags;
use super::failure::{CommandFailure, FailureCode};
use super::output::{OutputFormat, count, progress, time};
use super::read::since;

/// Each call brings back a page of up to 1,000 streams.
const PARALLEL_CALLS: usize = 8;

#[derive(Args)]
pub struct UndeleteFlags {
    /// A name, or a prefix such as orders/. One that ends in a letter or a digit is whole segments, so orders/1 does not cover orders/10
    prefix: String,
    /// Undo the deletions at this time or later, such as 2030-01-31T12:00:00Z, or 15m for that long ago. Of several under one name, the first is undone
    #[arg(long, value_name = "WHEN", value_parser = since)]
    since: Timestamp,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionFlags,
}

pub fn deleted_pages(
    client: &Client,
    prefix: &str,
    after: Option<StreamName>,
    since: Timestamp,
) -> impl Stream<Item = Result<DeletedPage, Error>> {
    stream::try_unfold(Some(after), move |after| async move {
        let Some(after) = after else { return Ok(None) };
        let page = client.deleted(prefix, after, since).await?;
        let next = page.next_after.clone().map(Some);
        Ok(Some((page, next)))
    })
}

pub fn print_deleted(stream: &DeletedStream, format: OutputFormat) -> Result<()> {
    let DeletedStream { name, id, deleted_ms, kept_until_ms, by, first, next, in_use, .. } = stream;
    let json = json!({
        "stream": name,
        "id": id,
        "deleted_ms": deleted_ms,
        "kept_until_ms": kept_until_ms,
        "by": by,
        "first": first,
        "next": next,
        "in_use": in_use,
    });
    let by = by.as_deref().unwrap_or("-").escape_debug().to_string();
    let note = if *in_use { "  (the name is in use again)" } else { "" };
    format.print(
        json,
        format_args!("{}  {by:16}  {:>10}  {name}{note}", time(*deleted_ms), *next - *first),
    )
}

fn is_whole_segments(prefix: &str) -> bool {
    prefix.ends_with(char::is_alphanumeric)
}

/// Whether the command is to take this name, which begins with the `prefix`.
fn covers(prefix: &str, name: &StreamName) -> bool {
    !is_whole_segments(prefix) || name.is_within(prefix)
}

/// Whether the `prefix` covers any live stream.
async fn has_stream(client: &Client, prefix: &str) -> Result<bool, Error> {
    let first_with = async |prefix: &str| {
        let mut page = client.list(prefix, None, 1).await?;
        while page.streams.is_empty() && page.next_after.is_some() {
            page = client.list(prefix, page.next_after, 1).await?;
        }
        Ok::<_, Error>(page.streams.pop())
    };
    Ok(match first_with(prefix).await? {
        Some(first) if !covers(prefix, &first.name) => {
            first_with(&format!("{prefix}/")).await?.is_some()
        }
        first => first.is_some(),
    })
}

pub async fn undelete(
    UndeleteFlags { prefix, since, format, connection }: UndeleteFlags,
) -> Result<()> {
    let client = connection.open().await?;
    // The bar grows while the listing goes on.
    let bar = progress("{wide_bar} {human_pos} of {human_len} streams", Some(0));
    let full_names = RefCell::new(BTreeSet::new());
    let not_kept = RefCell::new(BTreeSet::new());
    let undo = async |DeletedPage { mut streams, not_kept: names, .. }| {
        not_kept.borrow_mut().extend(names.into_iter().filter(|name| covers(&prefix, name)));
        streams.retain(|it| covers(&prefix, &it.name));
        // An earlier run has undone the first of these names' deletions.
        streams.retain(|it| it.other_undeleted_ms < Some(since));
        let names = streams.chunk_by(|a, b| a.name == b.name);
        let full = names.filter(|all| all.len() >= KeptStream::MAX_PER_NAME);
        full_names.borrow_mut().extend(full.map(|all| all[0].name.clone()));
        streams.dedup_by(|later, first| later.name == first.name);
        bar.inc_length(streams.len() as u64);
        let deletions = Vec::from_iter(streams.iter().map(DeletedStream::deletion));
        let page = client.undelete(&prefix, &deletions).await?;
        bar.inc(streams.len() as u64);
        Ok(page)
    };
    let pages =
        deleted_pages(&client, &prefix, None, since).map_ok(undo).try_buffered(PARALLEL_CALLS);
    let (mut pages, mut all) = (std::pin::pin!(pages), UndeletedPage::default());
    while let Some(page) = match pages.try_next().await.map_err(CommandFailure::from) {
        Err(failure) if bar.length() > Some(0) => {
            Err(failure.after_a_change()).context("some streams may be back; run this again")?
        }
        page => page?,
    } {
        all.undeleted += page.undeleted;
        all.in_use.extend(page.in_use);
        all.gone.extend(page.gone);
    }
    bar.finish_and_clear();
    let mut lines = vec![format!("brought back {}", count(all.undeleted, "stream"))];
    lines.extend(
        all.in_use
            .iter()
            .map(|name| format!("{name} is in use again, so both streams are left alone")),
    );
    lines.extend(all.gone.iter().map(|name| format!("{name} is no longer kept")));
    let not_kept = not_kept.take();
    lines.extend(not_kept.iter().map(|name| format!("{name} is not kept")));
    lines.extend(full_names.borrow().iter().map(|name| {
        let most = KeptStream::MAX_PER_NAME;
        format!("{name} keeps only {most} deletions, so an earlier one since then may be final")
    }));
    let mut json = json!(all);
    json["not_kept"] = json!(not_kept);
    format.print(json, lines.join("\n"))?;
    // After an earlier run the streams are live, and that is no failure.
    if all.undeleted == 0
        && all.in_use.is_empty()
        && !has_stream(&client, &prefix).await.map_err(CommandFailure::from)?
    {
        return Err(FailureCode::NotFound.because(format!(
            "{prefix:?} covers no stream, and none that has been kept since {}; see `freshet ls --deleted`",
            time(since)
        )).into());
    }
    if all.in_use.is_empty() {
        return Ok(());
    }
    let advice = match all.in_use.iter().find(|name| full_names.borrow().contains(*name)) {
        Some(name) => format!(
            "to get the older streams, end the newer ones for good with `freshet configure NAME --ttl 1s`, and run this again; \
             do not delete them, since a name such as {name} can keep no further stream, and would lose the one that you want"
        ),
        None => {
            "delete the newer streams of those names if you want the older ones, and run this again"
                .to_owned()
        }
    };
    Err(FailureCode::Conflict.because(advice).into())
}
