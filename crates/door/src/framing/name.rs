//! The names of the headers that Freshet reads or writes. A header with such a name is found in a
//! request by its number, and is compressed in a response.

use http::HeaderName;

macro_rules! names {
    ($($variant:ident = $text:literal,)*) => {
        /// The name of a header that Freshet knows.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        #[repr(u8)]
        pub enum Name {
            $($variant,)*
        }

        impl Name {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// The name in lower case.
            pub const fn as_str(self) -> &'static str {
                const TEXTS: &[&str] = &[$($text,)*];
                TEXTS[self as usize]
            }

            /// Finds a name that is given in lower case.
            pub fn find(name: &[u8]) -> Option<Self> {
                #[allow(non_upper_case_globals)]
                mod text {
                    $(pub const $variant: &[u8] = $text.as_bytes();)*
                }
                match name {
                    $(text::$variant => Some(Self::$variant),)*
                    _ => None,
                }
            }
        }

        impl From<Name> for HeaderName {
            fn from(name: Name) -> Self {
                match name {
                    $(Name::$variant => const { Self::from_static($text) },)*
                }
            }
        }
    };
}

impl std::fmt::Display for Name {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(self.as_str())
    }
}

names! {
    Accept = "accept",
    AcceptEncoding = "accept-encoding",
    AccessControlAllowCredentials = "access-control-allow-credentials",
    AccessControlAllowHeaders = "access-control-allow-headers",
    AccessControlAllowMethods = "access-control-allow-methods",
    AccessControlAllowOrigin = "access-control-allow-origin",
    AccessControlExposeHeaders = "access-control-expose-headers",
    AccessControlMaxAge = "access-control-max-age",
    Allow = "allow",
    Authorization = "authorization",
    CacheControl = "cache-control",
    Connection = "connection",
    ContentEncoding = "content-encoding",
    ContentLength = "content-length",
    ContentRange = "content-range",
    ContentSecurityPolicy = "content-security-policy",
    ContentType = "content-type",
    Cookie = "cookie",
    CrossOriginResourcePolicy = "cross-origin-resource-policy",
    Date = "date",
    Etag = "etag",
    Expect = "expect",
    Forwarded = "forwarded",
    FreshetAsOf = "freshet-as-of",
    FreshetBytes = "freshet-bytes",
    FreshetChangedAt = "freshet-changed-at",
    FreshetClaim = "freshet-claim",
    FreshetCluster = "freshet-cluster",
    FreshetCreate = "freshet-create",
    FreshetEra = "freshet-era",
    FreshetFirstOffset = "freshet-first-offset",
    FreshetFirstSeq = "freshet-first-seq",
    FreshetIfEpoch = "freshet-if-epoch",
    FreshetIfNext = "freshet-if-next",
    FreshetKeepLast = "freshet-keep-last",
    FreshetLastDeletion = "freshet-last-deletion",
    FreshetMeta = "freshet-meta",
    FreshetMore = "freshet-more",
    FreshetNotKept = "freshet-not-kept",
    FreshetOutcome = "freshet-outcome",
    FreshetPageOffset = "freshet-page-offset",
    FreshetRecordCount = "freshet-record-count",
    FreshetRefusalReason = "freshet-refusal-reason",
    FreshetRequestId = "freshet-request-id",
    FreshetRetention = "freshet-retention",
    FreshetSnapshot = "freshet-snapshot",
    FreshetSnapshotOffset = "freshet-snapshot-offset",
    FreshetStreamEpoch = "freshet-stream-epoch",
    FreshetStreamId = "freshet-stream-id",
    FreshetTrim = "freshet-trim",
    Host = "host",
    IdempotencyKey = "idempotency-key",
    IfMatch = "if-match",
    IfNoneMatch = "if-none-match",
    IfUnmodifiedSince = "if-unmodified-since",
    KeepAlive = "keep-alive",
    LastEventId = "last-event-id",
    Location = "location",
    Origin = "origin",
    Prefer = "prefer",
    ProducerEpoch = "producer-epoch",
    ProducerExpectedSeq = "producer-expected-seq",
    ProducerId = "producer-id",
    ProducerReceivedSeq = "producer-received-seq",
    ProducerSeq = "producer-seq",
    ProxyConnection = "proxy-connection",
    RetryAfter = "retry-after",
    SecFetchMode = "sec-fetch-mode",
    SecFetchSite = "sec-fetch-site",
    ServerTiming = "server-timing",
    StreamClosed = "stream-closed",
    StreamCursor = "stream-cursor",
    StreamExpiresAt = "stream-expires-at",
    StreamForkOffset = "stream-fork-offset",
    StreamForkSubOffset = "stream-fork-sub-offset",
    StreamForkedFrom = "stream-forked-from",
    StreamNextOffset = "stream-next-offset",
    StreamOffset = "stream-offset",
    StreamSeq = "stream-seq",
    StreamSseDataEncoding = "stream-sse-data-encoding",
    StreamTtl = "stream-ttl",
    StreamUpToDate = "stream-up-to-date",
    Te = "te",
    TimingAllowOrigin = "timing-allow-origin",
    Traceparent = "traceparent",
    Tracestate = "tracestate",
    TransferEncoding = "transfer-encoding",
    Upgrade = "upgrade",
    UserAgent = "user-agent",
    Vary = "vary",
    WwwAuthenticate = "www-authenticate",
    XAccelBuffering = "x-accel-buffering",
    XContentTypeOptions = "x-content-type-options",
    XForwardedProto = "x-forwarded-proto",
    XHttpMethodOverride = "x-http-method-override",
    XMaxSilence = "x-max-silence",
}
