//! `--until`, `--budget` and `--abandon-after`, as `grow` and `set` spell them.

use std::time::{Duration, Instant};

use anyhow::ensure;
use causeway_membership::{BoundsChange, Money, WallTime};
use jiff::{Timestamp, Zoned, civil};

use crate::request::duration;

/// No burst is meant to last longer. Such an end is a mistyped year or unit.
const LENGTH_MAX: Duration = Duration::from_secs(366 * 24 * 3600);

/// A bound's value, or nothing for `none`, which lifts the bound.
#[derive(Clone, Copy)]
struct OrNone<T>(Option<T>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    At(Timestamp),
    /// So long after the command began.
    After(Instant, Duration),
}

#[derive(Clone, Default, clap::Args)]
pub struct BoundOptions {
    /// Have the job home, and its machines stopped, by this time (06:00, 2027-01-11T06:00Z) or after this
    /// long (5400, 90m). `none` lifts that
    #[arg(long, value_name = "TIME|SECONDS", value_parser = or_none(|text| end(text, &Zoned::now())))]
    until: Option<OrNone<End>>,
    /// The same, before the burst has cost this much at the cluster file's prices
    #[arg(long, value_name = "AMOUNT", value_parser = or_none(amount), allow_negative_numbers = true)]
    budget: Option<OrNone<f64>>,
    /// Give up a cloud that has been cut off for this long, as `shrink --abandon` does [default: a cut is waited for]
    #[arg(long, value_name = "SECONDS", value_parser = or_none(duration))]
    abandon_after: Option<OrNone<Duration>>,
}

impl BoundOptions {
    /// Clap's names for them.
    pub const IDS: [&str; 3] = ["until", "budget", "abandon_after"];

    /// `now` is the leader's time.
    pub(super) fn resolve(&self, now: WallTime) -> anyhow::Result<BoundsChange> {
        let time = |end| match end {
            End::At(time) => WallTime(time.as_millisecond().max(0) as u64),
            // A length that ran out in the wait for a leader still binds, lest the burst be left with no end.
            End::After(began, length) => {
                WallTime(now.0 + length.saturating_sub(began.elapsed()).as_millis().max(1) as u64)
            }
        };
        let until = self.until.map(|until| until.0.map(time));
        ensure!(
            until.flatten().is_none_or(|until| until > now),
            "--until has passed, by the leading registrar's clock"
        );
        Ok(BoundsChange {
            until,
            budget: self.budget.map(|budget| budget.0.map(Money::new)),
            abandon_after: self.abandon_after.map(|time| time.0),
        })
    }

    /// Leaves one job its share of a budget that was given for several.
    pub(crate) fn divide_budget(&mut self, share: f64) {
        self.budget.iter_mut().flat_map(|budget| &mut budget.0).for_each(|amount| *amount *= share);
    }
}

fn or_none<T>(
    parse: fn(&str) -> Result<T, String>,
) -> impl Fn(&str) -> Result<OrNone<T>, String> + Clone {
    move |text| Ok(OrNone((text != "none").then(|| parse(text)).transpose()?))
}

fn amount(text: &str) -> Result<f64, String> {
    match text.parse() {
        Ok(amount @ 1e-6..=1e12) => Ok(amount),
        _ => {
            Err("expected an amount above 0 with no currency or commas, such as 250 or 99.50"
                .into())
        }
    }
}

/// A time with no offset is in the zone of `now`, and one with no date is the next such.
fn end(text: &str, now: &Zoned) -> Result<End, String> {
    let wrong = || {
        "expected a time such as 06:00 or 2027-01-11T06:00Z, or a length such as 5400 or 90m"
            .to_owned()
    };
    let next = |time: civil::Time| {
        let on = |date: civil::Date| date.to_datetime(time).to_zoned(now.time_zone().clone());
        let today = on(now.date())?;
        if today > *now { Ok(today) } else { on(now.date().tomorrow()?) }
    };
    let (length, end) = if !text.contains(':') {
        // 0600 is meant as a time of day.
        let is_padded = text.starts_with('0') && !text.starts_with("0.");
        let length = duration(text).ok().filter(|_| !is_padded).ok_or_else(wrong)?;
        (length, End::After(Instant::now(), length))
    } else {
        let zoned = if let Ok(time) = text.parse::<Timestamp>() {
            Ok(time.to_zoned(now.time_zone().clone()))
        } else if let Ok(time) = text.parse::<civil::DateTime>() {
            time.to_zoned(now.time_zone().clone())
        } else {
            civil::Time::strptime("%H:%M", text)
                .or_else(|_| civil::Time::strptime("%H:%M:%S", text))
                .and_then(next)
        };
        let time = zoned.map_err(|_| wrong())?.timestamp();
        let length = time.duration_since(now.timestamp()).try_into();
        (length.map_err(|_| format!("{time} has passed"))?, End::At(time))
    };
    (length <= LENGTH_MAX).then_some(end).ok_or("that is over a year from now".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<End, String> {
        end(text, &"2027-01-10T22:00-05:00[-05:00]".parse().unwrap())
    }

    #[test]
    fn a_time_is_local_and_the_next_such_unless_it_says_otherwise() {
        for (text, meant) in [
            ("06:00", "2027-01-11T11:00Z"),
            ("6:00", "2027-01-11T11:00Z"),
            ("23:30:15", "2027-01-11T04:30:15Z"),
            ("2027-01-12 06:00", "2027-01-12T11:00Z"),
            ("2027-01-12T06:00Z", "2027-01-12T06:00Z"),
            ("2027-01-12T06:00+01:00", "2027-01-12T05:00Z"),
        ] {
            assert_eq!(read(text), Ok(End::At(meant.parse().unwrap())), "{text}");
        }
        for text in ["5400", "90m"] {
            assert!(matches!(read(text), Ok(End::After(_, length)) if length.as_secs() == 5400));
        }
    }

    #[test]
    fn a_wrong_time_or_amount_is_an_error() {
        let past = "2027-01-10T06:00";
        for text in [
            "",
            "0",
            "0600",
            "25:00",
            "06:00Z",
            "6pm",
            "2027-01-12",
            past,
            "2072-01-11T06:00",
            "9y",
        ] {
            assert!(read(text).is_err(), "{text}");
        }
        for text in ["", "0", "-5", "$5", "1,000", "nan", "inf"] {
            assert!(amount(text).is_err(), "{text}");
        }
    }
}
