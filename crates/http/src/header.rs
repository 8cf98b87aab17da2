//! The names of the headers that the `http` crate does not know.

macro_rules! names {
    ($($constant:ident = $name:literal,)*) => {
        $(pub const $constant: http::HeaderName = http::HeaderName::from_static($name);)*
    };
}

names! {
    CROSS_ORIGIN_RESOURCE_POLICY = "cross-origin-resource-policy",
    FRESHET_AS_OF = "freshet-as-of",
    FRESHET_ERA = "freshet-era",
    FRESHET_BYTES = "freshet-bytes",
    FRESHET_CHANGED_AT = "freshet-changed-at",
    FRESHET_FIRST_OFFSET = "freshet-first-offset",
    FRESHET_FIRST_SEQ = "freshet-first-seq",
    FRESHET_KEEP_LAST = "freshet-keep-last",
    FRESHET_LAST_DELETION = "freshet-last-deletion",
    FRESHET_MORE = "freshet-more",
    FRESHET_OUTCOME = "freshet-outcome",
    FRESHET_PAGE_OFFSET = "freshet-page-offset",
    FRESHET_RECORD_COUNT = "freshet-record-count",
    FRESHET_REFUSAL_REASON = "freshet-refusal-reason",
    FRESHET_REQUEST_ID = "freshet-request-id",
    FRESHET_RETENTION = "freshet-retention",
    FRESHET_STREAM_EPOCH = "freshet-stream-epoch",
    FRESHET_STREAM_ID = "freshet-stream-id",
    PREFER = "prefer",
    PRODUCER_EPOCH = "producer-epoch",
    PRODUCER_EXPECTED_SEQ = "producer-expected-seq",
    PRODUCER_ID = "producer-id",
    PRODUCER_RECEIVED_SEQ = "producer-received-seq",
    PRODUCER_SEQ = "producer-seq",
    SERVER_TIMING = "server-timing",
    STREAM_CLOSED = "stream-closed",
    STREAM_CURSOR = "stream-cursor",
    STREAM_EXPIRES_AT = "stream-expires-at",
    STREAM_NEXT_OFFSET = "stream-next-offset",
    STREAM_SSE_DATA_ENCODING = "stream-sse-data-encoding",
    STREAM_TTL = "stream-ttl",
    STREAM_UP_TO_DATE = "stream-up-to-date",
    TIMING_ALLOW_ORIGIN = "timing-allow-origin",
    TRACEPARENT = "traceparent",
    TRACESTATE = "tracestate",
    X_ACCEL_BUFFERING = "x-accel-buffering",
}
