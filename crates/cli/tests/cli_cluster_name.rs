//! An unsafe recovery of the meta group renames the cluster, so that no client takes the lost disks for it.

mod cli_support;

use cli_support::{Site, Talk, eventually, timestamp};
use leasehold::proto::{META, Request, Timestamp};
use leasehold_check::chaos::machines::Machine;
use std::time::Duration;

/// Both nodes start empty on new machines.
fn replace(site: &mut Site, nodes: [usize; 2]) -> [Machine; 2] {
    nodes.into_iter().for_each(|node| site.cluster.kill(node));
    nodes.map(|node| {
        let dir = site.cluster.node(node).dir.clone();
        let machine = Machine::leave(&dir, &dir.with_extension("lost")).unwrap();
        std::fs::remove_dir_all(&dir).unwrap();
        site.cluster.restart(node).unwrap();
        machine
    })
}

/// Follows the advice of `status` until a command prints a new name.
fn recover(site: &Site) -> String {
    let accept = || {
        let advice = site.run(&["status"]).out;
        let node = advice.split("`leasehold accept-risk ").nth(1)?.split(['`', ' ']).next()?;
        let said = site.run(&["accept-risk", node, "--yes"]).out;
        Some(said.split("LEASEHOLD_CLUSTER=").nth(1)?.lines().next()?.to_owned())
    };
    eventually(accept, Option::is_some).unwrap()
}

/// Node 0 has every commit afterwards, since each majority has needed it.
fn sell_without_node_2(site: &mut Site) {
    site.cluster.kill(2);
    eventually(|| site.run(&["put", "seat", "free"]), |ran| ran.code == 0);
}

#[test]
fn only_clients_with_the_new_name_are_served_and_never_by_the_lost_disks() {
    let mut site = Site::start(3, 1);
    let mut running = site.shell(&[]);
    running.ok(&["get seat"]);
    // As two threads of a gateway.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let [busy, idle] =
        [(); 2].map(|()| runtime.block_on(leasehold::Client::connect(site.cluster.endpoints())).unwrap());
    let is_told = |db: &leasehold::Client, step: &str| matches!(runtime.block_on(db.timestamp()), Err(leasehold::Error::Incompatible(why)) if why.contains(step));
    sell_without_node_2(&mut site);
    let lost = replace(&mut site, [1, 2]);
    let name = recover(&site);
    let (named, step) = (["--cluster", &name], format!("LEASEHOLD_CLUSTER={name}"));

    let first_name = name.split('-').next().unwrap();
    let gateway = ["gateway", "--listen", "127.0.0.1:0"];
    for command in [&["get", "seat"][..], &["get", "seat", "--cluster", first_name], &gateway] {
        eventually(|| site.refused(command), |why| why.contains(&step));
    }
    assert!(running.ask("get seat").to_string().contains(&step));
    eventually(|| is_told(&busy, &step), |&is_told| is_told);
    assert!(site.refused(&["get", "seat", "--cluster", "prod"]).contains("leasehold status"));
    assert!(site.refused(&["get", "seat", "--cluster", "0123456789abcdef"]).contains(&name));
    assert!(site.run(&["status"]).out.contains(&name));
    site.ok(&["locks"]);

    Talk::start(site.command(&[&gateway[..], &named].concat())).listening_on();
    let mut by_variable = site.command(&["put", "seat", "ann"]);
    by_variable.env("LEASEHOLD_CLUSTER", &name);
    assert_eq!(cli_support::run(by_variable, b"").code, 0);
    // The nodes' own clients write it.
    site.ok(&[&["backup", "copy"][..], &named].concat());

    (0..3).for_each(|node| site.cluster.kill(node));
    for (node, machine) in [1, 2].into_iter().zip(lost) {
        machine.come_back().unwrap();
        site.cluster.restart(node).unwrap();
    }
    eventually(|| site.report(&["status"]), |status| status["serving"] == true);
    assert!(site.refused(&[&["status"][..], &named].concat()).contains("missed the recovery"));
    let client = leasehold::Client::builder().cluster(&name).timeout(Duration::from_secs(2));
    let connected = runtime.block_on(client.connect(site.cluster.endpoints()));
    assert!(matches!(connected, Err(leasehold::Error::Unavailable(_))), "the lost disks were accepted");
    assert!(is_told(&idle, &step), "a process that had heard of the new name has used the lost disks");

    site.cluster.restart(0).unwrap();
    recover(&site);
    eventually(|| site.report(&["status"]), |status| status["serving"] == true);
    let name = site.report(&["status"])["cluster"].as_str().unwrap().to_owned();
    assert_eq!(eventually(|| site.run(&["get", "seat", "--cluster", &name]), |ran| ran.code == 0).out, "ann\n");
}

#[test]
fn under_the_new_name_no_timestamp_goes_back_and_no_earlier_backup_is_followed_on() {
    let mut site = Site::start(3, 1);
    let mut follower = Talk::start(site.command(&["backup", "--follow", "kept", "--json"]));
    follower.answer();
    site.cluster.kill(0);
    // The disk that will be left has missed a day.
    let skip = async {
        let db =
            leasehold::Client::builder().timeout(Duration::from_secs(60)).connect(site.cluster.endpoints()).await?;
        let later = Timestamp::from_tick(db.timestamp().await?.tick() + 86_400_000_000);
        db.call_leader(META, Request::SkipPast(later)).await
    };
    tokio::runtime::Runtime::new().unwrap().block_on(skip).unwrap();
    let sell = |site: &Site, flags: &[&str]| {
        let sold = eventually(|| site.run(&[&["put", "seat", "ann", "--json"], flags].concat()), |ran| ran.code == 0);
        timestamp(&sold.lines()[0]["commit_ts"])
    };
    let before = sell(&site, &[]);
    follower.process.kill();
    replace(&mut site, [1, 2]);
    site.cluster.restart(0).unwrap();
    let name = recover(&site);
    assert!(sell(&site, &["--cluster", &name]) > before);
    let why = site.refused(&["backup", "--follow", "kept", "--cluster", &name]);
    assert!(why.contains("from before a repair"), "{why}");
}

#[test]
fn status_names_the_folder_of_a_recovery_that_the_others_never_saw() {
    let mut site = Site::start(3, 1);
    sell_without_node_2(&mut site);
    site.cluster.kill(1);
    std::fs::remove_dir_all(&site.cluster.node(1).dir).unwrap();
    site.cluster.restart(1).unwrap();
    let emptied = site.cluster.node(1).address.clone();
    let accept = |site: &Site| {
        eventually(|| site.run(&["status"]), |ran| ran.out.contains("`leasehold accept-risk "));
        site.ok(&["accept-risk", &emptied, "--yes"]);
        eventually(|| site.report(&["status"]), |status| status["serving"] == true);
    };
    accept(&site);
    [0, 1].into_iter().for_each(|node| site.cluster.kill(node));
    std::fs::remove_dir_all(&site.cluster.node(1).dir).unwrap();
    [1, 2].into_iter().for_each(|node| site.cluster.restart(node).unwrap());
    // Its machine remembers the name from the first recovery, which the third node has missed.
    eventually(|| site.run(&["add-node", &emptied]), |ran| ran.code == 0);
    accept(&site);

    site.cluster.restart(0).unwrap();
    let status = eventually(|| site.run(&["status"]), |ran| ran.out.contains("another recovery of the meta group"));
    let line = status.out.lines().rfind(|line| line.contains("another recovery")).unwrap();
    assert!(line.contains(&site.cluster.node(0).address), "{}", status.out);
    site.cluster.kill(0);
    std::fs::remove_dir_all(&site.cluster.node(0).dir).unwrap();
    site.cluster.restart(0).unwrap();
    eventually(|| site.run(&["add-node", &site.cluster.node(0).address]), |ran| ran.code == 0);
    eventually(|| site.report(&["status"]), |status| status["healthy"] == true);
}
