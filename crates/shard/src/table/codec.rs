//! How an entry spells the changes that every checkout makes. All other effects are in postcard.
//!
//! Invariant: the first byte tells the two apart, since postcard's is the number of a variant of `Effect`, or 254 for a tag.
//!
//! | Type | Bytes, little-endian |
//! |---|---|
//! | `u64`, timestamp | One for their number, then up to eight |
//! | `u32`, length | One, or 254 and two more, or 255 and four more |
//! | Transaction | Eight for its coordinator, then its number |
//! | Option, enum | One for the variant, then its fields |
//! | List, bytes | The length, then the items |
//!
//! Three replicas decode each change. With serde that took a fifth of a shard's instructions, mostly for long
//! varints and for moving half-built changes.

use super::Blob;
use super::effect::{Change, Delta, Number, Record, Target, Values, Write};
use crate::Result;
use leasehold_machine::format;
use leasehold_proto::{Timestamp, Ttl, TxnId, Verdict};
use serde::{Deserialize, Serialize};
use smallvec::{Array, SmallVec};
use std::borrow::Cow;
use std::net::SocketAddr;

/// After bad input it gives defaults, so that no field needs a `Result`.
pub struct Reader<'a> {
    pub rest: &'a [u8],
    has_failed: bool,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Reader<'a> {
        Reader { rest: bytes, has_failed: false }
    }

    pub fn check(&self) -> Result {
        if self.has_failed { Err(format::malformed("a change is cut short")) } else { Ok(()) }
    }

    #[cold]
    fn fail<T: Default>(&mut self) -> T {
        (self.rest, self.has_failed) = (&[], true);
        T::default()
    }

    /// One that is too near the end to read eight bytes at once.
    #[cold]
    fn last_number(&mut self) -> u64 {
        match <&[u8]>::take(self) {
            bytes if bytes.len() <= 8 => bytes.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte)),
            _ => self.fail(),
        }
    }

    fn postcard<T: Deserialize<'a>>(&mut self) -> Option<T> {
        format::take(&mut self.rest).ok().or_else(|| self.fail())
    }
}

pub trait Field<'a> {
    fn put(&self, to: &mut Vec<u8>);
    fn take(from: &mut Reader<'a>) -> Self;
}

macro_rules! field {
    ($(impl[$($generics:tt)*])? for $type:ty: |$value:pat_param, $to:ident| $put:expr, |$from:ident| $take:expr) => {
        impl<'a, $($($generics)*)?> Field<'a> for $type {
            #[inline(always)]
            fn put(&self, $to: &mut Vec<u8>) {
                let $value = self;
                $put
            }

            #[inline(always)]
            fn take($from: &mut Reader<'a>) -> Self {
                $take
            }
        }
    };
    ($type:ty { $($field:tt),* }) => {
        field!(for $type: |value, to| { $(value.$field.put(to);)* }, |from| Self { $($field: Field::take(from)),* });
    };
}

field!(impl[const N: usize] for [u8; N]: |bytes, to| to.extend_from_slice(bytes), |from| match from.rest.split_first_chunk() {
    Some((bytes, rest)) => {
        from.rest = rest;
        *bytes
    }
    None => [from.fail(); N],
});
field!(for bool: |&flag, to| to.push(flag.into()), |from| <[u8; 1]>::take(from) != [0]);
field!(for u64: |number, to| {
    let length = 8 - number.leading_zeros() as usize / 8;
    let mut bytes = [length as u8; 9];
    bytes[1..].copy_from_slice(&number.to_le_bytes());
    bytes.put(to);
    to.truncate(to.len() - 8 + length)
}, |from| match from.rest.first_chunk::<9>() {
    Some(&[length @ ..=8, ref bytes @ ..]) => {
        from.rest = &from.rest[1 + usize::from(length)..];
        u64::from_le_bytes(*bytes) & !u64::MAX.unbounded_shl(8 * u32::from(length))
    }
    _ => from.last_number(),
});
field!(for TxnId: |txn, to| (txn.coordinator.to_le_bytes(), txn.number).put(to), |from| {
    TxnId { coordinator: u64::from_le_bytes(Field::take(from)), number: Field::take(from) }
});
field!(for i64: |number, to| number.to_le_bytes().put(to), |from| i64::from_le_bytes(Field::take(from)));
field!(for u32: |&number, to| match number {
    ..254 => to.push(number as u8),
    254..=0xffff => ([254], (number as u16).to_le_bytes()).put(to),
    _ => ([255], number.to_le_bytes()).put(to),
}, |from| match <[u8; 1]>::take(from) {
    [254] => u16::from_le_bytes(Field::take(from)).into(),
    [255] => u32::from_le_bytes(Field::take(from)),
    [small] => small.into(),
});
field!(for &'a [u8]: |bytes, to| {
    (bytes.len() as u32).put(to);
    to.extend_from_slice(bytes)
}, |from| {
    let length = u32::take(from) as usize;
    from.rest.split_off(..length).unwrap_or_else(|| from.fail())
});
field!(for Cow<'a, [u8]>: |bytes, to| (&**bytes).put(to), |from| Cow::Borrowed(Field::take(from)));
field!(for Blob: |bytes, to| (&**bytes).put(to), |from| <&[u8]>::take(from).into());
field!(impl[A: Field<'a>, B: Field<'a>] for (A, B): |(first, second), to| {
    first.put(to);
    second.put(to)
}, |from| (A::take(from), B::take(from)));
field!(impl[T: Field<'a>] for Option<T>: |value, to| {
    value.is_some().put(to);
    value.iter().for_each(|value| value.put(to))
}, |from| if bool::take(from) { Some(T::take(from)) } else { None });
field!(impl[A: Array<Item: Field<'a>>] for SmallVec<A>: |items, to| put_list(items, to), |from| {
    let mut items = SmallVec::new();
    take_list(from, |item| items.push(item));
    items
});
field!(impl[T: Field<'a>] for Vec<T>: |items, to| put_list(items, to), |from| {
    let mut items = Vec::new();
    take_list(from, |item| items.push(item));
    items
});

#[inline(always)]
fn put_list<'a>(items: &[impl Field<'a>], to: &mut Vec<u8>) {
    (items.len() as u32).put(to);
    items.iter().for_each(|item| item.put(to));
}

#[inline(always)]
fn take_list<'a, T: Field<'a>>(from: &mut Reader<'a>, mut push: impl FnMut(T)) {
    // Each item has a byte, so one more than there are bytes is enough to fail.
    for _ in 0..(u32::take(from) as usize).min(from.rest.len() + 1) {
        push(T::take(from));
    }
}

/// The variant that is left to postcard.
fn put_rare(value: &impl Serialize, to: &mut Vec<u8>) {
    false.put(to);
    format::append(value, to);
}

field!(for SocketAddr: |address, to| match address {
    SocketAddr::V4(address) => (true, (address.ip().octets(), address.port().to_le_bytes())).put(to),
    SocketAddr::V6(_) => put_rare(address, to),
}, |from| match bool::take(from) {
    true => (<[u8; 4]>::take(from), u16::from_le_bytes(Field::take(from))).into(),
    false => from.postcard().unwrap_or(([0; 4], 0).into()),
});
field!(for Verdict: |&verdict, to| match verdict {
    Verdict::Committed(at) => (true, at).put(to),
    Verdict::RolledBack { .. } => put_rare(&verdict, to),
}, |from| match bool::take(from) {
    true => Verdict::Committed(Field::take(from)),
    false => from.postcard().unwrap_or(Verdict::Committed(Timestamp::NONE)),
});
field!(for Target<'a>: |&target, to| match target {
    Target::Held(number) => (true, number).put(to),
    Target::Free(key, version) => (false, (key, version)).put(to),
}, |from| match bool::take(from) {
    true => Target::Held(Field::take(from)),
    false => Target::Free(Field::take(from), Field::take(from)),
});
field!(for Box<super::holds::Detached>: |detached, to| _ = format::append(detached, to), |from| from.postcard().unwrap_or_default());
field!(Timestamp { 0 });
field!(Record { name, start_ts, address, hold_until, detached });
field!(for Write<'a>: |write, to| {
    write.row.put(to);
    match (write.value, write.ttl) {
        (Some(value), Some(ttl)) => ([2], (value, ttl.get())).put(to),
        (value, _) => value.put(to),
    }
}, |from| {
    let (row, [kind]): (_, [u8; 1]) = Field::take(from);
    let value = if kind > 0 { Some(Field::take(from)) } else { None };
    Write { row, value, ttl: if kind > 1 { Ttl::new(Field::take(from)) } else { None } }
});
field!(Number { value, version });
field!(Delta<'a> { key, amount, stored });
field!(Values<'a> { writes, deltas, carried, others });

macro_rules! changes {
    ($($tag:literal $variant:ident { $($field:ident),* })*) => {
        /// Returns false, and writes nothing, for a change that is in postcard.
        pub fn put(change: &Change, to: &mut Vec<u8>) -> bool {
            match change {
                $(Change::$variant { $($field),* } => {
                    to.push($tag);
                    $($field.put(to);)*
                })*
                _ => return false,
            }
            true
        }

        /// Takes nothing if the next effect is in postcard. The change is sound only if the reader then passes its check.
        #[inline(always)]
        pub fn take<'a>(from: &mut Reader<'a>) -> Option<Change<'a>> {
            match from.rest {
                $([$tag, rest @ ..] => {
                    from.rest = rest;
                    Some(Change::$variant { $($field: Field::take(from)),* })
                })*
                _ => None,
            }
        }
    };
}

changes! {
    128 Enter { primary, lease_ms, since, oldest, record }
    129 Grant { seq, start_ts, floor, rows }
    130 Prewrite { min_commit, writes }
    131 Finish { verdict, store_verdict, keep, values }
}

/// The changes that follow are to the next of the entry's transactions.
pub const NEXT_TXN: u8 = 255;

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::AbortReason;
    use smallvec::smallvec;

    #[test]
    fn a_change_reads_back_whole_and_no_part_of_one_reads() {
        let (at, long) = (Timestamp(u64::MAX - 1), [7; 255]);
        let enter = |address: &str| {
            let record = Record { address: address.parse().ok(), hold_until: Some(9), ..Record::new(&long, at) };
            Change::Enter { primary: 254, lease_ms: 255, since: 3, oldest: Timestamp(4), record: Some((record, 5)) }
        };
        let rows = [Target::Held(70_000), Target::Free(b"seat", at)];
        let writes = [
            Write { row: rows[0], value: None, ttl: None },
            Write { row: rows[1], value: Some(&long), ttl: None },
            Write { row: rows[0], value: Some(b"key"), ttl: Ttl::new(900) },
        ];
        let finish = |verdict| {
            let deltas = vec![Delta { key: b"left", amount: -1, stored: Some(Number { value: -2, version: at }) }];
            let carried = [(3, long[..].into())].into_iter().collect();
            let values = Values { writes: writes[..].into(), deltas, carried, others: smallvec![1, 2, 3, 4, 500] };
            Change::Finish { verdict, store_verdict: true, values, keep: 6 }
        };
        for change in [
            enter("10.0.0.1:7000"),
            enter("[::1]:7000"),
            enter(""),
            Change::Grant { seq: 1, start_ts: at, floor: Timestamp(2), rows: rows[..].into() },
            Change::Prewrite { min_commit: at, writes: writes[..].into() },
            finish(Verdict::Committed(at)),
            finish(Verdict::RolledBack { reason: AbortReason::Expired, floor: at }),
        ] {
            let mut bytes = Vec::new();
            assert!(put(&change, &mut bytes));
            for length in 1..=bytes.len() {
                let mut reader = Reader::new(&bytes[..length]);
                let read = take(&mut reader).filter(|_| reader.check().is_ok()).map(|it| format::encode(&it));
                assert_eq!(read, (length == bytes.len()).then(|| format::encode(&change)));
                assert!(reader.rest.is_empty());
            }
        }
    }
}
