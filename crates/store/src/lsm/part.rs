//! How a store divides its entries. Each part has memtables and runs of its own.
//!
//! Scans are mostly inside one `{tag}`, and earn compactions for the parts that they visit. So rows with a tag end up in
//! few runs, and the others are compacted less often.

pub use leasehold_machine::rows::Part;
use leasehold_machine::rows::Space;

/// The key up to the end of its `{tag}`.
pub fn tagged_prefix(key: &[u8]) -> Option<&[u8]> {
    Some(&key[..=memchr::memchr(b'}', key)?])
}

/// The [`tagged_prefix`] of all the keys of `start..end`, if they share one.
pub fn shared_prefix<'a>(start: &'a [u8], end: Option<&[u8]>) -> Option<&'a [u8]> {
    tagged_prefix(start).filter(|prefix| end.is_some_and(|end| end.starts_with(prefix)))
}

/// The parts that can have keys of `start..end`.
pub fn of_range(space: Space, start: &[u8], end: Option<&[u8]>) -> &'static [Part] {
    match space {
        Space::Rows if shared_prefix(start, end).is_some() => &[Part::Tagged],
        Space::Rows => &[Part::Plain, Part::Tagged],
        Space::Verdicts => &[Part::Verdicts],
    }
}

/// Whether a value of this size goes to a value file, where a scan needs a read for each.
pub fn keeps_apart(part: Part, bytes: usize) -> bool {
    match part {
        Part::Plain => bytes >= 128,
        Part::Tagged => bytes >= 2 << 10,
        // They expire before they have been compacted much.
        Part::Verdicts => false,
    }
}
