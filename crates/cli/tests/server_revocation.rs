//! A revoked certificate stays out, however its list was written and whoever had a connection to its holder.

mod server_support;

use leasehold::{Client, Error};
use leasehold_local::{Cluster, Options};
use leasehold_net::{Session, Tls, pem};
use server_support::*;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;

/// An authority with the usual folders, and clients with these names.
fn authority(clients: &[&str]) -> (TempDir, PathBuf) {
    let dir = tempfile::tempdir().unwrap();
    let certs = dir.path().join("certs");
    issue(&certs, &[]);
    clients.iter().for_each(|name| issue(&certs, &["--role", "client", "--name", name]));
    (dir, certs)
}

fn copy(from: &Path, to: &Path, files: &[&str]) {
    fs::create_dir_all(to).unwrap();
    files.iter().for_each(|file| _ = fs::copy(from.join(file), to.join(file)).unwrap());
}

/// Whether a process that starts on the folder `door` lets in the certificate in `holder`.
fn admits(door: &Path, holder: &Path) -> bool {
    let certificate = &pem::certificates(&holder.join("cert.pem")).unwrap()[0];
    let lists = pem::RevocationList::read_all(&door.join("revoked.pem")).unwrap();
    Tls::load(door).unwrap();
    !lists.iter().flat_map(|list| &list.serials).any(|serial| certificate.windows(serial.len()).any(|it| it == serial))
}

fn refused_revocation(certs: &Path, which: &str) -> String {
    refusal(&["certs", "--dir", certs.to_str().unwrap(), "--revoke", which])
}

#[test]
fn no_revocation_is_dropped_by_how_a_file_ends_or_by_a_lost_record() {
    let names = ["a", "b", "c", "d", "e"];
    let (_dir, certs) = authority(&names);
    let read = |name: &str| fs::read_to_string(certs.join(name).join("cert.pem")).unwrap();
    let admitted = || names.map(|name| admits(&certs.join("node"), &certs.join(name)));
    let record = certs.join("authority/revoked-certificates.pem");
    // As 0.3.0 left it, which then listed neither.
    fs::write(&record, format!("{}{}", read("a").trim(), read("b"))).unwrap();
    fs::write(certs.join("c/cert.pem"), format!("\u{feff}{}", read("c").trim().replace('\n', "\r\n"))).unwrap();
    issue(&certs, &["--revoke", "c"]);
    assert_eq!(admitted(), [false, false, false, true, true]);
    fs::remove_file(record).unwrap();
    issue(&certs, &["--revoke", "d"]);
    assert_eq!(admitted(), [false, false, false, false, true]);
}

#[test]
fn revocations_at_the_same_time_all_count() {
    let names = ["a", "b", "c", "d", "e", "f"];
    let (_dir, certs) = authority(&names);
    std::thread::scope(|scope| _ = names.each_ref().map(|name| scope.spawn(|| issue(&certs, &["--revoke", name]))));
    assert!(!names.iter().any(|name| admits(&certs.join("node"), &certs.join(name))));
}

#[test]
fn old_and_new_folders_have_the_list_and_keep_another_authoritys() {
    let ((_dir, certs), (_other_dir, other)) = (authority(&["retired"]), authority(&["retired"]));
    issue(&other, &["--revoke", "retired"]);
    let both = [&other, &certs].map(|it| fs::read(it.join("authority/ca.pem")).unwrap()).concat();
    fs::write(certs.join("node/ca.pem"), both).unwrap();
    copy(&other, &certs.join("node"), &["revoked.pem"]);

    issue(&certs, &["--revoke", "retired"]);
    issue(&certs, &["--role", "gateway", "--name", "second"]);
    for door in ["node", "gateway", "operator", "second"].map(|name| certs.join(name)) {
        assert!(!admits(&door, &certs.join("retired")) && admits(&door, &certs.join("client")), "{door:?}");
    }
    assert!(!admits(&certs.join("node"), &other.join("retired")));
}

#[test]
fn a_name_means_the_certificate_and_not_its_folder() {
    let (dir, certs) = authority(&["shop"]);
    // As before the authority kept copies.
    fs::remove_dir_all(certs.join("authority/issued")).unwrap();
    let (old, in_use, node) = (dir.path().join("old"), certs.join("shop"), certs.join("node"));
    copy(&in_use, &old, &["cert.pem"]);
    issue(&certs, &["--role", "client", "--name", "shop-2"]);
    copy(&certs.join("shop-2"), &in_use, &["cert.pem", "key.pem"]);
    issue(&certs, &["--revoke", "shop"]);
    assert!(!admits(&node, &old) && admits(&node, &in_use));
    assert!(refused_revocation(&certs, "shop").contains(r#"now holds "shop-2""#));

    fs::rename(certs.join("client"), dir.path().join("first")).unwrap();
    issue(&certs, &["--role", "client"]);
    assert!(refused_revocation(&certs, "client").contains("several certificates"));
    issue(&certs, &["--revoke", dir.path().join("first").to_str().unwrap()]);
    assert!(!admits(&node, &dir.path().join("first")) && admits(&node, &certs.join("client")));

    let (_other_dir, other) = authority(&[]);
    assert!(refused_revocation(&certs, other.join("client/cert.pem").to_str().unwrap()).contains("not from the auth"));
}

/// An authority of the operator's own, with an intermediate one. Both count their serial numbers from 01.
struct OwnAuthority(TempDir);

impl OwnAuthority {
    const CONFIGURATION: &str = "[req]\ndistinguished_name=none\n[none]\n[part]\nCN=CRL1\n[point]\nfullname=dirName:part\n\
        [any]\ncommonName=supplied\n[plain]\nauthorityKeyIdentifier=keyid\n[scoped]\nissuingDistributionPoint=critical,@point\n\
        [ca]\ndefault_ca=own\n[own]\ndatabase=$ENV::BY/index.txt\nserial=$ENV::BY/serial\nnew_certs_dir=$ENV::BY\n\
        certificate=$ENV::BY/cert.pem\nprivate_key=$ENV::BY/key.pem\ndefault_md=sha256\ndefault_days=9\ndefault_crl_days=9\n\
        copy_extensions=copy\npolicy=any\n";
    const KEY: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
    const ISSUES: &str = "-addext basicConstraints=critical,CA:true -addext keyUsage=keyCertSign,cRLSign";

    fn new() -> OwnAuthority {
        let (own, key, issues) = (OwnAuthority(tempfile::tempdir().unwrap()), Self::KEY, Self::ISSUES);
        fs::write(own.0.path().join("ca.cnf"), Self::CONFIGURATION).unwrap();
        own.sh("root", "for it in root sub; do mkdir $it; touch $it/index.txt; echo 01 >$it/serial; done");
        own.sh(
            "root",
            &format!("openssl req -x509 {key} {issues} -subj /CN=root -keyout root/key.pem -out root/cert.pem"),
        );
        own.issue_with("root", "sub", issues, "");
        own.issue("root", "door", "");
        own
    }

    fn sh(&self, by: &str, line: &str) {
        let mut shell = std::process::Command::new("sh");
        shell.args(["-ec", line]).current_dir(self.0.path()).envs([("BY", by), ("OPENSSL_CONF", "ca.cnf")]);
        let ran = shell.output().unwrap();
        assert!(ran.status.success(), "{line}: {}", String::from_utf8_lossy(&ran.stderr));
    }

    fn issue_with(&self, by: &str, name: &str, extensions: &str, flags: &str) {
        let request = format!("openssl req -new {} {extensions} -subj /CN={name} -keyout {name}/key.pem", Self::KEY);
        self.sh(by, &format!("mkdir -p {name}; {request} -out asked; cp root/cert.pem {name}/ca.pem"));
        self.sh(by, &format!("openssl ca -batch -notext {flags} -in asked -out {name}/cert.pem"));
        self.sh(by, &format!("[ $BY = root ] || cat $BY/cert.pem >>{name}/cert.pem"));
    }

    fn issue(&self, by: &str, name: &str, flags: &str) {
        let extensions = "-addext subjectAltName=DNS:node.leasehold.invalid -addext crlDistributionPoints=point";
        self.issue_with(by, name, extensions, flags);
    }

    /// Appends the new list to the door's file.
    fn revoke(&self, by: &str, name: &str, flags: &str) {
        self.sh(by, &format!("openssl ca -revoke {name}/cert.pem; openssl ca -gencrl {flags} >>door/revoked.pem"));
    }

    fn door(&self) -> Tls {
        Tls::load(self.0.path().join("door")).unwrap()
    }

    fn passes(&self, door: &Tls, name: &str) -> bool {
        door.is_node(&pem::certificates(&self.0.path().join(name).join("cert.pem")).unwrap())
    }
}

#[test]
fn a_listed_certificate_is_refused_whatever_form_its_list_has() {
    let own = OwnAuthority::new();
    let running = own.door();
    // The third is of version 1. The intermediate authority's first has the serial number of the root's first.
    for (name, issuer, serial, revoker, form) in [
        ("plain", "root", "", "root", "-crlexts plain"),
        ("scoped", "root", "", "root", "-crlexts scoped"),
        ("old", "root", "", "root", ""),
        ("below", "sub", "", "sub", "-crlexts plain"),
        ("indirect", "sub", "-rand_serial", "root", "-crlexts plain"),
    ] {
        own.issue(issuer, name, serial);
        assert!(own.passes(&running, name), "{name}");
        own.revoke(revoker, name, form);
        assert_eq!(running.reload(), Ok(true), "{name}");
        assert!(!own.passes(&running, name) && !own.passes(&own.door(), name), "{name}");
    }
    ["second", "namesake of plain"].iter().for_each(|it| own.issue("sub", &it.replace(' ', "-"), ""));
    assert!(own.passes(&running, "namesake-of-plain"));
    own.revoke("root", "sub", "");
    assert!(!own.passes(&own.door(), "second") && own.passes(&own.door(), "door"));
}

#[test]
fn a_certificate_ends_no_later_than_its_intermediate_authority() {
    // The root has 30 days, and the intermediate authority 9.
    let own = OwnAuthority::new();
    own.issue("sub", "leaf", "-days 90");
    let leaf = leasehold_net::Tls::load(own.0.path().join("leaf")).unwrap().own();
    let warning = leaf.authority_warning().unwrap();
    assert!(
        leaf.expiry_warning().is_none() && (8..=9).any(|days| warning.ends_with(&format!(" {days} days"))),
        "{warning}"
    );
}

#[test]
fn a_list_that_has_dropped_an_entry_holds_up_no_revocation_and_no_renewal() {
    let own = OwnAuthority::new();
    ["retired", "stolen", "renewed"].iter().for_each(|name| own.issue("root", name, ""));
    own.revoke("root", "retired", "-crlexts plain");
    let running = own.door();
    own.sh(
        "root",
        "sed -i /CN=retired/d root/index.txt; rm door/revoked.pem; cp renewed/cert.pem renewed/key.pem door",
    );
    own.revoke("root", "stolen", "-crlexts plain");
    assert_eq!(running.reload(), Ok(true));
    assert_eq!(running.own().name, "renewed");
    assert!(!own.passes(&running, "stolen") && !own.passes(&running, "retired"));
}

#[test]
fn the_list_of_an_authority_that_has_been_replaced_shuts_out_nobody_of_its_namesake() {
    let (old, new) = (OwnAuthority::new(), OwnAuthority::new());
    [&old, &new].iter().for_each(|own| own.issue("root", "third", ""));
    old.revoke("root", "third", "-crlexts plain");
    let (running, theirs) = (old.door(), new.0.path().display());
    for step in [
        format!("cat {theirs}/root/cert.pem >>door/ca.pem"),
        format!("cp {theirs}/door/cert.pem {theirs}/door/key.pem door"),
        format!("(cd {theirs}; openssl ca -gencrl) >new-list; cat new-list >>door/revoked.pem"),
        format!("cp {theirs}/root/cert.pem door/ca.pem"),
        "cp new-list door/revoked.pem".into(),
    ] {
        old.sh("root", &step);
        _ = running.reload();
        assert!(new.passes(&running, "third") && !old.passes(&running, "third"), "{step}");
    }
    assert!(running.reload() == Ok(false));
}

#[test]
fn a_renewal_keeps_the_limits_and_hosts_and_allows_no_more() {
    let (_dir, certs) = authority(&[]);
    let own = |name: &str| Tls::load(certs.join(name)).unwrap().own();
    let words = |line: &'static str| Vec::from_iter(line.split(' '));
    for line in [
        "--role client --name map --read-only --prefix seat/ --prefix show/",
        "--role client --name bare --renews map",
        "--role client --name partly --renews map --prefix show/ --prefix seat/",
        "--role client --name narrower --renews map --prefix seat/A",
        "--role gateway --name edge --host edge.invalid",
        "--role gateway --name edge-2 --renews edge",
    ] {
        issue(&certs, &words(line));
    }
    assert!(["bare", "partly"].iter().all(|name| own(name).access == own("map").access));
    let narrower = own("narrower").access.permissions.clone();
    assert!(narrower.is_read_only() && narrower.prefixes() == ["seat/A"]);
    assert_eq!(own("edge-2").hosts, ["edge.invalid"]);
    for wider in ["client --renews map --prefix card/", "gateway --renews map", "operator --renews client"] {
        let flags = [&["certs", "--dir", certs.to_str().unwrap(), "--name", "wider", "--role"][..], &words(wider)];
        assert!(refusal(&flags.concat()).contains("a renewal may allow no more"), "{wider}");
    }
    assert!(!certs.join("wider").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_and_tools_leave_a_revoked_node_even_in_the_middle_of_a_renewal() {
    let (dir, certs) = authority(&[]);
    let cluster = Cluster::start(Options { certs: Some(certs.clone()), ..options(&dir.path().join("data"), 1) });
    let (cluster, client) = (cluster.unwrap(), certs.join("client"));
    let builder = Client::builder().timeout(Duration::from_secs(3)).tls(&client);
    let db = until(async || builder.clone().connect(cluster.endpoints()).await.ok()).await;
    until(async || db.timestamp().await.ok()).await;
    let tls = Tls::load(&client).unwrap();
    let mut session = Session::open(&cluster.node(0).address, Some(&tls), PATIENCE).unwrap();

    copy(&certs.join("operator"), &client, &["cert.pem"]);
    issue(&certs, &["--revoke", "node"]);
    assert!(tls.reload().is_err(), "the key does not fit");
    assert!(session.status().unwrap_err().to_string().contains("revoked"));
    until(async || db.timestamp().await.err().filter(|error: &Error| error.to_string().contains("revoked"))).await;
}
