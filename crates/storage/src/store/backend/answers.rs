//! Refuses a successful answer that is not the store's.
//!
//! A proxy may answer any request with a page about maintenance, or redirect it to one for signing in.
//! `object_store` would take such a page for a stored PUT, for an object's bytes, or for an empty listing.

use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};

/// The ends of the listings of S3 and Google, and of Azure.
const ENDS_OF_LISTINGS: [&[u8]; 2] = [b"ListBucketResult>", b"EnumerationResults>"];

pub fn is_listing(request: &HttpRequest) -> bool {
    let mut parameters = request.uri().query().unwrap_or_default().split('&');
    parameters.any(|it| it == "list-type=2" || it == "comp=list")
}

pub async fn unless_foreign(
    response: HttpResponse,
    is_listing: bool,
) -> Result<HttpResponse, HttpError> {
    if !response.status().is_success() {
        return Ok(response);
    }
    let header = |name| response.headers().get(name).map_or(&[][..], |it| it.as_bytes());
    // Google labels the empty answer to a PUT as HTML.
    if header(CONTENT_TYPE).starts_with(b"text/html")
        && header(CONTENT_LENGTH) != b"0"
        && response.status() != 204
    {
        return Err(foreign("a web page"));
    }
    if !is_listing {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    if !ENDS_OF_LISTINGS.iter().any(|end| body.trim_ascii_end().ends_with(end)) {
        return Err(foreign("no listing"));
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

fn foreign(what: &str) -> HttpError {
    let error = format!("the answer is {what}, so it may be a proxy's");
    HttpError::new_boxed(HttpErrorKind::Decode, error.into())
}
