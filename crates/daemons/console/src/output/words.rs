//! Which of a line's words look like measurements, and of what.

/// A whole number before a unit, or in one word with it, is a measurement.
const TIME_UNITS: [&str; 11] =
    ["ns", "us", "ms", "msec", "s", "sec", "secs", "seconds", "min", "minutes", "elapsed"];
const SIZE_UNITS: [&str; 6] = ["kb", "mb", "gb", "kib", "mib", "gib"];

/// So many digits are the time since 1970.
const TIMESTAMP_DIGITS: usize = 10;

#[derive(Clone, Copy, PartialEq)]
pub enum Measure {
    Duration,
    Clock,
    /// Of the clock that follows it.
    Date,
    Other,
}

pub fn has_digit(word: &[u8]) -> bool {
    word.iter().any(u8::is_ascii_digit)
}

fn has_between_digits(word: &[u8], marks: &[u8]) -> bool {
    word.windows(3)
        .any(|it| it[0].is_ascii_digit() && marks.contains(&it[1]) && it[2].is_ascii_digit())
}

fn letters(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|byte| !byte.is_ascii_alphabetic())
}

/// What `name` is a unit of in this line. Where there is a `max`, a `min` is no minute.
fn unit(name: &[u8], line: &[u8]) -> Option<Measure> {
    let is = |unit: &&str| name.eq_ignore_ascii_case(unit.as_bytes());
    if is(&"min") && letters(line).any(|it| it.eq_ignore_ascii_case(b"max")) {
        None
    } else if TIME_UNITS.iter().any(is) {
        Some(Measure::Duration)
    } else {
        SIZE_UNITS.iter().any(is).then_some(Measure::Other)
    }
}

fn measure(word: &[u8], next: &[u8], line: &[u8]) -> Option<Measure> {
    let unit_in = |word| letters(word).find_map(|name| unit(name, line));
    let is_timestamp =
        word.split(|byte| !byte.is_ascii_digit()).any(|it| it.len() >= TIMESTAMP_DIGITS);
    if has_between_digits(word, b":") {
        Some(Measure::Clock)
    } else if has_between_digits(word, b"-/") && has_between_digits(next, b":") {
        Some(Measure::Date)
    } else {
        unit_in(word)
            .or_else(|| unit_in(next).filter(|_| !has_digit(next)))
            .or((is_timestamp || has_between_digits(word, b".")).then_some(Measure::Other))
    }
}

pub fn split(text: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
    let words = text.split(|byte| byte.is_ascii_whitespace() || b",;|[]()".contains(byte));
    words.filter(|word| !word.is_empty())
}

/// The unit of a line like `time (us): 10123`, which ends with a unit and then its only number.
fn unit_before_number(text: &[u8]) -> Option<Measure> {
    let parts = split(text).flat_map(|word| word.split(|byte| b":=".contains(byte)));
    let mut parts = parts.filter(|part| !part.is_empty()).rev();
    parts.next().filter(|last| has_digit(last))?;
    unit(parts.next()?, text).filter(|_| !parts.any(has_digit))
}

/// Each word, and what it seems to measure.
pub fn words(text: &[u8]) -> impl Iterator<Item = (&[u8], Option<Measure>)> {
    let (mut words, unit) = (split(text).peekable(), unit_before_number(text));
    std::iter::from_fn(move || {
        let (word, next) = (words.next()?, words.peek().copied().unwrap_or_default());
        Some((word, has_digit(word).then(|| unit.or_else(|| measure(word, next, text))).flatten()))
    })
}

/// Whether its only measurement is a duration.
pub fn is_timer(text: &[u8]) -> bool {
    words(text).filter_map(|(_, measure)| measure).eq([Measure::Duration])
}

/// Whether it is like `INFO 03:15:07 model time 0.25`: a logger's clock, one more measurement, and then only durations.
pub fn is_stamped(text: &[u8]) -> bool {
    let measures = words(text).map(|(_, measure)| measure);
    let mut measures = measures.filter(|&it| it != Some(Measure::Date));
    let has_stamp = measures.by_ref().take(2).flatten().next() == Some(Measure::Clock);
    let mut rest = measures.flatten();
    has_stamp
        && rest.next().is_some_and(|it| it != Measure::Duration)
        && rest.all(|it| it == Measure::Duration)
}
