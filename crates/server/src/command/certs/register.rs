//! What the authority has issued, and what it has revoked.
//!
//! Invariant: its list only grows, and every folder beside it that can use the list has it.
//!
//! A renewal overwrites a folder's certificate, so a name is looked up in the authority's own copies. A list has all that
//! any earlier list in these folders had, so an authority that was restored from a backup forgets nothing.

use super::{AUTHORITY, AUTHORITY_DAYS, DAY, replace};
use anyhow::{Context, Result, anyhow, bail, ensure};
use leasehold_net::pem::{self, RevocationList};
use leasehold_net::rustls::pki_types::CertificateDer;
use leasehold_net::{CertificateName, Credential, Tls};
use rcgen::{CertificateRevocationListParams, Issuer, KeyIdMethod, KeyPair, RevokedCertParams};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

/// In the authority's folder: a file for each certificate that it has issued.
const ISSUED: &str = "issued";
/// In the authority's folder: every certificate that it has revoked.
const REVOKED: &str = "revoked-certificates.pem";

type Serial = Vec<u8>;

struct Certificate {
    name: String,
    serial: Serial,
    der: CertificateDer<'static>,
}

/// The caller holds the lock on the authority's folder.
pub struct Register<'a> {
    dir: &'a Path,
    authority: CertificateDer<'static>,
    issuer: &'a Issuer<'a, KeyPair>,
    /// By the path of the authority's copy.
    issued: BTreeMap<PathBuf, Certificate>,
    /// The contents of [`REVOKED`].
    record: Vec<CertificateDer<'static>>,
    revoked: BTreeSet<Serial>,
}

impl Certificate {
    fn goes_by(&self, name: &str) -> bool {
        self.name == name || Credential::read(&self.der).is_ok_and(|it| *it.access.owner == *name)
    }

    fn new(der: CertificateDer<'static>) -> Result<Certificate> {
        let serial = webpki::EndEntityCert::try_from(&der)?.serial().to_vec();
        Ok(Certificate { name: CertificateName::read(&der).map_err(plain)?.name, serial, der })
    }

    /// `None` if that is a name, and not the path of a certificate or of its folder.
    fn at_path(which: &str) -> Result<Option<Certificate>> {
        let path = Path::new(which);
        let file = if path.is_dir() { path.join(Tls::CERTIFICATE_FILE) } else { path.into() };
        which.contains(['/', '.']).then(|| Certificate::read(&file)).transpose()
    }

    fn read(path: &Path) -> Result<Certificate> {
        let first = pem::certificates(path).map_err(plain).and_then(|mut all| Certificate::new(all.swap_remove(0)));
        first.with_context(|| format!("cannot read {}", path.display()))
    }
}

impl<'a> Register<'a> {
    pub fn open(dir: &'a Path, authority: CertificateDer<'static>, issuer: &'a Issuer<KeyPair>) -> Result<Self> {
        let (issued, record, revoked) = Default::default();
        let mut register = Register { dir, authority, issuer, issued, record, revoked };
        let (copies, record) = (dir.join(AUTHORITY).join(ISSUED), dir.join(AUTHORITY).join(REVOKED));
        fs::create_dir_all(&copies).with_context(|| format!("cannot create {}", copies.display()))?;
        for path in entries(&copies)?.into_iter().filter(|path| path.extension().is_some_and(|it| it == "pem")) {
            register.issued.insert(path.clone(), Certificate::read(&path)?);
        }
        if record.try_exists()? {
            register.record = pem::certificates(&record)
                .map_err(plain)
                .with_context(|| format!("cannot read {}", record.display()))?;
        }
        for der in &register.record {
            register.revoked.insert(Certificate::new(der.clone())?.serial);
        }
        let (own, folders) = (register.list()?, register.folders()?);
        for folder in folders.iter().map(PathBuf::as_path).chain([dir]) {
            let lists = RevocationList::read_all(&folder.join(Tls::REVOKED_FILE)).unwrap_or_default();
            register.revoked.extend(lists.into_iter().filter(|it| it.has_authority_of(&own)).flat_map(|it| it.serials));
        }
        // Releases before 0.4.0 kept no copies.
        for found in folders.iter().flat_map(|folder| Certificate::read(&folder.join(Tls::CERTIFICATE_FILE))) {
            if !register.issued.contains_key(&register.copy_of(&found)) && register.is_own(&found) {
                register.add(found.der)?;
            }
        }
        Ok(register)
    }

    /// Keeps a copy of a certificate that the authority has issued.
    pub fn add(&mut self, der: CertificateDer<'static>) -> Result<()> {
        let certificate = Certificate::new(der)?;
        let path = self.copy_of(&certificate);
        replace(&path, &pem::of_certificate(&certificate.der))?;
        self.issued.insert(path, certificate);
        Ok(())
    }

    /// What a new folder that trusts these authorities needs as its `revoked.pem`, if anything.
    pub fn lists_for_new_folder(&self, trusted: &[CertificateDer<'static>]) -> Result<Option<String>> {
        let mut lists = self.with_own_list(self.shared_lists())?;
        let is_trusted = |list: &RevocationList, authority| {
            RevocationList::check_fit(std::slice::from_ref(list), std::slice::from_ref(authority)).is_ok()
        };
        lists.retain(|list| !list.serials.is_empty() && trusted.iter().any(|it| is_trusted(list, it)));
        Ok((!lists.is_empty()).then(|| text(&lists)))
    }

    /// `which` is a certificate's name, or the path of a certificate or of its folder.
    pub fn revoke(mut self, which: &str) -> Result<()> {
        let Certificate { name, serial, der } = self.find(which)?;
        if !self.record.contains(&der) {
            self.record.push(der);
        }
        self.revoked.insert(serial);
        let record = String::from_iter(self.record.iter().map(pem::of_certificate));
        replace(&self.dir.join(AUTHORITY).join(REVOKED), &record)?;
        let path = self.dir.join(Tls::REVOKED_FILE);
        replace(&path, &text(&self.with_own_list(self.shared_lists())?))?;
        for folder in self.folders()? {
            if let Err(error) = self.update(&folder) {
                eprintln!("{} did not get the new list: {error:#}", folder.display());
            }
        }
        println!("{}: revokes {name:?}. Copy it into each --tls folder that is in use.", path.display());
        Ok(())
    }

    /// `which` is as for [`Register::revoke`], or is the owner itself, as a refused watch names it.
    /// The certificate may be revoked, and at a path it may be another authority's.
    pub fn renewed(&self, which: &str) -> Result<Credential> {
        let read = |it: &Certificate| Credential::read(&it.der).map_err(plain);
        if let Some(found) = Certificate::at_path(which)? {
            return read(&found);
        }
        let has_name = self.issued.values().any(|it| it.name == which);
        let named = self.issued.values().filter(|it| if has_name { it.name == which } else { it.goes_by(which) });
        let mut all = named.map(read).collect::<Result<Vec<_>>>()?;
        let one = all.pop().with_context(|| {
            format!("no certificate is known as {which:?}: give --renews its --name, or the path of its cert.pem")
        })?;
        ensure!(
            all.iter().all(|it| it.access == one.access && it.hosts == one.hosts),
            "several certificates are named {which:?}: give --renews the path of its cert.pem"
        );
        Ok(one)
    }

    fn find(&self, which: &str) -> Result<Certificate> {
        if let Some(found) = Certificate::at_path(which)? {
            ensure!(self.is_own(&found), "{which} is not from the authority in {}", self.dir.display());
            return Ok(found);
        }
        let named = Vec::from_iter(self.issued.iter().filter(|(_, it)| it.name == which));
        let valid = Vec::from_iter(named.iter().filter(|(_, it)| !self.revoked.contains(&it.serial)));
        let in_folder = Certificate::read(&self.dir.join(which).join(Tls::CERTIFICATE_FILE));
        match (&valid[..], in_folder, named.first()) {
            ([(_, one)], ..) => Certificate::new(one.der.clone()),
            ([_, _, ..], ..) => {
                let paths = Vec::from_iter(valid.iter().map(|(path, _)| path.display().to_string())).join(", ");
                bail!("several certificates are named {which:?}. Give --revoke the path of each that you mean: {paths}")
            }
            ([], Ok(other), _) if !self.is_own(&other) => {
                bail!("the folder {which} holds a certificate of another authority: revoke it with that one's --dir")
            }
            ([], Ok(Certificate { name, serial, .. }), _) if !self.revoked.contains(&serial) => bail!(
                "no valid certificate is known as {which:?}, and that folder now holds {name:?}. \
                Give --revoke that name, or the path of the cert.pem that you mean"
            ),
            ([], _, Some((_, again))) => Certificate::new(again.der.clone()),
            ([], in_folder, None) => in_folder.with_context(|| format!("no certificate is known as {which:?}")),
        }
    }

    /// A revoked certificate's folder is left alone, since a process refuses a list that revokes itself.
    fn update(&self, folder: &Path) -> Result<()> {
        if self.revoked.contains(&Certificate::read(&folder.join(Tls::CERTIFICATE_FILE))?.serial) {
            return Ok(());
        }
        let path = folder.join(Tls::REVOKED_FILE);
        let lists = self.with_own_list(RevocationList::read_all(&path).map_err(plain).context(Tls::REVOKED_FILE)?)?;
        let trusted =
            pem::certificates(&folder.join(Tls::AUTHORITY_FILE)).map_err(plain).context(Tls::AUTHORITY_FILE)?;
        RevocationList::check_fit(&lists, &trusted).map_err(plain)?;
        replace(&path, &text(&lists))
    }

    /// Those in the folder's own `revoked.pem`, which is made anew if it is damaged.
    fn shared_lists(&self) -> Vec<RevocationList> {
        RevocationList::read_all(&self.dir.join(Tls::REVOKED_FILE)).unwrap_or_default()
    }

    /// Other authorities' lists stay.
    fn with_own_list(&self, mut lists: Vec<RevocationList>) -> Result<Vec<RevocationList>> {
        let own = self.list()?;
        lists.retain(|list| !list.has_authority_of(&own));
        lists.push(own);
        Ok(lists)
    }

    fn list(&self) -> Result<RevocationList> {
        let now = SystemTime::now();
        let entry = |serial: &Serial| RevokedCertParams {
            serial_number: serial.clone().into(),
            revocation_time: now.into(),
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: now.into(),
            next_update: (now + DAY * AUTHORITY_DAYS).into(),
            crl_number: (self.revoked.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: self.revoked.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        RevocationList::parse(list.signed_by(self.issuer)?.into()).map_err(plain)
    }

    fn folders(&self) -> Result<Vec<PathBuf>> {
        let mut folders = entries(self.dir)?;
        folders.retain(|folder| folder.join(Tls::CERTIFICATE_FILE).exists());
        Ok(folders)
    }

    fn is_own(&self, certificate: &Certificate) -> bool {
        pem::is_issued_by(&certificate.der, &self.authority).unwrap_or(false)
    }

    fn copy_of(&self, Certificate { name, serial, .. }: &Certificate) -> PathBuf {
        let digits = String::from_iter(serial.iter().rev().take(8).rev().map(|byte| format!("{byte:02x}")));
        self.dir.join(AUTHORITY).join(ISSUED).join(format!("{}-{digits}.pem", name.replace('/', "_")))
    }
}

fn entries(dir: &Path) -> Result<Vec<PathBuf>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
}

fn text(lists: &[RevocationList]) -> String {
    lists.iter().map(RevocationList::to_pem).collect()
}

pub fn plain(error: Box<dyn std::error::Error>) -> anyhow::Error {
    anyhow!("{error}")
}
