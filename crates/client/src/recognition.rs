//! The check that a new connection to an address from the map leads to the map's cluster.
//!
//! A URL in the map is what a node calls itself. From here it may lead to a stranger, or a stranger may have
//! taken it since. So a connection carries a token or a record only once its far end has accepted the
//! cluster's ID, and refused another.

use std::io;

use bytes::Bytes;
use http::{HeaderValue, Request, StatusCode};
use http_body_util::Full;

use crate::connection::NodeEndpoint;

pub const CLUSTER_HEADER: &str = "freshet-cluster";

/// The two requests to send on a new connection, which have no token. There are none for an address that the
/// client was given.
pub fn questions(endpoint: &NodeEndpoint) -> Option<[Request<Full<Bytes>>; 2]> {
    let ids = [HeaderValue::from_static("none"), endpoint.cluster.clone()?];
    Some(ids.map(|id| {
        let request = Request::options(endpoint.url_of("/v1/map")).header(CLUSTER_HEADER, id);
        request.body(Full::default()).expect("the address was parsed from a URL")
    }))
}

/// Fails unless a node of the cluster would answer the [`questions`] with these statuses.
pub fn check([for_another, for_ours]: [StatusCode; 2]) -> io::Result<()> {
    if for_another == StatusCode::MISDIRECTED_REQUEST && for_ours.is_success() {
        return Ok(());
    }
    Err(io::Error::other("it is no node of this cluster"))
}
