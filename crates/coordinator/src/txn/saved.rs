//! What a detached transaction leaves in its record for the coordinator that resumes it.
//!
//! Invariant: a resumer has the locks and writes that were saved, and a snapshot of its own.
//!
//! The resumer may be of another build. [`Saved`] names no format and cannot change, so new fields go after it.
//! [`Transaction::save`] names every field, so that a new one does not compile until it is saved or left out.
//! A field with keys or values must also be judged by [`Permissions::covers_saved`].

use super::counters::Counter;
use super::footprint::Footprint;
use super::read_set::ReadSet;
use super::{Phase, Transaction};
use crate::secret::Secret;
use crate::world::World;
use crate::*;
use leasehold_proto::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// A format, a [`Footprint`] and the ttls follow it. Releases up to 0.3.0 wrote none of those, and used `pinned` and `reads` instead.
#[derive(Serialize, Deserialize)]
struct Saved<'a> {
    start_ts: Timestamp,
    pinned: bool,
    reads: ReadSet,
    held: FxHashMap<Key, Option<Value>>,
    locked_bytes: usize,
    writes: Cow<'a, BTreeMap<Key, Option<Value>>>,
    write_bytes: usize,
    unheld_writes: usize,
    counters: Cow<'a, BTreeMap<Key, Counter>>,
    met_holder: bool,
    secondaries: Vec<GroupId>,
}

/// The usual error names the key, which this caller may not see.
pub(crate) fn beyond_prefixes() -> Error {
    Error::Forbidden("the certificate does not cover all the keys of that hold".into())
}

/// How a hold keeps the bounds of its scans out of the nodes' files.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Bounds {
    Sealed,
    Outlined,
    /// Only before format 9, for a hold from before format 8.
    Bare,
}

impl Bounds {
    /// A seal is exact, but takes a handle that seals, and which every resumer has.
    pub fn of(world: &World, secret: Secret, publishes: bool) -> Bounds {
        match secret.seals {
            seals if (publishes || !seals) && world.router.map.has(9) => Bounds::Outlined,
            true => Bounds::Sealed,
            false => Bounds::Bare,
        }
    }
}

impl Transaction {
    /// It must be established, with no call or release open.
    pub fn save(&mut self, secret: Secret, bounds: Bounds) -> Bytes {
        let number = self.identity().next_seq();
        let (saved, (footprint, ttls)) = self.saved(secret.seals, bounds);
        let rest = (if bounds == Bounds::Sealed { footprint.seal(secret, number) } else { footprint }, ttls);
        let mut bytes = postcard::to_stdvec(&saved).expect("writing to memory cannot fail");
        bytes.extend(format::encode(&rest));
        bytes.into()
    }

    /// At most.
    pub fn saved_bytes(&self, seals: bool, bounds: Bounds) -> usize {
        let seal = if bounds == Bounds::Sealed { Footprint::SEAL_BYTES } else { 0 };
        format::size(&self.saved(seals, bounds)) + size_of::<Format>() + seal
    }

    fn saved(&self, seals: bool, bounds: Bounds) -> (Saved<'_>, (Footprint, Vec<Option<Ttl>>)) {
        let &Transaction {
            start_ts,
            ref reads,
            ref footprint,
            ref held,
            ref writes,
            write_bytes,
            unheld_writes,
            ref counters,
            met_holder,
            ref identity,
            ttls: _,
            // These belong to the owner, or are known to the record.
            locked_bytes: _,
            published: _,
            withdrawn: _,
            share: _,
            handle: _,
            options: _,
            phase: _,
            started_at: _,
            admitted_as: _,
            alive_at: _,
            lost: _,
            discarded: _,
            unknown: _,
            calls: _,
            unheard: _,
            prelocks: _,
            pinned: _,
            is_snapshot_unused: _,
            has_bare_locks: _,
            lacks_snapshot: _,
            frozen: _,
            stop_at: _,
            unanswered_resume: _,
            packed: _,
            deadline: _,
            closed_by: _,
            says_it_is_blind: _,
            refusal: _,
        } = self;
        // Nothing reads the stored value of a row that is written.
        let kept =
            |(key, value): (&Key, &Option<Value>)| (key.clone(), value.clone().filter(|_| !writes.contains_key(key)));
        let held: FxHashMap<_, _> = held.iter().map(kept).collect();
        let locked_bytes = held.values().flatten().map(Value::len).sum();
        let mut footprint = footprint.clone();
        if !self.needs_footprint() {
            footprint.add_all(reads);
        }
        let permissions = self.options.permissions();
        if seals {
            footprint.claim_prefixes(permissions);
        }
        // Unsealed, an owner who may read more than the hold's first leaves its keys whole, for a node to judge.
        footprint.hashes_keys =
            seals || self.turn().is_none_or(|it| permissions.number(it.hold.number) == it.hold.number);
        if bounds == Bounds::Outlined && footprint.hashes_keys {
            footprint.outline_ranges();
        }
        footprint.hand_on(start_ts);
        let saved = Saved {
            start_ts,
            pinned: false,
            reads: ReadSet::default(),
            held,
            locked_bytes,
            writes: Cow::Borrowed(writes),
            write_bytes,
            unheld_writes,
            counters: Cow::Borrowed(counters),
            met_holder,
            secondaries: identity.as_ref().expect("it is established").all_secondaries(),
        };
        (saved, (footprint, self.saved_ttls()))
    }

    /// For a transaction that has done nothing but take the identity over. `own_ts` is as in [`Resumed::start_ts`].
    pub fn restore(&mut self, world: &mut World, saved: &[u8], secret: Secret, own_ts: Timestamp) -> Result<(), Error> {
        let unreadable = || Error::Invalid("the transaction was detached by a client of another version".into());
        let (saved, rest) = postcard::take_from_bytes(saved).map_err(|_| unreadable())?;
        let Saved {
            start_ts,
            pinned,
            reads,
            held,
            locked_bytes,
            writes,
            write_bytes,
            unheld_writes,
            counters,
            met_holder,
            secondaries,
        } = saved;
        let (footprint, ttls) = match rest {
            [] if pinned => (Footprint::unkept(), Vec::new()),
            [] => Default::default(),
            rest => format::decode(rest).map_err(|_| unreadable())?,
        };
        let mut footprint = footprint.open(secret).ok_or_else(unreadable)?;
        footprint.add_all(&reads);
        footprint.hand_on(start_ts);
        // Whoever detached it chose these bytes, and a gateway would act on them with its own certificate.
        let permissions = self.options.permissions();
        let keys = writes.keys().chain(held.keys()).chain(counters.keys()).chain(footprint.keys());
        let has_forbidden_range = footprint.ranges().any(|(start, end)| permissions.read_range(start, end).is_err());
        if permissions.write(keys).is_err() || has_forbidden_range {
            return Err(beyond_prefixes());
        }
        self.lacks_snapshot = own_ts == Timestamp::NONE;
        let floor = self.turn().filter(|_| self.lacks_snapshot).map_or(own_ts, |turn| turn.floor);
        self.set_start_ts(world, start_ts.max(floor));
        (self.phase, self.met_holder) = (Phase::Established, met_holder);
        (self.held, self.writes) = (held, writes.into_owned());
        self.restore_ttls(ttls);
        (self.write_bytes, self.unheld_writes, self.counters) = (write_bytes, unheld_writes, counters.into_owned());
        let secondaries = self.shards_of_hold(world, secondaries);
        let resumed = self.identity().resumes.as_mut().expect("it has resumed a hold");
        (resumed.secondaries, resumed.seals) = (secondaries, secret.seals);
        self.set_locked_bytes(world, locked_bytes);
        self.edit_footprint(world, |own| *own = footprint);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has a key in each of seven places, and the one of this number is outside `seat/`.
    fn saved(outside: usize) -> [Vec<u8>; 2] {
        let key = |place| Key::from(if place == outside { "show/1" } else { "seat/1" });
        let row = |place| [(key(place), Some(Value::from(vec![255; 300]))), ("seat/2".into(), None)];
        let range = (key(1), prefix_end(&key(1)), vec![key(1)], 1usize, vec![255u8; 300]);
        let ranges = postcard::from_bytes(&postcard::to_stdvec(&[range][..]).unwrap()).unwrap();
        let saved = Saved {
            start_ts: Timestamp(u64::MAX),
            pinned: true,
            reads: ReadSet { keys: row(0).into_iter().collect(), ranges, bytes: 1 << 20 },
            held: row(2).into_iter().collect(),
            locked_bytes: 300,
            writes: Cow::Owned(row(3).into()),
            write_bytes: 300,
            unheld_writes: 200,
            counters: Cow::Owned(
                [key(4), "seat/0".into()].map(|it| (it, Counter { delta: Some(-999), reserved: Some(999) })).into(),
            ),
            met_holder: true,
            secondaries: vec![1],
        };
        let mut footprint = Footprint::default();
        footprint.add_key(&key(5), true);
        footprint.add_range((&key(6), &prefix_end(&key(6))), &[key(6)], [&key(6)[..]; 40].into_iter());
        let mut unsealed = vec![7];
        assert!(format::append_in(7, &footprint, &mut unsealed));
        [postcard::to_stdvec(&saved).unwrap(), unsealed]
    }

    #[test]
    fn a_node_finds_every_saved_key_wherever_the_parts_end() {
        let seats = Permissions::new(false, vec!["seat/".into()]);
        for (outside, part_bytes) in (0..=7).flat_map(|outside| [1, 7, 100, 9_999].map(|bytes| (outside, bytes))) {
            let (whole, [as_in_0_3_0, _]) = (saved(outside).concat(), saved(outside));
            assert_eq!(seats.covers_saved(whole.chunks(part_bytes)), outside == 7, "{outside}, {part_bytes}");
            assert_eq!(seats.covers_saved(as_in_0_3_0.chunks(part_bytes)), outside >= 5, "{outside}, {part_bytes}");
        }
        let (whole, [as_in_0_3_0, _]) = (saved(7).concat(), saved(7));
        // The last byte counts the keys that are saved as hashes, and a node need not read those.
        assert!((0..whole.len() - 1).all(|end| seats.covers_saved([&whole[..end]]) == (end == as_in_0_3_0.len())));
    }

    #[test]
    fn a_node_can_tell_whether_sealed_reads_are_within_the_prefixes() {
        let (seats, secret) = (Permissions::new(false, vec!["seat/".into()]), Secret::new(7, true));
        let [saved, _] = saved(7);
        for (read, is_scan) in [("seat/1", false), ("seat/1", true), ("show/1", false), ("show/1", true)] {
            let mut footprint = Footprint::default();
            footprint.claim_prefixes(&seats);
            // Two resumers with no prefixes follow, and the first reads.
            for is_first in [true, false] {
                footprint = footprint.seal(secret, 1).open(secret).unwrap();
                match (is_first, is_scan) {
                    (true, true) => {
                        footprint.add_range((&read.into(), &prefix_end(read.as_bytes())), &[], [].into_iter())
                    }
                    (true, false) => footprint.add_key(&read.into(), true),
                    (false, _) => {}
                }
                footprint.claim_prefixes(&Permissions::ALL);
                footprint.hashes_keys = true;
                footprint.hand_on(Timestamp(10));
            }
            let sealed = format::encode(&footprint.seal(secret, 1));
            assert!(!sealed.windows(read.len()).any(|it| it == read.as_bytes()));
            assert_eq!(seats.covers_saved([&saved[..], &sealed]), read == "seat/1", "{read}, {is_scan}");
        }
    }
}

#[test]
fn the_format_samples_hold() {
    let mut scanned = Footprint::default();
    scanned.add_range((&"a".into(), &Some("z".into())), &["own".into()], [&b"seat"[..]].into_iter());
    leasehold_samples::check("coordinator", |samples| {
        samples.add::<Saved>().add::<(Footprint, Vec<Option<Ttl>>)>().add::<crate::retry::Retry>();
        samples.add_bytes("a scan's footprint", &format::tagged(&scanned))
    });

    let plain = Secret::new(0xc7, false);
    let (cluster, txn, at) = (0xc1, TxnId { coordinator: 0xc2, number: 30 }, Timestamp(40));
    let token = Token {
        cluster: Some(cluster),
        txn,
        primary: 50,
        start_ts: at,
        opened: false,
        hold: None,
        doubt: Default::default(),
    };
    leasehold_samples::check("words", |samples| {
        samples
            .add_word("a token", token)
            .add_word("a resumer's token", Token { opened: true, hold: Some(TxnId { number: 60, ..txn }), ..token })
            .add_word("a handle", HoldHandle { cluster, txn, primary: 50, secret: plain })
            .add_word("a cursor", Cursor::after(cluster, at))
            .add_word("a cursor within a timestamp", Cursor { cluster, place: FeedPlace { at, txn: Some(txn) } })
    });
}
