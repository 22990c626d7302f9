//! The monitor's check of files that a rank maps from NFS.

use std::path::Path;

use causeway_temporary::Objection;
use causeway_watch::nfs;

use super::Observer;

impl Observer {
    /// An NFS client sends a mapped page whole, over what a neighbour has written to it through another client.
    pub(super) fn before_mapping(&mut self, file: &Path) {
        if self.may_map_on_nfs
            || self.plan.nfs_roots.is_empty()
            || !nfs::holds_path(file).unwrap_or(false)
        {
            return;
        }
        let file = file.read_link().unwrap_or_else(|_| file.into());
        if nfs::is_nodes_own(&file, Path::new(&self.plan.state_directory)) {
            return;
        }
        let plan = &self.plan.temporary;
        self.may_map_on_nfs = plan.agent.tie_by_mapping(plan.member, plan.made_by);
        if !self.may_map_on_nfs {
            let cause = format!(
                "it maps {} on NFS for writing, which could undo the writes of its host's ranks on other nodes; \
                 resume it with --hosts or --ppn that keep a host's ranks together, or run it with --ranks-per-host 1",
                file.display()
            );
            match self.temporary.is_arriving() {
                true => self.heed(Err(Objection::Irreversible(cause))),
                false => self.stop(&format!("a rank is stopped: {cause}")),
            }
        }
    }
}
