//! Small runs of `leasehold bench` on real processes. They check answers and cleaning up, not speed.

mod turns;

use leasehold_local::{Cluster, Options, Process};
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

const BINARY: &str = env!("CARGO_BIN_EXE_leasehold");

fn bench(args: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.arg("bench").args(args.split_whitespace());
    command
}

fn is_empty(folder: &Path) -> bool {
    folder.read_dir().unwrap().next().is_none()
}

fn report(command: &mut Command) -> Value {
    let output = command.args(["--seed", "1", "--json"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["violations"], 0);
    report
}

fn run_locally(args: &str) -> Value {
    let (_turn, folder) = (turns::wait(), tempfile::tempdir().unwrap());
    let report = report(bench(args).arg("--dir").arg(folder.path()));
    assert!(is_empty(folder.path()));
    report
}

fn number(report: &Value, field: &str) -> f64 {
    report[field].as_f64().unwrap_or_else(|| panic!("{field} is not a number in {report}"))
}

/// Gives the address at which it listens.
fn start_listener(mut command: Command) -> (Process, String) {
    command.stdout(Stdio::piped());
    let mut process = Process::spawn(command).unwrap();
    let line = BufReader::new(process.child.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    (process, line.rsplit(' ').next().unwrap().trim_end_matches('.').to_owned())
}

#[test]
fn a_sale_night_on_two_workers_outlives_a_killed_coordinator_and_a_killed_node() {
    let workers = [(); 2].map(|()| start_listener(bench("worker --listen 127.0.0.1:0")));
    let report = run_locally(&format!(
        "sale-night --rate 100 --secs 6 --warm-up 0 --coordinators 4 --hot-buyers 30 --shards 4 \
         --kill-node-at 1 --node-down 1 --workers {},{}",
        workers[0].1, workers[1].1
    ));
    assert!(number(&report, "committed_per_sec") > 0.0 && number(&report, "server_cpu_us_per_txn") > 0.0);
    assert!(number(&report, "rows_audited") > 120_000.0);
    assert!(number(&report, "worst_machine_p99_ms") >= number(&report, "median_machine_p99_ms"));
    assert_eq!(report["cuts"][0]["cut"], "killed");
    assert_eq!(report["series"].as_array().unwrap().len(), 6);
    for (mut worker, _) in workers {
        assert!(worker.wait(Duration::from_secs(10)).expect("a worker exits with its run").success());
    }
}

#[test]
fn the_comparisons_share_a_cluster_and_the_audit_notices_a_strangers_write() {
    let (_turn, folder) = (turns::wait(), tempfile::tempdir().unwrap());
    let options = Options { binary: Some(BINARY.into()), shards: 4, ..Options::new(folder.path()) };
    let cluster = Cluster::start(options).unwrap();
    let endpoints = cluster.endpoints().join(",");
    let small = |name| bench(&format!("{name} --accounts 1000 --clients 8 --warm-up 0 --endpoints {endpoints}"));
    for name in [
        "payment --readers 2",
        "checkout --loaded --lock-receipt --counter take",
        "hot-row --loaded",
        "hot-row --loaded --counter add",
    ] {
        assert!(number(&report(small(name).args(["--secs", "1"])), "committed_per_sec") > 0.0);
    }
    assert!(number(&report(&mut small("on-sale")), "seats_sold") > 0.0);

    let mut run = small("hot-row --secs 5 --json").stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let put = ["put", "bench/account/00000007", "12345678", "--endpoints", &endpoints];
    while run.try_wait().unwrap().is_none() {
        assert!(Command::new(BINARY).args(put).output().unwrap().status.success());
        std::thread::sleep(Duration::from_millis(200));
    }
    let output = run.wait_with_output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("violation: balances of Accounts numbered 7 "));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["first_violations"].as_str().unwrap().contains("balances of Accounts numbered 7 "));
}

/// Its proxies are fixed when it starts, so cutting them would leave it the new node.
#[test]
fn a_coordinator_that_knows_a_newer_node_than_its_proxies_is_killed_instead_of_cut_off() {
    let (_turn, folder) = (turns::wait(), tempfile::tempdir().unwrap());
    let options =
        Options { binary: Some(BINARY.into()), nodes: 1, replicas: 1, shards: 1, ..Options::new(folder.path()) };
    let cluster = Cluster::start(options).unwrap();
    let old = cluster.endpoints().remove(0);
    let mut node = Command::new(BINARY);
    node.args(["node", "--listen", "127.0.0.1:0", "--dir"]).arg(folder.path().join("new"));
    let (_node, new) = start_listener(node);

    let mut night = bench(&format!(
        "sale-night --rate 40 --secs 11 --warm-up 0 --coordinators 4 --hot-buyers 0 --no-cuts --cut-tenth-at 10 \
         --cold-gb 0.0003 --json --endpoints {old}"
    ));
    let mut run = night.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.contains("5 of 11 s")));
    for command in [["add-node", &new], ["drain-node", &old]] {
        assert!(Command::new(BINARY).args(command).args(["--endpoints", &old]).output().unwrap().status.success());
    }
    let said = Vec::from_iter(progress).join("\n");
    let output = run.wait_with_output().unwrap();
    assert!(output.status.success(), "{said}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["cuts"][0]["cut"], "killed");
    let scan = ["scan", "--prefix", "bench/order/past/", "--limit", "2000", "--endpoints", &new];
    assert_eq!(Command::new(BINARY).args(scan).output().unwrap().stdout.lines().count(), 1000);
}

/// The node stands still from the first cut until that one's locks are overdue.
#[test]
fn a_night_with_outside_faults_says_whose_lease_was_lost_and_why_a_handoff_was_late() {
    let (_turn, folder) = (turns::wait(), tempfile::tempdir().unwrap());
    let options =
        Options { binary: Some(BINARY.into()), nodes: 1, replicas: 1, shards: 2, ..Options::new(folder.path()) };
    let mut cluster = Cluster::start(options).unwrap();
    let mut night = bench(&format!(
        "sale-night --rate 200 --accounts 1000 --secs 15 --warm-up 0 --coordinators 4 --hot-buyers 0 --outside-faults \
         --holds 100 --json --endpoints {}",
        cluster.endpoints()[0]
    ));
    let mut run = night.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.ends_with("coordinator 0 was killed")));
    cluster.pause(0);
    std::thread::sleep(Duration::from_secs(8));
    cluster.resume(0);
    let said = Vec::from_iter(progress).join("\n");
    let output = run.wait_with_output().unwrap();
    assert!(output.status.success(), "{said}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();

    let (lost, late) = (report["lost_leases"].as_array().unwrap(), &report["cuts"][0]["late"]);
    assert!(!lost.is_empty() && report["leases_lost"] == lost.len(), "{report}");
    assert_eq!((&report["failed"]["expired"], &report["leases_lost_in_contact"]), (&report["leases_lost"], &0.into()));
    for lease in lost {
        assert!(number(lease, "primary") < 2.0 && number(lease, "longest_silence_ms") > 4_000.0, "{lease}");
        assert!(number(lease, "noticed_second") - number(lease, "began_second") >= 5.0, "{lease}");
    }
    // The shard may end the lease before or after it answers the question that has waited.
    assert!(late["why"] == "lock_stayed" || late["why"] == "rival_unanswered", "{report}");
    assert_eq!(late["why"] == "lock_stayed", (0..2).any(|row| late["rows"][row]["held_at_ms"].is_number()));
}

#[test]
fn locks_change_hands_in_the_quick_cases() {
    let report = run_locally("handoff --nodes 3 --shards 4 --case cut-holder,seat,deadlock,detached,aborted,seat-map");
    assert!((3_000.0..=7_000.0).contains(&number(&report, "cut_holder_freed_ms")));
    assert_eq!(report["released_to_first_in_line"], true);
}

#[test]
fn a_small_storm_costs_one_verdict_for_each_transaction() {
    let report =
        run_locally("storm --shards 4 --locks 400 --txns 100 --waiters 100 --clients 0 --accounts 10 --secs 1");
    assert_eq!(report["storms"][0]["verdicts"], 100);
}

#[test]
fn an_interrupted_run_leaves_nothing_behind() {
    let (_turn, folder) = (turns::wait(), tempfile::tempdir().unwrap());
    let mut command = bench("hot-row --secs 600 --warm-up 0 --clients 4 --shards 2");
    command.arg("--dir").arg(folder.path()).stderr(Stdio::piped());
    let mut run = Process::spawn(command).unwrap();
    let mut progress = BufReader::new(run.child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.contains("commits/s")));
    run.terminate();
    assert_eq!(run.wait(Duration::from_secs(20)).unwrap().code(), Some(130));
    // The coordinators share this pipe, so it ends only when they have.
    assert_eq!(progress.last().unwrap(), "interrupted");
    assert!(is_empty(folder.path()));
}

#[test]
fn a_worker_does_not_listen_beyond_loopback_unasked() {
    let output = bench("worker --listen 0.0.0.0:0").output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("--insecure"));
}
