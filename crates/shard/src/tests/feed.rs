//! Pages of the change feed that have been read ahead.

use super::*;

impl Tables for Memory {
    fn last_verdict_key(&self) -> Option<&[u8]> {
        self.entries.keys().next_back().map(|(_, key)| &**key)
    }
}

/// Forty commits of one row, and a copy of the store as it was after the first `flushed`.
fn sales(flushed: u64) -> (Rig, Memory, Vec<(Timestamp, TxnId)>) {
    let (mut rig, mut tables, mut txns) = (Rig::new(), Memory::default(), Vec::new());
    for writer in (1..=40).map(|number| txn(number, 0)) {
        rig.commit(writer, Some(format!("{:0100}", writer.id.number).leak()), true);
        let Response::Decided(Verdict::Committed(at)) = only_reply(&mut rig) else { panic!("it is refused") };
        txns.push((at, writer.id));
        rig.advance(10);
        if writer.id.number == flushed {
            tables.entries = rig.rows.entries.clone();
        }
    }
    (rig, tables, txns)
}

/// The values that these commits wrote, in how many pages, and the shard's own lookups for those.
fn values(rig: &mut Rig, tables: &Memory, txns: &[(Timestamp, TxnId)], page: u32) -> (Vec<u64>, usize, usize) {
    let ranges = Ranges(vec![(Key::new(), None)]);
    let mut list = ListWrites { txns: txns.to_vec(), ranges, page, resume: None, prefetched: None };
    let (mut values, mut pages, before) = (Vec::new(), 0, rig.rows.lookups.get());
    loop {
        let mut request = Request::ListWrites(list.clone());
        prefetch_feed(tables, &mut request, rig.page_bytes);
        rig.send(1, request);
        let Response::Writes(reply) = only_reply(rig) else { panic!("it is refused") };
        let number = |value: Value| str::from_utf8(&value).unwrap().parse::<u64>().unwrap();
        values.extend(reply.writes.into_iter().map(|(_, _, value)| number(value.unwrap())));
        list.txns.drain(..reply.whole.len());
        (list.resume, pages) = (reply.resume, pages + 1);
        if list.resume.is_none() {
            return (values, pages, rig.rows.lookups.get() - before);
        }
    }
}

#[test]
fn a_shard_looks_up_nothing_again_that_was_read_ahead() {
    let (mut rig, tables, txns) = sales(40);
    for page in [1, 1_000, 1 << 20] {
        let (values, pages, lookups) = values(&mut rig, &tables, &txns[10..30], page);
        assert_eq!(values, Vec::from_iter(11..=30));
        assert_eq!(lookups, pages, "only whether the store shows the last record");
    }
}

#[test]
fn a_shard_reads_for_itself_what_has_not_reached_the_tables() {
    let (mut rig, mut tables, txns) = sales(20);
    // As for a counter, whose version comes after its record.
    tables.entries.get_mut(&(Space::Rows, SEAT)).unwrap().truncate(15);
    for (first, page) in [(0, 1_000), (10, 1), (19, 1 << 20), (20, 1_000), (25, 1_000)] {
        assert_eq!(values(&mut rig, &tables, &txns[first..], page).0, Vec::from_iter(first as u64 + 1..=40));
    }
}

#[test]
fn a_page_gets_slices_in_proportion_to_what_its_round_logs() {
    let mut rig = Rig::new();
    let value: &str = "v".repeat(1_000).leak();
    let mut txns = Vec::new();
    for writer in (1..=400).map(|number| txn(number, 0)) {
        rig.commit(writer, Some(value), true);
        let Response::Decided(Verdict::Committed(at)) = only_reply(&mut rig) else { panic!("it is refused") };
        txns.push((at, writer.id));
        rig.advance(10);
    }
    let ranges = Ranges(vec![(Key::new(), None)]);
    let list = ListWrites { txns, ranges, page: 1 << 20, resume: None, prefetched: None };
    // The first read there waits for the oracle.
    rig.send(7, Request::ListWrites(list.clone()));
    assert!(matches!(only_reply(&mut rig), Response::Writes(Writes { resume: None, .. })));
    let mut numbers = 1_000..;
    let mut rounds = |commits_in_round: usize| {
        rig.send(7, Request::ListWrites(list.clone()));
        let is_unanswered = |_: &usize| {
            for number in numbers.by_ref().take(commits_in_round) {
                let write = Mutation {
                    key: number.to_string().into(),
                    value: Some(value.into()),
                    delta: None,
                    held: false,
                    ttl: None,
                };
                rig.send(1, Request::Commit(rig.commit_request(txn(number, 0), vec![write], true)));
            }
            let Batch { after_commit, immediate, .. } = rig.flush();
            replies(&after_commit).iter().chain(&replies(&immediate)).all(|(id, _)| *id != 7)
        };
        (0..100).take_while(is_unanswered).count()
    };
    let (calm, busy) = (rounds(0), rounds(200));
    assert!(calm > 15 && busy <= 2, "{calm} and {busy} rounds");
}
