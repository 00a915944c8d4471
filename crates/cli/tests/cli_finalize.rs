//! A cluster that still has the format of 0.4.0, and what `finalize` waits for there.

mod backup_support;
mod cli_support;

use backup_support::{MARKER, import, interrupt, local, shared};
use cli_support::{Site, eventually};
use leasehold_proto::restore::{ClusterRestore, ForeignBackup, Moment, Phase, Restores, ShardPhase, ShardRestore};
use leasehold_proto::wire::{Hello, Lane};
use leasehold_proto::{
    Build, ClusterMap, Command, Founding, META, Portion, RESTORE_MARKER, Replay, Request, Response, SnapshotCall,
    Timestamp, format,
};
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

const OLD_MARKER: &str =
    r#"{"backup":7,"base":"1","until":"1","owner":"1","deadline":"1","base_lanes":2,"stage":0,"done":[]}"#;

/// It is named `night`.
fn with_a_backup() -> Site {
    let site = Site::start(1, 1);
    site.script("put gate 1\nput seat ann\n");
    site.ok(&["backup", "night"]);
    site
}

/// An empty cluster, as it is between an upgrade with a stop from 0.4.0 and `finalize`.
fn unfinalized() -> Site {
    unfinalized_with(1, 1, 1)
}

fn unfinalized_with(nodes: usize, shards: u32, replicas: usize) -> Site {
    of_format(6, nodes, shards, replicas)
}

fn of_format(format: leasehold_proto::Format, nodes: usize, shards: u32, replicas: usize) -> Site {
    let (mut site, patience) = (Site::start(nodes, 1), Duration::from_secs(60));
    (0..nodes).for_each(|node| site.cluster.kill(node));
    let (mut sessions, mut starts) = (Vec::new(), Vec::new());
    for node in 0..nodes {
        fs::remove_dir_all(&site.cluster.node(node).dir).unwrap();
        site.cluster.restart(node).unwrap();
        let mut session = leasehold_net::Session::open(&site.cluster.node(node).address, None, patience).unwrap();
        let Response::Status(status) = session.call(META, Request::Status).unwrap() else { panic!("no status") };
        starts.push(status.start);
        sessions.push(session);
    }
    let addresses = (0..nodes).map(|node| (site.cluster.node(node).address.clone(), String::new())).collect();
    let mut map = ClusterMap::new(rand::random_range(1..u64::MAX), addresses, shards, replicas, 600_000).unwrap();
    map.format = format;
    for session in &mut sessions {
        let init = Command::Init(Founding { map: map.clone(), starts: starts.clone() });
        assert_eq!(session.call(META, Request::Command(init.into())).unwrap(), Response::Done);
    }
    site.cluster.wait_until_serving(patience).unwrap();
    site
}

#[test]
fn a_restore_from_before_finalize_calls_no_row_absent() {
    let (source, target) = (with_a_backup(), unfinalized());
    let night = &local(&source, "night");
    for flags in [&[][..], &["--overwrite"]] {
        assert!(target.refused(&[&["restore", night], flags].concat()).contains("`leasehold finalize`"));
        assert_eq!(target.ok(&["scan"]), "");
    }
    target.ok(&["finalize", "--ignore-silent-clients"]);
    interrupt(&target, night, &[]);
    assert_eq!(target.report(&["get", "gate"])["kind"], "damaged");
}

/// A node of 0.5.0 would write published rows. Its meta group would take the restored rows for an early consumer's own commits.
#[test]
fn until_finalize_only_a_part_of_the_clusters_own_backup_is_restored() {
    let (source, target) = (with_a_backup(), of_format(8, 1, 1, 1));
    let (foreign, own) = (&local(&source, "night"), &shared(&target, "own"));
    target.ok(&["put", "seat", "bob"]);
    target.ok(&["backup", own]);
    target.ok(&["put", "seat", "eve"]);
    let early = [&[foreign, "--prefix=seat"][..], &[foreign, "--shard=0", "--overwrite"], &[own, "--overwrite"]];
    for args in early {
        assert!(target.refused(&[&["restore"], args].concat()).contains("`leasehold finalize`"));
        assert_eq!(target.ok(&["scan"]), "seat\teve\n");
    }
    target.ok(&["restore", own, "--prefix=seat"]);
    assert_eq!(target.ok(&["scan"]), "seat\tbob\n");
    target.ok(&["finalize", "--ignore-silent-clients"]);
    early.iter().for_each(|args| _ = target.ok(&[&["restore"], *args].concat()));
}

/// Its ttls have run, and a repeat would not load those rows again.
#[test]
fn no_cluster_is_finalized_with_an_unfinished_restore_of_0_5_0() {
    let (target, finalize) = (of_format(8, 1, 1, 1), &["finalize", "--ignore-silent-clients"]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let db = leasehold::Client::connect(target.cluster.endpoints()).await.unwrap();
        let at = db.timestamp().await.unwrap();
        let (moment, phase) = (Moment { backup: 7, base: at, until: at }, Phase::Loading(Default::default()));
        let cluster = Some(ClusterRestore { moment, began: at, owner: at, phase });
        let record = Request::Restores(format::New(Some(Restores { cluster, ..Default::default() }.into())));
        assert_eq!(db.call_leader(META, record).await.unwrap().response, Response::Done);
        let close = Request::Replay(format::New(Replay { owner: at, ended_at: None, writes_once: true }));
        assert_eq!(db.call_portions(db.portions(), close).await.unwrap(), [Response::Done]);
    });
    assert!(target.refused(finalize).contains("A restore of 0.5.0 is unfinished"));
    target.ok(&["reopen", "--shard=0", "--yes"]);
    target.ok(finalize);
}

/// As 0.5.0 leaves one that was interrupted. Gives the name of its snapshot, and that one's timestamp.
fn begin_shard_restore(site: &Site) -> (String, Timestamp) {
    let Response::Timestamp(began) = ask_meta(site, Request::Timestamp) else { panic!("no timestamp") };
    let name = format!("leasehold-restore-shard-0-from-{began}");
    let phase = ShardPhase::Unfinished { began, ranges: Vec::new(), is_incomplete: false };
    let portions = vec![Portion { shard: 0, layout: 1 }];
    let shards = vec![ShardRestore { name: name.clone(), portions, until: began, phase }];
    let record = Request::Restores(format::New(Some(Restores { shards, ..Default::default() }.into())));
    assert_eq!(ask_meta(site, record), Response::Done);
    (name, began)
}

fn ask_meta(site: &Site, request: Request) -> Response {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let db = leasehold::Client::connect(site.cluster.endpoints()).await.unwrap();
        db.call_leader(META, request).await.unwrap().response
    })
}

/// A repeat would take the end of a basket from before `finalize` for a refund, and leave that seat's sale out.
#[test]
fn nor_with_its_unfinished_restore_of_a_shard_even_if_the_meta_group_has_no_leader_yet() {
    let (mut site, finalize) = (of_format(8, 3, 1, 3), &["finalize", "--ignore-silent-clients"]);
    let (name, _) = begin_shard_restore(&site);
    let advice = format!("`leasehold drop-snapshot {name}`");
    assert!(site.refused(finalize).contains(&advice));

    (0..3).for_each(|node| site.cluster.kill(node));
    (0..3).for_each(|node| site.cluster.restart(node).unwrap());
    eventually(|| site.run(finalize), |ran| ran.code == 0 || ran.err.contains(&advice));
    assert!(site.refused(finalize).contains(&advice));
    site.cluster.wait_until_serving(Duration::from_secs(60)).unwrap();
    site.ok(&["drop-snapshot", &name]);
    site.ok(finalize);
}

/// The repeat of its restore opens the first run's snapshot by a bare timestamp.
#[test]
fn until_finalize_0_5_0_can_go_on_with_its_restore_of_another_clusters_backup() {
    let site = of_format(8, 1, 1, 1);
    let (_, began) = begin_shard_restore(&site);
    let foreign = Command::Restored(format::New(ForeignBackup { last: began, is_whole: true }));
    assert_eq!(ask_meta(&site, Request::Command(foreign.into())), Response::Done);
    let vouch = |at| ask_meta(&site, Request::Snapshot(0, SnapshotCall::Vouch(format::New(at)).into()));
    assert_eq!(vouch(began), Response::Done);
    assert_eq!([Timestamp::NONE, Timestamp(began.0 + 1)].map(vouch), [Response::TooOld, Response::TooOld]);
    assert_eq!(ask_meta(&site, Request::Command(Command::Finalize(9).into())), Response::Done);
    assert_eq!(vouch(began), Response::TooOld);
}

#[test]
fn lead_from_is_refused_until_finalize() {
    let site = unfinalized();
    assert!(site.refused(&["lead-from", "--anywhere"]).contains("`leasehold finalize`"));
    site.ok(&["finalize", "--ignore-silent-clients"]);
    assert!(site.ok(&["lead-from", "--anywhere"]).contains("Any zone may lead"));
}

/// The marker is all that 0.4.0 left of one. Most shards, and some nodes, do not have it.
#[test]
fn nor_does_one_that_0_4_0_left_unfinished() {
    let mut target = unfinalized_with(3, 4, 1);
    let seats = Vec::from_iter((0..12).map(|seat| format!("seat/{seat}")));
    target.script("put gate 1\n");
    import(&target, &serde_json::json!({ "key": MARKER, "value": OLD_MARKER, "backslashes": "escapes" }).to_string());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let db = runtime.block_on(leasehold::Client::connect(target.cluster.endpoints())).unwrap();
    let map = db.map();
    let holder = |key: &[u8]| map.replicas(map.shard_of(key))[0] as usize - 1;
    let marked = holder(RESTORE_MARKER);
    let elsewhere = seats.iter().find(|seat| holder(seat.as_bytes()) != marked).unwrap();

    // The upgrade's stop. The node with the marker is the last to start.
    (0..3).for_each(|node| target.cluster.kill(node));
    (0..3).filter(|&node| node != marked).for_each(|node| target.cluster.restart(node).unwrap());
    runtime.block_on(async {
        let snapshot = db.snapshot_at(db.timestamp().await.unwrap()).await.unwrap();
        let read = tokio::time::timeout(Duration::from_secs(1), snapshot.get(elsewhere.as_str())).await;
        assert!(read.is_err(), "a shard answers before it knows of the marker: {read:?}");
    });
    assert!(target.refused(&["finalize", "--ignore-silent-clients"]).contains("whether a restore is unfinished"));
    target.cluster.restart(marked).unwrap();
    target.cluster.wait_until_serving(Duration::from_secs(60)).unwrap();

    assert!(target.run(&["status"]).out.contains("is unfinished"));
    for seat in &seats {
        let read = target.report(&["get", seat]);
        assert!(read["kind"] == "damaged", "a row that the restore has yet to write is called absent: {read}");
    }
    for call in [&["get", "gate"][..], &["scan"], &["put", elsewhere, "bob"], &["delete", "gate"]] {
        assert_eq!(target.report(call)["kind"], "damaged", "{call:?}");
    }

    assert!(target.refused(&["finalize", "--ignore-silent-clients"]).contains("`leasehold delete --prefix"));
    target.ok(&["delete", "--prefix", MARKER]);
    eventually(|| target.run(&["scan"]), |ran| ran.code == 0 && ran.out.contains("gate"));
    target.ok(&["put", elsewhere, "bob"]);
}

/// 0.4.1's `finalize` went ahead while the marker's shard was down.
#[test]
fn nor_does_one_that_0_4_1_has_finalized_since() {
    let mut target = unfinalized_with(1, 4, 1);
    import(&target, &serde_json::json!({ "key": MARKER, "value": OLD_MARKER, "backslashes": "escapes" }).to_string());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let db = runtime.block_on(leasehold::Client::connect(target.cluster.endpoints())).unwrap();
    runtime.block_on(db.call_leader(META, Request::Command(Command::Finalize(7).into()))).unwrap();
    target.cluster.kill(0);
    target.cluster.restart(0).unwrap();
    for seat in 0..12 {
        let read = target.report(&["get", &format!("seat/{seat}")]);
        assert!(read["kind"] == "damaged", "a row that the restore has yet to write is called absent: {read}");
    }
    assert!(target.refused(&["finalize", "--ignore-silent-clients"]).contains("`leasehold delete --prefix"));
    target.ok(&["delete", "--prefix", MARKER]);
    eventually(|| target.run(&["put", "seat/1", "bob"]), |ran| ran.code == 0);
}

/// Each sign of one is put there by hand. 0.4.0 left only the marker, and 0.4.1's `--shard` only a name.
#[test]
fn no_cluster_is_finalized_with_a_restore_of_an_earlier_release_which_this_one_does_not_go_on_with() {
    let (source, target) = (with_a_backup(), unfinalized());
    let (night, finalize) = (&local(&source, "night"), &["finalize", "--ignore-silent-clients"]);
    import(&target, &serde_json::json!({ "key": MARKER, "value": OLD_MARKER, "backslashes": "escapes" }).to_string());
    assert!(target.refused(finalize).contains("A restore of 0.4.0 is unfinished"));
    assert!(target.refused(&["restore", night, "--overwrite"]).contains("`leasehold finalize`"));
    assert!(target.run(&["status"]).out.contains("is unfinished"));
    target.ok(&["delete", "--prefix", MARKER]);

    let name = "leasehold-restore-shard-0-of-1-until-1";
    target.ok(&["snapshot", name]);
    assert!(target.refused(finalize).contains(&format!("drop-snapshot {name}")));
    assert!(target.refused(&["restore", night, "--shard=0"]).contains("`leasehold finalize`"));
    target.ok(&["drop-snapshot", name]);

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let db = leasehold::Client::connect(target.cluster.endpoints()).await.unwrap();
        let close = Replay { owner: db.timestamp().await.unwrap(), ended_at: None, writes_once: true };
        assert_eq!(
            db.call_portions(db.portions(), Request::Replay(format::New(close))).await.unwrap(),
            [Response::Done]
        );
    });
    assert!(target.refused(finalize).contains("Finish it with the `leasehold restore` of 0.4.1"));
    assert_eq!(target.report(&["get", "gate"])["kind"], "damaged");
    target.ok(&["reopen", "--shard=0", "--yes"]);
    target.ok(finalize);
}

/// All that an idle Rust client of the release before does. Gives its connection, once `finalize` has named it.
fn connect_as_old(site: &Site) -> TcpStream {
    let hello = Hello { build: Build { format: format::OLDEST, ..Build::own() }, ..Hello::new(0, None, Lane::Work) };
    let mut stream = TcpStream::connect(&site.cluster.node(0).address).unwrap();
    stream.write_all(&hello.frame()).unwrap();
    eventually(|| site.run(&["finalize", "--dry-run"]), |ran| ran.err.contains("Upgrade or stop it"));
    stream
}

fn restart(site: &mut Site) {
    site.cluster.kill(0);
    site.cluster.restart(0).unwrap();
    site.cluster.wait_until_serving(Duration::from_secs(60)).unwrap();
}

#[test]
fn finalize_gives_old_clients_time_to_dial_nodes_that_have_restarted() {
    let (mut site, stopped) = (unfinalized(), Instant::now());
    restart(&mut site);
    eventually(|| site.run(&["finalize", "--dry-run"]), |ran| ran.code == 0);
    assert!(stopped.elapsed() >= Duration::from_secs(5), "it has gone ahead after {:?}", stopped.elapsed());
    connect_as_old(&site);
}

/// The node is killed between the command's checks and its request.
#[test]
fn finalize_does_not_succeed_before_every_replica_has_heard_its_peers() {
    let (mut site, finalize) = (unfinalized_with(3, 2, 3), &["finalize", "--ignore-silent-clients"]);
    site.cluster.kill(2);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let db = runtime.block_on(leasehold::Client::connect(site.cluster.endpoints())).unwrap();
    runtime.block_on(db.call_leader(META, Request::Command(Command::Finalize(format::NEWEST).into()))).unwrap();
    let refusal = site.refused(finalize);
    assert!(refusal.contains(&format!("Node {} does not answer", site.cluster.node(2).address)), "{refusal}");
    assert!(refusal.contains("the upgrade has not ended") && refusal.matches("Node ").count() == 1, "{refusal}");
    site.cluster.restart(2).unwrap();
    site.ok(finalize);
}

/// The command cannot tell this cluster from the one above.
#[test]
fn finalize_does_not_claim_an_upgrade_of_a_new_cluster_that_has_a_node_down() {
    let mut site = Site::start(3, 2);
    assert!(site.ok(&["finalize"]).contains("already"));
    site.cluster.kill(2);
    let refusal = site.refused(&["finalize"]);
    assert!(refusal.contains(&format!("Node {} does not answer", site.cluster.node(2).address)), "{refusal}");
    let (own_case, _) = refusal.split_once("Otherwise").expect(&refusal);
    assert!(
        own_case.contains("If it was created in that format") && own_case.contains("nothing to finalize"),
        "{refusal}"
    );
    assert!(!own_case.contains("lose commits"), "{refusal}");
}
