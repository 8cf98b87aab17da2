//! `/v1/deleted`, which lists the deleted streams that can be brought back, and `/v1/undelete`, which does that.

use freshet_admission::cost;
use freshet_core::listing::{MAX_LIMIT, NameRange};
use freshet_core::undo::Deletion;
use freshet_core::{StreamId, Timestamp};
use freshet_door::framing::Head;
use freshet_node::Node;
use http::StatusCode;

use super::erasure::{MAX_ROOTS_BYTES, name, parameters, parse_page, respond_with};
use crate::audit::AuditLine;
use crate::auth::Access;
use crate::error::ApiError;
use crate::handler::{RequestContext, Upload};
use crate::notation;
use crate::response::ResponseBuilder;

pub enum UndoRequest {
    List {
        names: NameRange,
        since: Timestamp,
    },
    /// The body lists the deletions, all of names with this prefix.
    Undelete {
        prefix: String,
    },
}

impl UndoRequest {
    pub fn parse_list(head: &Head, access: &Access) -> Result<Self, ApiError> {
        let [prefix, after, since] = parameters(head, ["prefix", "after", "since"])?;
        let prefix = prefix.unwrap_or_default();
        access.may_undelete(&prefix)?;
        let names = NameRange { prefix, after: after.as_deref().map(name).transpose()? };
        // The `+` before a zone has been taken for a space.
        let since = since.map(|it| notation::time("since", it.replace(' ', "+").as_bytes()));
        Ok(Self::List { names, since: since.transpose()?.unwrap_or_default() })
    }

    pub fn parse_undelete(head: &Head, access: &Access) -> Result<Self, ApiError> {
        let [prefix] = parameters(head, ["prefix"])?.map(Option::unwrap_or_default);
        access.may_undelete(&prefix).map(|()| Self::Undelete { prefix })
    }

    pub async fn respond(
        self,
        upload: Upload,
        access: &Access,
        node: &Node,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        match self {
            Self::List { names, since } => {
                upload.read(0, context).await?;
                context.acquire_cpu(cost::LISTING).await;
                let mut page = node.streams(context.requester()).deleted(names, since).await?;
                if access.may_administer().is_err() {
                    page.streams.iter_mut().for_each(|it| it.by = None);
                }
                access.check_current().await?;
                respond_with(&page, context)
            }
            Self::Undelete { prefix } => {
                let body = upload.receive(MAX_ROOTS_BYTES, context).await?;
                context.acquire_cpu(cost::LISTING).await;
                let deletions = parse_deletions(&body.bytes, &prefix)?;
                // The answer lists at most the names in the request.
                context.reserve_answer(body.bytes.len()).await?;
                access.check_current().await?;
                let mut line = AuditLine::begin("undelete", access);
                line.scope_hash = Some(node.seed().hash_bytes(prefix.as_bytes()));
                let page = node.streams(context.requester()).undelete(deletions).await?;
                line.status = Some(StatusCode::OK);
                respond_with(&page, context)
            }
        }
    }
}

fn parse_deletions(body: &[u8], prefix: &str) -> Result<Vec<Deletion>, ApiError> {
    let is_valid =
        |it: &Deletion| it.name.as_str().starts_with(prefix) && StreamId::parse(&it.id).is_some();
    parse_page(body).filter(|all| all.iter().all(is_valid)).ok_or_else(|| {
        ApiError::bad_request(format_args!(
            "send an array of at most {MAX_LIMIT} streams under the prefix, each with its name, id and deleted_ms"
        ))
    })
}
