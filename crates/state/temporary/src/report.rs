//! What a rank's first node has under a temporary name now. A job script may have changed that since the census.

use std::ffi::OsString;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Component, Path};

use causeway_checkpoint::temporary::{Deed, JournalRecord, Site};
use serde::{Deserialize, Serialize};

use crate::Journal;
use crate::answers::Moment;
use crate::census::list;
use crate::counted::{PathHash, hash, links, seal, version};
use crate::delivery::Description;
use crate::journal::is_users;
use crate::layout::TemporaryLayout;
use crate::origin::site_of;

/// A private file that is smaller might be guessed, so it is never said to hold anything.
const GUESSABLE_BYTES_MAX: u64 = 4096;

/// What a node is asked about.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Topic {
    pub path: OsString,
    /// Whether the names in that directory are wanted too.
    pub lists: bool,
    /// What the asker's node has under that name, if it is to stand in for a file that stayed.
    pub digest: Option<[u8; 32]>,
    /// When the rank looks, if a replay must find the same. That may run on this node, where it asks nobody.
    pub moment: Option<Moment>,
    /// Whether the rank is about to replace what has the name, unread.
    pub overwrites: bool,
    /// The [`likeness`] of what the rank is about to take from the name, by removing or renaming it.
    pub removes: Option<u64>,
}

/// A file or link has that of its copy on another node. A directory has none.
pub(crate) fn likeness(path: &Path) -> Option<u64> {
    let status = path.symlink_metadata().ok().filter(|it| !it.is_dir())?;
    Some(link_digest(path).map_or_else(|| version(&status), |text| hash(&text)))
}

pub fn digest(path: &Path) -> std::io::Result<[u8; 32]> {
    Ok(blake3::Hasher::new().update_reader(std::fs::File::open(path)?)?.finalize().into())
}

/// The digest of a symbolic link's text. Nothing, for any other file.
pub fn link_digest(path: &Path) -> Option<[u8; 32]> {
    // It must differ from that of a file which holds the same text.
    Some(blake3::derive_key("link", path.read_link().ok()?.as_os_str().as_encoded_bytes()))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Directory { mode: u32 },
    File { version: u64 },
}

/// A name that no rank has written.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub name: PathHash,
    pub found: Found,
    pub is_users: bool,
    pub links: u64,
    pub seal: u64,
    pub permissions: u32,
}

impl Sighting {
    /// Gives a rank's copy of this file the permissions that it has now.
    pub(crate) fn pass_permissions(&self, copy: &Path) -> std::io::Result<()> {
        let status = copy.symlink_metadata()?;
        match self.is_users && status.is_file() && status.mode() & 0o777 != self.permissions {
            true => std::fs::set_permissions(copy, PermissionsExt::from_mode(self.permissions)),
            false => Ok(()),
        }
    }
}

/// What the node has on the way to a name, under it, and perhaps in it. Like a census, it holds only hashes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub(crate) site: Option<Site>,
    pub(crate) sightings: Vec<Sighting>,
    /// The names that a rank has written or removed there, perhaps in a timeline that was rolled back.
    pub(crate) written: Vec<PathHash>,
    /// The seal of the file with the name, whoever has written it.
    pub(crate) seal: Option<u64>,
    /// Who may use the file that is being overwritten, if that is the user's.
    pub(crate) permissions: Option<Description>,
    /// Whether the file there holds what the digest says.
    pub(crate) is_equal: bool,
    /// Whether a name that it does not tell of is absent there.
    pub(crate) is_whole: bool,
    /// Why no rollback will be able to check this answer.
    pub(crate) unrecorded: Option<String>,
}

impl Report {
    pub(crate) fn sighting(&self, path: &Path) -> Option<&Sighting> {
        let name = PathHash::of(path);
        self.sightings.iter().find(|it| it.name == name)
    }

    pub(crate) fn is_written(&self, path: &Path) -> bool {
        self.written.contains(&PathHash::of(path))
    }

    pub(crate) fn lacks(&self, name: PathHash) -> bool {
        let is_told =
            self.written.contains(&name) || self.sightings.iter().any(|it| it.name == name);
        self.is_whole && !is_told
    }
}

impl Found {
    pub(crate) fn at(path: &Path) -> Option<Self> {
        path.symlink_metadata().ok().as_ref().map(Self::of)
    }

    pub(crate) fn of(status: &std::fs::Metadata) -> Self {
        match status.is_dir() {
            true => Self::Directory { mode: status.mode() & 0o777 },
            false => Self::File { version: version(status) },
        }
    }
}

/// Answers the questions that moved ranks put to their first node.
pub struct Reporter<'a> {
    pub(crate) journal: &'a Journal,
    pub(crate) layout: &'a TemporaryLayout,
}

impl Reporter<'_> {
    /// Follows no link, so that it tells nothing of any other directory.
    pub fn report(&self, topic: &Topic) -> Report {
        let path = Path::new(&topic.path);
        let is_plain = path.components().all(|part| part != Component::ParentDir);
        // A node that was given up may have taken the job for ended, and can no longer tell its files from a script's.
        let can_tell = is_plain && !crate::store::is_discarded(&self.layout.directories.store);
        let Some(root) = self.layout.directories.checked_root_of(path).filter(|_| can_tell) else {
            return Report::default();
        };
        let site = site_of(&self.layout.reach(root));
        let mut report = Report { site, is_whole: site.is_some(), ..Report::default() };
        for step in way(root, path) {
            let is_directory = self.sight(step, &mut report);
            if let Some(moment) = topic.moment.filter(|_| step == path || !is_directory)
                && let Some(answer) = self.journal.answer_log().answer_for(step)
            {
                report.unrecorded = self
                    .journal
                    .answer_log()
                    .note_answer(step, moment, answer)
                    .err()
                    .map(|it| it.to_string());
            }
            if step == path {
                report.seal = self.layout.reach(path).symlink_metadata().ok().as_ref().map(seal);
            }
            // The guard stops the removal of any other version, which must not pass for the rank's afterwards.
            let is_removed =
                || topic.removes.is_some() && topic.removes == likeness(&self.layout.reach(path));
            if step == path
                && (topic.overwrites || is_removed())
                && let Ok(Some((description, status))) = Description::at(&self.layout.reach(path))
                && is_users(&status)
            {
                // Without the mark, the rank's version may be kept where it is.
                let _ = self.journal.marks().note_overwritten(path, &status);
                report.permissions = status.is_file().then(|| description.permissions());
            }
            if let Some(theirs) = topic.digest.filter(|_| step == path) {
                let place = self.layout.reach(path);
                report.is_equal = link_digest(&place) == Some(theirs) || holds(&place, theirs);
            }
            if !is_directory {
                // What lay in it has gone with it, or has been renamed.
                report.is_whole &= !report.written.contains(&PathHash::of(step));
                return report;
            }
        }
        let entries = if topic.lists { list(&self.layout.reach(path)) } else { Some(Vec::new()) };
        report.is_whole &= entries.is_some();
        let inside = entries.into_iter().flatten().map(|entry| path.join(entry.file_name()));
        for path in inside.filter(|path| self.layout.root_of(path) == Some(root)) {
            self.sight(&path, &mut report);
        }
        if let Some(moment) = topic.moment.filter(|_| topic.lists)
            && let Err(error) = self.journal.answer_log().note_listing(path, moment)
        {
            report.unrecorded = Some(error.to_string());
        }
        if topic.lists {
            self.journal.each(|record| {
                let name = crate::census::path_of(record.path);
                if name.parent() == Some(path) && record.deed != Deed::Placed {
                    report.written.push(PathHash::of(name));
                }
            });
        }
        report
    }

    /// Says whether it is a directory.
    fn sight(&self, path: &Path, report: &mut Report) -> bool {
        let (name, status) = (PathHash::of(path), self.layout.reach(path).symlink_metadata().ok());
        let is_ranks = match &status {
            Some(status) => {
                self.journal.author(path, status).is_some_and(|it| self.journal.is_ranks(&it, path))
            }
            None => {
                let text = self.journal.read(path);
                text.as_deref()
                    .and_then(JournalRecord::parse)
                    .is_some_and(|it| it.deed != Deed::Placed)
            }
        };
        if is_ranks {
            report.written.push(name);
        } else if let Some(status) = &status {
            let (found, is_users) = (Found::of(status), is_users(status));
            report.sightings.push(Sighting {
                name,
                found,
                is_users,
                links: links(status),
                seal: seal(status),
                permissions: status.mode() & 0o777,
            });
        }
        status.is_some_and(|status| status.is_dir())
    }
}

pub fn holds(path: &Path, theirs: [u8; 32]) -> bool {
    path.symlink_metadata().ok().filter(|status| status.is_file()).is_some_and(|status| {
        !is_guessable(&status) && digest(path).is_ok_and(|ours| ours == theirs)
    })
}

pub(crate) fn is_guessable(status: &std::fs::Metadata) -> bool {
    status.mode() & 0o044 == 0 && status.len() <= GUESSABLE_BYTES_MAX
}

/// The paths below `root` that lead to `path`, which is the last.
pub fn way<'a>(root: &Path, path: &'a Path) -> Vec<&'a Path> {
    let mut way: Vec<_> = path.ancestors().take_while(|&step| step != root).collect();
    way.reverse();
    way
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::Directories;

    #[test]
    fn a_report_tells_nothing_of_what_lies_outside() {
        let top = tempfile::tempdir().unwrap();
        let (root, outside) = (top.path().join("scratch"), top.path().join("outside"));
        for directory in [&root, &outside] {
            fs::create_dir(directory).unwrap();
            fs::write(directory.join("file"), "").unwrap();
        }
        std::os::unix::fs::symlink(&outside, root.join("link")).unwrap();
        let named = vec![root.clone().into()];
        let journal = Journal::new(Directories { named, store: "s".into(), ..Default::default() });
        let list = |path: &Path| {
            journal.reporter().report(&Topic { path: path.into(), lists: true, ..Topic::default() })
        };
        let sees =
            |path: &Path| list(path).sightings.iter().any(|it| it.name == PathHash::of(path));

        assert!(sees(&root.join("file")));
        for path in [outside.join("file"), root.join("link/file"), root.join("../outside/file")] {
            assert!(!sees(&path), "{path:?}");
        }
        assert_eq!(list(&root.join("link")).sightings.len(), 1);
    }
}
