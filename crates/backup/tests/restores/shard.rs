//! Restores of the rows that a shard has given up.

use crate::world::{Run, STOPPED, World, block_on};
use anyhow::Result;
use leasehold_backup::restore::shard::{Missing, Refill};
use leasehold_backup::restore::{Losses, record, serve_as_it_is};
use leasehold_machine::rows::{Hole, Part};
use leasehold_proto::*;
use std::cell::RefCell;

/// The backup has all these as Ann's. The first two and the last were refunded after it. The second lies among the lost ones, but
/// in the store's other part.
const ROWS: [&str; 8] = ["a", "lost/2{x}", "lost/1", "lost/2", "lost/3", "lost/4", "lost/5", "m"];
const UNTIL: Timestamp = Timestamp(9);

fn lost() -> &'static [&'static str] {
    &ROWS[2..7]
}

fn world() -> World {
    let world = World::new(3, 1, 600_000);
    assert!(ROWS.iter().all(|row| world.put(row, Some("ann")) && (lost().contains(row) || world.put(row, None))));
    world.give_up("lost/", "m");
    world
}

fn restore_to(run: &Run, shard: GroupId, until: Timestamp) -> Result<()> {
    let (world, map) = (run.world, run.world.map());
    let load = async |missing: Missing| {
        for row in ROWS.map(str::as_bytes).into_iter().filter(|row| map.shard_of(row) == shard && missing.may_have(row))
        {
            run.step(|| world.read(row, true) == Some(None) && world.write(missing.since, row, Some(b"ann")))?;
        }
        Ok(())
    };
    let portion = Portion { shard, layout: map.layout };
    block_on(Refill { portion, until, began: world.now(), lacks_rows: false }.run(run, load))
}

fn restore(run: &Run, shard: GroupId) -> Result<()> {
    restore_to(run, shard, UNTIL)
}

fn all_steps() -> std::ops::Range<usize> {
    let world = world();
    let run = Run::new(&world);
    restore(&run, 0).unwrap();
    0..run.steps()
}

/// Of the first row that is back.
fn refund(world: &World) -> Option<&'static str> {
    let row = lost().iter().find(|row| world.read(row.as_bytes(), false).flatten().is_some())?;
    assert!(world.put(row, None));
    Some(row)
}

#[track_caller]
fn assert_exact(world: &World, refunded: Option<&str>, step: usize) {
    for row in ROWS {
        assert_eq!(world.row(row).is_some(), lost().contains(&row) && refunded != Some(row), "step {step}: {row}");
    }
    assert_eq!(world.snapshots(), [], "step {step}");
}

fn interrupted_at(step: usize) -> World {
    let world = world();
    assert_eq!(restore(&Run::stopping_at(&world, step), 0).unwrap_err().to_string(), STOPPED);
    world
}

fn reopen(world: &World) {
    let (run, portion) = (&Run::new(world), world.map().portions()[0]);
    block_on(async { serve_as_it_is(run, portion, &Losses::find(run, &[portion]).await?).await }).unwrap();
}

#[test]
fn a_repeat_after_any_step_undoes_no_refund_and_brings_back_only_lost_rows() {
    for step in all_steps() {
        let world = &world();
        let first = Run::stopping_at(world, step);
        restore(&first, 0).unwrap_err();
        if step % 2 == 0 {
            world.crash();
        }
        let refunded = refund(world);
        for _ in 0..2 {
            restore(&Run::new(world), 0).unwrap();
            first.echo();
            assert_exact(world, refunded, step);
        }
    }
}

#[test]
fn nor_do_the_repeats_of_its_heirs() {
    for step in all_steps() {
        let world = &interrupted_at(step);
        let refunded = refund(world);
        (0..2).for_each(|_| world.split());
        let order = (0..6).map(|turn| (step + turn) as GroupId % 3);
        order.for_each(|shard| restore(&Run::new(world), shard).unwrap());
        assert_exact(world, refunded, step);
        assert!(block_on(record(&Run::new(world))).unwrap().shards.len() <= 3);
    }
}

#[test]
fn nor_does_a_run_that_wakes_after_its_repeat_has_ended() {
    for step in all_steps() {
        let (world, refunded) = (&world(), RefCell::new(None));
        let rival = |at| {
            if at == step {
                restore(&Run::new(world), 0).unwrap();
                refunded.replace(refund(world));
            }
            true
        };
        restore(&Run::meddling(world, rival), 0).unwrap();
        assert_exact(world, refunded.take(), step);
    }
}

#[test]
fn every_call_may_be_carried_out_twice() {
    let world = &world();
    let mut run = Run::new(world);
    run.stutters = true;
    restore(&run, 0).unwrap();
    assert_exact(world, None, 0);
}

#[test]
fn a_shard_that_was_reopened_gets_its_lost_rows_or_none() {
    for step in all_steps() {
        let world = &interrupted_at(step);
        let has_begun = !block_on(record(&Run::new(world))).unwrap().shards.is_empty();
        reopen(world);
        let (refunded, outcome) = (refund(world), restore(&Run::new(world), 0));
        if has_begun {
            assert_exact(world, refunded, step);
        } else {
            assert!(outcome.unwrap_err().to_string().contains("awaits no rows"));
            assert!(ROWS.iter().all(|row| world.row(row).is_none()));
        }
    }
}

#[test]
fn a_repeat_undoes_no_refund_although_the_record_is_lost() {
    let mut refunds = 0;
    for step in all_steps() {
        let world = &interrupted_at(step);
        let refunded = refund(world);
        world.set_record(Default::default());
        if step % 2 == 0 {
            world.crash();
        } else {
            world.split();
        }
        let outcomes = Vec::from_iter((0..world.map().layout).map(|shard| restore(&Run::new(world), shard)));
        if let Some(row) = refunded {
            refunds += 1;
            assert_eq!(world.read(row.as_bytes(), true), Some(None), "step {step}");
            assert!(outcomes.into_iter().all(|it| it.unwrap_err().to_string().contains("no longer has that")));
        }
    }
    assert!(refunds > 0);
}

#[test]
fn nor_in_a_shard_that_has_lost_nothing() {
    for is_first in [true, false] {
        let world = &World::new(6, 1, 600_000);
        if !is_first {
            restore_to(&Run::new(world), 0, Timestamp(8)).unwrap();
            refund(world).unwrap();
        }
        let (map, mut meta) = (world.map(), world.map().replicas(META).to_vec());
        meta.sort_by_key(|node| !map.replicas(0).contains(node));
        world.pass(100);
        world.nodes.borrow_mut().kill(meta[0]);
        restore(&Run::new(world), 0).unwrap();
        let refunded = refund(world).unwrap();
        world.recover(meta[0], [meta[1], meta[2]]);
        assert_eq!(world.map().recoveries.0.last_term(0), 0, "the shard has had a recovery too");
        assert!(restore(&Run::new(world), 0).unwrap_err().to_string().contains("has lost nothing since"));
        assert_eq!(world.row(refunded), None);
    }
}

#[test]
fn a_shard_that_has_given_up_only_verdicts_gets_no_deleted_row_back() {
    let world = &World::new(3, 1, 600_000);
    assert!(world.put(ROWS[0], Some("ann")) && world.put(ROWS[0], None));
    world.give_up_range(Hole { part: Part::Verdicts, start: vec![0; 8].into(), end: vec![1; 8].into() });
    assert!(restore(&Run::new(world), 0).unwrap_err().to_string().contains("awaits no rows"));
    assert_eq!(world.row(ROWS[0]), None);
}

#[test]
fn a_restore_that_has_ended_is_followed_by_another_only_after_another_loss() {
    let world = &world();
    restore(&Run::new(world), 0).unwrap();
    let refunded = refund(world);
    assert!(restore_to(&Run::new(world), 0, Timestamp(8)).unwrap_err().to_string().contains("has lost nothing since"));
    world.give_up("lost/4", "lost/5");
    restore(&Run::new(world), 0).unwrap();
    assert_exact(world, refunded, 0);
}

#[test]
fn after_a_second_loss_a_repeat_asks_before_it_undoes_a_refund() {
    let world = &interrupted_at(all_steps().end / 2);
    let refunded = refund(world).unwrap();
    world.give_up("lost/2", "lost/3");
    assert!(restore(&Run::new(world), 0).unwrap_err().to_string().contains("drop-snapshot"));
    assert_eq!(world.read(refunded.as_bytes(), true), Some(None));
    world.drop_snapshots();
    restore(&Run::new(world), 0).unwrap();
    assert_exact(world, None, 0);
}
