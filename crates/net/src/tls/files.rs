//! Reads a folder's files.

use super::pem::{self, Result, RevocationList, sections, text};
use super::revoked::{Issuer, Revoked};
use super::{Chain, Tls, TlsError, attempt};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::path::Path;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::BasicConstraints;

#[derive(PartialEq)]
pub struct Files {
    pub authorities: Chain,
    pub revoked: Revoked,
    pub chain: Chain,
    pub key: PrivateKeyDer<'static>,
}

impl Files {
    pub fn read(dir: &Path) -> Result<Files, TlsError> {
        let authorities = attempt(dir.join(Tls::AUTHORITY_FILE), pem::certificates)?;
        let chain = attempt(dir.join(Tls::CERTIFICATE_FILE), |path| chain(&text(path)?))?;
        let key = attempt(dir.join(Tls::KEY_FILE), |path| key(&text(path)?))?;
        let revoked = lists(dir, &authorities, &chain)?;
        attempt(dir.join(Tls::REVOKED_FILE), |_| check_none_missing(&revoked, &authorities))?;
        Ok(Files { authorities, revoked, chain, key })
    }

    /// These files, with the folder's revocation lists in place of their own.
    pub fn with_lists_of(&self, dir: &Path) -> Result<Files, TlsError> {
        let (authorities, chain, key) = (self.authorities.clone(), self.chain.clone(), self.key.clone_key());
        Ok(Files { revoked: lists(dir, &authorities, &chain)?, authorities, chain, key })
    }
}

fn lists(dir: &Path, authorities: &Chain, chain: &Chain) -> Result<Revoked, TlsError> {
    let issuers = [authorities, &chain[1..]].concat();
    attempt(dir.join(Tls::REVOKED_FILE), |path| Revoked::by(&RevocationList::read_all(path)?, &issuers))
}

fn chain(text: &str) -> Result<Chain> {
    let chain: Vec<CertificateDer> = sections(text)?;
    for issuer in &chain[1..] {
        let constraints = Certificate::from_der(issuer)?.tbs_certificate().get_extension::<BasicConstraints>()?;
        if !constraints.is_some_and(|(_, constraints)| constraints.ca) {
            return Err("it holds a second certificate: replace the old one, and do not append to it".into());
        }
    }
    Ok(chain)
}

fn key(text: &str) -> Result<PrivateKeyDer<'static>> {
    let [key] = sections(text)?.try_into().map_err(|_| "it holds more than one key")?;
    Ok(key)
}

/// A process that starts has no earlier files to compare with. But a new authority is appended to the old, so an earlier
/// one without a list is how a folder looks when the new list has been copied over the old.
pub fn check_none_missing(revoked: &Revoked, authorities: &[CertificateDer]) -> Result<()> {
    let authorities = authorities.iter().map(Issuer::read).collect::<Result<Vec<_>>>()?;
    let firsts = authorities.iter().enumerate().filter(|&(at, it)| !authorities[..at].contains(it));
    if firsts.map(|(_, it)| revoked.has_list_of(it)).is_sorted_by(|earlier, later| earlier >= later) {
        return Ok(());
    }
    Err("it has no list from an earlier authority in ca.pem, whose revoked certificates would be let in: append to that one's \
         list. If it has revoked nothing, put it last in ca.pem"
        .into())
}
