//! Searches real nodes' files for rows that have been deleted, after all that copies a row.
//!
//! A seed fixes what is done, but not how the processes interleave. `ERASURE_SEEDS=10..20` runs other seeds.

mod cli_support;

use cli_support::{Site, eventually};
use leasehold::{Client, Result};
use leasehold_local::Options;
use rand::prelude::*;
use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;
use tokio::runtime::Runtime;

const HOUR: Duration = Duration::from_secs(3_600);

struct Shop {
    site: Site,
    db: Client,
    runtime: Runtime,
}

impl Shop {
    fn start(nodes: usize) -> Shop {
        let (history, node_args) = (Some(Duration::from_secs(2)), vec!["--purge-within=3s".to_owned()]);
        let site = Site::with(|options| Options { nodes, shards: 2, history, node_args, ..options });
        let (runtime, builder) = (Runtime::new().unwrap(), Client::builder().timeout(Duration::from_secs(60)));
        let builder = builder.lease(Duration::from_secs(60)).lock_wait(Duration::from_secs(60));
        Shop { db: runtime.block_on(builder.connect(site.cluster.endpoints())).unwrap(), site, runtime }
    }

    fn call<T: std::fmt::Debug>(&self, work: impl AsyncFn(&Client) -> Result<T>) -> T {
        eventually(|| self.runtime.block_on(work(&self.db)), |it| !it.as_ref().is_err_and(|it| it.is_transient()))
            .unwrap()
    }

    fn write(&self, rows: &[(String, Option<String>)]) {
        self.call(async |db| {
            let mut txn = db.begin().await?;
            txn.lock(rows.iter().map(|row| &row.0)).await?;
            for (key, value) in rows {
                if let Some(value) = value { txn.put(key, value) } else { txn.delete(key) }
            }
            txn.commit().await
        });
    }

    fn files_with(&self, text: &str) -> Vec<String> {
        let folders = (0..self.site.cluster.endpoints().len()).map(|node| &self.site.cluster.node(node).dir);
        let mut grep = Command::new("grep");
        grep.env("LC_ALL", "C").args(["-rlsF", text]).args(folders);
        // It exits with 2 if a file was renamed meanwhile.
        let found = eventually(|| grep.output().unwrap(), |it| it.status.code() != Some(2));
        String::from_utf8(found.stdout).unwrap().lines().map(String::from).collect()
    }

    /// In one node's value file.
    fn damage_and_mend(&self, text: &str) {
        let damage = || {
            let file = self.files_with(text).into_iter().find(|it| it.ends_with(".values"))?;
            let at = fs::read(&file).ok()?.windows(text.len()).position(|it| it == text.as_bytes())?;
            fs::File::options().write(true).open(file).ok()?.write_all_at(b"?", at as u64).ok()
        };
        eventually(damage, Option::is_some);
        eventually(|| self.site.run(&["scan"]).code, |&code| code == 0);
        eventually(|| self.site.run(&["scrub"]), |ran| ran.code == 0);
    }

    /// Until a row that is deleted now has left every file. So should all that were deleted before.
    fn await_a_purge(&self) {
        let keys = || (0..20).map(|number| format!("yardstick/{number}"));
        self.write(&Vec::from_iter(keys().map(|key| (key, Some("1".into())))));
        eventually(|| self.files_with("yardstick"), |files| files.iter().any(|it| it.ends_with(".table")));
        self.write(&Vec::from_iter(keys().map(|key| (key, None))));
        eventually(|| self.files_with("yardstick"), Vec::is_empty);
    }
}

#[derive(Clone, Copy)]
enum Step {
    Overwrite,
    Expire,
    Count,
    Hold,
    RollBack,
    Snapshot,
    Split,
    Mend,
    Restart,
}

fn run(seed: u64) {
    use Step::*;
    let (rng, mut shop, mut rows) = (&mut SmallRng::seed_from_u64(seed), Shop::start(3), BTreeMap::new());
    let mut steps = [Overwrite, Expire, Count, Hold, RollBack, Snapshot, Split, Restart, Mend];
    // A restart or a split opens the files anew, which would hide what a mend leaves behind.
    let shuffled = steps.len() - usize::from(seed.is_multiple_of(2));
    steps[..shuffled].shuffle(rng);
    for (number, step) in steps.into_iter().enumerate() {
        // With and without a tag, and small enough for a table or not.
        let mut draw = |text: &str, row: usize| {
            let key = if rng.random() { format!("{text}/{number}/{row}") } else { format!("{{{text}{row}}}/{number}") };
            (key, Some(text.repeat(*[1, 600].choose(rng).unwrap())))
        };
        let drawn = Vec::from_iter((0..12).map(|row| draw(["passport", "stays"][row % 2], row)));
        shop.write(&drawn);
        rows.extend(drawn.clone());
        let (secrets, buys) = (Vec::from_iter(drawn.iter().step_by(2).map(|row| &row.0)), rng.random());
        match step {
            Overwrite => {
                let key = format!("overwritten/{number}");
                shop.write(&[(key.clone(), Some("passport".repeat(600)))]);
                shop.write(&[(key.clone(), Some("stays".into()))]);
                rows.insert(key, Some("stays".into()));
            }
            Expire => shop.call(async |db| {
                let mut txn = db.begin().await?;
                for key in &secrets {
                    txn.put_with_ttl(key, "passport", HOUR);
                    txn.put_with_ttl(format!("{key}/more"), "passport", Duration::from_secs(1));
                }
                txn.commit().await.map(drop)
            }),
            Count => {
                rows.extend(secrets.iter().map(|key| (format!("{key}/more"), None)));
                shop.call(async |db| {
                    let mut txn = db.begin().await?;
                    secrets.iter().for_each(|key| txn.add(format!("{key}/more"), 1));
                    txn.commit().await.map(drop)
                })
            }
            Hold | RollBack => shop.call(async |db| {
                let mut txn = db.begin().await?;
                txn.lock(&secrets).await?;
                secrets.iter().for_each(|key| txn.put(key, "passport"));
                if let RollBack = step {
                    return txn.rollback().await;
                }
                let mut resumer = db.resume(txn.detach(HOUR).await?).await?;
                resumer.unlock(&secrets[..2]).await?;
                let last = db.resume(resumer.detach(HOUR).await?).await?;
                if buys { last.commit().await.map(drop) } else { last.rollback().await }
            }),
            Snapshot => shop.call(async |db| db.snapshot().await?.keep("night", None).await),
            Split => _ = shop.site.ok(&["split", "--to", "4"]),
            Mend => {
                let row = ("mended".to_owned(), Some("fragile".repeat(600)));
                shop.write(&[&drawn[..], std::slice::from_ref(&row)].concat());
                rows.extend([row]);
                shop.damage_and_mend("fragile");
            }
            Restart => {
                let node = rng.random_range(0..3);
                shop.site.cluster.kill(node);
                shop.site.cluster.restart(node).unwrap();
                eventually(|| shop.site.report(&["status"]), |status| status["healthy"] == true);
            }
        }
    }
    assert!(!shop.files_with("passport").is_empty());
    shop.write(&Vec::from_iter(rows.extract_if(.., |key, _| key.contains("passport")).map(|(key, _)| (key, None))));
    shop.call(async |db| db.drop_snapshot("night").await);
    eventually(|| shop.files_with("passport"), Vec::is_empty);
    let left = String::from_iter(rows.into_iter().map(|(key, value)| format!("{key}\t{}\n", value.unwrap())));
    assert!(shop.site.ok(&["scan"]) == left, "other rows have changed");
}

#[test]
fn deleted_rows_leave_every_file_whatever_has_copied_them() {
    let seeds = std::env::var("ERASURE_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").unwrap();
    std::thread::scope(|scope| {
        for seed in first.parse::<u64>().unwrap()..end.parse().unwrap() {
            std::thread::Builder::new().name(format!("seed {seed}")).spawn_scoped(scope, move || run(seed)).unwrap();
        }
    });
}

#[test]
fn a_hold_keeps_no_key_that_it_has_unlocked() {
    erase_after(async |txn| {
        txn.lock(["passport"]).await?;
        txn.unlock(["passport"]).await
    });
}

#[test]
fn nor_one_that_it_has_read() {
    erase_after(async |txn| txn.get("passport").await.map(drop));
}

#[test]
fn a_hold_keeps_no_key_at_which_its_scan_has_stopped() {
    erase_after(async |txn| txn.scan("p".."q", 1).await.map(drop));
}

#[test]
fn nor_one_that_it_has_written_scanned_and_unlocked() {
    erase_after(async |txn| {
        txn.lock(["passport"]).await?;
        txn.put("passport", "2");
        txn.scan("p".."q", 9).await?;
        txn.unlock(["passport"]).await
    });
}

/// journal/bugs/old-hold-keeps-a-bound.md.
#[test]
#[should_panic(expected = "the deleted key stays")]
fn an_old_hold_of_a_scoped_certificate_keeps_no_key_at_which_an_unscoped_resumers_scan_has_stopped() {
    let shop = Shop::start(1);
    shop.write(&[("passport".into(), Some("1".into()))]);
    let scoped = leasehold_proto::Permissions::new(false, vec!["seat/".into()]).with_scope(7).unwrap().into();
    shop.call(async |db| {
        let mut txn = db.resume(old_hold(&db.limited_to(&scoped)).await?).await?;
        txn.scan("p".."q", 1).await?;
        txn.detach(HOUR).await
    });
    shop.write(&[("passport".into(), None)]);
    shop.await_a_purge();
    assert_eq!(shop.files_with("passport"), [""; 0], "the deleted key stays");
}

async fn old_hold(db: &Client) -> Result<leasehold::HoldHandle> {
    let mut txn = db.begin().await?;
    txn.lock(["seat/3"]).await?;
    let new = txn.detach(HOUR).await?;
    format!("{:016x}-{}-{}-{:032x}", new.cluster, new.txn, new.primary, new.proof()).parse()
}

fn erase_after(basket: impl AsyncFn(&mut leasehold::Transaction) -> Result<()>) {
    let shop = Shop::start(1);
    shop.write(&[("passport".into(), Some("1".into()))]);
    // One that publishes has no seal.
    for (seat, published) in [("seat/1", None), ("seat/2", Some(("seat/2", "held")))] {
        shop.call(async |db| {
            let mut txn = db.begin().await?;
            txn.lock([seat]).await?;
            basket(&mut txn).await?;
            txn.detach_publishing(HOUR, published).await
        });
    }
    // Nor has one whose handle is spelled as before format 8.
    shop.call(async |db| {
        let mut txn = db.resume(old_hold(db).await?).await?;
        basket(&mut txn).await?;
        txn.detach(HOUR).await
    });
    shop.write(&[("passport".into(), None)]);
    shop.await_a_purge();
    assert_eq!(shop.files_with("passport"), [""; 0], "the deleted key stays");
}

#[test]
fn a_named_snapshot_keeps_no_key_of_a_row_that_it_never_had() {
    let shop = Shop::start(1);
    shop.write(&[("ticket".into(), Some("valid".into()))]);
    shop.call(async |db| db.snapshot().await?.keep("night", None).await);
    shop.write(&[("ticket".into(), None)]);
    // Until the client's own pin of that snapshot has gone.
    shop.await_a_purge();
    // The second row's purge also takes the first one's deletion out of the log.
    for (key, value) in [("passport", "its-number"), ("permit", "its-holder")] {
        shop.write(&[(key.into(), Some(value.into()))]);
        eventually(|| shop.files_with(value), |files| files.iter().any(|it| it.ends_with(".table")));
        shop.write(&[(key.into(), None)]);
        eventually(|| shop.files_with(value), Vec::is_empty);
    }
    assert_eq!(shop.files_with("passport"), [""; 0], "the deleted key stays");
    assert_eq!([&["scan"][..], &["scan", "--snapshot=night"]].map(|scan| shop.site.ok(scan)), ["", "ticket\tvalid\n"]);
}

#[test]
fn a_published_row_is_erased_from_its_deletion() {
    let shop = Shop::start(1);
    let publish = |key: &'static str| {
        shop.call(async |db| db.begin().await?.detach_publishing(HOUR, [(key, format!("passport for {key}"))]).await)
    };
    let [sold, cancelled, _open] = ["sold", "cancelled", "open"].map(publish);
    shop.call(async |db| db.resume(sold).await?.commit().await);
    shop.call(async |db| db.resume(cancelled).await?.rollback().await);
    shop.await_a_purge();
    for key in ["sold", "cancelled"] {
        eventually(|| shop.files_with(&format!("passport for {key}")), Vec::is_empty);
    }
    assert!(!shop.files_with("passport for open").is_empty());
}
