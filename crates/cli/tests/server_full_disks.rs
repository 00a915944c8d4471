//! Nodes on small disks, which fill. Each is a tmpfs that only its node sees.
#![cfg(target_os = "linux")]

mod backup_support;
mod cli_support;
mod server_support;

use leasehold::{Client, Error};
use leasehold_local::{Cluster, Options};
use server_support::*;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Output;
use std::time::Duration;

const DISK_MIB: usize = 160;
const ROW_BYTES: usize = 128 << 10;

fn start(dir: &Path, history: Duration) -> Cluster {
    let (binary, mount) = (dir.join("leasehold"), format!("mount -t tmpfs -o size={DISK_MIB}m tmpfs \"$3\""));
    let script = format!(
        "#!/bin/sh\nexec unshare -rm sh -c 'mkdir -p \"$3\" && {mount} && exec \"$0\" \"$@\"' {BINARY:?} \"$@\"\n"
    );
    std::fs::write(&binary, script).unwrap();
    std::fs::set_permissions(&binary, PermissionsExt::from_mode(0o755)).unwrap();
    Cluster::start(Options { binary: Some(binary), history: Some(history), ..options(&dir.join("cluster"), 3) })
        .unwrap()
}

fn command(cluster: &Cluster, args: &[&str]) -> Output {
    run(&[args, &["--endpoints", &cluster.endpoints().join(",")]].concat())
}

fn status(cluster: &Cluster) -> String {
    String::from_utf8(command(cluster, &["status"]).stdout).unwrap()
}

async fn put(db: &Client, row: usize) -> Result<(), Error> {
    let mut txn = db.begin().await?;
    txn.put(format!("row/{row}"), vec![row as u8; ROW_BYTES]);
    txn.commit().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disks_refuse_new_writes_until_deleted_rows_have_been_collected() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut cluster = start(dir.path(), Duration::from_secs(3));
    let db = Client::connect(cluster.endpoints()).await.unwrap();
    let mut ann = db.begin().await.unwrap();
    ann.lock(["seat"]).await.unwrap();

    let mut rows = 0;
    while !(rows % 16 == 0 && status(&cluster).contains("Shards 0-2: refusing new writes, because")) {
        let outcome = put(&db, rows).await;
        assert!(matches!(outcome, Ok(()) | Err(Error::DiskFull { .. })), "{outcome:?}");
        rows += 1;
        assert!(rows * ROW_BYTES < DISK_MIB << 20, "{}", status(&cluster));
    }
    let said = String::from_utf8(command(&cluster, &["put", "one", "more"]).stderr).unwrap();
    assert!(said.contains("are full, so it refuses new writes"), "{said}");

    ann.put("seat", "ann");
    ann.commit().await.unwrap();
    assert_eq!(db.snapshot().await.unwrap().get("row/1").await.unwrap().unwrap(), vec![1; ROW_BYTES]);
    let mut sweep = db.begin().await.unwrap();
    (0..rows).step_by(2).for_each(|row| sweep.delete(format!("row/{row}")));
    sweep.commit().await.unwrap();

    for row in (0..rows / 4).step_by(2) {
        until(async || put(&db, row).await.ok()).await;
    }
    eventually("the disks have room", || command(&cluster, &["status"]).status.success());
    assert_eq!(db.snapshot().await.unwrap().get("row/7").await.unwrap().unwrap(), vec![7; ROW_BYTES]);
    assert!(cluster.reap_any().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_whose_disk_another_program_has_filled_stays_up_and_catches_up_later() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut cluster = start(dir.path(), Duration::from_secs(600));
    let db = Client::connect(cluster.endpoints()).await.unwrap();
    let folder = format!("/proc/{}/root{}", cluster.node(0).pid, cluster.node(0).dir.display());
    eventually("it has its spare segments", || Path::new(&folder).join("log/0000000003.segment").exists());
    eventually("all is well", || command(&cluster, &["status"]).status.success());
    let ballast = Path::new(&folder).join("ballast");
    std::fs::write(&ballast, vec![1; DISK_MIB << 20]).unwrap_err();
    eventually("status says so", || status(&cluster).contains("its reserve is used up: 0"));

    // More than its log has room for.
    for row in 0..(36 << 20) / ROW_BYTES {
        put(&db, row).await.unwrap();
    }
    assert!(!status(&cluster).contains("refusing"));

    std::fs::remove_file(ballast).unwrap();
    eventually("it has caught up", || command(&cluster, &["status"]).status.success());
    assert!(cluster.reap_any().is_none());
    cluster.kill(1);
    put(&db, 0).await.unwrap();
}

#[test]
fn a_restore_of_a_shard_is_not_repeated_unasked_once_its_snapshot_is_given_up() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let site = cli_support::Site { cluster: start(folder.path(), Duration::from_secs(3)), folder };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let shard = runtime.block_on(Client::connect(site.cluster.endpoints())).unwrap().map().shard_of(b"gate");
    let flag = &format!("--shard={shard}");
    site.ok(&["put", "gate", "1"]);
    site.ok(&["backup", "night"]);
    site.ok(&["delete", "gate"]);
    backup_support::interrupt(&site, "night", &[flag]);

    let folder = format!("/proc/{}/root{}", site.cluster.node(0).pid, site.cluster.node(0).dir.display());
    eventually("it has its spare segments", || Path::new(&folder).join("log/0000000003.segment").exists());
    // The node flushes its stores as the disk fills, and may exit if it finds the last byte taken in the middle of that.
    let (ballast, disk) = (Path::new(&folder).join("ballast"), rustix::fs::statvfs(&folder).unwrap());
    std::fs::write(&ballast, vec![1; (disk.f_bavail * disk.f_frsize) as usize - (1 << 20)]).unwrap();
    let list = cli_support::eventually(|| site.run(&["snapshots"]), |ran| ran.out.contains("lost")).out;
    std::fs::remove_file(ballast).unwrap();
    eventually("the disk has room", || !status(&site.cluster).contains("its reserve is used up"));

    let name = list.split_whitespace().find(|word| word.starts_with("leasehold-restore-shard-")).unwrap();
    assert!(site.refused(&["restore", "night", flag]).contains(&format!("drop-snapshot {name}")));
    site.ok(&["drop-snapshot", name]);
    site.ok(&["restore", "night", flag]);
    assert_eq!(site.ok(&["scan"]), "gate\t1\n");
}
