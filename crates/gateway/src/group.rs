//! One ping and one echo for many transactions of an application.
//!
//! Invariant: a member that its group's pings do not reach gets its own, so a group can only save messages.
//!
//! Invariant: an echo renews a member on another connection only if it names that member. The application may have given
//! the others up, and the word of that may be stuck with their connection. A stream that begins by naming members has come
//! on another one of the application's, even if a proxy has put it beside them.

use crate::api::{GroupEcho, GroupPing, Member};
use crate::lease::{Lease, Pings};
use crate::locked;
use leasehold::{Error, Result};
use leasehold_net::Access;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout};
use tonic::{Status, Streaming};

/// A stream ends once its group has been empty for this long.
const IDLE: Duration = Duration::from_secs(10);
/// How soon a new member with a shorter interval is noticed.
const LOOK: Duration = Duration::from_millis(200);

/// A member's group, its number and its connection.
type Place = (u64, u64, u64);

/// Those of the whole gateway.
#[derive(Default)]
pub struct Members {
    leases: Mutex<BTreeMap<Place, (Access, Arc<Lease>)>>,
    connections: AtomicU64,
}

/// Those of one connection.
pub struct Groups {
    members: Arc<Members>,
    connection: u64,
    access: Access,
    pinged: Mutex<BTreeSet<u64>>,
}

/// Leaves the group when it is dropped.
pub struct Membership<'a>(&'a Groups, Place);

impl Drop for Membership<'_> {
    fn drop(&mut self) {
        locked(&self.0.members.leases).remove(&self.1);
    }
}

impl Groups {
    pub fn new(members: Arc<Members>, access: Access) -> Groups {
        Groups { connection: members.connections.fetch_add(1, Relaxed), members, access, pinged: Mutex::default() }
    }

    pub fn join(&self, Member { group, number }: Member, lease: Arc<Lease>) -> Result<Membership<'_>> {
        let place = (group, number, self.connection);
        match locked(&self.members.leases).entry(place) {
            Entry::Vacant(entry) => entry.insert((self.access.clone(), lease)),
            Entry::Occupied(_) => return Err(Error::Invalid(format!("the group already has a member {number}"))),
        };
        Ok(Membership(self, place))
    }

    pub async fn keep_alive(&self, inbox: &mut Streaming<GroupEcho>, outbox: mpsc::Sender<Result<GroupPing, Status>>) {
        let Ok(Ok(Some(GroupEcho { group, elsewhere, .. }))) = timeout(IDLE, inbox.message()).await else { return };
        if !locked(&self.pinged).insert(group) {
            _ = outbox.try_send(Err(Status::already_exists("the group already has a stream")));
            return;
        }
        self.ping(group, elsewhere, inbox, &outbox).await;
        locked(&self.pinged).remove(&group);
    }

    async fn ping(
        &self,
        group: u64,
        mut named: Vec<u64>,
        inbox: &mut Streaming<GroupEcho>,
        outbox: &mpsc::Sender<Result<GroupPing, Status>>,
    ) {
        let (mut pings, mut pinged_at, mut look_at) = (Pings::new(), None, Instant::now());
        let opened_at = look_at;
        let own = named.is_empty().then_some(self.connection);
        pings.receive(0);
        loop {
            tokio::select! {
                biased;
                () = sleep_until(look_at) => {}
                message = inbox.message() => {
                    let Ok(Some(GroupEcho { pong, elsewhere, .. })) = message else { return };
                    named = elsewhere;
                    let is_new = pong > pings.echoed;
                    if let Some(age) = pings.receive(pong).filter(|_| is_new) {
                        let read_at = Instant::now();
                        let members = self.members(group, own, &named);
                        members.iter().for_each(|(_, lease)| lease.echo(age + read_at.elapsed()));
                    }
                    continue;
                }
            }
            let (members, now) = (self.members(group, own, &named), Instant::now());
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
                    // By its own pings the application learns that a member's connection works again.
                    let beside = members.iter().filter(|((_, connection), _)| Some(*connection) == own);
                    beside.for_each(|(_, lease)| lease.note_ping(true));
                    let leases = members.iter().map(|((number, _), lease)| (*number, lease.report(&pings))).collect();
                    room.send(Ok(GroupPing { number: pings.next_number(), leases }));
                }
            }
            look_at = look_at.min(pinged_at.unwrap_or(now) + between);
        }
    }

    /// Those on its `own` connection, and those that are `named` on any with the same access. Each with its number and connection.
    fn members(&self, group: u64, own: Option<u64>, named: &[u64]) -> Vec<((u64, u64), Arc<Lease>)> {
        let (named, leases) = (BTreeSet::from_iter(named), locked(&self.members.leases));
        let members = leases.range((group, 0, 0)..=(group, u64::MAX, u64::MAX));
        let members = members.filter(|((_, number, connection), (access, _))| {
            Some(*connection) == own || named.contains(number) && *access == self.access
        });
        members.map(|(&(_, number, connection), (_, lease))| ((number, connection), lease.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_net::Role;

    #[tokio::test]
    async fn another_connection_reaches_only_the_members_that_it_names_and_only_with_the_same_access() {
        let (members, access) = (Arc::<Members>::default(), Access::all());
        let [own, other] = [(); 2].map(|()| Groups::new(members.clone(), access.clone()));
        let stranger = Groups::new(members, Access { role: Role::Client, ..access.clone() });
        let join = |number| own.join(Member { group: 7, number }, Lease::new(&Default::default()).into()).unwrap();
        let _joined = [1, 2].map(join);
        let reached = |from: &Groups, named| {
            Vec::from_iter(from.members(7, Some(from.connection), named).into_iter().map(|it| it.0.0))
        };
        assert_eq!((reached(&own, &[]), reached(&other, &[])), (vec![1, 2], vec![]));
        assert_eq!((reached(&other, &[2, 3]), reached(&stranger, &[2])), (vec![2], vec![]));
    }
}
