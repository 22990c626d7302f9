//! Decides which processors each of a node's ranks gets. This module does no I/O.

use causeway_wire::cores::{Allotment, Binding, Demand, Level, Place};

use crate::Topology;

/// One allotment for each demand, from all the jobs on the node.
pub fn deal(topology: &Topology, demands: &[Demand]) -> Vec<Allotment> {
    let total: u64 = demands.iter().map(|demand| u64::from(demand.cores.max(1))).sum();
    let is_crowded = total > u64::from(topology.offered);
    let cores = topology.places(Level::Core);
    let threads = topology.places(Level::HardwareThread);
    // A core's hardware threads are given apart only when whole cores do not go round.
    let finest = if total <= cores.len() as u64 { &cores } else { &threads };
    let node: Place = threads.concat();

    let (mut cores_before, mut groups_before) = (0, 0);
    let deal_one = |demand: &Demand| {
        let wanted = u64::from(demand.cores.max(1));
        let span = cores_before..cores_before + wanted;
        cores_before = span.end;
        let places = match demand.binding {
            // Ranks that share cores are left to the kernel, which gives an idle rank's time to the others.
            None if wanted == 1 || is_crowded || !topology.owns_its_processors() => Vec::new(),
            None => share(finest, span, total),
            Some(Binding { level: Level::None, .. }) => Vec::new(),
            Some(binding) if binding.counts_cores() => {
                let places = if binding.level == Level::Core { finest } else { &threads };
                share(places, span, total.max(places.len() as u64))
            }
            Some(Binding { level, count }) => {
                let groups = topology.places(level);
                let count = count.map_or(1, |count| count.get() as usize).min(groups.len());
                groups_before += count;
                groups.iter().cycle().skip(groups_before - count).take(count).cloned().collect()
            }
        };
        Allotment { places, node: node.clone(), is_crowded }
    };
    demands.iter().map(deal_one).collect()
}

/// The part of `places` that `span` is of `total`, and at least one.
fn share(places: &[Place], span: std::ops::Range<u64>, total: u64) -> Vec<Place> {
    let position = |at: u64| (at * places.len() as u64 / total) as usize;
    let (start, end) = (position(span.start), position(span.end));
    places.iter().take(end.max(start + 1)).skip(start).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two sockets of two cores, whose second hardware threads are numbered from 4.
    fn dealt(offered: u32, ranks: &[(u32, &str)]) -> Vec<(Place, bool)> {
        let groups = |at: u16| [at % 4 / 2, at % 4 / 2, at % 4 / 2, at % 4, at % 4, at];
        let mut processors: Vec<_> = (0..8).map(groups).collect();
        processors.sort_unstable();
        let demand = |&(cores, text): &(u32, &str)| Demand { cores, binding: text.parse().ok() };
        let demands: Vec<_> = ranks.iter().map(demand).collect();
        let allotments = deal(&Topology { processors, offered }, &demands);
        allotments.into_iter().map(|each| (each.places.concat(), each.is_crowded)).collect()
    }

    fn places(offered: u32, ranks: &[(u32, &str)]) -> Vec<Place> {
        dealt(offered, ranks).into_iter().map(|(place, _)| place).collect()
    }

    #[test]
    fn teams_get_whole_cores_of_their_own_and_single_threads_stay_free() {
        assert_eq!(places(8, &[(2, ""), (2, "")]), [[0, 4, 1, 5], [2, 6, 3, 7]]);
        assert_eq!(places(8, &[(1, ""), (7, "")]), [vec![], vec![4, 1, 5, 2, 6, 3, 7]]);
    }

    #[test]
    fn on_a_crowded_node_only_those_are_bound_that_ask() {
        assert_eq!(dealt(8, &[(8, ""), (8, "")]), [(vec![], true), (vec![], true)]);
        assert_eq!(places(8, &[(8, "core"), (8, "core")]), [[0, 4, 1, 5], [2, 6, 3, 7]]);
        assert!(places(8, &[(1, "core"); 20]).iter().all(|place| place.len() == 1));
    }

    #[test]
    fn each_level_gives_its_own_groups_in_turn() {
        assert_eq!(places(8, &[(1, "core"); 2]), [[0, 4], [1, 5]]);
        assert_eq!(places(8, &[(1, "hwthread"); 2]), [[0], [4]]);
        assert_eq!(places(8, &[(1, "socket"); 3]), [[0, 4, 1, 5], [2, 6, 3, 7], [0, 4, 1, 5]]);
        assert_eq!(places(8, &[(4, "none")]), [Place::new()]);
    }

    #[test]
    fn an_agent_that_offers_part_of_a_machine_binds_nobody_unasked() {
        assert_eq!(dealt(4, &[(2, "")]), [(vec![], false)]);
    }
}
