//! What a consumer of a lost cluster is told by the one that was restored from its backup.

mod cli_support;

use cli_support::Site;
use leasehold::{At, Client, Error, Range, Since, Timestamp, Watch, WatchOptions};
use leasehold_proto::{META, Request};
use std::time::{Duration, SystemTime};

/// In ticks.
const DAY: u64 = 86_400_000_000;

async fn connect(site: &Site) -> Client {
    Client::connect(site.cluster.endpoints()).await.unwrap()
}

async fn open(db: &Client, options: WatchOptions) -> Result<Watch, Error> {
    db.watch_with(Range::prefix("outbox/"), options).await
}

fn named(name: &str) -> WatchOptions {
    WatchOptions::default().name(name)
}

/// The path of its backup, which has one order.
fn back_up(site: &Site) -> String {
    site.ok(&["put", "outbox/1", "refund"]);
    site.ok(&["backup", "backup"]);
    site.folder.path().join("backup").to_str().unwrap().into()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_of_the_old_cluster_is_lost_until_it_starts_from_a_new_snapshot() {
    let old = Site::start(1, 2);
    let cursor = open(&connect(&old).await, named("outbox")).await.unwrap().cursor();
    let backup = back_up(&old);
    for has_rows in [false, true] {
        let new = Site::start(1, 1);
        let db = connect(&new).await;
        // Until the restore it may have been given the wrong endpoints, and must not rebuild its copy from these rows.
        assert!(matches!(open(&db, named("outbox").since(cursor)).await, Err(Error::Invalid(_))));
        if has_rows {
            new.ok(&["put", "early", "bird"]);
        }
        new.ok(&["restore", &backup, "--overwrite"][..2 + usize::from(has_rows)]);

        let (outbox, at) = (named("outbox"), cursor.complete_through());
        let unnamed = WatchOptions::default().since(cursor);
        for options in [outbox.clone(), outbox.clone().since(cursor), outbox.clone().since(at), outbox.clone(), unnamed]
        {
            assert_eq!(open(&db, options.clone()).await.err(), Some(Error::TooOld), "{options:?}");
        }
        assert!(new.ok(&["status"]).contains("\"outbox\" has been refused, since a restore"));

        let snapshot = db.snapshot().await.unwrap();
        drop(open(&db, outbox.clone().since(snapshot.timestamp())).await.unwrap());
        new.ok(&["put", "outbox/2", "refund"]);
        assert_eq!(open(&db, outbox).await.unwrap().next().await.unwrap().writes[0].0, "outbox/2");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_that_came_to_the_new_cluster_before_the_restore_is_told_too() {
    let (old, new) = (Site::start(1, 1), Site::start(1, 1));
    let (backup, db) = (back_up(&old), connect(&new).await);
    drop(open(&db, named("stopped")).await.unwrap());
    let mut running = open(&db, named("running")).await.unwrap();
    let mut placed = open(&db, named("placed").since(db.timestamp().await.unwrap())).await.unwrap();
    new.ok(&["restore", &backup]);

    let end = async {
        loop {
            if let Err(error) = running.next().await {
                break error;
            }
        }
    };
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), end).await, Ok(Error::TooOld));
    for name in ["stopped", "running"] {
        assert_eq!(open(&db, named(name)).await.err(), Some(Error::TooOld), "{name}");
    }
    assert_eq!(placed.next().await.unwrap().writes[0].0, "outbox/1");
    placed.consumer().acknowledge(placed.cursor()).await.unwrap();
}

/// By a watch with a name, by one without, and by a snapshot.
async fn expect_refused(db: &Client, saved: &[Timestamp]) {
    for &at in saved {
        for options in [WatchOptions::default(), named("copy")] {
            assert_eq!(open(db, options.since(at)).await.err(), Some(Error::TooOld), "{at}");
        }
        assert_eq!(db.snapshot_at(at).await.err(), Some(Error::TooOld), "{at}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timestamp_of_the_old_cluster_is_refused_after_a_restore() {
    let old = Site::start(1, 1);
    let source = connect(&old).await;
    old.ok(&["put", "outbox/0", "refund"]);
    let before = source.timestamp().await.unwrap();
    old.ok(&["delete", "outbox/0"]);
    let backup = back_up(&old);
    let after = source.timestamp().await.unwrap();
    let later = [DAY, 90 * DAY].map(|ran| Timestamp::from_tick(after.tick() + ran));

    for flags in [&[][..], &["--overwrite"], &["--prefix", "outbox/"]] {
        let new = Site::start(1, 1);
        if !flags.is_empty() {
            new.ok(&["put", "early", "bird"]);
        }
        let db = connect(&new).await;
        assert!(matches!(open(&db, WatchOptions::default().since(later[0])).await, Err(Error::Invalid(_))));
        new.ok(&[&["restore", &backup], flags].concat());
        expect_refused(&db, &[before, after, later[0], later[1], Timestamp(u64::MAX)]).await;
        assert!(new.refused(&["scan", "--at", &after.to_string()]).contains("restore"));

        let own = db.timestamp().await.unwrap();
        assert!(own > later[1], "the cluster would come to issue {}", later[1]);
        new.ok(&["put", "outbox/2", "refund"]);
        let mut watch = open(&db, WatchOptions::default().since(own)).await.unwrap();
        assert_eq!(watch.next().await.unwrap().writes[0].0, "outbox/2");
        assert_eq!(db.snapshot_at(own).await.unwrap().get("outbox/2").await.unwrap(), None);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_of_a_cluster_that_was_restored_earlier_from_the_same_backup_or_is_the_source() {
    let [first, second, sibling, heir] = [(); 4].map(|()| Site::start(1, 1));
    let backup = back_up(&first);
    second.ok(&["restore", &backup]);
    let later_backup = back_up(&second);
    let saved = connect(&second).await.timestamp().await.unwrap();
    for (site, backup) in [(sibling, backup), (heir, later_backup)] {
        site.ok(&["restore", &backup]);
        let db = connect(&site).await;
        assert!(db.timestamp().await.unwrap() > saved);
        expect_refused(&db, &[saved]).await;
    }
}

/// A restored cluster that has reached the timestamps of an old one, with some from before and after that one trusted its own.
/// The old one had been restored twice. The new one gets there after a week, and with a clock that is behind at any time.
async fn overtake() -> (Site, Client, [Timestamp; 2], [Timestamp; 2]) {
    let [first, second, old, new] = [(); 4].map(|()| Site::start(1, 1));
    let (backup, db) = (back_up(&first), connect(&new).await);
    second.ok(&["restore", &backup]);
    old.ok(&["restore", &back_up(&second)]);
    let source = connect(&old).await;
    let checked = [commit(&source, "outbox/2").await, source.timestamp().await.unwrap()];
    old.ok(&["trust-timestamps"]);
    let saved = [commit(&source, "outbox/2").await, source.timestamp().await.unwrap()];

    assert!(new.run(&["restore", &backup]).err.contains("`leasehold trust-timestamps`"));
    let ahead = saved[1].tick() - db.timestamp().await.unwrap().tick();
    assert!(ahead > 6 * DAY);
    db.call_leader(META, Request::SkipPast(saved[1])).await.unwrap();
    (new, db, checked, saved)
}

/// An open bug: journal/bugs/timestamp-of-a-lost-cluster.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the watch skips commits")]
async fn a_timestamp_of_the_old_cluster_is_refused_although_an_operator_has_said_that_none_is_left() {
    let (new, db, _, saved) = overtake().await;
    expect_refused(&db, &saved).await;
    new.ok(&["trust-timestamps"]);
    assert!(open(&db, WatchOptions::default().since(saved[0])).await.is_err(), "the watch skips commits");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timestamp_of_a_cluster_that_was_ahead_of_the_line_is_refused_when_the_new_one_reaches_it() {
    let (new, db, checked, saved) = overtake().await;
    let is_refused = async |at| db.snapshot_at(at).await.err() == Some(Error::TooOld);
    expect_refused(&db, &saved).await;
    // Each of these has the new cluster's check with a chance of 1 in 32,768.
    assert!(is_refused(checked[0]).await || is_refused(checked[1]).await);

    let snapshot = db.snapshot().await.unwrap().timestamp();
    let own = commit(&db, "outbox/3").await;
    let mut watch = open(&connect(&new).await, WatchOptions::default().since(snapshot)).await.unwrap();
    assert_eq!(watch.next().await.unwrap().commit_ts, own);
    expect_refused(&db, &[own]).await;
    assert!(new.ok(&["status"]).contains("trust-timestamps"));
    new.ok(&["trust-timestamps"]);
    assert!(db.snapshot_at(own).await.unwrap().get("outbox/3").await.unwrap().is_some());
    assert!(!new.ok(&["status"]).contains("trust-timestamps"));
}

async fn commit(db: &Client, key: &str) -> Timestamp {
    let mut txn = db.begin().await.unwrap();
    txn.put(key, "refund");
    txn.commit().await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_overwritten_keeps_its_cursors_its_times_and_its_named_snapshots() {
    let (old, new) = (Site::start(1, 1), Site::start(1, 1));
    let (backup, db) = (back_up(&old), connect(&new).await);
    new.ok(&["put", "outbox/1", "own"]);
    let cursor = open(&db, WatchOptions::default()).await.unwrap().cursor();
    let kept = db.snapshot().await.unwrap();
    kept.keep("audit", None).await.unwrap();
    let (kept, time) = (kept.timestamp(), SystemTime::now());
    new.ok(&["restore", &backup, "--overwrite"]);

    for at in [At::Timestamp(kept), At::Time(time), At::Name("audit".into())] {
        assert_eq!(db.snapshot_at(at).await.unwrap().get("outbox/1").await.unwrap().unwrap(), "own");
    }
    for since in [Since::Cursor(cursor), Since::After(kept)] {
        let commit = open(&db, WatchOptions::default().since(since)).await.unwrap().next().await.unwrap();
        assert_eq!(commit.writes, [("outbox/1".into(), Some("refund".into()))]);
    }
}

/// As after a broken stream. Its cursor is past the restore, but is from no new snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_that_came_before_the_restore_is_told_although_it_has_had_a_commit_or_brings_a_later_cursor() {
    let old = Site::start(1, 1);
    let backup = back_up(&old);
    for has_rows in [false, true] {
        let new = Site::start(1, 1);
        let db = connect(&new).await;
        let mut early = open(&db, named("outbox")).await.unwrap();
        if has_rows {
            new.ok(&["put", "outbox/early", "bird"]);
            let commit = early.next().await.unwrap();
            early.consumer().acknowledge(commit.cursor).await.unwrap();
        }
        drop(early);
        new.ok(&["restore", &backup, "--overwrite"][..2 + usize::from(has_rows)]);
        let later = open(&db, WatchOptions::default()).await.unwrap().cursor();
        for options in [named("outbox"), named("outbox").since(later)] {
            assert_eq!(open(&db, options.clone()).await.err(), Some(Error::TooOld), "{has_rows} {options:?}");
        }
        let cursor = open(&db, named("outbox").since(db.timestamp().await.unwrap())).await.unwrap().cursor();
        open(&db, named("outbox").since(cursor)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_a_clusters_own_backup_or_of_one_range_loses_no_name() {
    let (site, other) = (Site::start(1, 1), Site::start(1, 1));
    let (own, foreign, db) = (back_up(&site), back_up(&other), connect(&site).await);
    site.ok(&["delete", "outbox/1"]);
    drop(open(&db, named("outbox")).await.unwrap());
    site.ok(&["restore", &foreign, "--prefix", "outbox/"]);
    site.ok(&["restore", &own, "--overwrite"]);
    assert_eq!(open(&db, named("outbox")).await.unwrap().next().await.unwrap().writes[0].0, "outbox/1");
    open(&db, named("new")).await.unwrap();
}
