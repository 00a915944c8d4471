//! Data folders that earlier builds wrote open whole. The scripts in `old_data` made them, and killed their nodes at the end.

mod server_support;

use leasehold::{Client, Range};
use leasehold_local::{Process, free_ports};
use server_support::*;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Stdio};

fn row(prefix: &str, n: usize, width: usize) -> (String, String) {
    (format!("{prefix}/{n:03}"), format!("{prefix}-{n:0width$}"))
}

/// Those under `table/` are in tables, apart from the last few, and those under `log/` only in the log.
fn committed_rows() -> BTreeMap<String, String> {
    let in_tables = (2..300).map(|n| row("table", n, if n < 100 { 500 } else { 1_000 }));
    in_tables.chain((0..10).map(|n| row("log", n, 3))).chain([("seat".into(), "free".into())]).collect()
}

/// Each node comes with its folder and the address that it advertised. It opens them twice, with a commit in between.
async fn check(archive: &str, cluster: &str, nodes: &[(&str, &str)], mut expected: BTreeMap<String, String>) {
    let (dir, archive) =
        (tempfile::tempdir().unwrap(), format!("{}/tests/old_data/{archive}", env!("CARGO_MANIFEST_DIR")));
    let unpacked = Command::new("tar").args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(dir.path()).status();
    assert!(unpacked.unwrap().success());
    for node in 1..=nodes.len() {
        // The marker of an earlier run would show this folder to be an old copy.
        let _ =
            fs::remove_file(format!("/dev/shm/leasehold-{}/{cluster}-{node}", dir.path().metadata().unwrap().uid()));
    }
    let log = dir.path().join("nodes.log");
    let has_logged = |words: &str| fs::read_to_string(&log).unwrap().contains(words);

    for buyer in ["ann", "bob"] {
        let (_nodes, db) = start(dir.path(), nodes, &log).await;
        eventually("the transaction in the checkpoint has expired", || has_logged("name=\"left open\""));
        let rows = db.snapshot().await.unwrap().scan(Range::prefix(""), 1_000).await.unwrap();
        let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
        assert_eq!(BTreeMap::from_iter(rows.iter().map(|(key, value)| (text(key), text(value)))), expected);

        let mut txn = db.begin().await.unwrap();
        txn.lock(["seat", "{C}/committed", "{B}/committed", "{C}/undecided", "{B}/undecided"]).await.unwrap();
        txn.put("seat", buyer);
        txn.commit().await.unwrap();
        expected.insert("seat".into(), buyer.into());
    }
    assert!(!has_logged("damaged"));
    assert!(nodes.iter().all(|(folder, _)| dir.path().join(folder).join("leasehold-format-3").exists()));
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
    check("0.1.0.tar.gz", "5241b8b6f858c4d8", &[("node", "old.invalid:7400")], committed_rows()).await;
}

/// One prewrite is in a log, and its verdict in the other node's tables. Another is in a checkpoint, and has no verdict.
#[tokio::test]
async fn folders_of_format_2_finish_the_commits_that_they_were_in() {
    let mut rows = committed_rows();
    rows.extend((0..110).map(|n| row("{C}", n, if n < 100 { 1_000 } else { 3 })));
    rows.extend([("{C}/committed".into(), "paid-1".into()), ("{B}/committed".into(), "paid-2".into())]);
    check("format-2.tar.gz", "34df9fa7d483846c", &[("a", "a.invalid:7400"), ("b", "b.invalid:7400")], rows).await;
}
