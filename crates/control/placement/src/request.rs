//! The words of a command line that name domains and ranks.

use std::ops::RangeInclusive;
use std::str::FromStr;

use crate::RANKS_MAX;

/// `east` or `east:100`: a domain, and perhaps a number of its nodes or ranks. A node's name may
/// stand for the domain's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Share {
    pub domain: String,
    pub count: Option<u32>,
}

impl FromStr for Share {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (domain, count) = match text.trim().split_once(':') {
            None => (text.trim(), None),
            Some((domain, count)) => match count.parse() {
                Ok(count @ 1..=RANKS_MAX) => (domain, Some(count)),
                _ => return Err(format!("{count:?} is not a count from 1 to {RANKS_MAX}")),
            },
        };
        if domain.is_empty() {
            return Err("expected DOMAIN or DOMAIN:COUNT, as in east:8".into());
        }
        Ok(Self { domain: domain.into(), count })
    }
}

impl std::fmt::Display for Share {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}", self.domain)?;
        self.count.map_or(Ok(()), |count| write!(f, ":{count}"))
    }
}

/// `3`, `8-15` or `0,4-7`: ranks of the job's first world, in its present epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ranks(pub Vec<RangeInclusive<u32>>);

impl Ranks {
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        self.0.iter().cloned().flatten()
    }
}

impl FromIterator<u32> for Ranks {
    fn from_iter<I: IntoIterator<Item = u32>>(ranks: I) -> Self {
        let mut ranges: Vec<RangeInclusive<u32>> = Vec::new();
        for rank in ranks {
            match ranges.last_mut() {
                Some(last) if *last.end() + 1 == rank => *last = *last.start()..=rank,
                _ => ranges.push(rank..=rank),
            }
        }
        Self(ranges)
    }
}

impl std::fmt::Display for Ranks {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for (at, range) in self.0.iter().enumerate() {
            write!(f, "{}{}", if at == 0 { "" } else { "," }, range.start())?;
            if range.end() > range.start() {
                write!(f, "-{}", range.end())?;
            }
        }
        Ok(())
    }
}

impl FromStr for Ranks {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            match (first.trim().parse(), last.trim().parse()) {
                (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
                _ => Err(format!("{part:?} is not a rank or a rising range such as 8-15")),
            }
        };
        text.split(',').map(range).collect::<Result<_, _>>().map(Self)
    }
}

/// `8-15:east`: ranks, and the domain that they go to. A node's name may stand for the domain's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Relocation {
    pub ranks: Ranks,
    pub target: String,
}

impl FromStr for Relocation {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once(':') {
            Some((ranks, target)) if !target.is_empty() => {
                Ok(Self { ranks: ranks.parse()?, target: target.into() })
            }
            _ => Err("expected RANKS:DOMAIN, as in 8-15:east".into()),
        }
    }
}

/// `east` or `8-15`: who leaves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Leaver {
    /// All of a domain's ranks, or that many of its last.
    Domain(Share),
    Ranks(Ranks),
}

impl FromStr for Leaver {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.bytes().all(|byte| byte.is_ascii_digit() || b",-".contains(&byte)) {
            text.parse().map(Self::Ranks)
        } else {
            text.parse().map(Self::Domain)
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn malformed_words_are_errors() {
        for text in ["", ":8", "east:", "east:0", "east:-1", "east:99999999999"] {
            assert!(text.parse::<Share>().is_err(), "{text}");
        }
        for text in ["8-15", "15-8:east", "8-:east", "1,,2:east", "3:"] {
            assert!(text.parse::<Relocation>().is_err(), "{text}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn ranks_read_back_as_printed(ranks in prop::collection::btree_set(0..64u32, 1..40)) {
            let printed = ranks.iter().copied().collect::<Ranks>().to_string();
            prop_assert!(printed.parse::<Ranks>().unwrap().iter().eq(ranks));
        }

        #[test]
        fn no_text_panics(text in "[0-9a-z:, é-]{0,12}") {
            let _ = (text.parse::<Leaver>(), text.parse::<Relocation>());
        }
    }
}
