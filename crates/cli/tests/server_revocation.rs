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
