//! Forking a stream. This uses a PUT of the stream protocol, since batch calls cannot fork.

use bytes::Bytes;
use freshet_core::stream::Refusal;
use freshet_core::{LogicalTime, Seq, StreamName};
use http::Method;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::Error;
use crate::cluster::ClusterHandle;

/// The characters to escape in a name. Slashes are left alone, since a proxy may refuse them
/// escaped.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/');

/// Creates `name` as a fork of `source`, retrying after transient failures. Each attempt names the last
/// deletion that is known of, so that a late one cannot undo the next.
pub async fn create(
    cluster: &ClusterHandle,
    name: &StreamName,
    source: &StreamName,
    before: Option<Seq>,
) -> Result<(), Error> {
    let path =
        |name: &StreamName| format!("/v1/stream/{}", utf8_percent_encode(name.as_str(), ESCAPED));
    let own = path(name);
    let source = path(source);
    let offset = before.map(|Seq(number)| format!("{number:016}_{:016}", 0));
    let mut headers = vec![("stream-forked-from", source.as_str())];
    headers.extend(offset.as_deref().map(|offset| ("stream-fork-offset", offset)));

    let mut backoff = cluster.backoff();
    let mut failed = None;
    let mut in_doubt = false;
    let mut known_deletion = LogicalTime::default();
    loop {
        let condition = known_deletion.to_string();
        let headers = [&headers[..], &[("freshet-last-deletion", condition.as_str())]].concat();
        let node = cluster.router.view().pick(name, failed.as_ref());
        let response = node.send(Method::PUT, &own, &headers, Bytes::new(), Some(&backoff)).await;
        let failure = match response {
            Ok((answer, _)) if answer.contains_key("freshet-stream-epoch") => {
                node.note_progress();
                break;
            }
            Ok(_) => node.mark_unreachable("the answer is not a node's"),
            Err(failure) => failure,
        };
        if let Error::Refused(Refusal::DeletedSince { last_deletion }) = failure.error
            && known_deletion < last_deletion
        {
            if !backoff.allows_correction() {
                return Err(if in_doubt { Error::UNKNOWN } else { Refusal::Unavailable.into() });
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
    backoff.succeed();
    Ok(())
}
