//! The parameters and headers that operations refer to by name.

use serde_json::{Value, json};

#[derive(Clone, Copy)]
enum ValueKind {
    Text,
    Number,
    Flag,
    Time,
    Offset,
    Limit,
    OneOf(&'static [&'static str]),
}

use ValueKind::*;

/// The name, type and description of a parameter or header.
type Definition = (&'static str, ValueKind, &'static str);

const QUERY: &[Definition] = &[
    (
        "offset",
        Text,
        "Where to start: an offset, `-1` for the oldest record, `now`, or `snapshot`.",
    ),
    ("last", Number, "Start this many records before the end. In place of `offset`."),
    ("since", Time, "Start at the first record stored then or later. In place of `offset`."),
    ("live", OneOf(&["long-poll", "sse"]), "Wait for records. Needs a start."),
    ("cursor", Text, "The latest `Stream-Cursor`."),
    ("format", OneOf(&["records"]), "Give each record with its number and time, in JSON."),
    (
        "before",
        Text,
        "An offset: a trim or a page ends there. A page also takes a record's number.",
    ),
    ("until", Time, "End the page before the first record from then on. Not with `last`."),
    ("max_bytes", Limit, "The most bytes of records in the page. It has at least one record."),
    ("backwards", Flag, "Give the newest part of the range. Its records are still oldest first."),
    ("keys", Flag, "Give each record a key that outlasts a restore."),
    ("meta", Flag, "Report changes of metadata too."),
    (
        "leave_round",
        Flag,
        "End a round of retries that lasts over 3 s with the position of the worker's share.",
    ),
    ("stream", Text, "The name of one stream."),
    ("prefix", Text, "What the names begin with. A token must cover all such names."),
    (
        "include",
        OneOf(&["meta", "last", "meta,last", "last,meta"]),
        "Give each stream's metadata, or its last record.",
    ),
    ("depth", OneOf(&["1"]), "Only the names that have no `/` after the prefix."),
    (
        "order",
        OneOf(&["name", "changed"]),
        "With `changed`: one page, with the streams that changed last, newest first.",
    ),
    ("planned", Text, "The `planned` of the page that had the streams of the body."),
    ("after", Text, "The `next_after` of the page before."),
    ("limit", Limit, "The most records in a read, or streams in a page, which has at most 1,000."),
];

const REQUEST_HEADERS: &[Definition] = &[
    ("Stream-TTL", Number, "The stream ends after this many seconds without a read or a write."),
    ("Stream-Expires-At", Time, "The stream ends then. In place of `Stream-TTL`."),
    ("Stream-Closed", Flag, "Close the stream, after any records in the body."),
    ("Stream-Seq", Text, "Must sort after the last one that the stream accepted."),
    ("Stream-Forked-From", Text, "The source's path. The token must read and fork that stream."),
    ("Stream-Fork-Offset", Offset, "Inherit the records before this. By default, all so far."),
    ("Stream-Fork-Sub-Offset", Number, "And this much more: records of JSON, or else bytes."),
    ("Producer-Id", Text, "With its epoch and number, keeps a retry from being stored twice."),
    ("Producer-Epoch", Number, "Rises when the producer restarts, and fences its earlier self."),
    ("Producer-Seq", Number, "Counts the producer's appends in its epoch, from 0."),
    ("Idempotency-Key", Text, "For at least a day, a repeat gets the first append's numbers."),
    ("Freshet-As-Of", Text, "From an earlier response: count each `last` as of its beginning."),
    ("Freshet-Cluster", Text, "The cluster that is meant, as its map names it."),
    ("Freshet-Create", Flag, "Create a missing stream. An existing one keeps its settings."),
    ("Freshet-If-Next", Offset, "Append only if the stream ends here."),
    ("Freshet-Last-Deletion", Text, "Act only if the name has had no later deletion than this."),
    ("Freshet-Stream-Id", Text, "Change only the stream with this ID."),
    ("Freshet-Keep-Last", Number, "The retention spares this many of the newest records."),
    ("Freshet-Trim", Flag, "If the append is stored, trim all records before it."),
    ("Freshet-Meta", Text, "A JSON object of keys to set in the metadata. Null removes a key."),
    ("Freshet-Snapshot", Flag, "Mark the first record as the stream's latest snapshot."),
    ("Freshet-Claim", Flag, "Append nothing, but get an epoch that fences all earlier holders."),
    (
        "Freshet-If-Epoch",
        Number,
        "Claim only if the latest claim has this epoch, or with 0 if none.",
    ),
    ("Freshet-Retention", Number, "A stream that this creates trims records at this many seconds."),
    ("Prefer", Text, "`wait=SECONDS`. Under 10, an overloaded node answers 429 and does not wait."),
    ("If-None-Match", Text, "The ETag of an earlier response."),
    ("Last-Event-ID", Text, "With `live=sse`: go on after the event with this `id`."),
    ("Accept-Encoding", Text, "With `zstd` or `gzip`, a large response may be compressed."),
];

/// The headers of a PATCH, each with the name by which an operation refers to it.
const NEW_SETTINGS: &[(&str, Definition)] = &[
    ("newTtl", ("Stream-TTL", Text, "The new TTL in seconds, or `none` to remove it.")),
    ("newExpiresAt", ("Stream-Expires-At", Text, "The new time of expiry, or `none` for none.")),
    ("newRetention", ("Freshet-Retention", Text, "The new retention in seconds, or `none`.")),
    (
        "newKeepLast",
        ("Freshet-Keep-Last", Text, "The number of records that it spares, or `none`."),
    ),
];

const RESPONSE_HEADERS: &[Definition] = &[
    (
        "Stream-Next-Offset",
        Offset,
        "Just past the records stored or returned, or the stream's end.",
    ),
    ("Stream-Up-To-Date", Flag, "No later record exists yet."),
    ("Stream-Closed", Flag, "No later record will ever exist."),
    ("Stream-Cursor", Text, "Send it as `cursor` with the next live read."),
    ("Stream-TTL", Number, "The stream's TTL in seconds."),
    ("Stream-Expires-At", Time, "When the stream expires."),
    ("Stream-SSE-Data-Encoding", OneOf(&["base64"]), "For a stream that is not text or JSON."),
    ("Producer-Epoch", Number, "The producer's current epoch."),
    ("Producer-Seq", Number, "The highest `Producer-Seq` that has been accepted."),
    ("Producer-Expected-Seq", Number, "The append that must come first."),
    ("Producer-Received-Seq", Number, "The `Producer-Seq` of the refused append."),
    ("Freshet-As-Of", Text, "When the tail began. Send it when you resume the tail."),
    (
        "Freshet-Era",
        Text,
        "Changes with a whole restore, and in a copy. The binary encoding's offsets follow from it.",
    ),
    ("Freshet-First-Seq", Number, "The number of the first record stored or returned."),
    ("Freshet-Record-Count", Number, "How many records were stored or returned."),
    ("Freshet-First-Offset", Offset, "The oldest record that is kept."),
    ("Freshet-Last-Deletion", Text, "The name has had no later deletion than this."),
    ("Freshet-Bytes", Number, "The size of all records that were appended, even if trimmed."),
    ("Freshet-Not-Kept", Text, "Why the deletion cannot be undone, if it cannot."),
    ("Freshet-Changed-At", Time, "When a client last wrote, trimmed or changed the metadata."),
    ("Freshet-Meta", Text, "The metadata, as a JSON object, if there is any."),
    ("Freshet-Snapshot-Offset", Offset, "Where the latest snapshot begins, if there has been one."),
    ("Freshet-Retention", Number, "The stream's retention in seconds."),
    ("Freshet-Keep-Last", Number, "How many of the newest records the retention spares."),
    ("Freshet-More", Flag, "Whether the page's range goes on, in the direction of reading."),
    ("Freshet-Page-Offset", Offset, "Where the page or the loss begins: the next `before`."),
    ("Producer-Id", Text, "The producer as which a claim's holder appends."),
    ("Freshet-Stream-Epoch", Number, "Rises whenever the stream gets a new owner."),
    ("Freshet-Stream-Id", Text, "The stream's ID, which differs if its name is used again."),
    ("Freshet-Outcome", OneOf(&["refused", "unknown"]), "Whether anything may have changed."),
    (
        "Freshet-Refusal-Reason",
        OneOf(&["cpu", "memory", "log", "link", "limit", "gone"]),
        "What the node is short of. With a 409: the stream or its source is deleted, and has forks.",
    ),
    ("Freshet-Request-Id", Text, "What the node's log and traces call this request."),
    ("Server-Timing", Text, "Where the request's time has gone, in milliseconds."),
    ("ETag", Text, "Weak if the response may be compressed."),
    ("Location", Text, "The stream's URL."),
    ("Retry-After", Number, "In seconds."),
];

impl ValueKind {
    fn schema(self) -> Value {
        match self {
            Text => json!({"type": "string"}),
            Number => json!({"type": "integer", "minimum": 0}),
            Flag => json!({"type": "boolean"}),
            Time => json!({"type": "string", "format": "date-time"}),
            Offset => json!({"type": "string", "pattern": "^[0-9]{16}_[0-9]{16}$"}),
            Limit => {
                json!({"type": "integer", "minimum": 1})
            }
            OneOf(words) => json!({"type": "string", "enum": words}),
        }
    }
}

pub fn parameters() -> Value {
    let path: &[Definition] = &[("name", Text, "The stream's name. Its slashes need no escaping.")];
    let places = [("path", path), ("query", QUERY), ("header", REQUEST_HEADERS)];
    let parameter = |place, &(name, kind, description): &Definition| {
        json!({
            "name": name, "in": place, "required": place == "path",
            "description": description, "schema": kind.schema(),
        })
    };
    let by_name = places
        .into_iter()
        .flat_map(|(place, words)| words.iter().map(move |it| (it.0, parameter(place, it))));
    let new_settings = NEW_SETTINGS.iter().map(|(key, it)| (*key, parameter("header", it)));
    let since =
        parameter("query", &("since", Time, "Only the streams that changed then or later."));
    Value::from_iter(by_name.chain(new_settings).chain([("changedSince", since)]))
}

pub fn response_headers() -> Value {
    Value::from_iter(RESPONSE_HEADERS.iter().map(|&(name, kind, description)| {
        (name, json!({"description": description, "schema": kind.schema()}))
    }))
}
