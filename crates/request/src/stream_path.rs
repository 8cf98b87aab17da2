//! The paths at which a stream is served.

use freshet_door::framing::{Head, Name};

/// The stream's name in `path`, still percent-encoded, or `None` if the path is not a stream's.
///
/// The protocol leaves the path to the server. Freshet's own is `/v1/stream/{name}`, and
/// `/v1/streams/{name}` is the same stream, because `@durable-streams/proxy` can use no other.
pub fn name_in(path: &str) -> Option<&str> {
    path.strip_prefix("/v1/stream/").or_else(|| path.strip_prefix("/v1/streams/"))
}

/// The request's URL, as for the `Location` header. It uses the host that the client asked for, which
/// behind a load balancer is not this node's own.
pub fn location(head: &Head, is_encrypted: bool) -> Vec<u8> {
    let path = head.path().as_bytes();
    let Some(host) = head.authority().map(str::as_bytes).or_else(|| head.get(Name::Host)) else {
        return path.to_vec();
    };
    // Only HTTP/2 has a scheme in its requests.
    let secure =
        is_encrypted || head.is_https() || head.get(Name::XForwardedProto) == Some(b"https");
    [if secure { b"https://" } else { &b"http://"[..] }, host, path].concat()
}
