//! What a consumer costs, against shards that answer from a list of commits. The simulator checks the promises.

use super::*;

/// Commit `n`, from one, has the timestamp `n`. It writes one row on its primary, and one on the next shard.
struct Shards {
    count: u64,
    commits: u64,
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

    fn row(&self, number: u64, is_primary: bool) -> (Key, Option<Value>) {
        (Key::from(if is_primary { "seat" } else { "account" }), Some((self.value)(number).into()))
    }

    fn answer(&self, shard: u64, request: Request) -> Response {
        match request {
            Request::ListCommits(ListCommits { after, page, .. }) => {
                let first = (after.0 + 1..).find(|number| number % self.count == shard).unwrap();
                let shards = vec![shard as GroupId, ((shard + 1) % self.count) as GroupId];
                let mut own = (first..=self.commits).step_by(self.count as usize);
                let listed = |number| (Timestamp(number), TxnId { coordinator: 1, number }, shards.clone());
                let commits = Vec::from_iter(own.by_ref().take(page.div_ceil(256) as usize).map(listed));
                let next = own.next();
                let through = Timestamp(next.map_or(self.commits, |next| next - 1));
                Response::Commits(Commits { commits, through, more: next.is_some() })
            }
            Request::ListWrites(ListWrites { txns, page, .. }) => {
                assert!(txns.len() <= MAX_LISTED);
                let (mut reply, mut bytes) = (Writes::default(), 0);
                for (index, (at, _)) in (0..).zip(txns) {
                    if bytes >= page as usize {
                        reply.resume = Some(LogPlace::default());
                        break;
                    }
                    let (key, value) = self.row(at.0, at.0 % self.count == shard);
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
                assert_eq!(committed.commit_ts, Timestamp(given));
                assert!(committed.writes == [self.row(given, false), self.row(given, true)]);
            }
        }
        assert_eq!(given, self.commits);
        cost
    }
}

#[test]
fn a_consumer_that_is_behind_gets_several_batches_for_each_round_trip() {
    let shards = Shards { count: 12, commits: 300_000, value: |_| &[0; 500] };
    let Cost { round_trips, .. } = shards.consume(limits::CHUNK_BYTES, |_| false);
    assert!(shards.commits / round_trips > 4 * MAX_LISTED as u64, "{round_trips}");
}

#[test]
fn memory_stays_bounded_when_rows_suddenly_grow_and_calls_are_lost() {
    let (page, value) = (32 << 10, |number| if number / 3_000 % 3 == 2 { &[0; 20_000][..] } else { &[0; 10] });
    let Cost { most_bytes, .. } = Shards { count: 5, commits: 20_000, value }.consume(page, |call| call % 7 == 0);
    assert!(most_bytes < 2 * PAGES_IN_BATCHES * page, "{most_bytes}");
}

#[test]
fn many_shards_are_asked_seldom_and_about_many_commits() {
    let shards = Shards { count: 1_000, commits: 200_000, value: |_| &[0; 500] };
    assert_eq!(shards.feed(limits::CHUNK_BYTES).pause(), 200 * MS);
    let Cost { calls, most_bytes, .. } = shards.consume(limits::CHUNK_BYTES, |_| false);
    assert!(calls < shards.commits / 6 && most_bytes < 100 << 20, "{calls} calls, {most_bytes} bytes");
}

#[test]
fn a_feed_of_many_ranges_sends_the_primaries_one_and_asks_only_their_owners_for_values() {
    let shards = Shards { count: 64, commits: 64, value: |_| b"sold" };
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
