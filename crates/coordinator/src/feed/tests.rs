//! What a consumer costs, against shards that answer from a list of commits. The simulator checks the promises.

use super::peak::random;
use super::*;

/// Commit `n`, from one, is at `n` times the `gap`. It writes one row on its primary, and one on the next shard.
struct Shards {
    count: u64,
    commits: u64,
    gap: Micros,
    value: fn(u64) -> &'static [u8],
}

#[derive(Default)]
struct Cost {
    round_trips: u64,
    calls: u64,
    most_bytes: usize,
}

impl Shards {
    fn feed(&self, page: usize) -> Feed {
        let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], self.count as _, 1, 60_000).unwrap();
        let (all, start) = (Ranges(vec![(Key::new(), None)]), Cursor::after(1, Timestamp(0)));
        Feed::new(&map, all, (0, 1), start).unwrap().with_page(page)
    }

    fn at(&self, number: u64) -> Timestamp {
        Timestamp::from_tick(number * self.gap)
    }

    fn row(&self, number: u64, is_primary: bool) -> (Key, Option<Value>) {
        (Key::from(if is_primary { "seat" } else { "account" }), Some((self.value)(number).into()))
    }

    fn answer(&self, shard: u64, request: Request) -> Response {
        match request {
            Request::ListCommits(ListCommits { after, page, .. }) => {
                let first = (after.tick() / self.gap + 1..).find(|number| number % self.count == shard).unwrap();
                let shards = vec![shard as GroupId, ((shard + 1) % self.count) as GroupId];
                let mut own = (first..=self.commits).step_by(self.count as usize);
                let listed = |number| (self.at(number), TxnId { coordinator: 1, number }, shards.clone());
                let commits = Vec::from_iter(own.by_ref().take(page.div_ceil(256) as usize).map(listed));
                let next = own.next();
                let through = self.at(next.map_or(self.commits, |next| next - 1));
                Response::Commits(Commits { commits, through, more: next.is_some() })
            }
            Request::ListWrites(ListWrites { txns, page, .. }) => {
                assert!(txns.len() <= MAX_LISTED);
                let (mut reply, mut bytes) = (Writes::default(), 0);
                for (index, (_, TxnId { number, .. })) in (0..).zip(txns) {
                    if bytes >= page as usize {
                        reply.resume = Some(LogPlace::default());
                        break;
                    }
                    let (key, value) = self.row(number, number % self.count == shard);
                    bytes += write_bytes(&key, &value);
                    reply.writes.push((index, key, value));
                    reply.whole.push(index);
                }
                Response::Writes(reply)
            }
            _ => unreachable!(),
        }
    }

    /// Checks that each commit comes once, whole and in order. Later batches are answered first.
    fn consume(&self, page: usize, is_lost: impl Fn(u64) -> bool) -> Cost {
        let (mut feed, mut cost, mut given) = (self.feed(page), Cost::default(), 0);
        while !feed.is_current() {
            cost.round_trips += 1;
            let calls = Vec::from_iter(feed.calls(0).map(|call| (call, feed.request(call).unwrap())));
            for (call, request) in calls.into_iter().rev() {
                cost.calls += 1;
                if !is_lost(cost.calls) {
                    feed.answer(call, self.answer(call.shard.into(), request)).unwrap();
                }
                cost.most_bytes = cost.most_bytes.max(feed.bytes());
            }
            for committed in std::iter::from_fn(|| feed.take()).flatten() {
                given += 1;
                assert_eq!(committed.commit_ts, self.at(given));
                assert!(committed.writes == [self.row(given, false), self.row(given, true)]);
            }
        }
        assert_eq!(given, self.commits);
        cost
    }
}

#[test]
fn a_consumer_that_is_behind_gets_several_batches_for_each_round_trip() {
    let shards = Shards { count: 12, commits: 300_000, gap: MS, value: |_| &[0; 500] };
    let Cost { round_trips, .. } = shards.consume(limits::CHUNK_BYTES, |_| false);
    assert!(shards.commits / round_trips > 4 * MAX_LISTED as u64, "{round_trips}");
}

#[test]
fn memory_stays_bounded_when_rows_suddenly_grow_and_calls_are_lost() {
    let (page, value) = (32 << 10, |number| if number / 3_000 % 3 == 2 { &[0; 20_000][..] } else { &[0; 10] });
    let Cost { most_bytes, .. } =
        Shards { count: 5, commits: 20_000, gap: 100 * MS, value }.consume(page, |call| call % 7 == 0);
    assert!(most_bytes < 2 * PAGES_IN_BATCHES * page, "{most_bytes}");
}

/// Commits come so fast that the batches get the most room, which is the manual's 512 MiB with whole pages.
#[test]
fn memory_stays_within_the_largest_room_when_rows_suddenly_grow_in_a_fast_feed() {
    let (page, value) = (32 << 10, |number| if number / 3_000 % 3 == 2 { &[0; 20_000][..] } else { &[0; 10] });
    let Cost { most_bytes, .. } =
        Shards { count: 5, commits: 20_000, gap: 110, value }.consume(page, |call| call % 7 == 0);
    let room = MOST_STRETCH * PAGES_IN_BATCHES * page;
    assert!((room * 7 / 8..room + PAGES_IN_BATCHES * page).contains(&most_bytes), "{most_bytes}");
}

/// The peak's feed and its pages, both at a sixteenth. Every shard stands still for a second in 40, and answers in 20 ms otherwise.
#[test]
fn a_consumer_keeps_up_although_some_shard_is_always_slow() {
    for count in [60, 360] {
        let (page, step) = (limits::CHUNK_BYTES / 16, 20 * MS);
        let mut shards = Shards { count, commits: 0, gap: 110, value: |_| &[0; 550] };
        let (mut feed, mut given, mut most_lag, mut most_bytes) = (shards.feed(page), 0, 0, 0);
        for now in (step..30_000 * MS).step_by(step as usize) {
            shards.commits = now / shards.gap;
            let is_there = |call: &FeedCall| (now + u64::from(call.shard) * 7_919 * MS) % (40_000 * MS) > 1_000 * MS;
            for call in Vec::from_iter(feed.calls(0).filter(is_there)) {
                let Some(request) = feed.request(call) else { continue };
                feed.answer(call, shards.answer(call.shard.into(), request)).unwrap();
            }
            most_bytes = most_bytes.max(feed.bytes());
            for committed in std::iter::from_fn(|| feed.take()).flatten() {
                given += 1;
                assert_eq!((committed.commit_ts, committed.writes.len()), (shards.at(given), 2));
            }
            most_lag = most_lag.max(now - shards.at(given).tick());
        }
        assert!(most_lag < 5_000 * MS, "{count} shards: {most_lag} µs behind");
        assert!(most_bytes < (MOST_STRETCH + 2) * PAGES_IN_BATCHES * page, "{most_bytes}");
    }
}

/// Replies come in any order, each to the request as it was sent. The driver lists ahead and saves memory at any moment.
#[test]
fn every_commit_comes_once_whatever_the_order_of_replies_and_rounds() {
    for seed in 0..300 {
        let mut draws = (0..).map(|draw| random([seed, draw]));
        let mut below = |bound: usize| draws.next().unwrap() as usize % bound;
        let value = |number| if number % 97 < 9 { &[0; 3_000][..] } else { &[0; 10] };
        let mut shards = Shards { count: 2 + below(5) as u64, commits: 0, gap: [MS, 30 * MS][below(2)], value };
        let (mut feed, mut sent, mut replies, mut given) = (shards.feed(1 << (7 + below(8))), 0, Vec::new(), 0);
        let mut due = Vec::new();
        for step in 0.. {
            assert!(step < 100_000, "seed {seed} stands still");
            shards.commits = (shards.commits + below(3) as u64).min(500);
            due.extend(feed.calls(std::mem::replace(&mut sent, feed.rounds())));
            let requests = due.drain(..).filter_map(|call| Some((call, feed.request(call)?)));
            replies.extend(requests.map(|(call, request)| (call, shards.answer(call.shard.into(), request))));
            match below(40) {
                0 => feed.narrow(),
                1..8 => feed.list_ahead(),
                8..16 => {
                    for committed in feed.take().unwrap_or_default() {
                        given += 1;
                        assert_eq!(committed.commit_ts, shards.at(given), "seed {seed}");
                        assert!(committed.writes == [shards.row(given, false), shards.row(given, true)], "seed {seed}");
                    }
                    assert!(feed.cursor().complete_through() < shards.at(given + 1), "seed {seed}");
                }
                _ if replies.is_empty() => {}
                _ => {
                    let (call, response) = replies.swap_remove(below(replies.len()));
                    feed.answer(call, response).unwrap();
                    due.push(call);
                }
            }
            if given == 500 {
                break;
            }
        }
    }
}

#[test]
fn a_batch_of_large_commits_does_not_make_a_call_of_each_small_one_that_follows() {
    let value = |number| if number == 1 { &[0; 400_000][..] } else { &[0; 500] };
    let mut shards = Shards { count: 2, commits: 0, gap: MS, value };
    let (mut feed, mut calls) = (shards.feed(limits::CHUNK_BYTES), 0);
    for commits in [1, 3_000] {
        shards.commits = commits;
        while feed.cursor().complete_through() < shards.at(commits) {
            assert_eq!(feed.awaited_shards(), [0, 1]);
            for call in Vec::from_iter(feed.calls(0)) {
                feed.answer(call, shards.answer(call.shard.into(), feed.request(call).unwrap())).unwrap();
                calls += 1;
            }
            feed.take();
        }
    }
    assert!(calls < 50, "{calls} calls");
}

#[test]
fn a_quiet_feed_makes_one_round_at_a_time() {
    for (gap, interval) in [(10 * MS, None), (MS, Some(2_048 * MS)), (10, Some(FEED_PAUSE))] {
        let shards = Shards { count: 12, commits: 5_000, gap, value: |_| b"sold" };
        let mut feed = shards.feed(limits::CHUNK_BYTES);
        for call in Vec::from_iter(feed.calls(0)) {
            feed.answer(call, shards.answer(call.shard.into(), feed.request(call).unwrap())).unwrap();
        }
        assert_eq!(feed.interval(), interval);
    }
}

#[test]
fn many_shards_are_asked_seldom_and_about_many_commits() {
    let shards = Shards { count: 1_000, commits: 200_000, gap: MS, value: |_| &[0; 500] };
    assert_eq!(shards.feed(limits::CHUNK_BYTES).pause(), 200 * MS);
    let Cost { calls, most_bytes, .. } = shards.consume(limits::CHUNK_BYTES, |_| false);
    assert!(calls < shards.commits / 6 && most_bytes < 100 << 20, "{calls} calls, {most_bytes} bytes");
}

#[test]
fn a_feed_of_many_ranges_sends_the_primaries_one_and_asks_only_their_owners_for_values() {
    let shards = Shards { count: 64, commits: 64, gap: MS, value: |_| b"sold" };
    let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 64, 1, 60_000).unwrap();
    let show = |show| (Key::from(format!("seat/{{{show}}}/")), Some(Key::from(format!("seat/{{{show}}}0"))));
    let ranges = Ranges::union((0..20).map(show));
    let mut feed = Feed::new(&map, ranges.clone(), (0, 1), Cursor::after(1, Timestamp(0))).unwrap().unlimited();
    for call in Vec::from_iter(feed.calls(0)) {
        let request = feed.request(call).unwrap();
        assert!(matches!(&request, Request::ListCommits(list) if list.ranges.0.len() == 1));
        feed.answer(call, shards.answer(call.shard.into(), request)).unwrap();
    }
    let asks_for_all = |call| matches!(feed.request(call), Some(Request::ListWrites(list)) if list.ranges == ranges);
    assert!(feed.calls(0).all(asks_for_all));
    assert_eq!(Some(Vec::from_iter(feed.calls(0).map(|call| call.shard))), ranges.shards(&map));
}
