//! Has keepers watch their ranks' file calls, from when the job first needs that.

use std::ffi::OsString;

use causeway_keeper::{WatchPlan, Watched};
use causeway_membership::CopyId;
use causeway_wire::local::Question;
use causeway_wire::{Digest, DomainId, codec};
use futures::future::try_join_all;

use crate::job::LocalJob;
use crate::job::process::Tag;
use crate::job::setting::Setting;

/// What ranks write there is their own node's, and travels in their images if it matters.
const NODES_OWN: [&str; 6] = ["/dev/shm", "/dev/hugepages", "/proc", "/sys", "/tmp", "/var/tmp"];

/// Each node has these too, but no image holds their files.
const NODES_PRIVATE: [&str; 2] = ["/dev", "/run"];

/// Any user can list the names of sockets, so this must not give the ticket's secret away.
fn watcher_name(secret: u64) -> u64 {
    let digest = codec::encode(&Digest::default().chain(&("watcher", secret)));
    u64::from_le_bytes(std::array::from_fn(|at| digest[at]))
}

impl LocalJob {
    pub fn watch_plan(&self, setting: &Setting, copy: CopyId, tag: &Tag) -> Option<WatchPlan> {
        let job = self.replica.borrow().clone()?;
        let mut places = setting.direct_places();
        let own = [self.node.state.directory(), &self.node.library_directory].map(OsString::from);
        let scratch = setting.context.scratch.iter().flat_map(std::fs::canonicalize);
        places.exempt.extend(own.into_iter().chain(NODES_OWN.map(OsString::from)));
        // Some systems have these links lead into `/run`.
        let targets = NODES_OWN.into_iter().flat_map(std::fs::canonicalize);
        places.exempt.extend(targets.map(OsString::from));
        places.exempt.extend(setting.served.iter().cloned().chain(scratch).map(OsString::from));
        places.private.extend(NODES_PRIVATE.map(OsString::from));
        // Elsewhere, all that a rank can change is temporary or goes through the console.
        let writes_directly =
            self.node.follower.node().domain() == DomainId::HOME || !places.roots.is_empty();
        let view = setting.view.as_ref().map(|_| "/".into());
        Some(WatchPlan {
            name: watcher_name(tag.secret),
            watched: if writes_directly { Watched::Lookups } else { Watched::Names },
            places,
            state_directory: self.node.state.directory().into(),
            mounts: setting.served.iter().map(OsString::from).chain(view).collect(),
            leases: writes_directly.then(|| self.guard_plan()),
            temporary: causeway_temporary::Plan {
                directories: self.temporary_directories(setting),
                instances: tag.instances.clone(),
                agent: self.agent_plan(),
                member: copy.member.0,
                timeline: job.timeline().0,
                made_by: copy.made_by.0,
                is_restored: tag.restored,
                is_remote: setting.mounted_by.is_some(),
            },
            timeline: job.timeline(),
            at_once: tag.restored
                || setting.mounted_by.is_some()
                || writes_directly && self.has_leases()
                || job.takes_snapshots()
                || !job.snapshots().is_empty(),
        })
    }

    /// Returns once no file call or command of these running copies goes unseen, or says why one may.
    pub async fn watch_ranks(&self, copies: &[CopyId]) -> Result<(), String> {
        let one = async |&copy: &CopyId| {
            let asked = self.with_process(copy, |process| {
                let question = Question::Watch(watcher_name(process.tag().secret));
                (!process.is_watched).then(|| process.ask(question))
            });
            let Some(answer) = asked.flatten() else { return Ok(()) };
            let answer = answer.await.map_err(|_| "it has ended".to_owned());
            let verdict = answer.and_then(|answer| {
                codec::decode::<Result<(), String>>(&answer).map_err(|error| error.to_string())?
            });
            self.with_process(copy, |process| process.is_watched = verdict.is_ok());
            verdict.map_err(|cause| format!("its file calls cannot be watched: {cause}"))
        };
        try_join_all(copies.iter().map(one)).await.map(drop)
    }
}
