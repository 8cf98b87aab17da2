//! `/v1/forks`, which shows a stream's source and forks, or links restored ones, and `/v1/erase`, which deletes streams
//! together with their forks, or shows which it would.

use freshet_admission::cost;
use freshet_core::batch::Bounded;
use freshet_core::erasure::{
    ErasedPage, ErasureRoot, ErasureScope, ForksPage, PlannedErasure, PrefixError, Relative,
    RestoredFork,
};
use freshet_core::listing::MAX_LIMIT;
use freshet_core::stream::fork::ForkRef;
use freshet_core::{StreamId, StreamName, stand_in};
use freshet_door::framing::{Head, Name};
use freshet_node::Node;
use http::{Method, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::audit::AuditLine;
use crate::auth::{Access, Right};
use crate::error::ApiError;
use crate::handler::{RequestContext, SMALL_BODY_BYTES, Upload};
use crate::notation;
use crate::response::ResponseBuilder;

/// The most JSON that the streams of one plan take, even if every character of their names is escaped.
pub(super) const MAX_ROOTS_BYTES: usize = MAX_LIMIT * (6 * StreamName::MAX_BYTES + 128);

pub enum ErasureRequest {
    ShowForks {
        name: StreamName,
        after: Option<StreamId>,
    },
    EraseStream(StreamName),
    ErasePrefix {
        prefix: String,
        after: Option<StreamName>,
    },
    PlanErasureOfName(StreamName),
    PlanErasure {
        prefix: String,
        after: Option<StreamName>,
    },
    /// The body lists the streams, each with its ID.
    EraseRoots {
        /// The name or the prefix in whose plan they were.
        planned: Option<PlannedErasure>,
    },
    /// The body lists restored forks.
    LinkForks,
}

impl ErasureRequest {
    pub fn parse_forks(head: &Head, access: &Access) -> Result<Self, ApiError> {
        if head.method() == Method::POST {
            access.may_administer()?;
            return parameters(head, []).map(|[]| Self::LinkForks);
        }
        let [stream, after] = parameters(head, ["stream", "after"])?;
        let name = name(&stream.ok_or_else(|| ApiError::bad_request("give a stream"))?)?;
        access.may(Right::Read, &name)?;
        let advice = || ApiError::bad_request("set after to the next_after of the page before");
        let after = after.map(|id| StreamId::parse(&id).ok_or_else(advice)).transpose()?;
        Ok(Self::ShowForks { name, after })
    }

    pub fn parse_plan(head: &Head, access: &Access) -> Result<Self, ApiError> {
        match Self::parse_erase(head, access)? {
            Self::ErasePrefix { prefix, after } => Ok(Self::PlanErasure { prefix, after }),
            Self::EraseStream(name) => Ok(Self::PlanErasureOfName(name)),
            _ => Err(ApiError::bad_request(
                "give a stream or a prefix that is not empty, or use POST",
            )),
        }
    }

    pub fn parse_erase(head: &Head, access: &Access) -> Result<Self, ApiError> {
        match parameters(head, ["stream", "prefix", "after", "planned"])? {
            [None, None, None, planned] => {
                let planned = planned.map(PlannedErasure::try_from).transpose();
                let planned = planned.map_err(ApiError::bad_request)?;
                match planned.as_ref().map(|it| &it.scope) {
                    Some(ErasureScope::Name(name)) => access.may(Right::Delete, name)?,
                    Some(ErasureScope::Prefix(prefix) | ErasureScope::Range { prefix, .. }) => {
                        access.may_erase(prefix)?
                    }
                    None => {}
                }
                Ok(Self::EraseRoots { planned })
            }
            [Some(stream), None, None, None] => {
                let name = name(&stream)?;
                access.may(Right::Delete, &name)?;
                Ok(Self::EraseStream(name))
            }
            [None, Some(prefix), after, None] if prefix.len() <= StreamName::MAX_BYTES => {
                access.may_erase(&prefix)?;
                Ok(Self::ErasePrefix { prefix, after: after.as_deref().map(name).transpose()? })
            }
            _ => Err(ApiError::bad_request(
                "give either a stream, or a prefix that is not empty and no longer than a name",
            )),
        }
    }

    pub async fn respond(
        self,
        upload: Upload,
        access: &Access,
        node: &Node,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        let mut roots = Vec::new();
        let mut forks = Vec::new();
        let mut _memory = None;
        if matches!(self, Self::EraseRoots { .. }) {
            let body = upload.receive(MAX_ROOTS_BYTES, context).await?;
            context.acquire_cpu(cost::LISTING).await;
            roots = parse_roots(&body.bytes, access)?;
            _memory = body.memory;
        } else if matches!(self, Self::LinkForks) {
            let body = upload.receive(2 * MAX_ROOTS_BYTES, context).await?;
            context.acquire_cpu(cost::LISTING).await;
            forks = parse_restored_forks(&body.bytes, access)?;
            _memory = body.memory;
        } else {
            upload.ignore(cost::LISTING, context).await;
        }
        if matches!(self, Self::EraseStream(_) | Self::ErasePrefix { .. } | Self::EraseRoots { .. })
        {
            context.reserve_answer(SMALL_BODY_BYTES).await?;
        }
        access.check_current().await?;
        let streams = node.streams(context.requester());
        let may_delete = |fork: &StreamName| access.may(Right::Delete, fork).is_ok();
        let audit = |scope: Option<&str>| {
            let mut line = AuditLine::begin("erase", access);
            line.scope_hash = scope.map(|scope| node.seed().hash_bytes(scope.as_bytes()));
            line
        };
        match self {
            Self::ShowForks { name, after } => {
                let relatives = streams.relatives(&name, after).await?;
                let relative = |name: &StreamName, fork_ref: &ForkRef| Relative {
                    name: access.may(Right::Read, name).is_ok().then(|| name.clone()),
                    before: fork_ref.records.end,
                };
                let last = relatives.fork_refs.last().filter(|_| relatives.has_more);
                let page = ForksPage {
                    deleted: relatives.is_soft_deleted,
                    source: relatives.lineage.map(|it| relative(&it.source, &it.fork_ref)),
                    forks: relatives
                        .fork_refs
                        .iter()
                        .map(|(_, it)| relative(&it.fork, it))
                        .collect(),
                    next_after: last.map(|(id, _)| id.to_string()),
                };
                respond_with(&page, context)
            }
            Self::EraseStream(name) => {
                let line = audit(Some(name.as_str()));
                respond_to_erasure(
                    streams.erase(name, &may_delete).await.map_err(Into::into),
                    line,
                    context,
                )
            }
            Self::ErasePrefix { prefix, after } => {
                let line = audit(Some(&prefix));
                let erased = streams.erase_prefix(&prefix, after, &may_delete).await;
                respond_to_erasure(erased.map_err(prefix_error), line, context)
            }
            Self::PlanErasureOfName(name) => {
                respond_with(&streams.plan_erasure_of_name(name).await?, context)
            }
            Self::PlanErasure { prefix, after } => {
                let plan = streams.plan_erasure_of_segments(&prefix, after).await;
                respond_with(&plan.map_err(prefix_error)?, context)
            }
            Self::EraseRoots { planned } => {
                // A later page has no plan, so its first stream stands for it.
                let line = audit(match planned.as_ref().map(|it| &it.scope) {
                    Some(ErasureScope::Name(name)) => Some(name.as_str()),
                    Some(ErasureScope::Prefix(prefix) | ErasureScope::Range { prefix, .. }) => {
                        Some(prefix)
                    }
                    None => roots.first().map(|root| root.name.as_str()),
                });
                let erased = streams.erase_roots(roots, planned.as_ref(), &may_delete).await;
                respond_to_erasure(erased.map_err(Into::into), line, context)
            }
            Self::LinkForks => {
                streams.link_restored_forks(forks).await?;
                respond_with(&serde_json::json!({}), context)
            }
        }
    }
}

/// An erasure that fails may have deleted some streams, so it has its line too, without a status.
fn respond_to_erasure(
    erased: Result<ErasedPage, ApiError>,
    mut line: AuditLine,
    context: &RequestContext,
) -> Result<ResponseBuilder, ApiError> {
    let erased = erased?;
    (line.deleted, line.status) = (Some(erased.deleted), Some(StatusCode::OK));
    respond_with(&erased, context)
}

fn prefix_error(error: PrefixError) -> ApiError {
    match error {
        PrefixError::InsideSegment { .. } => ApiError::new(StatusCode::CONFLICT, error),
        PrefixError::Refused(refusal) => refusal.into(),
    }
}

/// A JSON array of at most a page's length.
pub(super) fn parse_page<T: DeserializeOwned>(body: &[u8]) -> Option<Vec<T>> {
    let Bounded(items) = serde_json::from_slice(body).ok()?;
    (items.len() <= MAX_LIMIT).then_some(items)
}

fn parse_restored_forks(body: &[u8], access: &Access) -> Result<Vec<RestoredFork>, ApiError> {
    let Some(mut forks) = parse_page::<RestoredFork>(body) else {
        return Err(ApiError::bad_request(format_args!(
            "send an array of at most {MAX_LIMIT} streams, each with its name, id and ancestor"
        )));
    };
    forks.iter().try_for_each(|fork| access.may(Right::Append, &fork.name))?;
    // An untraced fork shows in every tenant's erasures, so no tenant may declare one.
    let unknown = stand_in::unknown_ancestor();
    forks.retain(|fork| fork.ancestor != unknown || access.may(Right::Append, &unknown).is_ok());
    Ok(forks)
}

fn parse_roots(body: &[u8], access: &Access) -> Result<Vec<ErasureRoot>, ApiError> {
    let Some(roots) = parse_page::<ErasureRoot>(body) else {
        return Err(ApiError::bad_request(format_args!(
            "give a stream, or a prefix that is not empty, or send an array of at most {MAX_LIMIT} \
             streams, each with its name and id"
        )));
    };
    roots.iter().try_for_each(|root| access.may(Right::Delete, &root.name))?;
    Ok(roots)
}

/// The values of these query parameters, unless they are empty. Any other parameter is an error, so
/// that a misspelt one cannot widen an erasure.
pub(super) fn parameters<const N: usize>(
    head: &Head,
    keys: [&str; N],
) -> Result<[Option<String>; N], ApiError> {
    let mut values = [const { None }; N];
    for pair in head.query().unwrap_or_default().split('&').filter(|pair| !pair.is_empty()) {
        let (key, value) = pair.split_once('=').unwrap_or((pair, ""));
        match keys.iter().position(|own| *own == key) {
            Some(_) if value.is_empty() => {}
            Some(index) if values[index].is_none() => {
                values[index] = Some(notation::unescape(&value.replace('+', " "))?.into_owned());
            }
            None if key == "access_token" => {}
            _ => {
                let advice = format!("give no parameter but {}, and none twice", keys.join(", "));
                return Err(ApiError::bad_request(advice));
            }
        }
    }
    Ok(values)
}

pub(super) fn name(text: &str) -> Result<StreamName, ApiError> {
    StreamName::new(text).map_err(ApiError::bad_request)
}

pub(super) fn respond_with(
    page: &impl Serialize,
    context: &RequestContext,
) -> Result<ResponseBuilder, ApiError> {
    let body = serde_json::to_vec(page).expect("a page is plain data");
    context.room_for(body.len())?;
    let response =
        ResponseBuilder::new(StatusCode::OK).static_header(Name::CacheControl, "no-store");
    Ok(response.static_header(Name::ContentType, "application/json").body(body))
}
