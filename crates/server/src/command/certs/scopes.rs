//! The authority's record of which prefixes have which [scope](Permissions).
//!
//! Invariant: certificates have the same scope exactly if they have the same prefixes.

use anyhow::{Context, Result};
use leasehold_net::rustls::pki_types::{CertificateDer, pem::PemObject};
use leasehold_net::{Access, Credential, Tls};
use leasehold_proto::Permissions;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// In the authority's folder.
const FILE: &str = "scopes.json";

/// Each with its prefixes.
type Scopes = BTreeMap<u64, Vec<String>>;

/// Gives `wanted` the scope that its prefixes have had, or else a free one. `dir` has the certificates, and `home` the authority,
/// whose lock the caller holds.
pub fn assign(dir: &Path, home: &Path, wanted: Permissions) -> Result<Permissions> {
    if wanted.prefixes().is_empty() {
        return Ok(wanted);
    }
    let path = home.join(FILE);
    let mut scopes = if path.try_exists()? {
        serde_json::from_slice(&fs::read(&path)?).with_context(|| format!("{} is damaged", path.display()))?
    } else {
        issued_before_the_record(dir)?
    };
    let prefixes = prefixes(&wanted);
    let known = scopes.iter().find(|(_, theirs)| **theirs == prefixes).map(|(&scope, _)| scope);
    let free = || [wanted.scope()].into_iter().chain(Permissions::SCOPES).find(|scope| !scopes.contains_key(scope));
    let assigned = known.or_else(free).and_then(|scope| wanted.with_scope(scope));
    let assigned = assigned.with_context(|| format!("{} has no scope for these prefixes", path.display()))?;
    scopes.insert(assigned.scope(), prefixes);
    super::replace(&path, &serde_json::to_string_pretty(&scopes)?)?;
    Ok(assigned)
}

fn prefixes(permissions: &Permissions) -> Vec<String> {
    Access::limit_names(&Permissions::new(false, permissions.prefixes().to_vec()))
}

/// If two of them share a scope, the one whose folder comes later gets another when it is renewed.
fn issued_before_the_record(dir: &Path) -> Result<Scopes> {
    let paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path().join(Tls::CERTIFICATE_FILE)));
    let (mut paths, mut scopes) = (paths.collect::<Result<Vec<_>>>()?, Scopes::new());
    paths.sort();
    for path in paths.iter().filter(|path| path.is_file()) {
        let read = CertificateDer::from_pem_file(path).map_err(Into::into).and_then(|it| Credential::read(&it));
        let credential = read.map_err(|error| anyhow::anyhow!("cannot read {}: {error}", path.display()))?;
        let permissions = &credential.access.permissions;
        if !permissions.prefixes().is_empty() {
            scopes.entry(permissions.scope()).or_insert_with(|| prefixes(permissions));
        }
    }
    Ok(scopes)
}
