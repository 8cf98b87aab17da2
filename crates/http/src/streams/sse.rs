//! Live reads as server-sent events.

use std::sync::Arc;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use freshet_core::StreamId;
use freshet_core::stream::{Chunk, ContentType, Refusal};
use freshet_host::Host;
use freshet_node::Tail;
use futures::{StreamExt, future, stream};
use http::StatusCode;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use tokio::time::Instant;

use super::bookmark::Bookmark;
use super::cursor;
use super::format::Format;
use super::read::patience;
use crate::header::STREAM_SSE_DATA_ENCODING;
use crate::notation::Offset;
use crate::problem::Problem;
use crate::reply::Reply;
use crate::transport::{Content, Exchange};

/// A response lasts this long and up to `SPREAD_MS` more, so readers that came together part.
const SHORTEST: Duration = Duration::from_secs(50);
const SPREAD_MS: u64 = 20_000;
/// Enough for an id, a control event, and the framing of a data event of one line.
const FRAMING_BYTES: usize = 208;

pub async fn answer(
    mut tail: Tail,
    resumes: Option<StreamId>,
    format: Format,
    echoed_cursor: Option<u64>,
    host: &Host,
    exchange: &Arc<Exchange>,
) -> Result<Reply, Problem> {
    let mut first = tail.next().await?;
    if resumes.is_some_and(|stream| stream != first.info.id) {
        return Err(Refusal::NotFound.into());
    }
    let ended = format.shorten(&mut first) || first.is_final();
    exchange.room_for(format.size(&first))?;
    let mut reply = Reply::new(StatusCode::OK)
        .fixed(CONTENT_TYPE, "text/event-stream")
        .fixed(CACHE_CONTROL, "no-cache, no-store");
    if !is_textual(format.content_type(&first)) {
        reply = reply.fixed(STREAM_SSE_DATA_ENCODING, "base64");
    }
    let cursor = cursor::after(echoed_cursor, host);
    let deadline = Instant::now() + SHORTEST + Duration::from_millis(host.random() % SPREAD_MS);
    let reader = Reader { tail, exchange: exchange.clone(), format, cursor, ended };
    let opening = stream::once(future::ready(events(&first, format, cursor)));
    // One wait for the whole response: setting a timer for each event cost a fifth of a fan-out.
    let exchange = exchange.clone();
    let end = async move { patience(deadline, &exchange).await };
    let rest = stream::unfold(reader, Reader::next).take_until(end);
    Ok(reply.content(Content::Live(opening.chain(rest).boxed())))
}

struct Reader {
    tail: Tail,
    exchange: Arc<Exchange>,
    format: Format,
    cursor: u64,
    /// The stream has, or a chunk was cut short, and the client must come back for the rest.
    ended: bool,
}

impl Reader {
    /// A refusal just ends the response. The client comes back, and is then told with a status.
    async fn next(mut self) -> Option<(Bytes, Self)> {
        if self.ended {
            return None;
        }
        let mut chunk = self.tail.next().await.ok()?;
        self.ended = self.format.shorten(&mut chunk) || chunk.is_final();
        self.exchange.room_for(self.format.size(&chunk)).ok()?;
        Some((events(&chunk, self.format, self.cursor), self))
    }
}

fn is_textual(content_type: &ContentType) -> bool {
    content_type.is_json() || content_type.is_text()
}

/// A chunk's data and control events together, so that no orderly end can come between them.
///
/// The id belongs to the first of them. A browser takes it at the moment that it hands over the
/// records, so a cut at any byte leaves the two in step.
fn events(chunk: &Chunk, format: Format, cursor: u64) -> Bytes {
    let mut out = Vec::with_capacity(format.size(chunk) / 3 * 4 + FRAMING_BYTES);
    out.extend_from_slice(b"id:");
    Bookmark::write(chunk, &mut out);
    out.push(b'\n');
    if !chunk.spans.is_empty() {
        let payload = format.body(chunk);
        out.extend_from_slice(b"event: data\n");
        if is_textual(format.content_type(chunk)) {
            write_lines(&payload, &mut out);
        } else {
            write_line(BASE64_STANDARD.encode(payload).as_bytes(), &mut out);
        }
        out.push(b'\n');
    }
    out.extend_from_slice(b"event: control\ndata:{\"streamNextOffset\":\"");
    out.extend_from_slice(Offset::from(chunk.end()).as_bytes());
    if chunk.is_final() {
        out.extend_from_slice(b"\",\"streamClosed\":true");
    } else {
        out.extend_from_slice(b"\",\"streamCursor\":\"");
        out.extend_from_slice(itoa::Buffer::new().format(cursor).as_bytes());
        out.push(b'"');
    }
    if chunk.is_up_to_date() {
        out.extend_from_slice(b",\"upToDate\":true");
    }
    out.extend_from_slice(b"}\n\n");
    out.into()
}

/// SSE ends a line at CR, LF or CRLF alike, so each must begin a new field, and arrives as LF.
fn write_lines(mut text: &[u8], out: &mut Vec<u8>) {
    while let Some(end) = memchr::memchr2(b'\r', b'\n', text) {
        write_line(&text[..end], out);
        text = text[end..].strip_prefix(b"\r\n").unwrap_or(&text[end + 1..]);
    }
    write_line(text, out);
}

fn write_line(line: &[u8], out: &mut Vec<u8>) {
    // A client drops one space after the colon, so a line that begins with one needs another.
    out.extend_from_slice(if line.starts_with(b" ") { b"data: " } else { b"data:" });
    out.extend_from_slice(line);
    out.push(b'\n');
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_client_gets_the_text_back_but_for_carriage_returns(text in "[ a:\r\n]{0,20}") {
            let mut out = Vec::new();
            write_lines(text.as_bytes(), &mut out);
            let out = String::from_utf8(out).unwrap();
            let lines = out.split_terminator(['\r', '\n']).map(|field| {
                let value = field.strip_prefix("data:").unwrap();
                value.strip_prefix(' ').unwrap_or(value)
            });
            let expected = text.replace("\r\n", "\n").replace('\r', "\n");
            prop_assert_eq!(lines.collect::<Vec<_>>().join("\n"), expected);
        }
    }
}
