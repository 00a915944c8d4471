//! Data folders that earlier builds wrote open whole. The scripts in `old_data` made them, and killed their nodes at the end.

mod server_support;

use leasehold::{Client, Cursor, Error, Range};
use leasehold_local::{Cluster, Options, Process, free_ports};
use leasehold_net::BootInstant;
use leasehold_proto::wire::{Hello, Lane};
use serde_json::{Value, json};
use server_support::*;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use tempfile::TempDir;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

fn row(prefix: &str, n: usize, width: usize) -> (String, String) {
    (format!("{prefix}/{n:03}"), format!("{prefix}-{n:0width$}"))
}

/// Those under `table/` are in tables, apart from the last few, and those under `log/` only in the log.
fn committed_rows() -> BTreeMap<String, String> {
    let in_tables = (2..300).map(|n| row("table", n, if n < 100 { 500 } else { 1_000 }));
    in_tables.chain((0..10).map(|n| row("log", n, 3))).chain([("seat".into(), "free".into())]).collect()
}

fn unpack(archive: &str) -> TempDir {
    let (dir, archive) =
        (tempfile::tempdir().unwrap(), format!("{}/tests/old_data/{archive}", env!("CARGO_MANIFEST_DIR")));
    let unpacked = Command::new("tar").args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(dir.path()).status();
    assert!(unpacked.unwrap().success());
    dir
}

async fn all_rows(db: &Client) -> BTreeMap<String, String> {
    let rows = db.snapshot().await.unwrap().scan(Range::prefix(""), 1_000).await.unwrap();
    rows.iter().map(|(key, value)| (text(key), text(value))).collect()
}

fn format_file() -> String {
    format!("leasehold-format-{}", leasehold_proto::format::OLDEST)
}

fn text(bytes: &[u8]) -> String {
    String::from_utf8(bytes.to_vec()).unwrap()
}

fn marker(dir: &TempDir, cluster: &str, node: usize) -> PathBuf {
    format!("/dev/shm/leasehold-{}/{cluster}-{node}", dir.path().metadata().unwrap().uid()).into()
}

/// As after a boot. The markers of an earlier run would show the folders to be old copies.
fn unpack_without_markers(archive: &str, cluster: &str) -> TempDir {
    let dir = unpack(archive);
    (1..=3).for_each(|node| drop(fs::remove_file(marker(&dir, cluster, node))));
    dir
}

/// Writes the two shards' lease clocks as format 4 leaves them on a machine that has not booted, at a reading shortly
/// after the archive's last. No archive can hold them, since their checksums name the boot.
fn leave_lease_clocks(marker: &Path) {
    let boot = xxh3_64(&fs::read("/proc/sys/kernel/random/boot_id").unwrap());
    let seed = xxh3_64_with_seed(&fs::read("/proc/self/timens_offsets").unwrap_or_default(), boot);
    let (ms, term, at_micros) = ((3 << 32) + 60_000, 2, BootInstant::now().since_boot().as_micros() as u64);
    let clock = [ms, term, at_micros].map(u64::to_le_bytes).concat();
    let checked = [&clock[..], &xxh3_64_with_seed(&clock, seed).to_le_bytes()].concat();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(marker.parent().unwrap()).unwrap();
    fs::write(marker, [vec![0; (8 << 10) + 32], checked.repeat(2)].concat()).unwrap();
}

/// Each node comes with its folder and the address that it advertised. It opens them twice, with a commit in between.
async fn check(dir: &TempDir, nodes: &[(&str, &str)], mut expected: BTreeMap<String, String>) {
    let log = dir.path().join("nodes.log");
    let has_logged = |words: &str| fs::read_to_string(&log).unwrap().contains(words);

    for buyer in ["ann", "bob"] {
        let (_nodes, db) = start(dir.path(), nodes, &log).await;
        eventually("the transaction in the checkpoint has expired", || has_logged("name=\"left open\""));
        assert_eq!(all_rows(&db).await, expected);

        let mut txn = db.begin().await.unwrap();
        txn.lock(["seat", "{C}/committed", "{B}/committed", "{C}/undecided", "{B}/undecided"]).await.unwrap();
        txn.put("seat", buyer);
        txn.commit().await.unwrap();
        expected.insert("seat".into(), buyer.into());
    }
    assert!(!has_logged("damaged"));
    assert!(nodes.iter().all(|(folder, _)| dir.path().join(folder).join(format_file()).exists()));
}

async fn start(dir: &Path, nodes: &[(&str, &str)], log: &Path) -> (Vec<Process>, Client) {
    let addresses: Vec<_> = free_ports(nodes.len()).unwrap().iter().map(|port| format!("127.0.0.1:{port}")).collect();
    let routes: Vec<_> = nodes.iter().zip(&addresses).map(|((_, name), address)| format!("{name}={address}")).collect();
    let (mut processes, mut client) = (Vec::new(), Client::builder());
    for ((folder, name), address) in nodes.iter().zip(&addresses) {
        let mut command = Command::new(BINARY);
        command.args(["node", "--listen", address, "--advertise", name, "--dir"]).arg(dir.join(folder));
        command.env("LEASEHOLD_ROUTES", routes.join(","));
        command.stdout(Stdio::null()).stderr(File::options().create(true).append(true).open(log).unwrap());
        processes.push(Process::spawn(command).unwrap());
        client = client.route(*name, address);
    }
    eventually("the nodes listen", || addresses.iter().all(|address| std::net::TcpStream::connect(address).is_ok()));
    (processes, client.connect(&addresses).await.unwrap())
}

#[tokio::test]
async fn a_folder_from_the_first_release_has_all_its_rows_and_its_open_transaction() {
    let dir = unpack_without_markers("0.1.0.tar.gz", "5241b8b6f858c4d8");
    check(&dir, &[("node", "old.invalid:7400")], committed_rows()).await;
}

/// One prewrite is in a log, and its verdict in the other node's tables. Another is in a checkpoint, and has no verdict.
#[tokio::test]
async fn folders_of_format_2_finish_the_commits_that_they_were_in() {
    let mut rows = committed_rows();
    rows.extend((0..110).map(|n| row("{C}", n, if n < 100 { 1_000 } else { 3 })));
    rows.extend([("{C}/committed".into(), "paid-1".into()), ("{B}/committed".into(), "paid-2".into())]);
    let dir = unpack_without_markers("format-2.tar.gz", "34df9fa7d483846c");
    check(&dir, &[("a", "a.invalid:7400"), ("b", "b.invalid:7400")], rows).await;
}

const THREE_NODES: [(&str, &str); 3] = [("a", "a.invalid:7400"), ("b", "b.invalid:7400"), ("c", "c.invalid:7400")];

/// Of 20 tickets one is sold. Two open transactions have reserved 11, and two detached holds 5. One of each kind is in a
/// checkpoint, and the other only in the log. That build kept no lease clock through a stop of all nodes, so all four end.
#[tokio::test]
async fn folders_of_format_3_keep_their_feed_and_give_back_what_was_held() {
    let (dir, mut rows) = (unpack_without_markers("format-3.tar.gz", "a4cb5812d0954515"), committed_rows());
    rows.extend([("tickets".into(), "19".into()), ("balance".into(), "11".into())]);
    check(&dir, &THREE_NODES, rows.clone()).await;
    rows.insert("seat".into(), "bob".into());
    let (_nodes, db) = start(dir.path(), &THREE_NODES, &dir.path().join("nodes.log")).await;
    let saved = |name: &str| fs::read_to_string(dir.path().join(name)).unwrap();

    check_feed(&db, &saved("watch.jsonl")).await;

    for name in ["checkpointed", "logged"] {
        let handle = saved(&format!("{name}.handle")).trim().parse().unwrap();
        let error = db.resume(handle).await.err().unwrap();
        assert!(error.to_string().contains("restarted together"), "{error}");
    }
    let mut rival = db.begin().await.unwrap();
    rival.lock(["{B}/checkpointed", "{C}/checkpointed", "{B}/logged", "{C}/logged"]).await.unwrap();
    until(async || rival.take("tickets", 19).await.ok()).await;
    assert!(matches!(rival.take("tickets", 1).await, Err(Error::Insufficient { .. })));
    rival.commit().await.unwrap();
    rows.insert("tickets".into(), "0".into());
    assert_eq!(all_rows(&db).await, rows);
}

/// The same load as for format 3. The holds have also read two rows, and outlive the stop of all nodes.
#[tokio::test]
async fn folders_of_format_4_keep_their_feed_and_their_detached_holds() {
    let cluster = "20e631c8efa69548";
    let (dir, mut rows) = (unpack("format-4.tar.gz"), committed_rows());
    (1..=3).for_each(|node| leave_lease_clocks(&marker(&dir, cluster, node)));
    rows.extend([("tickets".into(), "19".into()), ("balance".into(), "11".into())]);
    check(&dir, &THREE_NODES, rows.clone()).await;
    rows.insert("seat".into(), "bob".into());
    let (_nodes, db) = start(dir.path(), &THREE_NODES, &dir.path().join("nodes.log")).await;
    let saved = |name: &str| fs::read_to_string(dir.path().join(name)).unwrap();
    check_feed(&db, &saved("watch.jsonl")).await;

    let mut rival = db.begin().await.unwrap();
    rival.put("table/002", "changed");
    rival.commit().await.unwrap();
    rows.insert("table/002".into(), "changed".into());
    for name in ["checkpointed", "logged"] {
        let handle = saved(&format!("{name}.handle")).trim().parse().unwrap();
        let mut blind = db.resume(handle).await.unwrap();
        blind.put("table/002", "unseen");
        assert_eq!(
            blind.detach(std::time::Duration::from_secs(60)).await,
            Err(Error::StaleWrite { key: "table/002".into() })
        );
        blind.give_back().await.unwrap();
        let mut hold = db.resume(handle).await.unwrap();
        assert_eq!(hold.get("table/002").await, Ok(Some("changed".into())));
        hold.put(format!("{{B}}/{name}"), "paid");
        hold.commit().await.unwrap();
        rows.extend([(format!("{{B}}/{name}"), "paid".into()), (format!("{{C}}/{name}"), format!("{name}-order"))]);
    }
    rows.insert("tickets".into(), "14".into());
    assert_eq!(all_rows(&db).await, rows);
}

/// `formats/write-files` has made them.
#[tokio::test]
async fn the_sample_files_of_each_format_open_whole() {
    for format in leasehold_proto::format::FIRST..leasehold_proto::format::NEXT {
        let dir = unpack(&format!("../../../../formats/{format}/files.tar.gz"));
        let saved = |name: &str| fs::read_to_string(dir.path().join(name)).unwrap().trim().to_owned();
        leave_lease_clocks(&marker(&dir, &saved("cluster"), 1));
        let mut rows = committed_rows();
        rows.remove("seat");
        rows.insert("basket".into(), "full".into());
        let bucket = format!("file://{}/encrypted", dir.path().display());
        for (number, backup) in [&["backup"][..], &["followed"], &[&bucket, "--key-file", "key"]].iter().enumerate() {
            let options = Options {
                binary: Some(BINARY.into()),
                nodes: 1,
                shards: 1,
                ..Options::new(dir.path().join(format!("restored-{number}")))
            };
            let cluster = Cluster::start(options).unwrap();
            let mut restore = Command::new(BINARY);
            restore.args(["restore", "--endpoints", &cluster.node(0).address]).args(*backup).current_dir(&dir);
            let output = restore.output().unwrap();
            assert!(output.status.success(), "{output:?}");
            assert_eq!(all_rows(&Client::builder().connect(cluster.endpoints()).await.unwrap()).await, rows);
        }
        let (_node, db) = start(dir.path(), &[("node", "sample.invalid:7400")], &dir.path().join("node.log")).await;
        db.resume(saved("handle").parse().unwrap()).await.unwrap().commit().await.unwrap();
        rows.insert("seat".into(), "ann".into());
        assert_eq!(all_rows(&db).await, rows);
    }
}

/// The cursors that an earlier build's `watch --json` printed lead to the commits that it printed.
async fn check_feed(db: &Client, printed: &str) {
    let lines: Vec<Value> = printed.lines().map(|line| line.parse().unwrap()).collect();
    let commits: Vec<_> = lines.iter().filter(|line| line.get("writes").is_some()).collect();
    assert_eq!(commits.len(), 417);
    for (line, skipped) in [(&lines[0], 0), (commits[399], 400)] {
        let cursor: Cursor = line["cursor"].as_str().unwrap().parse().unwrap();
        let mut watch = db.watch(Range::prefix(""), cursor).await.unwrap();
        for old in &commits[skipped..] {
            let new = watch.next().await.unwrap();
            let writes =
                new.writes.iter().map(|(key, value)| json!({ "key": text(key), "value": value.as_deref().map(text) }));
            assert_eq!(new.commit_ts.0.to_string(), old["commit_ts"].to_string().trim_matches('"'));
            assert_eq!(writes.collect::<Value>(), old["writes"]);
        }
    }
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| contents(&entry.unwrap().path())).collect(),
        Err(_) => [(path.into(), fs::read(path).unwrap())].into(),
    }
}

#[test]
fn a_folder_is_not_upgraded_while_a_peer_runs_the_old_build() {
    refuses_to_upgrade(unpack("format-3.tar.gz"), "c.invalid:7400");
}

#[test]
fn a_folder_with_a_damaged_log_is_not_upgraded_early_either() {
    let dir = unpack("format-3.tar.gz");
    let (segment, mut bytes) = contents(&dir.path().join("a/log")).pop_first().unwrap();
    let middle = bytes.iter().rposition(|&byte| byte != 0).unwrap() / 2;
    bytes[middle..][..4_096].iter_mut().for_each(|byte| *byte ^= 1);
    fs::write(segment, bytes).unwrap();
    refuses_to_upgrade(dir, "c.invalid:7400");
}

#[test]
fn a_folder_whose_log_is_damaged_from_its_start_is_not_upgraded_early() {
    let dir = unpack("format-3.tar.gz");
    for (segment, mut bytes) in contents(&dir.path().join("a/log")) {
        bytes.iter_mut().for_each(|byte| *byte ^= 1);
        fs::write(segment, bytes).unwrap();
    }
    refuses_to_upgrade(dir, "node 3 at 127.0.0.1");
}

#[test]
fn an_old_folder_that_has_lost_its_log_knows_no_peer_and_opens() {
    let dir = unpack("format-3.tar.gz");
    let folder = dir.path().join("a");
    fs::remove_dir_all(folder.join("log")).unwrap();
    let (mut command, address) = (Command::new(BINARY), free_address());
    command.arg("node").arg("--dir").arg(&folder).args(["--listen", &address]);
    command.stdout(Stdio::null()).stderr(Stdio::null());
    let mut node = Process::spawn(command).unwrap();
    eventually("it is upgraded", || {
        assert_eq!(node.exit_status(), None);
        // Neither an old client nor a new node holds it up.
        dial(&address, &old_hello(None));
        dial(&address, &Hello::new(0, Some(2), Lane::Work).frame());
        folder.join(format_file()).exists()
    });
}

fn old_hello(node: Option<u64>) -> Vec<u8> {
    Hello { format: 4, ..Hello::new(0, node, Lane::Work) }.frame()
}

fn dial(address: &str, hello: &[u8]) {
    let _ = TcpStream::connect(address).and_then(|mut socket| socket.write_all(hello));
}

/// Like a node of the old build, the peer both answers and dials.
fn refuses_to_upgrade(dir: TempDir, peer: &str) {
    let old_peer = TcpListener::bind("127.0.0.1:0").unwrap();
    let (folder, log) = (dir.path().join("a"), dir.path().join("a.log"));
    let before = contents(&folder);
    let (mut command, address) = (Command::new(BINARY), free_address());
    command.args(["node", "--listen", &address, "--advertise", "a.invalid:7400", "--dir"]).arg(&folder);
    let routes = format!("b.invalid:7400={},c.invalid:7400={}", free_address(), old_peer.local_addr().unwrap());
    command.env("LEASEHOLD_ROUTES", routes).stderr(File::create(&log).unwrap());
    let _node = Process::spawn(command).unwrap();
    let _greeter = std::thread::spawn(move || {
        let (mut socket, _) = old_peer.accept().unwrap();
        socket.write_all(&old_hello(Some(3))).unwrap();
        socket
    });

    let said = || fs::read_to_string(&log).unwrap();
    eventually("it says what to do", || {
        assert!(!folder.join(format_file()).exists(), "it has upgraded its folder");
        dial(&address, &old_hello(Some(3)));
        said().contains("stop every node")
    });
    assert!(said().contains(peer) && said().contains("formats up to 4"), "{}", said());
    assert!(contents(&folder) == before);
}
