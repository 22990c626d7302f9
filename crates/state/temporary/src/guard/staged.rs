//! Makes sure that a rank which has left its first node misses nothing that a job script has put there.

use std::collections::HashSet;
use std::fs::{self, DirBuilder, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use causeway_checkpoint::temporary::Entry;

use super::Objection;
use super::manifest::Manifest;
use super::recording::JournalWriter;
use crate::counted::{Counted, Kind, PathHash};
use crate::left_behind::{LeftBehind, Need, make_directory};
use crate::report::{Found, Report, way};
use crate::{Covered, Directories};

#[derive(Default)]
pub struct StagedFiles {
    pub covered: Covered,
    left_behind: LeftBehind,
    /// The offered files that could not be put in place.
    unplaced: HashSet<PathHash>,
    /// The node's own files that were found to hold what their namesakes on the first node do.
    proved: HashSet<PathHash>,
}

impl StagedFiles {
    pub fn release(&mut self, manifest: &Manifest, directories: &Directories) {
        let sites = directories.sites();
        let counted = manifest.records().filter_map(Counted::parse);
        let mut elsewhere: Vec<_> = counted.filter(|it| !sites.contains(&it.site)).collect();
        // A directory that came as an input has brought none of its names.
        let mut settled = manifest.hashes(Entry::HeldInput);
        elsewhere
            .iter()
            .filter(|it| it.kind.is_directory())
            .for_each(|it| _ = settled.remove(&it.name));
        let own = [Entry::Version, Entry::Removed, Entry::HeldOutput];
        settled.extend(own.into_iter().flat_map(|entry| manifest.hashes(entry)));
        // What has the name of one of these here is another file, even if it agrees in size and time.
        self.unplaced.extend(manifest.hashes(Entry::Unplaced));
        let unlike = elsewhere.iter_mut().filter(|it| it.kind == Kind::File);
        unlike.filter(|it| self.unplaced.contains(&it.name)).for_each(|it| it.version = 0);
        self.left_behind = LeftBehind::new(elsewhere, settled);
    }

    /// A restore makes the directories that lead to its files private, since no image describes them.
    pub fn describe_ways(&self, placed: &[&Path], writer: &mut JournalWriter) {
        let ways: HashSet<_> = placed.iter().flat_map(|path| path.ancestors().skip(1)).collect();
        for way in ways {
            if let Some(mode) = self.left_behind.mode_of_directory(way)
                && writer.has_placed(way)
                && fs::set_permissions(way, Permissions::from_mode(mode)).is_ok()
            {
                writer.note_placed(way);
            }
        }
    }

    /// For a name whose state here is a rank's doing.
    pub fn settle(&mut self, name: &Path) {
        self.left_behind.settle(name);
    }

    /// A restore opens the files that its agent has found equal on this node, and an instance may cover those.
    pub fn uncover(&self, (root, name): (&Path, &Path), writer: &mut JournalWriter) {
        let own = self.covered.reach(root, name).filter(|own| own.is_file() && !name.exists());
        if let Some((own, parent)) = own.zip(name.parent()) {
            let _ = DirBuilder::new().recursive(true).create(parent);
            let _ = writer.journal.layout.copy_in(&own, name).map(|()| writer.note_placed(name));
        }
    }

    pub fn check_census(
        &self,
        (root, name): (&Path, &Path),
        need: Need,
        writer: &mut JournalWriter,
    ) -> Result<(), Objection> {
        if self.left_behind.is_empty() {
            return Ok(());
        }
        let allows = |need, writer: &mut JournalWriter| {
            self.left_behind.allows(root, name, need, |directory| writer.note_placed(directory))
        };
        // The node's own file may stand in for one that stayed.
        let is_alike = |own: &Path| {
            let found = Found::at(own).filter(|_| own.is_file());
            found.is_some_and(|found| self.left_behind.has_counted(PathHash::of(name), found))
        };
        if !allows(need, writer) {
            if allows(Need::Way, writer)
                && self.covered.reach(root, name).is_some_and(|it| is_alike(&it))
            {
                self.uncover((root, name), writer);
            }
            if !allows(need, writer) {
                return Err(stayed(name, need));
            }
        }
        Ok(())
    }

    pub fn counted_seal(&self, name: &Path) -> Option<u64> {
        self.left_behind.staged(name).map(|counted| counted.seal)
    }

    /// For the first change to a staged file, of which the rank has brought `known` names. On the first node it would
    /// have shown under every other name too. The report is newer than the census, but that node may be off.
    pub fn check_links(
        &self,
        name: &Path,
        known: u64,
        report: Option<&Report>,
    ) -> Result<(), Objection> {
        let links = match report {
            Some(report) => report.sighting(name).map(|it| it.links),
            None => self.left_behind.staged(name).map(|it| it.links),
        };
        match links {
            // A symbolic link or a pipe would have passed the bytes on.
            Some(0) if Found::at(name).is_none() => Err(stayed(name, Need::Content)),
            Some(links) if links > known => Err(Objection::Stop(format!(
                "it was about to change {name:?}, which has another hard link on a node that it has left; \
                 stage a copy, or put both in the job's directory or under --files"
            ))),
            _ => Ok(()),
        }
    }

    /// Whether the file here agrees with one that stayed only in size and time, as far as is known.
    pub fn needs_proof(&self, name: &Path) -> bool {
        self.left_behind.kind_of(name) == Some(Kind::File)
            && !self.proved.contains(&PathHash::of(name))
            && name.symlink_metadata().is_ok_and(|status| status.is_file())
    }

    pub fn take_proof(&mut self, name: &Path, report: Option<&Report>) -> Result<(), Objection> {
        report.filter(|report| report.is_equal).ok_or_else(|| stayed(name, Need::Content))?;
        self.proved.insert(PathHash::of(name));
        Ok(())
    }

    /// For what has changed on the first node since the census. Ranks have `written` some names here.
    pub fn check_report(
        &self,
        (root, name): (&Path, &Path),
        need: Need,
        (report, written): (&Report, &HashSet<PathHash>),
        writer: &mut JournalWriter,
    ) -> Result<(), Objection> {
        if let Some(now) = report.sighting(name).filter(|it| !written.contains(&it.name))
            && self.counted_seal(name).is_some_and(|seal| seal != now.seal)
            && Found::at(name) == Some(now.found)
        {
            now.pass_permissions(name).map_err(|_| stayed(name, need))?;
        }
        let mut news = report.sightings.clone();
        news.retain(|it| {
            !written.contains(&it.name) && !self.left_behind.has_counted(it.name, it.found)
        });
        for step in way(root, name) {
            for sighting in news.extract_if(.., |it| it.name == PathHash::of(step)) {
                let is_alike = match (sighting.found, Found::at(step)) {
                    (Found::Directory { mode }, None) if sighting.is_users => {
                        let _ = make_directory(step, mode).map(|()| writer.note_placed(step));
                        step.is_dir()
                    }
                    (Found::Directory { .. }, ours) => {
                        matches!(ours, Some(Found::Directory { .. }))
                    }
                    (theirs, ours) => ours == Some(theirs) || step == name && need == Need::Way,
                };
                if !is_alike {
                    return Err(stayed(name, need));
                }
            }
        }
        let has_gone = |path: &Path| {
            let hash = PathHash::of(path);
            self.left_behind.was_staged(path) && !written.contains(&hash) && report.lacks(hash)
        };
        let entries = (need == Need::Listing).then(|| name.read_dir().ok()).flatten();
        let here: Vec<_> = entries.into_iter().flatten().flatten().map(|it| it.path()).collect();
        let own = Some(name)
            .filter(|name| need != Need::Way && *name != root && Found::at(name).is_some());
        if let Some(gone) = here.iter().map(|it| it.as_path()).chain(own).find(|it| has_gone(it)) {
            return Err(Objection::Stop(format!(
                "it used {gone:?}, which has been removed on the node that it has left; \
                 put that in the job's directory"
            )));
        }
        // The rest lie in the directory that is being listed.
        let here: HashSet<_> = here.iter().map(|path| PathHash::of(path)).collect();
        match need == Need::Listing && news.iter().any(|it| it.is_users && !here.contains(&it.name))
        {
            true => Err(stayed(name, need)),
            false => Ok(()),
        }
    }
}

pub fn stayed(name: &Path, need: Need) -> Objection {
    let (verb, subject) = match need {
        Need::Listing => ("listed", "part of which"),
        _ => ("used", "which"),
    };
    Objection::Stop(format!(
        "it {verb} {name:?}, {subject} stayed on a node that it has left; \
         put that in the job's directory"
    ))
}
