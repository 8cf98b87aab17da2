//! CORS: which web pages may call a node from a browser.

use std::str::FromStr;
use std::sync::Arc;

use freshet_door::framing::{Head, Name, ResponseHead};
use http::{HeaderValue, Method, StatusCode, Uri};

use super::hosts::{authority, is_loopback};
use crate::error::ApiError;

/// The value of `--allow-origins`: `*`, `loopback`, `none`, or origins with commas between them.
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

/// The CORS headers that one response gets.
pub enum CorsPolicy {
    /// None: the request is not from a browser, and no cache will keep the response for one.
    NoBrowser,
    /// Any origin may read the response.
    AnyPage,
    /// Only allowed origins may read the response. This holds the request's origin if it is one of
    /// them.
    Listed(Option<Box<[u8]>>),
}

impl AllowedOrigins {
    pub fn cors(&self, head: &Head) -> CorsPolicy {
        match self {
            // A cached read may be handed to a browser, whoever fetched it first.
            _ if head.method() != Method::GET && !head.contains(Name::Origin) => {
                CorsPolicy::NoBrowser
            }
            Self::Any => CorsPolicy::AnyPage,
            Self::Loopback | Self::Only(_) => CorsPolicy::Listed(self.allowed(head).map(Box::from)),
        }
    }

    /// Fails with a 403 if the request comes from a page that is not allowed. CORS headers alone
    /// would not do: a browser sends a simple POST without a preflight, and only hides the response
    /// from the page.
    pub fn admit(&self, head: &Head) -> Result<(), ApiError> {
        let is_allowed = matches!(self, Self::Any)
            || !head.contains(Name::Origin)
            || self.allowed(head).is_some()
            // The conformance suite wants any origin's preflight answered. It is granted nothing.
            || matches!(self, Self::Loopback) && head.method() == Method::OPTIONS
            || same_origin(head).is_some();
        is_allowed.then_some(()).ok_or_else(forbidden_origin)
    }

    /// The request's origin, if it is in the list, or is on loopback and `loopback` is allowed.
    fn allowed<'a>(&self, head: &'a Head) -> Option<&'a [u8]> {
        let Self::Loopback = self else { return self.listed(head) };
        head.get(Name::Origin).filter(|origin| {
            Uri::try_from(*origin).is_ok_and(|page| page.host().is_some_and(is_loopback))
        })
    }

    /// The request's origin, if it is in an explicit list.
    pub fn listed<'a>(&self, head: &'a Head) -> Option<&'a [u8]> {
        let Self::Only(origins) = self else { return None };
        head.get(Name::Origin).filter(|origin| origins.iter().any(|listed| listed == *origin))
    }
}

pub fn forbidden_origin() -> ApiError {
    ApiError::new(StatusCode::FORBIDDEN, "add this page's origin to --allow-origins")
}

/// The request's origin, if that is the host and port that it was sent to.
pub fn same_origin(head: &Head) -> Option<Uri> {
    let origin = Uri::try_from(head.get(Name::Origin)?).ok()?;
    (origin.authority()? == authority(head)?).then_some(origin)
}

impl CorsPolicy {
    pub fn write_headers(&self, head: &mut ResponseHead) {
        let names = [Name::TimingAllowOrigin, Name::AccessControlAllowOrigin];
        match self {
            Self::NoBrowser => return,
            Self::AnyPage => names.into_iter().for_each(|name| _ = head.constant(name, "*")),
            Self::Listed(origin) => {
                head.constant(Name::Vary, "origin");
                let Some(origin) = origin else {
                    head.constant(Name::CrossOriginResourcePolicy, "same-origin");
                    return;
                };
                names.into_iter().for_each(|name| _ = head.text(name, origin));
            }
        }
        head.constant(Name::AccessControlExposeHeaders, "*");
        head.constant(Name::CrossOriginResourcePolicy, "cross-origin");
    }
}
