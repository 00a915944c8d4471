//! JSON that survives `jq` and JavaScript, which read every number as a double.
//!
//! Invariant: no number of 2^53 or more is written. It becomes a string of its digits, and is read back as either.
//!
//! Timestamps get that large within a month, so they are strings from the start.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::ser::{CompactFormatter, Formatter};
use std::io::{self, Write};
use std::str::FromStr;

const EXACT_BELOW: u64 = 1 << 53;

/// One line, without its end.
pub fn to_string(value: &impl Serialize) -> serde_json::Result<String> {
    let mut text = Vec::new();
    value.serialize(&mut serde_json::Serializer::with_formatter(&mut text, QuoteLarge { in_string: false }))?;
    Ok(String::from_utf8(text).expect("JSON is UTF-8"))
}

struct QuoteLarge {
    /// A number that is a map's key has its quotes already.
    in_string: bool,
}

macro_rules! quote_large {
    ($($method:ident: $number:ty),*) => {$(
        fn $method<W: ?Sized + Write>(&mut self, writer: &mut W, value: $number) -> io::Result<()> {
            if self.in_string || (value as f64).abs() < EXACT_BELOW as f64 {
                CompactFormatter.$method(writer, value)
            } else {
                write!(writer, "\"{value}\"")
            }
        }
    )*};
}

impl Formatter for QuoteLarge {
    quote_large!(write_u64: u64, write_i64: i64, write_u128: u128, write_i128: i128, write_f64: f64);

    fn begin_string<W: ?Sized + Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.in_string = true;
        CompactFormatter.begin_string(writer)
    }

    fn end_string<W: ?Sized + Write>(&mut self, writer: &mut W) -> io::Result<()> {
        self.in_string = false;
        CompactFormatter.end_string(writer)
    }
}

/// For `deserialize_with`: an integer, as a number or as a string.
pub fn integer<'de, D: Deserializer<'de>, T: FromStr>(deserializer: D) -> Result<T, D::Error> {
    let value = serde_json::Value::deserialize(deserializer)?;
    let parsed = value.as_str().map_or_else(|| value.to_string().parse(), str::parse);
    parsed.map_err(|_| de::Error::custom(format!("{value} is not an integer in this field's range")))
}

/// For `with`: a timestamp that is kept as a `u64`.
pub mod timestamp {
    pub use super::integer as deserialize;

    pub fn serialize<S: serde::Serializer>(at: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(at)
    }
}

/// For `with`: the same, or `null`.
pub mod optional_timestamp {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Present(#[serde(with = "timestamp")] u64);

    pub fn serialize<S: Serializer>(at: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
        at.map(Present).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
        Ok(Option::deserialize(deserializer)?.map(|Present(at)| at))
    }
}

/// An argument without the quotes that `jq` leaves around a string.
pub fn unquoted(text: &str) -> &str {
    let text = text.trim();
    text.strip_prefix('"').and_then(|text| text.strip_suffix('"')).unwrap_or(text)
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;
    use std::collections::BTreeMap;

    #[test]
    fn only_numbers_that_a_double_may_change_are_quoted() {
        let numbers = (EXACT_BELOW - 1, EXACT_BELOW, i64::MIN, -7, 0.5, 1e16, BTreeMap::from([(u64::MAX, 1)]));
        assert_eq!(
            to_string(&numbers).unwrap(),
            r#"[9007199254740991,"9007199254740992","-9223372036854775808",-7,0.5,"10000000000000000",{"18446744073709551615":1}]"#
        );
    }

    #[test]
    fn an_integer_is_read_from_either_form_and_never_rounded() {
        let read = |value| integer::<_, u64>(value).ok();
        assert_eq!([json!(u64::MAX), json!(u64::MAX.to_string())].map(read), [Some(u64::MAX); 2]);
        assert_eq!([json!(1e17), json!(-1), json!("seven"), json!(null)].map(read), [None; 4]);
    }
}
