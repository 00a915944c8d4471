//! How a counter is spelled, and what can be wrong with one. Shards and coordinators both judge that.

use crate::Value;
use crate::limits::MAX_COUNTERS;

/// An absent row is zero.
fn number(value: Option<&[u8]>) -> Option<i64> {
    value.map_or(Some(0), |value| str::from_utf8(value).ok()?.parse().ok())
}

/// The row with `delta` added, unless it holds no number or would overflow.
pub fn plus(value: Option<&[u8]>, delta: i64) -> Option<Value> {
    number(value)?.checked_add(delta).map(spell)
}

pub fn parse(key: &[u8], value: Option<&[u8]>) -> Result<i64, String> {
    number(value).ok_or_else(|| format!("\"{}\" does not hold a decimal 64-bit integer", key.escape_ascii()))
}

pub fn spell(number: i64) -> Value {
    Value::copy_from_slice(itoa::Buffer::new().format(number).as_bytes())
}

pub fn overflow(key: &[u8]) -> String {
    format!("\"{}\" could overflow a 64-bit integer", key.escape_ascii())
}

pub fn published(key: &[u8]) -> String {
    format!("\"{}\" cannot be a counter and be published by a hold at once", key.escape_ascii())
}

pub fn too_many() -> String {
    format!("a transaction may add to or take from at most {MAX_COUNTERS} keys")
}
