//! Refuses a request that asks for something which its route would not do.
//!
//! The protocol demands that unknown parameters are ignored, and cache busters and proxies rely on that. So
//! only those parameters and headers are refused whose names show that their sender expects an effect.

use freshet_door::framing::{Head, Name};
use http::Method;

use crate::error::ApiError;

/// The parameters that some route takes, and the fields of the batch calls.
const OWN_PARAMETERS: &[&str] = &[
    "offset",
    "last",
    "since",
    "live",
    "cursor",
    "format",
    "limit",
    "before",
    "max_bytes",
    "backwards",
    "prefix",
    "after",
    "from",
    "ttl",
    "expires_at",
    "retention",
    "keep_last",
    "if_next",
    "last_deletion",
    "stream_seq",
];
/// What similar services call their bounds, orders, waits and conditions.
const FAMILIAR_PARAMETERS: &[&str] = &[
    "start",
    "end",
    "to",
    "until",
    "seq",
    "count",
    "max",
    "skip",
    "page",
    "page_size",
    "order",
    "sort",
    "reverse",
    "filter",
    "follow",
    "tail",
    "wait",
    "timeout",
    "create",
    "close",
    "dry_run",
];
/// Bounds the work of looking for misspellings.
const MAX_PARAMETERS: usize = 64;
/// A shorter name is one letter away from too many of the names that cache busters use.
const MIN_MISSPELT_BYTES: usize = 5;

/// The headers of the protocol and of Freshet begin with these.
const OWN_HEADER_PREFIXES: &[&str] = &["stream-", "producer-", "freshet-"];
/// They say how a stream would be created, so a client may send them with all of its requests for streams.
const CREATION_HEADERS: &[&str] = &[
    "freshet-create",
    "stream-ttl",
    "stream-expires-at",
    "freshet-retention",
    "freshet-keep-last",
];
/// Every change of a stream takes these conditions.
const CHANGE_HEADERS: &[&str] = &["freshet-last-deletion"];
const APPEND_HEADERS: &[&str] = &[
    "producer-id",
    "producer-epoch",
    "producer-seq",
    "idempotency-key",
    "stream-seq",
    "stream-closed",
    "freshet-if-next",
    "freshet-trim",
    "freshet-meta",
    "freshet-snapshot",
];
const CLAIM_HEADERS: &[&str] = &["freshet-claim", "freshet-if-epoch"];
const PATCH_HEADERS: &[&str] = &[
    "stream-ttl",
    "stream-expires-at",
    "freshet-retention",
    "freshet-keep-last",
    "freshet-stream-id",
    "freshet-meta",
];
const PUT_HEADERS: &[&str] = &[
    "stream-closed",
    "stream-forked-from",
    "stream-fork-offset",
    "stream-fork-sub-offset",
    "freshet-meta",
];

/// What a route takes.
pub struct RouteInputs {
    parameters: &'static [&'static str],
    headers: &'static [&'static [&'static str]],
    /// Whether it is for one stream, and so takes [`CHANGE_HEADERS`] too.
    is_of_stream: bool,
    has_body: bool,
}

impl RouteInputs {
    pub const NONE: Self =
        Self { parameters: &[], headers: &[], is_of_stream: false, has_body: false };
    pub const BODY: Self = Self { has_body: true, ..Self::NONE };
    pub const TAIL: Self = Self { headers: &[&["freshet-as-of"]], ..Self::BODY };
    pub const LIST: Self = Self {
        parameters: &["prefix", "after", "limit", "include", "depth", "order", "since"],
        ..Self::NONE
    };
    pub const UNDO: Self = Self { parameters: &["prefix", "after", "since"], ..Self::BODY };
    pub const ERASURE: Self = Self { parameters: &["stream", "prefix", "after"], ..Self::NONE };

    pub fn of_stream(head: &Head) -> Self {
        // What an append's headers ask for does not concern a read.
        let read = Self { headers: &[APPEND_HEADERS, CREATION_HEADERS], ..Self::NONE };
        let inputs = match *head.method() {
            Method::POST if head.contains(Name::FreshetClaim) => {
                Self { headers: &[CLAIM_HEADERS], ..Self::NONE }
            }
            Method::PATCH => Self { headers: &[PATCH_HEADERS], ..Self::NONE },
            Method::POST => Self { headers: &[APPEND_HEADERS, CREATION_HEADERS], ..Self::BODY },
            Method::PUT => Self { headers: &[PUT_HEADERS, CREATION_HEADERS], ..Self::BODY },
            Method::GET => Self {
                parameters: &[
                    "offset",
                    "live",
                    "cursor",
                    "last",
                    "since",
                    "format",
                    "limit",
                    "before",
                    "until",
                    "max_bytes",
                    "backwards",
                ],
                ..read
            },
            Method::DELETE => {
                Self { parameters: &["before"], headers: &[CREATION_HEADERS], ..Self::NONE }
            }
            _ => read,
        };
        Self { is_of_stream: true, ..inputs }
    }

    pub fn check(&self, head: &Head) -> Result<(), ApiError> {
        if !self.has_body && head.get(Name::ContentLength).is_some_and(|length| length != b"0") {
            return Err(ApiError::bad_request("this request takes no body; use its query"));
        }
        head.query().map_or(Ok(()), |query| self.check_query(query))?;
        let mut headers =
            head.headers().filter(|&(known, _, value)| !is_met_by_a_read(known, value, head));
        headers.try_for_each(|(known, name, _)| {
            let name =
                known.map_or_else(|| str::from_utf8(name).unwrap_or_default(), |it| it.as_str());
            self.check_header(name, head.method())
        })
    }

    fn check_query(&self, query: &str) -> Result<(), ApiError> {
        let mut given = 0u32;
        if query.split('&').nth(MAX_PARAMETERS).is_some() {
            return Err(ApiError::bad_request(format_args!(
                "give at most {MAX_PARAMETERS} parameters"
            )));
        }
        for pair in query.split('&') {
            let key = pair.split_once('=').map_or(pair, |(key, _)| key);
            let advice = match self.parameters.iter().position(|own| *own == key) {
                Some(index) if given & 1 << index == 0 => {
                    given |= 1 << index;
                    continue;
                }
                Some(_) => format!("give `{key}` only once"),
                None if !expects_an_effect(key) => continue,
                None if self.parameters.is_empty() => {
                    format!("this request takes no parameter, such as `{key}`")
                }
                None => {
                    format!("this request takes no `{key}`, only {}", self.parameters.join(", "))
                }
            };
            return Err(ApiError::bad_request(advice));
        }
        Ok(())
    }

    fn takes_header(&self, name: &str) -> bool {
        self.headers.iter().any(|taken| taken.contains(&name))
            || self.is_of_stream && CHANGE_HEADERS.contains(&name)
    }

    fn check_header(&self, name: &str, method: &Method) -> Result<(), ApiError> {
        let advice = match name {
            "if-match" | "if-none-match" | "if-unmodified-since" => {
                "make an append conditional with Freshet-If-Next; a PUT answers 201 only if it creates"
            }
            // A browser may add it to every POST. A batch call refuses it if it would have mattered.
            "idempotency-key" if method == Method::POST => return Ok(()),
            "idempotency-key" if !method.is_safe() && !self.takes_header(name) => {
                "an append takes it, and each append in a batch takes a `key`; \
                 Freshet-Last-Deletion keeps the repeat of any change from a later stream"
            }
            "content-range" => "send each append whole",
            "x-http-method-override" => "use that method itself",
            "freshet-cluster" => return Ok(()),
            _ if !OWN_HEADER_PREFIXES.iter().any(|it| name.starts_with(it)) => return Ok(()),
            _ if self.takes_header(name) => return Ok(()),
            _ => "/openapi.json lists those that it takes",
        };
        Err(ApiError::bad_request(format_args!("this request takes no header {name}; {advice}")))
    }
}

/// Whether this is a header with which a read gets what it asks for.
fn is_met_by_a_read(name: Option<Name>, value: &[u8], head: &Head) -> bool {
    // `y-durable-streams` names the start in this way, and that is where a read without a query begins.
    let names_the_start =
        name == Some(Name::StreamOffset) && value == b"-1" && head.query().is_none();
    head.method().is_safe() && (name == Some(Name::IfNoneMatch) || names_the_start)
}

fn expects_an_effect(key: &str) -> bool {
    let key = percent_encoding::percent_decode_str(key).decode_utf8_lossy();
    let key = key.to_ascii_lowercase().replace('-', "_");
    let is_meant = |own: &&str| {
        *own == key
            || own.len() >= MIN_MISSPELT_BYTES
                && own.len().abs_diff(key.len()) <= 1
                && strsim::osa_distance(own, &key) == 1
    };
    OWN_PARAMETERS.iter().any(is_meant) || FAMILIAR_PARAMETERS.contains(&&*key)
}
