//! What a registrar gives to Prometheus.

use causeway_membership::Jobs;
use causeway_mesh::Cluster;
use causeway_mesh::metrics::Metrics;
use causeway_wire::DomainId;

#[derive(Clone, Debug, Default)]
pub struct Gauges {
    pub leads: bool,
    /// Nothing while it recovers.
    pub(crate) jobs: Option<Jobs>,
    pub(crate) nodes: Vec<(DomainId, usize)>,
}

impl Gauges {
    pub fn metrics(&self, cluster: &Cluster) -> Metrics {
        let mut metrics = Metrics::default();
        metrics.add("registrar_leads", "Whether this registrar leads", &[], f64::from(self.leads));
        let caught_up = f64::from(self.jobs.is_some());
        metrics.add("registrar_caught_up", "Whether it may vote", &[], caught_up);
        for &(domain, count) in &self.nodes {
            let name = cluster.domain_name(domain);
            let labels = [("domain", name.as_str())];
            metrics.add("domain_nodes", "Nodes that can take ranks", &labels, count as f64);
            metrics.add(
                "domain_is_home",
                "0 for a cloud",
                &labels,
                f64::from(domain == DomainId::HOME),
            );
        }
        for job in self.jobs.iter().flat_map(Jobs::values) {
            let id = job.id().to_string();
            let labels = [("id", id.as_str()), ("name", job.spec().name.as_str())];
            metrics.add("job_epoch", "A job's current epoch", &labels, f64::from(job.epoch().0));
            let resizing = f64::from(job.attempt().is_some());
            metrics.add("job_resizing", "Whether a resize is in progress", &labels, resizing);
            for (domain, share) in job.footprint() {
                let domain = cluster.domain_name(domain);
                let labels = [labels[0], labels[1], ("domain", domain.as_str())];
                metrics.add("job_ranks", "A job's ranks in a domain", &labels, share.ranks as f64);
                metrics.add("job_nodes", "The nodes that hold them", &labels, share.nodes as f64);
            }
        }
        metrics
    }
}
