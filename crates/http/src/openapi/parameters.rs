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
    ("offset", Text, "Where to start: an offset, `-1` for the oldest record, or `now`."),
    ("last", Number, "Start this many records before the end. In place of `offset`."),
    ("since", Time, "Start at the first record stored then or later. In place of `offset`."),
    ("live", OneOf(&["long-poll", "sse"]), "Wait for records. Needs a start."),
    ("cursor", Text, "The latest `Stream-Cursor`."),
    ("format", OneOf(&["records"]), "Give each record with its number and time, in JSON."),
    ("before", Offset, "Trim the records before this offset, and keep the stream."),
    ("stream", Text, "The name of one stream."),
    ("prefix", Text, "What the names begin with. A token must cover all such names."),
    ("planned", Text, "The `planned` of the page that had the streams of the body."),
    ("after", Text, "The `next_after` of the page before."),
    ("limit", Limit, "The most records in a read, or streams in a page, which has at most 1,000."),
];

const REQUEST_HEADERS: &[Definition] = &[
    ("Stream-TTL", Number, "The stream ends after this many seconds without a read or a write."),
    ("Stream-Expires-At", Time, "The stream ends then. In place of `Stream-TTL`."),
    ("Stream-Closed", Flag, "Close the stream, after any records in the body."),
    ("Stream-Seq", Text, "Must sort after the last one that the stream accepted."),
    ("Stream-Forked-From", Text, "The path of the stream to fork, which the token must read."),
    ("Stream-Fork-Offset", Offset, "Inherit the records before this. By default, all so far."),
    ("Stream-Fork-Sub-Offset", Number, "And this much more: records of JSON, or else bytes."),
    ("Producer-Id", Text, "With its epoch and number, keeps a retry from being stored twice."),
    ("Producer-Epoch", Number, "Rises when the producer restarts, and fences its earlier self."),
    ("Producer-Seq", Number, "Counts the producer's appends in its epoch, from 0."),
    ("Freshet-As-Of", Text, "From an earlier response: count each `last` as of its beginning."),
    ("Freshet-Cluster", Text, "The cluster that is meant, as its map names it."),
    ("Freshet-Create", Flag, "Create the stream if it does not exist."),
    ("Freshet-If-Next", Offset, "Append only if the stream ends here."),
    ("Freshet-Last-Deletion", Text, "Fork only if the name has had no later deletion than this."),
    ("Freshet-Retention", Number, "A stream that this creates trims records at this many seconds."),
    ("If-None-Match", Text, "The ETag of an earlier response."),
    ("Last-Event-ID", Text, "With `live=sse`: go on after the event with this `id`."),
    ("Accept-Encoding", Text, "With `zstd` or `gzip`, a large response may be compressed."),
];

const RESPONSE_HEADERS: &[Definition] = &[
    (
        "Stream-Next-Offset",
        Offset,
        "Just past the records stored or returned, or the stream's end.",
    ),
    ("Stream-Up-To-Date", Flag, "No later record exists yet."),
    ("Stream-Closed", Flag, "No later record ever will."),
    ("Stream-Cursor", Text, "Send it as `cursor` with the next live read."),
    ("Stream-TTL", Number, "As the stream was created."),
    ("Stream-Expires-At", Time, "As the stream was created."),
    ("Stream-SSE-Data-Encoding", OneOf(&["base64"]), "For a stream that is not text or JSON."),
    ("Producer-Epoch", Number, "The producer's current epoch."),
    ("Producer-Seq", Number, "The highest that has been accepted."),
    ("Producer-Expected-Seq", Number, "The append that must come first."),
    ("Producer-Received-Seq", Number, "The one that came."),
    ("Freshet-As-Of", Text, "When the tail began. Send it when you resume the tail."),
    ("Freshet-First-Seq", Number, "The number of the first record stored or returned."),
    ("Freshet-Record-Count", Number, "How many were."),
    ("Freshet-First-Offset", Offset, "The oldest record that is kept."),
    ("Freshet-Last-Deletion", Text, "The name has had no later deletion than this."),
    ("Freshet-Bytes", Number, "The size of all records that were appended, even if trimmed."),
    ("Freshet-Changed-At", Time, "When a client last wrote or trimmed the stream."),
    ("Freshet-Retention", Number, "As the stream was created."),
    ("Freshet-Stream-Epoch", Number, "Rises whenever the stream gets a new owner."),
    ("Freshet-Stream-Id", Text, "The stream's ID, which differs if its name is used again."),
    ("Freshet-Outcome", OneOf(&["refused", "unknown"]), "Whether anything may have changed."),
    (
        "Freshet-Refusal-Reason",
        OneOf(&["cpu", "memory", "log", "link", "limit", "gone"]),
        "What the node is short of. With a 409: the stream or its source is deleted, and has forks.",
    ),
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
    Value::from_iter(places.into_iter().flat_map(|(place, words)| {
        words.iter().map(move |&(name, kind, description)| {
            let parameter = json!({
                "name": name, "in": place, "required": place == "path",
                "description": description, "schema": kind.schema(),
            });
            (name, parameter)
        })
    }))
}

pub fn response_headers() -> Value {
    Value::from_iter(RESPONSE_HEADERS.iter().map(|&(name, kind, description)| {
        (name, json!({"description": description, "schema": kind.schema()}))
    }))
}
