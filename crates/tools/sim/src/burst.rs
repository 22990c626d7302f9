//! Hours of a burst among dying nodes, and the share of its speed that is left.
//!
//! The leader and the relays' aggregators are the real code, so they choose the period, the holders, when a node
//! is given up and what the job goes back to. A node is only a heartbeat and a vote, which comes when
//! [`Costs`] says so. A lost node returns after a while, as a spare.

mod cluster;
mod work;

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use self::cluster::Cluster;
use self::work::Work;
pub use self::work::{Costs, Tally};

/// Also the time that a message takes to cross the wide area.
const STEP: Duration = Duration::from_micros(31_250);

#[derive(Clone, Debug)]
pub struct Burst {
    pub seed: u64,
    /// Each has one rank.
    pub home_nodes: usize,
    /// In two clouds.
    pub cloud_nodes: usize,
    pub spares_each: usize,
    pub span: Duration,
    /// The mean time from one loss to the next. They come at random.
    pub loss_gap: Duration,
    pub nodes_per_loss: usize,
    pub replacement_time: Duration,
    /// A fixed period, in place of the one that follows the losses.
    pub period: Option<Duration>,
    pub costs: Costs,
}

impl Default for Burst {
    fn default() -> Self {
        Self {
            seed: 0,
            home_nodes: 500,
            cloud_nodes: 1500,
            spares_each: 16,
            span: Duration::from_secs(4 * 3600),
            loss_gap: Duration::from_secs(60),
            nodes_per_loss: 1,
            replacement_time: Duration::from_secs(60),
            period: None,
            costs: Costs::measured(2.0),
        }
    }
}

impl Burst {
    /// The losses and the tally begin once home has a copy, as after a move out. An error is the job's failure.
    pub fn run(&self) -> Result<Tally, String> {
        let random = &mut SmallRng::seed_from_u64(self.seed);
        let gap =
            |random: &mut SmallRng| self.loss_gap.mul_f64(-(1.0 - random.random::<f64>()).ln());
        let (mut cluster, mut work) = (Cluster::new(self), Work::default());
        while cluster.job().home_copy().is_none() {
            cluster.step(Costs { sending_home: Duration::ZERO, ..self.costs });
            work.step(cluster.job(), true, self.costs);
            assert!(cluster.now < self.span, "the job never gets a snapshot");
        }
        work.begin_tally();
        let (end, mut next_loss) = (cluster.now + self.span, cluster.now + gap(random));
        while cluster.now < end {
            if cluster.now >= next_loss {
                next_loss += gap(random);
                for node in cluster.busy_cloud_nodes().choose_multiple(random, self.nodes_per_loss)
                {
                    cluster.lose(node, self.replacement_time);
                    work.tally.nodes_lost += 1;
                }
            }
            cluster.step(self.costs);
            work.step(cluster.job(), cluster.has_all_hosts(), self.costs);
            cluster.job().failure().map_or(Ok(()), Err)?;
        }
        Ok(work.tally)
    }
}
