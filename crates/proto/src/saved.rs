//! Finds the keys in what a coordinator has saved with a hold, so that a node can hold its resumer to its prefixes.
//!
//! Invariant: whatever the bytes are, judging them copies no value and looks at a bounded number of keys.
//!
//! The layout is that of the coordinator's `Saved`, whose tests keep the two in step.

use crate::limits::{MAX_BOUND_BYTES, MAX_LOCKS};
use crate::{GroupId, Permissions, Timestamp, format};
use serde::de::DeserializeOwned;
use std::io::{self, Read};

/// More than a transaction can have read, locked, written and added to.
const MAX_KEYS: usize = 4 * MAX_LOCKS;

impl Permissions {
    /// Whether these parts can be read, and name only permitted keys and ranges.
    pub fn covers_saved<'a>(&self, parts: impl IntoIterator<Item = &'a [u8]>) -> bool {
        let (parts, scratch) = (Parts { current: &[], rest: parts.into_iter() }, vec![0; 2 * MAX_BOUND_BYTES]);
        Judge { permissions: self, parts, scratch, keys_left: MAX_KEYS }.saved().is_some()
    }
}

struct Parts<'a, I> {
    current: &'a [u8],
    rest: I,
}

impl<'a, I: Iterator<Item = &'a [u8]>> Parts<'a, I> {
    fn next_part(&mut self) -> &[u8] {
        self.current = self.rest.find(|part| !part.is_empty()).unwrap_or_default();
        self.current
    }

    fn skip(&mut self, mut bytes: usize) -> Option<()> {
        while bytes > self.current.len() {
            bytes -= self.current.len();
            self.current = self.rest.next()?;
        }
        self.current.split_off(..bytes).map(drop)
    }
}

impl<'a, I: Iterator<Item = &'a [u8]>> Read for Parts<'a, I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.current.is_empty() {
            self.next_part();
        }
        self.current.read(buffer)
    }
}

/// Each step gives `None` for what is forbidden or unreadable.
struct Judge<'p, 'a, I> {
    permissions: &'p Permissions,
    parts: Parts<'a, I>,
    scratch: Vec<u8>,
    keys_left: usize,
}

impl<'a, I: Iterator<Item = &'a [u8]>> Judge<'_, 'a, I> {
    fn saved(&mut self) -> Option<()> {
        let (_start_ts, _pinned): (Timestamp, bool) = self.take()?;
        self.each(Self::row)?;
        self.each(|judge| judge.range(1))?;
        let _read_bytes: usize = self.take()?;
        self.each(Self::row)?;
        let _locked_bytes: usize = self.take()?;
        self.each(Self::row)?;
        let (_write_bytes, _unheld_writes): (usize, usize) = self.take()?;
        self.each(Self::counter)?;
        let _met_holder: bool = self.take()?;
        self.each(|judge| judge.take::<GroupId>().map(drop))?;
        // Releases up to 0.3.0 wrote no footprint.
        if self.parts.current.is_empty() && self.parts.next_part().is_empty() {
            return Some(());
        }
        let format = format::known(self.take()?).ok()?;
        self.footprint()?;
        // The reads are sealed, and these are the prefixes that they are under.
        if format >= 8 { self.each(Self::key) } else { Some(()) }
    }

    fn footprint(&mut self) -> Option<()> {
        self.each(|judge| judge.key().and(judge.take::<(Timestamp, bool)>()).map(drop))?;
        self.each(|judge| judge.range(size_of::<u64>()))?;
        self.take::<Option<Timestamp>>().map(drop)
    }

    fn take<T: DeserializeOwned>(&mut self) -> Option<T> {
        Some(postcard::from_io((&mut self.parts, &mut self.scratch)).ok()?.0)
    }

    fn each(&mut self, item: impl Fn(&mut Self) -> Option<()>) -> Option<()> {
        let count = self.take()?;
        self.keys_left = self.keys_left.checked_sub(count)?;
        (0..count).try_for_each(|_| item(self))
    }

    fn key(&mut self) -> Option<()> {
        let (key, _) = postcard::from_io((&mut self.parts, &mut self.scratch)).ok()?;
        self.permissions.read(key).ok()
    }

    fn row(&mut self) -> Option<()> {
        self.key()?;
        let value_bytes: Option<usize> = self.take()?;
        self.parts.skip(value_bytes.unwrap_or(0))
    }

    /// It ends with a number, and a list of items of this size.
    fn range(&mut self, item_bytes: usize) -> Option<()> {
        let ((start, end), _) = postcard::from_io((&mut self.parts, &mut self.scratch)).ok()?;
        self.permissions.read_range(start, end).ok()?;
        self.each(Self::key)?;
        let (_, items): (u64, usize) = self.take()?;
        self.parts.skip(items.checked_mul(item_bytes)?)
    }

    fn counter(&mut self) -> Option<()> {
        self.key()?;
        self.take::<(Option<i64>, Option<u64>)>().map(drop)
    }
}
