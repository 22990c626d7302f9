//! Has keepers watch their ranks' file calls, from when the job first needs that.

use std::ffi::OsString;

use causeway_keeper::{WatchPlan, Watched};
use causeway_membership::CopyId;
use causeway_wire::environment::CHANGES_VARIABLE;
use causeway_wire::{DomainId, SnapshotPolicy};

use super::Launcher;
use crate::job::processes::{Tag, watcher_name};
use crate::job::setup::Setting;

/// What ranks write there is their own node's, and travels in their images if it matters.
const NODES_OWN: [&str; 6] = ["/dev/shm", "/dev/hugepages", "/proc", "/sys", "/tmp", "/var/tmp"];

/// Each node has these too, but no image holds their files.
const NODES_PRIVATE: [&str; 2] = ["/dev", "/run"];

impl Launcher {
    pub fn watch_plan(&self, setting: &Setting, copy: CopyId, tag: &Tag) -> Option<WatchPlan> {
        let job = self.scope.known_replica()?;
        self.caches.follow(&job);
        let mut undo_scope = setting.direct_undo_scope();
        let own = [self.scope.node.state.directory(), &self.scope.node.library_directory]
            .map(OsString::from);
        let scratch = setting.scratch.iter().map(|it| it.root.clone().into());
        undo_scope.exempt.extend(own.into_iter().chain(NODES_OWN.map(OsString::from)));
        // Some systems have these links lead into `/run`.
        let targets = NODES_OWN.into_iter().flat_map(std::fs::canonicalize);
        undo_scope.exempt.extend(targets.map(OsString::from));
        undo_scope.exempt.extend(setting.served.iter().cloned().chain(scratch).map(OsString::from));
        undo_scope.private.extend(NODES_PRIVATE.map(OsString::from));
        // Elsewhere, all that a rank can change is temporary or goes through the console.
        let writes_directly = self.scope.node.follower.node().domain() == DomainId::HOME
            || !undo_scope.roots.is_empty();
        let seats = job.map().seats().iter().chain(job.joiners());
        let view = setting.view.as_ref().map(|_| OsString::from("/"));
        undo_scope.exempt.extend(view.clone());
        let may_be_left_behind = writes_directly && job.spec().settings.elastic;
        let lists_changes = job.snapshot_policy() != SnapshotPolicy::Off
            && setting.context.environment.iter().any(|(name, _)| name == CHANGES_VARIABLE);
        let cache_home = setting.context.environment.iter().rfind(|it| it.0 == "XDG_CACHE_HOME");
        Some(WatchPlan {
            name: watcher_name(tag.secret),
            watched: if writes_directly { Watched::Lookups } else { Watched::Names },
            undo_scope,
            state_directory: self.scope.node.state.directory().into(),
            mounts: setting.served.iter().map(OsString::from).chain(view).collect(),
            leases: writes_directly.then(|| self.leases.guard_plan()),
            nfs_roots: setting.network_roots.on_nfs.clone(),
            trust_mark: self.caches.mark(),
            histories: self.scope.histories(),
            temporary: causeway_temporary::Plan {
                directories: self.temporary.directories(setting),
                instances: tag.instances.clone(),
                agent: self.temporary.agent_plan(&tag.instances),
                member: copy.member.0,
                timeline: job.timeline().0,
                made_by: copy.made_by.0,
                is_restored: tag.restored,
                is_remote: setting.mounted_by.is_some(),
                is_small_host: seats
                    .into_iter()
                    .any(|seat| seat.member == copy.member && seat.host.is_small),
                cache_home: cache_home.map(|(_, path)| path.clone()),
            },
            timeline: job.timeline(),
            may_be_left_behind,
            at_once: tag.restored
                || may_be_left_behind
                // Its user namespace hides the user's other groups, unless its keeper answers for them.
                || !tag.instances.is_empty() && !rustix::process::geteuid().is_root()
                || self.temporary.is_parted(&tag.instances)
                || setting.mounted_by.is_some()
                || writes_directly && self.leases.are_in_use()
                || !setting.network_roots.on_nfs.is_empty() && !self.caches.mark().exists()
                || lists_changes
                || job.takes_snapshots()
                || !job.snapshots().is_empty(),
        })
    }
}
