//! Which certificates the revocation lists shut out.
//!
//! Invariant: a certificate that a list has named stays refused, whatever else that list says and whatever becomes of the file.
//!
//! rustls passes over a list whose scope it cannot match to a certificate, and over all but an authority's first. So it is given
//! none, and a certificate that it has verified is looked up here.

use super::pem::{Result, RevocationList};
use crate::provider::provider;
use rustls::CertificateError;
use rustls::pki_types::CertificateDer;
use std::collections::BTreeSet;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::name::Name;
use x509_cert::spki::SubjectPublicKeyInfoOwned;

/// A serial number of so many bytes was drawn at random, so no other issuer has used it. Shorter ones are counted.
const RANDOM_SERIAL_BYTES: usize = 8;

/// Two may have the same name, and one may be in `ca.pem` twice.
#[derive(Clone, Debug, PartialEq)]
pub struct Issuer {
    name: Name,
    key: SubjectPublicKeyInfoOwned,
}

impl Issuer {
    pub fn read(certificate: &CertificateDer) -> Result<Issuer> {
        let certificate = Certificate::from_der(certificate)?;
        let it = certificate.tbs_certificate();
        Ok(Issuer { name: it.subject().clone(), key: it.subject_public_key_info().clone() })
    }

    fn has_signed(&self, list: &RevocationList) -> bool {
        let key = self.key.subject_public_key.raw_bytes();
        let algorithms = provider().map_or(&[][..], |it| it.signature_verification_algorithms.all);
        self.name == list.issuer
            && algorithms.iter().any(|it| it.verify_signature(key, &list.signed, &list.signature).is_ok())
    }
}

/// What one issuer has revoked.
#[derive(Clone, Debug, PartialEq)]
struct Entries {
    issuer: Name,
    /// `None` for an intermediate authority that only other processes have.
    signer: Option<Issuer>,
    serials: BTreeSet<Vec<u8>>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Revoked(Vec<Entries>);

impl Revoked {
    /// One of the lists must be from one of these `issuers`. Otherwise the file is another cluster's.
    pub fn by(lists: &[RevocationList], issuers: &[CertificateDer]) -> Result<Revoked> {
        let (issuers, mut revoked) =
            (issuers.iter().map(Issuer::read).collect::<Result<Vec<_>>>()?, Revoked::default());
        for list in lists {
            let signer = issuers.iter().find(|it| it.has_signed(list)).cloned();
            if signer.is_none() && issuers.iter().any(|it| it.name == list.issuer) {
                return Err(
                    "a list in revoked.pem is not from an authority in ca.pem, but from another of its name".into()
                );
            }
            revoked.add(Entries { issuer: list.issuer.clone(), signer, serials: list.serials.clone() });
        }
        if !lists.is_empty() && revoked.0.iter().all(|it| it.signer.is_none()) {
            return Err(
                "revoked.pem is not from an authority in ca.pem: append an intermediate one's list to its authority's"
                    .into(),
            );
        }
        Ok(revoked)
    }

    fn add(&mut self, new: Entries) {
        match self.0.iter_mut().find(|it| (&it.issuer, &it.signer) == (&new.issuer, &new.signer)) {
            Some(known) => known.serials.extend(new.serials),
            None => self.0.push(new),
        }
    }

    pub fn and(&self, other: &Revoked) -> Revoked {
        let mut both = self.clone();
        other.0.iter().cloned().for_each(|it| both.add(it));
        both
    }

    /// Whether these lists lack something that `other` has from one of these authorities.
    pub fn lacks(&self, other: &Revoked, authorities: &[CertificateDer]) -> bool {
        let trusted = Vec::from_iter(authorities.iter().flat_map(Issuer::read));
        let is_kept =
            |old: &Entries| self.0.iter().any(|new| new.signer == old.signer && new.serials.is_superset(&old.serials));
        let mut needed = other.0.iter().filter(|it| it.signer.as_ref().is_some_and(|it| trusted.contains(it)));
        needed.any(|it| !it.serials.is_empty() && !is_kept(it))
    }

    pub fn has_list_of(&self, issuer: &Issuer) -> bool {
        self.0.iter().any(|it| it.signer.as_ref() == Some(issuer))
    }

    /// All but the lists of other authorities with the same name.
    pub fn under(&self, authority: &Issuer) -> Revoked {
        let applies = |it: &&Entries| it.issuer != authority.name || it.signer.as_ref() == Some(authority);
        Revoked(self.0.iter().filter(applies).cloned().collect())
    }

    /// `chain` is a certificate and its intermediate ones.
    pub fn check<'a>(&self, chain: impl Iterator<Item = &'a CertificateDer<'a>>) -> Result<(), CertificateError> {
        for certificate in chain.filter(|_| !self.0.is_empty()) {
            let certificate = Certificate::from_der(certificate).map_err(|_| CertificateError::BadEncoding)?;
            let (issuer, serial) =
                (certificate.tbs_certificate().issuer(), certificate.tbs_certificate().serial_number());
            let is_meant = |it: &Entries| it.issuer == *issuer || serial.as_bytes().len() >= RANDOM_SERIAL_BYTES;
            if self.0.iter().any(|it| it.serials.contains(serial.as_bytes()) && is_meant(it)) {
                return Err(CertificateError::Revoked);
            }
        }
        Ok(())
    }
}
