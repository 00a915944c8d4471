//! Restores into an empty cluster.

use crate::world::{Run, STOPPED, World, block_on};
use anyhow::{Result, ensure};
use leasehold_backup::restore::empty::{Claim, Fill, HAS_ROWS, Target, expect_nothing_lost};
use leasehold_backup::restore::{Losses, record, serve_as_it_is};
use leasehold_proto::restore::{Moment, Progress};
use leasehold_proto::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

const MOMENT: Moment = Moment { backup: 7, base: Timestamp(1), until: Timestamp(2) };
/// The backup has them all as Ann's.
const SEATS: [&str; 6] = ["seat/1", "seat/2", "seat/3", "seat/4", "seat/5", "seat/6"];

fn world() -> World {
    let world = World::new(3, 2, 600_000);
    assert!((0..2).all(|shard| SEATS.iter().any(|seat| world.map().shard_of(seat.as_bytes()) == shard)));
    world
}

fn restore(run: &Run, overwrite: bool) -> Result<()> {
    let (world, began) = (run.world, run.world.now());
    let load = async |claim: Claim, progress: Progress| {
        for (stage, seat) in SEATS.into_iter().enumerate().skip(progress.stage) {
            // As in the command, a task that is too late is given again, once its deadline has been saved.
            for attempt in 0.. {
                let deadline = Timestamp::from_tick(world.now().tick() + 100_000);
                if stage % 2 == 0 || attempt > 0 {
                    claim.save(run, &Progress { deadline, stage, ..Progress::default() }).await?;
                }
                if run.step(|| world.load(seat, "ann", deadline, claim.owner))? {
                    break;
                }
                ensure!(attempt < 2, "the shard does not take {seat}");
            }
        }
        Ok(())
    };
    block_on(async {
        match Target::find(run).await? {
            Target::Serving(ended) => {
                ensure!(ended == Some(MOMENT), HAS_ROWS);
                expect_nothing_lost(run).await
            }
            _ => Fill { moment: MOMENT, began, overwrite, lacks_rows: false, writes_once: true }.run(run, load).await,
        }
    })
}

fn all_steps(world: World) -> std::ops::Range<usize> {
    let run = Run::new(&world);
    restore(&run, false).unwrap();
    0..run.steps()
}

/// Bob buys a seat that he reads as free, and is refunded one that he reads as Ann's. Gives what was confirmed.
fn trade(world: &World) -> Vec<(&'static str, Option<&'static str>)> {
    let trade = |seat: &'static str| {
        let start_ts = world.now();
        let value = world.read(seat.as_bytes(), false)?.is_none().then_some("bob");
        world.write(start_ts, seat.as_bytes(), value.map(str::as_bytes)).then_some((seat, value))
    };
    SEATS[..3].iter().copied().filter_map(trade).collect()
}

/// The cluster is open, and has what was `confirmed`. Every other seat is Ann's, or none is if the restore was refused.
#[track_caller]
fn assert_exact(world: &World, outcome: &Result<()>, confirmed: &[(&str, Option<&str>)], step: usize) {
    let was_free = confirmed.iter().any(|(_, value)| value.is_some());
    assert_eq!(outcome.is_err(), was_free, "step {step}: {outcome:?} after {confirmed:?}");
    for seat in SEATS {
        let expected = confirmed.iter().find(|it| it.0 == seat).map_or((!was_free).then_some("ann"), |it| it.1);
        assert_eq!(world.row(seat).as_deref(), expected, "step {step}: {seat}");
    }
    assert_eq!((world.read(RESTORE_MARKER, false), world.snapshots()), (Some(None), Vec::new()), "step {step}");
}

#[test]
fn a_repeat_after_any_step_gives_what_one_run_would() {
    let mut seen = [false; 3];
    for step in all_steps(world()) {
        let world = &world();
        let first = Run::stopping_at(world, step);
        assert_eq!(restore(&first, false).unwrap_err().to_string(), STOPPED);
        if step % 2 == 0 {
            world.crash();
        }
        let confirmed = trade(world);
        seen[confirmed.first().map_or(0, |it| 1 + usize::from(it.1.is_some()))] = true;
        let outcome = restore(&Run::new(world), false);
        first.echo();
        assert_exact(world, &outcome, &confirmed, step);
        assert_exact(world, &restore(&Run::new(world), false), &confirmed, step);
    }
    assert_eq!(seen, [true; 3], "Bob must come too early, meanwhile and after the shards have opened");
}

#[test]
fn no_sale_is_undone_whenever_its_buyer_commits() {
    for step in all_steps(world()) {
        let (world, confirmed) = (&world(), RefCell::new(Vec::new()));
        let start_ts = world.now();
        assert!(SEATS.iter().all(|seat| world.row(seat).is_none()));
        let buy = |at| {
            let sold =
                SEATS.into_iter().filter(|seat| at == step && world.write(start_ts, seat.as_bytes(), Some(b"bob")));
            confirmed.borrow_mut().extend(sold.map(|seat| (seat, Some("bob"))));
            true
        };
        let outcome = restore(&Run::meddling(world, buy), false);
        assert_exact(world, &outcome, &confirmed.borrow(), step);
    }
}

#[test]
fn nor_is_an_import() {
    let mut refused = 0;
    for step in all_steps(world()) {
        let (world, confirmed) = (&world(), RefCell::new(Vec::new()));
        let import = |at| {
            confirmed.borrow_mut().extend(SEATS.into_iter().filter(|seat| at == step && world.import(seat, "bob")));
            true
        };
        _ = restore(&Run::meddling(world, import), false);
        refused += usize::from(confirmed.borrow().is_empty());
        confirmed.take().into_iter().for_each(|seat| assert_eq!(world.row(seat).unwrap(), "bob", "step {step}"));
    }
    assert!(refused > 0);
}

#[test]
fn a_restore_that_is_refused_ends_no_snapshot() {
    let mut closed_and_refused = 0;
    for step in all_steps(world()) {
        let (world, taken) = (&world(), RefCell::new(Vec::new()));
        let was_closed = Cell::new(false);
        let buy = |at| {
            _ = at == step && world.put(SEATS[0], Some("bob"));
            was_closed.update(|it| it || world.read(b"unwritten", false).is_none());
            taken.borrow_mut().push(world.now());
            true
        };
        if restore(&Run::meddling(world, buy), false).is_err() {
            closed_and_refused += usize::from(was_closed.get());
            for (at, shard) in taken.take().into_iter().flat_map(|at| [(at, 0), (at, 1)]) {
                let scan = Scan { at, start: Key::new(), end: None, limit: 9, order: Order::Ascending };
                assert!(matches!(world.ask_group(shard, &Request::Scan(scan)), Response::Rows { .. }), "step {step}");
            }
        }
    }
    assert!(closed_and_refused > 0);
}

/// A later run was refused, and has opened them.
#[test]
fn no_row_is_loaded_into_shards_that_a_later_command_has_opened() {
    let mut failed = 0;
    for step in all_steps(world()) {
        let world = &world();
        let is_open = || world.read(b"unwritten", false).is_some();
        let open = |at| {
            if at == step && is_open() {
                let (owner, shard) = (world.now(), world.map().shard_of(b"unwritten"));
                let end = Replay { owner, ended_at: Some(owner), writes_once: true };
                assert_eq!(world.ask_group(shard, &Request::Replay(format::New(end))), Response::Done);
            }
            let loaded = SEATS.iter().filter(|seat| world.read(seat.as_bytes(), true).flatten().is_some()).count();
            assert!(!is_open() || loaded % SEATS.len() == 0, "step {step}: an open shard is half restored");
            true
        };
        failed += usize::from(restore(&Run::meddling(world, open), false).is_err());
        assert_exact(world, &restore(&Run::new(world), false), &[], step);
    }
    assert!(failed > 0);
}

#[test]
fn every_call_may_be_carried_out_twice() {
    let world = &world();
    let mut run = Run::new(world);
    run.stutters = true;
    assert_exact(world, &restore(&run, false), &[], 0);
}

#[test]
fn a_run_that_wakes_after_its_repeat_has_ended_undoes_nothing() {
    for step in all_steps(world()) {
        let (world, confirmed) = (&world(), RefCell::new(Vec::new()));
        let rival = |at| {
            if at == step {
                // A repeat waits for the deadline of the last tasks.
                world.pass(150);
                restore(&Run::new(world), false).unwrap();
                confirmed.replace(trade(world));
            }
            true
        };
        _ = restore(&Run::meddling(world, rival), false);
        assert_exact(world, &restore(&Run::new(world), false), &confirmed.borrow(), step);
    }
}

#[test]
fn a_shard_may_split_at_any_step() {
    for step in all_steps(world()) {
        let world = &world();
        let split = |at| (at == step).then(|| world.split()).is_none_or(|()| true);
        let outcome = restore(&Run::meddling(world, split), false).or_else(|_| restore(&Run::new(world), false));
        assert_exact(world, &outcome, &[], step);
    }
}

#[test]
fn a_repeat_undoes_no_sale_in_a_shard_that_an_operator_has_opened() {
    let mut refused = 0;
    for step in all_steps(world()) {
        let world = &world();
        restore(&Run::stopping_at(world, step), false).unwrap_err();
        for portion in world.map().portions().into_iter().take(1 + step % 2) {
            let run = &Run::new(world);
            block_on(async { serve_as_it_is(run, portion, &Losses::find(run, &[portion]).await?).await }).unwrap();
        }
        let sold = SEATS.into_iter().find(|seat| world.put(seat, Some("bob"))).unwrap();
        let outcome = restore(&Run::new(world), false);
        assert_eq!(world.row(sold).unwrap(), "bob", "step {step}");
        if outcome.is_err_and(|refusal| refusal.to_string().contains("has been open since")) {
            refused += 1;
            assert_exact(world, &restore(&Run::new(world), true), &[], step);
        }
    }
    assert!(refused > 0);
}

#[test]
fn nor_does_a_run_that_is_still_going() {
    let mut stopped = 0;
    for step in all_steps(world()) {
        let (world, sold) = (&world(), RefCell::new(Vec::new()));
        let reopen = |at| {
            if at == step {
                let (run, portion) = (&Run::new(world), world.map().portions()[step % 2]);
                block_on(async { serve_as_it_is(run, portion, &Losses::find(run, &[portion]).await?).await }).unwrap();
                sold.replace(SEATS.into_iter().filter(|seat| world.put(seat, Some("bob"))).collect());
            }
            true
        };
        let outcome = restore(&Run::meddling(world, reopen), false);
        stopped += usize::from(outcome.is_err_and(|error| error.to_string().contains("does not take")));
        assert!(!sold.borrow().is_empty());
        for seat in sold.take() {
            assert_eq!(world.read(seat.as_bytes(), true).flatten().unwrap(), b"bob"[..], "step {step}: {seat}");
        }
    }
    assert!(stopped > 0);
}

/// Bob buys a seat just before its shard is closed, and the run stops before it has seen that.
#[test]
fn a_repeat_takes_no_sale_for_its_own_row_although_the_shard_is_closed() {
    for is_first in [true, false] {
        for step in 0.. {
            let world = &world();
            let seat = SEATS.into_iter().find(|seat| world.map().shard_of(seat.as_bytes()) == 1).unwrap();
            if !is_first {
                let stop = |_| world.read(RESTORE_MARKER, true) == Some(None);
                restore(&Run::meddling(world, stop), false).unwrap_err();
                let (run, portion) = (&Run::new(world), world.map().portions()[1]);
                block_on(async { serve_as_it_is(run, portion, &Losses::find(run, &[portion]).await?).await }).unwrap();
            }
            let is_closed = || !world.put(seat, Some("bob"));
            let buy = |at| at < step || !is_closed();
            if restore(&Run::meddling(world, buy), false).unwrap_err().to_string() == STOPPED {
                assert_eq!(world.read(seat.as_bytes(), true).flatten().unwrap(), b"bob"[..], "step {step}");
                if is_first {
                    world.give_up("x", "y");
                }
                restore(&Run::new(world), false).unwrap_err();
                assert_eq!(world.read(seat.as_bytes(), true).flatten().unwrap(), b"bob"[..], "step {step}");
                assert_exact(world, &restore(&Run::new(world), true), &[], step);
                break;
            }
        }
    }
}

/// One node misses all from some step on, and two others are then lost. Each group but one has both of those.
#[test]
fn an_unsafe_recovery_that_takes_back_the_record_or_a_shard_undoes_no_later_sale() {
    let new_world = || World::new(4, 3, 600_000);
    let (steps, mut outcomes) = (all_steps(new_world()), [0; 2]);
    for step in steps.clone().step_by(2) {
        let (world, turn) = (&new_world(), step as NodeId / 2);
        let behind = 1 + turn % 4;
        let lost = [1, 2].map(|next| 1 + (behind + (next + turn / 4) % 3) % 4);
        // Every third run stops a little later, and the others end.
        let (last, has_missed) = (if turn % 3 == 0 { step + 9 } else { usize::MAX }, Cell::new(false));
        let miss = |at| {
            if at == step {
                world.pass(100);
                world.nodes.borrow_mut().kill(behind);
                has_missed.set(true);
            }
            at != last
        };
        let has_ended = restore(&Run::meddling(world, miss), false).or_else(|error| match error.to_string() {
            stopped if stopped == STOPPED => Err(error),
            _ => restore(&Run::new(world), false),
        });
        assert!(has_missed.get());
        if has_ended.is_ok() {
            assert!(SEATS.iter().all(|seat| world.put(seat, Some("bob"))));
        }
        world.pass(100);
        world.recover(behind, lost);

        let read = |seat: &str| world.read(seat.as_bytes(), true).flatten();
        let (before, run) = (SEATS.map(read), &Run::new(world));
        let is_known = !matches!(block_on(Target::find(run)).unwrap(), Target::Serving(_));
        let outcome = restore(run, false);
        for (seat, before) in SEATS.into_iter().zip(before).filter(|it| it.1.as_deref() == Some(b"bob")) {
            assert_eq!(read(seat), before, "step {step}: {seat}");
        }
        assert!(
            outcome.is_err() || SEATS.into_iter().all(|seat| read(seat).is_some()),
            "step {step}: rows are missing"
        );
        if is_known {
            outcomes[usize::from(outcome.is_ok())] += 1;
            let outcome = outcome.or_else(|_| restore(&Run::new(world), true));
            assert!(outcome.is_ok() && SEATS.iter().all(|seat| world.row(seat).is_some()), "step {step}: {outcome:?}");
        }
    }
    assert!(outcomes.iter().all(|&count| count > 0), "{outcomes:?}");
}

#[test]
fn a_restore_fails_and_begins_again_if_it_loses_rows_at_any_step() {
    let new_world = || World::new(3, 1, 600_000);
    let mut failed = 0;
    for step in all_steps(new_world()) {
        let (world, has_lost) = (&new_world(), Cell::new(false));
        let lose = |at| {
            let is_closed = || world.read(b"unwritten", false).is_none();
            if at == step && world.read(b"seat/1", true).flatten().is_some() && is_closed() {
                world.give_up("seat/1", "seat/2");
                has_lost.set(true);
            }
            true
        };
        let outcome = restore(&Run::meddling(world, lose), false);
        assert_eq!(outcome.is_err(), has_lost.get(), "step {step}");
        failed += usize::from(has_lost.get());
        let has_opened = world.read(b"unwritten", false).is_some();
        if has_lost.get() && has_opened {
            restore(&Run::new(world), false).expect_err("applications may have written");
        }
        assert_exact(world, &restore(&Run::new(world), has_opened), &[], step);
    }
    assert!(failed > 0);
}

#[test]
fn the_repeat_of_a_restore_that_has_ended_fails_once_its_rows_may_be_lost() {
    for reopens in [false, true] {
        let world = &World::new(3, 1, 2_000);
        restore(&Run::new(world), false).unwrap();
        world.pass(10_000);
        restore(&Run::new(world), false).expect("it needs no history while nothing is lost");
        world.give_up("seat/1", "seat/2");
        if reopens {
            let (run, portion) = (&Run::new(world), world.map().portions()[0]);
            block_on(async { serve_as_it_is(run, portion, &Losses::find(run, &[portion]).await?).await }).unwrap();
        }
        assert!(restore(&Run::new(world), false).unwrap_err().to_string().contains("add --shard 0"));
    }

    let world = &World::new(3, 1, 600_000);
    let miss = |_| {
        if world.read(b"seat/1", true).flatten().is_some() {
            world.nodes.borrow_mut().kill(1);
        }
        true
    };
    restore(&Run::meddling(world, miss), false).unwrap();
    let ended = block_on(record(&Run::new(world))).unwrap();
    world.recover(1, [2, 3]);
    // As if the meta group were on other nodes.
    world.set_record(ended);
    assert!(world.write(world.now(), RESTORE_MARKER, None) && world.read(b"seat/6", true) == Some(None));
    assert!(restore(&Run::new(world), false).unwrap_err().to_string().contains("add --shard 0"));
}

/// Each seed stops several runs, with crashes, splits, late copies, sales and imports in between.
#[test]
fn seeds_of_interrupted_restores_undo_no_write_and_end_whole() {
    let (steps, mut outcomes) = (all_steps(world()), [0; 2]);
    for seed in 0..40 {
        let (world, mut rng, mut sold) = (&world(), SmallRng::seed_from_u64(seed), BTreeSet::new());
        let runs = Vec::from_iter((0..4).map(|_| Run::stopping_at(world, rng.random_range(steps.clone()))));
        for (stopped, run) in runs.iter().enumerate() {
            _ = restore(run, false);
            for _ in 0..3 {
                let seat = SEATS[rng.random_range(0..SEATS.len())];
                match rng.random_range(0..7) {
                    0 => world.crash(),
                    1 => world.split(),
                    2 | 3 => runs[rng.random_range(0..=stopped)].echo(),
                    4 => sold.extend(world.put(seat, Some("bob")).then_some(seat)),
                    _ => sold.extend(world.import(seat, "bob").then_some(seat)),
                }
            }
        }
        let is_restored = restore(&Run::new(world), false).is_ok();
        assert!(is_restored || !sold.is_empty(), "seed {seed}: it is refused for nothing");
        outcomes[usize::from(is_restored)] += 1;
        for seat in SEATS {
            let expected = if sold.contains(seat) { Some("bob") } else { is_restored.then_some("ann") };
            assert_eq!(world.row(seat).as_deref(), expected, "seed {seed}: {seat}");
        }
    }
    assert!(outcomes.iter().all(|&count| count > 0), "{outcomes:?}");
}

#[test]
fn no_ttl_runs_until_the_restore_has_ended() {
    let world = &world();
    let load = async |claim: Claim, _| {
        for seat in SEATS {
            let row = PackedRow { ttl: Ttl::new(5), ..PackedRow::new(seat.as_bytes(), Some(b"ann")) };
            assert!(world.pack(row, None, Some(claim.owner)));
        }
        world.crash();
        world.pass(10_000);
        world.split();
        world.pass(10_000);
        Ok(())
    };
    let fill = Fill { moment: MOMENT, began: world.now(), overwrite: false, lacks_rows: false, writes_once: true };
    block_on(fill.run(&Run::new(world), load)).unwrap();
    world.pass(5_000);
    assert!(SEATS.iter().all(|seat| world.row(seat).is_some()));
    world.pass(5_000);
    assert!(SEATS.iter().all(|seat| world.row(seat).is_none()));
}
