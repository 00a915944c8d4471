//! A shard whose rows are on a slow disk does not wait for many of them in one step.

use super::*;

fn key(row: usize) -> Key {
    format!("row/{row:03}").into()
}

#[test]
fn rows_whose_ttl_is_up_are_looked_up_only_once_other_threads_have_read_them() {
    let mut rig = Rig::new();
    rig.write_rows((0..100).map(key), Some(1));
    let (before, reading) = (rig.rows.lookups.get(), std::sync::Arc::new(()));
    rig.rows.reading = std::sync::Arc::downgrade(&reading);
    rig.advance(8_000);
    assert_eq!((rig.rows.lookups.get() - before, rig.queued().len()), (0, 100));
    assert_eq!(rig.rows.read_ahead.take(), Vec::from_iter((0..100).map(key)));
    drop(reading);
    rig.advance(100);
    assert_eq!(rig.queued(), []);
}

#[test]
fn a_step_of_a_read_ends_at_a_wait_for_the_disk() {
    let looked_up = [0, 5_000].map(|micros| {
        let mut rig = Rig::new();
        rig.write_rows([SEAT], Some(0));
        rig.rows.lookup_micros = micros;
        let (at, before) = (Space::Rows.version(&rig.rows.entries[&(Space::Rows, SEAT)][0]), rig.rows.lookups.get());
        let get = Get { at, keys: (0..16).map(key).collect() };
        rig.with(|shard, cx| shard.request(cx, reply_to(1), Request::Get(get), 0)).unwrap();
        let looked_up = rig.rows.lookups.get() - before;
        assert!(matches!(only_reply(&mut rig), Response::Values { values, .. } if values.len() == 16));
        looked_up
    });
    assert_eq!(looked_up, [16, 1]);
}
