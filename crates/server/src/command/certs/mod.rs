//! `leasehold certs`.
//!
//! Invariant: a certificate names exactly one role, and no file that exists is ever replaced but the authority's
//! records and the lists of revoked certificates, which only grow.

mod register;
mod scopes;

use anyhow::{Context, Result, bail, ensure};
use leasehold_flags::{self as flags, List, spelling};
use leasehold_net::rustls::pki_types::CertificateDer;
use leasehold_net::{Access, CertificateName, Credential, Role, Tls, pem};
use leasehold_proto::{Key, Permissions};
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::PublicKeyData;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose, SanType};
use register::Register;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

const AUTHORITY: &str = "authority";
const AUTHORITY_DAYS: u32 = 30 * 365;
/// So that a certificate fits the handshake of any TLS library.
const MAX_PREFIXES: usize = 64;
const MAX_PREFIX_BYTES: usize = 4096;
const LOOPBACK: [&str; 2] = ["localhost", "127.0.0.1"];
const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Holder {
    /// Stores data and replicates it
    Node,
    /// Creates and changes the cluster, and runs transactions
    Operator,
    /// Runs transactions
    Client,
    /// A client that also accepts connections, under its --host names
    Gateway,
    /// Reads metrics and health, and no data
    Monitor,
}

impl Holder {
    fn role(self) -> Role {
        match self {
            Holder::Node => Role::Node,
            Holder::Operator => Role::Operator,
            Holder::Client | Holder::Gateway => Role::Client,
            Holder::Monitor => Role::Monitor,
        }
    }
}

/// Issue TLS certificates, creating the cluster's authority if the folder has none
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Folder for the authority, and for one folder per certificate
    #[arg(long)]
    pub dir: PathBuf,
    /// Issue one certificate with this role [default: one for each role]
    #[arg(long, group = "one")]
    pub role: Option<Holder>,
    /// The certificate's name, and its folder's [default: its role]
    #[arg(long, requires = "one")]
    pub name: Option<String>,
    /// Names or IP addresses under which a gateway, or a node's metrics, will be reached [default: localhost,127.0.0.1]
    #[arg(long = "host", value_parser = flags::list(clap::builder::StringValueParser::new()))]
    pub hosts: Vec<List<String>>,
    /// How long the certificates are valid
    #[arg(long, default_value_t = 730, value_parser = clap::value_parser!(u32).range(1..=i64::from(AUTHORITY_DAYS)))]
    pub days: u32,
    /// Let this client read, and neither write nor lock
    #[arg(long, requires = "one")]
    pub read_only: bool,
    /// Let this client use only keys that start with this. Repeat it for more prefixes
    #[arg(long = "prefix", requires = "one", value_name = "PREFIX", value_parser = spelling::parse)]
    pub prefixes: Vec<Key>,
    /// Take over the limits, hosts and named consumers of the certificate with this name, or at this path, which goes on working too
    #[arg(long, requires = "one", value_name = "NAME")]
    pub renews: Option<String>,
    /// Issue nothing, and add the certificate with this name, or at this path, to revoked.pem
    #[arg(long, value_name = "NAME", conflicts_with_all = ["role", "hosts", "days", "renews"])]
    pub revoke: Option<String>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let reserved = |host: &String| host.trim_end_matches('.').to_ascii_lowercase().ends_with(Role::DOMAIN);
    ensure!(!args.hosts.iter().flatten().any(reserved), "names under {} are reserved for roles", Role::DOMAIN);
    let plain = |name: &String| name.chars().all(|char| char.is_ascii_alphanumeric() || "-_".contains(char));
    ensure!(args.name.iter().all(|name| plain(name) && !name.is_empty()), "a name is letters, digits, - and _");
    let limited = args.read_only || !args.prefixes.is_empty();
    ensure!(!limited || args.role == Some(Holder::Client), "--read-only and --prefix are only for --role client");
    ensure!(!args.prefixes.iter().any(Key::is_empty), "an empty --prefix would allow every key");
    ensure!(
        args.prefixes.iter().map(Key::len).sum::<usize>() <= MAX_PREFIX_BYTES && args.prefixes.len() <= MAX_PREFIXES,
        "a certificate has at most {MAX_PREFIXES} prefixes, of {MAX_PREFIX_BYTES} bytes in all"
    );

    let home = args.dir.join(AUTHORITY);
    if !home.exists() && args.revoke.is_none() {
        let key = new_key()?;
        // A revocation list applies to every authority with its name.
        let name = format!("Leasehold authority {:016x}", rand::random::<u64>());
        let certificate = authority(&name).self_signed(&key)?.pem();
        write_folder(&home, &[(Tls::AUTHORITY_FILE, &certificate), (Tls::KEY_FILE, &key.serialize_pem())])?;
        println!("{}: the authority. Whoever has its key can issue certificates.", home.display());
    }
    let lock = File::open(&home).with_context(|| format!("there is no authority in {}", args.dir.display()))?;
    lock.lock()?;
    let unreadable = |file| format!("cannot read {file} in {}", home.display());
    let read = |file| fs::read_to_string(home.join(file)).with_context(|| unreadable(file));
    let (trusted, key) = (read(Tls::AUTHORITY_FILE)?, KeyPair::from_pem(&read(Tls::KEY_FILE)?)?);
    let authorities = pem::certificates(&home.join(Tls::AUTHORITY_FILE)).map_err(register::plain);
    let authorities = authorities.with_context(|| unreadable(Tls::AUTHORITY_FILE))?;
    let own = own(&authorities, &key).with_context(|| format!("cannot use the authority in {}", home.display()))?;
    let issuer = Issuer::new(authority(&CertificateName::read(&own).map_err(register::plain)?.name), key);
    let mut register = Register::open(&args.dir, own, &issuer)?;
    if let Some(which) = &args.revoke {
        return register.revoke(which).map(|()| ExitCode::SUCCESS);
    }

    let renewed = args.renews.as_deref().map(|which| register.renewed(which)).transpose()?;
    let (mut permissions, mut hosts) = (Permissions::new(args.read_only, args.prefixes.clone()), args.hosts.concat());
    if let Some((old, holder)) = renewed.as_ref().zip(args.role) {
        permissions = renewed_limits(old, holder, &permissions)?;
        hosts = if hosts.is_empty() { old.hosts.clone() } else { hosts };
    }
    let hosts = if hosts.is_empty() { LOOPBACK.map(String::from).into() } else { hosts };
    let owner = renewed.map(|it| it.access.owner);
    let revoked = register.lists_for_new_folder(&authorities)?;
    let permissions = scopes::assign(&args.dir, &home, permissions)?;
    let all = [Holder::Node, Holder::Operator, Holder::Client, Holder::Gateway, Holder::Monitor];
    for holder in all.into_iter().filter(|&holder| args.role.is_none_or(|role| role == holder)) {
        let role = format!("{holder:?}").to_lowercase();
        let name = args.name.as_ref().unwrap_or(&role);
        // Another program may have a certificate of this name, from this authority or from one that the nodes trust too.
        let apart = || format!("{name}-{:08x}", rand::random::<u32>()).into();
        let (owner, key) = (owner.clone().unwrap_or_else(apart), new_key()?);
        let certificate = leaf(holder, name, &owner, &permissions, &hosts, args.days)?.signed_by(&key, &issuer)?;
        let (folder, pem, key) = (args.dir.join(name), certificate.pem(), key.serialize_pem());
        // A folder that is cut short lacks its key, and not its list.
        let mut files = Vec::from_iter(revoked.as_deref().map(|lists| (Tls::REVOKED_FILE, lists)));
        files.extend([(Tls::AUTHORITY_FILE, &*trusted), (Tls::CERTIFICATE_FILE, &pem), (Tls::KEY_FILE, &key)]);
        write_folder(&folder, &files)?;
        register.add(certificate.into())?;
        println!("{}: {role}, valid for {} days. Pass this folder as --tls.", folder.display(), args.days);
    }
    Ok(ExitCode::SUCCESS)
}

/// A renewal keeps each limit that is not `given`, and allows no more than the old certificate.
fn renewed_limits(old: &Credential, holder: Holder, given: &Permissions) -> Result<Permissions> {
    let (had, refusal) = (&old.access.permissions, "a renewal may allow no more");
    ensure!(
        holder.role() <= old.access.role && (holder == Holder::Client || !had.is_limited()),
        "{:?} has a lesser role, and {refusal}: give its --role, or leave --renews out",
        old.name
    );
    ensure!(
        given.prefixes().iter().all(|prefix| had.read(prefix).is_ok()),
        "{:?} has narrower prefixes, and {refusal}: leave --prefix out, or --renews",
        old.name
    );
    let prefixes = if given.prefixes().is_empty() { had.prefixes() } else { given.prefixes() };
    let limits = Permissions::new(given.is_read_only() || had.is_read_only(), prefixes.into());
    Ok(limits.with_scope(had.scope()).filter(|it| it.prefixes() == had.prefixes()).unwrap_or(limits))
}

/// P-256 is as strong as the handshake's key exchange, and takes a fraction of the time of rcgen's default, P-384.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

/// While the authority changes, its own ca.pem may hold another's certificate too.
fn own(trusted: &[CertificateDer<'static>], key: &KeyPair) -> Result<CertificateDer<'static>> {
    for certificate in trusted {
        if *webpki::EndEntityCert::try_from(certificate)?.subject_public_key_info() == *key.subject_public_key_info() {
            return Ok(certificate.clone());
        }
    }
    bail!("{} has no certificate for {}", Tls::AUTHORITY_FILE, Tls::KEY_FILE)
}

fn authority(name: &str) -> CertificateParams {
    let mut params = named(CertificateParams::default(), name, AUTHORITY_DAYS);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

fn leaf(
    holder: Holder,
    name: &str,
    owner: &str,
    permissions: &Permissions,
    hosts: &[String],
    days: u32,
) -> Result<CertificateParams> {
    let (role, listens) = (holder.role(), matches!(holder, Holder::Node | Holder::Gateway));
    let mut names = vec![role.dns_name().to_owned()];
    names.extend(hosts.iter().filter(|_| listens).cloned());
    let mut params = named(CertificateParams::new(names)?, name, days);
    for uri in Access::limit_names(permissions).into_iter().chain([Access::owner_name(owner)]) {
        params.subject_alt_names.push(SanType::URI(uri.try_into()?));
    }
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = if listens { vec![ClientAuth, ServerAuth] } else { vec![ClientAuth] };
    params.use_authority_key_identifier_extension = true;
    Ok(params)
}

fn named(mut params: CertificateParams, name: &str, days: u32) -> CertificateParams {
    params.distinguished_name.push(DnType::CommonName, name);
    // Machines' clocks differ.
    params.not_before = (SystemTime::now() - DAY).into();
    params.not_after = (SystemTime::now() + DAY * days).into();
    params
}

fn write_folder(folder: &Path, files: &[(&str, &str)]) -> Result<()> {
    ensure!(
        !folder.exists(),
        "{} already exists; give --role and a new --name for another certificate",
        folder.display()
    );
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    for &(name, text) in files {
        let mode = if name == Tls::KEY_FILE { 0o600 } else { 0o644 };
        let mut file = File::options().write(true).create_new(true).mode(mode).open(folder.join(name))?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
    }
    Ok(())
}

/// A reader sees the old file or the new one, also after a crash.
fn replace(path: &Path, text: &str) -> Result<()> {
    let write = || {
        let draft = path.with_extension("new");
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o644).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(path.parent().expect("a file has a folder"))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// journal/bugs/consumer-owners.md. 0.4.1 put no owner into a certificate.
#[test]
#[should_panic(expected = "they share an owner")]
fn two_certificates_of_one_name_from_an_earlier_release_have_two_owners() {
    let owner = |name| {
        let params = CertificateParams::new([Role::Client.dns_name().to_owned()]).unwrap();
        let certificate = named(params, name, 1).self_signed(&new_key().unwrap()).unwrap();
        leasehold_net::Credential::read(certificate.der()).unwrap().access.owner
    };
    assert_ne!(owner("shop"), owner("outbox"));
    assert_ne!(owner("shop"), owner("shop"), "they share an owner");
}
