//! The calls of the change feed come back with what they need from the tables.

use crate::harness::*;
use bytes::Bytes;
use leasehold_machine::contract::Caller;
use leasehold_machine::read_ahead::{Read, ReadAhead};
use leasehold_machine::rows::{EXPIRES, Put, Space};
use leasehold_proto::{Key, ListWrites, Ranges, Request, Timestamp, TxnId};
use std::ops::Range;

fn commit(number: u64) -> (Timestamp, TxnId) {
    (Timestamp(number + 1), TxnId { coordinator: 1, number })
}

fn stored(flags: u8, number: u64, rest: &[u8]) -> Bytes {
    [&[flags][..], &commit(number).0.0.to_be_bytes(), rest].concat().into()
}

/// Rows are written many times over, with and without a tag, and some values go to value files.
fn row(number: u64) -> Put {
    let key = if number.is_multiple_of(3) { format!("{{{}}}", number % 50) } else { (number % 70).to_string() };
    let value = stored(0, number, &vec![number as u8; number as usize * 37 % 400]);
    Put { space: Space::Rows, key: key.into(), value }
}

fn change_record(number: u64) -> Put {
    let items = postcard::to_stdvec(&((0u8, commit(number)), (2u8, row(number).key))).unwrap();
    let key = [&[u8::MAX; 16][..], &number.to_be_bytes()].concat().into();
    Put { space: Space::Verdicts, key, value: stored(EXPIRES, number, &items) }
}

#[test]
fn a_consumer_that_is_behind_has_one_page_of_old_versions_read_for_it() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    (0..600).for_each(|number| store.write(1, vec![row(number), change_record(number)]));
    checkpoint(&mut *store, 1);

    let (wake, woken) = std::sync::mpsc::channel();
    let (mut ahead, caller) =
        (node.disk.read_ahead(move || _ = wake.send(())).unwrap(), Caller { node: 1, connection: 1 });
    let mut read = |commits: Range<u64>, page| {
        let (txns, ranges) = (commits.map(commit).collect(), Ranges(vec![(Key::new(), None)]));
        let request = Request::ListWrites(ListWrites { txns, ranges, page, resume: None, prefetched: None });
        ahead.wants(0, STORE.group, &request).then(|| {
            ahead.begin(Read { caller, ticket: 0, group: STORE.group, request }, usize::MAX);
            woken.recv_timeout(PATIENCE).unwrap();
            let call = ahead.next_done().expect("it has come back");
            let Request::ListWrites(list) = call.request else { unreachable!() };
            Vec::from_iter(list.prefetched.unwrap().rows.iter().map(|(place, value)| (place.record, value.clone())))
        })
    };
    let rows = Vec::from_iter((100..500).map(|number| (number, row(number).value)));
    assert!(read(100..500, 1 << 20).unwrap() == rows);
    let page = read(100..500, 10_000).unwrap();
    assert!((20..60).contains(&page.len()) && rows.starts_with(&page), "{}", page.len());
    assert_eq!(read(600..610, 1 << 20), None, "a current one is not held");
}
