//! Deals the node's cores to the ranks of all its jobs.

use causeway_wire::local::ToRank;

use crate::node::Node;

impl Node {
    /// Tells each rank whose allotment has changed. A rank that is stopped keeps its share until it ends.
    pub fn deal_cores(&self) {
        let jobs = self.all_jobs();
        let mut tables: Vec<_> = jobs.iter().map(|job| job.processes.borrow_mut()).collect();
        let processes = tables.iter_mut().flat_map(|table| table.values_mut());
        let (demands, links): (Vec<_>, Vec<_>) = processes
            .filter(|process| !process.has_ended())
            .filter_map(|process| Some((process.demand?, process.link.as_mut())))
            .unzip();
        for (allotment, link) in
            causeway_cores::deal(&self.topology, &demands).into_iter().zip(links)
        {
            if let Some(link) = link.filter(|link| link.allotment.as_ref() != Some(&allotment)) {
                link.allotment = Some(allotment.clone());
                link.send(ToRank::Cores(allotment), None);
            }
        }
    }
}
