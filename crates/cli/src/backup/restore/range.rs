//! `restore --prefix`: makes one range of a serving cluster equal to the backup's.
//!
//! Invariant: a row goes straight from what it is to what it was at the moment. One that is the same is not written.
//!
//! So applications never see the base's older values, and the feed shows only the repair. The moment's rows are gathered in
//! memory, as many as fit, and compared with a snapshot of the same keys.

use super::read_only::ReadOnly;
use super::source::Source;
use super::task::may_be_published;
use crate::backup::Progress;
use crate::output;
use crate::spelling::spell;
use anyhow::Result;
use futures_util::TryStreamExt;
use leasehold::{Client, Key, Range};
use leasehold_proto::{PackedRow, prefix_end};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroU32;

const MEMORY_BYTES: usize = 768 << 20;
/// What a row takes in the map beyond its bytes.
const ROW_BYTES: usize = 96;

#[derive(Default)]
pub struct Changed {
    pub written: u64,
    pub deleted: u64,
    pub same: u64,
}

pub async fn restore(db: &Client, source: &Source, prefix: &Key, rate: Option<u64>) -> Result<Changed> {
    let mut loader = db.loader().rate_limit(rate);
    let write = async |row: PackedRow<'_>| Ok(loader.write(row).await?);
    let changed = compare(ReadOnly::new(db), source, prefix, rate, write).await?;
    loader.flush().await?;
    Ok(changed)
}

/// Prints what [`restore`] would write.
pub async fn list(
    cluster: ReadOnly<'_>,
    source: &Source,
    prefix: &Key,
    rate: Option<u64>,
    json: bool,
) -> Result<Changed> {
    let print = async |row: PackedRow<'_>| {
        if !json {
            let verb = if row.value.is_some() { "put" } else { "delete" };
            return Ok(output::line(format!("{verb}\t{}", spell(row.key)))?);
        }
        let mut line = Vec::new();
        output::importable(&mut line, row);
        Ok(output::line(String::from_utf8(line)?)?)
    };
    compare(cluster, source, prefix, rate, print).await
}

/// Hands each row that differs to `differs`, as the backup has it.
async fn compare(
    cluster: ReadOnly<'_>,
    source: &Source,
    prefix: &Key,
    rate: Option<u64>,
    mut differs: impl AsyncFnMut(PackedRow<'_>) -> Result<()>,
) -> Result<Changed> {
    let (mut rest, mut changed, mut progress) = (Some(prefix.clone()), Changed::default(), Progress::start());
    let mut change = async |row: PackedRow<'_>, changed: &mut Changed| {
        let count = if row.value.is_some() { &mut changed.written } else { &mut changed.deleted };
        *count += 1;
        differs(row).await
    };
    while let Some(start) = rest {
        let window = RefCell::new(Window::new(Range { start: start.clone(), end: prefix_end(prefix) }, MEMORY_BYTES));
        let (mut chunks, mut read) = (source.read(prefix, &start, |key| window.borrow().is_past(key))?, 0);
        while let Some(chunk) = chunks.try_next().await? {
            chunk.rows()?.into_iter().for_each(|row| window.borrow_mut().apply(row));
            read += chunk.body.len();
            progress.note(|| format!("{} MB of the backup read", read / 1_000_000));
        }
        drop(chunks);
        let Window { range, rows, .. } = window.into_inner();
        rest = range.end.clone().filter(|end| end.starts_with(prefix));
        let wanted = rows.iter().map(|(key, (value, ttl))| PackedRow { key, value: Some(value), ttl: *ttl });
        let (mut wanted, mut scanner) = (wanted.peekable(), cluster.scan(range, rate));
        while let Some(page) = scanner.next().await? {
            for (key, value) in page.iter().filter(|(key, _)| !may_be_published(scanner.ttl(key))) {
                while let Some(missing) = wanted.next_if(|row| *row.key < **key) {
                    change(missing, &mut changed).await?;
                }
                match wanted.next_if(|row| *row.key == **key) {
                    Some(row) if row == (PackedRow { key, value: Some(value), ttl: scanner.ttl(key) }) => {
                        changed.same += 1
                    }
                    row => change(row.unwrap_or(PackedRow::new(key, None)), &mut changed).await?,
                }
            }
            let Changed { written, deleted, same } = changed;
            progress.note(|| format!("{written} rows written, {deleted} deleted and {same} unchanged so far"));
        }
        for missing in wanted {
            change(missing, &mut changed).await?;
        }
    }
    Ok(changed)
}

type Stored = (Box<[u8]>, Option<NonZeroU32>);

/// The rows of a range, which ends earlier whenever they would not fit.
struct Window {
    range: Range,
    rows: BTreeMap<Box<[u8]>, Stored>,
    bytes: usize,
    most_bytes: usize,
}

impl Window {
    fn new(range: Range, most_bytes: usize) -> Window {
        Window { range, rows: BTreeMap::new(), bytes: 0, most_bytes }
    }

    fn is_past(&self, key: &[u8]) -> bool {
        self.range.end.as_ref().is_some_and(|end| *key >= **end)
    }

    fn apply(&mut self, PackedRow { key, value, ttl }: PackedRow) {
        if *key < *self.range.start || self.is_past(key) {
            return;
        }
        let value = value.filter(|_| !may_be_published(ttl));
        let size = |key: &[u8], value: &[u8]| key.len() + value.len() + ROW_BYTES;
        self.bytes += value.map_or(0, |value| size(key, value));
        let replaced = match value {
            Some(value) => self.rows.insert(key.into(), (value.into(), ttl)),
            None => self.rows.remove(key),
        };
        self.bytes -= replaced.map_or(0, |(value, _)| size(key, &value));
        while self.bytes > self.most_bytes
            && self.rows.len() > 1
            && let Some((key, (value, _))) = self.rows.pop_last()
        {
            self.bytes -= size(&key, &value);
            self.range.end = Some(key.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    #[test]
    fn windows_that_follow_each_other_have_every_row_once_in_bounded_memory() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut write =
            |at: u32| (rng.random_range(0..300u32).to_be_bytes(), rng.random_ratio(2, 3).then(|| at.to_be_bytes()));
        let writes = Vec::from_iter((0..2_000).map(&mut write));
        let (mut rest, mut found, mut windows) = (Some(Key::new()), Vec::new(), 0);
        while let Some(start) = rest {
            let mut window = Window::new(Range { start, end: None }, 20 * ROW_BYTES);
            for (key, value) in &writes {
                window.apply(PackedRow::new(key, value.as_ref().map(|it| &it[..])));
                assert!(window.rows.len() <= 20);
            }
            found.extend(window.rows.into_iter().map(|(key, (value, _))| (key.to_vec(), value.to_vec())));
            (rest, windows) = (window.range.end, windows + 1);
        }
        let last =
            BTreeMap::from_iter(writes).into_iter().filter_map(|(key, value)| Some((key.to_vec(), value?.to_vec())));
        assert!(windows > 5 && last.eq(found));
    }
}
