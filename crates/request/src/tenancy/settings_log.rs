//! The log of changes to the subjects' settings, from which every node builds the same table.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_core::stream::{Answer, Append, Op, Refusal, Start, Terms};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_node::Node;
use http::StatusCode;
use tokio::time::{sleep, timeout};

use super::registry::Tenants;
use super::settings::{SettingsChange, SettingsTable};
use super::system_stream::SystemStream;
use crate::error::ApiError;
use crate::timing::{APPLY_SETTINGS_TIMEOUT, SYSTEM_STREAM_RETRY_PAUSE};

pub const SETTINGS_STREAM: &str = StreamName::TENANTS;
const SETTINGS_LOG: SystemStream = SystemStream { name: SETTINGS_STREAM, retention_s: None };
/// Every node holds all settings in memory, at some 200 bytes each besides the subject.
const MAX_SUBJECTS: usize = 100_000;
/// No token is longer, so every token's subject can be revoked.
pub const MAX_SUBJECT_BYTES: usize = 4 << 10;
/// The log is compacted when it has this many records more than twice the subjects.
const COMPACTION_SLACK: usize = 100;
/// The most bytes of a record besides its subject, of which JSON may make six bytes for each.
const MAX_SETTINGS_BYTES: usize = 512;

/// Keeps the settings up to date. While that fails, the last ones stay in force, for as long as
/// the [lease](super::lease) can be renewed.
pub(super) async fn follow_forever(tenants: Arc<Tenants>, node: Node) -> Infallible {
    loop {
        let Err(refusal) = follow(&tenants, &node).await;
        tracing::warn!(%refusal, "cannot follow the tenants' settings in {}", SETTINGS_LOG.name);
        sleep(SYSTEM_STREAM_RETRY_PAUSE).await;
    }
}

async fn follow(tenants: &Tenants, node: &Node) -> Result<Infallible, Refusal> {
    let mut tail = SETTINGS_LOG.tail(node, Start::Oldest).await?;
    // No account sees the table until it is whole, or a lifted suspension would be in force again.
    let mut settings = SettingsTable::default();
    let end = loop {
        let chunk = tail.next().await?;
        SETTINGS_LOG.values(&chunk).for_each(|change| settings.apply(&change));
        if chunk.is_up_to_date() {
            break chunk.end();
        }
    };
    tenants.replace_settings(settings, end);
    loop {
        let chunk = tail.next().await?;
        tenants.apply(SETTINGS_LOG.values(&chunk), chunk.end());
    }
}

/// The number that the next change will get.
pub async fn settings_position(node: &Node) -> Result<Seq, ApiError> {
    match SETTINGS_LOG.call(node, Op::Inspect).await? {
        Answer::Found(log) => Ok(log.next),
        _ => Err(ApiError::unexpected_answer()),
    }
}

/// Stores a change, and returns the log's end once it is in force on this node. With a [position](settings_position),
/// the change is stored only if no other has been since, so a copy that arrives late undoes nothing.
pub async fn change_settings(
    tenants: &Tenants,
    node: &Node,
    change: SettingsChange,
    position: Option<Seq>,
) -> Result<Seq, ApiError> {
    if change.subject.len() > MAX_SUBJECT_BYTES {
        let advice = format!("name a subject of at most {MAX_SUBJECT_BYTES} bytes");
        return Err(ApiError::bad_request(advice));
    }
    let (subjects, is_known) =
        tenants.with_settings(|table| (table.0.len(), table.0.contains_key(&change.subject)));
    if subjects >= MAX_SUBJECTS && !is_known {
        let advice = format!("{MAX_SUBJECTS} subjects have settings; `freshet tenant forget` some");
        return Err(ApiError::conflict(advice));
    }
    let record = Append { if_next: position, ..SETTINGS_LOG.append_of(&[change]) };
    // Not a 503, which tells the command line that nothing has changed.
    let in_doubt = |why| ApiError::new(StatusCode::GATEWAY_TIMEOUT, why);
    let end = match append(node, record, Terms::default()).await {
        Err(Refusal::Unknown) => return Err(in_doubt("the change may yet be stored")),
        end => end?,
    };
    let is_applied = timeout(APPLY_SETTINGS_TIMEOUT, tenants.has_applied(end)).await;
    is_applied.map_err(|_| in_doubt("the change is stored, but not yet in force"))?;
    if let Err(refusal) = compact_if_due(tenants, node).await {
        tracing::debug!(%refusal, "the tenants' settings are left to be compacted later");
    }
    Ok(end)
}

/// Appends every subject's settings anew, and trims all that came before. Each append depends on the
/// log's end, so a change that comes between stops the compaction, and is never overwritten.
/// No step reaches a later log, if this one is deleted meanwhile.
async fn compact_if_due(tenants: &Tenants, node: &Node) -> Result<(), Refusal> {
    let Answer::Found(log) = SETTINGS_LOG.call(node, Op::Inspect).await? else { return Ok(()) };
    let subjects = tenants.with_settings(|table| table.0.len());
    let is_due = (log.next - log.first) as usize > 2 * subjects + COMPACTION_SLACK;
    if !is_due || tenants.applied() != Some(log.next) {
        return Ok(());
    }
    let snapshot = tenants.with_settings(|table| {
        Vec::from_iter(table.0.iter().map(|(subject, &it)| SettingsChange::to(subject, it)))
    });
    let same_log = Terms::requiring(Some(log.offset(log.next)));
    let mut end = log.next;
    for part in snapshot.chunks(records_per_append(&snapshot)) {
        let records = Append { if_next: Some(end), ..SETTINGS_LOG.append_of(part) };
        end = append(node, records, same_log.clone()).await?;
    }
    SETTINGS_LOG.call_conditional(node, Op::Trim { before: log.next }, same_log).await.map(drop)
}

/// How many of these changes fit in one append, whichever they are.
fn records_per_append(changes: &[SettingsChange]) -> usize {
    let longest = changes.iter().map(|it| it.subject.len()).max().unwrap_or_default();
    (Bodies::MAX_APPEND_BYTES / (6 * longest + MAX_SETTINGS_BYTES)).min(4_000)
}

/// Returns the end of the appended records.
async fn append(node: &Node, append: Append, terms: Terms) -> Result<Seq, Refusal> {
    match SETTINGS_LOG.call_conditional(node, Op::Append(append), terms).await? {
        Answer::Appended(ack) => Ok(ack.records.ok_or(Refusal::Unknown)?.end),
        _ => Err(Refusal::Unknown),
    }
}
