//! A place in the change feed.

use crate::Error;
use leasehold_proto::{FeedPlace, Timestamp, TxnId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::fmt;
use std::str::FromStr;

/// Where a consumer of the feed goes on. It fits any range and any part of its cluster's feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Cursor {
    #[doc(hidden)]
    pub cluster: u64,
    pub(crate) place: FeedPlace,
}

impl Cursor {
    /// Past every commit that a snapshot at `at` shows.
    #[doc(hidden)]
    pub fn after(cluster: u64, at: Timestamp) -> Cursor {
        Cursor { cluster, place: FeedPlace::after(at) }
    }

    /// Every commit up to this timestamp is behind the cursor.
    pub fn complete_through(self) -> Timestamp {
        self.place.complete_through()
    }

    /// Orders the cursors of one cluster.
    #[doc(hidden)]
    pub fn place(self) -> FeedPlace {
        self.place
    }

    pub(crate) fn place_in(self, cluster: u64) -> Result<FeedPlace, Error> {
        let foreign = || Error::Invalid(format!("the cursor {self} is from another cluster"));
        (self.cluster == cluster).then_some(self.place).ok_or_else(foreign)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}.{}", self.cluster, self.place.at)?;
        self.place.txn.map_or(Ok(()), |txn| write!(f, ".{:016x}.{}", txn.coordinator, txn.number))?;
        // A cursor that has lost its end must not pass for another.
        f.write_str(".k")
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cursor, Error> {
        let hex = |text: &str| u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        let parse = || {
            let (cluster, at, txn) = match text.trim().split('.').collect::<Vec<_>>()[..] {
                [cluster, at, "k"] => (cluster, at, None),
                [cluster, at, coordinator, number, "k"] => {
                    (cluster, at, Some(TxnId { coordinator: hex(coordinator)?, number: number.parse().ok()? }))
                }
                _ => return None,
            };
            Some(Cursor { cluster: hex(cluster)?, place: FeedPlace { at: Timestamp(at.parse().ok()?), txn } })
        };
        parse().ok_or_else(|| Error::Invalid(format!("{text:?} is not a cursor")))
    }
}

impl Serialize for Cursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Cursor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Cursor, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_reads_back_and_no_beginning_of_one_does() {
        for txn in [None, Some(TxnId { coordinator: 0xc0ffee, number: 77 })] {
            let cursor = Cursor { cluster: 5, place: FeedPlace { at: Timestamp(1234), txn } };
            let text = cursor.to_string();
            assert_eq!(format!("{text}\r\n").parse(), Ok(cursor));
            assert!((0..text.len()).all(|length| text[..length].parse::<Cursor>().is_err()));
        }
    }
}
