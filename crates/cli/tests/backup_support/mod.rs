//! Fills a cluster, and backs it up.
#![allow(dead_code)]

use crate::cli_support::{Site, Talk, eventually, run, timestamp};
use serde_json::json;
use std::ops::Range;
use std::time::Duration;

pub const MARKER: &str = r"\x00leasehold/unfinished-restore";

/// Lines for `import`. Without a value they delete.
pub fn lines(prefix: &str, rows: Range<u32>, value: Option<&str>) -> String {
    let value = |row| value.map(|value| format!("{value} {row:200}"));
    rows.map(|row| format!("{}\n", json!({ "key": format!("{prefix}{row}"), "value": value(row) }))).collect()
}

pub fn import(site: &Site, lines: &str) {
    let ran = run(site.command(&["import", "--overwrite", "--rate-mib", "999"]), lines.as_bytes());
    assert_eq!(ran.code, 0, "{ran:?}");
}

/// A folder that the nodes read and write themselves, as they would a bucket.
pub fn shared(site: &Site, name: &str) -> String {
    format!("file://{}", site.folder.path().join(name).display())
}

pub fn follow(site: &Site, url: &str) -> Talk {
    let mut follower = Talk::start(site.command(&["backup", "--follow", url]));
    assert!(follower.line().starts_with("Following"));
    follower
}

/// Gives the write's timestamp, once the backup has it.
pub fn kept(site: &Site, url: &str, key: &str) -> String {
    let at = timestamp(&site.report(&["put", key, "kept"])["commit_ts"]);
    eventually(|| site.report(&["restore", url, "--check"]), |report| timestamp(&report["timestamp"]) >= at);
    at.to_string()
}

/// A file or folder that the command reads and writes, from any site.
pub fn local(site: &Site, name: &str) -> String {
    site.folder.path().join(name).display().to_string()
}

/// The timestamps of a continuous backup's whole bases.
pub fn bases(place: &str) -> Vec<u64> {
    use leasehold_backup::{Archive, Manifest, Store};
    let store = if place.starts_with("file://") { Store::bucket(place).unwrap() } else { Store::Folder(place.into()) };
    let read = async { Manifest::read(&Archive::find(store, None).await.unwrap().unwrap()).await.unwrap().unwrap() };
    let manifest = tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(read);
    manifest.bases.iter().map(|base| base.summary.timestamp.0).collect()
}

/// A transaction that holds up whatever writes the key.
pub fn hold(site: &Site, key: &str) -> Talk {
    let mut holder = site.shell(&["--lease", "5m"]);
    holder.ok(&["begin", &format!("lock {key}")]);
    holder
}

/// A lock that even a closed shard grants.
pub struct Gate {
    pub txn: leasehold::Transaction,
    runtime: tokio::runtime::Runtime,
}

impl Gate {
    pub fn at(site: &Site, keys: &[&str]) -> Gate {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let lock = async {
            let db = leasehold::Client::builder().lease(Duration::from_secs(300));
            let db = db.connect(site.cluster.endpoints()).await?;
            db.see_missing_rows_as_absent();
            let mut txn = db.begin().await?;
            txn.lock(keys).await.map(|_| txn)
        };
        Gate { txn: runtime.block_on(lock).unwrap(), runtime }
    }

    pub fn commit(self) {
        self.runtime.block_on(async { self.txn.commit().await }).unwrap();
    }
}

/// Writes or deletes a row although its shard is closed.
pub fn smuggle(site: &Site, key: &str, value: Option<&str>) {
    let mut gate = Gate::at(site, &[key]);
    match value {
        Some(value) => gate.txn.put(key, value),
        None => gate.txn.delete(key),
    }
    gate.commit();
}

/// Starts a restore that must wait for each of the keys. One into an empty cluster is refused beside a lock, so it waits
/// for its marker, with the shards closed, until they are taken.
pub fn start_held<const N: usize>(site: &Site, restore: &[&str], keys: [&str; N]) -> (Talk, [Gate; N]) {
    let (start, gates) = (|| Talk::start(site.command(restore)), || keys.map(|key| Gate::at(site, &[key])));
    let is_partial = restore.iter().any(|flag| flag.starts_with("--shard") || flag.starts_with("--prefix"));
    if is_partial || !site.ok(&["scan", "--limit", "1"]).is_empty() {
        let gates = gates();
        return (start(), gates);
    }
    let (marker, restore) = (Gate::at(site, &["\0leasehold/unfinished-restore"]), start());
    wait_for_a_waiter(site);
    let gates = gates();
    marker.commit();
    let is_marker = |lock: &serde_json::Value| lock["key"] == MARKER;
    eventually(|| site.report(&["locks"]), |it| !it["locks"].as_array().unwrap().iter().any(is_marker));
    (restore, gates)
}

/// When the run that has the cluster's restore took it, and how far that has come.
pub fn progress(site: &Site) -> (leasehold::Timestamp, leasehold::proto::restore::Progress) {
    use leasehold::proto::{META, Request, Response, format::New, restore};
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let db = runtime.block_on(leasehold::Client::connect(site.cluster.endpoints())).unwrap();
    let reply = runtime.block_on(db.call_leader(META, Request::Restores(New(None)))).unwrap();
    let Response::Restores(record) = reply.response else { panic!("{reply:?}") };
    let restore::ClusterRestore { owner, phase: restore::Phase::Loading(progress), .. } = record.0.cluster.unwrap()
    else {
        panic!("it is not loading")
    };
    (owner, progress)
}

pub fn exit_code(mut command: Talk) -> i32 {
    command.process.wait(Duration::from_secs(120)).unwrap().code().unwrap()
}

pub fn wait_for_a_waiter(site: &Site) {
    let has_one = |lock: &serde_json::Value| lock["waiters"].as_array().is_some_and(|it| !it.is_empty());
    eventually(|| site.report(&["locks"]), |it| it["locks"].as_array().unwrap().iter().any(has_one));
}

/// Leaves an unfinished restore of a backup that has the row `gate`.
pub fn interrupt(target: &Site, backup: &str, flags: &[&str]) {
    let (mut restore, [gate]) = start_held(target, &[&["restore", backup], flags].concat(), ["gate"]);
    wait_for_a_waiter(target);
    restore.process.kill();
    gate.commit();
}

/// Until every shard has let go of the present, apart from the snapshots that are kept.
pub fn wait_out_the_history(site: &Site) {
    use leasehold::proto::{Get, Request, Response};
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let db = runtime.block_on(leasehold::Client::connect(site.cluster.endpoints())).unwrap();
    let at = leasehold::Timestamp(runtime.block_on(db.timestamp()).unwrap().0 - 1);
    let read = || runtime.block_on(db.call_portions(db.portions(), Request::Get(Get { at, keys: Vec::new() })));
    eventually(read, |answers| answers.as_ref().is_ok_and(|all| all.iter().all(|it| *it == Response::TooOld))).unwrap();
}
