//! Upgrades between two real programs. `.ci/next-format` runs the tests that have `upgrade` in their names.

mod cli_support;
mod server_support;

use cli_support::{BINARY, Site, Talk, eventually, run};
use leasehold_local::{Cluster, Options};
use leasehold_net::Session;
use leasehold_proto::format::{NEWEST, New, OLDEST};
use leasehold_proto::{Call, Command as Order, GroupId, META, Request, Response};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

fn old_binary() -> PathBuf {
    std::env::var_os("LEASEHOLD_OLD_BINARY").expect("run this through .ci/next-format").into()
}

fn old_site() -> Site {
    let (folder, node_args) = (tempfile::tempdir().unwrap(), vec!["--checkpoint-kib=1".into()]);
    let options =
        Options { binary: Some(old_binary()), shards: 2, node_args, ..Options::new(folder.path().join("cluster")) };
    Site { cluster: Cluster::start(options).unwrap(), folder }
}

fn old_command(site: &Site, args: &[&str]) -> Command {
    let mut command = Command::new(old_binary());
    command.args(args).env("LEASEHOLD_ENDPOINTS", site.cluster.endpoints().join(","));
    command
}

fn change_build(site: &mut Site, node: usize, binary: impl AsRef<Path>) {
    site.cluster.terminate(node).unwrap();
    site.cluster.set_binary(node, binary.as_ref()).unwrap();
    site.cluster.restart(node).unwrap();
    eventually(|| site.report(&["status"]), |status| status["healthy"] == true);
}

/// Through the first node, which relays it if need be.
fn ask(site: &Site, group: GroupId, request: Request) -> Response {
    let call = Call { relay: true, ..Call::new(0, group, request) };
    let ask = || Session::open(&site.cluster.node(0).address, None, Duration::from_secs(5))?.exchange(call.clone());
    eventually(ask, |answer| !matches!(answer, Err(_) | Ok(Response::NotLeader { .. }))).unwrap()
}

/// Of shard 0 on each node.
fn manifest_formats(site: &Site) -> Vec<u8> {
    let stores = (0..3).flat_map(|node| site.cluster.node(node).dir.join("stores").read_dir().unwrap().flatten());
    let of_shard = stores.filter(|store| store.file_name().to_str().unwrap().starts_with("0-"));
    of_shard.filter_map(|store| Some(std::fs::read(store.path().join("manifest-6")).ok()?[size_of::<u64>()])).collect()
}

#[test]
fn holds_and_a_consumer_outlive_an_upgrade_that_goes_back_once() {
    let mut site = old_site();
    let shell = ["shell", "--json", "--name", "box-office", "--lease", "1m"];
    let [mut holder, mut seller] = [(); 2].map(|()| Talk::start(old_command(&site, &shell)));
    let handle = holder.ok(&["begin", "lock seat/1", "put seat/1 ann", "detach 10m"])["handle"].clone();
    holder.ok(&["begin", "lock seat/2", "put seat/2 bob"]);
    let mut gateway = Talk::start(old_command(&site, &["gateway", "--listen", "127.0.0.1:0"]));
    gateway.listening_on();
    let mut early = site.shell(&["--lease", "1m"]);
    early.ok(&["begin", "lock seat/3", "put seat/3 cy"]);
    let mut consumer = Talk::start(site.command(&["watch", "--json", "--progress", "order/"]));
    consumer.answer();

    let (mark, mut orders) = (Request::Mark(New(77)), Vec::new());
    for (round, binary) in [BINARY.into(), old_binary(), BINARY.into()].iter().enumerate() {
        for node in 0..3 {
            let named = site.refused(&["finalize"]).contains(&format!("Node {} runs", site.cluster.node(node).address));
            assert_eq!(named, round != 1);
            change_build(&mut site, node, binary);
            orders.push(format!("order/{round}{node}"));
            seller.ok(&["begin", &format!("put order/{round}{node} {}", "x".repeat(4_000)), "commit"]);
        }
    }
    assert!(matches!(ask(&site, 0, mark.clone()), Response::Invalid(why) if why.contains("leasehold finalize")));
    // A node that is taking a snapshot has two stores.
    let formats = eventually(|| manifest_formats(&site), |formats| formats.len() == 3 || formats.contains(&NEWEST));
    // The old build writes the format before its own where that will do.
    assert!(formats.len() == 3 && formats.iter().all(|format| (OLDEST - 1..NEWEST).contains(format)), "{formats:?}");
    let status = eventually(|| site.run(&["status"]), |ran| ran.code == 0).out;
    assert!(status.contains(&format!("Format {NEWEST} is known to 3 of 3 nodes")));
    let refusal = site.refused(&["finalize"]);
    assert!(refusal.lines().any(|line| line.starts_with("The client \"box-office\" on 127.0.0.1")), "{refusal}");
    eventually(|| site.refused(&["finalize", "--dry-run"]), |refusal| refusal.contains("The gateway"));

    holder.ok(&["commit"]);
    drop((holder, seller, gateway));
    site.cluster.kill(2);
    assert!(site.refused(&["finalize"]).contains(&format!("Node {} does not answer", site.cluster.node(2).address)));
    site.cluster.restart(2).unwrap();
    eventually(|| site.run(&["finalize"]), |ran| ran.code == 0);
    assert!(site.ok(&["finalize"]).contains("already"));
    assert_eq!(site.report(&["status"])["format"], NEWEST);
    let refused = run(old_command(&site, &["get", "seat/2"]), b"");
    assert!(refused.err.contains(&format!("it needs format {NEWEST}")), "{refused:?}");

    assert_eq!(ask(&site, 0, mark), Response::Done);
    early.ok(&["commit"]);
    for order in orders {
        let commit = std::iter::repeat_with(|| consumer.answer()).find(|line| line.get("writes").is_some()).unwrap();
        assert_eq!(commit["writes"][0]["key"], json!(order));
    }
    let mut fillers = (0..).map(|number| format!("filler/{number}"));
    let checkpointed = || (site.run(&["put", &fillers.next().unwrap(), &"x".repeat(4_000)]), manifest_formats(&site));
    eventually(checkpointed, |(_, formats)| *formats == [NEWEST; 3]);
    (0..3).for_each(|node| site.cluster.kill(node));
    (0..3).for_each(|node| site.cluster.restart(node).unwrap());
    assert!(matches!(ask(&site, 0, Request::Activity), Response::Activity(it) if it.mark.0 == 77));
    early.ok(&[&format!("resume {}", handle.as_str().unwrap()), "commit"]);
    assert_eq!(site.ok(&["scan", "seat/"]), "seat/1\tann\nseat/2\tbob\nseat/3\tcy\n");
}

#[test]
fn a_node_and_a_client_that_miss_the_upgrade_are_shut_out_unharmed() {
    let mut site = old_site();
    (0..2).for_each(|node| change_build(&mut site, node, BINARY));
    let mut client = Talk::start(old_command(&site, &["shell", "--json"]));
    client.ok(&["begin", "put seat ann", "commit"]);
    site.cluster.kill(2);
    // As if both had gone back just after the command's checks.
    assert_eq!(ask(&site, META, Request::Command(Order::Finalize(NEWEST).into())), Response::Done);
    let is_raised = |node| site.cluster.node(node).dir.join(format!("leasehold-format-{NEWEST}")).exists();
    eventually(|| site.report(&["status"]), |status| status["old_clients"] == json!([]) && (0..2).all(is_raised));
    let answer = client.ask("get seat");
    assert!(answer.to_string().contains(&format!("it needs format {NEWEST}")), "{answer}");

    site.cluster.restart(2).unwrap();
    let problem = format!("(format {OLDEST}), and the cluster has format {NEWEST}");
    eventually(|| site.run(&["status"]).out, |status| status.contains(&problem));
    site.ok(&["put", "order", "7"]);
    change_build(&mut site, 2, BINARY);
    site.cluster.kill(0);
    assert_eq!(site.ok(&["scan"]), "order\t7\nseat\tann\n");

    std::fs::remove_dir_all(&site.cluster.node(0).dir).unwrap();
    site.cluster.set_binary(0, &old_binary()).unwrap();
    site.cluster.restart(0).unwrap();
    eventually(|| site.run(&["status"]).out, |status| status.contains(&format!("runs a build of format {OLDEST}")));
}

#[test]
fn an_upgrade_waits_for_a_holder_that_was_paused_through_the_restarts() {
    let mut site = old_site();
    let mut holder = Talk::start(old_command(&site, &["shell", "--json", "--name", "box-office", "--lease", "10m"]));
    holder.ok(&["begin", "lock seat", "put seat ann"]);
    holder.process.pause();
    (0..3).for_each(|node| change_build(&mut site, node, BINARY));
    eventually(|| site.refused(&["finalize"]), |refusal| refusal.contains("\"box-office\" on 127.0.0.1 holds locks"));
    site.ok(&["finalize", "--dry-run", "--ignore-silent-clients"]);

    holder.process.resume();
    holder.ok(&["commit"]);
    drop(holder);
    eventually(|| site.run(&["finalize"]), |ran| ran.code == 0);
}

#[test]
fn an_empty_folder_that_a_later_build_has_claimed_finalizes_no_upgrade() {
    let mut site = old_site();
    site.cluster.kill(0);
    let folder = site.cluster.node(0).dir.clone();
    std::fs::remove_dir_all(&folder).and_then(|()| std::fs::create_dir(&folder)).unwrap();
    std::fs::write(folder.join(format!("leasehold-format-{NEWEST}")), "").unwrap();
    site.cluster.set_binary(0, BINARY.as_ref()).unwrap();
    site.cluster.restart(0).unwrap();
    assert_eq!(eventually(|| site.report(&["status"]), |status| status["healthy"] == true)["format"], OLDEST);
    change_build(&mut site, 0, old_binary());
}

#[test]
fn the_promises_hold_through_an_upgrade_under_faults() {
    let mut chaos = Command::new(old_binary());
    chaos.args("chaos --secs 15 --seed 1 --nodes 3 --tasks 3 --think 30ms --json --upgrade-to".split(' ')).arg(BINARY);
    let ran = run(chaos, b"");
    assert_eq!(ran.code, 0, "{}\n{}", ran.err, ran.out);
    assert!(ran.err.contains("try the old build"), "{}", ran.err);
    let report: Value = ran.lines().pop().unwrap();
    for case in ["p1_durable_writes", "p2_outcomes", "p3_rows", "holds", "resumes", "fed", "restores"] {
        assert!(report["judged"][case].as_u64().unwrap() > 0, "no {case} in {report}");
    }
}

fn assert_finalize_keeps_refusing(site: &Site) {
    // Each may wait for seconds, so they overlap.
    std::thread::scope(|scope| {
        for _ in 0..60 {
            scope.spawn(|| assert_ne!(site.run(&["finalize", "--dry-run"]).code, 0, "the old build is overlooked"));
            std::thread::sleep(Duration::from_millis(700));
        }
    });
}

#[test]
fn an_upgrade_waits_for_an_old_dashboard() {
    let mut site = old_site();
    (0..3).for_each(|node| change_build(&mut site, node, BINARY));
    let mut dashboard = Talk::start(old_command(&site, &["dashboard", "--listen", "127.0.0.1:0"]));
    let address = dashboard.line().split('/').nth(2).unwrap().to_owned();
    eventually(|| server_support::http_get(&address, "/state.json"), |page| page.contains("\"oldest\""));
    assert_finalize_keeps_refusing(&site);
    drop(dashboard);
    assert_eq!(site.run(&["finalize"]).code, 0, "a command that has ended is in the way");
}

#[test]
fn an_upgrade_waits_for_an_old_client_that_has_been_idle_since_the_restarts() {
    let mut site = old_site();
    let mut client = Talk::start(old_command(&site, &["shell", "--json"]));
    client.ok(&["begin", "put seat ann", "commit"]);
    (0..3).for_each(|node| change_build(&mut site, node, BINARY));
    assert!(client.process.child.try_wait().unwrap().is_none());
    assert_finalize_keeps_refusing(&site);
}
