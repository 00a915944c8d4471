//! How far one part of the feed falls behind the sale night's peak, on model shards of which some are always slow.
//!
//! The rate and the pages are a sixteenth of the real ones, so the calls are the same. A page costs what it does at a shard,
//! which also reads past the other parts' commits.

use super::*;
use std::collections::BTreeMap;

const SCALE: usize = 16;
const PAGE: usize = limits::CHUNK_BYTES / SCALE;
/// Between two commits, at 262,000 a second.
const GAP: Micros = 61;
const VALUE: &[u8] = &[0; 650];
const STEP: Micros = 10 * MS;

/// What reading a commit's record takes from a page.
const RECORD_COST: usize = 180;

#[derive(Clone, Copy, Debug)]
struct Night {
    shards: u64,
    parts: u32,
    /// Each shard stands still once in this time. Half of the stalls take under 0.3 s, and one in 20 the longest, 3 s.
    stalls_every: Micros,
    /// One shard in 30 has this round trip. The others' is 20 to 50 ms.
    slow: Micros,
    /// Shard 4 has no leader for so long, from the tenth second.
    outage: Micros,
}

const FLEET: Night = Night { shards: 360, parts: 4, stalls_every: 160_000 * MS, slow: 300 * MS, outage: 0 };

#[derive(Debug)]
struct Outcome {
    /// In each second.
    lags_ms: Vec<u64>,
    calls_a_second: u64,
    mib: usize,
}

pub(super) fn random(seed: [u64; 2]) -> u64 {
    seed.iter().fold(1, |hash: u64, it| {
        let mixed = (hash ^ it).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 7
    })
}

fn at(number: u64) -> Timestamp {
    Timestamp::from_tick(number * GAP)
}

impl Night {
    /// The primary, and another. Shard 0 is the primary of four times as many as the others.
    fn shards_of(&self, number: u64) -> [u64; 2] {
        let primary = if number.is_multiple_of(self.shards / 3) { 0 } else { random([number, 0]) % self.shards };
        [primary, (primary + 1 + random([number, 1]) % (self.shards - 1)) % self.shards]
    }

    /// When the shard is next there.
    fn wakes_at(&self, shard: u64, now: Micros) -> Micros {
        let (turn, into) = (now / self.stalls_every, now % self.stalls_every);
        let lasts = (150 * MS * 1_000 / (1 + random([shard, 2 * turn]) % 1_000)).min(3_000 * MS);
        let begins = random([shard, 2 * turn + 1]) % (self.stalls_every - lasts);
        let now = if (begins..begins + lasts).contains(&into) { now - into + begins + lasts } else { now };
        let outage = 10_000 * MS..10_000 * MS + self.outage;
        if shard == 4 && outage.contains(&now) { outage.end } else { now }
    }

    fn answer(&self, shard: u64, log: &[u64], now: Micros, request: Request) -> Response {
        let above = |after: Timestamp| log.partition_point(|&number| at(number) <= after);
        match request {
            Request::ListCommits(ListCommits { after, page, .. }) => {
                let unread = &log[above(after)..above(Timestamp::from_tick(now))];
                let read = &unread[..unread.len().min((page as usize).div_ceil(RECORD_COST))];
                let own = read.iter().map(|&number| (number, self.shards_of(number))).filter(|(_, it)| it[0] == shard);
                let listed = |(number, shards): (u64, [u64; 2])| {
                    (at(number), TxnId { coordinator: 1, number }, shards.map(|it| it as GroupId).into())
                };
                let more = read.len() < unread.len();
                let through = if more { at(read[read.len() - 1]) } else { Timestamp::from_tick(now) };
                Response::Commits(Commits { commits: own.map(listed).collect(), through, more })
            }
            Request::ListWrites(list) => {
                let first = list.resume.map_or(above(list.after().unwrap()), |it| it.record as usize);
                let (mut reply, mut cost) = (Writes::default(), 0);
                for (record, number) in (first as u64..).zip(&log[first..]) {
                    let Some((_, wanted)) = list.txns.get(reply.whole.len()) else { break };
                    if cost >= list.page as usize {
                        reply.resume = Some(LogPlace { record, item: 0 });
                        break;
                    }
                    cost += RECORD_COST;
                    if wanted.number == *number {
                        let index = reply.whole.len() as u32;
                        reply.writes.push((index, Key::from(shard.to_string()), Some(Value::from_static(VALUE))));
                        reply.whole.push(index);
                        cost += VALUE.len();
                    }
                }
                Response::Writes(reply)
            }
            _ => unreachable!(),
        }
    }

    /// Drives the first part as the client does, and checks that each commit comes once, whole and in order.
    fn run(self, secs: u64) -> Outcome {
        let (end, mut logs) = (secs * 1_000 * MS, vec![Vec::new(); self.shards as usize]);
        for number in 1..2 * end / GAP {
            self.shards_of(number).iter().for_each(|&shard| logs[shard as usize].push(number));
        }
        let mut expected = (1..).filter(|&number| self.shards_of(number)[0].is_multiple_of(self.parts.into()));
        let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], self.shards as _, 1, 60_000).unwrap();
        let (all, start) = (Ranges(vec![(Key::new(), None)]), Cursor::after(1, Timestamp(0)));
        let mut feed = Feed::new(&map, all, (0, self.parts), start).unwrap().with_page(PAGE);

        let mut replies = BTreeMap::new();
        let (mut due, mut sent, mut calls, mut listed_at, mut next_call_at) = (Vec::new(), 0, 0, 0, 0);
        let mut outcome = Outcome { lags_ms: vec![0; secs as usize], calls_a_second: 0, mib: 0 };
        for now in (0..end).step_by(STEP as usize) {
            while let Some(reply) = replies.first_entry().filter(|it| matches!(it.key(), &(at, _) if at <= now)) {
                let (call, response) = reply.remove();
                feed.answer(call, response).unwrap();
                due.push(call);
            }
            outcome.mib = outcome.mib.max((feed.bytes() * SCALE) >> 20);
            while let Some(batch) = feed.take() {
                for Committed { commit_ts, writes, .. } in batch {
                    assert_eq!((commit_ts, writes.len()), (at(expected.next().unwrap()), 2));
                }
                next_call_at = if feed.is_current() { now + feed.pause() } else { now };
            }
            let lag = &mut outcome.lags_ms[(now / (1_000 * MS)) as usize];
            *lag = (*lag).max((now - feed.cursor().complete_through().tick()) / MS);
            if now < next_call_at {
                continue;
            }
            if feed.interval().is_some_and(|interval| now >= listed_at + interval) {
                listed_at = now;
                feed.list_ahead();
            }
            let again = due.drain(..).map(|call| (call, false));
            let new = feed.calls(std::mem::replace(&mut sent, feed.rounds())).map(|call| (call, true));
            for (call, is_new) in again.chain(new) {
                let (shard, Some(request)) = (u64::from(call.shard), feed.request(call)) else { continue };
                listed_at = if is_new && matches!(request, Request::ListCommits(_)) { now } else { listed_at };
                let is_slow = shard % 30 == 8;
                let round_trip = if is_slow { self.slow } else { 20 * MS + random([calls, 2]) % (30 * MS) };
                let served_at = self.wakes_at(shard, now + round_trip / 2);
                let response = self.answer(shard, &logs[shard as usize], served_at, request);
                calls += 1;
                replies.insert((served_at + round_trip / 2, calls), (call, response));
            }
        }
        Outcome { calls_a_second: calls / secs, ..outcome }
    }
}

fn most(lags_ms: &[u64]) -> u64 {
    *lags_ms.iter().max().unwrap()
}

#[test]
fn a_part_is_behind_by_little_more_than_the_longest_stall() {
    for night in [FLEET, Night { shards: 60, ..FLEET }, Night { parts: 16, slow: 1_000 * MS, ..FLEET }] {
        let outcome = night.run(40);
        assert!(most(&outcome.lags_ms) < 5_000 && outcome.mib < 512, "{outcome:?}");
    }
}

#[test]
fn a_part_catches_up_after_one_shards_outage() {
    let outcome = Night { outage: 10_000 * MS, ..FLEET }.run(45);
    assert!(most(&outcome.lags_ms) > 10_000 && most(&outcome.lags_ms[32..]) < 5_000, "{outcome:?}");
    assert!(outcome.mib < 600, "{outcome:?}");
}

#[test]
fn more_parts_make_no_more_calls_together() {
    let calm = Night { stalls_every: 1 << 50, slow: 40 * MS, ..FLEET };
    for parts in [4, 16] {
        let outcome = Night { parts, ..calm }.run(10);
        assert!(outcome.calls_a_second * u64::from(parts) < 20_000 && most(&outcome.lags_ms) < 1_000, "{outcome:?}");
    }
}

/// `cargo test -p leasehold-coordinator --lib feed::peak -- --ignored --nocapture`
#[test]
#[ignore = "it prints the table of journal/keeping-up.md"]
fn table() {
    let harsh = Night { stalls_every: 40_000 * MS, ..FLEET };
    let mut nights = vec![Night { stalls_every: 1 << 50, slow: 40 * MS, ..FLEET }, FLEET, harsh];
    nights.extend([Night { shards: 60, ..FLEET }, Night { slow: 1_000 * MS, ..FLEET }]);
    nights.extend([1, 8, 16].map(|parts| Night { parts, ..harsh }));
    nights.push(Night { outage: 10_000 * MS, ..FLEET });
    for night in nights {
        let Outcome { mut lags_ms, calls_a_second, mib } = night.run(60);
        let (last, ()) = (lags_ms[59], lags_ms.sort());
        println!("{night:?}: {} / {} / {last} ms, {calls_a_second} calls/s, {mib} MiB", lags_ms[30], lags_ms[59]);
    }
}
