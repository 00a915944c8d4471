//! The history that is kept for consumers of the change feed, on real clusters.

mod cli_support;

use cli_support::{BINARY, Site, Talk, eventually};
use leasehold::{Client, Error, Timestamp, Watch, WatchOptions};
use leasehold_local::{Cluster, Options};
use serde_json::json;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::Duration;

/// Longer than a new meta leader keeps everything, and then than a shard takes to hear of the safe point.
const COLLECTED: Duration = Duration::from_secs(12);

fn site(node_args: Vec<String>) -> Site {
    let folder = tempfile::tempdir().unwrap();
    let (binary, history) = (Some(BINARY.into()), Some(Duration::from_secs(1)));
    let options = Options { binary, history, node_args, nodes: 1, shards: 2, ..Options::new(folder.path().join("c")) };
    Site { cluster: Cluster::start(options).unwrap(), folder }
}

async fn next_value(watch: &mut Watch) -> String {
    String::from_utf8(watch.next().await.unwrap().writes[0].1.clone().unwrap().into()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_keeps_history_until_it_is_dropped_and_operators_see_it() {
    let address = format!("127.0.0.1:{}", leasehold_local::free_ports(1).unwrap()[0]);
    let site = site(vec!["--metrics".into(), address.clone()]);
    let db = Client::connect(site.cluster.endpoints()).await.unwrap();
    let named = |name: &str| WatchOptions::default().name(name);
    let (born, mut away) = (db.timestamp().await.unwrap(), db.watch_with(.., named("away")).await.unwrap());
    site.ok(&["put", "seat", "ann"]);
    site.ok(&["put", "seat", "bob"]);
    assert_eq!(next_value(&mut away).await, "ann");
    away.consumer().acknowledge(away.cursor()).await.unwrap();
    assert_eq!(next_value(&mut away).await, "bob");
    drop(away);
    let brief = named("brief").keep(Duration::from_secs(2));
    drop(db.watch_with(.., brief.clone()).await.unwrap());
    tokio::time::sleep(COLLECTED).await;

    let status = site.report(&["status"]);
    let shown = |index: usize| ["name", "lost"].map(|field| status["consumers"][index][field].clone());
    assert_eq!([0, 1].map(shown), [[json!("away"), json!(false)], [json!("brief"), json!(true)]]);
    assert!(status["problems"][0]["what"].as_str().unwrap().contains("\"brief\""), "{status}");
    let (mut socket, mut metrics) = (TcpStream::connect(address).unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    socket.read_to_string(&mut metrics).unwrap();
    let lag = metrics
        .lines()
        .find_map(|line| line.strip_prefix(r#"leasehold_consumer_lag_seconds{name="away",part="1/1"} "#));
    assert!(lag.unwrap().parse::<u64>().unwrap() >= 5);
    assert_eq!(db.watch_with(.., brief).await.err(), Some(Error::TooOld));
    assert!(matches!(db.watch_with("a".."b", named("away")).await, Err(Error::Invalid(_))));
    let mut back = db.watch_with(.., named("away").manual_ack()).await.unwrap();
    assert_eq!(next_value(&mut back).await, "bob");

    assert!(site.refused(&["drop-consumer", "awry"]).contains("no consumer"));
    site.ok(&["drop-consumer", "away"]);
    site.ok(&["drop-consumer", "brief"]);
    assert_eq!(site.report(&["status"])["consumers"], json!([]));
    until_collected(&db, Timestamp::from_tick(born.tick() + 2_000_000)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_that_acknowledges_by_hand_passes_a_quiet_time_but_no_commit() {
    let site = site(Vec::new());
    let db = Client::connect(site.cluster.endpoints()).await.unwrap();
    let options = WatchOptions::default().name("outbox").manual_ack();
    let until_lag = async |watch: &mut Watch, is_met: fn(u64) -> bool| {
        let lag_ms = || site.report(&["status"])["consumers"][0]["lag_ms"].as_u64().unwrap();
        let poll = async {
            while !is_met(lag_ms()) {
                assert!(watch.next_batch().await.unwrap().is_empty());
            }
        };
        tokio::time::timeout(Duration::from_secs(60), poll).await.expect("the lag is not as it should be");
    };
    let mut watch = db.watch_with(.., options.clone()).await.unwrap();
    site.ok(&["put", "seat", "ann"]);
    let first = watch.next().await.unwrap().cursor;
    until_lag(&mut watch, |ms| ms > 4_000).await;
    watch.consumer().acknowledge(first).await.unwrap();
    until_lag(&mut watch, |ms| ms < 3_000).await;

    site.ok(&["put", "seat", "bob"]);
    let second = watch.next().await.unwrap().cursor;
    until_lag(&mut watch, |ms| ms > 4_000).await;
    watch = db.watch_with(.., options.clone().since(second)).await.unwrap();
    until_lag(&mut watch, |ms| ms > 6_000).await;
    assert_eq!(next_value(&mut db.watch_with(.., options.since(first)).await.unwrap()).await, "bob");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saved_cursor_stays_good_on_a_quiet_range_and_acknowledges_nothing() {
    let site = site(Vec::new());
    let db = Client::connect(site.cluster.endpoints()).await.unwrap();
    let options = WatchOptions::default().name("outbox").manual_ack();
    let mut watch = db.watch_with(.., options.clone()).await.unwrap();
    site.ok(&["put", "seat", "ann"]);
    let saved = watch.next().await.unwrap();
    watch = db.watch_with(.., options.clone().since(saved.cursor).keep(Duration::from_secs(8))).await.unwrap();
    let outlast = async {
        tokio::time::sleep(Duration::from_secs(8)).await;
        until_collected(&db, saved.commit_ts).await;
    };
    tokio::select! {
        next = watch.next() => panic!("{next:?}"),
        () = outlast => drop(watch),
    }
    site.ok(&["put", "seat", "bob"]);
    assert_eq!(next_value(&mut db.watch_with(.., options.clone().since(saved.cursor)).await.unwrap()).await, "bob");
    assert_eq!(db.watch_with(.., options).await.err(), Some(Error::TooOld));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_watch_acknowledges_only_until_another_has_opened() {
    let site = site(Vec::new());
    let db = Client::connect(site.cluster.endpoints()).await.unwrap();
    let options = WatchOptions::default().name("outbox").manual_ack();
    let mut watch = db.watch_with(.., options.clone()).await.unwrap();
    let mut cursors = Vec::new();
    for buyer in ["ann", "bob", "cat"] {
        site.ok(&["put", "seat", buyer]);
        cursors.push(watch.next().await.unwrap().cursor);
    }
    let consumer = watch.consumer();
    drop(watch);
    consumer.acknowledge(cursors[0]).await.unwrap();
    drop(db.watch_with(.., options.clone()).await.unwrap());
    for _ in 0..2 {
        assert!(matches!(consumer.acknowledge(cursors[1]).await, Err(Error::Invalid(_))));
    }
    assert_eq!(next_value(&mut db.watch_with(.., options).await.unwrap()).await, "bob");
}

async fn until_collected(db: &Client, at: Timestamp) {
    use leasehold::proto::{Get, Request, Response};
    let read = async |shard| db.call_leader(shard, Request::Get(Get { at, keys: Vec::new() })).await.unwrap().response;
    let wait = async {
        while [read(0).await, read(1).await] != [Response::TooOld, Response::TooOld] {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.expect("the history is still kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_watch_keeps_its_history_however_long_its_application_takes() {
    let site = site(Vec::new());
    let db = Client::connect(site.cluster.endpoints()).await.unwrap();
    let mut watch = db.watch(.., leasehold::Since::Now).await.unwrap();
    site.ok(&["put", "seat", "ann"]);
    site.ok(&["put", "seat", "bob"]);
    tokio::time::sleep(COLLECTED).await;
    assert_eq!([next_value(&mut watch).await, next_value(&mut watch).await], ["ann", "bob"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outbox_goes_on_from_its_last_commit_after_a_quiet_night() {
    let site = site(Vec::new());
    let db = Client::connect(site.cluster.endpoints()).await.unwrap();
    let watch =
        |args: &[&str]| Talk::start(site.command(&[&["watch", "order/", "--json", "--name", "outbox"], args].concat()));
    let mut outbox = watch(&["--from", &db.timestamp().await.unwrap().to_string()]);
    site.ok(&["put", "order/1", "paid"]);
    let saved = outbox.answer()["cursor"].as_str().unwrap().to_owned();
    until_collected(&db, db.timestamp().await.unwrap()).await;
    outbox.process.kill();
    site.ok(&["put", "order/2", "paid"]);
    assert_eq!(watch(&["--from", &saved]).answer()["writes"][0]["key"], "order/2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_consumer_that_ends_in_good_order_gets_only_what_it_had_not_asked_past() {
    let site = site(Vec::new());
    let connect = async || Client::connect(site.cluster.endpoints()).await.unwrap();
    let open = async |db: &Client| db.watch_with(.., WatchOptions::default().name("outbox")).await.unwrap();
    let db = connect().await;
    drop(open(&db).await);
    (0..5).for_each(|order| _ = site.ok(&["put", "order", &order.to_string()]));
    let run = async |db: &Client, first: u32| {
        let mut watch = open(db).await;
        assert_eq!(
            [next_value(&mut watch).await, next_value(&mut watch).await],
            [first, first + 1].map(|n| n.to_string())
        );
        watch
    };
    drop(run(&db, 0).await);
    drop(run(&db, 1).await);
    db.close().await;
    let db = connect().await;
    let left_open = run(&db, 2).await;
    db.close().await;
    drop((run(&connect().await, 3).await, left_open));
}

#[test]
fn watch_acknowledges_what_it_has_printed_when_it_is_stopped() {
    let site = site(Vec::new());
    for order in ["1", "2", "3"] {
        let mut watch = Talk::start(site.command(&["watch", "--json", "--progress", "--name", "outbox"]));
        watch.answer();
        site.ok(&["put", "order", order]);
        let commit = eventually(|| watch.answer(), |line| line["writes"].is_array());
        assert_eq!(commit["writes"][0]["value"], order);
        watch.process.terminate();
        assert_eq!(watch.process.child.wait().unwrap().code(), Some(143));
    }
}

#[test]
fn watch_waits_for_nodes_that_are_down() {
    let mut site = site(Vec::new());
    site.cluster.kill(0);
    let mut command = site.command(&["watch", "--json", "--progress"]);
    command.stderr(Stdio::piped());
    let mut watch = Talk::start(command);
    let mut complaints = BufReader::new(watch.process.child.stderr.take().unwrap()).lines();
    assert!(complaints.next().unwrap().unwrap().starts_with("Waiting for the cluster"));
    site.cluster.restart(0).unwrap();
    watch.answer();
    site.ok(&["put", "seat", "ann"]);
    eventually(|| watch.answer(), |line| line["writes"][0]["key"] == "seat");
}

/// As a gateway does for an application whose stream has closed.
#[tokio::test(flavor = "multi_thread")]
async fn an_acknowledgement_for_a_name_that_an_unsafe_recovery_has_put_in_doubt_ends_and_says_why() {
    let (mut site, outbox) = (Site::start(3, 1), WatchOptions::default().name("outbox"));
    site.cluster.kill(0);
    eventually(|| site.run(&["put", "seat", "ann"]), |ran| ran.code == 0);
    let db = Client::connect(site.cluster.endpoints()).await.unwrap();
    drop(db.watch_with(.., outbox.clone()).await.unwrap());
    let wiped = site.cluster.node(1).clone();
    site.cluster.kill(1);
    std::fs::remove_dir_all(&wiped.dir).unwrap();
    site.cluster.restart(1).unwrap();
    eventually(|| site.run(&["status"]), |ran| ran.out.contains(&format!("leasehold accept-risk {}", wiped.address)));
    site.ok(&["accept-risk", &wiped.address, "--yes"]);
    let db = Client::builder().cluster(site.take_up_name()).connect(site.cluster.endpoints()).await.unwrap();

    let cursor = db.watch(.., leasehold::Since::Now).await.unwrap().cursor();
    let acknowledge = async |db: &Client| db.acknowledge((..).into(), outbox.clone(), None, cursor, cursor, None).await;
    let refused = tokio::time::timeout(Duration::from_secs(60), acknowledge(&db)).await;
    let refusal = refused.expect("the call goes on for ever").unwrap_err().to_string();
    assert!(refusal.contains("from a cursor"), "{refusal}");
    drop(db.watch_with(.., outbox.clone().since(cursor)).await.unwrap());
    acknowledge(&db).await.unwrap();
}
