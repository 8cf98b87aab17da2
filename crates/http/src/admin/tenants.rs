//! The admin port's routes for the subjects' settings. A change holds for the whole cluster.

use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::{Json, RequestPartsExt};
use freshet_core::{Seq, Timestamp};
use http::StatusCode;
use http::request::Parts;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::state::AdminState;
use crate::error::ApiError;
use crate::tenancy::{
    DEFAULT_SUBJECT, SettingsChange, change_settings, enforce_everywhere, settings_position,
};

/// The query of a change.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SettingsQuery {
    subject: Option<String>,
    position: Option<Seq>,
}

/// Whose settings a request changes. `/tenant/revoke?subject={subject}` is the same as
/// `/tenants/{subject}/revoke`, and so on, since no URL's path can have the subjects `.` and `..`.
pub struct ChangeTarget {
    subject: String,
    /// The change gets 412 unless the settings are still at this [`position`].
    position: Option<Seq>,
}

impl FromRequestParts<AdminState> for ChangeTarget {
    type Rejection = ApiError;

    async fn from_request_parts(head: &mut Parts, _: &AdminState) -> Result<Self, ApiError> {
        let in_path =
            head.extract::<Option<Path<String>>>().await.map_err(ApiError::bad_request)?;
        let Query(SettingsQuery { subject, position }) =
            head.extract().await.map_err(ApiError::bad_request)?;
        let subject = in_path.map(|Path(subject)| subject).xor(subject).ok_or_else(|| {
            ApiError::bad_request("name the subject once, in the path or as `?subject=`")
        })?;
        Ok(Self { subject, position })
    }
}

/// `GET /tenants-position`: a number that rises with each change of any subject's settings.
pub async fn position(State(admin): State<AdminState>) -> Result<Json<Seq>, ApiError> {
    admin.tenants()?;
    settings_position(admin.node()?).await.map(Json)
}

/// `GET /tenants`: the settings of every subject that has any.
pub async fn list(State(admin): State<AdminState>) -> Result<Json<Value>, ApiError> {
    Ok(Json(admin.tenants()?.with_settings(|settings| json!(settings))))
}

/// `PUT /tenants/{subject}/limits`: replaces the subject's limits.
pub async fn limit(
    State(admin): State<AdminState>,
    ChangeTarget { subject, position }: ChangeTarget,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    if !admin.tenants()?.is_metered() {
        return Err(ApiError::conflict("start every node with --tenants"));
    }
    let limits = Some(
        serde_json::from_slice(crate::json_text::unmarked(&body)?)
            .map_err(ApiError::bad_request)?,
    );
    change(&admin, position, SettingsChange { subject, limits, ..SettingsChange::default() }).await
}

/// `POST /tenants/{subject}/revoke`: ends every token that the subject has been issued so far.
pub async fn revoke(
    State(admin): State<AdminState>,
    ChangeTarget { subject, position }: ChangeTarget,
) -> Result<StatusCode, ApiError> {
    let (next_second, wait) = revocation_time(admin.node()?.latest_time().await);
    let second_is_over = sleep(wait);
    let revocation = SettingsChange { revoked_before: Some(next_second), ..change_of(subject)? };
    let status = change(&admin, position, revocation).await?;
    second_is_over.await;
    Ok(status)
}

/// The second from which tokens are valid after a revocation now, and how long it is until then.
///
/// Tokens state whole seconds. So all of this second's are revoked, and the answer waits for the
/// next, in which the caller can issue one that is valid. Any clock can be behind the issuer's, which
/// would leave tokens valid, so `now` is by the latest.
fn revocation_time(now: Timestamp) -> (u64, Duration) {
    let now = Duration::from_millis(now.0);
    let next_second = now.as_secs() + 1;
    (next_second, Duration::from_secs(next_second) - now)
}

/// `POST /tenants/{subject}/suspend`: refuses all of the subject's tokens, new ones too.
pub async fn suspend(
    State(admin): State<AdminState>,
    ChangeTarget { subject, position }: ChangeTarget,
) -> Result<StatusCode, ApiError> {
    change(&admin, position, SettingsChange { suspended: Some(true), ..change_of(subject)? }).await
}

/// `POST /tenants/{subject}/resume`: ends a suspension.
pub async fn resume(
    State(admin): State<AdminState>,
    ChangeTarget { subject, position }: ChangeTarget,
) -> Result<StatusCode, ApiError> {
    change(&admin, position, SettingsChange { suspended: Some(false), ..change_of(subject)? }).await
}

/// `DELETE /tenants/{subject}`: forgets the subject's limits, revocation and suspension.
pub async fn forget(
    State(admin): State<AdminState>,
    ChangeTarget { subject, position }: ChangeTarget,
) -> Result<StatusCode, ApiError> {
    change(&admin, position, SettingsChange::to(&subject, Default::default())).await
}

/// An empty change of one real subject.
fn change_of(subject: String) -> Result<SettingsChange, ApiError> {
    if subject == DEFAULT_SUBJECT {
        return Err(ApiError::bad_request("name one subject; to end all tokens, retire their key"));
    }
    Ok(SettingsChange { subject, ..SettingsChange::default() })
}

async fn change(
    admin: &AdminState,
    position: Option<Seq>,
    change: SettingsChange,
) -> Result<StatusCode, ApiError> {
    let ends_tokens = change.ends_tokens();
    let end = change_settings(admin.tenants()?, admin.node()?, change, position).await?;
    if ends_tokens {
        enforce_everywhere(admin.node()?, end).await?;
    }
    Ok(StatusCode::NO_CONTENT)
}
