//! The direction of a scan.
//!
//! A scan stands at an *edge*, which lies just below the key that names it. Going up it has passed the keys below its edge,
//! and going down the others. So an edge is the start of what is left of an ascending scan, and the end of a descending one.

use crate::Key;
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    #[default]
    Ascending,
    Descending,
}

impl Order {
    pub fn reversed_if(is_reversed: bool) -> Order {
        if is_reversed { Order::Descending } else { Order::Ascending }
    }

    /// The key that comes first is the lesser.
    #[inline]
    pub fn compare(self, one: &[u8], other: &[u8]) -> Ordering {
        if self == Order::Ascending { one.cmp(other) } else { other.cmp(one) }
    }

    pub fn has_passed(self, key: &[u8], edge: &[u8]) -> bool {
        (key < edge) == (self == Order::Ascending)
    }

    /// Where a scan stands that comes to this key next.
    pub fn edge_before(self, key: &[u8]) -> Key {
        if self == Order::Ascending { Key::copy_from_slice(key) } else { [key, &[0]].concat().into() }
    }

    pub fn edge_after(self, key: &[u8]) -> Key {
        Order::reversed_if(self == Order::Ascending).edge_before(key)
    }

    /// The part of `start..end` that a scan has passed. With no edge that is all of it.
    pub fn passed<K>(self, (start, end): (K, Option<K>), edge: Option<K>) -> (K, Option<K>) {
        if self == Order::Ascending { (start, edge.or(end)) } else { (edge.unwrap_or(start), end) }
    }

    /// The part that is left.
    pub fn rest<K>(self, (start, end): (K, Option<K>), edge: K) -> (K, Option<K>) {
        if self == Order::Ascending { (edge, end) } else { (start, Some(edge)) }
    }
}
