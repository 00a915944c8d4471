//! Compaction and the collection of values can stop or stall anywhere.

use crate::harness::*;
use crate::sales::*;
use crate::system::{Call, System};
use std::path::Path;

/// Calls `arm` once the collector has emptied a file. Returns the number of sales, and the last checkpoint that was reported.
fn sell_until_failure(root: &Path, arm: impl FnOnce()) -> (u64, u64) {
    let mut node = Node::open(root);
    let (mut store, _) = node.open_store().unwrap();
    let (mut arm, mut sales, mut promised, mut seen) = (Some(arm), 0, 0, Vec::new());
    eventually("it has failed", || {
        (sales + 1..=sales + 40).for_each(|index| sell(&mut *store, index));
        sales += 40;
        store.checkpoint(sales, sales.to_le_bytes().into());
        eventually("the checkpoint has ended", || System::has_failed() || store.checkpointed() == Ok(sales));
        promised = store.checkpointed().unwrap_or(promised);
        seen.extend(files(root).into_iter().filter(|(path, _)| path.extension() == Some("values".as_ref())));
        arm.take_if(|_| seen.iter().any(|(path, _)| !path.exists())).into_iter().for_each(|arm| arm());
        System::has_failed()
    });
    (sales, promised)
}

fn check(root: &Path, (sales, promised): (u64, u64)) {
    let mut node = Node::open(root);
    let (mut store, checkpointed) = node.open_store().unwrap();
    assert!(checkpointed >= promised);
    store.write(sales, (checkpointed + 1..=sales).flat_map(sale).collect());
    check_sales(&*store, sales);
}

#[test]
fn a_collection_that_stops_at_any_sync_or_write_loses_nothing() {
    let system = System::take();
    for (call, error) in [(Call::Sync, libc::EIO), (Call::Write, libc::ENOSPC)] {
        // Several collections' worth.
        for after in 0..20 {
            let root = tempfile::tempdir().unwrap();
            system.watch_syncs();
            let sold = sell_until_failure(root.path(), || system.fail_once_on("compact", call, after, error));
            let (durable, cuts) = (system.durable_state(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
            system.reset();
            durable.restore(root.path(), cuts[0].path());
            durable.with_all_writes().restore(root.path(), cuts[1].path());
            cuts.iter().chain([&root]).for_each(|root| check(root.path(), sold));
        }
    }
}

#[test]
fn flushes_go_on_while_a_compaction_is_stuck() {
    let system = System::take();
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    let stuck = system.stall_reads_on("compact");
    let mut index = 0;
    eventually("a compaction is stuck", || {
        index += 1;
        sell(&mut *store, index);
        System::has_stalled()
    });
    (index + 1..=index + 100).for_each(|index| sell(&mut *store, index));
    checkpoint(&mut *store, index + 100);
    check_sales(&*store, index + 100);
    let meter = node.disk.meter(drop);
    index += 100;
    eventually("the backlog shows", || {
        index += 1;
        sell(&mut *store, index);
        checkpoint(&mut *store, index);
        meter.read().backlog_bytes > 0 && meter.read().runs > 8
    });
    drop(stuck);
    eventually("it has been worked off", || meter.read().backlog_bytes == 0);
}
