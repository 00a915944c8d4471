//! A data folder that release 0.1.0 wrote opens whole. `old_data/write` made it, and killed its node at the end.

mod server_support;

use leasehold::{Client, Range};
use leasehold_local::{Process, free_ports};
use server_support::*;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/old_data/0.1.0.tar.gz");
const ADVERTISED: &str = "old.invalid:7400";
const CLUSTER: &str = "5241b8b6f858c4d8";

/// Those under `table/` are in tables, apart from the last few, and those under `log/` only in the log.
fn committed_rows() -> BTreeMap<String, String> {
    let row = |prefix: &str, n: usize, width: usize| (format!("{prefix}/{n:03}"), format!("{prefix}-{n:0width$}"));
    let in_tables = (2..300).map(|n| row("table", n, if n < 100 { 500 } else { 1_000 }));
    in_tables.chain((0..10).map(|n| row("log", n, 3))).chain([("seat".into(), "free".into())]).collect()
}

#[tokio::test]
async fn a_folder_from_the_first_release_has_all_its_rows_and_its_open_transaction() {
    let dir = tempfile::tempdir().unwrap();
    let unpacked = Command::new("tar").args(["--no-same-owner", "-xzf", ARCHIVE, "-C"]).arg(dir.path()).status();
    assert!(unpacked.unwrap().success());
    // The mark of an earlier run would show this folder to be an old copy.
    let _ = fs::remove_file(format!("/dev/shm/leasehold-{}/{CLUSTER}-1", dir.path().metadata().unwrap().uid()));

    let (address, log) = (format!("127.0.0.1:{}", free_ports(1).unwrap()[0]), dir.path().join("node.log"));
    let mut command = Command::new(BINARY);
    command.args(["node", "--listen", &address, "--advertise", ADVERTISED, "--dir"]).arg(dir.path().join("node"));
    command.stdout(Stdio::null()).stderr(File::create(&log).unwrap());
    let _node = Process::spawn(command).unwrap();
    let has_logged = |words: &str| fs::read_to_string(&log).unwrap().contains(words);
    eventually("the transaction in the checkpoint has expired", || has_logged("name=\"left open\""));

    let db = Client::builder().route(ADVERTISED, &address).connect([&address]).await.unwrap();
    let rows = db.snapshot().await.unwrap().scan(Range::prefix(""), 1_000).await.unwrap();
    let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
    assert_eq!(BTreeMap::from_iter(rows.iter().map(|(key, value)| (text(key), text(value)))), committed_rows());

    let mut txn = db.begin().await.unwrap();
    txn.lock(["seat"]).await.unwrap();
    txn.put("seat", "ann");
    txn.commit().await.unwrap();
    assert!(!has_logged("damaged"));
}
