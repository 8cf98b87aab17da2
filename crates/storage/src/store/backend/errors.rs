//! What each provider's answers mean.
//!
//! | | S3 | Google Cloud Storage | Azure |
//! |---|---|---|---|
//! | The condition of a PUT fails | 412 or 404 | 412 | 409 `BlobAlreadyExists`, 412 or 404 |
//! | A PUT has met another request, and must be repeated | 409 | | |
//! | The object is absent | 404 `NoSuchKey` | 404 `NoSuchKey` | 404 `BlobNotFound` |
//! | Slow down | 503, or 400 if its key service throttles | 429 or 503 | 503 |
//! | An upload was too slow, or broke off | 400 | 408 | 500 |
//! | The object is archived | 403 | It can still be read | 409 |
//!
//! The answer to a bulk delete can succeed, and yet hold one of these for each key.

use std::error::Error;

use object_store::Error::{AlreadyExists, NotFound, PermissionDenied, Precondition};
use object_store::RetryError;
use serde::Deserialize;

use crate::StoreError;

const NO_OBJECT: [&str; 2] = ["NoSuchKey", "BlobNotFound"];
pub const NO_BUCKET: [&str; 2] = ["NoSuchBucket", "ContainerNotFound"];
/// The last three are how `object_store` words the status of one key in a batch of Google's or Azure's.
const THROTTLING: [&str; 5] =
    ["SlowDown", "ThrottlingException", "429 Too Many", "503 Service", "(code: 503)"];
const BROKEN_UPLOAD: [&str; 2] = ["RequestTimeout", "IncompleteBody"];

/// Classifies the error of a PUT.
pub fn of_put(error: object_store::Error) -> StoreError {
    match error {
        // `object_store` calls every 409 `AlreadyExists`.
        _ if has_status(&error, &[409]) && !has_code(&error, &["AlreadyExists"]) => {
            StoreError::Failed(describe(&error))
        }
        AlreadyExists { .. } | Precondition { .. } if !is_unexplained_404(&error) => {
            StoreError::Exists
        }
        other => of_request(other),
    }
}

/// Classifies the error of a listing.
pub fn of_list(error: object_store::Error) -> StoreError {
    if has_status(&error, &[404]) && has_code(&error, &NO_BUCKET) {
        StoreError::NoBucket(describe(&error))
    } else {
        of_request(error)
    }
}

/// Classifies the error of any other request.
pub fn of_request(error: object_store::Error) -> StoreError {
    if is_unexplained_404(&error) {
        return StoreError::Failed(format!(
            "a 404 lacks the store's own error code, so it may be a proxy's: {}",
            describe(&error)
        ));
    }
    let kind = match error {
        NotFound { .. } => return StoreError::NotFound,
        _ if is_throttling(&error) => StoreError::Throttled,
        _ if has_code(&error, &BROKEN_UPLOAD) => StoreError::Failed,
        PermissionDenied { .. } => StoreError::Denied,
        _ if has_code(&error, &["AccessDenied"]) => StoreError::Denied,
        // S3 answers 400 if an object's encryption key is disabled.
        _ if has_status(&error, &[400, 401, 403, 409]) => StoreError::Denied,
        _ => StoreError::Failed,
    };
    kind(describe(&error))
}

/// The error's text, with only the [gist] of the answer's body.
fn describe(error: &object_store::Error) -> String {
    let text = error.to_string();
    let body = answer_of(error).and_then(RetryError::body).unwrap_or_default();
    text.rsplit_once(body)
        .map(|(before, after)| format!("{before}{}{after}", gist(body)))
        .unwrap_or(text)
}

/// The code and the message in the body of an error. The rest must reach no log: S3 quotes an expired token
/// and the headers of a bad signature, and a proxy's page may quote the whole request.
pub fn gist(body: &str) -> String {
    #[derive(Default, Deserialize)]
    #[serde(rename_all = "PascalCase")]
    struct XmlError {
        code: Option<String>,
        message: Option<String>,
    }
    let xml: XmlError = quick_xml::de::from_str(body).unwrap_or_default();
    // Google's JSON API, and then OAuth.
    let json: serde_json::Value = serde_json::from_str(body).unwrap_or_default();
    let of_json =
        ["/error/message", "/error", "/error_description"].map(|it| json.pointer(it)?.as_str());
    let parts = [xml.code.as_deref(), xml.message.as_deref()].into_iter().chain(of_json);
    Vec::from_iter(parts.flatten()).join(": ")
}

pub fn is_throttling(error: &object_store::Error) -> bool {
    has_status(error, &[429, 503]) || has_code(error, &THROTTLING)
}

/// Whether the answer was a 404 that does not say what is missing. A proxy that has no route to the
/// store gives one for every key.
fn is_unexplained_404(error: &object_store::Error) -> bool {
    has_status(error, &[404]) && !has_code(error, &NO_OBJECT) && !has_code(error, &NO_BUCKET)
}

fn has_status(error: &object_store::Error, wanted: &[u16]) -> bool {
    answer_of(error).and_then(RetryError::status).is_some_and(|it| wanted.contains(&it.as_u16()))
}

/// Looks in the body of the answer. The error for one key of a bulk delete has only its text.
fn has_code(error: &object_store::Error, codes: &[&str]) -> bool {
    let is_in = |text: &str| codes.iter().any(|code| text.contains(code));
    match answer_of(error) {
        Some(answer) => answer.body().is_some_and(is_in),
        None => is_in(&error.to_string()),
    }
}

fn answer_of<'a>(error: &'a (dyn Error + 'static)) -> Option<&'a RetryError> {
    std::iter::successors(Some(error), |&error| error.source()).find_map(|it| it.downcast_ref())
}
