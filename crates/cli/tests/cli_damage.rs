//! An operator works round damage.

mod cli_support;

use cli_support::Site;

const ROWS: usize = 20;

#[test]
fn a_backup_skips_rows_only_on_the_shard_that_is_named() {
    let site = Site::start(1, 4);
    let keys = Vec::from_iter((0..ROWS).map(|row| format!("order/{row:02}")));
    let mut holder = site.shell(&["--lease", "10m"]);
    holder.ok(&["begin", &format!("lock {}", keys.join(" "))]);
    let locks = site.report(&["locks"])["locks"].as_array().unwrap().clone();
    keys.iter().for_each(|key| _ = holder.ok(&[&format!("put {key} paid")]));
    holder.ok(&["commit"]);
    let shard = &locks[0]["shard"];

    for no_shard in ["4", "order/00"] {
        assert!(site.refused(&["backup", "rest", "--skip", no_shard, "a", "z"]).contains("shard"));
    }
    site.ok(&["backup", "rest", "--skip", &shard.to_string(), "a", "z"]);
    let new = Site::start(1, 2);
    new.ok(&["restore", site.folder.path().join("rest").to_str().unwrap()]);
    let others = locks.iter().filter(|lock| lock["shard"] != *shard);
    let others = String::from_iter(others.map(|lock| format!("{}\tpaid\n", lock["key"].as_str().unwrap())));
    assert!(!others.is_empty());
    assert_eq!(new.ok(&["scan"]), others);
}
