//! Whether a path loses more than parity and the rate can make up for.
//!
//! Such a link still carries pings in time, while bulk data crawls. The router asks, so that it can
//! prefer another.

use std::time::Duration;

use crate::congestion::LOSS_MAX;

/// Loss is judged over at least this long, and this many datagrams.
const SPAN_MIN: Duration = Duration::from_millis(750);
const DATAGRAMS_MIN: u64 = 40;
/// A link that looks for its rate can overflow the path for one span.
const HEAVY_SPANS_MIN: u32 = 2;

/// Counts of a path's datagrams, or of TCP's segments, since some start.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub sent: u64,
    pub arrived: u64,
}

#[derive(Default)]
pub struct HeavyLoss {
    /// The report with which the present span began, and when it came.
    first: (Tally, Duration),
    heavy_spans: u32,
}

impl HeavyLoss {
    pub fn report(&mut self, tally: Tally, now: Duration) {
        let (first, since) = self.first;
        let sent = tally.sent - first.sent;
        if sent < DATAGRAMS_MIN || now < since + SPAN_MIN {
            return;
        }
        let received = tally.arrived.saturating_sub(first.arrived);
        let share_lost = 1.0 - received as f64 / sent as f64;
        // An avoided link carries few datagrams, and some of its spans are lucky.
        let share_max = if self.is_lasting() { LOSS_MAX / 3.0 } else { LOSS_MAX };
        self.heavy_spans =
            if share_lost > share_max { self.heavy_spans.saturating_add(1) } else { 0 };
        self.first = (tally, now);
    }

    /// The path has stood still for loss, and so sends too little to be judged by its counts. A new span begins.
    pub fn report_stall(&mut self, tally: Tally, now: Duration) {
        *self = Self { first: (tally, now), heavy_spans: HEAVY_SPANS_MIN };
    }

    pub fn is_lasting(&self) -> bool {
        self.heavy_spans >= HEAVY_SPANS_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each second, in which 100 datagrams leave and so many are lost.
    fn verdicts<const N: usize>(losses: [u64; N]) -> [bool; N] {
        let (mut loss, mut tally, mut now) =
            (HeavyLoss::default(), Tally::default(), Duration::ZERO);
        losses.map(|lost| {
            now += Duration::from_secs(1);
            tally.sent += 100;
            tally.arrived += 100 - lost;
            loss.report(tally, now);
            loss.is_lasting()
        })
    }

    #[test]
    fn an_overflow_and_loss_that_parity_covers_do_not_count() {
        assert_eq!(verdicts([90, 0, 60, 12, 12, 12]), [false; 6]);
    }

    #[test]
    fn a_stall_counts_at_once_and_until_a_whole_span_is_good() {
        let (mut loss, second) = (HeavyLoss::default(), Duration::from_secs(1));
        let all_of = |sent| Tally { sent, arrived: sent };
        loss.report_stall(all_of(100), second);
        loss.report(all_of(110), 2 * second);
        assert!(loss.is_lasting());
        loss.report(all_of(200), 3 * second);
        assert!(!loss.is_lasting());
    }

    #[test]
    fn heavy_loss_counts_from_its_second_span_until_it_has_all_but_ended() {
        assert_eq!(verdicts([0, 20, 20, 10, 2]), [false, false, true, true, false]);
    }
}
