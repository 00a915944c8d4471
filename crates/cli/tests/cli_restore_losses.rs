//! A restore that succeeds is exact, whatever its cluster has lost meanwhile.

mod backup_support;
mod cli_support;
#[allow(dead_code)]
mod damage_support;

use backup_support::*;
use cli_support::{Site, Talk, eventually};
use leasehold::Client;
use leasehold_local::Options;
use std::fs;
use std::time::Duration;
use tokio::runtime::Runtime;

fn give_up(target: &mut Site, shard: &str) {
    target.cluster.kill(0);
    let list = |folder| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let mut stores = list(target.cluster.node(0).dir.join("stores"));
    let store = stores.find(|it| it.file_name().unwrap().to_str().unwrap().starts_with(&format!("{shard}-")));
    list(store.unwrap()).for_each(|file| fs::write(file, "garbage").unwrap());
    target.cluster.restart(0).unwrap();
    eventually(|| target.run(&["abandon-shard", "--shard", shard, "--yes"]), |ran| ran.code == 0);
}

#[test]
fn an_unfinished_restore_begins_again_whichever_shard_is_given_up() {
    let source = Site::start(1, 1);
    let live = &local(&source, "live");
    import(&source, &lines("seat/", 0..20, Some("sold")));
    let mut follower = follow(&source, live);
    kept(&source, live, "gate");
    follower.process.kill();
    for (shard, reopens) in [("0", false), ("1", false), ("0", true), ("1", true)] {
        let mut target = Site::start(1, 2);
        interrupt(&target, live, &[]);
        give_up(&mut target, shard);
        if reopens {
            target.ok(&["reopen", "--shard", shard, "--yes"]);
        }

        assert!(target.refused(&["restore", live, "--shard", shard]).contains("Finish that first"));
        target.ok(&["restore", live]);
        assert_eq!(target.ok(&["scan"]), source.ok(&["scan"]));
    }
}

#[test]
fn but_not_over_a_write_that_the_shard_has_taken_since() {
    let (source, mut target) = (with_tickets(Site::start(1, 1), |_| ()), Site::start(1, 1));
    let night = &local(&source, "night");
    interrupt(&target, night, &[]);
    give_up(&mut target, "0");
    let (runtime, db) = connect(&target);
    runtime.block_on(async {
        let mut txn = db.begin().await.unwrap();
        txn.put("ticket/7", "sold");
        txn.commit().await.unwrap();
    });
    assert!(target.refused(&["restore", night]).contains("applications may have written"));
    assert_eq!(target.ok(&["get", "ticket/7"]), "sold\n");
}

#[test]
fn a_restore_that_has_lost_its_marker_is_still_known_to_be_unfinished() {
    let source = Site::start(1, 1);
    source.script("put gate 1\nput seat ann\n");
    source.ok(&["backup", "night"]);
    let night = &local(&source, "night");
    for reopened in [Some("0"), Some("1"), None] {
        let mut target = Site::start(1, 2);
        interrupt(&target, night, &[]);
        if let Some(shard) = reopened {
            give_up(&mut target, shard);
            target.ok(&["reopen", "--shard", shard, "--yes"]);
            target.ok(&["get", MARKER]);
        } else {
            target.ok(&["delete", MARKER]);
            assert!(target.run(&["status"]).out.contains("is unfinished"));
        }
        target.ok(&["restore", night, "--overwrite"]);
        assert_eq!(target.ok(&["scan", "--prefix", MARKER]), "", "{reopened:?}");
    }
}

#[test]
fn an_unfinished_restore_begins_again_after_an_unsafe_recovery() {
    let (source, mut target) = (Site::start(1, 1), Site::start(4, 4));
    let live = &local(&source, "live");
    import(&source, &lines("seat/", 0..60, Some("sold")));
    let mut follower = follow(&source, live);
    kept(&source, live, "gate");
    follower.process.kill();

    // One shard goes on from a disk that has missed the restore, and the marker's from one that has not.
    let addresses = target.cluster.endpoints();
    let map =
        leasehold_net::Session::open(&addresses[0], None, Duration::from_secs(30)).unwrap().map().unwrap().unwrap();
    let place = |node: &_| addresses.iter().position(|it| *it == map.node(*node).unwrap().address).unwrap();
    let markers = Vec::from_iter(map.replicas(map.shard_of(b"\0leasehold/unfinished-restore")).iter().map(place));
    let (behind, lost) = (markers[0], [markers[1], (0..4).find(|node| !markers.contains(node)).unwrap()]);
    target.cluster.kill(behind);
    interrupt(&target, live, &[]);
    lost.iter().for_each(|&node| target.cluster.kill(node));
    lost.iter().for_each(|&node| fs::remove_dir_all(&target.cluster.node(node).dir).unwrap());
    lost.iter().chain([&behind]).for_each(|&node| target.cluster.restart(node).unwrap());
    let recover = || {
        lost.iter().for_each(|&node| _ = target.run(&["accept-risk", &addresses[node], "--yes"]));
        target.report(&["status"])
    };
    eventually(recover, |status| status["serving"] == true);
    target.take_up_name();

    target.ok(&["restore", live]);
    assert!(target.ok(&["scan"]) == source.ok(&["scan"]), "the restore has succeeded without some rows");
}

/// Its marker's shard is put back by hand, as an unsafe recovery from a disk that missed the end would leave it.
#[test]
fn a_restore_that_has_ended_does_not_begin_again_over_later_sales() {
    let (source, target) = (Site::start(1, 1), Site::start(1, 2));
    import(&source, &lines("seat/", 0..20, Some("free")));
    source.ok(&["put", "gate", "1"]);
    source.ok(&["backup", "night"]);
    let night = &local(&source, "night");
    interrupt(&target, night, &[]);
    let marks = target.run(&["scan", "--prefix", MARKER, "--json"]).lines();
    target.ok(&["restore", night]);
    import(&target, &lines("seat/", 0..20, Some("sold")));
    assert_eq!(marks.len(), 1);
    import(&target, &marks[0].to_string());
    assert!(target.refused(&["restore", night]).contains("--overwrite"));
    assert_eq!(target.report(&["delete", "--prefix", MARKER])["deleted"], 1);
    let repeat = target.run(&["restore", night]);
    assert!(repeat.code == 0 && repeat.err.contains("had ended already"), "{repeat:?}");
    assert_eq!(target.ok(&["scan"]).matches("sold").count(), 20);
}

/// The shard is closed by hand, as such a recovery would leave it.
#[test]
fn the_advice_for_a_shard_that_is_closed_after_its_restore_has_ended_works() {
    use leasehold::proto::{Replay, Request, format};
    let (source, target) = (with_tickets(Site::start(1, 1), |_| ()), Site::start(1, 1));
    let night = &local(&source, "night");
    target.ok(&["restore", night]);
    target.ok(&["delete", "ticket/7"]);
    let (runtime, db) = connect(&target);
    let close = Replay { owner: runtime.block_on(db.timestamp()).unwrap(), ended_at: None, writes_once: true };
    runtime.block_on(db.call_portions(db.portions(), Request::Replay(format::New(close)))).unwrap();

    let (status, refusal) = (target.report(&["status"])["problems"].to_string(), target.refused(&["restore", night]));
    let commands = |advice: &str| Vec::from_iter(advice.split('`').skip(1).step_by(2).map(str::to_owned));
    assert!(!status.contains("Run it again") && commands(&status) == commands(&refusal), "{status} {refusal}");
    for command in commands(&refusal) {
        target.ok(&Vec::from_iter(command.split(' ').skip(1).map(|word| if word == "BACKUP" { night } else { word })));
    }
    assert_eq!(target.ok(&["scan"]), source.ok(&["scan"]));
}

#[test]
fn a_restore_fails_if_a_shard_is_given_up_while_it_runs() {
    let source = Site::start(1, 1);
    let live = &local(&source, "live");
    import(&source, &lines("seat/", 0..20, Some("sold")));
    let mut follower = follow(&source, live);
    kept(&source, live, "other");
    kept(&source, live, "gate");
    follower.process.kill();
    for shard in ["0", "1"] {
        let mut target = Site::start(1, 2);
        let (mut restore, [gate]) = start_held(&target, &["restore", live], ["gate"]);
        wait_for_a_waiter(&target);
        restore.process.pause();
        gate.commit();
        give_up(&mut target, shard);
        restore.process.resume();
        assert_eq!(exit_code(restore), 1, "shard {shard}");

        target.ok(&["restore", live]);
        assert_eq!(target.ok(&["scan"]), source.ok(&["scan"]));
    }
}

#[test]
fn so_does_one_among_other_rows_although_the_shard_is_reopened() {
    for flags in [&["--overwrite"][..], &["--prefix=g"], &["--shard=0"], &["--shard=0", "--overwrite"]] {
        let mut site = Site::start(1, 1);
        site.script("put gate 1\nput given-up ann\n");
        site.ok(&["backup", "night"]);
        site.script("delete gate\ndelete given-up\nput other 1\n");
        let (mut gate, command) = (hold(&site, "gate"), &[&["restore", "night"], flags].concat());
        let mut restore = Talk::start(site.command(command));
        wait_for_a_waiter(&site);
        eventually(|| site.run(&["get", "given-up"]), |ran| ran.code == 0);
        restore.process.pause();
        gate.ok(&["rollback"]);
        give_up(&mut site, "0");
        site.ok(&["reopen", "--shard=0", "--yes"]);
        restore.process.resume();
        assert_eq!(exit_code(restore), 1, "{flags:?}");

        if flags == ["--shard=0"] {
            accept_that_deleted_rows_return(&site, command);
        }
        site.ok(command);
        assert_eq!(site.ok(&["scan"]), "gate\t1\ngiven-up\tann\n");
    }
}

#[test]
fn a_running_restore_replaces_no_sale_in_a_shard_that_is_reopened_or_given_up() {
    let source = Site::start(1, 1);
    source.ok(&["put", "gate", "ann"]);
    let backups = [local(&source, "night"), backup_support::shared(&source, "bucket")];
    backups.iter().for_each(|backup| _ = source.ok(&["backup", backup]));
    for (backup, is_given_up) in [(&backups[0], false), (&backups[1], false), (&backups[0], true)] {
        let mut target = Site::start(1, 1);
        let (mut restore, [mut gate]) = start_held(&target, &["restore", backup], ["gate"]);
        wait_for_a_waiter(&target);
        if is_given_up {
            restore.process.pause();
            gate.commit();
            give_up(&mut target, "0");
            target.ok(&["reopen", "--shard=0", "--yes"]);
            target.ok(&["put", "gate", "bob"]);
            restore.process.resume();
        } else {
            target.ok(&["reopen", "--shard=0", "--yes"]);
            gate.txn.put("gate", "bob");
            gate.commit();
        }
        assert_eq!((exit_code(restore), &*target.ok(&["get", "gate"])), (1, "bob\n"), "{backup}");
    }
}

#[test]
fn a_restores_batch_lands_whole_although_its_shard_has_split() {
    use leasehold::proto::{PackedRow, PackedWrites, Replay, Request, format};
    let (site, keys) = (Site::start(1, 1), Vec::from_iter((0..100).map(|row| format!("seat/{row}"))));
    let (runtime, db) = connect(&site);
    runtime.block_on(async {
        let owner = db.timestamp().await.unwrap();
        let close = Replay { owner, ended_at: None, writes_once: true };
        db.call_portions(db.portions(), Request::Replay(format::New(close))).await.unwrap();
        db.see_missing_rows_as_absent();
        let mut loader = db.loader().closed_by(Some(owner));
        for key in &keys {
            loader.put(key, "ann").await.unwrap();
        }
        site.ok(&["split", "--to", "3"]);
        loader.flush().await.unwrap();
        assert_eq!(db.snapshot().await.unwrap().scan(.., usize::MAX).await.unwrap().len(), keys.len());

        let rows = keys.iter().map(|key| PackedRow::new(key.as_bytes(), None)).collect();
        let of_all_shards = PackedWrites { rows, deadline: None, closed_by: format::Since(Some(owner)) };
        db.commit_packed(of_all_shards, Duration::ZERO).await.expect_err("no shard would check them");
    });
}

#[test]
fn an_unfinished_restore_begins_again_after_a_range_is_given_up_and_reopened() {
    use damage_support::{LARGE, ROWS, key, value};
    let (source, mut target) = (Site::start(1, 1), Site::without_orders());
    let live = &local(&source, "live");
    source.write((0..ROWS).map(|row| (key(row), value(row))));
    let mut follower = follow(&source, live);
    kept(&source, live, "gate");
    follower.process.kill();
    interrupt(&target, live, &[]);
    target.flush_by(|key, value| smuggle(&target, key, Some(&value)));
    target.damage(&[(); 3].map(|()| vec![LARGE]));
    assert_eq!(target.report(&["scrub"])["ok"], false);
    target.ok(&["abandon-range", "--shard=0", "--yes"]);
    target.ok(&["reopen", "--shard=0", "--yes"]);
    assert!(target.refused(&["restore", live]).contains("applications may have written"));
    target.ok(&["restore", live, "--overwrite"]);
    assert!(target.ok(&["scan", "a", "z"]) == source.ok(&["scan"]), "the restore has succeeded without some rows");
}

#[test]
fn without_a_loss_a_restore_outlasts_the_history_window_and_leaves_no_snapshot() {
    let source = Site::start(1, 1);
    let target =
        Site::with(|options| Options { nodes: 1, shards: 2, history: Some(Duration::from_secs(1)), ..options });
    source.script("put gate 1\nput seat ann\n");
    source.ok(&["backup", "night"]);
    let night = &local(&source, "night");
    interrupt(&target, night, &[]);
    target.ok(&["split", "--to", "3"]);
    wait_out_the_history(&target);
    let repeat = target.run(&["restore", night]);
    assert!(repeat.code == 0 && !repeat.err.contains("begins again"), "{repeat:?}");

    let mut gate = hold(&target, "gate");
    let restore = Talk::start(target.command(&["restore", night, "--overwrite"]));
    wait_for_a_waiter(&target);
    wait_out_the_history(&target);
    gate.ok(&["rollback"]);
    assert_eq!((exit_code(restore), target.ok(&["scan"])), (0, source.ok(&["scan"])));
    assert!(!target.ok(&["snapshots"]).contains("leasehold-restore"));
}

fn connect(site: &Site) -> (Runtime, Client) {
    let runtime = Runtime::new().unwrap();
    let db = runtime.block_on(Client::builder().lease(Duration::from_secs(300)).connect(site.cluster.endpoints()));
    (runtime, db.unwrap())
}

fn wait_for_a_lost_snapshot(site: &Site) {
    eventually(|| site.run(&["snapshots"]), |ran| ran.out.contains("lost"));
}

/// With a backup named `night`.
fn with_tickets(mut site: Site, lose: impl Fn(&mut Site)) -> Site {
    import(&site, &lines("ticket/", 0..20, Some("valid")));
    site.ok(&["put", "gate", "1"]);
    site.ok(&["backup", "night"]);
    lose(&mut site);
    site
}

#[test]
fn a_named_snapshot_stays_on_the_shards_that_have_lost_nothing() {
    let mut site =
        Site::with(|options| Options { nodes: 1, shards: 2, history: Some(Duration::from_secs(1)), ..options });
    let other = 1 - connect(&site).1.map().shard_of(b"price");
    site.ok(&["put", "price", "right"]);
    eventually(|| site.run(&["snapshot", "before"]), |ran| ran.code == 0);
    site.ok(&["put", "price", "wrong"]);
    give_up(&mut site, &other.to_string());
    wait_for_a_lost_snapshot(&site);
    wait_out_the_history(&site);
    assert_eq!(site.ok(&["get", "price", "--snapshot", "before"]), "right\n");
}

#[test]
fn a_repeat_undoes_no_deletion_although_another_shard_was_given_up() {
    let mut site = with_tickets(Site::start(1, 2), |site| {
        site.ok(&["delete", "gate"]);
        site.ok(&["delete", "--prefix", "ticket/"]);
    });
    let own = connect(&site).1.map().shard_of(b"gate");
    let flag = &format!("--shard={own}");
    interrupt(&site, "night", &[flag]);
    assert_ne!(site.report(&["delete", "--prefix", "ticket/"])["deleted"], 0);
    let other = &(1 - own).to_string();
    give_up(&mut site, other);
    site.ok(&["reopen", "--shard", other, "--yes"]);
    wait_for_a_lost_snapshot(&site);
    let repeat = site.run(&["restore", "night", flag]);
    assert!(repeat.code == 1 && repeat.err.contains("drop-snapshot"), "{repeat:?}");
    assert_eq!(site.ok(&["scan", "--prefix", "ticket/"]), "");
    let list = site.ok(&["snapshots"]);
    site.ok(&["drop-snapshot", list.split_whitespace().find(|word| word.starts_with("leasehold-")).unwrap()]);
    site.ok(&["restore", "night", flag]);
}

/// Shard 0 has been given up. Every ticket is deleted while its restore waits for the row `gate`, and then `meanwhile` runs.
fn with_refunds_during_a_restore(meanwhile: impl Fn(&Site, &mut Talk)) -> (Site, Talk) {
    let site = with_tickets(Site::start(1, 1), |site| give_up(site, "0"));
    let (mut restore, [gate]) = start_held(&site, &["restore", "night", "--shard=0"], ["gate"]);
    wait_for_a_waiter(&site);
    import(&site, &lines("ticket/", 0..20, None));
    meanwhile(&site, &mut restore);
    gate.commit();
    (site, restore)
}

#[test]
fn the_restore_of_a_shard_that_splits_undoes_no_deletion() {
    let (site, restore) = with_refunds_during_a_restore(|site, _| _ = site.ok(&["split", "--to", "4"]));
    assert_eq!(exit_code(restore), 0);
    assert_eq!(site.ok(&["scan"]), "gate\t1\n");
    assert!(!site.ok(&["snapshots"]).contains("leasehold-restore"));
}

#[test]
fn nor_do_its_repeats_for_each_heir_in_any_order() {
    for order in [["0", "1", "2", "3"], ["3", "2", "1", "0"]] {
        let (site, _) = with_refunds_during_a_restore(|_, restore| restore.process.kill());
        site.ok(&["split", "--to", "4"]);
        order.iter().for_each(|shard| _ = site.ok(&["restore", "night", "--shard", shard]));
        assert!(site.ok(&["scan"]) == "gate\t1\n", "deleted rows are back");
        assert!(!site.ok(&["snapshots"]).contains("leasehold-restore"));
    }
}

#[test]
fn heirs_whose_repeats_end_at_once_leave_no_name() {
    for _ in 0..3 {
        let site = with_tickets(Site::start(1, 1), |site| give_up(site, "0"));
        let tickets = Vec::from_iter((0..20).map(|number| format!("ticket/{number}")));
        let gate = Gate::at(&site, &Vec::from_iter(tickets.iter().map(String::as_str)));
        let wait_for_runs = |count: u64| {
            let waiting = |lock: &serde_json::Value| lock["waiting"].as_u64().unwrap();
            let all = || site.report(&["locks"])["locks"].as_array().unwrap().iter().map(waiting).sum::<u64>();
            eventually(all, |&all| all == count);
        };
        let mut first = Talk::start(site.command(&["restore", "night", "--shard=0"]));
        wait_for_runs(1);
        first.process.kill();
        wait_for_runs(0);
        site.ok(&["split", "--to", "4"]);
        let repeats = ["0", "1", "2", "3"].map(|it| Talk::start(site.command(&["restore", "night", "--shard", it])));
        wait_for_runs(4);
        gate.commit();
        assert_eq!(repeats.map(exit_code), [0; 4]);
        assert_eq!(site.ok(&["scan"]).lines().count(), 21);
        assert!(!site.ok(&["snapshots"]).contains("leasehold-restore"), "a name is left");
    }
}

#[test]
fn reopening_drops_the_name_of_an_incomplete_restore() {
    let site = with_tickets(Site::start(1, 1), |site| {
        site.ok(&["backup", "skipping", "--skip", "0", "gate", "h"]);
        give_up(site, "0");
    });
    site.ok(&["restore", "skipping", "--shard=0", "--incomplete"]);
    import(&site, &lines("ticket/", 0..20, None));
    site.ok(&["split", "--to", "3"]);
    site.ok(&["reopen", "--shard=0", "--yes"]);
    site.ok(&["restore", "night", "--shard=1"]);
    site.ok(&["reopen", "--shard=2", "--yes"]);
    assert!(site.ok(&["scan", "--prefix", "ticket/"]).is_empty(), "deleted rows are back");
    assert!(!site.ok(&["snapshots"]).contains("leasehold-restore"), "a name is left");
}

#[test]
fn but_not_that_of_an_interrupted_one() {
    let (site, _) = with_refunds_during_a_restore(|_, restore| restore.process.kill());
    site.ok(&["reopen", "--shard=0", "--yes"]);
    site.ok(&["restore", "night", "--shard=0"]);
    assert!(site.ok(&["scan"]) == "gate\t1\n", "deleted rows are back");
}

#[test]
fn nor_does_the_restore_that_follows_an_incomplete_one() {
    let site = with_tickets(Site::start(1, 1), |site| {
        site.ok(&["backup", "skipping", "--skip", "0", "gate", "h"]);
        give_up(site, "0");
    });
    site.ok(&["restore", "skipping", "--shard=0", "--incomplete"]);
    import(&site, &lines("ticket/", 0..20, None));
    site.ok(&["restore", "night", "--shard=0"]);
    assert!(site.ok(&["scan"]) == "gate\t1\n", "deleted rows are back");
    assert!(!site.ok(&["snapshots"]).contains("leasehold-restore"));
}

#[test]
fn no_newer_backup_is_restored_among_the_rows_of_an_older_one() {
    let site = with_tickets(Site::start(1, 1), |site| {
        site.ok(&["backup", "older", "--skip", "0", "gate", "h"]);
        site.ok(&["put", "ticket/7", "refunded"]);
        site.ok(&["backup", "newer"]);
        give_up(site, "0");
    });
    site.ok(&["restore", "older", "--shard=0", "--incomplete"]);
    assert!(site.refused(&["restore", "newer", "--shard=0"]).contains("an older moment"));
    site.ok(&["restore", "newer", "--shard=0", "--overwrite"]);
    assert_eq!(site.ok(&["get", "ticket/7"]), "refunded\n");
    assert!(!site.ok(&["snapshots"]).contains("leasehold-restore"), "a name is left");
}

#[test]
fn a_shard_that_was_given_up_again_is_not_said_to_have_older_rows() {
    let (mut site, _) = with_refunds_during_a_restore(|_, restore| restore.process.kill());
    site.ok(&["reopen", "--shard=0", "--yes"]);
    site.ok(&["backup", "newer"]);
    give_up(&mut site, "0");
    let restore = &["restore", "newer", "--shard=0"];
    assert!(!site.refused(restore).contains("--overwrite"), "that advice would undo sales");
    accept_that_deleted_rows_return(&site, restore);
    site.ok(restore);
}

#[test]
fn no_restore_begins_while_a_buyer_has_locked_one_of_its_rows_as_absent() {
    let (source, target) = (with_tickets(Site::start(1, 1), |_| ()), Site::start(1, 2));
    let (restore, mut bob) = (&["restore", &local(&source, "night")], target.shell(&["--lease", "5m"]));
    bob.ok(&["begin", "lock ticket/7"]);
    assert!(target.refused(restore).contains("an application has locked \"ticket/7\""));
    assert_eq!(target.ok(&["scan"]), "");
    bob.ok(&["rollback"]);
    target.ok(restore);
}

#[test]
fn nor_does_one_if_the_buyer_has_the_name_of_a_restore() {
    let (source, target) = (with_tickets(Site::start(1, 1), |_| ()), Site::start(1, 2));
    let mut bob = target.shell(&["--lease", "5m", "--name", "leasehold restore"]);
    bob.ok(&["begin", "lock seat"]);
    assert!(target.refused(&["restore", &local(&source, "night")]).contains("an application has locked \"seat\""));
}

/// The restore's last transaction waits for its marker.
#[test]
fn a_repeat_undoes_no_sale_from_after_the_shards_have_opened() {
    let (source, target) = (with_tickets(Site::start(1, 1), |_| ()), Site::start(1, 1));
    let command = &["restore", &local(&source, "night")];
    let (mut restore, [gate]) = start_held(&target, command, ["gate"]);
    wait_for_a_waiter(&target);
    let mut marker = hold(&target, MARKER);
    gate.commit();
    eventually(|| target.run(&["put", "ticket/7", "sold"]), |ran| ran.code == 0);
    restore.process.kill();
    marker.ok(&["rollback"]);
    target.ok(command);
    assert!(target.ok(&["get", "ticket/7"]) == "sold\n", "the sale is undone");
    assert_eq!(target.ok(&["scan", "--prefix", MARKER]), "");
}

#[test]
fn an_import_into_given_up_rows_waits_for_a_lock() {
    let site = with_tickets(Site::start(1, 1), |site| give_up(site, "0"));
    import(&site, &lines("t/", 0..1, Some("first")));
    site.ok(&["split", "--to", "2"]);
    fs::write(local(&site, "rows"), lines("t/", 0..20, Some("second"))).unwrap();
    let mut gate = hold(&site, "t/0");
    let mut import = Talk::start(site.command(&["import", "rows", "--overwrite"]));
    let waits = || site.report(&["locks"])["locks"].as_array().unwrap().iter().any(|lock| lock["waiting"] != 0);
    eventually(|| import.process.exit_status().is_some() || waits(), |&it| it);
    gate.ok(&["rollback"]);
    assert!(exit_code(import) == 0, "the import fails");
    (0..20).for_each(|row| assert!(site.ok(&["get", &format!("t/{row}")]).starts_with("second")));
    assert_eq!(site.report(&["get", "t/20"])["kind"], "damaged");
}

/// Its refusal names the snapshot.
fn accept_that_deleted_rows_return(site: &Site, restore: &[&str]) {
    let refusal = site.refused(restore);
    let name = refusal.split_once("drop-snapshot ").expect(&refusal).1.split_once('`').unwrap().0;
    site.ok(&["drop-snapshot", name]);
}

#[test]
fn a_repeat_undoes_no_deletion_unasked_although_its_shard_has_lost_rows_again() {
    use damage_support::{LARGE, ROWS, key, value};
    let mut site = Site::without_orders();
    site.write((0..ROWS).map(|row| (key(row), value(row))));
    site = with_tickets(site, |site| _ = site.ok(&["delete", "gate"]));
    interrupt(&site, "night", &["--shard=0"]);
    site.ok(&["delete", "ticket/7"]);
    let expected = site.ok(&["scan", "a", "z"]);
    site.flush();
    site.damage(&[(); 3].map(|()| vec![LARGE]));
    assert_eq!(site.report(&["scrub"])["ok"], false);
    site.ok(&["abandon-range", "--shard=0", "--yes"]);
    let restore = &["restore", "night", "--shard=0"];
    accept_that_deleted_rows_return(&site, restore);
    assert_eq!(site.run(&["get", "ticket/7"]).code, 3);
    site.ok(restore);
    assert!(site.ok(&["scan", "a", "z"]) == expected, "a lost row is not back, or one outside the lost range is");
    assert!(!site.ok(&["snapshots"]).contains("leasehold-restore"), "a name is left");
}

#[test]
fn a_shards_restore_brings_back_no_row_outside_its_lost_range() {
    use damage_support::{LARGE, ROWS, key, value};
    let mut site = Site::without_orders();
    site.write((0..ROWS).map(|row| (key(row), value(row))));
    site = with_tickets(site, |site| _ = site.ok(&["delete", "ticket/7"]));
    let expected = site.ok(&["scan", "a", "z"]);
    site.flush();
    site.damage(&[(); 3].map(|()| vec![LARGE]));
    assert_eq!(site.report(&["scrub"])["ok"], false);
    site.ok(&["abandon-range", "--shard=0", "--yes"]);
    for _ in 0..2 {
        site.ok(&["restore", "night", "--shard=0"]);
        assert!(site.ok(&["scan", "a", "z"]) == expected, "a refunded ticket is back, or a lost row is not");
    }
}

#[test]
fn a_snapshot_that_is_named_during_a_replay_is_not_listed_as_kept() {
    let source = Site::start(1, 1);
    let target =
        Site::with(|options| Options { nodes: 1, shards: 1, history: Some(Duration::from_secs(1)), ..options });
    let live = &local(&source, "live");
    let mut follower = follow(&source, live);
    kept(&source, live, "gate");
    follower.process.kill();
    interrupt(&target, live, &[]);
    eventually(|| target.run(&["snapshot", "hourly"]), |ran| ran.code == 0);
    wait_for_a_lost_snapshot(&target);
    assert_eq!(target.ok(&["snapshots"]).matches("lost").count(), 1, "the restore's own is still kept");
    target.ok(&["restore", live]);
    (0..2).for_each(|_| wait_out_the_history(&target));
    let is_kept = target.ok(&["snapshots"]).lines().any(|line| line.contains("hourly") && !line.contains("lost"));
    let is_readable = target.run(&["scan", "--snapshot", "hourly"]).code == 0;
    assert!(is_readable || !is_kept, "an unreadable snapshot is listed as kept");
}

/// A gateway asks for every transaction's token.
#[tokio::test]
async fn a_transaction_that_has_a_token_and_has_read_nothing_writes_a_given_up_row() {
    let site = with_tickets(Site::start(1, 1), |site| give_up(site, "0"));
    let db = leasehold::Client::connect(site.cluster.endpoints()).await.unwrap();
    let mut txn = db.begin().await.unwrap();
    txn.put("ticket/7", "ann");
    txn.token().await.unwrap();
    txn.commit().await.expect("the blind write is refused");
}
