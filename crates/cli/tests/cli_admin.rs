//! The commands that change a cluster's nodes.

mod cli_support;

use cli_support::{Site, Talk, eventually};
use leasehold_check::chaos::machines::take_markers;
use leasehold_local::{Flow, Options};
use leasehold_proto::{Command, META, Request, Response};
use std::time::Duration;

#[test]
fn a_machine_is_replaced_and_the_rows_stay() {
    let mut site = Site::start(3, 2);
    site.ok(&["put", "seat", "ann"]);
    let old = site.cluster.endpoints().remove(0);
    assert!(site.refused(&["remove-node", &old]).contains("replica"));

    let mut fresh = Talk::start(site.command(&["node", "--dir", "fresh", "--listen", "127.0.0.1:0"]));
    let new = fresh.listening_on();
    assert!(site.refused(&["drain-node", &new]).contains("has no node"));
    site.ok(&["add-node", &new]);
    site.ok(&["drain-node", &old]);
    site.ok(&["remove-node", &old]);
    site.cluster.kill(0);
    eventually(|| site.report(&["status"]), |status| status["healthy"] == true);

    // Now every shard's majority needs the new node.
    site.cluster.kill(1);
    assert_eq!(site.ok(&["get", "seat"]), "ann\n");
}

#[test]
fn a_node_that_was_removed_while_it_was_down_is_told_and_deletes_its_replicas() {
    let mut site = Site::start(4, 2);
    site.ok(&["put", "seat", "ann"]);
    let old = site.cluster.node(0).clone();
    site.cluster.kill(0);
    site.ok(&["drain-node", &old.address]);
    site.ok(&["remove-node", &old.address]);
    let stores = || std::fs::read_dir(old.dir.join("stores")).unwrap().count();
    assert!(stores() > 0);

    site.cluster.restart(0).unwrap();
    eventually(|| std::fs::read_to_string(&old.log).unwrap(), |log| log.contains("has been removed from the cluster"));
    eventually(stores, |&count| count == 0);
    assert_eq!(site.ok(&["get", "seat"]), "ann\n");
}

#[test]
fn a_removed_node_that_still_runs_leads_to_the_present_map() {
    let site = Site::start(5, 2);
    let [removed, drained, member, ..]: [String; 5] = site.cluster.endpoints().try_into().unwrap();
    site.ok(&["drain-node", &removed]);
    site.ok(&["remove-node", &removed]);
    site.ok(&["drain-node", &drained, "--endpoints", &member]);
    eventually(|| site.run(&["remove-node", &drained, "--endpoints", &member]), |ran| ran.code == 0);

    let status = || site.run(&["status", "--json", "--endpoints", &removed]).lines().remove(0);
    eventually(status, |status| status["healthy"] == true && status["nodes"].as_array().unwrap().len() == 3);
}

#[test]
fn a_drain_that_stands_still_ends_its_command_and_goes_on_later() {
    let mut site = Site::start(5, 5);
    let (status, addresses) = (site.report(&["status"]), site.cluster.endpoints());
    let homes = |group: &serde_json::Value| -> Vec<usize> {
        let place = |replica: &serde_json::Value| addresses.iter().position(|it| replica["address"] == *it).unwrap();
        group["replicas"].as_array().unwrap().iter().map(place).collect()
    };
    // A shard loses its majority, and the meta group keeps its own.
    let meta = homes(&status["meta"]);
    let mut shards = status["shards"].as_array().unwrap().iter().map(homes);
    let mut shard = shards.find(|nodes| nodes.iter().any(|node| !meta.contains(node))).unwrap();
    shard.sort_by_key(|node| meta.contains(node));
    shard[..2].iter().for_each(|&node| site.cluster.pause(node));

    let drained = &addresses[shard[2]];
    let refusal = site.refused(&["drain-node", drained]);
    assert!(refusal.contains("no replica has moved") && refusal.contains("Shard"), "{refusal}");
    shard[..2].iter().for_each(|&node| site.cluster.resume(node));
    eventually(|| site.run(&["remove-node", drained]), |ran| ran.code == 0);
}

#[test]
fn a_drain_to_a_node_that_cannot_answer_ends_its_command() {
    let site = Site::with(|options| Options { nodes: 4, shards: 1, proxied: true, ..options });
    let (status, addresses) = (site.report(&["status"]), site.cluster.endpoints());
    let has_shard = |node: &usize| status["shards"][0]["replicas"].to_string().contains(&addresses[*node]);
    let (drained, spare) = ((0..4).find(has_shard).unwrap(), (0..4).find(|node| !has_shard(node)).unwrap());
    site.cluster.isolate(spare, Flow::Hold, Flow::Pass);
    let refusal = site.refused(&["drain-node", &addresses[drained]]);
    assert!(refusal.contains("no replica has moved"), "{refusal}");
}

/// Its shard takes 40 s to copy.
fn with_a_slow_copy() -> Site {
    let node_args = vec!["--copy-rate-mib".into(), "1".into()];
    let site = Site::with(|options| Options { nodes: 4, shards: 1, node_args, ..options });
    for row in 0..40 {
        let value = Vec::from_iter(rand::random_iter::<u8>().take(1 << 20));
        assert_eq!(cli_support::run(site.command(&["put", &row.to_string(), "--file", "-"]), &value).code, 0);
    }
    site
}

#[test]
fn a_drain_waits_for_a_slow_copy() {
    let site = with_a_slow_copy();
    site.ok(&["drain-node", site.report(&["status"])["shards"][0]["replicas"][0]["address"].as_str().unwrap()]);
}

#[test]
fn a_drain_whose_copy_keeps_beginning_anew_ends_its_command() {
    let mut site = with_a_slow_copy();
    let (status, addresses) = (site.report(&["status"]), site.cluster.endpoints());
    let has_shard = |node: &usize| status["shards"][0]["replicas"].to_string().contains(&addresses[*node]);
    let (drained, spare) = ((0..4).find(has_shard).unwrap(), (0..4).find(|node| !has_shard(node)).unwrap());
    let mut drain = site.command(&["drain-node", &addresses[drained]]).spawn().unwrap();
    for _ in 0..12 {
        std::thread::sleep(std::time::Duration::from_secs(5));
        site.cluster.restart(spare).unwrap();
    }
    let has_ended = drain.try_wait().unwrap().is_some();
    drain.kill().and_then(|()| drain.wait()).unwrap();
    assert!(has_ended, "the command still waits");
}

#[test]
fn adding_a_drained_node_calls_the_drain_off() {
    let site = Site::start(4, 2);
    let drained = site.cluster.endpoints().remove(0);
    site.ok(&["drain-node", &drained]);
    site.ok(&["add-node", &drained]);
    eventually(|| site.report(&["status"]), |status| status["nodes"][0]["draining"] == false);
}

/// An emptied node is in the same state once a peer with an old map has dialled it.
#[test]
fn a_node_that_still_has_its_old_number_is_added_again_at_once() {
    let mut site = Site::start(4, 2);
    site.ok(&["put", "seat", "ann"]);
    let [again, _, _, other] = site.cluster.endpoints().try_into().unwrap();
    for command in ["drain-node", "remove-node", "add-node"] {
        site.ok(&[command, &again]);
    }
    site.ok(&["drain-node", &other, "--no-wait"]);
    eventually(|| site.run(&["remove-node", &other]), |ran| ran.code == 0);
    let status = eventually(|| site.report(&["status"]), |status| status["healthy"] == true);
    assert_eq!((&status["nodes"][2]["id"], &status["nodes"][2]["address"]), (&5.into(), &again.into()));

    // Every majority now needs it, and its restart must find the new number.
    site.cluster.kill(0);
    site.cluster.restart(0).unwrap();
    site.cluster.kill(1);
    assert_eq!(site.ok(&["get", "seat"]), "ann\n");
}

#[test]
fn only_an_explicit_yes_accepts_the_risk_of_an_empty_disk() {
    let mut site = Site::start(3, 2);
    site.ok(&["put", "seat", "ann"]);
    let wiped = site.cluster.node(1).clone();
    assert!(site.refused(&["accept-risk", &wiped.address, "--yes"]).contains("no risk"));
    site.cluster.kill(0);
    // The survivor has every commit once it has been part of a majority for each shard.
    assert_eq!(site.script("begin\nput a 1\nput b 1\nput c 1\nput d 1\ncommit\n").code, 0);
    site.cluster.kill(1);
    std::fs::remove_dir_all(&wiped.dir).unwrap();
    site.cluster.restart(1).unwrap();

    let advice = format!("leasehold accept-risk {}", wiped.address);
    eventually(|| site.run(&["status"]), |ran| ran.code == 1 && ran.out.contains(&advice));
    assert!(site.refused(&["accept-risk", &wiped.address]).contains("--yes"));
    assert_eq!(site.run(&["status"]).code, 1);
    assert!(site.ok(&["accept-risk", &wiped.address, "--yes"]).contains("the repair has ended"));
    assert_eq!(site.report(&["status"])["serving"], true);
    site.take_up_name();
    assert_eq!(site.ok(&["get", "seat"]), "ann\n");
}

#[test]
fn accepting_a_risk_fails_if_the_node_then_waits_all_the_same() {
    let mut site = Site::start(3, 1);
    let node = site.cluster.node(1).clone();
    let boot = |site: &mut Site| {
        site.cluster.kill(1);
        take_markers(&node.dir).unwrap();
        site.cluster.restart(1).unwrap();
    };
    [0, 2].into_iter().for_each(|node| site.cluster.kill(node));
    boot(&mut site);
    let command = site.command(&["accept-risk", &node.address, "--yes"]);
    let accepting = std::thread::spawn(move || cli_support::run(command, b""));
    eventually(|| std::fs::read_to_string(&node.log).unwrap(), |log| log.contains("goes on without the missing disks"));
    boot(&mut site);
    let ran = accepting.join().unwrap();
    assert!(ran.code == 1 && ran.out.is_empty(), "{ran:?}");
}

#[test]
fn status_names_the_group_that_an_unsafe_recovery_waits_for() {
    let mut site = Site::start(3, 2);
    let wiped = site.cluster.node(1).clone();
    [0, 1].into_iter().for_each(|node| site.cluster.kill(node));
    std::fs::remove_dir_all(&wiped.dir).unwrap();
    site.cluster.restart(1).unwrap();
    let advice = format!("leasehold accept-risk {}", wiped.address);
    let await_status = |text: &str| eventually(|| site.run(&["status"]), |ran| ran.out.contains(text));
    await_status(&advice);
    for (group, does, awaited) in
        [("0", "serves nothing", "the meta group"), ("meta", "issues no timestamp", "shard 1")]
    {
        eventually(|| site.run(&["accept-risk", &wiped.address, "--shard", group, "--yes"]), |ran| ran.code == 0);
        await_status(&format!("it {does} until every shard has a leader; it waits for {awaited}."));
    }
}

#[test]
fn a_node_that_advertises_a_members_address_is_not_added() {
    let mut site = Site::start(3, 1);
    let member = site.cluster.endpoints().remove(0);
    let flags = ["node", "--dir", "fresh", "--listen", "127.0.0.1:0", "--zone", "new", "--advertise", &member];
    let mut fresh = Talk::start(site.command(&flags));
    let new = fresh.listening_on();
    assert!(site.refused(&["add-node", &new]).contains("--advertise"));
    site.cluster.kill(0);
    assert!(site.refused(&["add-node", &new]).contains("--advertise"));
    let status = eventually(|| site.run(&["status", "--json"]), |ran| ran.code == 0);
    assert!(!status.out.contains("\"new\""), "{}", status.out);
}

#[test]
fn a_client_that_was_idle_while_every_node_was_replaced_finds_the_new_ones() {
    let mut site = Site::start(1, 1);
    let mut idle = site.shell(&[]);
    idle.ok(&["put seat ann"]);
    let old = site.cluster.node(0).clone();
    let mut spare = Talk::start(site.command(&["node", "--dir", "spare", "--listen", "127.0.0.1:0"]));
    let new = spare.listening_on();
    site.ok(&["add-node", &new]);
    let both = format!("{},{new}", old.address);
    let run = |site: &Site, command, node: &str| site.ok(&[command, node, "--endpoints", &both]);
    run(&site, "drain-node", &old.address);
    run(&site, "remove-node", &old.address);
    site.cluster.kill(0);
    std::fs::remove_dir_all(&old.dir).unwrap();
    site.cluster.restart(0).unwrap();
    run(&site, "add-node", &old.address);
    eventually(|| site.run(&["status"]), |ran| ran.code == 0);
    idle.ok(&["get seat"]);
}

/// The only node that could take the replicas never answers, so the drain waits.
#[test]
fn a_drain_that_is_called_off_says_so() {
    let site = Site::start(3, 1);
    let endpoints = site.cluster.endpoints();
    let address = format!("127.0.0.1:{}", leasehold_local::free_ports(1).unwrap()[0]);
    let add = Request::Command(Command::AddNode { address, zone: String::new() }.into());
    let open = |node: &String| leasehold_net::Session::open(node, None, Duration::from_secs(30)).unwrap();
    eventually(
        || endpoints.iter().any(|node| open(node).call(META, add.clone()).unwrap() == Response::Done),
        |&done| done,
    );
    let old = endpoints[0].clone();
    let log = site.folder.path().join("log");
    let mut command = site.command(&["drain-node", &old]);
    command.stderr(std::fs::File::create(&log).unwrap());
    let _drain = Talk::start(command);
    let says = |words| eventually(|| std::fs::read_to_string(&log).unwrap(), |said| said.contains(words));
    says("left on");
    site.ok(&["add-node", &old]);
    says("has been called off");
}
