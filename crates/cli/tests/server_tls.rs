//! Each certificate opens only its own doors.

mod server_support;

use leasehold_local::{Cluster, Options};
use leasehold_net::{Session, Tls, rustls};
use leasehold_proto::wire::{Hello, Lane, Refusal};
use leasehold_proto::{Command, META, Request, Response};
use server_support::*;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};

fn issue(dir: PathBuf) -> PathBuf {
    server_support::issue(&dir, &[]);
    dir
}

/// As 0.2.0 did, whose authorities all have the same name.
fn issue_as_before(dir: PathBuf) -> PathBuf {
    issue_under(dir, rcgen::CertificateParams::default())
}

fn issue_under(dir: PathBuf, mut params: rcgen::CertificateParams) -> PathBuf {
    let key = rcgen::KeyPair::generate().unwrap();
    params.distinguished_name.push(rcgen::DnType::CommonName, "Leasehold authority");
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    params.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign, rcgen::KeyUsagePurpose::CrlSign];
    std::fs::create_dir_all(dir.join("authority")).unwrap();
    std::fs::write(dir.join("authority/ca.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
    std::fs::write(dir.join("authority/key.pem"), key.serialize_pem()).unwrap();
    issue(dir)
}

fn load(certs: &Path, name: &str) -> Tls {
    Tls::load(certs.join(name)).unwrap()
}

/// Hundreds of handshakes on a larger curve hold a new leader up for a second.
#[test]
fn keys_are_on_the_curve_with_quick_handshakes() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    for name in ["authority", "node", "client"] {
        let key = std::fs::read_to_string(certs.join(name).join("key.pem")).unwrap();
        assert_eq!(rcgen::KeyPair::from_pem(&key).unwrap().algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
    }
}

#[test]
fn a_node_chooses_a_quick_key_exchange_whatever_its_client_prefers() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let cluster =
        Cluster::start(Options { certs: Some(certs.clone()), ..options(&dir.path().join("data"), 3) }).unwrap();
    let mut client = rustls::ClientConnection::new(load(&certs, "client").client_config(), Tls::server_name()).unwrap();
    client.complete_io(&mut TcpStream::connect(&cluster.node(0).address).unwrap()).unwrap();
    assert_eq!(client.negotiated_key_exchange_group().unwrap().name(), rustls::NamedGroup::X25519);
}

#[test]
fn a_cluster_admits_each_certificate_only_in_its_role() {
    let dir = tempfile::tempdir().unwrap();
    let (certs, foreign) = (issue(dir.path().join("certs")), issue(dir.path().join("foreign")));
    let cluster =
        Cluster::start(Options { certs: Some(certs.clone()), ..options(&dir.path().join("data"), 3) }).unwrap();
    let (address, client) = (&cluster.node(0).address, certs.join("client"));

    let (value, flags) = ("x".repeat(100_000), ["--endpoints", address, "--tls", client.to_str().unwrap()]);
    assert!(run(&[&["put", "seat", &value][..], &flags].concat()).status.success());
    assert_eq!(run(&[&["get", "seat"][..], &flags].concat()).stdout.trim_ascii_end(), value.as_bytes());

    assert!(Session::open(address, None, PATIENCE).err().unwrap().to_string().contains("it uses TLS"));
    let distrusted = || Session::open(address, Some(&load(&foreign, "client")), PATIENCE).err().unwrap().to_string();
    assert!(distrusted().contains("not from the authority"));
    // This caller trusts the cluster, so only the node can be the one that refuses.
    std::fs::copy(client.join("ca.pem"), foreign.join("client/ca.pem")).unwrap();
    assert!(distrusted().contains("does not trust the authority"), "{}", distrusted());

    let command = |name| {
        let mut session = Session::open(address, Some(&load(&certs, name)), PATIENCE).unwrap();
        session.call(META, Request::Command(Box::new(Command::AcceptRisk(Default::default())))).unwrap()
    };
    let forbidden =
        Response::Forbidden(leasehold::proto::format::New("this needs an operator's certificate".to_owned()));
    assert_eq!([command("client"), command("gateway")], [forbidden.clone(), forbidden.clone()]);
    assert_ne!(command("operator"), forbidden);
    for command in [&["scrub"][..], &["abandon-range", "--shard", "0", "--yes"]] {
        assert!(refusal(&[command, &flags].concat()).contains("operator's certificate"));
    }

    for name in ["client", "operator", "gateway"] {
        let socket = TcpStream::connect(address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let tls = rustls::ClientConnection::new(load(&certs, name).client_config(), Tls::server_name()).unwrap();
        let mut stream = rustls::StreamOwned::new(tls, socket);
        stream.write_all(&Hello::new(0, Some(2), Lane::Work).frame()).unwrap();
        until_closed(stream);
    }
    let log = || std::fs::read_to_string(&cluster.node(0).log).unwrap();
    let count = |field| log().matches(&format!("{field}the certificate's role does not allow")).count();
    eventually("the refusals are logged and audited", || ["error=", r#""reason":""#].map(count) == [3, 3]);

    let refused = Session::open(address, Some(&load(&certs, "monitor")), PATIENCE).err().unwrap();
    assert_eq!(Refusal::of(&refused), Some(&Refusal::Role));
}

#[test]
fn a_nodes_refusal_of_a_certificate_has_the_kind_forbidden() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let cluster =
        Cluster::start(Options { certs: Some(certs.clone()), ..options(&dir.path().join("data"), 1) }).unwrap();
    let (address, client) = (&cluster.node(0).address, certs.join("client"));
    let backup = dir.path().join("backup").to_str().unwrap().to_owned();
    let flags = ["--json", "--endpoints", address, "--tls", client.to_str().unwrap()];
    assert!(run(&[&["put", "seat/A1", "ann"][..], &flags].concat()).status.success());
    assert!(run(&[&["backup", &backup][..], &flags].concat()).status.success());
    for command in [&["abort", "00000000000000ab-1"][..], &["scrub"], &["delete", "--prefix", "seat/"]] {
        let said: serde_json::Value = serde_json::from_slice(&run(&[command, &flags].concat()).stdout).unwrap();
        assert!(said["error"].as_str().is_some_and(|it| it.contains("operator's certificate")), "{command:?}: {said}");
        assert!(said["kind"] == "forbidden", "{command:?}: the refusal has the kind {}", said["kind"]);
    }
    for command in [["restore", &backup], ["backup", &format!("file://{backup}2")]] {
        assert!(refusal(&[&command[..], &flags].concat()).contains("forbidden: "), "{command:?}");
    }
}

#[test]
fn a_node_does_its_jobs_although_its_new_files_are_unusable() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let cluster =
        Cluster::start(Options { certs: Some(certs.clone()), ..options(&dir.path().join("data"), 1) }).unwrap();
    std::fs::copy(certs.join("client/cert.pem"), certs.join("node/cert.pem")).unwrap();
    let (operator, backup) = (certs.join("operator"), format!("file://{}/backup", dir.path().display()));
    let flags = ["--endpoints", &cluster.node(0).address, "--tls", operator.to_str().unwrap()];
    for command in [&["put", "seat/A1", "ann"][..], &["backup", &backup], &["restore", "--overwrite", &backup]] {
        let ran = run(&[command, &flags].concat());
        assert!(ran.status.success(), "{command:?}: {}", String::from_utf8_lossy(&ran.stderr));
    }
}

#[test]
fn a_gateway_certificate_cannot_answer_as_a_node() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, config) = (listener.local_addr().unwrap().to_string(), load(&certs, "gateway").server_config());
    let impostor = std::thread::spawn(move || {
        rustls::ServerConnection::new(config).unwrap().complete_io(&mut listener.accept().unwrap().0).is_ok()
    });
    let error = Session::open(&address, Some(&load(&certs, "client")), PATIENCE).err().unwrap();
    assert!(error.to_string().contains("not valid for name"), "{error}");
    assert!(!impostor.join().unwrap());
}

#[test]
fn certs_replaces_nothing_and_sells_no_role_as_a_host() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let again = ["certs", "--dir", certs.to_str().unwrap(), "--role", "gateway"];
    assert!(refusal(&again).contains("already exists"));
    for host in ["node.leasehold.invalid", "*.Leasehold.invalid"] {
        assert!(refusal(&[&again[..], &["--name", "edge", "--host", host]].concat()).contains("reserved"));
    }
    assert!(run(&[&again[..], &["--name", "edge"]].concat()).status.success());
    assert_eq!(load(&certs, "edge").role(), leasehold_net::Role::Client);
}

/// A cluster of one node, which reads its certificates again at each call of the function that comes with it.
fn reloadable(dir: &Path, certs: &Path) -> (String, impl FnMut() + use<>) {
    let cluster = Cluster::start(Options { certs: Some(certs.into()), ..options(&dir.join("data"), 1) }).unwrap();
    (cluster.node(0).address.clone(), move || {
        let hangups = || std::fs::read_to_string(&cluster.node(0).log).unwrap().matches("got SIGHUP").count();
        // It takes the second once it has dealt with the first.
        for count in [hangups() + 1, hangups() + 2] {
            hang_up(cluster.node(0).pid);
            eventually("it has got the signal", || hangups() == count);
        }
    })
}

#[test]
fn a_revoked_certificate_is_shut_out_and_the_others_are_not() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let (address, mut reload) = reloadable(dir.path(), &certs);
    let admits = |name| Session::open(&address, Some(&load(&certs, name)), PATIENCE).is_ok();
    let mut revoke = |name, reader: &str| {
        assert!(run(&["certs", "--dir", certs.to_str().unwrap(), "--revoke", name]).status.success());
        std::fs::copy(certs.join("revoked.pem"), certs.join(reader).join("revoked.pem")).unwrap();
        reload();
    };
    revoke("client", "node");
    assert_eq!(["client", "gateway", "operator"].map(admits), [false, true, true]);
    revoke("gateway", "node");
    assert_eq!(["client", "gateway", "operator"].map(admits), [false, false, true]);
    revoke("node", "operator");
    assert!(!admits("operator"), "it no longer trusts the node");

    assert!(refusal(&["certs", "--dir", certs.to_str().unwrap(), "--revoke", "nobody"]).contains("cannot read"));
    std::fs::write(certs.join("node/revoked.pem"), "").unwrap();
    assert!(Tls::load(certs.join("node")).unwrap_err().to_string().contains("revoked.pem"));
}

#[test]
fn the_authority_is_replaced_in_three_rounds() {
    let dir = tempfile::tempdir().unwrap();
    let (old, new) = (issue(dir.path().join("old")), issue(dir.path().join("new")));
    let (address, mut reload) = reloadable(dir.path(), &old);
    let admitted = || [&old, &new].map(|certs| Session::open(&address, Some(&load(certs, "client")), PATIENCE).is_ok());
    let both = [&old, &new].map(|certs| std::fs::read(certs.join("authority/ca.pem")).unwrap()).concat();
    for folder in [old.join("node"), old.join("client"), new.join("client")] {
        std::fs::write(folder.join("ca.pem"), &both).unwrap();
    }
    let rounds = [&[][..], &["cert.pem", "key.pem"], &["ca.pem"]].map(|files| {
        files
            .iter()
            .for_each(|file| _ = std::fs::copy(new.join("node").join(file), old.join("node").join(file)).unwrap());
        reload();
        admitted()
    });
    assert_eq!(rounds, [[true, true], [true, true], [false, true]]);
}

#[test]
fn revoked_certificates_stay_out_while_the_authority_changes() {
    change_authority_with_lists(issue);
}

#[test]
fn two_authorities_with_the_same_name_each_keep_their_own_list() {
    change_authority_with_lists(issue_as_before);
    replace_the_old_list(issue_as_before);
}

fn change_authority_with_lists(issue: fn(PathBuf) -> PathBuf) {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
    let read = |certs: &PathBuf, file: &str| std::fs::read(certs.join(file)).unwrap();
    for certs in [&old, &new] {
        issue(certs.clone());
        server_support::issue(certs, &["--revoke", "gateway"]);
    }
    let both = |file| [read(&old, file), read(&new, file)].concat();
    for (certs, name) in [&old, &new].into_iter().flat_map(|certs| ["node", "client", "gateway"].map(|it| (certs, it)))
    {
        std::fs::write(certs.join(name).join("ca.pem"), both("authority/ca.pem")).unwrap();
        std::fs::write(certs.join(name).join("revoked.pem"), both("revoked.pem")).unwrap();
    }
    // The first round with the old list, and the second with both.
    for (node, lists, new_gateway) in [(&old, read(&old, "revoked.pem"), true), (&new, both("revoked.pem"), false)] {
        std::fs::write(node.join("node/revoked.pem"), lists).unwrap();
        let data = tempfile::tempdir().unwrap();
        std::fs::write(node.join("operator/ca.pem"), both("authority/ca.pem")).unwrap();
        std::fs::write(node.join("operator/revoked.pem"), both("revoked.pem")).unwrap();
        let cluster = Cluster::start(Options { certs: Some(node.clone()), ..options(data.path(), 1) }).unwrap();
        let admits =
            |folder| Session::open(&cluster.node(0).address, Some(&Tls::load(folder).unwrap()), PATIENCE).is_ok();
        let admitted = [&old, &new].map(|certs| ["client", "gateway"].map(|name| admits(certs.join(name))));
        assert_eq!(admitted, [[true, false], [true, new_gateway]]);
    }
}

#[test]
fn new_files_are_checked_whole_and_against_each_other_and_the_old() {
    let dir = tempfile::tempdir().unwrap();
    let (ours, other) = (issue(dir.path().join("ours")), issue(dir.path().join("other")));
    let read = |certs: &Path, file: &str| std::fs::read_to_string(certs.join(file)).unwrap();
    server_support::issue(&ours, &["--role", "gateway", "--name", "edge", "--host", "edge.invalid,192.0.2.1"]);
    server_support::issue(&other, &["--revoke", "client"]);
    server_support::issue(&ours, &["--revoke", "monitor"]);
    let list = read(&ours, "revoked.pem");
    let refuses = |holder: &str, files: &[(&str, String)], why: &str| {
        let folder = tempfile::tempdir().unwrap();
        let write = |name, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
        _ = ["ca.pem", "cert.pem", "key.pem"].map(|name| write(name, &read(&ours.join(holder), name)));
        let tls = Tls::load(folder.path()).unwrap();
        files.iter().for_each(|(name, text)| write(name, text));
        let error = tls.reload().unwrap_err().to_string();
        assert!(error.contains(why), "{holder}: {error}");
    };
    let of = |folder: PathBuf| ["cert.pem", "key.pem", "ca.pem"].map(|name| (name, read(&folder, name)));
    for holder in ["node", "gateway", "client"] {
        let (own, foreign) = (of(ours.join(holder)), of(other.join(holder)));
        refuses(holder, &foreign[..2], "cert.pem is not from the authority");
        refuses(holder, &foreign[2..], "cert.pem is not from the authority");
        refuses(holder, &foreign, "three rounds");
        refuses(holder, &[("cert.pem", own[0].1.clone() + &foreign[0].1)], "second certificate");
        refuses(holder, &[("key.pem", own[1].1.clone() + &foreign[1].1)], "more than one key");
        refuses(holder, &[("ca.pem", foreign[2].1[..100].to_owned() + &own[2].1)], "cut short");
        refuses(holder, &[("revoked.pem", read(&other, "revoked.pem"))], "revoked.pem is not from");
        refuses(holder, &[("revoked.pem", list.clone() + &own[0].1)], "something other");
    }
    refuses("monitor", &[("revoked.pem", list)], "revoked.pem revokes");
    refuses("edge", &of(ours.join("gateway")), "lacks --host");
    refuses("gateway", &of(ours.join("client")), "lacks --host");
}

#[test]
fn every_list_in_the_file_of_revoked_certificates_counts() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let (address, mut reload) = reloadable(dir.path(), &certs);
    let admits = |name: &str| Session::open(&address, Some(&load(&certs, name)), PATIENCE).is_ok();
    let revoke = |name: &str| {
        server_support::issue(&certs, &["--revoke", name]);
        std::fs::read_to_string(certs.join("revoked.pem")).unwrap()
    };
    let mut first = revoke("client");
    for (way, name) in ["a", "b", "c"].into_iter().enumerate() {
        server_support::issue(&certs, &["--role", "client", "--name", name]);
        // The node is to see only the lists that it is given here.
        std::fs::rename(certs.join("node/cert.pem"), certs.join("node/aside")).unwrap();
        let second = revoke(name);
        std::fs::rename(certs.join("node/aside"), certs.join("node/cert.pem")).unwrap();
        let appended =
            [format!("{first}{second}"), format!("{second}{first}"), format!("{}\u{feff}{second}", first.trim())];
        for (text, admitted) in [(&first, true), (&appended[way], false)] {
            std::fs::write(certs.join("node/revoked.pem"), text).unwrap();
            reload();
            assert_eq!(["client", name, "operator"].map(admits), [false, admitted, true]);
        }
        first = second;
    }
}

#[test]
fn a_new_authoritys_list_does_not_replace_the_old_ones_until_the_last_round() {
    replace_the_old_list(issue);
}

fn replace_the_old_list(issue: fn(PathBuf) -> PathBuf) {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| issue(dir.path().join(name)));
    let read = |certs: &Path, file: &str| std::fs::read(certs.join(file)).unwrap();
    let write = |file: &str, text: &[u8]| std::fs::write(old.join("node").join(file), text).unwrap();
    let [old_list, new_list] = [&old, &new].map(|certs| {
        server_support::issue(certs, &["--revoke", "gateway"]);
        read(certs, "revoked.pem")
    });
    let [old_ca, new_ca] = [&old, &new].map(|certs| read(certs, "authority/ca.pem"));
    write("ca.pem", &[&old_ca[..], &new_ca].concat());
    write("revoked.pem", &old_list);
    let (address, mut reload) = reloadable(dir.path(), &old);
    let running = load(&old, "node");

    write("revoked.pem", &new_list);
    reload();
    let admits = |name| Session::open(&address, Some(&load(&old, name)), PATIENCE).is_ok();
    assert_eq!(["client", "gateway"].map(admits), [true, false]);
    let at_start = Tls::load(old.join("node")).unwrap_err().to_string();
    assert!(at_start.contains("no list from an earlier authority"), "{at_start}");
    write("ca.pem", &[&new_ca[..], &old_ca].concat());
    reload();
    assert_eq!(["client", "gateway"].map(admits), [true, false]);

    write("revoked.pem", &[&old_list[..], &new_list].concat());
    ["cert.pem", "key.pem"].into_iter().for_each(|file| write(file, &read(&new.join("node"), file)));
    assert_eq!(running.reload(), Ok(true));
    write("ca.pem", &new_ca);
    write("revoked.pem", &new_list);
    assert_eq!(running.reload(), Ok(true));
}

#[test]
fn a_list_that_is_older_missing_or_from_a_copy_of_the_authority_lets_nobody_in_again() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let revoke = |name| {
        server_support::issue(&certs, &["--revoke", name]);
        std::fs::read_to_string(certs.join("revoked.pem")).unwrap()
    };
    let (older, ours) = (revoke("monitor"), revoke("client"));
    // As a copy of the authority's folder would be that was made before those.
    std::fs::remove_file(certs.join("authority/revoked-certificates.pem")).unwrap();
    for folder in ["", "node", "operator", "client", "gateway"] {
        std::fs::remove_file(certs.join(folder).join("revoked.pem")).unwrap();
    }
    let (diverging, path) = (revoke("gateway"), certs.join("node/revoked.pem"));
    std::fs::write(&path, &ours).unwrap();
    let (address, mut reload) = reloadable(dir.path(), &certs);
    let admits = |name| Session::open(&address, Some(&load(&certs, name)), PATIENCE).is_ok();
    let admitted = || ["client", "gateway", "operator"].map(admits);
    for (text, is_gateway_admitted) in [(&older, true), (&diverging, false), (&(ours + &diverging), false)] {
        std::fs::write(&path, text).unwrap();
        reload();
        assert_eq!(admitted(), [false, is_gateway_admitted, true]);
    }
    std::fs::remove_file(&path).unwrap();
    reload();
    assert_eq!(admitted(), [false, false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_has_missed_the_rounds_changes_its_authority_once_it_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let (old, new) = (issue(dir.path().join("old")), issue(dir.path().join("new")));
    let start = |certs: &Path| {
        Cluster::start(Options { certs: Some(certs.into()), ..options(&dir.path().join("data"), 1) }).unwrap()
    };
    let cluster = start(&old);
    let db = leasehold::Client::builder().tls(old.join("client")).connect(cluster.endpoints()).await.unwrap();
    for file in ["ca.pem", "cert.pem", "key.pem"] {
        std::fs::copy(new.join("client").join(file), old.join("client").join(file)).unwrap();
    }
    db.timestamp().await.expect("it keeps the files that work");
    drop(cluster);
    let _cluster = start(&new);
    db.timestamp().await.unwrap();
}

#[test]
fn a_node_without_tls_is_named_as_the_cause() {
    let dir = tempfile::tempdir().unwrap();
    let (certs, cluster) =
        (issue(dir.path().join("certs")), Cluster::start(options(&dir.path().join("data"), 1)).unwrap());
    let run = |args: &[&str]| {
        let mut command = std::process::Command::new(BINARY);
        command.args(args).args(["--endpoints", &cluster.node(0).address]).env("LEASEHOLD_TLS", certs.join("operator"));
        command.output().unwrap()
    };
    for command in [&["put", "k", "v"][..], &["status"]] {
        assert!(String::from_utf8(run(command).stderr).unwrap().contains("does not use TLS"));
        assert!(run(&[command, &["--tls", ""]].concat()).status.success());
    }
}

fn https_get(address: &str, config: std::sync::Arc<rustls::ClientConfig>, path: &str) -> String {
    let tls = rustls::ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
    let (mut stream, mut page) = (rustls::StreamOwned::new(tls, TcpStream::connect(address).unwrap()), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

#[test]
fn an_ending_certificate_is_reported_and_renewed_without_a_restart() {
    let (dir, metrics) = (tempfile::tempdir().unwrap(), free_address());
    let certs = issue(dir.path().join("certs"));
    server_support::issue(&certs, &["--role", "node", "--name", "brief", "--days", "5"]);
    server_support::issue(&certs, &["--role", "node", "--name", "renewed"]);
    server_support::issue(&certs, &["--role", "client", "--name", "checkout", "--days", "3"]);
    let take = |name: &str, file| std::fs::copy(certs.join(name).join(file), certs.join("node").join(file)).unwrap();
    _ = ["cert.pem", "key.pem"].map(|file| take("brief", file));
    let (node_args, data) = (vec!["--metrics".into(), metrics.clone()], dir.path().join("data"));
    let cluster = Cluster::start(Options { certs: Some(certs.clone()), node_args, ..options(&data, 1) }).unwrap();
    let logs = |words| eventually(words, || std::fs::read_to_string(&cluster.node(0).log).unwrap().contains(words));
    let status = |name| {
        let flags = ["status", "--endpoints", &cluster.node(0).address, "--tls"];
        String::from_utf8(run(&[&flags[..], &[certs.join(name).to_str().unwrap()]].concat()).stdout).unwrap()
    };
    let days_in = |metric| {
        let page = https_get(&metrics, load(&certs, "monitor").client_config(), "/metrics");
        let value = page.lines().find_map(|line| line.strip_prefix(metric));
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        ((value.unwrap().parse::<f64>().unwrap() - now) / 86_400.0).round()
    };
    let days_left = || days_in("leasehold_certificate_expiry_timestamp_seconds ");
    let report = status("checkout");
    for warning in [r#""brief" expires in 4 days"#, r#""checkout" expires in 2 days"#] {
        assert!(report.contains(warning), "{report}");
        logs(warning);
    }
    assert_eq!(days_left(), 5.0);

    take("renewed", "cert.pem");
    hang_up(cluster.node(0).pid);
    logs("keeping the old TLS files");
    assert_eq!(days_left(), 5.0);
    take("renewed", "key.pem");
    eventually("it has looked by itself", || days_left() == 730.0);
    let callers_days_left = || days_in("leasehold_caller_certificate_expiry_timestamp_seconds ");
    let report = status("operator");
    assert!(report.contains(r#""checkout" expires in 2 days"#) && !report.contains("brief"), "{report}");
    assert_eq!(callers_days_left(), 3.0);
    server_support::issue(&certs, &["--revoke", "checkout"]);
    std::fs::copy(certs.join("revoked.pem"), certs.join("node/revoked.pem")).unwrap();
    hang_up(cluster.node(0).pid);
    eventually("nobody uses the application's any more", || callers_days_left() == 730.0);
    assert!(status("operator").contains("is healthy"));

    let mut anonymous = (*load(&certs, "monitor").client_config()).clone();
    anonymous.client_auth_cert_resolver = std::sync::Arc::new(NoCertificate);
    for (path, code) in [("/health", " 200 "), ("/ready", " 200 "), ("/metrics", " 403 ")] {
        assert!(
            http_get(&metrics, path).contains(code)
                && https_get(&metrics, anonymous.clone().into(), path).contains(code)
        );
    }
}

#[test]
fn a_certificate_for_some_keys_is_shown_no_tags_and_splits_nothing() {
    let (dir, metrics) = (tempfile::tempdir().unwrap(), free_address());
    let certs = issue(dir.path().join("certs"));
    server_support::issue(&certs, &["--role", "client", "--name", "shop", "--prefix", "shop/"]);
    let (node_args, data) = (vec!["--metrics".into(), metrics.clone()], dir.path().join("data"));
    let cluster = Cluster::start(Options { certs: Some(certs.clone()), node_args, ..options(&data, 1) }).unwrap();
    let say = |name, words: &[&str]| {
        let folder = certs.join(name);
        let said =
            run(&[words, &["--endpoints", &cluster.node(0).address, "--tls", folder.to_str().unwrap()]].concat());
        String::from_utf8([said.stdout, said.stderr].concat()).unwrap()
    };
    let pages = |name| [say(name, &["status"]), https_get(&metrics, load(&certs, name).client_config(), "/metrics")];
    eventually("an operator sees the tag", || {
        say("operator", &["get", "seat/{gala}/A1"]);
        let before = pages("operator");
        assert!(pages("shop").iter().all(|page| page.contains("shard") && !page.contains("gala")));
        before.iter().chain(&pages("operator")).all(|page| page.contains("gala"))
    });
    assert!(say("shop", &["split", "--to", "20"]).contains("operator's certificate"));
}

#[derive(Debug)]
struct NoCertificate;

impl rustls::client::ResolvesClientCert for NoCertificate {
    fn resolve(
        &self,
        _: &[&[u8]],
        _: &[rustls::SignatureScheme],
    ) -> Option<std::sync::Arc<rustls::sign::CertifiedKey>> {
        None
    }

    fn has_certs(&self) -> bool {
        false
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_metrics_name_no_other_tenants_consumer() {
    let (dir, metrics) = (tempfile::tempdir().unwrap(), free_address());
    let certs = issue(dir.path().join("certs"));
    server_support::issue(&certs, &["--role", "client", "--name", "shop", "--prefix", "shop/"]);
    let (node_args, data) = (vec!["--metrics".into(), metrics.clone()], dir.path().join("data"));
    let cluster = Cluster::start(Options { certs: Some(certs.clone()), node_args, ..options(&data, 1) }).unwrap();
    let db = leasehold::Client::builder().tls(certs.join("client")).connect(cluster.endpoints()).await.unwrap();
    let named = leasehold::WatchOptions::default().name("payroll");
    let _watch = db.watch_with(leasehold::Range::prefix("pay/"), named).await.unwrap();

    let page = |name| https_get(&metrics, load(&certs, name).client_config(), "/metrics");
    eventually("an operator sees the name", || page("operator").contains("payroll"));
    let limited = page("shop");
    assert!(limited.contains("uptime_seconds") && !limited.contains("payroll"), "{limited}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_serializable_transaction_scans_two_of_its_prefixes_that_touch() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    server_support::issue(&certs, &["--role", "client", "--name", "shop", "--prefix", "seat/A", "--prefix", "seat/B"]);
    let (address, _cluster) = reloadable(dir.path(), &certs);
    let db = leasehold::Client::builder().tls(certs.join("shop")).connect([address]).await.unwrap();
    let mut txn = db.begin_with(leasehold::TxnOptions::default().serializable()).await.unwrap();
    for row in ["seat/A", "seat/B"] {
        txn.scan(leasehold::Range::prefix(row), 99).await.unwrap();
    }
    txn.put("seat/A1", "ann");
    txn.commit().await.unwrap();
    let beyond = db.snapshot().await.unwrap().scan("seat/A".."seat/C1", 99).await;
    assert!(matches!(beyond, Err(leasehold::Error::Forbidden(_))), "{beyond:?}");
}

#[test]
fn a_gateway_that_has_its_certificate_from_the_environment_demands_one_of_its_callers() {
    let (dir, [listen, metrics]) = (tempfile::tempdir().unwrap(), [(); 2].map(|()| free_address()));
    let certs = issue(dir.path().join("certs"));
    let (address, _cluster) = reloadable(dir.path(), &certs);
    let mut command = std::process::Command::new(BINARY);
    command.args(["gateway", "--endpoints", &address, "--listen", &listen, "--metrics", &metrics]);
    command.env(leasehold_net::TLS_VARIABLE, certs.join("gateway"));
    let _gateway = leasehold_local::Process::spawn(command).unwrap();
    let is_ready = || std::net::TcpStream::connect(&metrics).is_ok() && http_get(&metrics, "/ready").contains(" 200 ");
    eventually("it is ready", is_ready);

    const TLS_ALERT: u8 = 21;
    let (mut plain, mut first) = (std::net::TcpStream::connect(&listen).unwrap(), [0]);
    plain.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
    plain.read_exact(&mut first).unwrap();
    assert_eq!(first, [TLS_ALERT]);
    assert!(http_get(&metrics, "/metrics").contains(" 403 "));
}

#[test]
fn a_new_authority_revokes_although_the_old_one_never_has() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| issue(dir.path().join(name)));
    let [old_ca, new_ca] = [&old, &new].map(|certs| std::fs::read(certs.join("authority/ca.pem")).unwrap());
    for folder in [old.join("node"), new.join("client"), new.join("operator")] {
        std::fs::write(folder.join("ca.pem"), [&old_ca[..], &new_ca].concat()).unwrap();
    }
    let callers = ["client", "operator"].map(|name| load(&new, name));
    let (address, mut reload) = reloadable(dir.path(), &old);
    let admitted = || callers.each_ref().map(|tls| Session::open(&address, Some(tls), PATIENCE).is_ok());
    assert_eq!(admitted(), [true, true]);

    server_support::issue(&new, &["--revoke", "client"]);
    std::fs::copy(new.join("revoked.pem"), old.join("node/revoked.pem")).unwrap();
    reload();
    assert_eq!(admitted(), [false, true]);
    std::fs::write(old.join("node/ca.pem"), [&new_ca[..], &old_ca].concat()).unwrap();
    Tls::load(old.join("node")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_with_equal_limits_cannot_move_anothers_consumer() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let (address, _cluster) = reloadable(dir.path(), &certs);
    let connect = async |name| {
        server_support::issue(&certs, &["--role", "client", "--name", name, "--prefix", "order/"]);
        leasehold::Client::builder().tls(certs.join(name)).connect([&address]).await.unwrap()
    };
    let (mailer, other) = (connect("mailer").await, connect("other").await);
    let order = async |key| {
        let mut txn = mailer.begin().await.unwrap();
        txn.put(key, "paid");
        txn.commit().await.unwrap()
    };
    let (orders, outbox) =
        (|| leasehold::Range::prefix("order/"), || leasehold::WatchOptions::default().name("outbox"));
    drop(mailer.watch_with(orders(), outbox()).await.unwrap());
    order("order/1").await;
    if let Ok(mut watch) = other.watch_with(orders(), outbox()).await {
        watch.next().await.unwrap();
        watch.consumer().acknowledge(watch.cursor()).await.unwrap();
    }
    order("order/2").await;
    let first = mailer.watch_with(orders(), outbox()).await.unwrap().next().await.unwrap();
    assert_eq!(first.writes[0].0, "order/1", "the consumer has skipped a commit");
}

/// Each folder is moved to its program's machine.
#[test]
fn a_name_that_is_issued_again_has_another_owner_unless_it_renews() {
    let dir = tempfile::tempdir().unwrap();
    let certs = issue(dir.path().join("certs"));
    let take_away = |to: &str, flags: &[&str]| {
        server_support::issue(&certs, &[&["--role", "client", "--name", "shop"], flags].concat());
        std::fs::rename(certs.join("shop"), dir.path().join(to)).unwrap();
        load(dir.path(), to).own().access.owner.clone()
    };
    let [first, second, third] = ["first", "second", "third"].map(|to| take_away(to, &[]));
    assert!(first != second && first != third && second != third, "{first} {second} {third}");
    assert_eq!(take_away("by-path", &["--renews", dir.path().join("first").to_str().unwrap()]), first);
    assert_eq!(take_away("by-owner", &["--renews", &second]), second);

    let (new, old) = (issue(dir.path().join("new")), dir.path().join("first"));
    server_support::issue(&new, &["--role", "client", "--name", "renewed", "--renews", old.to_str().unwrap()]);
    server_support::issue(&new, &["--role", "client", "--name", "shop"]);
    assert_ne!(load(&new, "shop").own().access.owner, first, "a renewal has brought that owner to the new authority");
    let [ours, theirs] = [&certs, &new].map(|authority| load(authority, "client").own().access.owner.clone());
    assert_ne!(ours, theirs, "each authority's first of that name");
}

#[test]
fn an_ending_authority_is_reported_to_the_holders_of_its_certificates() {
    let (dir, metrics) = (tempfile::tempdir().unwrap(), free_address());
    let mut params = rcgen::CertificateParams::default();
    params.not_after = (std::time::SystemTime::now() + std::time::Duration::from_secs(100 * 3600)).into();
    let ends = params.not_after.unix_timestamp();
    let (old, new) = (issue_under(dir.path().join("old"), params), issue_as_before(dir.path().join("new")));
    let both = [&old, &new].map(|it| std::fs::read_to_string(it.join("authority/ca.pem")).unwrap()).concat();
    _ = [&old, &new].map(|it| std::fs::write(it.join("operator/ca.pem"), &both).unwrap());
    let (node_args, data) = (vec!["--metrics".into(), metrics.clone()], dir.path().join("data"));
    let cluster = Cluster::start(Options { certs: Some(old.clone()), node_args, ..options(&data, 1) }).unwrap();
    let status = |certs: &Path| {
        let flags = ["status", "--endpoints", &cluster.node(0).address, "--tls"];
        String::from_utf8(run(&[&flags[..], &[certs.join("operator").to_str().unwrap()]].concat()).stdout).unwrap()
    };

    let (report, warning) = (status(&old), "certificate authority expires in 4 days");
    assert!(report.contains(warning), "{report}");
    eventually(warning, || std::fs::read_to_string(&cluster.node(0).log).unwrap().contains(warning));
    let page = https_get(&metrics, load(&old, "monitor").client_config(), "/metrics");
    assert!(page.contains(&format!("leasehold_certificate_expiry_timestamp_seconds {ends}")), "{page}");

    std::fs::write(old.join("node/ca.pem"), &both).unwrap();
    hang_up(cluster.node(0).pid);
    eventually("the new authority's certificates get no warning", || status(&new).contains("is healthy"));
}
