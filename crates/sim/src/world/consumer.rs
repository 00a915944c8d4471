//! Drives consumers of the change feed as the client library does, and records what they are given.

use super::{Event, Happening, World};
use crate::history::FeedRecord;
use crate::time::Micros;
use leasehold_coordinator::{Answer, Cursor, Error, Feed, Handle, Op, Options};
use leasehold_proto::{GroupId, Key, Timestamp};
use rand::Rng;
use rand::seq::IteratorRandom;

/// What a consumer asks for, and how it behaves.
#[derive(Clone, Debug)]
pub struct Subscription {
    pub range: (Key, Option<Key>),
    pub part: (usize, usize),
    /// The application that it runs in. Without one it wanders, and now and then starts again from a saved cursor.
    pub app: Option<usize>,
    pub pause: Micros,
}

pub(super) struct Consumer {
    subscription: Subscription,
    /// `None` once it has failed for good.
    feed: Option<Feed>,
    /// Its place in [`crate::history::History::feeds`].
    record: usize,
    app: usize,
    calls: Vec<(Handle, GroupId)>,
    unanswered: usize,
    failed: bool,
}

impl World {
    pub fn subscribe(&mut self, subscription: Subscription, after: Timestamp) {
        let Subscription { range, part, .. } = subscription.clone();
        let feed = Some(self.feed(&subscription, Cursor::after(self.map.cluster, after)));
        let record = self.history.feeds.len();
        self.history.feeds.push(FeedRecord { range, part, after, through: after, commits: Vec::new() });
        self.queue.push(self.now, Event::Consume(self.consumers.len()));
        let calls = Vec::new();
        self.consumers.push(Consumer { subscription, feed, record, app: 0, calls, unanswered: 0, failed: false });
    }

    /// Whether every consumer that has not fallen behind the history has been given all commits up to `at`.
    pub fn feeds_have_passed(&self, at: Timestamp) -> bool {
        self.consumers.iter().all(|it| it.feed.is_none() || self.history.feeds[it.record].through >= at)
    }

    fn feed(&self, subscription: &Subscription, cursor: Cursor) -> Feed {
        Feed::new(&self.map, subscription.range.clone(), cursor, subscription.part).expect("a part that exists")
    }

    pub(super) fn consume(&mut self, index: usize) {
        let (app, calls) = (self.consumers[index].app, std::mem::take(&mut self.consumers[index].calls));
        for (handle, _) in calls.into_iter().filter(|_| self.is_alive(app)).collect::<Vec<_>>() {
            self.coordinate(app, |coordinator, now| coordinator.end(now, handle));
        }
        let Consumer { subscription, feed: Some(feed), failed, .. } = &mut self.consumers[index] else { return };
        let (pause, own_app) = (subscription.pause, subscription.app);
        if std::mem::take(failed) {
            return self.queue.push(self.now + pause, Event::Consume(index));
        }
        if let Some(batch) = feed.take() {
            let pause = if feed.is_current() { pause } else { 0 };
            self.hand_to_consumer(index, batch);
            return self.queue.push(self.now + pause, Event::Consume(index));
        }
        let calls = feed.calls();
        let running = self.apps().filter(|&app| own_app.is_none_or(|own| own == app));
        let running: Vec<_> = running.filter(|&app| self.is_alive(app) && !self.is_paused(app)).collect();
        let Some(app) = running.into_iter().choose(&mut self.rng) else {
            return self.queue.push(self.now + pause, Event::Consume(index));
        };
        (self.consumers[index].app, self.consumers[index].unanswered) = (app, calls.len());
        for (group, request) in calls {
            let handle = self.coordinate(app, |it, _| it.begin(Options::default())).expect("valid options");
            self.consumers[index].calls.push((handle, group));
            self.coordinate(app, |coordinator, now| coordinator.submit(now, handle, Op::Raw { group, request }));
        }
    }

    fn hand_to_consumer(&mut self, index: usize, mut batch: Vec<leasehold_coordinator::Committed>) {
        let Consumer { subscription, feed, record, app, .. } = &self.consumers[index];
        let (mut cursor, record, app) = (feed.as_ref().expect("it has given a batch").cursor(), *record, *app);
        if subscription.app.is_none() && !batch.is_empty() && self.rng.random_ratio(1, 4) {
            batch.truncate(self.rng.random_range(1..=batch.len()));
            cursor = batch[batch.len() - 1].cursor.to_string().parse().expect("a cursor reads back");
            self.consumers[index].feed = Some(self.feed(subscription, cursor));
        }
        self.happenings.extend(batch.iter().map(|committed| Happening::Fed(app, Ok(committed.clone()))));
        self.history.feeds[record].commits.extend(batch);
        self.history.feeds[record].through = cursor.complete_through();
    }

    /// The answer to a call that is no transaction's.
    pub(super) fn consumer_heard(&mut self, app: usize, handle: Handle, result: Result<Answer, Error>) {
        let asked =
            |consumer: &Consumer| consumer.calls.iter().find(|(it, _)| (consumer.app, *it) == (app, handle)).copied();
        let mut all = self.consumers.iter().enumerate();
        let (index, (_, shard)) = all.find_map(|(index, it)| Some((index, asked(it)?))).expect("a consumer's call");
        let consumer = &mut self.consumers[index];
        let heard = match (result, &mut consumer.feed) {
            (Ok(Answer::Reply(reply)), Some(feed)) => feed.answer(shard, reply.response),
            (result, _) => result.map(drop),
        };
        match heard {
            Ok(()) => {}
            Err(error) if error.is_transient() => consumer.failed = true,
            Err(error) => {
                assert_eq!(error, Error::TooOld);
                self.findings.tally.count("feed: too old");
                self.happenings.extend(consumer.feed.take().map(|_| Happening::Fed(app, Err(error))));
            }
        }
        consumer.unanswered -= 1;
        if consumer.unanswered == 0 {
            self.queue.push(self.now, Event::Consume(index));
        }
    }

    /// The calls of a killed application are never answered.
    pub(super) fn orphan_consumers(&mut self, app: usize) {
        for (index, consumer) in self.consumers.iter_mut().enumerate().filter(|(_, consumer)| consumer.app == app) {
            if std::mem::take(&mut consumer.unanswered) > 0 {
                self.queue.push(self.now, Event::Consume(index));
            }
        }
    }
}
