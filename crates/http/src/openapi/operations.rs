//! The operations of the OpenAPI document: what each route takes and answers.
//!
//! Parameters and headers are given as names with spaces between them, which [`super::parameters`]
//! defines.

use freshet_core::batch::Routes;
use freshet_core::erasure::{ErasedPage, ErasurePlan, ErasureRoot, ForksPage, RestoredFork};
use freshet_core::feed::{
    Assignment, CommitRequest, FeedRequest, GroupName, GroupStatus, ParkedChange, ParkingRequest,
};
use freshet_core::undo::{DeletedPage, Deletion, UndeletedPage};
use serde_json::{Value, json};

use super::schemas::Schemas;
use crate::batch::json::{
    self, JsonFeedLine, JsonItem, JsonRead, JsonResult, JsonTailLine, JsonWatch, JsonWatchLine,
};
use crate::streams::format::NumberedRecord;
use crate::streams::view::JsonViewPage;

const SETTINGS: &str = "Stream-TTL Stream-Expires-At Freshet-Retention Freshet-Keep-Last \
    Stream-Closed Freshet-Meta";
const STATE: &str = "Stream-Next-Offset Freshet-First-Offset Freshet-Stream-Epoch \
    Freshet-Stream-Id \
    Stream-TTL Stream-Expires-At Freshet-Retention Freshet-Keep-Last Stream-Closed";
const RECORDS: &str = "Freshet-First-Seq Freshet-Record-Count";
const PLACE: &str = "Stream-Next-Offset Stream-Up-To-Date Stream-Closed Stream-Cursor";
const PAGE: &str = "Freshet-More Freshet-Page-Offset";
const RECEIPT: &str = "Stream-Next-Offset Stream-Closed Freshet-Stream-Epoch \
    Producer-Epoch Producer-Seq";

/// Each error status, with its description and its headers.
const ERRORS: &[(u16, &str, &str)] = &[
    (400, "Malformed, or past the stream's end.", "Stream-Next-Offset"),
    (401, "The token is missing, wrong or has expired.", ""),
    (403, "Beyond the token's scope, or the producer's epoch is stale.", "Producer-Epoch"),
    (404, "No such stream.", "Freshet-Outcome"),
    (408, "The body took too long.", ""),
    (
        409,
        "The stream is closed or has other settings, or the append is out of order.",
        "Stream-Closed Stream-Next-Offset Producer-Expected-Seq Producer-Received-Seq",
    ),
    (
        410,
        "The offset is trimmed or lost, or the stream is deleted and has forks.",
        "Freshet-First-Offset Freshet-Page-Offset Freshet-Outcome",
    ),
    (
        412,
        "The stream does not end at `Freshet-If-Next`, or was deleted after `Freshet-Last-Deletion`.",
        "Stream-Next-Offset Freshet-Last-Deletion",
    ),
    (413, "The body, or a record, is too large.", ""),
    (415, "The body is compressed, or of the wrong type.", ""),
    (421, "The node is of another cluster than `Freshet-Cluster` names.", ""),
    (422, "Another append to the stream has used the `Idempotency-Key`.", ""),
    (428, "The change shortens, so it must name its stream.", "Freshet-Stream-Id"),
    (
        429,
        "The node is overloaded, or the subject is at a limit.",
        "Retry-After Freshet-Outcome Freshet-Refusal-Reason",
    ),
    (500, "Stored data is damaged.", ""),
    (503, "No owner answered in time.", "Retry-After Freshet-Outcome"),
    (507, "The store is a directory, and its disk is nearly full.", "Retry-After Freshet-Outcome"),
];

pub fn paths(schemas: &mut Schemas) -> Value {
    json!({
        "/v1/stream/{name}": {
            "parameters": [reference("parameters", "name")],
            "put": create().0,
            "post": append().0,
            "get": read(schemas).0,
            "head": inspect().0,
            "patch": configure().0,
            "delete": delete().0,
        },
        "/v1/streams": {"get": list(schemas).0},
        "/v1/forks": {"get": forks(schemas).0, "post": link_forks(schemas).0},
        "/v1/erase": {"get": plan_erasure(schemas).0, "post": erase(schemas).0},
        "/v1/deleted": {"get": list_deleted(schemas).0},
        "/v1/undelete": {"post": undelete(schemas).0},
        "/v1/batch": {"post": batch(schemas).0},
        "/v1/tail": {"post": tail(schemas).0},
        "/v1/watch": {"post": watch(schemas).0},
        "/v1/feed": {"post": feed(schemas).0},
        "/v1/feed/commit": {"post": commit_feed(schemas).0},
        "/v1/feed/status": {"post": group_status(schemas).0},
        "/v1/feed/parked": {"post": parking(schemas).0},
        "/v1/map": {"get": map(schemas).0},
    })
}

fn create() -> Operation {
    let fork = "Stream-Forked-From Stream-Fork-Offset Stream-Fork-Sub-Offset Freshet-Last-Deletion";
    Operation::new("create", "Create a stream, or fork one", &[SETTINGS, fork])
        .takes(json!({"*/*": {}}), false)
        .answers(200, "It exists already, and agrees with every header of the request.", &[STATE])
        .answers(201, "It has been created.", &[STATE, RECORDS, "Location"])
        .fails(&[404, 408, 409, 410, 412, 413, 415, 507])
}

fn append() -> Operation {
    let conditions = "Producer-Id Producer-Epoch Producer-Seq Stream-Seq Freshet-If-Next \
        Idempotency-Key Freshet-Last-Deletion";
    let claim = "Freshet-Claim Freshet-If-Epoch";
    let summary =
        "Append a record, or one for each element of a JSON array, or close or claim the stream";
    Operation::new(
        "append",
        summary,
        &[conditions, "Freshet-Create Freshet-Trim Freshet-Snapshot", SETTINGS, claim],
    )
    .takes(json!({"*/*": {}}), false)
    .answers(
        200,
        "The records of a producer or a key, or a claim, are durable.",
        &[RECEIPT, RECORDS, STATE, "Producer-Id"],
    )
    .answers(204, "Durable. With a producer or a key: it was already.", &[RECEIPT, RECORDS])
    .fails(&[404, 408, 409, 410, 412, 413, 415, 422, 507])
}

fn read(schemas: &mut Schemas) -> Operation {
    let numbered = schemas.response::<Vec<NumberedRecord>>();
    let either = json!({"anyOf": [numbered["schema"], {"type": "array"}]});
    let parameters = "offset last since live cursor format limit max_bytes before until backwards \
        If-None-Match Last-Event-ID Accept-Encoding";
    let meaning = "Records: as a JSON array, end to end, numbered, or in server-sent events.";
    Operation::new("read", "Read records, or wait for them", &[parameters])
        .answers(200, meaning, &[PLACE, PAGE, RECORDS, "ETag Stream-SSE-Data-Encoding"])
        .with(json!({json::MEDIA_TYPE: {"schema": either}, "text/event-stream": {}, "*/*": {}}))
        .answers(204, "A long-poll found no record.", &[PLACE])
        .answers(304, "Nothing has changed.", &[PLACE, PAGE, "ETag"])
        .fails(&[404, 409, 410])
}

fn inspect() -> Operation {
    Operation::new("inspect", "Get a stream's state", &[])
        .answers(
            200,
            "The state.",
            &[STATE, "Freshet-Bytes Freshet-Changed-At Freshet-Meta Freshet-Snapshot-Offset"],
        )
        .fails(&[404, 410])
}

fn configure() -> Operation {
    let settings = "newTtl newExpiresAt newRetention newKeepLast Freshet-Meta";
    let conditions = "Freshet-Stream-Id Freshet-Last-Deletion";
    Operation::new(
        "configure",
        "Change a stream's expiry, retention or metadata",
        &[settings, conditions],
    )
    .answers(204, "The new state.", &[STATE])
    .fails(&[404, 409, 410, 412, 428])
}

fn delete() -> Operation {
    Operation::new("delete", "Delete a stream, or trim it", &["before Freshet-Last-Deletion"])
        .answers(
            204,
            "Done. A trim is answered with the stream's state.",
            &[STATE, "Freshet-Not-Kept"],
        )
        .fails(&[404, 410, 412])
}

fn list(schemas: &mut Schemas) -> Operation {
    Operation::new(
        "list",
        "List streams by prefix",
        &["prefix after limit include depth order changedSince Accept-Encoding"],
    )
    .answers(200, "A page. Only a null `next_after` is the end.", &[])
    .with(json!({json::MEDIA_TYPE: schemas.response::<JsonViewPage>()}))
    .fails(&[409])
}

fn forks(schemas: &mut Schemas) -> Operation {
    Operation::new("forks", "Show a stream's source and forks", &["stream after"])
        .answers(200, "The source, and a page of the forks.", &[])
        .with(json!({json::MEDIA_TYPE: schemas.response::<ForksPage>()}))
        .fails(&[404])
}

fn link_forks(schemas: &mut Schemas) -> Operation {
    Operation::new("linkForks", "Have restored forks erased with their ancestors", &[])
        .takes(json!({json::MEDIA_TYPE: schemas.request::<Vec<RestoredFork>>()}), true)
        .answers(200, "They are linked.", &[])
        .with(json!({json::MEDIA_TYPE: {"schema": {"type": "object"}}}))
        .fails(&[408, 413, 507])
}

fn list_deleted(schemas: &mut Schemas) -> Operation {
    Operation::new(
        "listDeleted",
        "List the deleted streams that can be brought back",
        &["prefix after since"],
    )
    .answers(200, "A page. Only a null `next_after` is the end.", &[])
    .with(json!({json::MEDIA_TYPE: schemas.response::<DeletedPage>()}))
    .fails(&[409])
}

fn undelete(schemas: &mut Schemas) -> Operation {
    Operation::new("undelete", "Undo these deletions of streams under the prefix", &["prefix"])
        .takes(json!({json::MEDIA_TYPE: schemas.request::<Vec<Deletion>>()}), true)
        .answers(200, "Each stream is back, or is named. It may be repeated.", &[])
        .with(json!({json::MEDIA_TYPE: schemas.response::<UndeletedPage>()}))
        .fails(&[408, 409, 413])
}

fn plan_erasure(schemas: &mut Schemas) -> Operation {
    let summary = "Show the streams to erase for a name, or under a prefix";
    Operation::new("planErasure", summary, &["stream prefix after"])
        .answers(200, "A page. Only a null `next_after` is the end.", &[])
        .with(json!({json::MEDIA_TYPE: schemas.response::<ErasurePlan>()}))
        .fails(&[409])
}

fn erase(schemas: &mut Schemas) -> Operation {
    let summary = "Delete one stream, those under a prefix or those in the body, with their forks";
    Operation::new("erase", summary, &["stream prefix after planned"])
        .takes(json!({json::MEDIA_TYPE: schemas.request::<Vec<ErasureRoot>>()}), false)
        .answers(200, "A page is done. Only a null `next_after` is the end.", &[])
        .with(json!({json::MEDIA_TYPE: schemas.response::<ErasedPage>()}))
        .fails(&[408, 409, 413])
}

fn batch(schemas: &mut Schemas) -> Operation {
    Operation::new("batch", "Do many things to many streams", &["Accept-Encoding"])
        .takes(json!({json::MEDIA_TYPE: schemas.request::<Vec<JsonItem>>()}), true)
        .answers(200, "A result for each item, in order. Each succeeds or fails alone.", &[])
        .with(json!({json::MEDIA_TYPE: schemas.response::<Vec<JsonResult>>()}))
        .fails(&[408, 413, 415])
}

fn tail(schemas: &mut Schemas) -> Operation {
    Operation::new("tail", "Follow many streams", &["Freshet-As-Of"])
        .takes(json!({json::MEDIA_TYPE: schemas.request::<Vec<JsonRead>>()}), true)
        .answers(200, "Lines of JSON, each as in the schema, or empty.", &["Freshet-As-Of"])
        .with(json!({json::LINES_MEDIA_TYPE: schemas.response::<JsonTailLine>()}))
        .fails(&[408, 413, 415])
}

fn watch(schemas: &mut Schemas) -> Operation {
    Operation::new(
        "watch",
        "Keep views up to date, and follow streams beside them",
        &["Freshet-As-Of"],
    )
    .takes(json!({json::MEDIA_TYPE: schemas.request::<JsonWatch>()}), true)
    .answers(200, "Lines of JSON, each as in the schema, or empty.", &["Freshet-As-Of"])
    .with(json!({json::LINES_MEDIA_TYPE: schemas.response::<JsonWatchLine>()}))
    .fails(&[408, 409, 413, 415])
}

fn feed(schemas: &mut Schemas) -> Operation {
    Operation::new("feed", "Follow every stream under a prefix", &["keys", "meta", "leave_round"])
        .takes(json!({json::MEDIA_TYPE: schemas.request::<FeedRequest>()}), true)
        .answers(200, "Lines of JSON, each as in the schema.", &["Freshet-Era"])
        .with(json!({json::LINES_MEDIA_TYPE: schemas.response::<JsonFeedLine>()}))
        .fails(&[408, 409, 413, 415])
}

fn commit_feed(schemas: &mut Schemas) -> Operation {
    Operation::new("commitFeed", "Join the workers that share a feed, and save a position", &[])
        .takes(json!({json::MEDIA_TYPE: schemas.request::<CommitRequest>()}), true)
        .answers(200, "The worker's share of the streams.", &[])
        .with(json!({json::MEDIA_TYPE: schemas.response::<Assignment>()}))
        .fails(&[408, 409, 413, 415, 507])
}

fn group_status(schemas: &mut Schemas) -> Operation {
    Operation::new("groupStatus", "See how far behind the workers are that share a feed", &[])
        .takes(json!({json::MEDIA_TYPE: schemas.request::<GroupName>()}), true)
        .answers(200, "The group's lag and its workers.", &[])
        .with(json!({json::MEDIA_TYPE: schemas.response::<GroupStatus>()}))
        .fails(&[404, 408, 409, 410, 413, 415])
}

fn parking(schemas: &mut Schemas) -> Operation {
    Operation::new(
        "parked",
        "Park a change that a worker fails at, or list, retry or drop those",
        &[],
    )
    .takes(json!({json::MEDIA_TYPE: schemas.request::<ParkingRequest>()}), true)
    .answers(200, "The parked changes, oldest first.", &[])
    .with(json!({json::MEDIA_TYPE: schemas.response::<Vec<ParkedChange>>()}))
    .fails(&[404, 408, 409, 410, 413, 415, 507])
}

fn map(schemas: &mut Schemas) -> Operation {
    Operation::new("map", "Find the owners of streams", &[])
        .answers(200, "A hint, since any node takes any stream.", &[])
        .with(json!({json::MEDIA_TYPE: schemas.response::<Routes>()}))
}

struct Operation(Value);

impl Operation {
    fn new(id: &str, summary: &str, parameters: &[&str]) -> Self {
        let names = words(parameters).chain(["Freshet-Cluster", "Prefer"]);
        let parameters = Value::from_iter(names.map(|name| reference("parameters", name)));
        Self(json!({"operationId": id, "summary": summary, "parameters": parameters}))
            .fails(&[400, 401, 403, 421, 429, 500, 503])
    }

    fn takes(mut self, content: Value, required: bool) -> Self {
        self.0["requestBody"] = json!({"content": content, "required": required});
        self
    }

    fn answers(mut self, status: u16, meaning: &str, headers: &[&str]) -> Self {
        let names = words(headers).chain(["Freshet-Request-Id", "Server-Timing"]);
        let headers = Value::from_iter(names.map(|it| (it, reference("headers", it))));
        self.0["responses"][status.to_string()] =
            json!({"description": meaning, "headers": headers});
        self
    }

    /// Sets the content of the 200 response.
    fn with(mut self, content: Value) -> Self {
        self.0["responses"]["200"]["content"] = content;
        self
    }

    /// Adds these error statuses. The body of each is one line of text that says what to change.
    fn fails(mut self, statuses: &[u16]) -> Self {
        for &(status, meaning, headers) in ERRORS.iter().filter(|it| statuses.contains(&it.0)) {
            self = self.answers(status, meaning, &[headers]);
            self.0["responses"][status.to_string()]["content"] = json!({"text/plain": {}});
        }
        self
    }
}

fn words<'a>(lists: &'a [&str]) -> impl Iterator<Item = &'a str> {
    lists.iter().flat_map(|list| list.split_whitespace())
}

fn reference(kind: &str, name: &str) -> Value {
    json!({"$ref": format!("#/components/{kind}/{name}")})
}
