//! Reads runs in key order, one or many at once.

use super::part::Part;
use super::ranges::{self, Range, Ranges};
use super::salvage::{Found, Salvage};
use super::table::{Entries, Entry, Lineage, Table};
use crate::error::Result;
use bytes::Bytes;
use leasehold_proto::{Order, Timestamp};
use std::cmp::Reverse;
use std::sync::Arc;

/// A range in which a table's entries cannot be read.
pub struct Loss {
    pub part: Part,
    pub range: Range,
    pub table: Arc<Table>,
    /// Otherwise the table has only versions that its run has replaced.
    pub has_newest: bool,
    /// Of its cursor in the [`Merge`].
    pub age: usize,
}

pub enum Mode {
    Cached,
    /// Through the cache too, in tables that have each key once.
    Backward,
    Streamed,
    Salvaging(Box<Salvaging>),
}

impl Mode {
    pub fn salvaging(part: Part, has_each_key_once: bool, range: Option<Range>) -> Mode {
        Mode::Salvaging(Box::new(Salvaging { part, has_each_key_once, range, table: None, losses: Vec::new() }))
    }
}

pub struct Salvaging {
    part: Part,
    has_each_key_once: bool,
    range: Option<Range>,
    table: Option<Salvage>,
    losses: Vec<Loss>,
}

impl Salvaging {
    /// The next entry of this table, which must be the same as last time unless that gave `None`.
    fn next(&mut self, table: &Arc<Table>, cuts: &Ranges) -> Result<Option<Entry>> {
        let start = self.range.as_ref().map(|range| &*range.start);
        let mut salvage = match self.table.take() {
            Some(salvage) => salvage,
            None => Salvage::new(table.clone(), self.has_each_key_once, start)?,
        };
        loop {
            match salvage.next()? {
                Some(Found::Lost(lost)) => {
                    let lost = Ranges::from(self.range.as_ref().map_or(lost.clone(), |it| ranges::overlap(it, &lost)));
                    let (part, has_newest) = (self.part, self.has_each_key_once);
                    let loss = |range| Loss { part, range, table: table.clone(), has_newest, age: 0 };
                    self.losses.extend(lost.without(cuts).iter().map(loss));
                }
                Some(Found::Entry(entry)) if self.range.as_ref().is_none_or(|range| *entry.key() < *range.end) => {
                    self.table = Some(salvage);
                    return Ok(Some(entry));
                }
                _ => return Ok(None),
            }
        }
    }
}

/// A position in a sequence of tables.
pub struct Cursor {
    /// The current table is the last. Reversed, so that a finished table is let go of at once.
    tables: Vec<Arc<Table>>,
    entries: Option<Entries>,
    head: Option<Entry>,
    cuts: Ranges,
    mode: Mode,
}

impl Cursor {
    pub fn new(tables: &[Arc<Table>], start: &[u8], cuts: &Ranges, mode: Mode) -> Result<Cursor> {
        let tables = tables.iter().rev().cloned().collect();
        let mut cursor = Cursor { tables, entries: None, head: None, cuts: cuts.clone(), mode };
        match cursor.mode {
            Mode::Cached => cursor.jump(start)?,
            // These may read from a table's beginning.
            _ => cursor.cuts = cuts.with(&(Bytes::new()..Bytes::copy_from_slice(start)).into()),
        }
        cursor.advance()?;
        Ok(cursor)
    }

    /// From the last key below `end` downwards.
    pub fn backward(tables: &[Arc<Table>], end: Option<&[u8]>, cuts: Ranges) -> Result<Cursor> {
        let mut cursor = Cursor { tables: tables.to_vec(), entries: None, head: None, cuts, mode: Mode::Backward };
        end.map_or(Ok(()), |end| cursor.jump_back(end))?;
        cursor.advance()?;
        Ok(cursor)
    }

    pub fn key(&self) -> Option<&[u8]> {
        self.head.as_ref().map(Entry::key)
    }

    fn place(&self) -> Option<(&[u8], Reverse<Timestamp>)> {
        self.head.as_ref().map(|head| (head.key(), Reverse(head.version)))
    }

    /// Moves on, and returns the entry that was passed.
    pub fn advance(&mut self) -> Result<Option<Entry>> {
        while let Some(table) = self.tables.last() {
            let entry = match (&mut self.mode, &mut self.entries) {
                (Mode::Salvaging(salvaging), _) => salvaging.next(table, &self.cuts)?,
                (_, Some(entries)) => entries.next().map(|read| table.check(read)).transpose()?.map(Entry::from),
                (mode, none) => {
                    *none = Some(match mode {
                        Mode::Cached => table.seek(&[])?,
                        Mode::Backward => table.seek_back(None)?,
                        _ => table.stream()?,
                    });
                    continue;
                }
            };
            let Some(entry) = entry else {
                self.leave_table();
                continue;
            };
            match self.cuts.holding(entry.key()) {
                None => return Ok(self.head.replace(entry)),
                Some(cut) if matches!(self.mode, Mode::Cached) => self.jump(&cut.end.clone())?,
                Some(cut) if matches!(self.mode, Mode::Backward) => self.jump_back(&cut.start.clone())?,
                Some(_) => {}
            }
        }
        Ok(self.head.take())
    }

    fn jump(&mut self, key: &[u8]) -> Result<()> {
        while self.tables.pop_if(|table| table.last_key() < key).is_some() {}
        self.entries = self.tables.last().map(|table| table.seek(key)).transpose()?;
        Ok(())
    }

    fn jump_back(&mut self, end: &[u8]) -> Result<()> {
        while self.tables.pop_if(|table| table.first_key() >= end).is_some() {}
        self.entries = self.tables.last().map(|table| table.seek_back(Some(end))).transpose()?;
        Ok(())
    }

    fn skip_table(&mut self) -> Result<()> {
        self.leave_table();
        self.advance().map(drop)
    }

    fn leave_table(&mut self) {
        self.entries = None;
        self.tables.pop();
    }
}

/// The entries of several runs, in key order and then newest first.
#[derive(Default)]
pub struct Merge {
    /// Each with its age. Sorted by place and then age, and none is at its end.
    cursors: Vec<(usize, Box<Cursor>)>,
    order: Order,
    lineage: Lineage,
    /// Each is here by the time that the first entry which it may hide is returned.
    pub losses: Vec<Loss>,
}

impl Merge {
    /// Takes the newest run first.
    pub fn new(cursors: impl Iterator<Item = Result<Cursor>>) -> Result<Merge> {
        Merge::in_order(Order::Ascending, cursors)
    }

    /// For cursors that all go that way.
    pub fn in_order(order: Order, cursors: impl Iterator<Item = Result<Cursor>>) -> Result<Merge> {
        let mut merge = Merge { order, ..Merge::default() };
        for (age, cursor) in cursors.enumerate() {
            merge.cursors.insert(0, (age, Box::new(cursor?)));
            merge.settle_first();
        }
        Ok(merge)
    }

    pub fn key(&self) -> Option<&[u8]> {
        self.cursors.first()?.1.key()
    }

    /// Of the cursor that has the next version.
    pub fn age(&self) -> usize {
        self.cursors.first().map_or(0, |(age, _)| *age)
    }

    /// Returns the next version, and moves on.
    pub fn advance(&mut self) -> Result<Option<Entry>> {
        let Some(entry) = self.advance_first()? else { return Ok(None) };
        let place = Some((entry.key(), Reverse(entry.version)));
        while self.cursors.first().is_some_and(|(_, cursor)| cursor.place() == place) {
            self.advance_first()?;
        }
        Ok(Some(self.lineage.follow(entry)))
    }

    /// Returns the next version, and moves on to the next key.
    pub fn advance_key(&mut self) -> Result<Option<Entry>> {
        let Some(entry) = self.advance_first()? else { return Ok(None) };
        while self.key() == Some(entry.key()) {
            self.advance_first()?;
        }
        Ok(Some(entry))
    }

    /// The table that the next entries come from, if they are all of it and each is the newest of its key.
    pub fn whole_table(&self) -> Option<&Arc<Table>> {
        let first = &self.cursors.first()?.1;
        let rival = self.cursors.get(1).and_then(|(_, cursor)| cursor.key());
        let is_new = first.key() != self.lineage.last().map(|(key, _)| key);
        let table = first.tables.last().filter(|table| is_new && first.key() == Some(table.first_key()));
        let table = table.filter(|table| !first.cuts.meets(table.first_key(), table.last_key()));
        table.filter(|table| rival.is_none_or(|key| table.last_key() < key))
    }

    /// Moves past [`Merge::whole_table`].
    pub fn skip_table(&mut self) -> Result<()> {
        self.cursors[0].1.skip_table()?;
        self.settle_first();
        Ok(())
    }

    fn advance_first(&mut self) -> Result<Option<Entry>> {
        let Some((_, cursor)) = self.cursors.first_mut() else { return Ok(None) };
        let entry = cursor.advance()?;
        self.settle_first();
        Ok(entry)
    }

    fn settle_first(&mut self) {
        if let (age, Mode::Salvaging(salvaging)) = (self.cursors[0].0, &mut self.cursors[0].1.mode) {
            self.losses.extend(salvaging.losses.drain(..).map(|loss| Loss { age, ..loss }));
        }
        let (age, cursor) = &self.cursors[0];
        let Some((key, version)) = cursor.place() else {
            self.cursors.remove(0);
            return;
        };
        let is_ahead = |(its_age, other): &(usize, Box<Cursor>)| {
            let (its_key, its_version) = other.place().expect("none is at its end");
            self.order.compare(its_key, key).then_with(|| (its_version, its_age).cmp(&(version, age))).is_lt()
        };
        // Keys often come from one run for a while.
        let ahead =
            if self.cursors.get(1).is_some_and(is_ahead) { self.cursors[1..].partition_point(is_ahead) } else { 0 };
        self.cursors[..=ahead].rotate_left(1);
    }
}
