//! Fills a cluster, and backs it up.
#![allow(dead_code)]

use crate::cli_support::{Site, Talk, eventually, run, timestamp};
use serde_json::json;
use std::ops::Range;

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
