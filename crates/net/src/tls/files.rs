//! Reads a folder's PEM files.
//!
//! Invariant: nothing in a file is passed over in silence.

use super::{Chain, Tls, TlsError, attempt};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::path::Path;
use x509_cert::Certificate;
use x509_cert::crl::CertificateList;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::BasicConstraints;

const BEGIN: &str = "-----BEGIN ";
const END: &str = "-----END ";

type Result<T, E = Box<dyn Error>> = std::result::Result<T, E>;

#[derive(PartialEq)]
pub struct Files {
    pub authorities: Chain,
    /// At most one for each authority.
    pub revoked: Vec<CertificateRevocationListDer<'static>>,
    pub chain: Chain,
    pub key: PrivateKeyDer<'static>,
}

impl Files {
    pub fn read(dir: &Path) -> Result<Files, TlsError> {
        let revoked = dir.join(Tls::REVOKED_FILE);
        let authorities = attempt(dir.join(Tls::AUTHORITY_FILE), |path| sections(&text(path)?))?;
        Ok(Files {
            chain: attempt(dir.join(Tls::CERTIFICATE_FILE), |path| chain(&text(path)?))?,
            key: attempt(dir.join(Tls::KEY_FILE), |path| key(&text(path)?))?,
            revoked: (attempt(revoked.clone(), Path::try_exists)?)
                .then(|| attempt(revoked, |path| lists(&text(path)?, &authorities)))
                .transpose()?
                .unwrap_or_default(),
            authorities,
        })
    }
}

fn text(path: &Path) -> Result<String> {
    // The parser skips a section that does not begin its line: after a byte order mark, or appended to an unended line.
    let text = String::from_utf8_lossy(&std::fs::read(path)?).replace(BEGIN, &format!("\n{BEGIN}"));
    if text.matches(BEGIN).count() != text.matches(END).count() {
        return Err("a part of it is cut short".into());
    }
    Ok(text)
}

/// At least one.
fn sections<T: PemObject>(text: &str) -> Result<Vec<T>> {
    let sections: Vec<T> = T::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    if sections.is_empty() { Err("it holds nothing of the kind, in PEM".into()) } else { Ok(sections) }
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

/// rustls consults only the first list of an authority. Each list that `leasehold certs` writes includes the one before.
fn lists(text: &str, authorities: &[CertificateDer]) -> Result<Vec<CertificateRevocationListDer<'static>>> {
    let lists: Vec<CertificateRevocationListDer> = sections(text)?;
    if lists.len() != text.matches(BEGIN).count() {
        return Err("it holds something other than revocation lists".into());
    }
    let authorities: Vec<Certificate> =
        authorities.iter().map(|it| Certificate::from_der(it)).collect::<Result<_, _>>()?;
    let mut by_authority = BTreeMap::<usize, Vec<_>>::new();
    for der in lists {
        let CertificateList { tbs_cert_list: list, .. }: CertificateList = CertificateList::from_der(&der)?;
        let authority = authorities.iter().position(|it| *it.tbs_certificate().subject() == list.issuer);
        let authority = authority.ok_or("a list in revoked.pem is not from an authority in ca.pem")?;
        let serials = list.revoked_certificates.iter().flatten().map(|it| it.serial_number.as_bytes().to_vec());
        by_authority.entry(authority).or_default().push((BTreeSet::from_iter(serials), der));
    }
    let fullest = |mut lists: Vec<(BTreeSet<_>, _)>| {
        let fullest = lists.iter().rposition(|(one, _)| lists.iter().all(|(other, _)| one.is_superset(other)));
        Ok(lists
            .swap_remove(fullest.ok_or("none of its lists includes all the others: keep only the authority's newest")?)
            .1)
    };
    by_authority.into_values().map(fullest).collect()
}
