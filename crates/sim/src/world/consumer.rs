//! Drives consumers of the change feed as the client library does, and records what they are given.
//!
//! `TooOld` is excused only for a consumer without a name, whose cursor is older than the history window, and whom the
//! meta group has not heard for a whole window. An unsafe recovery excuses it for those that began before.

use super::{Event, Happening, World};
use crate::check::Promise;
use crate::history::FeedRecord;
use crate::time::{MS, Micros, SECOND};
use leasehold_coordinator::{
    Answer, Committed, Cursor, Error, FEED_IDLE, Feed, FeedCall, Handle, Op, Options, Subscription,
};
use leasehold_proto::{
    Bookmark, ClusterMap, DEFAULT_KEEP_MS, FeedPlace, Key, Layout, META, NodeId, PIN_MS, Ranges, Request, Response,
    Subscribe, Subscriber, Timestamp, format,
};
use rand::Rng;
use rand::seq::IteratorRandom;

const TO_META: FeedCall = FeedCall { shard: META, round: 0 };

/// What a consumer asks for, and how it behaves.
#[derive(Clone, Debug)]
pub struct Habits {
    pub range: (Key, Option<Key>),
    pub part: (usize, usize),
    pub name: Option<String>,
    /// The application that it runs in. Without one it wanders, and now and then starts again from a saved cursor.
    pub app: Option<usize>,
    pub pause: Micros,
    pub page: usize,
    /// Until then a named one starts again too. It may go back to its bookmark, or stay away for longer than the window.
    pub restless_until: Micros,
}

enum Stage {
    /// A named one asks for its bookmark, with the timestamp of its last answer.
    Opening(Option<Cursor>, Timestamp),
    Following(Box<(Feed, Subscription)>),
    /// It has been told `TooOld`, and asks the oracle how old this is.
    Refused(Timestamp),
    Ended,
}

/// A consumer's calls to the shards and those that keep its history go on side by side.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Task {
    Read,
    Keep,
    /// Adds to the calls of `Read`, while some of those are slow.
    ReadAhead,
}

#[derive(Default)]
struct Calls {
    app: usize,
    open: Vec<(Handle, FeedCall)>,
    sent_at: Micros,
    unanswered: Vec<FeedCall>,
    failed: bool,
    ahead_at: Option<Micros>,
}

pub(super) struct Consumer {
    habits: Habits,
    who: Subscriber,
    stage: Stage,
    /// Its place in [`crate::history::History::feeds`].
    record: usize,
    calls: [Calls; 2],
    subscribed: Micros,
    /// Where it last began.
    saved: Cursor,
    /// The meta group has promised to keep its history until then.
    kept_until: Micros,
    /// It waits for news, or else until then.
    idle_until: Micros,
    /// Since it last called the shards.
    has_news: bool,
}

impl World {
    pub fn subscribe(&mut self, habits: Habits, after: Timestamp) {
        let (Habits { range, part, name, .. }, index) = (habits.clone(), self.consumers.len());
        let program = format::Since(name.clone().unwrap_or_default());
        let who = Subscriber {
            named: name.is_some(),
            name: name.unwrap_or(format!("watch-{index}")),
            part: (part.0 as u32, part.1 as u32),
            start: range.0.clone(),
            end: range.1.clone(),
            keep_ms: DEFAULT_KEEP_MS,
            owner: 0,
            program,
        };
        let record = self.history.feeds.len();
        self.history.feeds.push(FeedRecord { range, part, after, through: after, commits: Vec::new() });
        let (stage, calls, saved) = (Stage::Ended, Default::default(), Cursor::after(self.map.cluster, after));
        self.consumers.push(Consumer {
            habits,
            who,
            stage,
            record,
            calls,
            subscribed: self.now,
            saved,
            kept_until: 0,
            idle_until: 0,
            has_news: false,
        });
        self.start_consumer(index, Some(saved));
        [Task::Read, Task::Keep].into_iter().for_each(|task| self.queue.push(self.now, Event::Consume(index, task)));
    }

    /// Another program uses each name that is known to have an owner. A recovery may have forgotten that.
    pub fn mistake_names(&mut self) {
        let has_commit = self.history.txns.iter().any(|txn| self.history.committed_at(txn).is_some());
        let is_owned = |it: &&Consumer| {
            let is_known = it.kept_until > 0 && !self.history.is_before_unsafe_recovery(it.subscribed, self.now);
            is_known && !it.who.program.0.is_empty() && has_commit && self.leader(META).is_some()
        };
        for name in Vec::from_iter(self.consumers.iter().filter(is_owned).map(|it| it.who.name.clone())) {
            self.findings.tally.count("feed: names used by another");
            self.acknowledge_as_another(&name);
        }
    }

    /// It uses the name with the same range and limits, and moves it past every commit.
    pub fn acknowledge_as_another(&mut self, name: &str) {
        let who = &self.consumers.iter().find(|it| it.who.name == name).expect("a consumer").who;
        let who = Subscriber { program: format::Since("another".into()), ..who.clone() };
        let last = self.history.txns.iter().filter_map(|txn| self.history.committed_at(txn)).max().expect("a commit");
        let step = Subscribe::Advance(Bookmark::at(FeedPlace::after(last)), last);
        self.ask(self.leader(META).expect("a meta leader"), 0, META, Request::Subscribe(who.into(), step));
    }

    /// Whether every consumer that has not fallen behind the history has been given all commits up to `at`.
    pub fn feeds_have_passed(&self, at: Timestamp) -> bool {
        self.consumers.iter().all(|it| matches!(it.stage, Stage::Ended) || self.history.feeds[it.record].through >= at)
    }

    /// From now on the cluster owes consumers only the history window.
    pub fn fill_disk(&mut self, node: NodeId) {
        self.server(node).disk.medium().is_nearly_full = true;
        self.consumers.iter_mut().for_each(|consumer| consumer.kept_until = 0);
    }

    /// The meta group times a silent consumer by a clock that has jumped so far.
    pub(super) fn age_consumers(&mut self, by: Micros) {
        for Consumer { kept_until, calls: [read, keep], .. } in &mut self.consumers {
            [kept_until, &mut read.sent_at, &mut keep.sent_at].into_iter().for_each(|at| *at = at.saturating_sub(by));
        }
    }

    /// The first, so that it has to learn of every split, unless that has too few shards for its parts.
    fn map_of_consumer(&self, index: usize) -> ClusterMap {
        let is_enough = self.consumers[index].who.part.1 <= self.map.layout;
        if is_enough { ClusterMap::clone(&self.map) } else { self.newest_map().clone() }
    }

    fn start_consumer(&mut self, index: usize, from: Option<Cursor>) {
        let map = self.map_of_consumer(index);
        let Consumer { who, stage, .. } = &mut self.consumers[index];
        match from.filter(|_| !who.named) {
            Some(cursor) => {
                let subscription = Subscription::new(&map, who.clone(), cursor, self.now);
                self.follow(index, subscription.expect("a part that exists"));
            }
            None => *stage = Stage::Opening(from, Timestamp::NONE),
        }
    }

    fn follow(&mut self, index: usize, subscription: Subscription) {
        let map = self.map_of_consumer(index);
        let Consumer { habits, who, stage, record, saved, .. } = &mut self.consumers[index];
        let (cursor, record) = (subscription.cursor(), &mut self.history.feeds[*record]);
        // What it had not acknowledged comes again.
        *saved = if let Stage::Opening(Some(from), _) = *stage { from } else { cursor };
        record.commits.retain(|committed| committed.cursor.place() <= saved.place());
        record.through = cursor.complete_through();
        let feed = Feed::new(&map, Ranges(vec![habits.range.clone()]), who.part, cursor);
        let feed = feed.expect("a part that exists").with_page(habits.page);
        *stage = Stage::Following(Box::new((feed, subscription)));
    }

    pub(super) fn consume(&mut self, index: usize, task: Task) {
        let Consumer { idle_until, has_news, habits, .. } = &mut self.consumers[index];
        if task == Task::ReadAhead {
            return self.read_ahead(index);
        } else if task == Task::Read && !*has_news && self.now < *idle_until {
            return self.queue.push(self.now + habits.pause, Event::Consume(index, task));
        } else if task == Task::Read {
            *idle_until = 0;
        }
        let Calls { app, open, failed, .. } = std::mem::take(&mut self.consumers[index].calls[task as usize]);
        for (handle, _) in open.into_iter().filter(|_| self.is_alive(app)).collect::<Vec<_>>() {
            self.coordinate(app, |coordinator, now| coordinator.end(now, handle));
        }
        let Habits { pause, app: own_app, .. } = self.consumers[index].habits;
        let running = self.apps().filter(|&app| own_app.is_none_or(|own| own == app));
        let running: Vec<_> = running.filter(|&app| self.is_alive(app) && !self.is_paused(app)).collect();
        let Some(app) = running.into_iter().choose(&mut self.rng).filter(|_| !failed) else {
            return self.queue.push(self.now + pause.min(100 * MS), Event::Consume(index, task));
        };
        let map = self.coordinate(app, |coordinator, _| coordinator.map().clone());
        let Consumer { who, stage, .. } = &mut self.consumers[index];
        let mut layout = 0;
        let calls = match (task, stage) {
            (_, Stage::Ended) => return,
            (Task::Read, Stage::Opening(from, heard)) => {
                vec![(TO_META, Subscription::open(&self.map, who, *from, *heard).expect("a part that exists"))]
            }
            (Task::Read, Stage::Refused(_)) => vec![(TO_META, Request::Timestamp)],
            (Task::Read, Stage::Following(following)) => match following.0.take() {
                Some(batch) => return self.hand_to_consumer(index, app, batch),
                None => {
                    if following.0.is_stale() {
                        following.0.follow(&map);
                    }
                    layout = following.0.layout();
                    following.0.calls(0).filter_map(|call| Some((call, following.0.request(call)?))).collect()
                }
            },
            (Task::Keep, Stage::Following(following)) => {
                Vec::from_iter(following.1.call(self.now).map(|it| (TO_META, it)))
            }
            (Task::Keep | Task::ReadAhead, _) => Vec::new(),
        };
        if calls.is_empty() {
            return self.queue.push(self.now + 100 * MS, Event::Consume(index, task));
        }
        self.consumers[index].calls[task as usize] = Calls { app, sent_at: self.now, ..Calls::default() };
        self.call_for_consumer(index, task, layout, calls);
    }

    fn read_ahead(&mut self, index: usize) {
        let app = self.consumers[index].calls[Task::Read as usize].app;
        let is_running = self.is_alive(app) && !self.is_paused(app);
        let Consumer { stage: Stage::Following(following), calls: [read, _], .. } = &mut self.consumers[index] else {
            return;
        };
        if !is_running || read.ahead_at != Some(self.now) || read.unanswered.is_empty() || read.failed {
            return;
        }
        let feed = &mut following.0;
        feed.list_ahead();
        let new = feed.calls(0).filter(|call| !read.unanswered.contains(call));
        let (calls, layout) = (Vec::from_iter(new.filter_map(|call| Some((call, feed.request(call)?)))), feed.layout());
        calls.iter().for_each(|_| self.findings.tally.count("feed: calls past a slow one"));
        self.call_for_consumer(index, Task::Read, layout, calls);
    }

    fn call_for_consumer(&mut self, index: usize, task: Task, layout: Layout, calls: Vec<(FeedCall, Request)>) {
        let Consumer { stage, has_news, calls: all, .. } = &mut self.consumers[index];
        let Calls { app, unanswered, ahead_at, .. } = &mut all[task as usize];
        *has_news &= task == Task::Keep;
        unanswered.extend(calls.iter().map(|&(call, _)| call));
        if let (Task::Read, Stage::Following(following)) = (task, stage)
            && let Some(interval) = following.0.interval()
        {
            self.queue.push(*ahead_at.insert(self.now + interval), Event::Consume(index, Task::ReadAhead));
        }
        let app = *app;
        for (call, request) in calls {
            let handle = self.coordinate(app, |it, _| it.begin(Options::default())).expect("valid options");
            self.consumers[index].calls[task as usize].open.push((handle, call));
            self.coordinate(app, |it, now| it.submit(now, handle, Op::Raw { group: call.shard, layout, request }));
        }
    }

    fn hand_to_consumer(&mut self, index: usize, app: usize, mut batch: Vec<Committed>) {
        let Consumer { habits, who, stage: Stage::Following(following), record, saved, idle_until, .. } =
            &mut self.consumers[index]
        else {
            unreachable!("it has given a batch")
        };
        let ((feed, subscription), record) = (&mut **following, &mut self.history.feeds[*record]);
        let (mut cursor, mut pause) = (feed.cursor(), 0);
        if feed.is_current() {
            pause = habits.pause;
            subscription.reached_present(self.now);
        }
        *idle_until = if feed.is_idle() { self.now + FEED_IDLE } else { 0 };
        let odds = if batch.is_empty() { 40 } else { 4 };
        let is_restless = habits.app.is_none() && (!who.named || self.now < habits.restless_until);
        let restarts = is_restless && self.rng.random_ratio(1, odds);
        if restarts && !batch.is_empty() {
            batch.truncate(self.rng.random_range(1..=batch.len()));
            cursor = batch[batch.len() - 1].cursor.to_string().parse().expect("a cursor reads back");
        }
        self.happenings.extend(batch.iter().map(|committed| Happening::Fed(app, Ok(committed.clone()))));
        subscription.handled(cursor, batch.last().map(|committed| committed.cursor)).expect("this cluster's cursors");
        record.commits.extend(batch);
        record.through = cursor.complete_through();
        if restarts && who.named {
            // It may have saved only its last commit's cursor, or nothing. Each is as late as the one before.
            let last = record.commits.last().map(|it| it.cursor);
            // Whatever it has handled within the window may be asked for again.
            let age = cursor.complete_through().tick() - saved.complete_through().tick();
            let earlier = (age < self.map.history_ms * MS / 2).then_some(*saved);
            let from = [Some(cursor), last, earlier, None][self.rng.random_range(0..4)];
            let from = from.map(|from| if from.place() < saved.place() { *saved } else { from });
            pause = if self.rng.random_ratio(1, 20) { 10 * SECOND } else { pause };
            self.start_consumer(index, from);
        } else if restarts {
            self.start_consumer(index, Some(cursor));
        }
        self.queue.push(self.now + pause, Event::Consume(index, Task::Read));
    }

    /// The answer to a call that is no transaction's.
    pub(super) fn consumer_heard(&mut self, app: usize, handle: Handle, result: Result<Answer, Error>) {
        let all = (0..self.consumers.len()).flat_map(|index| [(index, Task::Read), (index, Task::Keep)]);
        let asked = |(index, task): (usize, Task)| {
            let calls = &self.consumers[index].calls[task as usize];
            calls.open.iter().find(|(it, _)| (calls.app, *it) == (app, handle)).map(|&(_, call)| (index, task, call))
        };
        let (index, task, call) = all.filter_map(asked).next().expect("a consumer's call");
        let heard = result.and_then(|answer| match answer {
            Answer::Reply(reply) => self.consumer_replied(index, task, call, reply.response),
            _ => unreachable!("its calls are raw"),
        });
        let consumer = &mut self.consumers[index];
        match heard {
            Ok(()) => {}
            Err(error) if error.is_transient() || matches!(error, Error::Damaged { .. }) || task == Task::Keep => {
                consumer.calls[task as usize].failed = true
            }
            Err(error) => {
                assert_eq!(error, Error::TooOld);
                consumer.stage = Stage::Refused(self.history.feeds[consumer.record].through);
                if self.now < consumer.kept_until
                    && !self.history.is_before_unsafe_recovery(consumer.subscribed, self.now)
                {
                    self.findings.broken(Promise::Feed, format!("{} lost history that was kept", consumer.who.name));
                }
            }
        }
        let calls = &mut consumer.calls[task as usize];
        calls.unanswered.retain(|&it| it != call);
        if calls.unanswered.is_empty() {
            self.queue.push(self.now, Event::Consume(index, task));
        }
    }

    fn consumer_replied(&mut self, index: usize, task: Task, call: FeedCall, response: Response) -> Result<(), Error> {
        let Consumer { who, stage, calls, kept_until, subscribed, .. } = &mut self.consumers[index];
        let Calls { app, sent_at, .. } = calls[task as usize];
        if let Response::Bookmark(..) = response {
            // Clocks drift.
            let lasts = self.map.history_ms.max(PIN_MS) * MS * 99 / 100;
            *kept_until = if who.named { Micros::MAX } else { sent_at + lasts };
        }
        match (task, &mut *stage, response) {
            (Task::Read, Stage::Opening(_, heard), Response::Timestamp(now)) => *heard = now,
            (Task::Read, &mut Stage::Opening(from, _), response) => {
                let subscription = Subscription::opened(&self.map, who.clone(), from, response, self.now)?;
                self.follow(index, subscription);
            }
            (Task::Read, Stage::Following(following), response) => following.0.answer(call, response)?,
            (Task::Keep, Stage::Following(following), response) => following.1.answer(response)?,
            (Task::Read, &mut Stage::Refused(at), Response::Timestamp(now)) => {
                if now.tick() - at.tick() < self.map.history_ms * MS
                    && !self.history.is_before_unsafe_recovery(*subscribed, self.now)
                {
                    self.findings.broken(Promise::Feed, format!("{at} was too old for {} before {now}", who.name));
                }
                *stage = Stage::Ended;
                self.findings.tally.count("feed: too old");
                self.happenings.push_back(Happening::Fed(app, Err(Error::TooOld)));
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn tell_consumers(&mut self) {
        self.consumers.iter_mut().for_each(|consumer| consumer.has_news = true);
    }

    /// The calls of a killed application are never answered.
    pub(super) fn orphan_consumers(&mut self, app: usize) {
        for (index, consumer) in self.consumers.iter_mut().enumerate() {
            for (calls, task) in consumer.calls.iter_mut().zip([Task::Read, Task::Keep]) {
                if calls.app == app && !std::mem::take(&mut calls.unanswered).is_empty() {
                    self.queue.push(self.now, Event::Consume(index, task));
                }
            }
        }
    }
}
