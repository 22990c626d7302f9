//! The anti-replay window of RFC 4303, section 3.4.3, as the ring of words of RFC 6479.

const WORD_BITS: u64 = u64::BITS as u64;
/// A datagram may be overtaken by some 4,000 others, which is ten times what a pair has in flight.
const WORDS: u64 = 64;

/// Which of a session's recent datagrams have been accepted.
pub struct ReplayWindow {
    newest_word: u64,
    seen: [u64; WORDS as usize],
}

impl ReplayWindow {
    pub fn new() -> Self {
        Self { newest_word: 0, seen: [0; WORDS as usize] }
    }

    /// Notes the number of an authentic datagram. Returns `false` if it was seen before, or is too old to tell.
    pub fn accept(&mut self, number: u64) -> bool {
        let (word, bit) = (number / WORD_BITS, 1 << (number % WORD_BITS));
        if word + WORDS <= self.newest_word {
            return false;
        }
        for passed in (self.newest_word + 1..=word).take(WORDS as usize) {
            self.seen[(passed % WORDS) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word);
        let seen = &mut self.seen[(word % WORDS) as usize];
        std::mem::replace(seen, *seen | bit) & bit == 0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_accepts_each_recent_number_once_and_no_number_twice() {
        let (mut random, mut window) = (StdRng::seed_from_u64(0), ReplayWindow::new());
        let (mut accepted, mut newest) = (BTreeSet::new(), 0u64);
        for _ in 0..100_000 {
            let reach = [3, 200, 10_000][random.random_range(0..3)];
            let number = (newest + reach / 2).saturating_sub(random.random_range(0..=reach));
            let is_recent = number + (WORDS - 1) * WORD_BITS >= newest;
            if window.accept(number) {
                assert!(accepted.insert(number));
            } else {
                assert!(accepted.contains(&number) || !is_recent);
            }
            newest = newest.max(number);
        }
    }
}
