//! Takes the first of several groups of keys that is wholly free, without waiting.
//!
//! Invariant: the call ends with all the keys of one group, or with none.
//!
//! Groups that follow each other on one shard go in one request, and that shard chooses. Adjacent seats share a tag, so
//! their call is one round trip. A group that spans shards is tried by itself, on all of them at once, and given back if one
//! refuses. After that the shards are asked which keys of the next groups are free, so that sold ones cost no round each.
//! A request has one expectation for each key, so groups that expect different things of a key take a round for each of those.

use super::acquire::StartTs;
use super::{Advance, Progress, pending};
use crate::txn::Transaction;
use crate::world::World;
use crate::*;
use leasehold_proto::limits::{CHUNK_BYTES, MAX_GROUP_BYTES, MAX_GROUP_KEYS, MAX_ITEMS, MAX_REQUEST_KEYS};
use leasehold_proto::*;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

/// One shard's request, as it is put together.
#[derive(Default)]
struct Asked {
    offers: Vec<usize>,
    bytes: usize,
    groups: Groups,
}

/// The requests of one round.
struct Round {
    requests: BTreeMap<GroupId, Asked>,
    /// By a key's first offer: the offer that a request has for that key, and its position there.
    asked: Vec<Option<(usize, u32)>>,
}

pub(super) struct First {
    /// With what the shards are to expect of the committed rows.
    offers: Offers,
    shards: Vec<GroupId>,
    /// By offer: it has been found held, or not as expected.
    is_ruled_out: Vec<bool>,
    /// The groups that the transaction's own rows do not rule out.
    groups: Vec<usize>,
    /// Those of the last round. The ones before them have been passed over.
    round: Range<usize>,
    /// By offer.
    is_peeked: Vec<bool>,
    is_peeking: bool,
    /// The offers in each unanswered request.
    asking: BTreeMap<GroupId, Vec<usize>>,
    /// Each with a copy of its key, which would otherwise keep all the others in memory.
    taken: BTreeMap<usize, (Key, Found)>,
    /// The size of the values taken.
    pub bytes: usize,
}

impl First {
    /// A group with a key that the transaction holds already is passed over, so each call takes new ones.
    pub fn new(txn: &Transaction, world: &World, mut offers: Offers) -> Result<First, Error> {
        txn.has_room_for(check(&offers)?)?;
        let is_possible = |(key, expect): &mut (Key, Expect)| {
            let committed = txn.expect_committed(key, expect.clone()).filter(|_| !txn.held.contains_key(key));
            committed.map(|committed| *expect = committed).is_some()
        };
        let is_possible = Vec::from_iter(offers.wanted.iter_mut().map(is_possible));
        let groups = (0..offers.ends.len()).filter(|&group| offers.members(group).iter().all(|&it| is_possible[it]));
        Ok(First {
            groups: groups.collect(),
            shards: offers.keys().map(|key| world.shard_of(key)).collect(),
            is_ruled_out: vec![false; offers.wanted.len()],
            is_peeked: vec![false; offers.wanted.len()],
            offers,
            round: 0..0,
            is_peeking: false,
            asking: BTreeMap::new(),
            taken: BTreeMap::new(),
            bytes: 0,
        })
    }

    pub fn primary(&self, world: &World) -> Option<GroupId> {
        let rank = |&&offer: &&usize| world.contention.rank([&self.offers.wanted[offer].0].into_iter());
        self.offers.members(*self.groups.first()?).iter().max_by_key(rank).map(|&offer| self.shards[offer])
    }

    fn is_open(&self, group: usize) -> bool {
        self.offers.members(group).iter().all(|&offer| !self.is_ruled_out[offer])
    }

    /// The one that all its keys are on.
    fn shard(&self, group: usize) -> Option<GroupId> {
        let mut shards = self.offers.members(group).iter().map(|&offer| self.shards[offer]);
        shards.next().filter(|&first| shards.all(|shard| shard == first))
    }

    /// The group that has been taken. Of two with the same keys and expectations, a shard takes the first.
    pub fn index(&self) -> Option<usize> {
        let is_taken = |&group: &usize| {
            let members = self.offers.members(group);
            members.len() == self.taken.len() && members.iter().all(|offer| self.taken.contains_key(offer))
        };
        self.groups[self.round.clone()].iter().copied().find(is_taken)
    }

    /// In the order of the group.
    pub fn rows(&self) -> impl Iterator<Item = (&Key, &Found)> {
        let members = self.index().map_or(&[][..], |group| self.offers.members(group));
        members.iter().map(|offer| &self.taken[offer]).map(|(key, found)| (key, found))
    }

    /// Returns whether a group was passed over.
    pub fn granted(&mut self, shard: GroupId, granted: Granted) -> bool {
        let offers = self.asking.remove(&shard).unwrap_or_default();
        self.bytes += granted.value_bytes();
        for GrantedRow { index, value } in granted.rows {
            let Some(&offer) = offers.get(index as usize) else { continue };
            self.taken.insert(offer, (Key::copy_from_slice(&self.offers.wanted[offer].0), value));
        }
        self.asking.is_empty() && self.index() != self.groups.first().copied()
    }

    /// `free` is in order.
    pub fn peeked(&mut self, shard: GroupId, free: &[u32]) {
        for (position, offer) in (0..).zip(self.asking.remove(&shard).unwrap_or_default()) {
            self.is_peeked[offer] = true;
            self.is_ruled_out[offer] |= free.binary_search(&position).is_err();
        }
    }

    pub fn replan(&mut self, world: &World) {
        self.shards = self.offers.keys().map(|key| world.shard_of(key)).collect();
    }

    pub fn reset(&mut self) {
        (self.round, self.bytes) = (0..0, 0);
        self.is_peeked.fill(false);
        self.is_ruled_out.fill(false);
        self.asking.clear();
        self.taken.clear();
    }

    pub fn undo(&mut self, txn: &mut Transaction, world: &mut World) {
        let mut keys: BTreeMap<GroupId, Vec<(Key, Expect)>> = BTreeMap::new();
        for &offer in self.taken.keys().chain(self.asking.values().flatten().filter(|_| !self.is_peeking)) {
            keys.entry(self.shards[offer]).or_default().push(self.offers.wanted[offer].clone());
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
        } else if self.index().is_some() {
            return Ok(Progress::Done(()));
        }
        self.undo(txn, world);
        let Some(next) = (self.round.end..self.groups.len()).find(|&next| self.is_open(self.groups[next])) else {
            return Ok(Progress::Done(()));
        };
        // A key that is being given back would look free, and a request could overtake its release.
        if !txn.identity().releases.is_empty() {
            return pending(world, give_up_at);
        }
        let shard = self.shard(self.groups[next]);
        // Groups on many shards would take a round each, as those that span shards do.
        let is_alone = shard.is_none() || self.groups.get(next + 1).is_some_and(|&group| self.shard(group) != shard);
        let is_unknown = self.offers.members(self.groups[next]).iter().any(|&offer| !self.is_peeked[offer]);
        self.is_peeking = is_alone && next > 0 && is_unknown && next + 1 < self.groups.len();
        let belongs = |group| self.is_peeking || shard.is_some() && self.shard(group) == shard;
        let mut round = Round { requests: BTreeMap::new(), asked: vec![None; self.shards.len()] };
        let (mut end, mut count) = (next, 0);
        for &group in &self.groups[next..] {
            if self.is_open(group) {
                let mut members = Cow::from(self.offers.members(group));
                if self.is_peeking {
                    let is_new =
                        |&offer: &usize| !self.is_peeked[offer] && round.asked[self.offers.firsts[offer]].is_none();
                    members.to_mut().retain(is_new);
                }
                count += members.len();
                if end > next && !(belongs(group) && count <= MAX_ITEMS && self.fits(&members, &round)) {
                    break;
                }
                self.add(&members, &mut round);
            }
            end += 1;
        }
        self.round = next..if self.is_peeking { next } else { end };
        for (shard, Asked { offers, groups, .. }) in round.requests {
            let keys = offers.iter().map(|&offer| self.offers.wanted[offer].clone()).collect();
            let wait = if self.is_peeking { Wait::Peek } else { Wait::First(groups.into()) };
            let lock = Lock { keys, wait, ..start.request(txn, shard) };
            txn.call_shard(world, shard, Request::Lock(lock));
            self.asking.insert(shard, offers);
        }
        pending(world, give_up_at)
    }

    /// Whether the requests have room for it, and expect nothing else of its keys.
    fn fits(&self, members: &[usize], Round { requests, asked }: &Round) -> bool {
        let has_room = |it: &Asked| it.offers.len() + members.len() <= MAX_REQUEST_KEYS && it.bytes <= CHUNK_BYTES;
        members.iter().all(|&offer| match asked[self.offers.firsts[offer]] {
            Some((earlier, _)) => earlier == offer,
            None => requests.get(&self.shards[offer]).is_none_or(has_room),
        })
    }

    fn add(&self, members: &[usize], Round { requests, asked }: &mut Round) {
        for &offer in members {
            let Asked { offers, bytes, groups } = requests.entry(self.shards[offer]).or_default();
            let (_, position) = *asked[self.offers.firsts[offer]].get_or_insert_with(|| {
                let (key, expect) = &self.offers.wanted[offer];
                *bytes += key.len() + expect.bytes();
                offers.push(offer);
                (offer, offers.len() as u32 - 1)
            });
            groups.members.push(position);
        }
        requests.values_mut().for_each(|asked| asked.groups.end_group());
    }
}

/// Returns the size of the largest group.
fn check(offers: &Offers) -> Result<usize, Error> {
    // By a key's first offer.
    let mut last_groups = vec![usize::MAX; offers.wanted.len()];
    (0..offers.ends.len()).try_fold(0, |largest, group| {
        let (members, count) = (offers.members(group), offers.members(group).len());
        if !(1..=MAX_GROUP_KEYS).contains(&count) {
            return Err(Error::Invalid(format!("group {group} has {count} keys, and must have 1 to {MAX_GROUP_KEYS}")));
        }
        let is_repeated = |&&offer: &&usize| std::mem::replace(&mut last_groups[offers.firsts[offer]], group) == group;
        if let Some(&offer) = members.iter().find(is_repeated) {
            let key = offers.wanted[offer].0.escape_ascii();
            return Err(Error::Invalid(format!("group {group} names \"{key}\" twice")));
        }
        within("a group", offers.group(group).map(|(key, expect)| key.len() + expect.bytes()).sum(), MAX_GROUP_BYTES)?;
        Ok(count.max(largest))
    })
}
