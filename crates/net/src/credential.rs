//! What a certificate says about its holder.

use crate::{Access, Role};
use rustls::pki_types::CertificateDer;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::ext::pkix::{SubjectAltName, name::GeneralName};

const DAY: u64 = 24 * 3600;
/// How long before a certificate's end the warnings begin.
const NOTICE: Duration = Duration::from_secs(30 * DAY);

/// What tells a certificate from all others of its authority.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CertificateName {
    /// The common name.
    pub name: String,
    /// In hexadecimal, as `openssl x509 -serial` prints it.
    pub serial: String,
}

impl CertificateName {
    pub fn read(certificate: &CertificateDer) -> Result<CertificateName, Box<dyn std::error::Error>> {
        let certificate = Certificate::from_der(certificate)?;
        let certificate = certificate.tbs_certificate();
        let name = certificate.subject().common_name()?.map(|name| name.value().into_owned()).unwrap_or_default();
        let serial = certificate.serial_number().as_bytes().iter().skip_while(|&&byte| byte == 0);
        Ok(CertificateName { name, serial: serial.map(|byte| format!("{byte:02X}")).collect() })
    }
}

#[derive(Debug)]
pub struct Credential {
    pub name: String,
    pub serial: String,
    pub access: Access,
    pub expires: SystemTime,
    /// The first end among its intermediate authorities and, for a process's own certificate, its root. rustls ignores a
    /// root's end, but other TLS libraries do not.
    pub authority_expires: Option<SystemTime>,
    /// The names and addresses under which it may accept connections.
    pub hosts: Vec<String>,
    withdrawn: AtomicBool,
}

impl Credential {
    pub fn read(certificate: &CertificateDer) -> Result<Credential, Box<dyn std::error::Error>> {
        let CertificateName { name, serial } = CertificateName::read(certificate)?;
        let certificate = Certificate::from_der(certificate)?;
        let certificate = certificate.tbs_certificate();
        let names = certificate.get_extension::<SubjectAltName>()?.map_or_else(Vec::new, |(_, names)| names.0);
        let (mut dns_names, mut uris, mut hosts) = (Vec::new(), Vec::new(), Vec::new());
        for name in &names {
            match name {
                GeneralName::DnsName(name) => dns_names.push(name.as_str()),
                GeneralName::UniformResourceIdentifier(uri) => uris.push(uri.as_str()),
                GeneralName::IpAddress(address) => {
                    hosts.extend(ip_address(address.as_bytes()).map(|it| it.to_string()))
                }
                _ => {}
            }
        }
        hosts.extend(
            dns_names.iter().map(|name| name.to_ascii_lowercase()).filter(|name| !name.ends_with(Role::DOMAIN)),
        );
        Ok(Credential {
            access: Access::from_names(&name, &dns_names, &uris)?,
            name,
            serial,
            expires: certificate.validity().not_after.to_system_time(),
            authority_expires: None,
            hosts,
            withdrawn: AtomicBool::new(false),
        })
    }

    /// Of a certificate that is followed by those of its intermediate authorities.
    pub(crate) fn of_chain(chain: &[CertificateDer]) -> Result<Credential, Box<dyn std::error::Error>> {
        let (own, issuers) = chain.split_first().ok_or("there is no certificate")?;
        let ends = issuers.iter().filter_map(|it| Certificate::from_der(it).ok());
        let authority_expires = ends.map(|it| it.tbs_certificate().validity().not_after.to_system_time()).min();
        Ok(Credential { authority_expires, ..Credential::read(own)? })
    }

    /// When it or one of its authorities expires.
    pub fn ends(&self) -> SystemTime {
        self.authority_expires.map_or(self.expires, |authority| authority.min(self.expires))
    }

    /// Whether a running process can go on under it, and still be reached.
    pub(crate) fn check_replaces(&self, old: &Credential) -> Result<(), String> {
        if (self.access.role, &self.access.permissions) != (old.access.role, &old.access.permissions) {
            return Err("the new certificate has another role or other limits, which needs a restart".into());
        }
        // Nodes are dialled under their role's name, and loopback is only the default for a gateway's.
        let is_needed = |host: &&String| self.hosts.is_empty() || !["localhost", "127.0.0.1"].contains(&host.as_str());
        match old.hosts.iter().filter(is_needed).find(|host| !self.hosts.contains(host)) {
            Some(host) if self.access.role != Role::Node => {
                Err(format!("the new certificate lacks --host {host}, and dropping one needs a restart"))
            }
            _ => Ok(()),
        }
    }

    /// Whether it has been revoked, or its authority dropped, since it was verified. Its connections must then close.
    pub fn is_withdrawn(&self) -> bool {
        self.withdrawn.load(Relaxed)
    }

    pub(crate) fn set_withdrawn(&self, withdrawn: bool) {
        self.withdrawn.store(withdrawn, Relaxed);
    }

    /// Such as `certificate "checkout" expires in 3 days`, once it is time to renew it.
    pub fn expiry_warning(&self) -> Option<String> {
        expiry_warning(&self.name, self.expires)
    }

    /// The same for its authority.
    pub fn authority_warning(&self) -> Option<String> {
        Some(format!("certificate authority {}", notice(self.authority_expires?)?))
    }
}

/// As [`Credential::expiry_warning`].
pub fn expiry_warning(name: &str, expires: SystemTime) -> Option<String> {
    Some(format!("certificate {name:?} {}", notice(expires)?))
}

fn notice(expires: SystemTime) -> Option<String> {
    Some(match expires.duration_since(SystemTime::now()) {
        Ok(left) if left > NOTICE => return None,
        Ok(left) if left.as_secs() >= 2 * DAY => format!("expires in {} days", left.as_secs() / DAY),
        Ok(left) if left.as_secs() >= 2 * 3600 => format!("expires in {} hours", left.as_secs() / 3600),
        Ok(left) => format!("expires in {} minutes", left.as_secs() / 60),
        Err(_) => "has expired".to_owned(),
    })
}

fn ip_address(bytes: &[u8]) -> Option<IpAddr> {
    <[u8; 4]>::try_from(bytes).map(IpAddr::from).or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()
}
