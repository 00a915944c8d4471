//! Certificates and revocation lists in PEM files, for those who use them and for the authority.
//!
//! Invariant: nothing in a file is passed over in silence.

use crate::Credential;
use crate::provider::provider;
use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use rustls::server::WebPkiClientVerifier;
use std::collections::BTreeSet;
use std::path::Path;
use x509_cert::crl::TbsCertList;
use x509_cert::der::asn1::{Any, BitString};
use x509_cert::der::oid::AssociatedOid;
use x509_cert::der::pem::{LineEnding, encode_string};
use x509_cert::der::{Decode, Encode, Tag};
use x509_cert::ext::pkix::{AuthorityKeyIdentifier, SubjectKeyIdentifier};
use x509_cert::name::Name;

const BEGIN: &str = "-----BEGIN ";
const END: &str = "-----END ";
/// In DER.
const VERSION_2: [u8; 3] = [2, 1, 1];

pub type Result<T, E = Box<dyn std::error::Error>> = std::result::Result<T, E>;

#[derive(Clone, PartialEq)]
pub struct RevocationList {
    pub serials: BTreeSet<Vec<u8>>,
    der: CertificateRevocationListDer<'static>,
    pub(super) issuer: Name,
    key_id: Option<SubjectKeyIdentifier>,
    pub(super) signed: Vec<u8>,
    pub(super) signature: Vec<u8>,
}

impl RevocationList {
    pub fn parse(der: CertificateRevocationListDer<'static>) -> Result<RevocationList> {
        let [body, _algorithm, signature] =
            <[_; 3]>::try_from(Vec::<Any>::from_der(&der)?).map_err(|_| "it holds a damaged list")?;
        // A list of version 1 leaves its version out, and the parser needs one.
        let version = if body.value().first() == Some(&VERSION_2[0]) { &[][..] } else { &VERSION_2 };
        let list: TbsCertList = Any::new(Tag::Sequence, [version, body.value()].concat())?.decode_as()?;
        let (signed, signature) = (body.to_der()?, signature.decode_as::<BitString>()?.raw_bytes().to_vec());
        let signer = list.crl_extensions.iter().flatten().find(|it| it.extn_id == AuthorityKeyIdentifier::OID);
        let signer = signer.map(|it| AuthorityKeyIdentifier::from_der(it.extn_value.as_bytes())).transpose()?;
        let key_id = signer.and_then(|it| it.key_identifier).map(SubjectKeyIdentifier);
        let serials = list.revoked_certificates.iter().flatten().map(|it| it.serial_number.as_bytes().to_vec());
        Ok(RevocationList { serials: serials.collect(), der, issuer: list.issuer, key_id, signed, signature })
    }

    /// None if there is no such file. A link to nowhere is an error.
    pub fn read_all(path: &Path) -> Result<Vec<RevocationList>> {
        if path.symlink_metadata().is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound) {
            return Ok(Vec::new());
        }
        let text = text(path)?;
        let lists: Vec<CertificateRevocationListDer> = sections(&text)?;
        if lists.len() != text.matches(BEGIN).count() {
            return Err("it holds something other than revocation lists".into());
        }
        lists.into_iter().map(RevocationList::parse).collect()
    }

    pub fn has_authority_of(&self, other: &RevocationList) -> bool {
        (&self.issuer, &self.key_id) == (&other.issuer, &other.key_id)
    }

    /// Whether a folder that trusts these authorities can use these lists.
    pub fn check_fit(lists: &[RevocationList], authorities: &[CertificateDer<'static>]) -> Result<()> {
        super::files::check_none_missing(&super::revoked::Revoked::by(lists, authorities)?, authorities)
    }

    pub fn to_pem(&self) -> String {
        encode("X509 CRL", &self.der)
    }
}

/// At least one.
pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    sections(&text(path)?)
}

pub fn of_certificate(certificate: &CertificateDer) -> String {
    encode("CERTIFICATE", certificate)
}

/// Whether or not it has expired since.
pub fn is_issued_by(certificate: &CertificateDer, authority: &CertificateDer) -> Result<bool> {
    let mut roots = RootCertStore::empty();
    roots.add(authority.clone())?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider()?).build()?;
    Ok(super::verify(&*verifier, std::slice::from_ref(certificate), &Credential::read(certificate)?).is_ok())
}

fn encode(label: &str, der: &[u8]) -> String {
    encode_string(label, LineEnding::LF, der).expect("the label is valid")
}

pub(super) fn text(path: &Path) -> Result<String> {
    // The parser skips a section that does not begin its line: after a byte order mark, or appended to an unended line.
    let text = String::from_utf8_lossy(&std::fs::read(path)?).replace(BEGIN, &format!("\n{BEGIN}"));
    if text.matches(BEGIN).count() != text.matches(END).count() {
        return Err("a part of it is cut short".into());
    }
    Ok(text)
}

/// At least one.
pub(super) fn sections<T: PemObject>(text: &str) -> Result<Vec<T>> {
    let sections: Vec<T> = T::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    if sections.is_empty() { Err("it holds nothing of the kind, in PEM".into()) } else { Ok(sections) }
}
