//! The one number that says how messages and files are laid out.
//!
//! Invariant: bytes name their format, and that is the oldest which can hold their value.
//!
//! So a new build writes exactly what the one before it would, until it is given a value that only the new format has.
//! Nothing makes such a value before the cluster has been finalized. `formats/README.md` says how to make each kind of change.
//!
//! postcard goes by position, and serde passes no context down. So [`Since`] and [`New`] find the format in a thread-local,
//! which is set only during a call to this module. Plain postcard always reads and writes the [`FIRST`] format.

use postcard::ser_flavors;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use std::cell::Cell;

pub type Format = u8;

/// Earlier releases had separate numbers for the wire, the folder and the log.
pub const FIRST: Format = 6;
/// This build writes none before this, so it can join only a cluster that has reached it.
pub const OLDEST: Format = NEWEST - 1;
pub const NEWEST: Format = if cfg!(feature = "next-format") { NEXT } else { NEXT - 1 };
/// The format after this release's. The feature `next-format` makes one up, for the tests of upgrades.
pub const NEXT: Format = 10;

thread_local!(static CURRENT: Cell<Format> = const { Cell::new(FIRST) });

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum FormatError {
    #[error("it has format {0}, and this build reads formats up to {NEWEST}")]
    Unknown(Format),
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

/// What a process runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Build {
    /// The newest that it knows.
    pub format: Format,
    pub version: String,
}

impl Build {
    pub fn own() -> Build {
        let suffix = if cfg!(feature = "next-format") { "+next-format" } else { "" };
        Build { format: NEWEST, version: [env!("CARGO_PKG_VERSION"), suffix].concat() }
    }
}

/// The gate of whatever `needs` a format, in a cluster that `has` one.
pub fn require(needs: Format, has: Format) -> Result<(), String> {
    if needs <= has {
        return Ok(());
    }
    Err(format!(
        "this needs format {needs}, and the cluster has format {has}: upgrade every node and client, and run `leasehold finalize`"
    ))
}

/// Fails unless this build reads it.
pub fn known(format: Format) -> Result<Format, FormatError> {
    if (FIRST..=NEWEST).contains(&format) { Ok(format) } else { Err(FormatError::Unknown(format)) }
}

/// For a serializer or deserializer of the caller's own, which `work` runs.
#[inline(always)]
pub fn within<T>(format: Format, work: impl FnOnce() -> T) -> T {
    let outer = CURRENT.replace(format);
    let result = work();
    CURRENT.set(outer);
    result
}

/// Appends `value` if the format can hold it, and otherwise nothing.
#[must_use]
#[inline]
pub fn append_in(format: Format, value: &(impl Serialize + ?Sized), bytes: &mut Vec<u8>) -> bool {
    let start = bytes.len();
    let fits = within(format, || postcard::serialize_with_flavor(value, Append(bytes))).is_ok();
    if !fits {
        bytes.truncate(start);
    }
    fits
}

/// Appends `value` in the oldest format that holds it, which the caller must record.
#[must_use]
#[inline]
pub fn append(value: &(impl Serialize + ?Sized), bytes: &mut Vec<u8>) -> Format {
    (OLDEST..NEWEST + 1).find(|&format| append_in(format, value, bytes)).expect("the newest format holds every value")
}

/// The oldest format that holds `value`.
pub fn needed_by(value: &impl Serialize) -> Format {
    (OLDEST..=NEWEST).find(|&format| format == NEWEST || size_in(format, value).is_ok()).unwrap_or(NEWEST)
}

/// No format needs more bytes for it.
pub fn size(value: &impl Serialize) -> usize {
    size_in(NEWEST, value).expect("the newest format holds every value")
}

fn size_in(format: Format, value: &impl Serialize) -> postcard::Result<usize> {
    within(format, || postcard::serialize_with_flavor(value, ser_flavors::Size::default()))
}

/// The format as one byte, and then the value.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![0];
    bytes[0] = append(value, &mut bytes);
    bytes
}

/// Reads what [`encode`] wrote.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, FormatError> {
    let (&format, body) = bytes.split_first().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    Ok(within(known(format)?, || postcard::from_bytes(body))?)
}

/// A number with a needless zero at its end, which postcard never writes. The format follows it.
const TAG: [u8; 2] = [0xfe, 0];

/// For a value with no header to name its format, such as one within a row. It must not begin with a raw byte.
///
/// It is bare if the first format holds it, and otherwise has a tag in front. So every build writes the same bytes for it.
#[inline]
pub fn append_tagged(value: &(impl Serialize + ?Sized), bytes: &mut Vec<u8>) -> Format {
    let start = bytes.len();
    for format in FIRST..NEWEST + 1 {
        if format > FIRST {
            bytes.truncate(start);
            bytes.extend([TAG[0], TAG[1], format]);
        }
        if append_in(format, value, bytes) {
            debug_assert_eq!(bytes[start..].starts_with(&TAG), format > FIRST, "a bare value looks like a tag");
            return format;
        }
    }
    unreachable!("the newest format holds every value")
}

pub fn tagged(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_tagged(value, &mut bytes);
    bytes
}

/// Takes what [`append_tagged`] wrote from the front. After an error nothing is left.
#[inline]
pub fn take_tagged<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, FormatError> {
    let all = std::mem::take(bytes);
    let (format, body) = match all.strip_prefix(&TAG) {
        Some([format, body @ ..]) => (known(*format)?, body),
        _ => (FIRST, all),
    };
    let value;
    (value, *bytes) = within(format, || postcard::take_from_bytes(body))?;
    Ok(value)
}

/// A field that was added in format `N`. In earlier ones it takes no bytes and has its default, which must mean what the
/// earlier builds did. They cannot hold any other value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Since<const N: Format, T>(pub T);

impl<const N: Format, T: Serialize + Default + PartialEq> Serialize for Since<N, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if CURRENT.get() < N && self.0 == T::default() {
            return serializer.serialize_unit();
        }
        New::<N, _>(&self.0).serialize(serializer)
    }
}

impl<'de, const N: Format, T: Deserialize<'de> + Default> Deserialize<'de> for Since<N, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if CURRENT.get() < N { Ok(Since::default()) } else { T::deserialize(deserializer).map(Since) }
    }
}

/// The contents of a variant that was added in format `N`. No earlier one can hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct New<const N: Format, T = ()>(pub T);

/// What serde is told of a value that its format cannot hold.
pub const TOO_NEW: &str = "the value needs a later format";

impl<const N: Format, T: Serialize> Serialize for New<N, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if CURRENT.get() < N { Err(ser::Error::custom(TOO_NEW)) } else { self.0.serialize(serializer) }
    }
}

impl<'de, const N: Format, T: Deserialize<'de>> Deserialize<'de> for New<N, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if CURRENT.get() < N { Err(de::Error::custom(TOO_NEW)) } else { T::deserialize(deserializer).map(New) }
    }
}

struct Append<'a>(&'a mut Vec<u8>);

impl ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most numbers have one byte, which is not worth a call to `memcpy`.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Order {
        Seats(Vec<(u8, Since<NEXT, u8>, u8)>),
        Refund(New<NEXT>),
    }

    fn written(format: Format, order: &Order) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        if !append_in(format, order, &mut bytes) {
            assert_eq!(bytes, []);
            return None;
        }
        assert_eq!(within(format, || postcard::from_bytes(&bytes)).as_ref(), Ok(order));
        Some(bytes)
    }

    #[test]
    fn a_new_field_takes_no_bytes_in_an_earlier_format_and_is_never_dropped() {
        let [plain, rich] = [0, 9].map(|new| Order::Seats(vec![(3, Since(new), 4)]));
        assert_eq!(written(FIRST, &plain).unwrap(), [0, 1, 3, 4]);
        assert_eq!(written(NEXT, &plain).unwrap(), [0, 1, 3, 0, 4]);
        assert_eq!(written(FIRST, &rich), None);
        assert_eq!(written(NEXT, &rich).unwrap(), [0, 1, 3, 9, 4]);
        assert_eq!(encode(&plain), [OLDEST, 0, 1, 3, 4]);
        assert!(postcard::to_stdvec(&rich).is_err());
    }

    #[test]
    fn an_earlier_format_neither_writes_nor_reads_a_new_variant() {
        let refund = Order::Refund(New(()));
        assert_eq!([FIRST, NEXT].map(|format| written(format, &refund)), [None, Some(vec![1])]);
        assert!(matches!(decode::<Order>(&[FIRST, 1]), Err(FormatError::Malformed(_))));
    }

    #[test]
    fn a_later_format_is_named_and_not_read() {
        let unknown = Err(FormatError::Unknown(NEWEST + 1));
        assert_eq!(decode::<u32>(&[NEWEST + 1, 1]), unknown);
        assert_eq!(take_tagged(&mut &[0xfe, 0, NEWEST + 1, 1][..]), unknown);
    }

    #[test]
    fn no_number_is_taken_for_a_tag() {
        for number in 0..1u32 << 15 {
            assert_eq!(take_tagged(&mut &tagged(&(number, 0u32, 9u32))[..]), Ok((number, 0u32, 9u32)));
        }
    }
}
