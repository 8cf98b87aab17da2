//! The commands that make, describe and end streams.

use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use clap::Args;
use freshet_client::{
    Answer, Client, ContentType, Error, Expiry, Info, Item, Offset, Op, ProducerId, Refusal,
    Retention, Seq, Settings, Stream, StreamName, Timestamp,
};
use freshet_core::stream::NotKept;
use freshet_core::stream::{Start, skips};
use freshet_core::{LogicalTime, MarkedOffset};
use serde_json::{Value, json};

use super::connection::ConnectionFlags;
use super::failure::{About, CommandFailure};
use super::output::{OutputFormat, count, progress, table, time};

/// How many streams `rm` deletes with one call.
const DELETES_AT_ONCE: usize = 1000;

#[derive(Args)]
pub struct StreamFlags {
    /// The stream, such as chats/42
    #[arg(value_parser = name)]
    pub name: StreamName,
    #[command(flatten)]
    pub format: OutputFormat,
    #[command(flatten)]
    pub connection: ConnectionFlags,
}

impl StreamFlags {
    pub async fn open(&self) -> anyhow::Result<Stream> {
        Ok(self.connection.open().await?.stream(self.name.as_str())?)
    }
}

pub fn name(text: &str) -> anyhow::Result<StreamName> {
    ensure!(
        !text.contains("://"),
        "give only the name, such as chats/42, and the node in --server"
    );
    ensure!(!text.starts_with('/'), "a name does not begin with /");
    ensure!(
        !text.ends_with('/'),
        "that is a prefix; `freshet ls {text}` lists the streams under it"
    );
    Ok(StreamName::new(text)?)
}

/// Parses an offset, or a record's number, which is meant for whichever stream has the name.
fn marked_position(text: &str) -> anyhow::Result<MarkedOffset> {
    let number = text.parse().map(|number| Offset::from(Seq(number)).into());
    number.or_else(|_| text.parse()).ok().context("give a `next_offset`, or a record's number")
}

/// A position for a read, which gives whole records.
pub fn position(text: &str) -> anyhow::Result<Offset> {
    Ok(marked_position(text)?.between_records()?)
}

/// A position for a fork or a conditional append.
pub fn boundary(text: &str) -> anyhow::Result<Offset> {
    Ok(marked_position(text)?.boundary)
}

/// A position for a trim, which keeps the bytes that an event has held back.
fn trim_position(text: &str) -> anyhow::Result<Offset> {
    let offset = marked_position(text)?;
    Ok(offset.boundary.at_most(offset.first_needed()))
}

/// The name's last deletion before its present stream. A change that carries it reaches no later stream.
pub async fn look_up(client: &Client, name: &StreamName) -> anyhow::Result<LogicalTime> {
    let item = Item { name: name.clone(), op: Op::LookUp };
    match client.batch([item]).await.remove(0).about(name)? {
        Answer::LookedUp { last_deletion } => Ok(last_deletion),
        other => bail!("{name}: a look-up was answered with {other:?}"),
    }
}

/// The settings of a new stream.
#[derive(Args)]
#[group(id = "settings")]
pub struct SettingsFlags {
    /// json, text, binary, or any media type [default: json]
    #[arg(long = "type", value_name = "TYPE", value_parser = content_type)]
    content_type: Option<ContentType>,
    /// Delete the stream once nobody has read or written it for this long, such as 7d
    #[arg(long, value_name = "TIME", value_parser = ttl)]
    ttl: Option<Duration>,
    /// Delete the stream at this time, such as 2030-01-31T12:00:00Z
    #[arg(long, value_name = "WHEN", value_parser = future, conflicts_with = "ttl")]
    expires_at: Option<Timestamp>,
    /// Drop each record once it is this old, such as 24h
    #[arg(long, value_name = "TIME", value_parser = retention)]
    retention: Option<Retention>,
    /// Have the retention spare this many of the latest records
    #[arg(long, value_name = "COUNT", requires = "retention")]
    keep_last: Option<u32>,
}

impl SettingsFlags {
    pub fn settings(&self) -> Settings {
        Settings {
            content_type: self.content_type.clone().unwrap_or(ContentType::JSON),
            expiry: expiry(self.ttl, self.expires_at).unwrap_or_default(),
            retention: self.retention.map(|it| it.keeping_last(self.keep_last.unwrap_or(0))),
        }
    }
}

pub fn expiry(ttl: Option<Duration>, at: Option<Timestamp>) -> Option<Expiry> {
    ttl.map(|ttl| Expiry::Idle { seconds: whole_seconds(ttl) }).or(at.map(Expiry::At))
}

/// In many programs a TTL of zero means none, and here it would delete the stream at once.
pub fn ttl(text: &str) -> anyhow::Result<Duration> {
    let ttl = humantime::parse_duration(text)?;
    anyhow::ensure!(
        !ttl.is_zero(),
        "give a time longer than zero; `configure --no-expiry` keeps a stream for good"
    );
    Ok(ttl)
}

fn whole_seconds(time: Duration) -> u64 {
    time.as_secs().saturating_add((time.subsec_nanos() > 0).into())
}

pub fn retention(text: &str) -> anyhow::Result<Retention> {
    Ok(Retention::from_secs(whole_seconds(humantime::parse_duration(text)?))?)
}

fn content_type(text: &str) -> Result<ContentType, &'static str> {
    match text {
        "text" => Ok(ContentType::TEXT),
        "json" => Ok(ContentType::JSON),
        "binary" => Ok(ContentType::BINARY),
        _ => ContentType::new(text).map_err(|_| "give text, json, binary, or a type/subtype"),
    }
}

pub fn instant(text: &str) -> Result<Timestamp, &'static str> {
    freshet_core::rfc3339::parse(text).ok_or("give a time such as 2030-01-31T12:00:00Z")
}

/// Parses a time that must be in the future. The protocol would accept an expiry in the past, and
/// make a stream that nobody can ever see.
pub fn future(text: &str) -> Result<Timestamp, &'static str> {
    let at = instant(text)?;
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    if at > Timestamp(0) + now { Ok(at) } else { Err("that time has passed") }
}

#[derive(Args)]
pub struct CreateFlags {
    #[command(flatten)]
    settings: SettingsFlags,
    /// Begin with this stream's settings and records, and copy none of them
    #[arg(long, value_name = "SOURCE", value_parser = name, conflicts_with = "settings")]
    fork_of: Option<StreamName>,
    /// Take only the source's records before this `next_offset`, or this record's number
    #[arg(long, value_name = "POSITION", value_parser = boundary, requires = "fork_of")]
    before: Option<Offset>,
    #[command(flatten)]
    stream: StreamFlags,
}

pub async fn create(
    CreateFlags { settings, fork_of, before, stream: flags }: CreateFlags,
) -> anyhow::Result<()> {
    let name = &flags.name;
    let stream = flags.open().await?;
    let info = match fork_of {
        None => stream.create(settings.settings()).await.about(name)?,
        Some(source) => {
            let forked = match before {
                Some(before) => stream.fork_at(&source, before).await,
                None => stream.fork_from(&source, None).await,
            };
            forked.about(format_args!("cannot fork {source} as {name}"))?
        }
    };
    let text = format!("{name} holds {} of {}", extent(&info), info.settings.content_type);
    flags.format.print(describe(name, &info), text)
}

pub async fn info(flags: StreamFlags) -> anyhow::Result<()> {
    let name = &flags.name;
    let info = flags.open().await?.info().await.about(name)?;
    let (keeps, expires) = lifetimes(&info.settings);
    let activity = info.activity.clone().unwrap_or_default();
    let rows = [
        ("stream", name.to_string()),
        ("id", info.id.to_string()),
        ("type", info.settings.content_type.to_string()),
        ("holds", extent(&info)),
        ("next", if info.closed { "none: it is closed".into() } else { info.next.to_string() }),
        ("appended", count(activity.bytes, "byte")),
        ("changed", time(activity.changed)),
        ("keeps", keeps),
        ("expires", expires),
    ];
    flags.format.print(describe(name, &info), table(&rows.map(|(key, value)| [key.into(), value])))
}

/// In words: which records a stream keeps, and when it expires.
pub fn lifetimes(settings: &Settings) -> (String, String) {
    let keeps = match settings.retention.map(|it| (period(it.as_secs()), it.keep_last())) {
        None => "every record".into(),
        Some((period, 0)) => format!("records for {period}"),
        Some((period, last)) => format!("records for {period}, and always the last {last}"),
    };
    let expires = match settings.expiry {
        Expiry::Never => "never".into(),
        Expiry::Idle { seconds } => format!("when unused for {}", period(seconds)),
        Expiry::At(at) => time(at),
    };
    (keeps, expires)
}

pub async fn claim(flags: StreamFlags) -> anyhow::Result<()> {
    let name = &flags.name;
    let holder = flags.open().await?.claim().await.about(name)?;
    let (info, epoch) = (holder.info(), holder.epoch());
    let producer = ProducerId::of_claims(info.id);
    let mut described = describe(name, info);
    described["producer"] = json!({ "id": producer, "epoch": epoch });
    let text =
        format!("{name} is claimed at {}, for {} in epoch {epoch}", info.next, producer.as_str());
    flags.format.print(described, text)
}

pub async fn close(flags: StreamFlags) -> anyhow::Result<()> {
    let name = &flags.name;
    let next = flags.open().await?.close().await.about(name)?;
    let text = format!("{name} is closed after {}", count(next.seq.0, "record"));
    let closed = json!({ "stream": name, "next": next.seq, "next_offset": next.text_to_save(), "closed": true });
    flags.format.print(closed, text)
}

#[derive(Args)]
pub struct TrimFlags {
    #[command(flatten)]
    cut: TrimPoint,
    #[command(flatten)]
    stream: StreamFlags,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct TrimPoint {
    /// Drop the records before this `next_offset`, or this record's number
    #[arg(long, value_name = "POSITION", value_parser = trim_position)]
    before: Option<Offset>,
    /// Drop all but this many of the latest records
    #[arg(long, value_name = "COUNT")]
    keep: Option<u64>,
}

pub async fn trim(TrimFlags { cut, stream: flags }: TrimFlags) -> anyhow::Result<()> {
    let name = &flags.name;
    let client = flags.connection.open().await?;
    // This comes before the count, which would be wrong for a later stream of the name.
    let stream = client.stream(name.as_str())?.pinned_to(look_up(&client, name).await?);
    let before = match cut.keep {
        Some(keep) => start_of_last(&stream, keep).await.about(name)?,
        None => cut.before.context("give --before or --keep")?,
    };
    let info = stream.trim(before).await.about(name)?;
    flags.format.print(describe(name, &info), format_args!("{name} holds {}", extent(&info)))
}

/// Where the stream's last `count` records begin, or an earlier position if the first of them cannot be found.
async fn start_of_last(stream: &Stream, count: u64) -> Result<Offset, Error> {
    let info = stream.info().await?;
    let earliest = skips::start_of_last(info.first..info.next, count, []);
    if info.next - earliest <= count {
        return Ok(info.offset(earliest));
    }
    // Only a read shows where the stream has skipped numbers.
    match stream.read(Start::Last(count)).await {
        Err(Error::Refused(Refusal::Lost { .. })) => Ok(info.offset(earliest)),
        read => Ok(info.offset(read?.start)),
    }
}

#[derive(Args)]
pub struct RemoveFlags {
    /// The streams
    #[arg(required = true, value_parser = name)]
    names: Vec<StreamName>,
    /// Pass over streams that do not exist. Otherwise one such keeps all from being deleted
    #[arg(short, long)]
    force: bool,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionFlags,
}

pub async fn remove(
    RemoveFlags { names, force, format, connection }: RemoveFlags,
) -> anyhow::Result<()> {
    let client = connection.open().await?;
    let ask = async |names: &[StreamName], op: Op| -> Vec<Result<Answer, Error>> {
        client.batch(names.iter().map(|name| Item { name: name.clone(), op: op.clone() })).await
    };
    if !force {
        for (name, found) in names.iter().zip(ask(&names, Op::Inspect).await) {
            found.about(name)?;
        }
    }
    let bar = progress("{wide_bar} {human_pos} of {human_len} streams", Some(names.len() as u64));
    let (mut kept, mut not_kept) = (Vec::new(), Vec::new());
    for (earlier, chunk) in names.chunks(DELETES_AT_ONCE).enumerate() {
        let results = ask(chunk, Op::Delete).await;
        not_kept.extend(chunk.iter().zip(&results).filter_map(|(name, result)| match result {
            Ok(Answer::DeletedForGood(why)) => Some((name, *why)),
            _ => None,
        }));
        check_deletions(&names, earlier * DELETES_AT_ONCE, results)?;
        let found = chunk.iter().zip(ask(chunk, Op::Inspect).await);
        let gone = found.filter(|(_, found)| matches!(found, Err(Error::Refused(Refusal::Gone))));
        kept.extend(gone.map(|(name, _)| name));
        bar.inc(chunk.len() as u64);
    }
    drop(bar);
    let mut lines = match (&names[..], &kept[..]) {
        ([name], []) => vec![format!("{name} is gone")],
        (all, []) => vec![format!("{} streams are gone", all.len())],
        (_, kept) => {
            let warn = |name| {
                format!(
                    "{name} is deleted, but its forks can still read its records; \
                     `freshet erase {name}` deletes those too"
                )
            };
            Vec::from_iter(kept.iter().map(warn))
        }
    };
    lines.extend(not_kept.iter().map(|(name, why)| match why {
        NotKept::Oldest => {
            format!("the oldest deleted stream of {name} can no longer be brought back: {why}")
        }
        _ => format!("{name} cannot be brought back: {why}"),
    }));
    let mut json = json!({ "deleted": names });
    if !kept.is_empty() {
        json["kept"] = json!(kept);
    }
    if !not_kept.is_empty() {
        json["not_kept"] = not_kept.iter().map(|(name, why)| (name.as_str(), why.name())).collect();
    }
    format.print(json, lines.join("\n"))
}

/// Fails if a deletion has. `results` are those of the names from `first` on. Unless nothing can have been
/// deleted, the exit code says that a change may have been stored. The message says how many streams are gone.
fn check_deletions(
    names: &[StreamName],
    first: usize,
    results: Vec<Result<Answer, Error>>,
) -> anyhow::Result<()> {
    let asked = first + results.len();
    let may_have_deleted = first > 0 || results.iter().any(Result::is_ok);
    let failures = names[first..].iter().zip(results).filter_map(|(name, result)| match result {
        Ok(_) | Err(Error::Refused(Refusal::NotFound | Refusal::Gone)) => None,
        Err(error) => Some((name, error)),
    });
    let failures = Vec::from_iter(failures);
    let (gone, failed) = (asked - failures.len(), failures.len());
    match failures.into_iter().min_by_key(|(_, error)| *error != Error::UNKNOWN) {
        None => Ok(()),
        Some((name, error)) if names.len() == 1 => Err(error).about(name),
        Some((name, error)) => {
            let failure = CommandFailure::from(error);
            let failure = if may_have_deleted { failure.after_a_change() } else { failure };
            Err(anyhow::Error::new(failure).context(format!(
                "{gone} of {} streams are gone, and deleting {failed} has failed, such as {name}",
                names.len()
            )))
        }
    }
}

/// The stream as JSON, with the field names that batch calls use.
pub fn describe(name: &StreamName, info: &Info) -> Value {
    let mut described = json!({
        "stream": name,
        "id": info.id.to_string(),
        "content_type": info.settings.content_type,
        "first": info.first,
        "next": info.next,
        "next_offset": info.offset(info.next).to_string(),
        "closed": info.closed,
    });
    match info.settings.expiry {
        Expiry::Never => {}
        Expiry::Idle { seconds } => described["ttl"] = seconds.into(),
        Expiry::At(at) => described["expires_at"] = time(at).into(),
    }
    if let Some(activity) = &info.activity {
        described["bytes"] = activity.bytes.into();
        described["changed_ms"] = activity.changed.0.into();
    }
    if let Some(retention) = info.settings.retention {
        described["retention"] = retention.as_secs().into();
        if retention.keep_last() > 0 {
            described["keep_last"] = retention.keep_last().into();
        }
    }
    described
}

fn extent(&Info { first, next, .. }: &Info) -> String {
    match next - first {
        0 => "no records".into(),
        1 => format!("1 record ({first})"),
        records => format!("{records} records ({first} to {})", next.0 - 1),
    }
}

fn period(seconds: u64) -> humantime::FormattedDuration {
    humantime::format_duration(Duration::from_secs(seconds))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_failure_hides_a_deletion_that_is_done_or_in_doubt() {
        let names = ["a", "b", "c"].map(|name| StreamName::new(name).unwrap());
        let results =
            vec![Err(Refusal::Unavailable.into()), Ok(Answer::Deleted), Err(Error::UNKNOWN)];
        let message = format!("{:#}", check_deletions(&names, 0, results).unwrap_err());
        let start = "1 of 3 streams are gone, and deleting 2 has failed, such as c: ";
        assert!(message.starts_with(start), "{message}");
        assert!(message.contains("may have been stored"), "{message}");
    }

    #[test]
    fn a_removal_that_has_deleted_some_streams_does_not_exit_as_if_nothing_had_changed() {
        let names = ["a", "b"].map(|name| StreamName::new(name).unwrap());
        let refused = || Err(Refusal::Unavailable.into());
        for (first, results, code) in [
            (0, vec![Ok(Answer::Deleted), refused()], 7),
            (1, vec![refused()], 7),
            (0, vec![Err(Refusal::NotFound.into()), refused()], 6),
        ] {
            let error = check_deletions(&names, first, results).unwrap_err();
            assert_eq!(crate::cli::failure::report(&error), code.into());
        }
    }
}
