//! Where a cluster's replicas go, and what `status` and the metrics say when one zone has the majority of a group.

mod server_support;

use leasehold_local::Process;
use leasehold_net::Session;
use leasehold_proto::{Command, META, Request, Response};
use server_support::*;
use std::process::Stdio;

#[test]
fn a_cluster_is_not_healthy_until_its_replicas_have_spread_over_the_zones() {
    let dir = tempfile::tempdir().unwrap();
    let [nodes, metrics] = [(); 2].map(|()| [(); 4].map(|()| free_address()));
    let start = |at: usize| {
        let mut command = std::process::Command::new(BINARY);
        command.args(["node", "--cores", "1", "--zone", ["a", "a", "b", "c"][at], "--listen", &nodes[at]]);
        command.args(["--metrics", &metrics[at], "--dir"]).arg(dir.path().join(at.to_string()));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        Process::spawn(command).unwrap()
    };
    let _first = [0, 1, 2].map(start);
    assert!(run(&["init", "--nodes", &nodes[..3].join(","), "--shards", "2"]).status.success());
    let says = |words| String::from_utf8(run(&["status", "--endpoints", &nodes[0]]).stdout).unwrap().contains(words);
    let counts = |groups| http_get(&metrics[0], "/metrics").contains(&format!("\nleasehold_crowded_groups {groups}\n"));
    eventually("two zones are as good as it gets", || says("is healthy"));

    let add = Request::Command(Command::AddNode { address: nodes[3].clone(), zone: "c".into() }.into());
    let adds = |node: &String| Session::open(node, None, PATIENCE).unwrap().call(META, add.clone()).unwrap();
    eventually("there is a third zone", || nodes[..3].iter().any(|node| adds(node) == Response::Done));
    eventually("it is named", || says("Shards 0-1 and the meta group: too many replicas are in zone a") && counts(3));

    let _third_zone = start(3);
    eventually("it is admitted", || run(&["add-node", &nodes[3], "--endpoints", &nodes[0]]).status.success());
    eventually("they have spread", || says("is healthy") && counts(0));
}

#[test]
fn a_lost_zones_replicas_move_into_another_only_once_its_nodes_are_removed() {
    let (dir, nodes) = (tempfile::tempdir().unwrap(), [(); 4].map(|()| free_address()));
    let [lost, _others @ ..] = [0, 1, 2, 3].map(|at| {
        let mut command = std::process::Command::new(BINARY);
        command.args(["node", "--cores", "1", "--zone", ["a", "b", "c", "c"][at], "--listen", &nodes[at]]);
        command.args(["--dead-after", "2s", "--dir"]).arg(dir.path().join(at.to_string()));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        Process::spawn(command).unwrap()
    });
    assert!(run(&["init", "--nodes", &nodes.join(","), "--shards", "2"]).status.success());
    let ask = |line: &[&str]| {
        let ran = run(&[line, &["--endpoints", &nodes[1]]].concat());
        (ran.status.success(), String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap())
    };
    eventually("it is healthy", || ask(&["status"]).1.contains("is healthy"));
    drop(lost);

    let (has_drained, said) = ask(&["drain-node", &nodes[0]]);
    assert!(!has_drained && said.contains("Add a node in zone a or in a new one"), "{said}");
    assert!(ask(&["status"]).1.contains("its replicas cannot move"));
    let (is_removed, said) = ask(&["remove-node", &nodes[0]]);
    assert!(is_removed && said.contains("zone a is given up"), "{said}");
    eventually("two zones are as good as it gets", || ask(&["status"]).1.contains("is healthy"));
}

#[test]
fn leaders_go_to_the_zone_that_the_operator_names_and_a_wrong_list_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (nodes, metrics) = ([(); 3].map(|()| free_address()), free_address());
    let _running = [0, 1, 2].map(|at| {
        let mut command = std::process::Command::new(BINARY);
        command.args(["node", "--cores", "1", "--zone", ["a", "b", "c"][at], "--listen", &nodes[at], "--dir"]);
        command.arg(dir.path().join(at.to_string())).args(["--metrics", &metrics].into_iter().filter(|_| at == 0));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        Process::spawn(command).unwrap()
    });
    let ask = |line: &str| {
        let ran = run(&[&Vec::from_iter(line.split(' ')), &["--endpoints", &nodes.join(",")][..]].concat());
        String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap()
    };
    let status = || serde_json::from_str::<serde_json::Value>(&ask("status --json")).unwrap();
    let leads_all = |zone: &str| {
        let first = &status()["zones"][0];
        first["name"] == zone && first["leads"] == 4 && first["round_trips_us"].as_object().unwrap().len() == 2
    };
    assert!(ask("init --shards 3 --lead-from b,d").contains("no cluster was created: no node is in the zone \"d\""));
    assert!(ask("init --shards 3 --lead-from b,a").contains("Created"));
    eventually("b leads", || leads_all("b"));

    for (line, why) in
        [("lead-from c,d", "no node is in"), ("lead-from c,c", "twice"), ("lead-from c --anywhere", "cannot")]
    {
        assert!(ask(line).contains(why), "{}", ask(line));
    }
    assert!(ask("status").contains("Leaders belong in b, or else in a."));
    assert!(ask("lead-from c").contains("Leaders belong in c."));
    eventually("c leads", || leads_all("c"));
    assert!(http_get(&metrics, "/metrics").contains("\nleasehold_misplaced_leaders 0\n"));

    assert!(ask("lead-from --anywhere").contains("Any zone may lead."));
    eventually("all lead", || status()["zones"].as_array().unwrap().iter().all(|zone| zone["leads"] != 0));
}

#[test]
fn init_gives_each_of_seven_nodes_two_shards_to_lead() {
    let dir = tempfile::tempdir().unwrap();
    let nodes = [(); 7].map(|()| free_address());
    let _running = Vec::from_iter(nodes.iter().enumerate().map(|(at, address)| {
        let mut command = std::process::Command::new(BINARY);
        command.args(["node", "--cores", "1", "--listen", address, "--dir"]).arg(dir.path().join(at.to_string()));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        Process::spawn(command).unwrap()
    }));
    assert!(run(&["init", "--nodes", &nodes.join(",")]).status.success());
    let Response::Map(Some(map)) = Session::open(&nodes[0], None, PATIENCE).unwrap().call(META, Request::Map).unwrap()
    else {
        panic!("it has no map")
    };
    assert!(map.nodes.iter().all(|node| map.shards.iter().filter(|replicas| replicas[0] == node.id).count() == 2));
}

#[test]
fn a_node_that_has_moved_to_another_zone_is_named_until_it_is_added_again() {
    let (dir, address, metrics) = (tempfile::tempdir().unwrap(), free_address(), free_address());
    let start = |flags: &[&str]| {
        let mut command = std::process::Command::new(BINARY);
        command.args(["node", "--cores", "1", "--listen", &address, "--metrics", &metrics]).args(flags);
        command.arg("--dir").arg(dir.path().join("node")).stdout(Stdio::null());
        command.stderr(std::fs::File::create(dir.path().join("log")).unwrap());
        Process::spawn(command).unwrap()
    };
    let says = |line: &[&str], words: &str| {
        String::from_utf8(run(&[line, &["--endpoints", &address]].concat()).stdout).unwrap().contains(words)
    };
    let differs = |flag| http_get(&metrics, "/metrics").contains(&format!("\nleasehold_zone_differs {flag}\n"));
    let first = start(&["--zone", "cellar"]);
    assert!(run(&["init", "--nodes", &address, "--shards", "1", "--replicas", "1"]).status.success());
    drop(first);
    let unnamed = start(&[]);
    eventually("it keeps its zone", || says(&["status"], "is healthy") && says(&["status"], "cellar") && differs(0));
    drop(unnamed);

    let _moved = start(&["--zone", "annex"]);
    let warning = "runs with --zone annex, but replicas are placed as if it were in zone cellar";
    eventually("it is named", || says(&["status"], warning) && differs(1));
    eventually("it logs that", || std::fs::read_to_string(dir.path().join("log")).unwrap().contains("\"cellar\""));
    eventually("it is added again", || says(&["add-node", &address], "is now in zone annex"));
    eventually("all is well", || says(&["status"], "is healthy") && differs(0));
}
