//! Checks a certificate against each authority in turn.
//!
//! Invariant: a certificate is accepted only by an authority that has not revoked it.
//!
//! A certificate only names its authority, and those that 0.1.0 and 0.2.0 made all have the same name.

use super::Shown;
use super::revoked::Revoked;
use rustls::CertificateError::{BadSignature, UnknownIssuer};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use std::sync::Arc;

#[derive(Debug)]
pub struct InTurn<V: ?Sized> {
    /// Has all the authorities. It does all but judge certificates.
    pub all: Arc<V>,
    pub each: Vec<(Arc<V>, Arc<Revoked>)>,
}

impl<V: ?Sized> InTurn<V> {
    /// A refusal is that of the certificate's own authority, if that is among them.
    fn verify<T>(
        &self,
        own: &CertificateDer,
        issuers: &[CertificateDer],
        check: impl Fn(&V) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut refusal = Error::InvalidCertificate(UnknownIssuer);
        for (one, revoked) in &self.each {
            match check(one) {
                Ok(verified) => return Ok(revoked.check([own].into_iter().chain(issuers)).map(|()| verified)?),
                Err(error) if matches!(refusal, Error::InvalidCertificate(UnknownIssuer | BadSignature)) => {
                    refusal = error
                }
                Err(_) => {}
            }
        }
        Err(refusal)
    }
}

/// The methods that both traits have.
macro_rules! signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.all.verify_tls12_signature(message, certificate, signed)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.all.verify_tls13_signature(message, certificate, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.all.supported_verify_schemes()
        }
    };
}

impl ServerCertVerifier for InTurn<dyn ServerCertVerifier> {
    signatures!();

    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        issuers: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify(own, issuers, |one| one.verify_server_cert(own, issuers, name, ocsp, now))
    }
}

impl ClientCertVerifier for InTurn<dyn ClientCertVerifier> {
    signatures!();

    fn client_auth_mandatory(&self) -> bool {
        self.all.client_auth_mandatory()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.all.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        issuers: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify(own, issuers, |one| one.verify_client_cert(own, issuers, now))
    }
}

/// Keeps the caller's certificate, whatever `all` makes of it.
#[derive(Debug)]
pub struct Noting {
    pub all: Arc<dyn ClientCertVerifier>,
    pub shown: Shown,
}

impl ClientCertVerifier for Noting {
    signatures!();

    fn client_auth_mandatory(&self) -> bool {
        self.all.client_auth_mandatory()
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.all.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        issuers: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.shown.0.get_or_init(|| own.clone().into_owned());
        self.all.verify_client_cert(own, issuers, now)
    }
}
