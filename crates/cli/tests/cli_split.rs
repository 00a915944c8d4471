//! Shards split under running clients, on real nodes.

mod cli_support;

use cli_support::{Site, eventually};
use leasehold::{Client, Error, Key, Since, Timestamp, Watch};
use serde_json::json;
use std::io::Read;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::runtime::Runtime;

fn shards(site: &Site) -> usize {
    site.report(&["status"])["shards"].as_array().unwrap().len()
}

#[test]
fn the_command_does_only_what_is_missing_and_gives_its_reason_for_refusing() {
    let mut site = Site::start(3, 1);
    for _ in 0..2 {
        assert_eq!(site.ok(&["split", "--to", "2"]), "The cluster has 2 shards.\n");
    }
    for tag in ["show42", "{show42}"] {
        assert_eq!(site.ok(&["split", "--tag", tag]), "{show42} has shard 2 to itself.\n");
    }
    for args in [&["split"][..], &["split", "--to", "2049"], &["split", "--tag", "a}b"], &["split", "--tag", "{}"]] {
        site.refused(args);
    }
    site.cluster.kill(2);
    eventually(|| site.report(&["status"]), |status| status["serving"] == true);
    assert!(site.refused(&["split", "--to", "4"]).contains("its replica on node 3 does not answer"));
    assert_eq!(shards(&site), 3);
}

#[test]
fn status_names_the_split_that_lets_every_node_lead_until_it_is_done() {
    let site = Site::start(3, 2);
    let before = eventually(|| site.report(&["status"]), |status| status["healthy"] == true);
    let command = before["hints"][0]["advice"].as_str().unwrap().split('`').nth(1).unwrap();
    assert_eq!(command, "leasehold split --to 8");
    assert!(site.ok(&["status"]).contains(command));
    site.ok(&Vec::from_iter(command.split(' ').skip(1)));
    assert_eq!(site.report(&["status"])["hints"], json!([]));
}

#[test]
fn status_shows_the_hot_tag_before_and_after_its_split_and_when_that_ended() {
    let site = Site::start(1, 1);
    let mut buyer = site.shell(&[]);
    let mut await_hot_tag = |shard: usize| {
        let status = || {
            buyer.ok(&["get seat/{show42}/A1", "get seat/{show42}/A2", "get account/ann"]);
            site.report(&["status"])
        };
        eventually(status, |status| status["shards"][shard]["hot_tags"][0]["tag"] == "show42")
    };
    let before = await_hot_tag(0);
    assert!(before["shards"][0]["calls_per_sec"].as_u64() > Some(0) && before["last_split"].is_null(), "{before}");
    assert!(before["nodes"][0]["free_bytes"].as_u64() > Some(0), "{before}");
    site.ok(&["split", "--tag", "show42"]);
    assert_eq!(await_hot_tag(1)["last_split"]["shard"], 1);
    assert!(site.ok(&["status"]).contains("The last split, which made shard 1, ended "));
}

#[test]
fn no_transfer_fails_or_is_lost_while_shards_split() {
    const ACCOUNTS: usize = 24;
    let (site, runtime, stop) = (Site::start(3, 1), Runtime::new().unwrap(), Arc::new(AtomicBool::new(false)));
    let db = runtime.block_on(Client::connect(site.cluster.endpoints())).unwrap();
    let number =
        |value: &Option<leasehold::Value>| value.as_ref().map_or(0, |it| str::from_utf8(it).unwrap().parse().unwrap());
    let pay = |first: usize| {
        let (db, stop) = (db.clone(), stop.clone());
        runtime.spawn(async move {
            let mut paid = [0i64; ACCOUNTS];
            for turn in (first..).take_while(|_| !stop.load(Relaxed)) {
                let (from, to) = (turn % ACCOUNTS, (turn + 1 + turn / ACCOUNTS % (ACCOUNTS - 1)) % ACCOUNTS);
                let keys = &[from, to].map(|account| format!("account/{account}"));
                let transfer = db.run(async |mut txn| {
                    let values = txn.lock(keys).await?;
                    txn.put(&keys[0], (number(&values[0]) - 1i64).to_string());
                    txn.put(&keys[1], (number(&values[1]) + 1i64).to_string());
                    Ok::<_, Error>(())
                });
                transfer.await.unwrap();
                (paid[from], paid[to]) = (paid[from] - 1, paid[to] + 1);
            }
            paid
        })
    };
    let payers = [0, 5, 11, 17].map(pay);
    site.ok(&["split", "--to", "5"]);
    stop.store(true, Relaxed);
    let paid = payers.map(|payer| runtime.block_on(payer).unwrap());
    for account in 0..ACCOUNTS {
        let balance = runtime.block_on(async { db.snapshot().await?.get(format!("account/{account}")).await }).unwrap();
        assert_eq!(number(&balance), paid.iter().map(|paid| paid[account]).sum::<i64>(), "account {account}");
    }
}

#[test]
fn holds_from_before_a_split_are_listed_resumed_and_aborted() {
    let site = Site::start(1, 1);
    let (mut ann, mut bob, mut cat) = (site.shell(&[]), site.shell(&[]), site.shell(&[]));
    let detached = ann.ok(&["begin", "lock a b c d e f", "put a 1", "put b 2", "put c 3", "put d 4", "detach 5m"]);
    bob.ok(&["begin", "lock u v w x y z"]);
    cat.ok(&["held a b"]);
    site.ok(&["split", "--to", "4"]);

    // Cat's map is from before.
    assert_eq!(cat.ok(&["held a z"])["keys"], json!(["a", "b", "c", "d", "e", "f", "u", "v", "w", "x", "y"]));
    site.ok(&["abort", "x"]);
    ann.ok(&[&format!("resume {}", detached["handle"].as_str().unwrap()), "commit"]);
    assert_eq!(site.ok(&["scan"]), "a\t1\nb\t2\nc\t3\nd\t4\n");
    eventually(|| site.report(&["locks"]), |report| report["locks"] == json!([]));
}

#[test]
fn a_backup_that_spans_splits_has_every_row_once() {
    let (source, target) = (Site::start(1, 1), Site::start(1, 1));
    let puts = (0..9_000).map(|row| format!("put row/{row} {:032x}\n", rand::random::<u128>()));
    assert_eq!(source.script(format!("begin\n{}commit\n", String::from_iter(puts))).code, 0);

    // It stands still at its first block, which is more than a pipe holds.
    let mut backup = source.command(&["backup", "-"]).stdout(Stdio::piped()).spawn().unwrap();
    let (mut pipe, mut saved) = (backup.stdout.take().unwrap(), vec![0; 1_000]);
    pipe.read_exact(&mut saved).unwrap();
    source.ok(&["split", "--to", "4"]);
    assert_eq!(backup.try_wait().unwrap(), None);
    pipe.read_to_end(&mut saved).unwrap();
    assert!(backup.wait().unwrap().success());

    assert_eq!(cli_support::run(target.command(&["restore", "-"]), &saved).code, 0);
    let rows = target.ok(&["scan"]);
    assert_eq!((rows.lines().count(), rows), (9_000, source.ok(&["scan"])));
}

/// The first keys of the commits up to `end`.
async fn watched(watch: &mut Watch, end: Timestamp) -> Vec<Key> {
    let mut keys = Vec::new();
    while watch.cursor().complete_through() < end {
        for committed in watch.next_batch().await.unwrap() {
            assert_eq!(committed.writes.len(), 3, "{committed:?}");
            keys.push(committed.writes[0].0.clone());
        }
    }
    keys
}

#[tokio::test(flavor = "multi_thread")]
async fn watches_have_each_commit_once_and_whole_while_shards_split() {
    let site = Site::start(1, 2);
    let connect = async || Client::connect(site.cluster.endpoints()).await.unwrap();
    let (db, reader, idle) = (connect().await, connect().await, connect().await);
    let (start, stop) = (db.timestamp().await.unwrap(), Arc::new(AtomicBool::new(false)));
    let follow = async |db: &Client, index, parts| db.watch_part(.., start, index, parts).await.unwrap();
    let (mut behind, mut halves) = (follow(&reader, 0, 1).await, Vec::new());
    let (tell_end, end) = tokio::sync::watch::channel(None);
    for index in 0..2 {
        let (mut watch, end) = (follow(&reader, index, 2).await, end.clone());
        halves.push(tokio::spawn(async move {
            let mut keys = Vec::new();
            while end.borrow().is_none_or(|end| watch.cursor().complete_through() < end) {
                let next = Timestamp(watch.cursor().complete_through().0 + 1);
                keys.extend(watched(&mut watch, next).await);
            }
            keys
        }));
    }
    let (writer, stopped) = (db.clone(), stop.clone());
    let writing = tokio::spawn(async move {
        let mut written = Vec::new();
        while !stopped.load(Relaxed) {
            let keys = ["a", "b", "c"].map(|row| format!("{:06}/{row}", written.len()));
            let mut txn = writer.begin().await.unwrap();
            txn.lock(&keys).await.unwrap();
            keys.iter().for_each(|key| txn.put(key, "sold"));
            txn.commit().await.unwrap();
            written.push(Key::from(keys[0].clone()));
        }
        written
    });
    site.ok(&["split", "--to", "5"]);
    stop.store(true, Relaxed);
    let (written, end) = (writing.await.unwrap(), db.timestamp().await.unwrap());
    tell_end.send_replace(Some(end));

    assert_eq!(watched(&mut behind, end).await, written);
    let (mut in_halves, mut in_fifths) = (Vec::new(), Vec::new());
    for half in halves {
        in_halves.extend(half.await.unwrap());
    }
    // This client has heard of only two shards.
    for index in 0..5 {
        in_fifths.extend(watched(&mut follow(&idle, index, 5).await, end).await);
    }
    for mut keys in [in_halves, in_fifths] {
        keys.sort();
        assert_eq!(keys, written);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_that_opens_with_an_old_map_has_every_commit_that_follows() {
    let site = Site::start(1, 1);
    let mut clients = Vec::new();
    for _ in 0..8 {
        clients.push(Client::connect(site.cluster.endpoints()).await.unwrap());
    }
    site.ok(&["split", "--to", "2"]);
    let db = Client::connect(site.cluster.endpoints()).await.unwrap();
    for (round, idle) in clients.iter().enumerate() {
        let (keys, mut txn) = (["a", "b", "c"].map(|row| format!("{round}/{row}")), db.begin().await.unwrap());
        txn.lock(&keys).await.unwrap();
        keys.iter().for_each(|key| txn.put(key, "sold"));
        let mut watch = idle.watch(.., Since::Now).await.unwrap();
        let at = txn.commit().await.unwrap();
        assert_eq!(watched(&mut watch, at).await, [&keys[0]]);
    }
}

#[test]
fn status_is_not_healthy_while_new_locks_are_refused() {
    let site = Site::start(1, 1);
    let (mut buyer, basket, mut seats) = (site.shell(&[]), "x".repeat(1 << 20), 0..);
    let mut hold = || {
        let seat = seats.next().unwrap();
        let lines = ["begin".into(), format!("lock {seat}"), format!("put {seat} {basket}"), "detach 10m".into()];
        let refusal = lines.iter().map(|line| buyer.ask(line)).find(|answer| answer["ok"] != true);
        buyer.ask("rollback");
        refusal.is_some_and(|refusal| refusal.to_string().contains("memory"))
    };
    assert!((0..1_000).any(|_| hold()));
    let refused = || (hold(), site.report(&["status"])).1;
    let status = eventually(refused, |status| status["problems"].to_string().contains("Shard 0: refusing new locks"));
    assert_eq!(status["healthy"], false);
}
