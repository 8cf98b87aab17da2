//! Forking a stream. This uses a PUT of the stream protocol, since batch calls cannot fork.

use bytes::Bytes;
use freshet_core::batch::Item;
use freshet_core::stream::{Answer, ContentType, Expiry, Info, Op, Refusal, Retention, Settings};
use freshet_core::{
    LogicalTime, NodeEpoch, Offset, SaltRange, Salts, Seq, StreamEpoch, StreamId, StreamName,
    rfc3339,
};
use http::{HeaderMap, Method};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::cluster::ClusterHandle;
use crate::{Error, batch};

/// The characters to escape in a name. Slashes are left alone, since a proxy may refuse them
/// escaped.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/');

/// Creates `name` as a fork of `source`, retrying after transient failures. Each attempt names the last
/// deletion that is known of, so that a late one cannot undo the next.
pub async fn create(
    cluster: &ClusterHandle,
    name: &StreamName,
    source: &StreamName,
    before: Option<Offset>,
) -> Result<Info, Error> {
    let path =
        |name: &StreamName| format!("/v1/stream/{}", utf8_percent_encode(name.as_str(), ESCAPED));
    let own = path(name);
    let source = path(source);
    let offset = before.map(|offset| offset.to_string());
    let mut headers = vec![("stream-forked-from", source.as_str())];
    headers.extend(offset.as_deref().map(|offset| ("stream-fork-offset", offset)));

    let mut backoff = cluster.backoff();
    let mut failed = None;
    let mut in_doubt = false;
    let mut known_deletion = last_deletion_of(cluster, name).await?;
    loop {
        let condition = known_deletion.to_string();
        let headers = [&headers[..], &[("freshet-last-deletion", condition.as_str())]].concat();
        let node = cluster.router.view().pick(name, failed.as_ref());
        let response = node.send(Method::PUT, &own, &headers, Bytes::new(), Some(&backoff)).await;
        let failure = match response {
            Ok((answer, _)) if let Some(info) = described(&answer) => {
                node.note_progress();
                backoff.succeed();
                return Ok(info);
            }
            Ok(_) => node.mark_unreachable("the answer is not a node's"),
            Err(failure) => failure,
        };
        // The deletion may be that of the fork which an attempt in doubt has made.
        if let Error::Refused(Refusal::DeletedSince { last_deletion }) = failure.error
            && known_deletion < last_deletion
            && !in_doubt
        {
            if !backoff.allows_correction() {
                return Err(Refusal::Unavailable.into());
            }
            known_deletion = last_deletion;
            continue;
        }
        in_doubt |= failure.in_doubt;
        if !(failure.error.is_transient() && backoff.pause(&failure.error).await) {
            return Err(if in_doubt { Error::UNKNOWN } else { failure.error });
        }
        failed = Some(node);
    }
}

async fn last_deletion_of(
    cluster: &ClusterHandle,
    name: &StreamName,
) -> Result<LogicalTime, Error> {
    let look_up = Item { name: name.clone(), op: Op::LookUpName };
    match batch::send(cluster, [look_up.into()]).await.remove(0) {
        Ok(Answer::LookedUp { last_deletion }) => Ok(last_deletion),
        Ok(_) => Err(Refusal::Unavailable.into()),
        Err(error) => Err(error),
    }
}

/// The stream that a node's answer to a PUT describes.
fn described(answer: &HeaderMap) -> Option<Info> {
    let text = |name| answer.get(name)?.to_str().ok();
    let number = |name| text(name)?.parse().ok();
    let offset = |name| text(name)?.parse::<Offset>().ok();
    let expiry = match (number("stream-ttl"), text("stream-expires-at")) {
        (Some(seconds), _) => Expiry::Idle { seconds },
        (_, Some(time)) => Expiry::At(rfc3339::parse(time)?),
        _ => Expiry::Never,
    };
    let retention = number("freshet-retention").map(Retention::from_secs).transpose().ok()?;
    let keep_last = number("freshet-keep-last").unwrap_or(0).try_into().ok()?;
    let (node, serial) = text("freshet-stream-id")?.split_once('.')?;
    let end = offset("stream-next-offset")?;
    let mut info = Info {
        id: StreamId { node: NodeEpoch(node.parse().ok()?), serial: serial.parse().ok()? },
        settings: Settings {
            content_type: ContentType::new(text("content-type")?).ok()?,
            expiry,
            retention: retention.map(|it| it.keeping_last(keep_last)),
        },
        first: offset("freshet-first-offset")?.seq,
        next: end.seq,
        closed: answer.contains_key("stream-closed"),
        epoch: StreamEpoch(number("freshet-stream-epoch")?),
        activity: None,
        salts: Salts::default(),
    };
    let salt = end.tag.salt_over(info.tag());
    info.salts =
        salt.map(|salt| SaltRange { first: Seq(0), last: end.seq, salt }).into_iter().collect();
    Some(info)
}
