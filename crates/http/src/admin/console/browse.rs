//! The routes of the console's stream browser: a page of names, and previews of a stream's newest
//! records.
//!
//! An admin's token gives no right to read streams, so each route checks for that right too.

use axum::extract::{Query, State};
use axum::{Extension, Json};
use freshet_core::listing::ListPage;
use freshet_core::stream::{Chunk, Info, Refusal, Start};
use freshet_core::{Seq, Span, StreamName};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::admin::state::AdminState;
use crate::auth::{Access, Right};
use crate::error::ApiError;
use crate::timing::CONSOLE_LONG_POLL_TIMEOUT;

const PAGE_NAMES: usize = 50;
/// The most records in one response. If a stream has grown by more, the older ones are skipped.
const NEWEST_RECORDS: u64 = 50;
const PREVIEW_BYTES: usize = 512;

#[derive(Deserialize)]
pub struct StreamsQuery {
    prefix: String,
    after: Option<String>,
}

pub async fn streams(
    State(admin): State<AdminState>,
    Extension(access): Extension<Access>,
    Query(query): Query<StreamsQuery>,
) -> Result<Json<ListPage>, ApiError> {
    access.may_list(&query.prefix)?;
    let after =
        query.after.as_deref().map(StreamName::new).transpose().map_err(ApiError::bad_request)?;
    admin.node()?.list(&query.prefix, after, PAGE_NAMES).await.map(Json).map_err(refused)
}

#[derive(Deserialize)]
pub struct RecordsQuery {
    name: String,
    /// Where to go on. This and `stream` come from the `place` in the previous response. Without
    /// it, the newest records are returned at once.
    from: Option<Seq>,
    stream: Option<String>,
}

pub async fn records(
    State(admin): State<AdminState>,
    Extension(access): Extension<Access>,
    Query(query): Query<RecordsQuery>,
) -> Result<Json<Value>, ApiError> {
    let name = StreamName::new(&query.name).map_err(ApiError::bad_request)?;
    access.may(Right::Read, &name)?;
    let mut tail =
        admin.node()?.tail(name.clone(), query.from.map_or(Start::Last(NEWEST_RECORDS), Start::At));
    let mut chunk = tail.next().await.map_err(refused)?;
    if query.stream.is_some_and(|stream| stream != chunk.info.id.to_string()) {
        return Err(ApiError::not_found("the stream has been made anew"));
    }
    if query.from.is_some()
        && chunk.spans.is_empty()
        && !chunk.is_final()
        && let Ok(news) = timeout(CONSOLE_LONG_POLL_TIMEOUT, tail.next()).await
    {
        chunk = news.map_err(refused)?;
    }
    Ok(Json(describe(name, &chunk)))
}

fn describe(name: StreamName, chunk: &Chunk) -> Value {
    let newest = Seq(chunk.info.next.0.saturating_sub(NEWEST_RECORDS));
    let spans: Vec<Span> =
        chunk.spans.iter().filter_map(|span| span.clone().starting_at(newest)).collect();
    let records = spans.iter().flat_map(|span| {
        span.bodies.iter().zip(span.first.0..).map(|(body, seq)| {
            let (preview, shown) = preview(body);
            json!({
                "seq": seq,
                "timestamp_ms": span.timestamp,
                "preview": preview,
                "omitted_bytes": body.len() - shown,
            })
        })
    });
    let place = json!({ "from": chunk.end().max(newest), "stream": chunk.info.id.to_string() });
    let Info { settings, first, next, closed, .. } = &chunk.info;
    json!({
        "stream": {
            "name": name,
            "content_type": settings.content_type,
            "first": first,
            "next": next,
            "closed": closed,
        },
        "records": Value::from_iter(records),
        "place": (!chunk.is_final()).then_some(place),
    })
}

/// The start of a record, as text if it is printable and otherwise in hexadecimal, and the number
/// of bytes that this covers.
fn preview(body: &[u8]) -> (String, usize) {
    let is_odd = |it: char| it.is_control() && !it.is_whitespace();
    if let Ok(text) = str::from_utf8(body).map(|it| &it[..it.floor_char_boundary(PREVIEW_BYTES)])
        && !text.contains(is_odd)
    {
        return (text.to_owned(), text.len());
    }
    let shown = &body[..body.len().min(PREVIEW_BYTES / 16)];
    (shown.iter().map(|byte| format!("{byte:02x} ")).collect(), shown.len())
}

/// Turns a refusal into a 503 if waiting may help, and otherwise into a 404, at which the page
/// restarts its tail.
fn refused(refusal: Refusal) -> ApiError {
    match refusal {
        Refusal::Overloaded(_) | Refusal::Unavailable | Refusal::Damaged(_) => {
            ApiError::unavailable(refusal)
        }
        _ => ApiError::not_found(refusal),
    }
}
