//! What each provider's answers mean.
//!
//! | | S3 | Google Cloud Storage | Azure |
//! |---|---|---|---|
//! | The key of a conditional PUT is taken | 412, or 409 in a race | 412 | 409, or 412 |
//! | Slow down | 503 | 429 or 503 | 503 |
//! | The object is archived | 403 | It can still be read | 409 |

use std::error::Error;

use object_store::Error::{AlreadyExists, NotFound, Precondition};
use object_store::RetryError;

use crate::StoreError;

/// Classifies the error of a PUT, for which a conflict means that the key may be taken.
pub fn of_put(error: object_store::Error) -> StoreError {
    match error {
        AlreadyExists { .. } | Precondition { .. } => StoreError::Exists,
        other => of_request(other),
    }
}

/// Classifies the error of a listing. A 404 counts only with the provider's own code for a missing
/// bucket, since a proxy may answer with one too.
pub fn of_list(error: object_store::Error) -> StoreError {
    let text = error.to_string();
    let names_bucket = ["NoSuchBucket", "ContainerNotFound"].iter().any(|code| text.contains(code));
    if names_bucket && has_status(&error, &[404]) {
        StoreError::NoBucket(text)
    } else {
        of_request(error)
    }
}

/// Classifies the error of any other request.
pub fn of_request(error: object_store::Error) -> StoreError {
    match error {
        NotFound { .. } => StoreError::NotFound,
        other if is_throttling(&other) => StoreError::Throttled(other.to_string()),
        // S3 answers 400 if an object's encryption key is disabled.
        other if has_status(&other, &[400, 401, 403, 409]) => StoreError::Denied(other.to_string()),
        other => StoreError::Failed(other.to_string()),
    }
}

pub fn is_throttling(error: &object_store::Error) -> bool {
    has_status(error, &[429, 503])
}

fn has_status(error: &(dyn Error + 'static), wanted: &[u16]) -> bool {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    let mut statuses = causes.filter_map(|cause| cause.downcast_ref::<RetryError>()?.status());
    statuses.any(|status| wanted.contains(&status.as_u16()))
}
