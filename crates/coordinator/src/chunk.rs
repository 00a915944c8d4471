//! Splits long requests into messages of about [`CHUNK_BYTES`].

use leasehold_proto::limits::{CHUNK_BYTES, ROW_BYTES};
use leasehold_proto::{Expect, Key, Mutation};

pub(crate) trait Weigh {
    fn bytes(&self) -> usize;
}

impl Weigh for Key {
    fn bytes(&self) -> usize {
        self.len()
    }
}

impl Weigh for (Key, Expect) {
    fn bytes(&self) -> usize {
        self.0.len() + self.1.bytes()
    }
}

impl Weigh for Mutation {
    fn bytes(&self) -> usize {
        Mutation::bytes(self)
    }
}

pub(crate) fn weight(rows: &[impl Weigh]) -> usize {
    rows.iter().map(|row| row.bytes() + ROW_BYTES).sum()
}

/// The first rows that fit in one message: at least one, if there is one.
pub(crate) fn first<T: Weigh>(rows: &[T]) -> &[T] {
    let mut total = 0;
    let fitting = rows.iter().take_while(|row| {
        total += row.bytes() + ROW_BYTES;
        total <= CHUNK_BYTES
    });
    &rows[..fitting.count().max(1).min(rows.len())]
}

pub(crate) fn all<T: Weigh>(mut rows: &[T]) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let chunk = first(rows);
        rows = &rows[chunk.len()..];
        (!chunk.is_empty()).then_some(chunk)
    })
}
