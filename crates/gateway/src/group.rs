//! One ping and one echo for many transactions of an application.
//!
//! Invariant: a member that its group's pings do not reach gets its own, so a group can only save messages.

use crate::api::{GroupEcho, GroupPing, Member};
use crate::lease::{Lease, Pings};
use crate::locked;
use leasehold::{Error, Result};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use tonic::{Status, Streaming};

/// A stream ends once its group has been empty for this long.
const IDLE: Duration = Duration::from_secs(10);
/// How soon a new member with a shorter interval is noticed.
const LOOK: Duration = Duration::from_millis(200);

/// Those of one connection.
#[derive(Default)]
pub struct Groups {
    members: Mutex<BTreeMap<(u64, u64), Arc<Lease>>>,
    pinged: Mutex<BTreeSet<u64>>,
}

/// Leaves the group when it is dropped.
pub struct Membership<'a>(&'a Groups, (u64, u64));

impl Drop for Membership<'_> {
    fn drop(&mut self) {
        locked(&self.0.members).remove(&self.1);
    }
}

impl Groups {
    pub fn join(&self, Member { group, number }: Member, lease: Arc<Lease>) -> Result<Membership<'_>> {
        match locked(&self.members).entry((group, number)) {
            Entry::Vacant(place) => place.insert(lease),
            Entry::Occupied(_) => return Err(Error::Invalid(format!("the group already has a member {number}"))),
        };
        Ok(Membership(self, (group, number)))
    }

    pub async fn keep_alive(&self, inbox: &mut Streaming<GroupEcho>, outbox: mpsc::Sender<Result<GroupPing, Status>>) {
        let Ok(Ok(Some(GroupEcho { group, .. }))) = timeout(IDLE, inbox.message()).await else { return };
        if !locked(&self.pinged).insert(group) {
            _ = outbox.try_send(Err(Status::already_exists("the group already has a stream")));
            return;
        }
        self.ping(group, inbox, &outbox).await;
        locked(&self.pinged).remove(&group);
    }

    async fn ping(
        &self,
        group: u64,
        inbox: &mut Streaming<GroupEcho>,
        outbox: &mpsc::Sender<Result<GroupPing, Status>>,
    ) {
        let (mut pings, mut pinged_at, mut look_at) = (Pings::new(), None, Instant::now());
        let opened_at = look_at;
        pings.receive(0);
        loop {
            tokio::select! {
                biased;
                () = sleep_until(look_at) => {}
                message = inbox.message() => {
                    let Ok(Some(GroupEcho { pong, .. })) = message else { return };
                    let is_new = pong > pings.echoed;
                    if let Some(age) = pings.receive(pong).filter(|_| is_new) {
                        let read_at = Instant::now();
                        self.members(group).iter().for_each(|(_, lease)| lease.echo(age + read_at.elapsed()));
                    }
                    continue;
                }
            }
            let (members, now) = (self.members(group), Instant::now());
            look_at = now + LOOK;
            let Some(between) = members.iter().map(|(_, lease)| lease.between_pings()).min() else {
                if now >= pinged_at.unwrap_or(opened_at) + IDLE {
                    return;
                }
                continue;
            };
            if pinged_at.is_none_or(|at| now >= at + between) {
                pinged_at = Some(now);
                if let Ok(room) = outbox.try_reserve() {
                    members.iter().for_each(|(_, lease)| lease.note_ping(true));
                    let leases = members.iter().map(|(number, lease)| (*number, lease.report(&pings))).collect();
                    room.send(Ok(GroupPing { number: pings.next_number(), leases }));
                }
            }
            look_at = look_at.min(pinged_at.unwrap_or(now) + between);
        }
    }

    fn members(&self, group: u64) -> Vec<(u64, Arc<Lease>)> {
        let members = locked(&self.members);
        members.range((group, 0)..=(group, u64::MAX)).map(|(&(_, number), lease)| (number, lease.clone())).collect()
    }
}
