//! Reads a folder's files, and matches its revocation lists to its authorities.

use super::pem::{self, Result, RevocationList, sections, text};
use super::{Chain, Tls, TlsError, attempt};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use std::collections::BTreeMap;
use std::path::Path;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::{BasicConstraints, SubjectKeyIdentifier};
use x509_cert::name::Name;
use x509_cert::spki::SubjectPublicKeyInfoOwned;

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
    list: RevocationList,
    authority: CertificateDer<'static>,
}

impl Revoked {
    fn includes(&self, other: &Revoked) -> bool {
        self.authority == other.authority && self.list.serials.is_superset(&other.list.serials)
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
            lists.extend((signer.is(&own) || signer.name != own.name).then(|| revoked.list.der.clone()));
        }
        Ok(lists)
    }

    /// A certificate stays revoked for as long as its authority is trusted.
    pub fn check_keeps_revoked(&self, old: &Files) -> Result<(), &'static str> {
        let mut needed =
            old.revoked.iter().filter(|it| self.authorities.contains(&it.authority) && !it.list.serials.is_empty());
        let are_kept = needed.all(|old| self.revoked.iter().any(|new| new.includes(old)));
        are_kept
            .then_some(())
            .ok_or("it would let revoked certificates in again: put back the list that it had, or a newer one")
    }

    pub fn read(dir: &Path) -> Result<Files, TlsError> {
        let authorities = attempt(dir.join(Tls::AUTHORITY_FILE), pem::certificates)?;
        Ok(Files {
            chain: attempt(dir.join(Tls::CERTIFICATE_FILE), |path| chain(&text(path)?))?,
            key: attempt(dir.join(Tls::KEY_FILE), |path| key(&text(path)?))?,
            revoked: lists(dir, |lists| assign_with_none_missing(lists, &authorities))?,
            authorities,
        })
    }

    /// These files, with the folder's revocation lists in place of their own.
    pub fn with_lists_of(&self, dir: &Path) -> Result<Files, TlsError> {
        let (authorities, chain, key) = (self.authorities.clone(), self.chain.clone(), self.key.clone_key());
        Ok(Files { revoked: lists(dir, |lists| assign(lists, &authorities))?, authorities, chain, key })
    }
}

fn lists(dir: &Path, assign: impl Fn(Vec<RevocationList>) -> Result<Vec<Revoked>>) -> Result<Vec<Revoked>, TlsError> {
    attempt(dir.join(Tls::REVOKED_FILE), |path| assign(RevocationList::read_all(path)?))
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
pub fn assign_with_none_missing(
    lists: Vec<RevocationList>,
    authorities: &[CertificateDer<'static>],
) -> Result<Vec<Revoked>> {
    let revoked = assign(lists, authorities)?;
    let signers: Vec<_> = revoked.iter().map(|it| Authority::read(&it.authority)).collect::<Result<_>>()?;
    for earlier in authorities.iter().take_while(|&it| revoked.last().is_some_and(|last| last.authority != *it)) {
        let earlier = Authority::read(earlier)?;
        if !signers.iter().any(|signer| signer.is(&earlier)) {
            return Err("it has no list from an earlier authority in ca.pem, whose revoked certificates would be let in: append to \
                that one's list. If it has revoked nothing, put it last in ca.pem"
                .into());
        }
    }
    Ok(revoked)
}

/// rustls consults only the first list of an authority. Each list that `leasehold certs` writes includes the one before.
fn assign(lists: Vec<RevocationList>, authorities: &[CertificateDer<'static>]) -> Result<Vec<Revoked>> {
    let known: Vec<_> = authorities.iter().map(Authority::read).collect::<Result<_>>()?;
    let mut by_authority = BTreeMap::<usize, Vec<_>>::new();
    for list in lists {
        let named = (0..known.len()).filter(|&place| known[place].name == list.issuer);
        let place = named.min_by_key(|&place| known[place].key_id != list.key_id);
        let place = place.ok_or("a list in revoked.pem is not from an authority in ca.pem")?;
        by_authority.entry(place).or_default().push(Revoked { list, authority: authorities[place].clone() });
    }
    let fullest = |mut lists: Vec<Revoked>| {
        let fullest = lists.iter().rposition(|one| lists.iter().all(|other| one.includes(other)));
        Ok(lists
            .swap_remove(fullest.ok_or("none of its lists includes all the others: keep only the authority's newest")?))
    };
    by_authority.into_values().map(fullest).collect()
}
