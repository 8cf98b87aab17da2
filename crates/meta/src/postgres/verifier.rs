//! Which certificates of a server are accepted.
//!
//! rustls goes by the rules of the web. libpq also accepts three kinds that PostgreSQL's own manual tells
//! operators to make: one that is its own root, one of X.509 version 1, and one with only a common name.

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, ServerName, SignatureVerificationAlgorithm, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use webpki::RawPublicKeyEntity;
use x509_cert::der::oid::db::rfc4519::COMMON_NAME;
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::{BasicConstraints, NameConstraints, SubjectAltName};
use x509_cert::{Certificate, Version};

#[derive(Debug)]
pub struct DatabaseVerifier {
    /// `None` accepts any certificate whose key the server holds.
    pub roots: Option<Vec<CertificateDer<'static>>>,
    pub checks_name: bool,
    pub algorithms: WebPkiSupportedAlgorithms,
}

impl DatabaseVerifier {
    fn verify_chain(
        &self,
        der: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        roots: &[CertificateDer<'static>],
        now: UnixTime,
    ) -> Result<(), Error> {
        let certificate = parse(der)?;
        let is_signed_by = |root| self.has_signed_version_1(root, &certificate).unwrap_or(false);
        if !roots.contains(der) && !roots.iter().any(is_signed_by) {
            let mut store = RootCertStore::empty();
            store.add_parsable_certificates(roots.iter().cloned());
            let (parsed, all) = (ParsedCertificate::try_from(der)?, self.algorithms.all);
            return verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &store,
                intermediates,
                now,
                all,
            );
        }
        let validity = certificate.tbs_certificate.validity;
        if now.as_secs() < validity.not_before.to_unix_duration().as_secs() {
            Err(CertificateError::NotValidYet.into())
        } else if now.as_secs() > validity.not_after.to_unix_duration().as_secs() {
            Err(CertificateError::Expired.into())
        } else {
            Ok(())
        }
    }

    /// Whether `certificate` is of version 1, and is signed by `root`, an authority for any name.
    fn has_signed_version_1(
        &self,
        root: &CertificateDer<'_>,
        certificate: &Certificate,
    ) -> Result<bool, Error> {
        let signed = &certificate.tbs_certificate;
        if signed.version != Version::V1 {
            return Ok(false);
        }
        let issuer = parse(root)?.tbs_certificate;
        let constraints = issuer.get::<BasicConstraints>().map_err(bad_encoding)?;
        let is_limited = issuer.get::<NameConstraints>().map_err(bad_encoding)?.is_some();
        let (message, signature) = (signed.to_der().map_err(bad_encoding)?, &certificate.signature);
        Ok(signed.issuer == issuer.subject
            && constraints.is_none_or(|(_, constraints)| constraints.ca)
            && !is_limited
            && verify_signature(root, self.algorithms.all, &message, signature.raw_bytes()).is_ok())
    }
}

impl ServerCertVerifier for DatabaseVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if let Some(roots) = &self.roots {
            self.verify_chain(certificate, intermediates, roots, now)?;
        }
        if self.checks_name {
            verify_name(certificate, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let of_scheme = self.algorithms.mapping.iter().find(|(scheme, _)| *scheme == signed.scheme);
        let algorithms = of_scheme.map_or(&[][..], |(_, algorithms)| algorithms);
        verify_signature(certificate, algorithms, message, signed.signature())?;
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature_with_raw_key(
            message,
            &key_of(certificate)?,
            signed,
            &self.algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

/// The common name counts only in a certificate that has no alternative names.
fn verify_name(der: &CertificateDer<'_>, name: &ServerName<'_>) -> Result<(), Error> {
    let certificate = parse(der)?.tbs_certificate;
    if certificate.get::<SubjectAltName>().map_err(bad_encoding)?.is_some() {
        return verify_server_name(&ParsedCertificate::try_from(der)?, name);
    }
    let mut attributes = certificate.subject.0.iter().flat_map(|part| part.0.iter());
    let common_name = attributes.find(|it| it.oid == COMMON_NAME).map(|it| it.value.value());
    let is = |name: &str| common_name.is_some_and(|it| it.eq_ignore_ascii_case(name.as_bytes()));
    let name = name.to_str();
    let matches =
        is(&name) || name.split_once('.').is_some_and(|(_, rest)| is(&format!("*.{rest}")));
    matches.then_some(()).ok_or(CertificateError::NotValidForName.into())
}

/// Succeeds if the key of `signer` has made `signature`, by any of the `algorithms`.
fn verify_signature(
    signer: &CertificateDer<'_>,
    algorithms: &[&dyn SignatureVerificationAlgorithm],
    message: &[u8],
    signature: &[u8],
) -> Result<(), Error> {
    let key = key_of(signer)?;
    let key = RawPublicKeyEntity::try_from(&key).map_err(bad_encoding)?;
    let is_valid =
        algorithms.iter().any(|&it| key.verify_signature(it, message, signature).is_ok());
    is_valid.then_some(()).ok_or(CertificateError::BadSignature.into())
}

fn key_of(certificate: &CertificateDer<'_>) -> Result<SubjectPublicKeyInfoDer<'static>, Error> {
    let key = parse(certificate)?.tbs_certificate.subject_public_key_info;
    Ok(key.to_der().map_err(bad_encoding)?.into())
}

fn parse(certificate: &CertificateDer<'_>) -> Result<Certificate, Error> {
    Certificate::from_der(certificate).map_err(bad_encoding)
}

fn bad_encoding(_: impl std::fmt::Debug) -> Error {
    CertificateError::BadEncoding.into()
}
