//! Takes the first of several groups of keys that is wholly free, without waiting.
//!
//! Invariant: the call ends with all the keys of one group, or with none.
//!
//! Groups that follow each other on one shard go in one request, and that shard chooses. Adjacent seats share a tag, so
//! their call is one round trip. A group that spans shards is tried by itself, on all of them at once, and given back if one
//! refuses. After that the shards are asked which keys of the next groups are free, so that sold ones cost no round each.

use super::acquire::StartTs;
use super::{Advance, Progress, pending};
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::limits::{CHUNK_BYTES, MAX_GROUP_BYTES, MAX_GROUP_KEYS, MAX_ITEMS, MAX_REQUEST_KEYS};
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::ops::Range;

/// A key, however many groups expect the same of it.
struct Offer {
    wanted: (Key, Expect),
    shard: GroupId,
    /// It has been found held, or not as expected.
    is_ruled_out: bool,
}

struct Group {
    /// Among those that the application gave.
    index: usize,
    /// Its part of [`First::members`].
    members: Range<usize>,
}

/// One shard's request, as it is put together.
#[derive(Default)]
struct Asked {
    offers: Vec<usize>,
    /// Where each of their keys is in that.
    positions: FxHashMap<Key, u32>,
    bytes: usize,
    groups: Groups,
}

pub(super) struct First {
    offers: Vec<Offer>,
    groups: Vec<Group>,
    members: Vec<usize>,
    /// The groups of the last round. Those before them have been passed over.
    round: Range<usize>,
    /// The groups before this have been peeked at.
    peeked: usize,
    is_peeking: bool,
    /// The offers in each unanswered request.
    asking: BTreeMap<GroupId, Vec<usize>>,
    taken: BTreeMap<usize, Found>,
    /// The size of the values taken.
    pub bytes: usize,
}

impl First {
    /// A group with a key that the transaction holds already is passed over, so each call takes new ones.
    pub fn new(txn: &Transaction, world: &World, given: &[Vec<(Key, Expect)>]) -> Result<First, Error> {
        let (mut offers, mut groups, mut members) = (Vec::<Offer>::new(), Vec::new(), Vec::new());
        // Each key's latest offer, and the last group that has named it.
        let mut latest = FxHashMap::<&Key, (usize, usize)>::default();
        for (index, group) in given.iter().enumerate() {
            check(index, group)?;
            let start = members.len();
            for (key, expect) in group {
                let committed = txn.expect_committed(key, expect.clone()).filter(|_| !txn.held.contains_key(key));
                let (is_ruled_out, expect) = (committed.is_none(), committed.unwrap_or(Expect::Any));
                let earlier = latest.get(key).copied();
                if earlier.is_some_and(|(_, last)| last == index) {
                    return Err(Error::Invalid(format!("group {index} names \"{}\" twice", key.escape_ascii())));
                }
                let is_same = |offer: &Offer| offer.wanted.1 == expect && offer.is_ruled_out == is_ruled_out;
                let offer = earlier.map(|(offer, _)| offer).filter(|&offer| is_same(&offers[offer]));
                let offer = offer.unwrap_or_else(|| {
                    offers.push(Offer { wanted: (key.clone(), expect), shard: world.shard_of(key), is_ruled_out });
                    offers.len() - 1
                });
                latest.insert(key, (offer, index));
                members.push(offer);
            }
            if members[start..].iter().all(|&offer| !offers[offer].is_ruled_out) {
                groups.push(Group { index, members: start..members.len() });
            }
        }
        let (asking, taken) = Default::default();
        Ok(First { offers, groups, members, round: 0..0, peeked: 0, is_peeking: false, asking, taken, bytes: 0 })
    }

    pub fn primary(&self, world: &World) -> Option<GroupId> {
        let offers = self.groups.first().map(|group| self.members(group))?.iter().map(|&offer| &self.offers[offer]);
        offers.max_by_key(|offer| world.contention.rank([&offer.wanted.0].into_iter())).map(|offer| offer.shard)
    }

    fn members(&self, group: &Group) -> &[usize] {
        &self.members[group.members.clone()]
    }

    fn is_open(&self, group: &Group) -> bool {
        self.members(group).iter().all(|&offer| !self.offers[offer].is_ruled_out)
    }

    /// The one that all its keys are on.
    fn shard(&self, group: &Group) -> Option<GroupId> {
        let mut shards = self.members(group).iter().map(|&offer| self.offers[offer].shard);
        shards.next().filter(|&first| shards.all(|shard| shard == first))
    }

    /// The group that has been taken. Of two with the same keys and expectations, a shard takes the first.
    fn won(&self) -> Option<&Group> {
        let is_taken = |group: &&Group| {
            let members = self.members(group);
            members.len() == self.taken.len() && members.iter().all(|offer| self.taken.contains_key(offer))
        };
        self.groups[self.round.clone()].iter().find(is_taken)
    }

    pub fn index(&self) -> Option<usize> {
        self.won().map(|group| group.index)
    }

    /// In the order of the group.
    pub fn rows(&self) -> impl Iterator<Item = (&Key, &Found)> {
        let members = self.won().map_or(&[][..], |group| self.members(group));
        members.iter().map(|offer| (&self.offers[*offer].wanted.0, &self.taken[offer]))
    }

    /// Returns whether a group was passed over.
    pub fn granted(&mut self, shard: GroupId, granted: Granted) -> bool {
        let offers = self.asking.remove(&shard).unwrap_or_default();
        self.bytes += granted.value_bytes();
        self.taken
            .extend(granted.rows.into_iter().filter_map(|row| Some((*offers.get(row.index as usize)?, row.value))));
        self.asking.is_empty() && self.index() != self.groups.first().map(|group| group.index)
    }

    /// `free` is in order.
    pub fn peeked(&mut self, shard: GroupId, free: &[u32]) {
        for (position, offer) in (0..).zip(self.asking.remove(&shard).unwrap_or_default()) {
            self.offers[offer].is_ruled_out |= free.binary_search(&position).is_err();
        }
    }

    pub fn reset(&mut self) {
        (self.round, self.peeked, self.bytes) = (0..0, 0, 0);
        self.offers.iter_mut().for_each(|offer| offer.is_ruled_out = false);
        self.asking.clear();
        self.taken.clear();
    }

    pub fn undo(&mut self, txn: &mut Transaction, world: &mut World) {
        let mut keys: BTreeMap<GroupId, Vec<(Key, Expect)>> = BTreeMap::new();
        for &offer in self.taken.keys().chain(self.asking.values().flatten().filter(|_| !self.is_peeking)) {
            keys.entry(self.offers[offer].shard).or_default().push(self.offers[offer].wanted.clone());
        }
        keys.iter().for_each(|(&shard, keys)| txn.release(world, shard, keys));
        self.taken.clear();
        self.bytes = 0;
    }

    pub fn advance(
        &mut self,
        txn: &mut Transaction,
        world: &mut World,
        start: &StartTs,
        give_up_at: Micros,
    ) -> Advance<()> {
        if !self.asking.is_empty() {
            return pending(world, give_up_at);
        } else if self.won().is_some() {
            return Ok(Progress::Done(()));
        }
        self.undo(txn, world);
        let Some(next) = (self.round.end..self.groups.len()).find(|&next| self.is_open(&self.groups[next])) else {
            return Ok(Progress::Done(()));
        };
        // A key that is being given back would look free, and a request could overtake its release.
        if !txn.identity().releases.is_empty() {
            return pending(world, give_up_at);
        }
        let shard = self.shard(&self.groups[next]);
        // Groups on many shards would take a round each, as those that span shards do.
        let is_alone = shard.is_none() || self.groups.get(next + 1).is_some_and(|group| self.shard(group) != shard);
        self.is_peeking = is_alone && next > 0 && next >= self.peeked && next + 1 < self.groups.len();
        let belongs = |group: &Group| self.is_peeking || shard.is_some() && self.shard(group) == shard;
        let (mut requests, mut end, mut members) = (BTreeMap::<GroupId, Asked>::new(), next, 0);
        for group in &self.groups[next..] {
            if self.is_open(group) {
                members += group.members.len();
                if end > next && !(belongs(group) && members <= MAX_ITEMS && self.fits(group, &requests)) {
                    break;
                }
                self.add(group, &mut requests);
            }
            end += 1;
        }
        if self.is_peeking {
            (self.round, self.peeked) = (next..next, end);
        } else {
            self.round = next..end;
        }
        for (shard, Asked { offers, groups, .. }) in requests {
            let keys = offers.iter().map(|&offer| self.offers[offer].wanted.clone()).collect();
            let wait = if self.is_peeking { Wait::Peek } else { Wait::First(groups.into()) };
            let lock = Lock { keys, wait, ..start.request(txn, shard) };
            txn.call_shard(world, shard, Request::Lock(lock));
            self.asking.insert(shard, offers);
        }
        pending(world, give_up_at)
    }

    /// Whether the requests have room for it, and expect nothing else of its keys.
    fn fits(&self, group: &Group, requests: &BTreeMap<GroupId, Asked>) -> bool {
        self.members(group).iter().all(|&offer| {
            requests.get(&self.offers[offer].shard).is_none_or(|asked| {
                let position = asked.positions.get(&self.offers[offer].wanted.0);
                position.is_none_or(|&position| asked.offers[position as usize] == offer)
                    && asked.offers.len() + group.members.len() <= MAX_REQUEST_KEYS
                    && asked.bytes <= CHUNK_BYTES
            })
        })
    }

    fn add(&self, group: &Group, requests: &mut BTreeMap<GroupId, Asked>) {
        for &offer in self.members(group) {
            let Offer { wanted: (key, expect), shard, .. } = &self.offers[offer];
            let Asked { offers, positions, bytes, groups } = requests.entry(*shard).or_default();
            groups.members.push(*positions.entry(key.clone()).or_insert_with(|| {
                *bytes += key.len() + expect.bytes();
                offers.push(offer);
                offers.len() as u32 - 1
            }));
        }
        requests.values_mut().for_each(|asked| asked.groups.end_group());
    }
}

fn check(index: usize, group: &[(Key, Expect)]) -> Result<(), Error> {
    if !(1..=MAX_GROUP_KEYS).contains(&group.len()) {
        let count = group.len();
        return Err(Error::Invalid(format!(
            "group {index} has {count} keys, and must have from 1 to {MAX_GROUP_KEYS}"
        )));
    }
    within("a group", group.iter().map(|(key, expect)| key.len() + expect.bytes()).sum(), MAX_GROUP_BYTES)
}
