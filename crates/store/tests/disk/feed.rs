//! The calls of the change feed come back with what they need from the tables.

use crate::harness::*;
use bytes::Bytes;
use leasehold_core::machine::Caller;
use leasehold_core::rows::{EXPIRES, Put, Space};
use leasehold_proto::{Call, Key, ListWrites, Ranges, Request, Timestamp, TxnId, Verdict};
use leasehold_store::{Held, Ready};
use std::ops::Range;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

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

    let (wake, woken) = mpsc::channel();
    let (mut ahead, caller) =
        (node.disk.read_ahead(move || _ = wake.send(())).unwrap(), Caller { node: 1, connection: 1 });
    let mut read = |commits: Range<u64>, page| {
        let (txns, ranges) = (commits.map(commit).collect(), Ranges(vec![(Key::new(), None)]));
        let request = Request::ListWrites(ListWrites { txns, ranges, page, resume: None, prefetched: None });
        ahead.admit(0, caller, 1, Call::new(1, STORE.group, request)).is_none().then(|| {
            woken.recv_timeout(PATIENCE).unwrap();
            let Some(Ready::Read(Held::Call(_, call))) = ahead.next_ready() else { panic!("it has not come back") };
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

/// They gain if their pages are read without a pause. All but one of the feed's threads are held up, so that it waits for no lock.
#[test]
#[cfg(target_os = "linux")]
fn two_consumers_that_are_behind_gain_on_a_reactor_that_is_full() {
    let root = tempfile::tempdir().unwrap();
    let mut node = Node::open(root.path());
    let (mut store, _) = node.open_store().unwrap();
    (0..600).for_each(|number| store.write(1, vec![row(number), change_record(number)]));
    checkpoint(&mut *store, 1);

    let ((tell, sleeps), reader) = (mpsc::channel(), OnceLock::new());
    let gates @ [queued, ended] = &[(); 2].map(|()| Arc::new(OnceLock::new()));
    let gates = gates.clone();
    let after_a_page = move || {
        let is_reader = *reader.get_or_init(|| std::thread::current().id()) == std::thread::current().id();
        gates[usize::from(!is_reader)].wait();
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        _ = tell.send(status.lines().find(|line| line.starts_with("voluntary_ctxt_switches")).unwrap().to_owned());
    };
    let (mut ahead, began) = (node.disk.read_ahead(after_a_page).unwrap(), Instant::now());
    let mut admit = |connection, request| {
        ahead.admit(0, Caller { node: 1, connection }, connection, Call::new(1, STORE.group, request));
    };
    while began.elapsed() < Duration::from_millis(250) {
        admit(3, Request::Resolve { txn: commit(0).1, verdict: Verdict::Committed(commit(0).0), carried: None });
    }
    for page in 0..100 {
        let (txns, ranges) = ((100..500).map(commit).collect(), Ranges(vec![(Key::new(), None)]));
        let list = ListWrites { txns, ranges, page: 1 << 20, resume: None, prefetched: None };
        admit(1 + page % 2, Request::ListWrites(list));
    }
    queued.set(()).unwrap();
    let mut sleeps = Vec::from_iter((0..80).map_while(|_| sleeps.recv_timeout(PATIENCE).ok()));
    ended.set(()).unwrap();
    assert_eq!(sleeps.len(), 80);
    sleeps.dedup();
    assert!(sleeps.len() < 60, "they fall further behind: it has slept {} times", sleeps.len());
}
