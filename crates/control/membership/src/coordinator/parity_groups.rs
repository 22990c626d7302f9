//! Divides a cloud's nodes into parity groups that outlive a third of them. `journal/mass-loss.md` has the reasons.
//!
//! Groups do not overlap, since a snapshot is lost with its unluckiest group, and so should have few.

use causeway_wire::NodeId;

/// Narrower groups would hold only replicas, and wider ones would save few bytes for many streams.
const NODES_MIN: usize = 6;
const NODES_MAX: usize = 32;
/// The chance that a random third of the cloud still takes the snapshot along.
const RISK_MAX: f64 = 0.01;
/// A shard's stream and label cost about as much as so many bytes more. `journal/tracing-the-proof.md` has the
/// measurement, of 330 kB. This is less, since an image's size is reported rounded down to a power of two.
const SHARD_OVERHEAD_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ParityGroups {
    count: usize,
    /// So many nodes of each group must live.
    pub data_shards: usize,
}

impl ParityGroups {
    /// The cheapest for images of about this size. There are at least four nodes.
    pub fn choose(nodes: usize, image_bytes: u64) -> Self {
        let counts = nodes.div_ceil(NODES_MAX)..=(nodes / NODES_MIN).max(1);
        let candidates = counts.filter_map(|count| {
            // Any two nodes may go, whatever the chances.
            let mut codes = (1..=nodes / count - 2).map(|data_shards| Self { count, data_shards });
            codes.rfind(|groups| groups.risk(nodes, nodes.div_ceil(3)) <= RISK_MAX)
        });
        let cost = |groups: &Self| {
            let shard_bytes = image_bytes / groups.data_shards as u64 + SHARD_OVERHEAD_BYTES;
            shard_bytes * (nodes - groups.count) as u64 / groups.count as u64
        };
        candidates.min_by_key(cost).expect("the widest groups with one data shard are safe enough")
    }

    /// The group of the node at this position, beginning with that node.
    pub fn around(self, ring: &[NodeId], at: usize) -> Vec<NodeId> {
        let mut group =
            Vec::from_iter(ring.iter().copied().skip(at % self.count).step_by(self.count));
        group.rotate_left(at / self.count);
        group
    }

    /// A bound on the chance that some group has too few nodes left, if `lost` go at random.
    fn risk(self, nodes: usize, lost: usize) -> f64 {
        let size = nodes / self.count;
        let draws = |left| combinations(nodes - lost, left) * combinations(lost, size - left);
        self.count as f64 * (0..self.data_shards).map(draws).sum::<f64>()
            / combinations(nodes, size)
    }
}

fn combinations(of: usize, taken: usize) -> f64 {
    (0..taken).map(|at| of.saturating_sub(at) as f64 / (at + 1) as f64).product()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use causeway_wire::DomainId;
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;

    use super::*;

    #[test]
    fn a_random_third_rarely_takes_a_group_and_large_images_cost_under_three_times_their_size() {
        let mut random = StdRng::seed_from_u64(1);
        for nodes in [4, 6, 7, 14, 18, 32, 33, 80, 240, 750] {
            let ring =
                Vec::from_iter((0..nodes).map(|at| NodeId::new(DomainId(1), &format!("{at}"))));
            for image_bytes in [1 << 20, 256 << 20] {
                let chosen = ParityGroups::choose(nodes, image_bytes);
                let groups = Vec::from_iter((0..chosen.count).map(|at| chosen.around(&ring, at)));
                assert!((0..nodes).all(|at| chosen.around(&ring, at)[0] == ring[at]));
                assert_eq!(groups.concat().len(), nodes);
                let is_fatal = |_: &_| {
                    let lost =
                        BTreeSet::from_iter(ring.choose_multiple(&mut random, nodes.div_ceil(3)));
                    let left =
                        |group: &[NodeId]| group.iter().filter(|it| !lost.contains(it)).count();
                    groups.iter().any(|group| left(group) < chosen.data_shards)
                };
                let fatal = (0..1000).filter(is_fatal).count();
                let sent = (nodes as f64 / chosen.count as f64 - 1.0) / chosen.data_shards as f64;
                println!(
                    "{nodes} nodes, {image_bytes} bytes: {chosen:?} sends {sent:.2}, {fatal} fatal"
                );
                assert!(fatal <= 20 && (image_bytes < 100 << 20 || sent < 3.0));
            }
        }
    }

    #[test]
    fn images_of_two_megabytes_are_coded_and_not_sent_whole_to_a_group() {
        for nodes in 20..=200 {
            let groups = ParityGroups::choose(nodes, 2 << 20);
            let sent = (nodes as f64 / groups.count as f64 - 1.0) / groups.data_shards as f64;
            assert!(sent < 3.8, "{nodes} nodes: {groups:?} sends {sent:.2}");
        }
    }

    #[test]
    fn every_size_of_cloud_has_groups() {
        for nodes in (4..200).chain([1500, 10_000]) {
            let groups = ParityGroups::choose(nodes, 1 << 30);
            assert!(nodes.div_ceil(groups.count) <= NODES_MAX);
        }
    }
}
