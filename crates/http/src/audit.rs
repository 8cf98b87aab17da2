//! The log's line for each erasure and each order to the admin port, which says whose token has asked for it.

use freshet_core::NameHash;
use http::StatusCode;

use crate::auth::Access;

/// Writes its line when it is dropped, so a client cannot avoid the line by hanging up.
pub struct AuditLine {
    action: String,
    subject: Option<String>,
    /// The keyed hash of the name or the prefix. No line has either in plain.
    pub scope_hash: Option<NameHash>,
    /// How many streams have been deleted.
    pub deleted: Option<u64>,
    /// `None` if the request has ended without an answer.
    pub status: Option<StatusCode>,
}

impl AuditLine {
    pub fn begin(action: impl Into<String>, access: &Access) -> Self {
        let subject = access.principal().map(|principal| principal.subject);
        Self { action: action.into(), subject, scope_hash: None, deleted: None, status: None }
    }
}

impl Drop for AuditLine {
    fn drop(&mut self) {
        // A path that no route takes has changed nothing, and may hold a stream's name.
        if matches!(self.status, Some(StatusCode::NOT_FOUND | StatusCode::METHOD_NOT_ALLOWED)) {
            return;
        }
        tracing::info!(
            target: "freshet_audit",
            action = self.action,
            subject = self.subject,
            scope_hash = self.scope_hash.map(display),
            deleted = self.deleted,
            status = self.status.map(|status| status.as_u16()),
            "a client has given an order"
        );
    }
}
