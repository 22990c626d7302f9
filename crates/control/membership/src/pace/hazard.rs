//! How soon a job should expect to lose a node. `journal/the-period.md` has the reasons.

use std::collections::VecDeque;
use std::time::Duration;

/// Until a loss is seen, a cloud's node is taken to live this long, so that 5% of them go in an hour.
const NODE_LIFE_GUESS: Duration = Duration::from_secs(20 * 3600);
/// A node at home is taken to be this much safer.
const HOME_NODES_PER_CLOUD_NODE: f64 = 100.0;
const EVENTS_REMEMBERED: usize = 8;
/// Notices that come within this time of the first are one wave.
const WAVE_TIME: Duration = Duration::from_secs(10);
/// A loss is expected for so many waves, and for one more after each that has brought none.
const WAVES_PER_LOSS_GUESS: f64 = 2.0;
/// Nothing speaks for new nodes, or for those beside one that has just died. They may be as bad as this.
const FEARED_GAP_MIN: Duration = Duration::from_secs(60);

/// The exposure at the start and at each event of one kind, newest first.
#[derive(Debug)]
struct Events(VecDeque<f64>);

impl Events {
    fn new() -> Self {
        Self([0.0].into())
    }

    fn note(&mut self, exposure: f64) {
        self.0.push_front(exposure);
        self.0.truncate(EVENTS_REMEMBERED + 1);
    }

    /// The least mean of the last few gaps. Each mean takes in the time since the last event, so it is quick to fall in a
    /// storm, and rises in a calm. The mean since the start counts the next event too: a first one has shown the
    /// guess wrong, and a period that is too long may save nothing at all.
    fn gap(&self, exposure: f64) -> Option<f64> {
        let starts = self.0.iter().enumerate().skip(1);
        let means = starts
            .map(|(gaps, &since)| (exposure - since) / (gaps + usize::from(since == 0.0)) as f64);
        means.reduce(f64::min)
    }
}

/// Times one job's losses and notices.
#[derive(Debug)]
pub struct Hazard {
    now: Duration,
    /// The job's nodes, counted as a cloud's.
    nodes: f64,
    /// Their seconds so far, added up. Events are timed by this, so their rate follows a resize at once.
    exposure: f64,
    losses: Events,
    waves: Events,
    last_wave: Option<Duration>,
    waves_since_loss: u32,
    /// How long the job has run since its last loss, or since its nodes in the clouds doubled.
    calm: Duration,
    /// The fewest that it has had since they did.
    proven_cloud_nodes: usize,
}

impl Hazard {
    pub fn new(now: Duration) -> Self {
        Self {
            now,
            nodes: 1.0,
            exposure: 0.0,
            losses: Events::new(),
            waves: Events::new(),
            last_wave: None,
            waves_since_loss: 0,
            calm: Duration::ZERO,
            proven_cloud_nodes: 0,
        }
    }

    /// The job has had this many nodes since the last call.
    pub fn advance(&mut self, now: Duration, home_nodes: usize, cloud_nodes: usize) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.now, now));
        self.nodes = cloud_nodes as f64 + home_nodes.max(1) as f64 / HOME_NODES_PER_CLOUD_NODE;
        self.exposure += self.nodes * elapsed.as_secs_f64();
        if cloud_nodes > 2 * self.proven_cloud_nodes {
            (self.calm, self.proven_cloud_nodes) = (Duration::ZERO, cloud_nodes);
        }
        self.proven_cloud_nodes = self.proven_cloud_nodes.min(cloud_nodes);
        self.calm += elapsed;
    }

    /// The ranks have stood still since the last call. No loss is noted then, so that time must not count either.
    pub fn skip(&mut self, now: Duration) {
        self.now = now;
    }

    /// Nodes that go together are one loss.
    pub fn note_loss(&mut self) {
        self.losses.note(self.exposure);
        (self.calm, self.waves_since_loss) = (Duration::ZERO, 0);
    }

    /// A cloud is taking one of the job's nodes back.
    pub fn note_notice(&mut self) {
        if self.last_wave.is_none_or(|began| self.now >= began + WAVE_TIME) {
            self.waves.note(self.exposure);
            self.last_wave = Some(self.now);
            self.waves_since_loss += 1;
        }
    }

    /// The time from one loss to the next, by the evidence.
    pub fn expected_gap(&self) -> Duration {
        let guess = NODE_LIFE_GUESS.as_secs_f64() + self.exposure;
        let by_losses = self.losses.gap(self.exposure).unwrap_or(guess);
        let waves_per_loss = WAVES_PER_LOSS_GUESS + f64::from(self.waves_since_loss);
        let by_waves = self.waves.gap(self.exposure).map(|gap| gap * waves_per_loss);
        Duration::from_secs_f64(by_waves.map_or(by_losses, |it| it.min(by_losses)) / self.nodes)
    }

    /// The shortest such time that the calm so far has not made unlikely. A job at home has nothing to fear.
    pub fn feared_gap(&self) -> Option<Duration> {
        (self.proven_cloud_nodes > 0).then(|| FEARED_GAP_MIN + self.calm)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected gap, in whole seconds, after so many more on 100 nodes.
    fn pass(hazard: &mut Hazard, seconds: u64) -> u64 {
        hazard.advance(hazard.now + Duration::from_secs(seconds), 0, 100);
        hazard.expected_gap().as_secs_f64().round() as u64
    }

    #[test]
    fn notices_foretell_a_loss_less_with_each_that_brings_none() {
        let mut hazard = Hazard::new(Duration::ZERO);
        assert_eq!(pass(&mut hazard, 60), 780);
        let gaps = [(); 12].map(|()| {
            hazard.note_notice();
            pass(&mut hazard, 60)
        });
        assert_eq!(gaps, [180, 240, 300, 360, 420, 480, 540, 600, 743, 810, 878, 945]);
    }

    #[test]
    fn a_wave_of_notices_counts_once() {
        let gap_after = |notices| {
            let mut hazard = Hazard::new(Duration::ZERO);
            pass(&mut hazard, 60);
            for second in 0..9 {
                (second < notices).then(|| hazard.note_notice());
                pass(&mut hazard, 1);
            }
            hazard.expected_gap()
        };
        assert_eq!(gap_after(9), gap_after(1));
    }
}
