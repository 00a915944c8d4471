//! No JSON number is too large for a double, and what is printed is accepted back.

mod cli_support;

use cli_support::{Site, Talk, eventually, timestamp};
use serde_json::Value;

/// The backup of an empty cluster that had run for 200 days. Restoring it moves the timestamps on.
const AGED: &[u8] =
    b"leasehold-backup\x01\0\0\0\x0b\0\0\0\x01\x80\x80\x80\x80\xc3\xa0\xdd\x7d\0\0\x2a\x50\x62\x69\x68\x8f\x4b\x6a";

fn survives_a_double(value: &Value) -> bool {
    match value {
        Value::Number(number) => number.as_f64().unwrap().abs() < 2f64.powi(53),
        Value::Array(items) => items.iter().all(survives_a_double),
        Value::Object(fields) => fields.values().all(survives_a_double),
        _ => true,
    }
}

#[test]
fn an_old_clusters_timestamps_and_large_amounts_are_strings() {
    let site = Site::start(1, 2);
    std::fs::write(site.folder.path().join("aged"), AGED).unwrap();
    let mut printed = vec![site.report(&["restore", "aged"])];
    let mut follower = Talk::start(site.command(&["backup", "--follow", "kept", "--json"]));
    printed.push(follower.answer());
    let put = site.report(&["put", "left", &i64::MAX.to_string()]);
    assert!(timestamp(&put["commit_ts"]) > 1 << 53);

    let (mut ann, amount) = (site.shell(&[]), ((1u64 << 60) + 1).to_string());
    printed.extend([ann.ok(&["begin"]), ann.ok(&[&format!("take left {amount}")])]);
    let locks = site.report(&["locks"]);
    assert_eq!(locks["locks"][0]["reserved"], amount);
    let commit = ann.ok(&["commit"]);

    // With its quotes, as `jq .commit_ts` prints it.
    let quoted = put["commit_ts"].to_string();
    let from = format!("{quoted}@{}", site.report(&["status"])["cluster"]);
    assert!(site.refused(&["watch", "--from", &quoted]).contains(&from.replace('"', "")));
    let seen = Talk::start(site.command(&["watch", "--json", "--from", &from])).answer();
    assert_eq!(seen["commit_ts"], commit["commit_ts"]);
    let check = ["restore", "kept", "--check", "--until", &quoted, "--json"];
    let checked = eventually(|| site.run(&check), |ran| ran.code == 0).lines().remove(0);
    assert_eq!(checked["timestamp"], put["commit_ts"]);

    printed.extend([put, locks, commit, seen, checked, site.report(&["backup", "file"]), site.report(&["status"])]);
    printed.iter().for_each(|line| assert!(survives_a_double(line), "{line}"));
}
