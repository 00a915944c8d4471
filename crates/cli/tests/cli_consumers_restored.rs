//! What a consumer of a lost cluster is told by the one that was restored from its backup.

mod cli_support;

use cli_support::{Site, Talk};
use leasehold::{At, Client, ClusterTimestamp, Error, Range, Since, Timestamp, Watch, WatchOptions};
use leasehold_proto::format::New;
use leasehold_proto::{Command, META, Request, Response};
use std::fmt::Display;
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
    let prefix = ["--prefix", "outbox/"];
    for (has_rows, flags) in [(false, &[][..]), (true, &["--overwrite"]), (false, &prefix), (true, &prefix)] {
        let new = Site::start(1, 1);
        let db = connect(&new).await;
        // Until the restore it may have been given the wrong endpoints, and must not rebuild its copy from these rows.
        assert!(matches!(open(&db, named("outbox").since(cursor)).await, Err(Error::Invalid(_))));
        if has_rows {
            new.ok(&["put", "early", "bird"]);
        }
        new.ok(&[&["restore", &backup], flags].concat());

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
    let old = Site::start(1, 1);
    let backup = back_up(&old);
    let [empty, shared] = [(); 2].map(|()| Site::start(1, 1));
    shared.ok(&["put", "another/shop", "ann"]);
    come_early(empty, &["restore", &backup]).await;
    come_early(shared, &["restore", &backup, "--prefix", "outbox/"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_one_that_has_acknowledged_its_own_cursor_by_hand() {
    let (old, new) = (Site::start(1, 1), Site::start(1, 1));
    let (backup, db) = (back_up(&old), connect(&new).await);
    let mut watch = open(&db, named("outbox")).await.unwrap();
    let began = watch.cursor();
    while watch.cursor() == began {
        assert!(watch.next_batch().await.unwrap().is_empty());
    }
    watch.consumer().acknowledge(watch.cursor()).await.unwrap();
    drop(watch);
    new.ok(&["restore", &backup, "--prefix", "outbox/"]);
    assert_eq!(open(&db, named("outbox")).await.err(), Some(Error::TooOld), "its cursor passes for a commit");
}

async fn come_early(new: Site, restore: &[&str]) {
    let db = connect(&new).await;
    drop(open(&db, named("stopped")).await.unwrap());
    drop(open(&db, named("restarted")).await.unwrap());
    let later = open(&db, WatchOptions::default()).await.unwrap().cursor();
    let restarted = open(&db, named("restarted").since(later)).await.unwrap();
    restarted.consumer().acknowledge(restarted.cursor()).await.unwrap();
    drop(restarted);
    let mut running = open(&db, named("running")).await.unwrap();
    let mut placed = open(&db, named("placed").since(db.timestamp().await.unwrap())).await.unwrap();
    new.ok(restore);

    let end = async {
        loop {
            if let Err(error) = running.next().await {
                break error;
            }
        }
    };
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), end).await, Ok(Error::TooOld));
    for name in ["stopped", "restarted", "running"] {
        assert_eq!(open(&db, named(name)).await.err(), Some(Error::TooOld), "{name}");
    }
    assert_eq!(placed.next().await.unwrap().writes[0].0, "outbox/1");
    placed.consumer().acknowledge(placed.cursor()).await.unwrap();
}

/// By a watch with a name, by one without, and by a snapshot.
async fn expect_refused<T: Into<Since> + Into<At> + Copy + Display>(db: &Client, saved: &[T]) {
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
        assert!(matches!(db.snapshot_at(source.with_cluster(Timestamp(1))).await, Err(Error::Invalid(_))));
        new.ok(&[&["restore", &backup], flags].concat());
        let saved = [before, after, later[0], later[1], Timestamp(u64::MAX)];
        expect_refused(&db, &saved).await;
        expect_refused(&db, &saved.map(|at| source.with_cluster(at))).await;
        assert!(new.refused(&["scan", "--at", &after.to_string()]).contains("restore"));

        let own = db.timestamp().await.unwrap();
        assert!(own > later[1], "the cluster would come to issue {}", later[1]);
        let own = db.with_cluster(own);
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

/// A restored cluster that has reached the timestamps of an old one, with two of those. The old one had been restored twice. The
/// new one gets there after a week, and with a clock that is behind at any time.
async fn overtake() -> (Site, Client, [ClusterTimestamp; 2]) {
    let [first, second, old, new] = [(); 4].map(|()| Site::start(1, 1));
    let (backup, db) = (back_up(&first), connect(&new).await);
    second.ok(&["restore", &backup]);
    old.ok(&["restore", &back_up(&second)]);
    let source = connect(&old).await;
    let saved = [commit(&source, "outbox/2").await, source.timestamp().await.unwrap()];

    assert!(new.run(&["restore", &backup]).err.contains("TIMESTAMP@CLUSTER"));
    let ahead = saved[1].tick() - db.timestamp().await.unwrap().tick();
    assert!(ahead > 6 * DAY);
    db.call_leader(META, Request::SkipPast(saved[1])).await.unwrap();
    (new, db, saved.map(|at| source.with_cluster(at)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timestamp_of_a_cluster_that_was_ahead_of_the_line_is_refused_when_the_new_one_reaches_it() {
    let (_new, db, saved) = overtake().await;
    // As the `trust-timestamps` of 0.5.0 does.
    let trust = Command::TrustTimestamps(New(db.timestamp().await.unwrap()));
    let told = db.call_leader(META, Request::Command(trust.into())).await.unwrap().response;
    assert!(matches!(told, Response::Invalid(why) if why.contains("TIMESTAMP@CLUSTER")));
    expect_refused(&db, &saved).await;
    expect_refused(&db, &saved.map(ClusterTimestamp::timestamp)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_takes_its_own_timestamp_only_with_its_cluster_or_from_the_holder_of_a_snapshot() {
    let (old, new) = (Site::start(1, 1), Site::start(1, 1));
    // Neither hears of the restore.
    let (db, other) = (connect(&new).await, connect(&new).await);
    new.ok(&["restore", &back_up(&old)]);
    let snapshot = db.snapshot().await.unwrap();
    let (at, sold) = (snapshot.timestamp(), commit(&db, "outbox/2").await);
    let first_after = async |db, since: Since| open(db, WatchOptions::default().since(since)).await?.next().await;

    drop(db.snapshot_at(at).await.unwrap());
    assert_eq!(first_after(&db, at.into()).await.unwrap().commit_ts, sold);
    expect_refused(&other, &[at]).await;
    // As for another application of a gateway.
    expect_refused(&db.limited_to(&Default::default()), &[at]).await;
    snapshot.keep("audit", None).await.unwrap();
    drop(snapshot);
    expect_refused(&db, &[at, sold]).await;

    assert_eq!(first_after(&other, db.with_cluster(at).into()).await.unwrap().commit_ts, sold);
    assert!(other.snapshot_at(db.with_cluster(sold)).await.unwrap().get("outbox/2").await.unwrap().is_some());
    let future = db.with_cluster(Timestamp::from_tick(sold.tick() + DAY));
    assert!(matches!(first_after(&db, future.into()).await, Err(Error::Invalid(_))));
    assert!(matches!(db.snapshot_at(future).await, Err(Error::Invalid(_))));
    // So all of a timestamp's steps are left for commits while the meta group is away.
    assert_eq!(at, at.first_step());
}

#[test]
fn commands_say_what_to_pass_on_a_restored_cluster_and_take_what_they_print() {
    let (old, new) = (Site::start(1, 1), Site::start(1, 1));
    let kept = old.ok(&["snapshot", "before"]);
    assert!(kept.trim().parse::<u64>().is_ok(), "{kept}");
    new.ok(&["restore", &back_up(&old)]);
    let at = new.ok(&["snapshot", "copy"]);
    let sold = new.report(&["put", "outbox/2", "refund"])["commit_ts"].as_str().unwrap().to_owned();
    let name = |site: &Site| site.report(&["status"])["cluster"].as_str().unwrap().to_owned();
    let (own, foreign) = (format!("{sold}@{}", name(&new)), format!("{sold}@{}", name(&old)));

    for command in [&["get", "outbox/2", "--at"][..], &["snapshot", "later", "--at"], &["watch", "--from"]] {
        assert!(new.refused(&[command, &[&sold]].concat()).contains(&format!("pass {own}")));
        assert!(new.refused(&[command, &[&foreign]].concat()).contains("another cluster"));
        assert!(new.run(&[command, &[&format!("{sold}@prod")]].concat()).err.contains("`leasehold status`"));
    }
    assert_eq!(new.ok(&["get", "outbox/2", "--at", &own]).trim(), "refund");
    let mut watch = Talk::start(new.command(&["watch", "--name", "outbox", "--from", at.trim(), "--json"]));
    assert_eq!(watch.answer()["commit_ts"], sold);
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
    let (kept, time) = (db.with_cluster(kept.timestamp()), SystemTime::now());
    new.ok(&["restore", &backup, "--overwrite"]);

    for at in [kept.into(), At::Time(time), At::Name("audit".into())] {
        assert_eq!(db.snapshot_at(at).await.unwrap().get("outbox/1").await.unwrap().unwrap(), "own");
    }
    for since in [Since::Cursor(cursor), kept.into()] {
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
        let snapshot = db.snapshot().await.unwrap();
        let cursor = open(&db, named("outbox").since(snapshot.timestamp())).await.unwrap().cursor();
        open(&db, named("outbox").since(cursor)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_of_a_clusters_own_backup_loses_no_name_and_one_of_a_range_none_that_has_had_commits() {
    let (site, other) = (Site::start(1, 1), Site::start(1, 1));
    let (own, foreign, db) = (back_up(&site), back_up(&other), connect(&site).await);
    site.ok(&["delete", "outbox/1"]);
    drop(open(&db, named("outbox")).await.unwrap());
    site.ok(&["restore", &own, "--overwrite"]);
    open(&db, named("new")).await.unwrap();
    let mut outbox = open(&db, named("outbox")).await.unwrap();
    let commit = outbox.next().await.unwrap();
    assert_eq!(commit.writes, [("outbox/1".into(), Some("refund".into()))]);
    outbox.consumer().acknowledge(commit.cursor).await.unwrap();
    drop(outbox);

    site.ok(&["delete", "outbox/1"]);
    site.ok(&["restore", &foreign, "--prefix", "outbox/"]);
    let mut outbox = open(&db, named("outbox")).await.unwrap();
    for value in [None, Some("refund".into())] {
        assert_eq!(outbox.next().await.unwrap().writes, [("outbox/1".into(), value)]);
    }
}
