//! Makes sure that a symbolic link in a temporary directory leads where it would, had no rank moved.
//!
//! Following a link is a look at it, and is over with the call. Links are compared by their text alone.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use causeway_access::Access;
use causeway_watch::Naming;

use super::{Guard, Objection, is_librarys};
use crate::counted::PathHash;
use crate::left_behind::Need;
use crate::report::link_digest;
use crate::{Origin, Report, Topic};

impl Guard {
    /// For the links on a call's way, wherever that ends.
    pub(super) fn before_following(
        &mut self,
        origin: Option<&Origin>,
        call: &Naming,
        links: Vec<PathBuf>,
    ) -> Result<(), Objection> {
        let mut seen = HashSet::new();
        for link in links.iter().filter(|&link| seen.insert(link)) {
            let root = self.plan.directories.checked_root_of(link).map(Path::to_owned);
            let Some(root) = root.filter(|root| root != link && !is_librarys(call)) else {
                continue;
            };
            if let Some(origin) = origin {
                self.check_link(origin, (&root, link))?;
            }
            self.writer.before_look(link);
        }
        Ok(())
    }

    pub(super) fn check_link(
        &mut self,
        origin: &Origin,
        (root, link): (&Path, &Path),
    ) -> Result<(), Objection> {
        let (is_away, is_own) =
            (self.has_left(origin, root), self.claimer.has_written(origin, link));
        let question = (is_away && !is_own).then(|| Topic {
            path: link.into(),
            digest: link_digest(link),
            moment: Some(self.writer.moment()),
            ..Topic::default()
        });
        let wish = self.claimer.wish(origin, link, Access::Look);
        let (grant, report) = match wish.is_some() || question.is_some() {
            true => self.claimer.apply(origin, Vec::from_iter(wish), question, |_| true)?,
            false => Default::default(),
        };
        if !is_away {
            return Ok(());
        }
        if is_own || grant.written.iter().any(|it| it == link) {
            self.hold_against_original(origin, (root, link), true, None);
            return Ok(());
        }
        let Some(report) = report.filter(|report| report.site == origin.site(root)) else {
            return self.staged.check_census((root, link), Need::Content, &mut self.writer);
        };
        report.unrecorded.iter().for_each(|error| self.writer.fail_to_note(link, error));
        if report.is_equal {
            report.sighting(link).inspect(|it| self.seals.note_equal(link, Some(it.seal)));
        } else if self.is_changed(link, &report) {
            return Err(Objection::Stop(format!(
                "it used the link {link:?}, which another process has changed or removed on the node \
                 that it has left; put that in the job's directory or under --files"
            )));
        }
        Ok(())
    }

    /// For a link that the first node does not have with the same text. It may be one that only this node ever had.
    fn is_changed(&self, link: &Path, report: &Report) -> bool {
        let was_there = self.seals.has(link) || self.staged.counted_seal(link).is_some();
        report.sighting(link).is_some() || was_there && report.lacks(PathHash::of(link))
    }
}
