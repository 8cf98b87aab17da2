//! Refuses a successful answer that is not the store's.
//!
//! A proxy may answer any request with a page about maintenance, or redirect it to one for signing in.
//! `object_store` would take such a page for a stored PUT, for an object's bytes, or for an empty listing.

use http::Method;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use object_store::{Attribute, Attributes};

use crate::StoreError;

/// The ends of the listings of S3 and Google, and of Azure.
const ENDS_OF_LISTINGS: [&[u8]; 2] = [b"ListBucketResult>", b"EnumerationResults>"];

/// The body with which a store answers a request that has succeeded.
#[derive(Clone, Copy, PartialEq)]
pub enum ExpectedBody {
    Any,
    Listing,
    /// An upload is confirmed with no body, or by some stores with XML.
    Confirmation,
}

impl ExpectedBody {
    pub fn of(request: &HttpRequest) -> Self {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        if request.method() == Method::PUT {
            Self::Confirmation
        } else if parameters.any(|it| it == "list-type=2" || it == "comp=list") {
            Self::Listing
        } else {
            Self::Any
        }
    }
}

pub async fn unless_foreign(
    response: HttpResponse,
    expected: ExpectedBody,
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
    if expected == ExpectedBody::Any {
        return Ok(response);
    }
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    let text = body.trim_ascii();
    if expected == ExpectedBody::Listing && !ENDS_OF_LISTINGS.iter().any(|end| text.ends_with(end))
    {
        return Err(foreign("no listing"));
    }
    if expected == ExpectedBody::Confirmation && !matches!(text, [] | [b'<', ..]) {
        return Err(foreign("no confirmation of an upload"));
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// Refuses the answer to a read from an object's first byte on, if it is text and says so. Neither sign is
/// enough alone: a tool that copies a bucket may give an object any type, and damage may take any form.
pub fn unless_notice(attributes: &Attributes, body: &[u8]) -> Result<(), StoreError> {
    let kind = attributes.get(&Attribute::ContentType);
    let is_binary = |byte: &u8| byte.is_ascii_control() && !byte.is_ascii_whitespace();
    // A torn upload may be one byte, which can be any.
    if kind.is_some_and(|it| !it.contains("octet-stream"))
        && body.len() > 1
        && !body.iter().any(is_binary)
    {
        return Err(StoreError::Failed(foreign("text").to_string()));
    }
    Ok(())
}

fn foreign(what: &str) -> HttpError {
    let error = format!("the answer is {what}, so it may be a proxy's");
    HttpError::new_boxed(HttpErrorKind::Decode, error.into())
}
