//! Why a TLS handshake failed, in an operator's words.

use std::error::Error;
use std::io;
use std::iter::successors;

use rustls::CertificateError::{self, *};
use rustls::InvalidMessage::InvalidContentType;

const NO_TLS: &str = "it does not speak TLS";

/// Whether an error's text tells of a bad certificate or a port without TLS, in these words or in rustls's.
pub fn is_explained_in(text: &str) -> bool {
    text.contains(" certificate") || text.ends_with(NO_TLS)
}

/// Explains a TLS error in plain words. Returns `None` for other errors, and where rustls is as
/// clear.
pub fn explain_tls(error: &(dyn Error + 'static)) -> Option<&'static str> {
    // `io::Error::source` skips the error that it wraps, so that one is fetched with `get_ref`.
    let mut causes = successors(Some(error), |&error| match error.downcast_ref::<io::Error>() {
        Some(wrapper) => Some(wrapper.get_ref()?),
        None => error.source(),
    });
    match causes.find_map(<dyn Error>::downcast_ref)? {
        rustls::Error::InvalidCertificate(fault) => explain(fault),
        rustls::Error::InvalidMessage(InvalidContentType) => Some(NO_TLS),
        _ => None,
    }
}

fn explain(fault: &CertificateError) -> Option<&'static str> {
    Some(match fault {
        UnknownIssuer | BadSignature => "its certificate is not from a trusted authority",
        NotValidForName | NotValidForNameContext { .. } => "its certificate is for another name",
        Expired | ExpiredContext { .. } => "its certificate has expired",
        NotValidYet | NotValidYetContext { .. } => "its certificate is not valid yet",
        // rustls has no variant for what `openssl req -x509` makes by default.
        Other(other) if other.to_string().contains("CaUsedAsEndEntity") => {
            "its certificate is an authority's, and must be made with basicConstraints=CA:FALSE"
        }
        _ => return None,
    })
}
