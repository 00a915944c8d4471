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
use x509_cert::der::oid::AssociatedOid;
use x509_cert::ext::pkix::{AuthorityKeyIdentifier, BasicConstraints, SubjectKeyIdentifier};
use x509_cert::name::Name;
use x509_cert::spki::SubjectPublicKeyInfoOwned;

const BEGIN: &str = "-----BEGIN ";
const END: &str = "-----END ";

type Result<T, E = Box<dyn Error>> = std::result::Result<T, E>;

#[derive(PartialEq)]
pub struct Files {
    pub authorities: Chain,
    /// At most one for each authority.
    pub revoked: Vec<Revoked>,
    pub chain: Chain,
    pub key: PrivateKeyDer<'static>,
}

/// One authority's revocation list.
#[derive(PartialEq)]
pub struct Revoked {
    pub list: CertificateRevocationListDer<'static>,
    authority: CertificateDer<'static>,
    serials: BTreeSet<Vec<u8>>,
}

impl Revoked {
    fn includes(&self, other: &Revoked) -> bool {
        self.authority == other.authority && self.serials.is_superset(&other.serials)
    }
}

/// Two may have the same name, and one may be in `ca.pem` twice.
struct Authority {
    name: Name,
    key: SubjectPublicKeyInfoOwned,
    key_id: Option<SubjectKeyIdentifier>,
}

impl Authority {
    fn read(certificate: &CertificateDer) -> Result<Authority> {
        let certificate = Certificate::from_der(certificate)?;
        let it = certificate.tbs_certificate();
        let key_id = it.get_extension()?.map(|(_, id)| id);
        Ok(Authority { name: it.subject().clone(), key: it.subject_public_key_info().clone(), key_id })
    }

    fn is(&self, other: &Authority) -> bool {
        self.name == other.name && self.key == other.key
    }
}

impl Files {
    /// All but those of other authorities with the same name.
    pub fn lists_for(&self, authority: &CertificateDer) -> Result<Vec<CertificateRevocationListDer<'static>>> {
        let mut lists = Vec::new();
        for revoked in &self.revoked {
            let (own, signer) = (Authority::read(authority)?, Authority::read(&revoked.authority)?);
            lists.extend((signer.is(&own) || signer.name != own.name).then(|| revoked.list.clone()));
        }
        Ok(lists)
    }

    /// A certificate stays revoked for as long as its authority is trusted.
    pub fn check_keeps_revoked(&self, old: &Files) -> Result<(), &'static str> {
        let mut needed =
            old.revoked.iter().filter(|it| self.authorities.contains(&it.authority) && !it.serials.is_empty());
        let are_kept = needed.all(|old| self.revoked.iter().any(|new| new.includes(old)));
        are_kept
            .then_some(())
            .ok_or("it would let revoked certificates in again: put back the list that it had, or a newer one")
    }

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
fn lists(text: &str, authorities: &Chain) -> Result<Vec<Revoked>> {
    let lists: Vec<CertificateRevocationListDer> = sections(text)?;
    if lists.len() != text.matches(BEGIN).count() {
        return Err("it holds something other than revocation lists".into());
    }
    let known: Vec<_> = authorities.iter().map(Authority::read).collect::<Result<_>>()?;
    let mut by_authority = BTreeMap::<usize, Vec<_>>::new();
    for list in lists {
        let CertificateList { tbs_cert_list: parsed, .. }: CertificateList = CertificateList::from_der(&list)?;
        let signer = parsed.crl_extensions.iter().flatten().find(|it| it.extn_id == AuthorityKeyIdentifier::OID);
        let signer = signer.map(|it| AuthorityKeyIdentifier::from_der(it.extn_value.as_bytes())).transpose()?;
        let key_id = signer.and_then(|it| it.key_identifier).map(SubjectKeyIdentifier);
        let named = (0..known.len()).filter(|&place| known[place].name == parsed.issuer);
        let place = named.min_by_key(|&place| known[place].key_id != key_id);
        let place = place.ok_or("a list in revoked.pem is not from an authority in ca.pem")?;
        let serials = parsed.revoked_certificates.iter().flatten().map(|it| it.serial_number.as_bytes().to_vec());
        let revoked = Revoked { list, authority: authorities[place].clone(), serials: serials.collect() };
        by_authority.entry(place).or_default().push(revoked);
    }
    // A process that starts has no earlier files to compare with. But a new authority is appended to the old, so this is
    // how a folder looks when its list has been copied over the old one's.
    let has_list = |authority: &Authority| by_authority.keys().any(|&place| known[place].is(authority));
    if !known.iter().take(by_authority.keys().last().copied().unwrap_or(0)).all(has_list) {
        return Err("it has no list from an earlier authority in ca.pem, whose revoked certificates would be let in: append to \
            that one's list. If it has revoked nothing, put it last in ca.pem"
            .into());
    }
    let fullest = |mut lists: Vec<Revoked>| {
        let fullest = lists.iter().rposition(|one| lists.iter().all(|other| one.includes(other)));
        Ok(lists
            .swap_remove(fullest.ok_or("none of its lists includes all the others: keep only the authority's newest")?))
    };
    by_authority.into_values().map(fullest).collect()
}
