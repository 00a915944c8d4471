//! Loading in bulk: the client's loader, `restore`, `import` and `delete --prefix`.

mod backup_support;
mod cli_support;
mod client_support;

use backup_support::{follow, import, kept, lines, shared, start_held, wait_for_a_waiter};
use cli_support::{Site, Talk, eventually, run};
use client_support::Store;
use leasehold::{Client, Key, Value};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::json;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;

async fn rows(db: &Client) -> BTreeMap<Key, Value> {
    db.snapshot().await.unwrap().scan(.., usize::MAX).await.unwrap().into_iter().collect()
}

#[tokio::test]
async fn a_loader_leaves_each_keys_last_write_whatever_their_order() {
    let (store, mut rng, mut expected) = (Store::small().await, SmallRng::seed_from_u64(1), BTreeMap::new());
    // The first batch of its shard waits in line, and later ones would overtake it.
    let mut holder = store.db.begin().await.unwrap();
    holder.lock(["held"]).await.unwrap();
    let mut loader = store.db.loader();
    let load = async {
        loader.delete("held").await.unwrap();
        loader.put("{held}/neighbour", "").await.unwrap();
        expected.insert("{held}/neighbour".into(), Value::new());
        for write in 0..6_000 {
            let key = Key::from(format!("row/{}", rng.random_range(0..1_500)));
            if rng.random_ratio(1, 5) {
                loader.delete(&key).await.unwrap();
                expected.remove(&key);
            } else {
                let value = Value::from(format!("{write:1000}"));
                loader.put(&key, &value).await.unwrap();
                expected.insert(key, value);
            }
        }
        assert!(loader.put("", "x").await.is_err() && loader.put("large", vec![0; 2 << 20]).await.is_err());
        loader.flush().await.unwrap();
    };
    let release = async {
        let waiters = async || {
            let asked = store.db.call_leader(store.db.map().shard_of(b"held"), leasehold::proto::Request::Activity);
            matches!(asked.await.unwrap().response, leasehold::proto::Response::Activity(it) if it.waiters > 0)
        };
        while !waiters().await {}
        assert!(store.get("{held}/neighbour").await.is_some(), "only the locked row waits");
        holder.put("held", "ann");
        holder.commit().await.unwrap();
    };
    tokio::join!(load, release);
    assert!(rows(&store.db).await == expected);
}

#[test]
fn a_restore_goes_on_through_a_split_a_crash_and_its_own_end_and_equals_the_source() {
    let (source, mut target) = (Site::start(1, 3), Site::start(3, 2));
    let url = &shared(&source, "kept");
    import(&source, &(lines("row/", 0..3_000, Some("base")) + &lines("gate/", 0..1, Some("base"))));
    source.ok(&["put", "basket", "A1", "--ttl", "1h"]);
    let _follower = follow(&source, url);
    import(&source, &(lines("row/", 2_000..4_000, Some("changed")) + &lines("row/", 1_500..2_500, None)));
    let until = kept(&source, url, "gate/1");
    let expected = source.ok(&["scan", "--json"]);

    // A lock holds the restore up in the base, and another in the commits.
    let (mut restore, [in_base, in_commits]) = start_held(&target, &["restore", url], ["gate/0", "gate/1"]);
    wait_for_a_waiter(&target);
    target.ok(&["split", "--to", "3"]);
    let leader = eventually(|| target.cluster.leader(0), Option::is_some).unwrap();
    target.cluster.kill(leader);
    target.cluster.restart(leader).unwrap();
    in_base.commit();
    eventually(|| backup_support::progress(&target).1.stage, |&stage| stage == 1);
    restore.process.kill();
    in_commits.commit();
    eventually(|| target.run(&["status"]).out, |it| it.contains("is unfinished") && it.contains("needs attention"));

    source.ok(&["backup", "other"]);
    let other = source.folder.path().join("other");
    assert!(target.refused(&["restore", other.to_str().unwrap(), "--overwrite"]).contains("unfinished restore"));
    assert!(target.refused(&["restore", url, "--before", &until]).contains("unfinished restore"));
    let half = &shared(&target, "half");
    target.ok(&["backup", half]);
    assert!(source.refused(&["restore", half, "--overwrite"]).contains("--incomplete"));
    (0..20).for_each(|row| assert_eq!(target.report(&["get", &format!("row/{row}")])["kind"], "damaged"));
    // It keeps to its moment, and does not load the base again.
    kept(&source, url, "later");
    backup_support::smuggle(&target, "row/0", None);
    let refusal = target.refused(&["restore", url]);
    target.ok(&["restore", url, "--until", refusal.trim_end().rsplit_once("add --until ").expect(&refusal).1]);
    eventually(|| target.run(&["status"]).out, |it| it.contains("is healthy"));
    assert_eq!(target.run(&["get", "row/0"]).code, 3);
    import(&target, &lines("row/", 0..1, Some("base")));
    assert!(target.ok(&["scan", "--json"]) == expected);
}

/// A link to itself stands for a bad sector.
#[test]
fn a_part_that_nobody_can_read_is_damage_and_the_last_good_moment_is_named() {
    let (source, target) = (Site::start(1, 1), Site::start(1, 1));
    let url = &shared(&source, "live");
    let mut follower = follow(&source, url);
    kept(&source, url, "early");
    let folder = source.folder.path().join("live/changes/parts");
    let list = || Vec::from_iter(fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path()));
    let sound = list();
    kept(&source, url, "late");
    follower.process.kill();
    for part in list().into_iter().filter(|part| !sound.contains(part)) {
        fs::remove_file(&part).unwrap();
        std::os::unix::fs::symlink(&part, &part).unwrap();
    }
    let said = target.refused(&["restore", url]);
    assert!(said.contains("--until"), "{said}");
}

#[test]
fn a_part_that_is_missing_damaged_or_foreign_is_named_and_nothing_is_written() {
    let (source, target) = (Site::start(1, 2), Site::start(1, 3));
    import(&source, &lines("row/", 0..500, Some("base")));
    let [own, foreign] = ["own", "foreign"].map(|name| {
        source.ok(&["backup", &shared(&source, name)]);
        fs::read_dir(source.folder.path().join(name).join("base/parts")).unwrap().last().unwrap().unwrap().path()
    });
    let (whole, url) = (fs::read(&own).unwrap(), &shared(&source, "own"));
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for bytes in [Some(flipped), Some(whole[..whole.len() - 1].into()), fs::read(foreign).ok(), None] {
        bytes.map_or_else(|| fs::remove_file(&own), |bytes| fs::write(&own, bytes)).unwrap();
        for flags in [&[][..], &["--prefix", "row/"]] {
            let said = target.refused(&[&["restore", url], flags].concat());
            assert!(said.contains(own.file_name().unwrap().to_str().unwrap()), "{said}");
            assert!(said.contains("nothing was written") && target.ok(&["scan"]).is_empty(), "{said}");
        }
    }
    fs::write(own, whole).unwrap();
    target.ok(&["restore", url]);
    assert!(target.ok(&["scan"]) == source.ok(&["scan"]));
}

#[test]
fn a_prefix_is_restored_to_its_moment_by_writing_only_what_differs() {
    let site = Site::start(1, 3);
    let url = &shared(&site, "kept");
    let both = |rows: Range<u32>, value| lines("price/", rows.clone(), value) + &lines("{show}/", rows, value);
    import(&site, &(both(0..100, Some("base")) + &lines("price", 0..5, Some("base"))));
    let _follower = follow(&site, url);
    import(&site, &(both(0..10, None) + &both(90..120, Some("good"))));
    let good = ["price/", "{show}/"].map(|prefix| (prefix, site.ok(&["scan", "--prefix", prefix])));
    site.ok(&["put", "basket", "A1", "--ttl", "1h"]);
    let bad = kept(&site, url, "deploy");
    import(&site, &(both(5..15, Some("bad")) + &both(80..100, None) + &lines("price", 0..9, Some("newer"))));
    kept(&site, url, "order");
    let others = site.ok(&["scan", "price0", "q"]);

    for (prefix, good) in good {
        let restore = ["restore", url, "--prefix", prefix, "--before", &bad];
        let counts = || {
            let report = site.report(&restore);
            json!([report["written"], report["deleted"], report["unchanged"]])
        };
        let listed = site.ok(&[&restore[..], &["--dry-run"]].concat());
        assert!(listed.contains(&format!("delete\t{prefix}5\n")) && listed.lines().count() == 31, "{listed}");
        assert_eq!(counts(), json!([25, 5, 85]));
        assert!(site.ok(&["scan", "--prefix", prefix]) == good);
        assert_eq!(counts(), json!([0, 0, 110]));
    }
    assert!(site.ok(&["scan", "price0", "q"]) == others && site.ok(&["get", "order"]) == "kept\n");
    site.ok(&["delete", "basket"]);
    let differing = site.run(&["restore", url, "--prefix", "basket", "--before", &bad, "--dry-run", "--json"]).lines();
    assert_eq!(differing, [json!({ "key": "basket", "value": "A1", "ttl": 3600 })]);
    assert!(site.refused(&["restore", url, "--prefix", ""]).contains("empty"));
}

#[test]
fn import_loads_what_scan_prints_and_stops_at_a_bad_line() {
    let (source, target) = (Site::start(1, 2), Site::start(1, 3));
    assert_eq!(source.script("put \\x00\\xff ''\nput 'a \"b\" é' \\\\n\\n\n").code, 0);
    let large = Vec::from_iter((0..1 << 20).map(|at| at as u8));
    assert_eq!(run(source.command(&["put", "large", "--file", "-"]), &large).code, 0);
    source.ok(&["put", "basket", "A1", "--ttl", "1h"]);
    let printed = source.ok(&["scan", "--json"]);
    fs::write(target.folder.path().join("rows"), format!("\u{feff}{}", printed.replace('\n', "\r\n\n").trim_end()))
        .unwrap();
    assert_eq!(target.report(&["import", "rows"])["rows"], 4);
    assert!(target.ok(&["scan", "--json"]) == printed);
    assert!(printed.contains(r#""ttl":3600"#));
    assert!(target.refused(&["import", "rows"]).contains("has rows already"));
    assert!(run(target.command(&["import", "--overwrite"]), b"\xff\xfe{\0").err.contains("UTF-16"));

    let long = json!({ "key": "k".repeat(5_000), "value": "" }).to_string();
    let bad =
        [r#"{"key":"k"}"#, r#"{"key":"k","value":7}"#, r#"{"key":"","value":""}"#, r#"{"key":"k","value":"\\q"}"#];
    let more = [
        r#"{"key":"k","value":"","tll":5}"#,
        r#"["k","v",null]"#,
        r#"{"key":"k","val"#,
        "k\tv",
        &long,
        r#"{"key":"k","value":"","ttl":4000000000}"#,
    ];
    for (number, bad) in bad.into_iter().chain(more).enumerate() {
        let (prefix, first) = (format!("try{number}/"), if number == 0 { &printed[..] } else { "\n\n\n\n" });
        let input = format!("{first}{}{bad}\n{}", lines(&prefix, 0..2, Some("")), lines(&prefix, 2..4, Some("")));
        let ran = run(target.command(&["import", "--overwrite"]), input.as_bytes());
        assert!(ran.code == 1 && ran.err.contains("line 7 of standard input"), "{bad}: {}", ran.err);
        assert_eq!(target.ok(&["scan", "--prefix", &prefix]).lines().count(), 2);
    }
}

#[test]
fn delete_removes_a_prefix_and_no_neighbour() {
    let site = Site::start(1, 3);
    import(&site, &(lines("show/1", 0..3, Some("")) + &lines("show/1.", 0..3, Some(""))));
    let others = site.ok(&["scan"]);
    import(&site, &lines("show/1/", 0..9_000, Some("")));
    assert!(site.refused(&["delete", "--prefix", ""]).contains("empty"));
    assert_eq!(site.report(&["delete", "--prefix", "show/1/"]), json!({ "ok": true, "deleted": 9_000 }));
    assert_eq!(site.ok(&["scan"]), others);
    assert_eq!(site.ok(&["delete", "--prefix", "show/1/"]), "Deleted 0 rows.\n");
}

#[tokio::test]
async fn a_continuous_backup_outlives_a_rival_that_gets_only_an_entry_of_the_base() {
    use leasehold_backup::{Archive, BaseEntry, Entries, Journal, Position};
    let site = Site::start(1, 1);
    import(&site, &lines("row/", 0..20, Some(&"x".repeat(100_000))));
    // The rival may come too late, and then tries another place.
    for place in 0..20 {
        let url = &shared(&site, &format!("place{place}"));
        let mut backup = Talk::start(site.command(&["backup", "--follow", url, "--rate-mib", "1"]));
        eventually(|| std::path::Path::new(&url["file://".len()..]).join("base/journal/0000000001").exists(), |it| *it);
        let archive = Archive::find(leasehold_backup::Store::bucket(url).unwrap(), None).await.unwrap().unwrap();
        let Entries::<BaseEntry> { read, end, .. } =
            Entries::after(&archive, "base", Position::default()).await.unwrap();
        let journal = Journal::open(&archive, "base", end).unwrap();
        if read.len() == 1 && journal.append(end, journal.entry(end, &read[0].0).unwrap()).await.is_ok() {
            assert!(backup.line().starts_with("Following"));
            let target = Site::start(1, 1);
            target.ok(&["restore", url]);
            assert!(target.ok(&["scan", "--json"]) == site.ok(&["scan", "--json"]));
            return;
        }
    }
    panic!("the rival never got an entry");
}
