//! What can happen to a node's machine and data folder while it is down.

use super::World;
use crate::disk::{Folder, Medium, Tmpfs};
use crate::time::{Clock, NEVER, SECOND};
use crate::trouble::Trouble;
use leasehold_proto::format::New;
use leasehold_proto::{Command, GroupId, META, NodeId, Reopen, Request, Risk, Role, Timestamp};
use rand::Rng;
use std::collections::BTreeSet;
use std::mem::{replace, swap, take};
use std::sync::MutexGuard;

/// "Old" is as of [`World::back_up`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Empty,
    Old,
    LostLog,
    OldLog,
    LostStores,
    OldStores,
    BadStore,
    /// The folder is copied to a new machine, and the node starts there. That loses nothing.
    Moved,
    /// It starts empty on a new machine. The old one is left as it is.
    Replaced,
    /// It starts on the machine that it last left, which has not booted, with the folder that it left there.
    MovedBack,
    /// An operator finds the folder that the last damage replaced.
    Undone,
}

impl Damage {
    pub const ALL: [Damage; 8] = {
        use Damage::*;
        [Empty, Old, LostLog, OldLog, LostStores, OldStores, BadStore, MovedBack]
    };
}

/// The copies of a node's folder, and what is wrong with the one in use.
#[derive(Default)]
pub(super) struct Copies {
    backup: Folder,
    /// The backup is of the very folder that its receipts vouch for.
    backup_has_receipts: bool,
    replaced: Folder,
    left: Option<(Folder, Tmpfs, Clock)>,
    /// Once it has moved back, or gone back to such a backup: the groups that have found that out.
    superseded_in: Option<BTreeSet<GroupId>>,
    /// The folder has lost data, and the node has not caught up.
    pub bad: bool,
    /// An unsafe recovery has given the folder up.
    is_given_up: bool,
    /// It has had no proof, and has not caught up.
    pub doubted: bool,
    /// The folder is a copy of these groups' files, and they have yet to commit with it. A replica that is
    /// born there later is an original.
    pub copied: BTreeSet<GroupId>,
}

impl World {
    /// The clock of a machine that has just booted.
    pub(super) fn boot_clock(&mut self) -> Clock {
        let speed = self.rng.random_range(SECOND - self.setup.drift..=SECOND + self.setup.drift);
        self.clock(speed)
    }

    /// The node's process has gone.
    pub(super) fn stop_machine(&mut self, node: NodeId, power: bool, damage: Option<Damage>) {
        let (moved, booted) = (damage == Some(Damage::Moved), self.boot_clock());
        if power || matches!(damage, Some(Damage::Moved | Damage::Replaced | Damage::MovedBack)) {
            self.timeline.begin(Trouble::Boot(node), self.now);
        }
        let copies_files = self.setup.copies_files && self.now.is_multiple_of(2);
        let (now, server) = (self.now, self.server(node));
        let (copies, clock, medium) = (&mut server.copies, &mut server.process.clock, &mut *server.disk.medium());
        medium.crash();
        if power {
            (medium.tmpfs, *clock) = (Tmpfs::default(), booted);
        }
        copies.doubted |= power || damage.is_some();
        let Some(damage) = damage else { return };
        copies.bad |= !moved;
        let replaced = replace(&mut copies.replaced, medium.folder.clone());
        match damage {
            Damage::Empty => medium.folder = Folder::default(),
            Damage::Old => {
                medium.folder = copies.backup.clone();
                copies.superseded_in = copies.backup_has_receipts.then(BTreeSet::new).or(copies.superseded_in.take());
            }
            Damage::LostLog => medium.folder.log = Default::default(),
            Damage::OldLog => medium.folder.log = copies.backup.log.clone(),
            Damage::LostStores => medium.folder.stores.clear(),
            Damage::OldStores => medium.folder.stores = copies.backup.stores.clone(),
            Damage::BadStore => medium.damage_a_store(),
            Damage::Moved => {
                copies.left = Some((medium.folder.clone(), take(&mut medium.tmpfs), replace(clock, booted)))
            }
            Damage::Replaced => {
                copies.left = Some((take(&mut medium.folder), take(&mut medium.tmpfs), replace(clock, booted)))
            }
            Damage::MovedBack => {
                copies.superseded_in = Some(BTreeSet::new());
                if let Some(left) = &mut copies.left {
                    swap(&mut medium.folder, &mut left.0);
                    swap(&mut medium.tmpfs, &mut left.1);
                    swap(clock, &mut left.2);
                }
            }
            Damage::Undone => medium.folder = replaced,
        }
        if matches!(damage, Damage::Old | Damage::Moved) && copies_files {
            let groups = medium.folder.stores.keys().map(|store| store.group).chain([META]);
            copies.copied.extend(groups);
            match damage {
                Damage::Old if now.is_multiple_of(4) => medium.folder.is_overwritten = true,
                _ => medium.folder.inode = now,
            }
        }
    }

    /// A node that has moved back may serve for a while, if only one peer had heard of its start elsewhere. That peer cannot
    /// know that nothing came of it, so the disk rightly counts as bad once the two meet.
    pub(super) fn superseded(&mut self, node: NodeId, group: GroupId) {
        let copies = &mut self.server(node).copies;
        if copies.superseded_in.as_mut().is_some_and(|groups| groups.insert(group)) && !copies.bad {
            (copies.bad, copies.doubted) = (true, true);
            self.timeline.begin(Trouble::Node(node), self.now);
            self.mend(node);
        }
    }

    /// A replica counts as a copy until its group has committed with it, whatever the node's other groups do.
    pub(super) fn witness_originals(&mut self, node: NodeId) {
        if self.server(node).copies.copied.is_empty() || self.medium(node).unsynced().is_some() {
            return;
        }
        for it in self.status(node).into_iter().flat_map(|status| status.replicas) {
            let is_member = matches!(it.role, Role::Leader | Role::Follower) && it.leader.is_some();
            if is_member && self.first_entries.get(&(it.group, it.term)).is_some_and(|&first| first <= it.committed) {
                self.server(node).copies.copied.remove(&it.group);
            }
        }
    }

    /// The node is about to start on a disk that an unsafe recovery has given up.
    pub fn mark_given_up(&mut self, node: NodeId) {
        self.server(node).copies.is_given_up = true;
    }

    /// Until it hears of a recovery that has renamed the cluster, such a node goes on with a history of its own. No client may be told of that.
    pub(super) fn is_in_a_given_up_history(&self, node: NodeId) -> bool {
        let server = &self.servers[node as usize - 1];
        let map = server.node.as_ref().and_then(|node| node.map());
        server.copies.is_given_up
            && map.is_some_and(|map| map.digest() == Default::default())
            && self.newest_map().name().recovery != 0
    }

    pub fn has_moved(&self, node: NodeId) -> bool {
        self.servers[node as usize - 1].copies.left.is_some()
    }

    /// Copies the node's folder as a crash would leave it.
    pub fn back_up(&mut self, node: NodeId) {
        let server = self.server(node);
        server.copies.backup = server.disk.medium().folder.clone();
        server.copies.backup_has_receipts = false;
    }

    /// Like a folder that was left, it can rejoin by one peer, while only the other has heard of a later start.
    pub fn back_up_at_stop(&mut self, node: NodeId) {
        self.back_up(node);
        self.server(node).copies.backup_has_receipts = true;
    }

    /// One of a running node's stores goes bad.
    pub fn damage_store(&mut self, node: NodeId) {
        self.note(format_args!("! a store of n{node} goes bad"));
        self.findings.tally.count("fault: bad disk");
        self.timeline.begin(Trouble::Node(node), self.now);
        self.mend(node);
        let server = self.server(node);
        server.copies.bad = true;
        server.disk.medium().damage_a_store();
    }

    /// Whether some disk has lost data and not yet caught up. A second may lose commits.
    pub fn has_bad_disk(&self) -> bool {
        self.servers.iter().any(|server| server.copies.bad || server.disk.medium().damaged_ranges().next().is_some())
    }

    pub fn medium(&self, node: NodeId) -> MutexGuard<'_, Medium> {
        self.servers[node as usize - 1].disk.medium()
    }

    pub fn is_bad(&self, node: NodeId) -> bool {
        self.servers[node as usize - 1].copies.bad
    }

    pub fn accept_risk(&mut self, node: NodeId, group: Option<GroupId>, intact: bool) {
        let may_lose = !intact || self.is_bad(node);
        self.history.unsafe_recoveries.extend(may_lose.then_some((self.now, NEVER)));
        self.give_consent(node, group, intact);
    }

    /// The checks excuse nothing for it.
    pub fn give_consent(&mut self, node: NodeId, group: Option<GroupId>, intact: bool) {
        let risk = Risk { group, intact, unix_micros: 1_800_000_000 * SECOND + self.now };
        self.ask(node, 0, META, Request::Command(Command::AcceptRisk(risk).into()));
    }

    /// It is refused unless every replica answers that it has no store.
    pub fn abandon_shard(&mut self, shard: GroupId) {
        let command = Command::AbandonShard { unix_micros: 1_800_000_000 * SECOND + self.now };
        self.ask(self.newest_map().replicas(shard)[0], 0, shard, Request::Command(command.into()));
    }

    /// Says that no restore will come. Returns whether the shard's leader was waiting for one.
    pub fn reopen(&mut self, shard: GroupId) -> bool {
        let Some(status) = self.leader(shard).and_then(|leader| self.status(leader)) else { return false };
        let Some(loss) = status.replicas.iter().find(|it| it.group == shard).and_then(|it| it.activity.loss.0) else {
            return false;
        };
        self.ask(status.node, 0, shard, Request::Reopen(New(Reopen { loss, at: Timestamp::NONE })));
        true
    }

    /// Whether the group may rightly wait for an operator: one of its own disks is bad, and a second has no proof. Or two
    /// are copies, and the third is not.
    pub fn may_need_operator(&self, group: GroupId) -> bool {
        let copies = || self.timeline.hosts(group).map(|node| &self.servers[node as usize - 1].copies);
        let is_copy = |it: &Copies| it.copied.contains(&group);
        copies().any(|it| it.bad) && copies().filter(|it| it.doubted).count() >= 2
            || copies().filter(|it| is_copy(it)).count() >= 2 && !copies().all(is_copy)
    }
}
