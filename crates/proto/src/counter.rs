//! How a counter is spelled, and what can be wrong with one. Shards and coordinators both judge that.

use crate::Value;
use crate::limits::MAX_COUNTERS;

/// An absent row is zero.
pub fn parse(key: &[u8], value: Option<&[u8]>) -> Result<i64, String> {
    let number = value.map_or(Some(0), |value| str::from_utf8(value).ok()?.parse().ok());
    number.ok_or_else(|| format!("\"{}\" does not hold a decimal 64-bit integer", key.escape_ascii()))
}

pub fn spell(number: i64) -> Value {
    Value::copy_from_slice(itoa::Buffer::new().format(number).as_bytes())
}

pub fn overflow(key: &[u8]) -> String {
    format!("\"{}\" could overflow a 64-bit integer", key.escape_ascii())
}

pub fn too_many() -> String {
    format!("a transaction may add to or take from at most {MAX_COUNTERS} keys")
}
