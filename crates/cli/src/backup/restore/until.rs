//! The value of `restore --until`, and of `--at`.
//!
//! Invariant: a time is read in the zone that it names, or else in this machine's. No other zone ever stands in.

use anyhow::{Context, Result, ensure};
use jiff::civil::{DateTime, Time};
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{Disambiguation, TimeZone};
use leasehold::Timestamp;
use leasehold_backup::clock::Readings;
use std::path::Path;
use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Until {
    Timestamp(Timestamp),
    Moment(jiff::Timestamp),
    /// The last moment at which this machine's zone showed it.
    TimeOfDay(Time),
}

impl FromStr for Until {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Until> {
        let text = leasehold_flags::json::unquoted(text);
        if let Ok(number) = text.parse() {
            return Ok(Until::Timestamp(Timestamp(number)));
        }
        let expected =
            "expected a timestamp, or a time such as 2027-01-06T14:03:00Z, \"2027-01-06 14:03:00\" or 14:03:00";
        ensure!(text.contains(':'), expected);
        // The parsers for civil times would drop a zone or an offset in silence.
        if text.contains('[') {
            let parser = DateTimeParser::new().disambiguation(Disambiguation::Reject);
            Ok(Until::Moment(parser.parse_zoned(text)?.timestamp()))
        } else if let Ok(moment) = text.parse() {
            Ok(Until::Moment(moment))
        } else if let Ok(local) = text.parse::<DateTime>() {
            Ok(Until::Moment(in_zone(&local_zone()?, local)?))
        } else {
            text.parse().ok().filter(|_| !text.contains(['+', '-'])).map(Until::TimeOfDay).context(expected)
        }
    }
}

impl Until {
    /// Takes a time of day for the last moment at which this machine's zone showed it.
    pub fn dated(self) -> Result<Until> {
        let Until::TimeOfDay(time) = self else { return Ok(self) };
        last_shown(&local_zone()?, time, jiff::Timestamp::now()).map(Until::Moment)
    }

    /// In a backup that ends at `last`.
    pub fn timestamp(self, readings: &Readings, last: Timestamp) -> Result<Timestamp> {
        match self {
            Until::Timestamp(at) => Ok(at),
            Until::Moment(moment) => readings.place(moment, last),
            Until::TimeOfDay(time) => readings.place(just_shown(&local_zone()?, time, jiff::Timestamp::now())?, last),
        }
    }
}

/// A time that is meant for today, but has yet to come here, would undo a whole day's writes.
fn just_shown(zone: &TimeZone, time: Time, now: jiff::Timestamp) -> Result<jiff::Timestamp> {
    let moment = last_shown(zone, time, now)?;
    ensure!(
        now.duration_since(moment) <= jiff::SignedDuration::from_hours(12),
        "in this machine's zone it was last {time} over 12 hours ago, at {moment}: give the date too"
    );
    Ok(moment)
}

fn local_zone() -> Result<TimeZone> {
    let setting = match std::env::var_os("TZ") {
        Some(name) => format!("TZ={}", name.display()),
        // A machine that names no zone keeps UTC.
        None if Path::new("/etc/localtime").symlink_metadata().is_err() => return Ok(TimeZone::UTC),
        None => "/etc/localtime".into(),
    };
    TimeZone::try_system().ok().with_context(|| {
        format!("{setting} is no time zone that this machine knows: give the date and an offset, as in 2027-01-06T14:03:00+01:00")
    })
}

/// Compares moments, since wall times go back when summer time ends, in some zones even to the day before.
fn last_shown(zone: &TimeZone, time: Time, now: jiff::Timestamp) -> Result<jiff::Timestamp> {
    let mut date = zone.to_datetime(now).date().tomorrow()?;
    loop {
        let local = date.to_datetime(time);
        let shown = zone.to_ambiguous_timestamp(local);
        match (shown.earlier()?, shown.later()?) {
            (first, _) if first > now => date = date.yesterday()?,
            (first, second) if second > now && zone.to_datetime(first) == local => return Ok(first),
            _ => return in_zone(zone, local),
        }
    }
}

fn in_zone(zone: &TimeZone, local: DateTime) -> Result<jiff::Timestamp> {
    let moment = zone.to_ambiguous_timestamp(local).unambiguous();
    moment.with_context(|| format!("the clocks change at {local}: give the time with its offset"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_backup::clock::Reading;

    #[test]
    fn times_are_read_as_people_write_them() {
        let noon = Until::Moment("2027-01-06T12:00:00Z".parse().unwrap());
        for text in [
            "\"2027-01-06T12:00:00Z\"",
            " 2027-01-06 13:00:00+01:00",
            "2027-01-06T12:00:00,000000000+00:00",
            "2027-01-06T21:00[+09:00]",
        ] {
            assert_eq!(text.parse::<Until>().unwrap(), noon, "{text}");
        }
        assert_eq!("14:03".parse::<Until>().unwrap(), Until::TimeOfDay(jiff::civil::time(14, 3, 0, 0)));
        assert_eq!("20270106".parse::<Until>().unwrap(), Until::Timestamp(Timestamp(20_270_106)));
        assert!(["2027-01-06", "14:03+02:00", "14:03Z", "noon", ""].iter().all(|text| text.parse::<Until>().is_err()));
    }

    #[test]
    fn a_time_of_day_is_the_last_that_has_passed_also_while_the_clocks_change() {
        // At 01:00Z its clocks go from 02:00 to 03:00 on 28 March, and from 03:00 to 02:00 on 31 October.
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        for (now, time, expected) in [
            ("2027-10-31T01:00:02Z", "02:59:59", Some("2027-10-31T00:59:59Z")),
            ("2027-10-31T00:30:00Z", "02:15", Some("2027-10-31T00:15:00Z")),
            ("2027-10-31T00:30:00Z", "02:45", Some("2027-10-30T00:45:00Z")),
            ("2027-10-31T01:30:00Z", "02:15", None),
            ("2027-10-31T01:30:00Z", "03:15", Some("2027-10-30T01:15:00Z")),
            ("2027-03-28T01:10:00Z", "02:30", None),
            ("2027-01-06T12:00:00Z", "13:00", Some("2027-01-06T12:00:00Z")),
            ("2027-01-06T12:00:00Z", "13:01", Some("2027-01-05T12:01:00Z")),
        ] {
            let found = last_shown(&zone, time.parse().unwrap(), now.parse().unwrap());
            assert_eq!(found.ok().map(|it| it.to_string()).as_deref(), expected, "{time} at {now}");
        }
    }

    #[test]
    fn a_time_of_day_is_never_of_another_day_that_the_backup_covers() {
        let lately = jiff::Zoned::now() - jiff::Span::new().minutes(1);
        let yesterday = lately.yesterday().unwrap().timestamp();
        let reading = |secs: i64| {
            let at = Timestamp::from_tick((10 + secs) as u64 * 1_000_000);
            Reading { micros: yesterday.as_microsecond() + secs * 1_000_000, at, steady_after: Timestamp::NONE }
        };
        let (readings, last) = (Readings::new(vec![reading(-1), reading(1)]), reading(1).at);
        Until::Moment(yesterday).timestamp(&readings, last).unwrap();
        Until::TimeOfDay(lately.time()).timestamp(&readings, last).unwrap_err();
    }

    #[test]
    fn a_restore_takes_no_time_of_day_for_yesterdays_unless_that_was_lately() {
        let shown = |now: &str, time: &str| just_shown(&TimeZone::UTC, time.parse().unwrap(), now.parse().unwrap());
        assert!(shown("2027-01-06T14:01:00Z", "14:02").is_err() && shown("2027-01-06T06:00:00Z", "14:02").is_err());
        assert_eq!(shown("2027-01-06T00:05:00Z", "23:58").unwrap().to_string(), "2027-01-05T23:58:00Z");
    }

    #[test]
    fn a_zone_is_never_dropped() {
        for text in [
            "2027-01-06T12:00[Europe/Frankfurt]",
            "2027-01-06T12:00+01:00[Asia/Tokyo]",
            "2027-10-31T02:30[Europe/Berlin]",
            "2027-01-06 12:00 CET",
            "12:00[Asia/Tokyo]",
        ] {
            assert!(text.parse::<Until>().is_err(), "{text}");
        }
    }
}
