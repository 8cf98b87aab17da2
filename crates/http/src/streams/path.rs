//! The paths at which a stream is served.

/// The stream's name in `path`, still percent-encoded, or `None` if the path is not a stream's.
///
/// The protocol leaves the path to the server. Freshet's own is `/v1/stream/{name}`, and
/// `/v1/streams/{name}` is the same stream, because `@durable-streams/proxy` can use no other.
pub fn name_in(path: &str) -> Option<&str> {
    path.strip_prefix("/v1/stream/").or_else(|| path.strip_prefix("/v1/streams/"))
}
