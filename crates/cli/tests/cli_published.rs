//! Published rows in backups and restores, and at their limits.

mod backup_support;
mod cli_support;

use backup_support::{Gate, exit_code, follow, kept, shared, wait_for_a_waiter, wait_out_the_history};
use cli_support::{Site, Talk, eventually};
use leasehold::limits::{MAX_PUBLISHED_BYTES, MAX_PUBLISHED_ROWS};
use leasehold::{Client, Error, HoldHandle, Range, Result};
use leasehold_local::Options;
use std::time::Duration;
use tokio::runtime::Runtime;

const HOUR: Duration = Duration::from_secs(3_600);

async fn publish(db: &Client, rows: &[(String, String)]) -> Result<HoldHandle> {
    db.begin().await?.detach_publishing(HOUR, rows.iter().cloned()).await
}

async fn count(db: &Client, prefix: &str) -> usize {
    db.snapshot().await.unwrap().scan(Range::prefix(prefix), usize::MAX).await.unwrap().len()
}

#[test]
fn a_restored_row_has_no_hold_and_expires() {
    let (site, restored, runtime) = (Site::start(1, 2), Site::start(1, 3), Runtime::new().unwrap());
    let [db, copy] =
        [&site, &restored].map(|site| runtime.block_on(Client::connect(site.cluster.endpoints())).unwrap());
    runtime.block_on(publish(&db, &[("seat/A1".into(), "held".into())])).unwrap();
    site.ok(&["put", "seat/B1", "sold"]);
    let backup = site.folder.path().join("backup");
    site.ok(&["backup", backup.to_str().unwrap()]);

    let mut watch = runtime.block_on(copy.watch(Range::prefix("seat/A"), leasehold::Since::Now)).unwrap();
    restored.ok(&["restore", backup.to_str().unwrap()]);
    assert_eq!(runtime.block_on(copy.find_hold("seat/A1")), Ok(None));
    eventually(|| runtime.block_on(count(&copy, "seat/")), |&rows| rows == 1);
    let values = [(); 2].map(|()| runtime.block_on(watch.next()).unwrap().writes.remove(0).1);
    assert_eq!(values, [Some("held".into()), None]);
    assert_eq!(runtime.block_on(count(&db, "seat/")), 2, "its ttl has run under the hold");
}

#[test]
fn a_hold_publishes_up_to_the_limits_over_all_its_detaches() {
    let (site, runtime) = (Site::start(1, 3), Runtime::new().unwrap());
    runtime.block_on(async {
        let db = Client::connect(site.cluster.endpoints()).await.unwrap();
        let many = Vec::from_iter((0..MAX_PUBLISHED_ROWS).map(|number| (format!("many/{number}"), String::new())));
        let large = vec![("large/".to_owned(), "x".repeat(MAX_PUBLISHED_BYTES - "large/".len()))];
        for (prefix, rows) in [("many/", many), ("large/", large)] {
            let mut txn = db.resume(publish(&db, &rows).await.unwrap()).await.unwrap();
            assert_eq!(count(&db, prefix).await, rows.len());
            assert!(matches!(txn.detach_publishing(HOUR, [("m", "")]).await, Err(Error::Invalid(_))));
            txn.unlock([&rows[0].0]).await.unwrap();
            let handle = txn.detach_publishing(HOUR, [("m", "")]).await.unwrap();
            db.resume(handle).await.unwrap().commit().await.unwrap();
            assert_eq!(count(&db, "m").await + count(&db, prefix).await, 0);
        }
    });
}

/// All the rows are lost. The restore's first run stops at the gate, and its repeat comes after the history has passed.
#[test]
fn to_a_shards_restore_a_published_row_is_no_applications_write() {
    let site = Site::with(|options| Options { nodes: 1, shards: 1, history: Some(Duration::from_secs(1)), ..options });
    let seats = ["held-before", "held-meanwhile", "lapsed", "not-bought", "refunded", "sold", "unlocked"];
    site.script(String::from_iter(seats.iter().chain(&["gate"]).map(|seat| format!("put {seat} ann\n"))));
    let runtime = Runtime::new().unwrap();
    let db = &runtime.block_on(Client::connect(site.cluster.endpoints())).unwrap();
    let hold = async |seat: &str| publish(db, &[(seat.into(), "held".into())]).await.unwrap();
    let resume = async |seat| db.resume(hold(seat).await).await.unwrap();
    let lapse = async |handle| db.resume(handle).await.unwrap().rollback().await.unwrap();
    runtime.block_on(hold("basket"));
    site.ok(&["backup", "night"]);
    site.script(String::from_iter(seats.iter().chain(&["gate"]).map(|seat| format!("delete {seat}\n"))));

    let before = runtime.block_on(hold("held-before"));
    let gate = Gate::at(&site, &seats[1..].iter().chain(&["gate"]).copied().collect::<Vec<_>>());
    let mut first = Talk::start(site.command(&["restore", "night", "--shard=0"]));
    wait_for_a_waiter(&site);
    first.process.kill();
    gate.commit();
    let meanwhile = runtime.block_on(async {
        site.script("put refunded bob\ndelete refunded\n");
        for seat in ["lapsed", "refunded", "lapsed", "refunded"] {
            lapse(hold(seat).await).await;
        }
        resume("not-bought").await.commit().await.unwrap();
        let mut buyer = resume("sold").await;
        buyer.put("sold", "bob");
        buyer.commit().await.unwrap();
        let mut browser = resume("unlocked").await;
        browser.lock(["other"]).await.unwrap();
        browser.unlock(["unlocked"]).await.unwrap();
        browser.detach(HOUR).await.unwrap();
        hold("held-meanwhile").await
    });
    wait_out_the_history(&site);

    let repeat = Talk::start(site.command(&["restore", "night", "--shard=0"]));
    for handle in [before, meanwhile] {
        wait_for_a_waiter(&site);
        runtime.block_on(lapse(handle));
    }
    assert_eq!(exit_code(repeat), 0);
    let rows =
        "basket held,gate ann,held-before ann,held-meanwhile ann,lapsed ann,not-bought ann,sold bob,unlocked ann,";
    assert_eq!(site.ok(&["scan"]).replace('\t', " ").replace('\n', ","), rows);
}

/// `bought` is sold after the backup, and `open` stays in its basket. `later` is put into one.
#[test]
fn a_restore_among_other_rows_writes_no_published_row_and_waits_for_no_basket() {
    let (site, runtime) = (Site::start(1, 1), Runtime::new().unwrap());
    let db = &runtime.block_on(Client::connect(site.cluster.endpoints())).unwrap();
    let hold = |seat: &str| runtime.block_on(publish(db, &[(seat.into(), "held".into())])).unwrap();
    let mut follower = follow(&site, "live");
    let ([bought, _], until) = (["seat/bought", "seat/open"].map(hold), kept(&site, "live", "price"));
    follower.process.kill();
    let bucket = &shared(&site, "bucket");
    ["night", bucket].iter().for_each(|backup| _ = site.ok(&["backup", backup]));
    assert_eq!(site.script(format!("resume {bought}\nput seat/bought sold\ncommit\n")).code, 0);
    hold("seat/later");

    for backup in [&["night"][..], &[bucket], &["live", "--until", &until]] {
        let restore = |flags: &[&str]| site.ok(&[&["restore"], backup, flags].concat());
        let listed = restore(&["--prefix=seat/", "--dry-run", "--json"]);
        assert_eq!(listed, "{\"key\":\"seat/bought\",\"value\":null}\n");
        for flags in [&["--overwrite"][..], &["--overwrite", "--shard=0"]] {
            site.ok(&["delete", "price"]);
            restore(flags);
            assert_eq!(site.ok(&["scan"]), "price\tkept\nseat/bought\tsold\nseat/later\theld\nseat/open\theld\n");
        }
    }
}

#[test]
fn an_import_among_other_rows_writes_no_published_row() {
    let (site, runtime) = (Site::start(1, 1), Runtime::new().unwrap());
    let db = &runtime.block_on(Client::connect(site.cluster.endpoints())).unwrap();
    let hold = runtime.block_on(publish(db, &[("seat".into(), "held".into())])).unwrap();
    site.ok(&["put", "price", "10"]);
    std::fs::write(site.folder.path().join("rows"), site.ok(&["scan", "--json"])).unwrap();
    assert_eq!(site.script(format!("resume {hold}\nput seat sold\nput price 20\ncommit\n")).code, 0);
    let import = site.run(&["import", "rows", "--overwrite"]);
    assert_eq!(site.ok(&["scan"]), "price\t10\nseat\tsold\n");
    assert!(import.out.starts_with("Imported 1 row ") && import.err.contains("Left out 1 row "), "{}", import.err);
}
