//! `freshet forks` and `freshet erase`.

use anyhow::Context;
use clap::Args;
use freshet_client::{ErasedPage, Error, ForksPage, Relative, StreamName};
use serde_json::json;

use super::connection::ConnectionFlags;
use super::failure::{About, CommandFailure, FailureCode};
use super::output::{OutputFormat, count, progress};
use super::streams::{StreamFlags, name};

pub async fn forks(flags: StreamFlags) -> anyhow::Result<()> {
    let name = &flags.name;
    let ForksPage { deleted, source, forks, .. } = flags.open().await?.forks().await.about(name)?;
    let mut lines = Vec::new();
    if deleted {
        lines.push(format!("{name} is deleted, but its forks can still read its records"));
    }
    lines.extend(source.iter().map(|source| format!("source  {}", describe(source))));
    lines.extend(forks.iter().map(|fork| format!("fork    {}", describe(fork))));
    if lines.is_empty() {
        lines.push(format!("{name} is no fork, and has none"));
    }
    let json = json!({ "stream": name, "deleted": deleted, "source": source, "forks": forks });
    flags.format.print(json, lines.join("\n"))
}

fn describe(Relative { name, before }: &Relative) -> String {
    let name = name.as_ref().map_or("a stream that this token may not read", StreamName::as_str);
    format!("{name}, for the records before {before}")
}

#[derive(Args)]
pub struct EraseFlags {
    #[command(flatten)]
    selection: EraseSelection,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionFlags,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct EraseSelection {
    /// One stream
    #[arg(value_parser = name)]
    name: Option<StreamName>,
    /// Every stream whose name begins with these whole segments, such as users/42/
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
}

pub async fn erase(EraseFlags { selection, format, connection }: EraseFlags) -> anyhow::Result<()> {
    let client = connection.open().await?;
    let mut all = ErasedPage::default();
    if let Some(name) = &selection.name {
        all = match client.stream(name.as_str())?.erase().await {
            Err(Error::UNKNOWN) => {
                let advice = format!(
                    "erasing {name} may be unfinished; run this again, unless a later stream has the name"
                );
                return Err(FailureCode::Unknown.because(advice).into());
            }
            erased => erased.about(name)?,
        };
    }
    if let Some(prefix) = &selection.prefix {
        let bar = progress("{spinner} {human_pos} streams deleted", None);
        loop {
            let page = match client.erase(prefix, all.next_after).await {
                Err(error @ Error::Rejected { status: 409, .. }) if all.deleted == 0 => {
                    return Err(CommandFailure::from(error)).context("nothing is erased");
                }
                page => page.map_err(CommandFailure::from),
            };
            let page = page
                .map_err(|failure| if all.deleted > 0 { failure.after_a_change() } else { failure })
                .with_context(|| format!("erasing {prefix} is unfinished; run this again"))?;
            bar.inc(page.deleted);
            all.deleted += page.deleted;
            all.kept.extend(page.kept);
            all.untraced = page.untraced;
            all.next_after = page.next_after;
            if all.next_after.is_none() {
                break;
            }
        }
    }
    let text = format!(
        "deleted {}, forks included; `freshet cluster purge` removes the records from the bucket",
        count(all.deleted, "stream")
    );
    let mut json = json!({ "deleted": all.deleted, "kept": all.kept });
    if !all.untraced.is_empty() {
        json["untraced"] = json!(all.untraced);
    }
    format.print(json, text)?;
    let advice = match (all.kept.first(), all.untraced.is_empty()) {
        (None, true) => return Ok(()),
        (Some(first), _) => format!(
            "{}, such as {first}, can still be read through forks that this token may not delete; \
             run this again with one that may",
            count(all.kept.len() as u64, "stream")
        ),
        (None, false) => format!(
            "an accepted loss has hidden whose forks these are: {}. Copy what must stay to other \
             streams, and erase them by name",
            Vec::from_iter(all.untraced.iter().map(StreamName::as_str)).join(", ")
        ),
    };
    Err(FailureCode::Denied.because(advice).into())
}
