//! Chooses whom a keeper asks about a name: the rank's kin, and those that its origin's notices name.

use std::collections::{HashSet, VecDeque};
use std::path::{Path, PathBuf};

use super::Guard;
use crate::agent::{Inquiry, Request};
use crate::counted::PathHash;
use crate::notices::{Intention, Notice};
use crate::{Origin, Testimony, Topic};

/// Each new notice has this many earlier ones looked at, so those of names that have gone do not pile up.
const REVIEWED_PER_NOTICE: usize = 2;

#[derive(Default)]
pub struct Posted {
    names: VecDeque<PathBuf>,
    /// A rollback may bring these back, so their notices stay.
    pub in_images: HashSet<PathHash>,
}

impl Inquiry {
    /// Asks the kin's nodes afresh, and waits for all.
    pub(super) fn new(origin: Origin, topic: Topic) -> Self {
        Self {
            origin,
            topic,
            writer: None,
            needs_origin: false,
            may_lease: false,
            is_urgent: false,
        }
    }
}

impl Guard {
    pub(super) fn topic(&self, name: &Path, lists: bool) -> Topic {
        Topic { path: name.into(), lists, timeline: self.plan.timeline, ..Topic::default() }
    }

    /// For a name that the rank may be about to write. Nothing, while it has the directory that it began with.
    pub(super) fn notice(&self, name: &Path, is_tree: bool) -> Option<Notice> {
        let root = self.plan.directories.root_of(name)?;
        let site = self.origin.as_ref()?.site(root).filter(|&it| Some(it) != self.site(name))?;
        let (mut posted, mut withdrawn) = (self.posted.borrow_mut(), Vec::new());
        for _ in 0..REVIEWED_PER_NOTICE {
            let Some(earlier) = posted.names.pop_front() else { break };
            if posted.in_images.contains(&PathHash::of(&earlier)) {
                continue;
            } else if self.plan.directories.root_of(&earlier) == Some(root)
                && self.journal.claimants(&earlier).is_empty()
                && self.is_free(&earlier)
            {
                withdrawn.push(earlier.into());
            } else if earlier != name {
                posted.names.push_back(earlier);
            }
        }
        posted.names.push_back(name.into());
        Some(Notice { is_tree, withdrawn, ..Notice::of(self.plan.member, site) })
    }

    /// For a lock, for a directory that the rank makes, copies or removes, or for what that holds.
    pub(super) fn ask(&self, inquiry: Inquiry) -> Testimony {
        let Topic { path, lists, .. } = &inquiry.topic;
        let notice = (!lists).then(|| self.notice(path.as_ref(), false)).flatten();
        self.ask_after(notice, inquiry)
    }

    /// Asks no other node.
    pub(super) fn ask_origin(&self, name: &Path, notice: Option<Notice>) -> Testimony {
        let Some(mut origin) = self.origin.clone() else { return Testimony::default() };
        origin.kin.clear();
        let inquiry =
            Inquiry { needs_origin: true, ..Inquiry::new(origin, self.topic(name, false)) };
        self.plan
            .agent
            .ask(&Request::Inquire(inquiry.into(), Intention { lacks_way: false, notice }))
    }

    pub(super) fn ask_after(&self, notice: Option<Notice>, mut inquiry: Inquiry) -> Testimony {
        let path = PathBuf::from(&inquiry.topic.path);
        let (site, root) = (self.site(&path), self.plan.directories.root_of(&path));
        let began = root.and_then(|root| inquiry.origin.site(root));
        let lacks_way = !path.parent().is_some_and(Path::is_dir);
        let ask = |inquiry: Inquiry, notice| -> Testimony {
            self.plan.agent.ask(&Request::Inquire(inquiry.into(), Intention { lacks_way, notice }))
        };
        inquiry.is_urgent = inquiry.is_urgent && self.has_no_rival(&inquiry.topic);
        if inquiry.origin.shared_site(&path).is_none() {
            return ask(inquiry, notice).apart_from(site);
        }
        inquiry.needs_origin = site != began;
        let (first, writers) = if inquiry.needs_origin {
            let testimony = ask(Inquiry { writer: None, ..inquiry.clone() }, notice);
            let writers = testimony.writers_on(inquiry.origin.node);
            (Some(testimony), writers)
        } else {
            (None, self.journal.writers(&inquiry.topic, lacks_way).ok())
        };
        let mut sharers = writers.clone().unwrap_or_default();
        sharers.remove(&self.plan.member);
        // Only its kin know whom to tell that a lease has ended.
        inquiry.may_lease &= sharers.is_empty();
        sharers.retain(|&it| inquiry.origin.kin.insert(it));
        let testimony = first.filter(|_| sharers.is_empty()).unwrap_or_else(|| ask(inquiry, None));
        Testimony { sharers, lacks_notices: writers.is_none(), ..testimony }.apart_from(site)
    }

    /// Counts those as kin, during a removal, who have the name or any in it by way of a shared disk.
    pub(super) fn with_sharers<T>(
        &mut self,
        name: &Path,
        remove: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let Some(origin) = self.origin.clone().filter(|it| it.shared_site(name).is_some()) else {
            return remove(self);
        };
        let inquiry = Inquiry::new(origin.clone(), self.topic(name, true));
        let sharers = self.ask(inquiry).sharers;
        self.origin.iter_mut().for_each(|it| it.kin.extend(&sharers));
        let outcome = remove(self);
        self.origin = Some(origin);
        outcome
    }

    /// Whether no other rank can have the name. While a founder stays on its node, all its kin's notices come here.
    fn has_no_rival(&self, topic: &Topic) -> bool {
        let is_own = |writer: &u32| *writer == self.plan.member;
        self.plan.made_by == 0
            && !self.plan.is_restored
            && self.journal.writers(topic, false).is_ok_and(|writers| writers.iter().all(is_own))
    }
}
