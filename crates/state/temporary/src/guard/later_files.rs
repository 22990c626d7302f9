//! Asks a rank's first node about what an inventory cannot know: a name that was staged on its own disk later, and the
//! bytes of a file that both nodes have. See `journal/writes-to-a-nodes-own-disk.md`.

use std::path::Path;

use causeway_watch::{AccessMode, CallKind, Intent, Naming};

use super::first_disks::{is_absent, place};
use super::{Guard, Objection, is_librarys, takes_name};
use crate::counted::{PathHash, version};
use crate::disk_report::{PIECE_BYTES, piece_digest};
use crate::inventory::may_be_staged;
use crate::{DiskReport, DiskTopic, Request};

impl Guard {
    /// The watcher shows a call again until its verdict comes quickly, so the first node is asked only once for each.
    pub fn begin_call(&mut self) {
        self.first_disks.reports.clear();
    }

    /// `replaces` says that the call takes the name whatever has it.
    pub(super) fn ask_first_disk(
        &mut self,
        call: &Naming,
        path: &Path,
        replaces: bool,
    ) -> Result<(), Objection> {
        let is_asked = self.first_disks.inventory().is_writable(path)
            && path.ancestors().all(|step| may_be_staged(step, &self.plan.directories))
            && !is_librarys(call);
        let missed = match is_asked {
            true => self.miss_on_first_disk(call, path, replaces)?,
            false => None,
        };
        match missed.filter(|_| !self.is_in_cache_home(call, path)) {
            None => Ok(()),
            Some(clause) => Err(Objection::Stop(format!(
                "it {clause} on the own disk of a node that it has left; \
                 name the directory with --scratch, or put the same there on every node"
            ))),
        }
    }

    fn miss_on_first_disk(
        &mut self,
        call: &Naming,
        path: &Path,
        replaces: bool,
    ) -> Result<Option<String>, Objection> {
        let absent = Vec::from_iter(path.ancestors().take_while(|step| is_absent(step)));
        if absent.iter().any(|step| self.first_disks.is_settled(step)) {
            return Ok(None);
        }
        // A look for what is not in a directory there needs none made.
        let is_look = matches!(call.intent, Intent::Look | Intent::List);
        if is_look && !absent.is_empty() && self.report_of(path, false, None) == DiskReport::Nothing
        {
            return Ok(None);
        }
        for &step in absent.iter().rev().filter(|&&step| step != path || !replaces) {
            let report = self.report_of(step, false, None);
            if matches!(
                report,
                DiskReport::Nothing | DiskReport::Directory { permissions: None, .. }
            ) {
                continue;
            }
            // A former neighbour tells of its name before it makes it, and one of the `mkdir` calls must still win.
            self.disks.foreign.check(&self.plan, call, path)?;
            let is_harmless = self.disks.foreign.knows(step)
                || matches!(report, DiskReport::Directory { permissions: Some(mode), .. } if place(step, mode).is_ok());
            if !is_harmless {
                return Ok(Some(format!("used {step:?}, which is")));
            }
        }
        if replaces || absent.is_empty() {
            self.first_disks.note_found(path);
        }
        let reads = call.kind == CallKind::Open && call.access != Some(AccessMode::WriteOnly);
        if (call.intent == Intent::List || takes_name(call)) && path.is_dir() {
            let DiskReport::Directory { names, .. } = self.report_of(path, true, None) else {
                return Ok(None);
            };
            let lacks = self.first_disks.lacks_any(path, names);
            Ok(lacks.then(|| format!("listed {path:?}, part of which is")))
        } else {
            let differs = reads && !replaces && self.differs_on_first_disk(path);
            Ok(differs.then(|| format!("opened {path:?}, which has other bytes")))
        }
    }

    /// Equal times spare the comparison. A file that has changed here since the inventory is a rank's, or a feed.
    fn differs_on_first_disk(&mut self, path: &Path) -> bool {
        let status = path.symlink_metadata().ok().filter(|it| it.is_file());
        let Some(own) = status.filter(|it| self.first_disks.is_untouched(path, it)) else {
            return false;
        };
        let DiskReport::File { bytes, version: theirs, .. } = self.report_of(path, false, None)
        else {
            return false;
        };
        let pair = (PathHash::of(path), version(&own), theirs);
        if theirs == version(&own) || self.first_disks.equal.contains(&pair) {
            return false;
        }
        // A file that cannot be read fails the call, and a node that has gone can tell no more.
        let differs = |piece| {
            piece_digest(path, bytes, piece).is_ok_and(|digest| {
                let report = self.report_of(path, false, Some((piece, digest)));
                matches!(report, DiskReport::File { has_piece: false, .. })
            })
        };
        let differs = bytes != own.len() || (0..bytes.div_ceil(PIECE_BYTES)).any(differs);
        self.first_disks.equal.extend((!differs).then_some(pair));
        differs
    }

    fn report_of(
        &mut self,
        path: &Path,
        lists: bool,
        piece: Option<(u64, [u8; 32])>,
    ) -> DiskReport {
        let origin = self.origin.as_deref().expect("only a parted host asks");
        let topic = DiskTopic { path: path.into(), lists, piece };
        if let Some((_, report)) = self.first_disks.reports.iter().find(|it| it.0 == topic) {
            return report.clone();
        }
        let question = Request::OwnDisk(Box::new((origin.clone(), topic.clone())));
        let report: DiskReport = self.plan.agent.ask(&question);
        self.first_disks.reports.push((topic, report.clone()));
        report
    }
}
