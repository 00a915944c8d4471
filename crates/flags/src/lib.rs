//! One parser for each kind of value that a command takes, so that what one command accepts, all do.

pub mod json;
pub mod spelling;

use clap::builder::{PossibleValue, StringValueParser, TypedValueParser};
use std::ffi::OsStr;
use std::net::SocketAddr;
use std::ops::{Deref, RangeInclusive};
use std::str::FromStr;
use std::time::Duration;

pub use leasehold_net::parse_address as address;

/// A path that may be empty, which means none. That way a flag can override a variable.
pub fn optional_path() -> impl TypedValueParser<Value = std::path::PathBuf> {
    clap::builder::OsStringValueParser::new().map(Into::into)
}

/// What one use of a list's flag gave. The flag may be repeated, so its field is a `Vec` of these.
pub type List<T> = Vec<T>;

/// Reads items that are separated by commas, spaces or both.
pub fn list<P: TypedValueParser>(item: P) -> impl TypedValueParser<Value = List<P::Value>> {
    ListParser(item)
}

#[derive(Clone)]
struct ListParser<P>(P);

impl<P: TypedValueParser> TypedValueParser for ListParser<P> {
    type Value = List<P::Value>;

    fn parse_ref(
        &self,
        cmd: &clap::Command,
        arg: Option<&clap::Arg>,
        value: &OsStr,
    ) -> clap::error::Result<Self::Value> {
        let items = |text: String| {
            let items = text.split(|mark: char| mark == ',' || mark.is_whitespace()).filter(|item| !item.is_empty());
            Some(items.map(str::to_owned).collect::<Vec<_>>()).filter(|items| !items.is_empty()).ok_or("it is empty")
        };
        let items = StringValueParser::new().try_map(items).parse_ref(cmd, arg, value)?;
        items.iter().map(|item| self.0.parse_ref(cmd, arg, item.as_ref())).collect()
    }

    fn possible_values(&self) -> Option<Box<dyn Iterator<Item = PossibleValue> + '_>> {
        self.0.possible_values()
    }
}

/// An address to listen on. A name could stand for several, so only `localhost` is taken.
pub fn listen_address(text: &str) -> Result<SocketAddr, &'static str> {
    let text = text.trim();
    let text = text.strip_prefix("localhost:").map_or(text.to_owned(), |port| format!("127.0.0.1:{port}"));
    text.parse().map_err(|_| "expected an IP address and a port, such as 127.0.0.1:7400, 0.0.0.0:7400 or [::1]:7400")
}

/// A time with its unit, such as `30s` or `1m 30s`.
pub fn duration(text: &str) -> Result<Duration, String> {
    // humantime would take it for months.
    if text.split(|mark: char| !mark.is_alphabetic()).any(|unit| unit == "M") {
        return Err("M could be minutes or months: write m or months".into());
    }
    let time = humantime::parse_duration(&text.trim().to_lowercase()).map_err(|error| error.to_string())?;
    // Any clock can be that far ahead without overflowing.
    if time > Duration::from_secs(10_000 * 31_557_600) {
        Err("the longest time is 10000years".into())
    } else {
        Ok(time)
    }
}

/// A [`duration`] that can be printed, for a flag whose default is computed.
#[derive(Clone, Copy, Debug)]
pub struct Time(pub Duration);

impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Time, String> {
        duration(text).map(Time)
    }
}

impl std::fmt::Display for Time {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        humantime::format_duration(self.0).fmt(f)
    }
}

impl Deref for Time {
    type Target = Duration;

    fn deref(&self) -> &Duration {
        &self.0
    }
}

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;

/// Reads a size as a number of `unit`s. A bare number is that already, and `4GiB` is rounded down to it.
pub fn size(unit: u64, range: RangeInclusive<u64>) -> impl Fn(&str) -> Result<u64, String> + Clone {
    move |text| {
        let text = text.trim();
        let units = if text.ends_with(char::is_alphabetic) {
            text.parse::<bytesize::ByteSize>().ok().map(|size| size.as_u64() / unit)
        } else {
            text.parse().ok()
        };
        let units = units.ok_or("expected a whole number, or a size with its unit such as 4GiB")?;
        let [least, most] = [range.start(), range.end()].map(|units| bytesize::ByteSize(units * unit));
        range.contains(&units).then_some(units).ok_or(format!("it must be from {least} to {most}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_may_have_spaces_and_a_last_comma() {
        let read = |text: &str| list(address).parse_ref(&clap::Command::new("test"), None, text.as_ref()).ok();
        for text in ["a:1,b:2", "a:1, b:2", " a:1 b:2 ", "a:1,b:2,", "a:1\r\nb:2\r\n"] {
            assert_eq!(read(text).unwrap(), ["a:1", "b:2"], "{text:?}");
        }
        assert_eq!([read(""), read(" , "), read("a:1;b:2"), read("a:1,b")], [None, None, None, None]);
    }

    #[test]
    fn a_time_is_never_guessed() {
        assert_eq!([" 90S ", "1m 30s", "1.5Min"].map(duration), [90; 3].map(|secs| Ok(Duration::from_secs(secs))));
        assert!(duration("30").unwrap_err().contains("unit"));
        assert!(duration("10M").unwrap_err().contains("minutes or months"));
        assert!(duration("10000years").is_ok() && duration("500000000000years").unwrap_err().contains("longest"));
    }

    #[test]
    fn a_size_may_name_its_unit() {
        let read = size(MIB, 16..=1 << 20);
        assert_eq!(["4096", " 4GiB", "4 gib", "4GB"].map(&read), [4096, 4096, 4096, 3814].map(Ok));
        assert!(read("1,024").is_err() && read("4 pints").is_err() && read("4KiB").unwrap_err().contains("16.0 MiB"));
    }
}
