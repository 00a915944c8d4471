//! A footprint as a hold saves it, under its handle's [`Secret`].
//!
//! Invariant: the part in the clear names no key that was read, and guards at least the rows that the sealed part does.
//!
//! It has the time of the earliest read, so a resumer who has only a node's proof of the secret takes every row for read.
//! That is left only for the holds that published before format 9.
//! It also has the prefixes that the reads are under, so a node can keep them from a certificate that lacks one.

use super::Footprint;
use crate::secret::{self, Secret};
use leasehold_proto::format::{self, Since};
use leasehold_proto::{Key, Permissions};

impl Footprint {
    /// The most that sealing adds. Beside the cipher's own, that is the numbers of a second footprint.
    pub const SEAL_BYTES: usize = secret::SEAL_BYTES + 32;

    /// Before its keys are hashed. An owner without prefixes keeps the hold's, unless it has read beyond them.
    pub fn claim_prefixes(&mut self, owner: &Permissions) {
        let of_hold = Permissions::new(false, std::mem::take(&mut self.prefixes.0));
        let claimed = if owner.prefixes().is_empty() { &of_hold } else { owner };
        let is_within = self.keys().all(|key| claimed.read(key).is_ok())
            && self.ranges().all(|(start, end)| claimed.read_range(start, end).is_ok());
        let prefixes = Some(claimed.prefixes()).filter(|prefixes| is_within && !prefixes.is_empty());
        self.prefixes.0 = prefixes.map_or(vec![Key::new()], Vec::from);
    }

    /// After [`Footprint::hand_on`].
    pub fn seal(mut self, secret: Secret, number: u32) -> Footprint {
        let reads = self.keys.values().chain(self.hashed.0.values()).map(|&(at, _)| at);
        let scans = self.ranges.iter().map(|it| it.at).chain(self.outlines.0.iter().map(|it| it.at));
        let Some(earliest) = reads.chain(scans).min() else { return self };
        let forgotten = Some(self.forgotten.map_or(earliest, |since| since.min(earliest)));
        let prefixes = std::mem::take(&mut self.prefixes);
        let sealed = Since(secret.seal(number, format::encode(&self)).into());
        Footprint { forgotten, prefixes, sealed, ..Footprint::default() }
    }

    /// `None` if it was not sealed with this secret.
    pub fn open(mut self, secret: Secret) -> Option<Footprint> {
        let sealed = std::mem::take(&mut self.sealed.0);
        if sealed.is_empty() || !secret.opens() {
            return Some(self);
        }
        Some(Footprint { prefixes: self.prefixes, ..format::decode(&secret.open(&sealed)?).ok()? })
    }
}

#[test]
fn a_resumer_who_cannot_open_it_takes_every_row_for_read() {
    use leasehold_proto::{Expect, Timestamp};
    let (mut footprint, [read, unread]) = (Footprint::default(), ["read", "unread"].map(Key::from));
    footprint.add_key(&read, true);
    footprint.hand_on(Timestamp(10));
    let (secret, size) = (Secret::new(7, true), format::size(&footprint));
    let sealed = footprint.seal(secret, 1);
    assert!(format::size(&sealed) <= size + Footprint::SEAL_BYTES);
    let guards = |secret| sealed.clone().open(secret).map(|it| [&read, &unread].map(|key| it.guard(key)));
    let unchanged = |was_present| Expect::Unchanged { since: Timestamp(10), was_present };
    assert_eq!(guards(secret), Some([unchanged(true), Expect::Any]));
    assert_eq!(guards(Secret::new(secret.proof(), false)), Some([unchanged(false), unchanged(false)]));
    assert_eq!(guards(Secret { bits: 8, ..secret }), None);
}
