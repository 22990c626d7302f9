//! Gets each use of a name granted by the console's table, unless an earlier grant covers it.

use std::collections::VecDeque;
use std::path::Path;

use causeway_access::{
    Access, ClaimMode, Claimant, Claims, Clash, Grant, Request as Wish, TemporaryName,
};

use super::{Objection, Plan};
use crate::agent::{Answer, Application, Request};
use crate::origin::{directory_id, site_of};
use crate::{AgentPlan, Directories, Origin, Report, Topic};

/// Each new name has this many earlier ones looked at, so the claims on those that have gone do not pile up.
const REVIEWED_PER_NAME: usize = 2;

pub struct Claimer {
    pub claimant: Claimant,
    agent: AgentPlan,
    directories: Directories,
    is_small_host: bool,
    /// The claims that this process has been granted.
    granted: Claims,
    has_applied: bool,
    /// The names that it has made since it was last copied, and that no image can therefore hold.
    made: VecDeque<TemporaryName>,
}

impl Claimer {
    pub fn new(plan: &Plan) -> Self {
        Self {
            claimant: Claimant { member: plan.member, made_by: plan.made_by },
            agent: plan.agent.clone(),
            directories: plan.directories.clone(),
            is_small_host: plan.is_small_host,
            granted: Claims::default(),
            has_applied: false,
            made: VecDeque::new(),
        }
    }

    pub fn note_copied(&mut self) {
        self.made.clear();
    }

    /// Nothing, if the path is not temporary or this process may go on without asking.
    pub fn wish(&self, origin: &Origin, path: &Path, access: Access) -> Option<Wish> {
        let root = self.directories.checked_root_of(path)?;
        let (name, depth) = (origin.name(root, path), path.iter().count() - root.iter().count());
        let is_covered = self.granted.cover(&name, access) && has_way(path)
            || depth == 0 && access == Access::Look;
        (!is_covered).then(|| Wish { name, depth, directory: directory_id(site_of(root)), access })
    }

    /// Whether this process has written the name, so that nobody else's file matters.
    pub fn has_written(&self, origin: &Origin, path: &Path) -> bool {
        let name = self.directories.root_of(path).map(|root| origin.name(root, path));
        name.is_some_and(|name| self.granted.mode(&name) == Some(ClaimMode::Write)) && has_way(path)
    }

    /// `is_pending` says whether a call that makes a name may not have run yet.
    pub fn apply(
        &mut self,
        origin: &Origin,
        requests: Vec<Wish>,
        topic: Option<Topic>,
        is_pending: impl Fn(&Path) -> bool,
    ) -> Result<(Grant, Option<Report>), Objection> {
        let is_free = |name: &TemporaryName| name.path().symlink_metadata().is_err();
        let makes = |it: &&Wish| matches!(it.access, Access::Write | Access::MakeDirectory { .. });
        let new = requests.iter().filter(makes).map(|it| it.name.clone()).filter(is_free);
        let (mut new, mut freed) = (Vec::from_iter(new), Vec::new());
        for _ in 0..self.made.len().min(REVIEWED_PER_NAME * new.len()) {
            let name = self.made.pop_front().expect("there are so many");
            match is_free(&name) && !is_pending(name.path()) && !new.contains(&name) {
                true => freed.push(name),
                false => self.made.push_back(name),
            }
        }
        // The table may release them, and its answer may be lost.
        freed.iter().for_each(|name| self.granted.remove(name));
        let is_first = !requests.is_empty() && !std::mem::replace(&mut self.has_applied, true);
        let listed = requests.iter().find(|it| it.access == Access::List).map(|it| it.name.clone());
        let application = Application { claimant: self.claimant, freed, requests, is_first };
        let question = topic.map(|topic| Box::new((origin.clone(), topic)));
        let Answer { ruling, report } = self.agent.ask(&Request::Claim(application, question));
        let grant = ruling
            .verdict
            .map_err(|clash| self.explain(&clash, listed.as_ref().map(TemporaryName::path)))?;
        let here: Vec<_> =
            self.directories.sites().into_iter().map(Some).map(directory_id).collect();
        // The directories that lead to a free name may not have been made here yet.
        let brought = ruling.brought.into_iter();
        self.granted.extend(brought.filter(|it| here.contains(&it.1.directory) && !is_free(&it.0)));
        self.granted.extend(grant.claims.clone());
        new.retain(|name| !grant.written.contains(&name.path));
        self.made.extend(new);
        Ok((grant, report))
    }

    /// Reuniting the two ranks would be the gentler answer, and would begin here.
    fn explain(&self, Clash { path, member, mode }: &Clash, listed: Option<&Path>) -> Objection {
        let deed = if *mode == ClaimMode::Write { "written" } else { "read" };
        let cause = match *member == self.claimant.member {
            true => "which it has changed on another node in a way that could not follow it".into(),
            false => format!(
                "which member {member} has {deed} on another node, and the two began with one directory"
            ),
        };
        let root = self.directories.root_of(path.as_ref()).unwrap_or(path.as_ref());
        let serve = match self.directories.common.iter().any(|common| common == root) {
            true => "put it in the job's directory or under --files".into(),
            false => {
                format!("put it under --files, or leave --scratch out if all nodes share {root:?}")
            }
        };
        let apart =
            if self.is_small_host { "" } else { ", or start the job with --ranks-per-host 1" };
        let is_inside = |listed: &&Path| Path::new(path).parent() == Some(listed);
        let what =
            listed.filter(is_inside).map_or("used".into(), |it| format!("listed {it:?} and so"));
        Objection::Stop(format!("it {what} {path:?}, {cause}; {serve}{apart}"))
    }
}

/// A claim's call may have failed for want of a directory, which another node has made since.
fn has_way(path: &Path) -> bool {
    path.parent().is_some_and(Path::is_dir)
}
