//! Turns a time of day into a timestamp, from readings of both clocks that a follower took together.
//!
//! Invariant: the timestamp for a time lies between those of the readings before and after it.
//!
//! A timestamp counts the oracle's running time, which stands still while there is no oracle and jumps when a new one starts.
//! So between two readings it is counted forward from one and back from the other. Where those differ by more than a
//! little and the follower was away, the time is refused rather than guessed.

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use leasehold::Timestamp;
use serde::{Deserialize, Serialize};
use std::str::FromStr;

/// The doubt that is accepted, in microseconds. It covers an election of the oracle.
const MAX_DOUBT: u64 = 2_000_000;
/// A smaller difference is put down to an answer that arrived late, which makes its count too low.
const MAX_LATENESS: u64 = 50_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// Since the Unix epoch, when the oracle's answer arrived.
    pub micros: i64,
    pub at: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Until {
    Timestamp(Timestamp),
    Moment(jiff::Timestamp),
    /// In this machine's zone, on the one day on which the backup covers it.
    TimeOfDay(Time),
}

impl FromStr for Until {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Until> {
        let text = text.trim();
        if let Ok(number) = text.parse() {
            return Ok(Until::Timestamp(Timestamp(number)));
        }
        let expected =
            "expected a timestamp, or a time such as 2027-01-06T14:03:00Z, \"2027-01-06 14:03:00\" or 14:03:00";
        ensure!(text.contains(':'), expected);
        if let Ok(moment) = text.parse() {
            Ok(Until::Moment(moment))
        } else if let Ok(local) = text.parse::<DateTime>() {
            Ok(Until::Moment(in_local_zone(local)?))
        } else {
            // The parser would drop an offset in silence.
            text.parse().ok().filter(|_| !text.contains(['+', '-'])).map(Until::TimeOfDay).context(expected)
        }
    }
}

fn in_local_zone(local: DateTime) -> Result<jiff::Timestamp> {
    let moment = TimeZone::system().to_ambiguous_timestamp(local).unambiguous();
    moment.with_context(|| format!("the clocks change at {local}: give the time with its offset"))
}

/// In the order taken.
#[derive(Default)]
pub struct Readings(pub Vec<Reading>);

impl Readings {
    pub fn timestamp(&self, until: Until) -> Result<Timestamp> {
        match until {
            Until::Timestamp(at) => Ok(at),
            Until::Moment(moment) => self.at(moment),
            Until::TimeOfDay(time) => {
                let (first, last) = self.span()?;
                let day = |moment: jiff::Timestamp| moment.to_zoned(TimeZone::system()).date();
                let days = day(first).series(jiff::Span::new().days(1)).take_while(|&date| date <= day(last));
                let mut moments = days.map(|date| in_local_zone(date.to_datetime(time))).collect::<Result<Vec<_>>>()?;
                moments.retain(|moment| (first..=last).contains(moment));
                match moments[..] {
                    [moment] => self.at(moment),
                    [] => bail!("it covers {first} to {last}, and so not {time} in this machine's zone"),
                    _ => bail!("it covers {time} on several days: give the date too"),
                }
            }
        }
    }

    /// The time of the last reading at or before the timestamp.
    pub fn time_of(&self, at: Timestamp) -> Option<jiff::Timestamp> {
        let reading = self.0.iter().rfind(|reading| reading.at <= at)?;
        jiff::Timestamp::from_microsecond(reading.micros).ok()
    }

    fn span(&self) -> Result<(jiff::Timestamp, jiff::Timestamp)> {
        let time = |reading: Option<&Reading>| jiff::Timestamp::from_microsecond(reading?.micros).ok();
        time(self.0.first()).zip(time(self.0.last())).context("it has no time of day yet")
    }

    fn at(&self, moment: jiff::Timestamp) -> Result<Timestamp> {
        let ((first, last), micros) = (self.span()?, moment.as_microsecond());
        let mut around =
            self.0.array_windows().filter(|[before, after]| (before.micros..after.micros).contains(&micros));
        let [before, after] =
            around.next().with_context(|| format!("it covers {first} to {last}, and not {moment}"))?;
        ensure!(around.next().is_none(), "the follower's clock was set back over {moment}: give a timestamp");
        let forward = before.at.tick() + micros.abs_diff(before.micros);
        let back = after.at.tick().saturating_sub(micros.abs_diff(after.micros));
        let [early, late] =
            [forward.min(back), forward.max(back)].map(|tick| Timestamp::from_tick(tick).clamp(before.at, after.at));
        let doubt = (late.tick() - early.tick()).min(after.micros.abs_diff(before.micros));
        ensure!(
            doubt <= MAX_DOUBT,
            "the follower was away at {moment}, and the cluster's clock jumped or stood still meanwhile: give a timestamp from {early} to {late}"
        );
        Ok(if late.tick() - early.tick() <= MAX_LATENESS { late } else { early })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pairs of seconds: on the wall, and of the oracle.
    fn at(readings: &[(i64, u64)], second: i64) -> Result<u64> {
        let reading = |&(wall, oracle): &(i64, u64)| Reading {
            micros: wall * 1_000_000,
            at: Timestamp::from_tick(oracle * 1_000_000),
        };
        let readings = Readings(readings.iter().map(reading).collect());
        readings.timestamp(Until::Moment(jiff::Timestamp::from_second(second)?)).map(|at| at.tick() / 1_000_000)
    }

    #[test]
    fn a_time_is_counted_from_the_readings_around_it_or_refused() {
        assert_eq!(at(&[(100, 5), (160, 65)], 130).unwrap(), 35);
        assert_eq!(at(&[(100, 5), (102, 30)], 101).unwrap(), 6, "a jump that the follower saw");
        assert!(at(&[(100, 5), (160, 95)], 130).unwrap_err().to_string().contains("give a timestamp from"));
        assert!(at(&[(100, 5), (110, 15), (104, 16), (120, 32)], 105).unwrap_err().to_string().contains("set back"));
        assert!([99, 161].iter().all(|&outside| at(&[(100, 5), (160, 65)], outside).is_err()));
    }

    #[test]
    fn times_are_read_as_people_write_them() {
        let noon = Until::Moment("2027-01-06T12:00:00Z".parse().unwrap());
        for text in ["2027-01-06T12:00:00Z", " 2027-01-06 13:00:00+01:00", "2027-01-06T12:00:00,000000000+00:00"] {
            assert_eq!(text.parse::<Until>().unwrap(), noon, "{text}");
        }
        assert_eq!("14:03".parse::<Until>().unwrap(), Until::TimeOfDay(jiff::civil::time(14, 3, 0, 0)));
        assert_eq!("20270106".parse::<Until>().unwrap(), Until::Timestamp(Timestamp(20_270_106)));
        assert!(["2027-01-06", "14:03+02:00", "14:03Z", "noon", ""].iter().all(|text| text.parse::<Until>().is_err()));
    }
}
