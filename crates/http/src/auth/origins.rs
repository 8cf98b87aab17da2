//! Which web pages a browser may let call a node.

use std::str::FromStr;
use std::sync::Arc;

use http::header::{ACCESS_CONTROL_ALLOW_ORIGIN, ACCESS_CONTROL_EXPOSE_HEADERS, ORIGIN, VARY};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};

use super::hosts::{authority, is_loopback};
use crate::error::ApiError;
use crate::header::CROSS_ORIGIN_RESOURCE_POLICY;

/// Written as `*`, as `loopback`, as `none`, or as origins with commas between them.
#[derive(Clone, Debug)]
pub enum AllowedOrigins {
    Any,
    /// Pages that are served from the browser's own machine, on any port.
    Loopback,
    Only(Arc<[HeaderValue]>),
}

#[derive(Debug, thiserror::Error)]
#[error("give `*`, `loopback`, `none`, or origins with no path, such as https://app.example.com")]
pub struct BadOrigin;

impl FromStr for AllowedOrigins {
    type Err = BadOrigin;

    fn from_str(text: &str) -> Result<Self, BadOrigin> {
        let origin = |text: &str| {
            let uri = text.parse::<Uri>().ok()?;
            let bare = format!("{}://{}", uri.scheme()?, uri.authority()?).to_ascii_lowercase();
            HeaderValue::try_from(bare).ok().filter(|bare| bare == text && !text.contains('*'))
        };
        match text {
            "*" => Ok(Self::Any),
            "loopback" => Ok(Self::Loopback),
            "none" => Ok(Self::Only([].into())),
            _ => Option::from_iter(text.split(',').map(origin)).map(Self::Only).ok_or(BadOrigin),
        }
    }
}

/// What a response tells a browser about who may see it.
pub(crate) enum CorsPolicy {
    /// No browser asked, and no cache will keep the answer for one.
    NoBrowser,
    AnyPage,
    /// The page that asked, if it is listed.
    Listed(Option<Box<HeaderValue>>),
}

impl AllowedOrigins {
    pub(crate) fn cors(&self, head: &Parts) -> CorsPolicy {
        match self {
            // A cached read may be handed to a browser, whoever fetched it first.
            _ if head.method != Method::GET && !head.headers.contains_key(ORIGIN) => {
                CorsPolicy::NoBrowser
            }
            Self::Any => CorsPolicy::AnyPage,
            Self::Loopback | Self::Only(_) => {
                CorsPolicy::Listed(self.allowed(head).cloned().map(Box::new))
            }
        }
    }

    /// A browser sends a plain POST without asking first, and only hides the answer from the page.
    pub(crate) fn admit(&self, head: &Parts) -> Result<(), ApiError> {
        let is_allowed = matches!(self, Self::Any)
            || !head.headers.contains_key(ORIGIN)
            || self.allowed(head).is_some()
            // The conformance suite wants any origin's preflight answered. It is granted nothing.
            || matches!(self, Self::Loopback) && head.method == Method::OPTIONS
            || same_origin(head).is_some();
        is_allowed.then_some(()).ok_or_else(forbidden_origin)
    }

    /// The request's origin, if it is listed or is on loopback when that is enough.
    fn allowed<'a>(&self, head: &'a Parts) -> Option<&'a HeaderValue> {
        let Self::Loopback = self else { return self.listed(head) };
        head.headers.get(ORIGIN).filter(|origin| {
            Uri::try_from(origin.as_bytes()).is_ok_and(|page| page.host().is_some_and(is_loopback))
        })
    }

    /// The request's origin, if it was named outright.
    pub(crate) fn listed<'a>(&self, head: &'a Parts) -> Option<&'a HeaderValue> {
        let Self::Only(origins) = self else { return None };
        head.headers.get(ORIGIN).filter(|origin| origins.contains(origin))
    }
}

pub(crate) fn forbidden_origin() -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, "add this page's origin to --allow-origins")
}

/// The request's origin, if that is the host and port that it was sent to.
pub(crate) fn same_origin(head: &Parts) -> Option<Uri> {
    let origin = Uri::try_from(head.headers.get(ORIGIN)?.as_bytes()).ok()?;
    (origin.authority()? == authority(head)?).then_some(origin)
}

impl CorsPolicy {
    pub fn write_headers(self, headers: &mut HeaderMap) {
        let value = HeaderValue::from_static;
        let origin = match self {
            Self::NoBrowser => return,
            Self::AnyPage => value("*"),
            Self::Listed(origin) => {
                headers.append(VARY, value("origin"));
                let Some(origin) = origin else {
                    headers.insert(CROSS_ORIGIN_RESOURCE_POLICY, value("same-origin"));
                    return;
                };
                *origin
            }
        };
        headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, origin);
        headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, value("*"));
        headers.insert(CROSS_ORIGIN_RESOURCE_POLICY, value("cross-origin"));
    }
}
