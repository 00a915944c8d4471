//! Whatever stops a node, everything that it reported durable is there when it starts again.
#![cfg(target_os = "linux")]

mod collection;
#[path = "../disk/harness.rs"]
#[allow(dead_code)]
mod harness;
#[path = "../disk/model.rs"]
mod model;
mod old_data;
mod read_errors;
mod reshaping;
#[path = "../disk/sales.rs"]
#[allow(dead_code)]
mod sales;
mod system;

use harness::*;
use leasehold_machine::retention::Retention;
use leasehold_proto::Timestamp;
use leasehold_store::Event;
use model::*;
use rand::prelude::*;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use system::{Call, System};

/// How far behind the writes the safe point runs.
const WINDOW: u64 = 100;

/// What the disk has reported durable.
#[derive(Clone, Copy, Default)]
struct Promised {
    synced: u64,
    checkpointed: u64,
}

/// Carries on the seed's traffic from where the folder is, until `go_on` says no or the disk fails.
/// As in a node, the store gets only what the WAL has synced.
fn work(root: &Path, seed: u64, mut go_on: impl FnMut(Promised) -> bool) -> Result<(), String> {
    let mut node = Node::try_open(root).map_err(|error| error.to_string())?;
    let (mut log, mut rng) = WalModel::after(seed, node.sequence);
    let (mut store, mut applied) = node.open_store().map_err(|error| error.to_string())?;
    let mut promised = Promised { synced: node.sequence, checkpointed: applied };
    while go_on(promised) {
        (0..3).for_each(|_| node.write(log.draw(&mut rng)));
        node.sync()?;
        promised.synced = node.sequence;
        while applied < promised.synced {
            applied += 1;
            store.write(applied, entry(seed, applied));
            store.set_retention(&Retention::at(Timestamp(applied.saturating_sub(WINDOW))));
            if applied % 50 == 0 {
                store.checkpoint(applied, applied.to_le_bytes().into());
            }
        }
        eventually("the backlog clears", || {
            store.backlog() == 0 || store.checkpointed().is_err() || System::has_failed()
        });
        promised.checkpointed = promised.checkpointed.max(store.checkpointed().map_err(|error| error.to_string())?);
    }
    Ok(())
}

fn check(root: &Path, seed: u64, promised: Promised) {
    let mut node = Node::open(root);
    assert!(node.sequence >= promised.synced, "the log has {} of {} writes", node.sequence, promised.synced);
    assert!(!root.join("data/log.damaged").exists());
    WalModel::after(seed, node.sequence).0.check_recovered(&node).unwrap();
    let (mut store, checkpointed) = node.open_store().unwrap();
    assert!(checkpointed >= promised.checkpointed);
    (checkpointed + 1..=node.sequence).for_each(|index| store.write(index, entry(seed, index)));
    let mut model = StoreModel::after(seed, node.sequence);
    model.retention = Retention::at(Timestamp(node.sequence.saturating_sub(WINDOW)));
    assert!(model.check_all(&*store));
}

#[test]
fn a_killed_process_loses_nothing() {
    const NAME: &str = "a_killed_process_loses_nothing";
    if let Some(root) = std::env::var_os(NAME) {
        let say = |promised: Promised| {
            println!("promised {} {}", promised.synced, promised.checkpointed);
            true
        };
        return work(root.as_ref(), 1, say).unwrap();
    }
    let _alone = System::take();
    let (root, mut rng) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(1));
    for _ in 0..15 {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let mut child =
            command.args([NAME, "--nocapture"]).env(NAME, root.path()).stdout(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(child.stdout.take().unwrap()).lines().map_while(Result::ok).filter_map(|line| {
            let (synced, checkpointed) = line.split_once("promised ")?.1.split_once(' ')?;
            Some(Promised { synced: synced.parse().ok()?, checkpointed: checkpointed.parse().ok()? })
        });
        let promised = said.nth(rng.random_range(0..80)).expect("the child ended by itself");
        child.kill().unwrap();
        child.wait().unwrap();
        check(root.path(), 1, said.last().unwrap_or(promised));
    }
}

#[test]
fn a_power_cut_loses_nothing() {
    let system = System::take();
    let (root, mut rng) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(2));
    system.watch_syncs();
    let mut cuts = Vec::new();
    let cut_now_and_then = |promised: Promised| {
        if promised.synced < 10 || rng.random_ratio(1, 20) {
            cuts.push((promised, system.durable_state()));
        }
        promised.synced < 3_000
    };
    work(root.path(), 2, cut_now_and_then).unwrap();
    system.reset();
    for (promised, state) in cuts {
        let copy = tempfile::tempdir().unwrap();
        state.restore(root.path(), copy.path());
        check(copy.path(), 2, promised);
    }
}

#[test]
fn a_failed_sync_or_a_full_disk_stops_the_node_and_loses_nothing() {
    let system = System::take();
    let (root, mut rng) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(3));
    let mut promised = Promised::default();
    for round in 0..40 {
        let (call, error, words) =
            [(Call::Sync, libc::EIO, "Input/output error"), (Call::Write, libc::ENOSPC, "No space left")][round % 2];
        system.fail_once(call, rng.random_range(0..100), error);
        let mut late = 0;
        let note = |latest| {
            promised = latest;
            late += u32::from(System::has_failed());
            late < 2_000
        };
        let why = work(root.path(), 3, note).expect_err("the failure went unnoticed");
        assert!(why.contains(words) && why.contains(root.path().to_str().unwrap()), "{why}");
        system.reset();
        check(root.path(), 3, promised);
    }
}

#[test]
fn nothing_is_reported_synced_after_a_failed_sync() {
    let system = System::take();
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    eventually("the spares are ready", || root.path().join("data/log/0000000003.segment").exists());
    system.fail_once(Call::Sync, 0, libc::EIO);
    while !System::has_failed() {
        node.write(Vec::new());
        std::thread::yield_now();
    }
    (0..100).for_each(|_| node.write(Vec::new()));
    drop(node.disk);
    let events: Vec<_> = node.events.try_iter().collect();
    assert!(matches!(events.last(), Some(Event::Failed(_))), "{events:?}");
}

#[test]
fn a_checkpoint_found_at_a_restart_survives_a_power_cut() {
    let system = System::take();
    // A process that stops at a sync leaves what a kill just before that sync leaves.
    for syncs in 0..8 {
        let root = tempfile::tempdir().unwrap();
        system.reset();
        system.watch_syncs();
        let mut node = Node::open(root.path());
        eventually("the spares are ready", || root.path().join("data/log/0000000003.segment").exists());
        let (mut store, _) = node.open_store().unwrap();
        store.checkpoint(1, 1u64.to_le_bytes().into());
        eventually("the first checkpoint is durable", || store.checkpointed().unwrap() == 1);
        system.fail_once(Call::Sync, syncs, libc::EIO);
        store.checkpoint(2, 2u64.to_le_bytes().into());
        eventually("the second has ended", || !matches!(store.checkpointed(), Ok(1)));
        drop((store, node));
        system.fail_once(Call::Sync, u32::MAX, libc::EIO);

        // The node trims its log up to this one.
        let (_, found) = Node::open(root.path()).open_store().unwrap();
        let copy = tempfile::tempdir().unwrap();
        system.durable_state().restore(root.path(), copy.path());
        assert_eq!(Node::open(copy.path()).open_store().unwrap().1, found, "stopped at sync {syncs}");
    }
}
