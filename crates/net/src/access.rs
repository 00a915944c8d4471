//! What the holder of a certificate may do, and how the certificate says so.
//!
//! Invariant: a process has only the role and permissions that the cluster's authority wrote into its certificate.
//!
//! A role is a reserved DNS name in the certificate. Whoever dials a node demands the node's name, so a client's
//! certificate cannot answer as one. Limits are URIs beside it: `leasehold:read-only` and `leasehold:prefix:seat/`.
//! `leasehold:scope:7` replaces a [scope](Permissions) that other prefixes have already.
//!
//! A certificate's *owner* is the program that it stands for, through its renewals: its `leasehold-owner:` URI, or else its name.
//! That URI has a scheme of its own, since builds that do not know it would refuse an unknown limit.

use leasehold_proto::{Key, Permissions, Request, Response};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use std::sync::{Arc, LazyLock};

const SCHEME: &str = "leasehold:";
const OWNER: &str = "leasehold-owner:";
const READ_ONLY: &str = "read-only";
const PREFIX: &str = "prefix:";
const SCOPE: &str = "scope:";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// Each role may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Reads metrics and health over HTTP.
    Monitor,
    /// Runs transactions.
    Client,
    /// Creates and changes clusters.
    Operator,
    /// Takes part in replication.
    Node,
}

impl Role {
    /// Every role's name ends in this, and no real host's does.
    pub const DOMAIN: &str = "leasehold.invalid";

    pub fn name(self) -> &'static str {
        self.dns_name().split_once('.').expect("it ends in the domain").0
    }

    pub fn dns_name(self) -> &'static str {
        match self {
            Role::Monitor => "monitor.leasehold.invalid",
            Role::Client => "client.leasehold.invalid",
            Role::Operator => "operator.leasehold.invalid",
            Role::Node => "node.leasehold.invalid",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    pub role: Role,
    pub permissions: Arc<Permissions>,
    /// Named consumers belong to it. Empty without TLS.
    pub owner: Arc<str>,
}

impl Access {
    /// Without TLS nobody can be told apart, so everybody has this.
    pub fn all() -> &'static Access {
        static ALL: LazyLock<Access> =
            LazyLock::new(|| Access { role: Role::Node, permissions: Arc::default(), owner: Arc::default() });
        &ALL
    }

    /// The URIs that put these limits into a certificate.
    pub fn limit_names(permissions: &Permissions) -> Vec<String> {
        let (prefixes, scope) = (permissions.prefixes(), permissions.scope());
        let is_usual = scope == Permissions::new(false, prefixes.to_vec()).scope();
        let names = prefixes.iter().map(|prefix| format!("{SCHEME}{PREFIX}{}", percent_encode(prefix, ESCAPED)));
        let names = names.chain(permissions.is_read_only().then(|| format!("{SCHEME}{READ_ONLY}")));
        names.chain((!is_usual).then(|| format!("{SCHEME}{SCOPE}{scope}"))).collect()
    }

    /// The URI that gives a certificate this owner.
    pub fn owner_name(owner: &str) -> String {
        format!("{OWNER}{}", percent_encode(owner.as_bytes(), ESCAPED))
    }

    /// A limit that this build cannot enforce makes the certificate useless, and not unlimited.
    pub(crate) fn from_names(name: &str, dns_names: &[&str], uris: &[&str]) -> Result<Access, String> {
        let named = |role: &Role| dns_names.iter().any(|name| name.eq_ignore_ascii_case(role.dns_name()));
        let role = [Role::Node, Role::Operator, Role::Client, Role::Monitor].into_iter().find(named);
        let role = role.ok_or("the certificate names no Leasehold role")?;
        let (mut read_only, mut prefixes, mut scope) = (false, Vec::<Key>::new(), None);
        for limit in uris.iter().filter_map(|uri| uri.strip_prefix(SCHEME)) {
            match limit.strip_prefix(PREFIX) {
                _ if role != Role::Client => return Err("only a client's certificate can have limits".to_owned()),
                Some(prefix) => prefixes.push(percent_decode_str(prefix).collect()),
                None if limit == READ_ONLY => read_only = true,
                None if let Some(number) = limit.strip_prefix(SCOPE) => scope = Some(number),
                None => return Err(format!("the certificate has the unknown limit {limit:?}")),
            }
        }
        let mut permissions = Permissions::new(read_only, prefixes);
        if let Some(scope) = scope {
            let moved = scope.parse().ok().and_then(|scope| permissions.with_scope(scope));
            permissions = moved.ok_or_else(|| format!("the certificate cannot have the scope {scope:?}"))?;
        }
        let owner = uris.iter().find_map(|uri| uri.strip_prefix(OWNER));
        let owner = owner.map_or(name.into(), |owner| percent_decode_str(owner).decode_utf8_lossy().into());
        Ok(Access { role, permissions: Arc::new(permissions), owner })
    }

    /// Every call from a client passes here. Says why not, if it must not be made.
    pub fn admit(&self, request: &mut Request) -> Result<(), String> {
        if let Request::Refused(why) = request {
            return Err(std::mem::take(&mut why.0));
        }
        if request.needs_operator() && self.role < Role::Operator {
            return Err("this needs an operator's certificate".to_owned());
        }
        self.permissions.confine(request);
        // A claim to no owner gains nothing, and the cluster may be unable to record one yet.
        if let Request::Subscribe(who, _) = request
            && self.permissions.is_limited()
            && !who.program.0.is_empty()
        {
            who.program.0 = self.owner.to_string();
        }
        self.permissions.check(request).map_err(|forbidden| forbidden.to_string())
    }

    /// Every reply to a client passes here.
    pub fn redact(&self, response: &mut Response) {
        self.permissions.redact(response);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_come_back_from_their_names_and_an_unknown_one_is_refused() {
        let prefixes = vec![Key::from("seat/{a b}%20"), Key::from(&[0, 255][..])];
        let permissions = Permissions::new(true, prefixes).with_scope(7).unwrap();
        let names = Access::limit_names(&permissions);
        let uris: Vec<_> = names.iter().map(String::as_str).chain(["spiffe://shop/checkout"]).collect();
        let access = Access::from_names("shop", &[Role::Client.dns_name()], &uris).unwrap();
        assert_eq!(*access.permissions, permissions);
        assert!(Access::from_names("shop", &[Role::Client.dns_name()], &[uris[0], "leasehold:scope:0"]).is_err());
        assert!(Access::from_names("shop", &[Role::Client.dns_name()], &["leasehold:weekdays"]).is_err());
        assert!(Access::from_names("shop", &[Role::Node.dns_name()], &uris).is_err());
    }

    #[test]
    fn the_owner_is_the_certificates_name_unless_it_has_another() {
        let owner = |uris: &[&str]| Access::from_names("shop", &[Role::Operator.dns_name()], uris).unwrap().owner;
        assert_eq!(&*owner(&["spiffe://shop/checkout"]), "shop");
        assert_eq!(&*owner(&[&Access::owner_name("Büro 100%")]), "Büro 100%");
    }
}
