//! What `status` says of certificates that end soon.

use super::health::{Node, Problem};
use super::survey::Survey;
use leasehold_net::expiry_warning;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

pub fn problems(survey: &Survey, nodes: &[Node]) -> Vec<Problem> {
    let mut holders: BTreeMap<String, Vec<&str>> = BTreeMap::new();
    let shown = nodes.iter().map(|node| (survey.credential_of(node.id), node.address.as_str()));
    let shown = Vec::from_iter(shown.chain([(survey.credential.as_deref(), "this command")]));
    for (credential, holder) in &shown {
        if let Some(warning) = credential.and_then(|credential| credential.expiry_warning()) {
            holders.entry(warning).or_default().push(holder);
        }
    }
    let callers = BTreeSet::from_iter(survey.nodes.values().flatten().flat_map(|status| &status.expiring.0));
    let callers = callers.into_iter().filter_map(|(name, ends)| {
        let warning = expiry_warning(name, UNIX_EPOCH.checked_add(Duration::from_secs(*ends))?)?;
        (!holders.contains_key(&warning)).then(|| Problem {
            what: format!("The {warning}. An application or a gateway uses it."),
            advice: "Renew it as docs/tls.md says, and then revoke the old one, which ends this warning.".into(),
        })
    });
    let certificates = holders.iter().map(|(warning, holders)| Problem {
        what: format!("The {warning}. It is used by {}.", holders.join(", ")),
        advice: "Issue another with `leasehold certs`, and copy it over the old one. No restart is needed.".into(),
    });
    let authorities = BTreeSet::from_iter(shown.iter().filter_map(|(it, _)| it.as_ref()?.authority_warning()));
    let authorities = authorities.into_iter().map(|warning| Problem {
        what: format!("The {warning}. Past its end, clients may be unable to connect."),
        advice: "Follow \"Changing the authority\" in docs/tls.md. For an intermediate one, renew each cert.pem that has it."
            .into(),
    });
    certificates.chain(callers).chain(authorities).collect()
}
