//! Has the cluster keep a watch's history.

use crate::driver::{LINGER, micros};
use crate::{Client, Cursor, Error, Result, Timestamp};
use leasehold_coordinator::{Micros, Subscription};
use leasehold_net::BootInstant;
use leasehold_proto::{META, Request, Response};
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const BETWEEN_REPORTS: Duration = Duration::from_millis(100);

/// A watch's standing with the cluster. Clones share it, so another task can acknowledge what it has saved.
#[derive(Clone)]
pub struct Consumer(Arc<Shared>);

struct Shared {
    client: Client,
    subscription: Mutex<Subscription>,
    /// The watch has had no commit from where it began up to this.
    quiet_until: Mutex<Option<Cursor>>,
    began: BootInstant,
    has_news: Notify,
}

/// A client's named consumers: those that are open, and those whose last report is on its way.
#[derive(Default)]
pub(crate) struct Consumers(Mutex<Vec<Weak<Shared>>>);

impl Consumers {
    /// Tells the cluster what those with this name, or else all of them, have handled.
    pub async fn flush(&self, name: Option<&str>) {
        let all: Vec<_> = self.0.lock().iter().filter_map(Weak::upgrade).collect();
        let is_meant = |it: &Arc<Shared>| name.is_none_or(|name| it.subscription.lock().subscriber().name == name);
        let reports: JoinSet<_> = all.into_iter().filter(is_meant).map(|it| Consumer(it).flush()).collect();
        reports.join_all().await;
    }
}

impl Client {
    pub(super) async fn subscribe(&self, request: Request) -> Result<Response> {
        Ok(self.call_leader(META, request).await?.response)
    }
}

impl Consumer {
    pub(super) fn new(client: &Client, subscription: Subscription) -> Consumer {
        let (client, subscription) = (client.clone(), Mutex::new(subscription));
        Consumer(Arc::new(Shared {
            client,
            subscription,
            quiet_until: Mutex::default(),
            began: BootInstant::now(),
            has_news: Notify::new(),
        }))
    }

    pub(super) fn register(self) -> Consumer {
        if self.0.subscription.lock().subscriber().named {
            let mut all = self.0.client.consumers().0.lock();
            all.retain(|it| it.strong_count() > 0);
            all.push(Arc::downgrade(&self.0));
        }
        self
    }

    pub(super) fn close(&self) {
        self.0.subscription.lock().is_closed = true;
    }

    /// One call, whose answer is not taken: a repeat that had heard of a later run would undo that run's replay.
    pub(super) async fn flush(self) {
        let request = Some(self.0.subscription.lock()).filter(|it| it.has_news()).map(|it| it.advance());
        if let Some(request) = request {
            _ = timeout(LINGER, self.0.client.subscribe(request)).await;
        }
    }

    /// Says that all up to `cursor` has been handled, and returns once the cluster has recorded that. If it fails, an open
    /// watch goes on trying. Once the watch has been dropped and another has opened under its name, it fails as [`Error::Invalid`].
    pub async fn acknowledge(&self, cursor: Cursor) -> Result<()> {
        self.acknowledge_later(cursor)?;
        self.report_until(|subscription| subscription.is_confirmed(cursor)).await
    }

    /// The same without waiting: an open watch tells the cluster within a second.
    pub fn acknowledge_later(&self, cursor: Cursor) -> Result<()> {
        let is_quiet = self.0.quiet_until.lock().is_some_and(|until| cursor.place() <= until.place());
        self.handled(cursor, (!is_quiet).then_some(cursor))
    }

    /// The timestamp of the cluster's last answer about its name.
    #[doc(hidden)]
    pub fn heard(&self) -> Timestamp {
        self.0.subscription.lock().heard()
    }

    pub(super) fn is_confirmed(&self, cursor: Cursor) -> bool {
        self.0.subscription.lock().is_confirmed(cursor)
    }

    pub(super) fn handled(&self, cursor: Cursor, last_commit: Option<Cursor>) -> Result<()> {
        let mut subscription = self.0.subscription.lock();
        let due = subscription.next_call_at();
        subscription.handled(cursor, last_commit)?;
        if subscription.next_call_at() < due {
            self.0.has_news.notify_one();
        }
        Ok(())
    }

    pub(super) fn given(&self, cursor: Cursor, last_commit: Option<Cursor>) -> Result<()> {
        self.0.subscription.lock().given(cursor, last_commit)
    }

    pub(super) fn had_no_commit_until(&self, cursor: Cursor) {
        *self.0.quiet_until.lock() = Some(cursor);
    }

    pub(super) fn reached_present(&self) {
        self.0.subscription.lock().reached_present(self.now());
    }

    /// Runs beside the watch, so that history is kept however long the application takes.
    pub(super) async fn keep_history(self) {
        loop {
            let wait = self.0.subscription.lock().next_call_at().saturating_sub(self.now());
            _ = timeout(Duration::from_micros(wait), self.0.has_news.notified()).await;
            let Some(request) = self.0.subscription.lock().call(self.now()) else { continue };
            if let Ok(response) = self.0.client.subscribe(request).await {
                // If the history has gone, the shards tell the watch so.
                _ = self.0.subscription.lock().answer(response);
            }
        }
    }

    /// The first call is ignored if the name has been opened since this consumer last heard of it. After an unsafe recovery all
    /// are, until the name's latest watch has said where it is.
    pub(super) async fn report_until(&self, is_done: impl Fn(&Subscription) -> bool) -> Result<()> {
        let (began, mut calls) = (BootInstant::now(), 0);
        while !is_done(&self.0.subscription.lock()) {
            calls += 1;
            if calls > 1 && self.0.subscription.lock().is_closed {
                let why = "the watch is closed, and another has opened under its name, so it can no longer acknowledge";
                return Err(Error::Invalid(why.into()));
            } else if calls > 2 {
                if began.elapsed() >= self.0.client.settings().timeout {
                    let why = "the name takes no acknowledgement: after a repair, open its watch from a cursor";
                    return Err(Error::Unavailable(why.into()));
                }
                sleep(BETWEEN_REPORTS).await;
            }
            let request = self.0.subscription.lock().advance();
            let response = self.0.client.subscribe(request).await?;
            self.0.subscription.lock().answer(response)?;
        }
        Ok(())
    }

    fn now(&self) -> Micros {
        micros(self.0.began.elapsed())
    }
}
