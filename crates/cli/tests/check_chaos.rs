//! Short chaos runs on real processes, judged by the checker.

mod turns;

use std::path::Path;
use std::process::Command;

use leasehold_check::history::{Event, Failure, Outcome, files_in};
use leasehold_local::{Cluster, Options};
use serde_json::Value;

const LEASEHOLD: &str = env!("CARGO_BIN_EXE_leasehold");

/// Runs the command, which must succeed, and returns its last line. The loads are light,
/// so that two cores are enough for every process to keep its leases.
fn leasehold(args: &str, dir: &Path) -> Value {
    leasehold_with_log(args, dir).0
}

fn leasehold_with_log(args: &str, dir: &Path) -> (Value, String) {
    let _turn = turns::wait();
    let output = Command::new(LEASEHOLD).args(args.split(' ')).arg(dir).output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{args}\n{stderr}\n{stdout}");
    (stdout.lines().last().map_or(Value::Null, |line| serde_json::from_str(line).unwrap()), stderr.into())
}

#[track_caller]
fn assert_judged(report: &Value, cases: &[&str]) {
    assert_eq!(report["violations"], 0, "{report}");
    for case in cases {
        assert!(report["judged"][case].as_u64().unwrap() > 0, "no {case} in {report}");
    }
}

#[test]
fn the_promises_hold_under_faults() {
    let dir = tempfile::tempdir().unwrap();
    let report = leasehold("chaos --secs 20 --seed 1 --tasks 3 --think 30ms --json --dir", dir.path());
    assert_judged(&report, &["p1_durable_writes", "p2_outcomes", "p3_rows", "holds", "p5_live_holders", "recoveries"]);
    assert_judged(&report, &["sure_calls", "published", "trials", "exact_available"]);
    assert_judged(
        &report,
        &["resumes", "aborts", "counts", "takes", "fed", "restores", "grants", "groups", "expired", "serializable"],
    );
    let again = leasehold("check --json", &dir.path().join("history"));
    assert_eq!(again["judged"], report["judged"]);
}

#[test]
fn the_promises_hold_while_files_are_damaged() {
    let dir = tempfile::tempdir().unwrap();
    let args = "chaos --secs 10 --seed 11 --tasks 3 --faults rot-two --spare-coordinators --json --dir";
    let (report, log) = leasehold_with_log(args, dir.path());
    let (_, compared) = log.split_once("bases that match the commits before them: ").unwrap();
    assert!(!compared.starts_with('0'), "{log}");
    assert_judged(&report, &["p1_durable_writes", "p3_rows", "fed", "restores"]);
    let faults = std::fs::read_to_string(dir.path().join("history/auditor.jsonl")).unwrap();
    assert!(faults.contains("flipped at"), "no file was damaged");
}

#[test]
fn the_promises_hold_while_regions_are_lost() {
    let dir = tempfile::tempdir().unwrap();
    let args = "chaos --secs 15 --seed 1 --nodes 3 --tasks 3 --regions --faults lose-zone,lead-from --json --dir";
    let (report, log) = leasehold_with_log(args, dir.path());
    assert_judged(&report, &["p1_durable_writes", "p2_outcomes", "p3_rows", "fed"]);
    assert!(log.contains("cut the zone off") || log.contains(": kill"), "no zone was lost:\n{log}");
}

#[test]
fn the_promises_hold_while_shards_split() {
    let dir = tempfile::tempdir().unwrap();
    let args = "chaos --secs 15 --seed 1 --shards 2 --tasks 3 --think 30ms --faults split --json --dir";
    let (report, log) = leasehold_with_log(args, dir.path());
    assert_judged(&report, &["p1_durable_writes", "p3_rows", "holds", "counts", "fed", "restores"]);
    assert!(log.contains("split to 4 shards"), "no shard was split:\n{log}");
}

#[test]
fn two_given_up_disks_that_return_together_undo_no_sale() {
    let dir = tempfile::tempdir().unwrap();
    let args = "chaos --secs 1 --seed 1 --tasks 1 --faults none --spare-coordinators --give-up-disks --json --dir";
    let (report, log) = leasehold_with_log(args, dir.path());
    assert_judged(&report, &[]);
    assert!(log.contains("sales since the recovery"), "{log}");
}

#[test]
fn a_rolling_restart_fails_no_transaction_of_the_chaos_load() {
    let dir = tempfile::tempdir().unwrap();
    let args = "chaos --secs 10 --seed 2 --tasks 3 --think 30ms --faults rolling --spare-coordinators --json --dir";
    assert_judged(&leasehold(args, dir.path()), &["p1_durable_writes"]);
    let mut restarts = 0;
    for file in files_in(&dir.path().join("history")).unwrap() {
        for line in std::fs::read_to_string(file).unwrap().lines() {
            // The load itself contends for rows, and cancels calls.
            let failed = match serde_json::from_str(line).unwrap() {
                Event::Failed { error, .. } => {
                    matches!(error, Failure::Expired | Failure::TooOld | Failure::Unavailable | Failure::Other)
                }
                Event::Outcome { outcome: Outcome::Unknown, detail, .. } => detail != "cancelled",
                Event::Outcome { outcome, detail, .. } => {
                    outcome == Outcome::Expired || ["unavailable", "overloaded"].contains(&detail.as_str())
                }
                Event::Fault(fault) => {
                    restarts += u32::from(fault.detail == "SIGTERM");
                    false
                }
                _ => false,
            };
            assert!(!failed, "{line}");
        }
    }
    assert!(restarts >= 3);
}

#[test]
fn a_load_against_a_running_cluster_is_recorded_and_audited() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { binary: Some(LEASEHOLD.into()), shards: 3, ..Options::new(dir.path().join("cluster")) };
    let cluster = Cluster::start(options).unwrap();
    let (history, endpoints) = (dir.path().join("history"), cluster.endpoints().join(","));
    leasehold(&format!("chaos --endpoints {endpoints} --seed 3 --secs 1 --tasks 3 --client app --dir"), &history);
    leasehold(&format!("chaos --endpoints {endpoints} --seed 3 --client auditor --audit --dir"), &history);
    assert_judged(&leasehold("check --json", &history), &["p1_durable_writes", "p3_rows", "recoveries"]);
}
