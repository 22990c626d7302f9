//! What other nodes have under a temporary name, and whether a rank would have found that had nobody moved.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use causeway_checkpoint::temporary::{Deed, Site};
use causeway_watch::{RemoteEntry, RemoteStatus};
use causeway_wire::NodeId;
use serde::{Deserialize, Serialize};

use crate::census::list;
use crate::counted::{PathHash, version};
use crate::holders::{Hold, carries_data, has_bytes};
use crate::journal::{identity, is_users};
use crate::marks::Mark;
use crate::notices::Intention;
use crate::origin::site_of;
use crate::{Journal, Origin};

/// A private file that is smaller might be guessed, so it is never said to hold anything.
const GUESSABLE_BYTES_MAX: u64 = 4096;

/// What a node is asked about.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Topic {
    pub path: OsString,
    /// Whether the names in that directory are wanted too.
    pub lists: bool,
    /// What the asker's own file of that name holds, if the origin is to compare that.
    pub digest: Option<[u8; 32]>,
    pub timeline: u32,
    pub interest: Option<Interest>,
}

/// Why an asker needs to know who holds the file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Interest {
    /// It uses a twin, so descriptors count.
    Twin { is_overlapped: bool },
    /// It wants this lock.
    Lock(Hold),
}

pub fn digest(path: &Path) -> std::io::Result<[u8; 32]> {
    Ok(blake3::Hasher::new().update_reader(std::fs::File::open(path)?)?.finalize().into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    Directory { mode: u32 },
    File { version: u64 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub name: PathHash,
    pub found: Found,
    pub is_users: bool,
    /// The member that the journal there names, and whether that has only brought it along.
    writer: Option<(u32, bool)>,
}

/// What one node has on the way to a name, under it, and perhaps in it. Like a census, it holds only hashes of
/// the names that are not the job's own.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    site: Option<Site>,
    sightings: Vec<Sighting>,
    /// Each entry that the job has written in a directory that is listed.
    written: Vec<RemoteEntry>,
    /// That of the file which has the name, if the job has written it.
    status: Option<RemoteStatus>,
    /// How the file there is held, in the sense of the topic's interest.
    hold: Option<Hold>,
    is_twinned: bool,
    pub(crate) is_overlapped: bool,
    /// See [`Journal::changers`].
    pub(crate) changers: Vec<u32>,
    /// These two are told only to the user of a twin.
    pub(crate) has_bytes: bool,
    pub(crate) carries_data: bool,
    /// Whether the file there holds something else than the digest says.
    is_unlike: bool,
    /// The members that are about to make the name there.
    claimants: Vec<u32>,
    /// Whether a name that it does not tell of is absent there.
    is_whole: bool,
    /// Those that its records and notices name. Nothing, if the notices cannot be read or written.
    writers: Option<BTreeSet<u32>>,
}

/// An agent's answer to an [`Inquiry`](crate::Inquiry).
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    /// The node of each of the rank's kin that has one. For one that is being moved, its target follows.
    pub seats: BTreeMap<u32, Vec<NodeId>>,
    pub reports: Vec<(NodeId, Report)>,
    /// The members that count as its kin for this name, since they began with the same shared directory.
    pub(crate) sharers: BTreeSet<u32>,
    /// Whether there may be more of those.
    pub(crate) lacks_notices: bool,
}

impl Report {
    pub fn site(&self) -> Option<Site> {
        self.site
    }

    /// If so it is about to be out of date, and its claimant may have missed a lease's mark.
    pub fn is_claimed(&self) -> bool {
        !self.claimants.is_empty()
    }

    /// Whether it lets the asker take a lock. It then orders changes to the job's files, as a message does.
    pub fn yields_lock(&self, topic: &Topic) -> bool {
        matches!(topic.interest, Some(Interest::Lock(wanted)) if !wanted.excludes(self.hold))
    }
}

impl Found {
    pub(crate) fn at(path: &Path) -> Option<Self> {
        path.symlink_metadata().ok().as_ref().map(Self::of)
    }

    fn of(status: &std::fs::Metadata) -> Self {
        match status.is_dir() {
            true => Self::Directory { mode: status.mode() & 0o777 },
            false => Self::File { version: version(status) },
        }
    }
}

impl Journal {
    /// Follows no link, so that it tells nothing of any other directory.
    pub fn report(&self, topic: &Topic, intention: &Intention) -> Report {
        let (path, lists) = (Path::new(&topic.path), topic.lists);
        let is_plain = path.components().all(|part| part != std::path::Component::ParentDir);
        let Some(root) = self.root_of(path).filter(|root| is_plain && root.parent().is_some())
        else {
            return Report::default();
        };
        let sight = |path: &Path| {
            let status = self.reach(path).symlink_metadata().ok()?;
            let record = self.author(path, &status);
            let users =
                status.is_dir().then(|| self.users(path, &status, topic.timeline)).flatten();
            // Its maker has removed it, and only strangers have it still.
            if record.zip(users).is_some_and(|(it, users)| users.get(it.origin) == Some(false)) {
                return None;
            }
            // Only its writer's node can say whether it is still right.
            if record.is_some_and(|it| it.deed == Deed::Replicated) {
                return None;
            }
            let writer = record.map(|it| (it.member, it.deed == Deed::Placed));
            // A file's record goes when the file does.
            if writer.is_none()
                && identity(&self.reach(path).symlink_metadata().ok()?) != identity(&status)
            {
                return None;
            }
            let (name, found) = (PathHash::of(path), Found::of(&status));
            Some((Sighting { name, found, is_users: is_users(&status), writer }, status))
        };
        let posted = intention.notice.iter().try_for_each(|notice| self.post(path, notice));
        let marked = match topic.interest {
            Some(Interest::Twin { is_overlapped }) => self.mark_twinned(path, is_overlapped),
            Some(Interest::Lock(Hold::Exclusive)) => self.set_mark(Mark::Locked, path),
            _ => Ok(()),
        };
        let writers =
            posted.and(marked).and_then(|()| self.writers(topic, intention.lacks_way)).ok();
        // A claim ends only after its call has run, so those come first.
        let (site, claimants) = (site_of(&self.reach(root)), self.claimants(path));
        let mut report =
            Report { site, claimants, writers, is_whole: site.is_some(), ..Report::default() };
        report.is_twinned = self.has_mark(Mark::Twinned, path);
        report.is_overlapped = self.has_mark(Mark::Overlapped, path);
        report.changers = self.changers(path);
        let is_directory =
            |step: &Path| self.reach(step).symlink_metadata().is_ok_and(|it| it.is_dir());
        let has_way = || way(root, path).into_iter().all(|step| step == path || is_directory(step));
        report.hold = topic.interest.filter(|_| has_way()).and_then(|it| self.hold(path, it));
        if matches!(topic.interest, Some(Interest::Twin { .. })) && has_way() {
            let file = self.reach(path);
            (report.has_bytes, report.carries_data) = (has_bytes(&file), carries_data(&file));
        }
        for step in way(root, path) {
            let (sighting, status) = sight(step).unzip();
            if step == path && sighting.is_some_and(|it| it.is_users && it.is_written_file()) {
                report.status = status.as_ref().map(RemoteStatus::of);
            }
            report.sightings.extend(sighting);
            // A claim to make a file lasts until its maker's next call.
            if let Some(Sighting { found: Found::File { .. }, writer, .. }) = sighting
                && topic.interest.is_none()
            {
                report.claimants.retain(|&it| writer != Some((it, false)));
            }
            if step == path
                && let Some(theirs) = topic.digest
            {
                report.is_unlike = is_unlike(&self.reach(path), theirs);
            }
            if !sighting.is_some_and(|it| matches!(it.found, Found::Directory { .. })) {
                return report;
            }
        }
        let entries = if lists { list(&self.reach(path)) } else { Some(Vec::new()) };
        report.is_whole &= entries.is_some();
        let paths = entries.into_iter().flatten().map(|entry| path.join(entry.file_name()));
        let inside = paths.filter(|path| self.root_of(path) == Some(root));
        for path in inside {
            let Some((sighting, status)) = sight(&path) else { continue };
            report.sightings.push(sighting);
            let name = path.file_name().filter(|_| !sighting.is_staged());
            report.written.extend(name.map(|name| RemoteEntry::new(name.into(), &status)));
        }
        report
    }

    fn hold(&self, path: &Path, interest: Interest) -> Option<Hold> {
        match interest {
            Interest::Twin { .. } => Hold::by_descriptors(&self.reach(path)),
            Interest::Lock(_) => {
                let _turn = self.take_turn(path);
                Hold::by_locks(&self.reach(path))
            }
        }
    }
}

fn is_unlike(path: &Path, theirs: [u8; 32]) -> bool {
    path.symlink_metadata().ok().filter(|status| status.is_file()).is_some_and(|status| {
        let is_guessable = status.mode() & 0o044 == 0 && status.len() <= GUESSABLE_BYTES_MAX;
        is_guessable || digest(path).is_ok_and(|ours| ours != theirs)
    })
}

/// The paths below `root` that lead to `path`, which is the last.
pub fn way<'a>(root: &Path, path: &'a Path) -> Vec<&'a Path> {
    let mut way: Vec<_> = path.ancestors().take_while(|&step| step != root).collect();
    way.reverse();
    way
}

impl Testimony {
    pub fn new(seats: BTreeMap<u32, Vec<NodeId>>, reports: Vec<(NodeId, Report)>) -> Self {
        Self { seats, reports, ..Self::default() }
    }

    /// None are known if that node is switched off.
    pub(crate) fn writers_on(&self, node: NodeId) -> Option<BTreeSet<u32>> {
        let report = self.reports.iter().find(|(other, it)| *other == node && it.site.is_some());
        report.map_or(Some(BTreeSet::new()), |(_, report)| report.writers.clone())
    }

    pub(crate) fn is_kin(&self, origin: &Origin, member: u32) -> bool {
        origin.kin.contains(&member) || self.sharers.contains(&member)
    }

    /// Leaves out the nodes that share this one's directory.
    pub(crate) fn apart_from(mut self, site: Option<Site>) -> Self {
        self.reports.retain(|(_, report)| report.site.is_none() || report.site != site);
        self
    }

    /// What `member` would find, had nobody moved: what others have put on its origin, and what its kin have
    /// written where they are. What one of those has left on a node is out of date.
    pub(crate) fn binding(&self, origin: &Origin, member: u32) -> impl Iterator<Item = &Sighting> {
        self.reports.iter().flat_map(move |(node, report)| {
            report.sightings.iter().filter(move |sighting| match sighting.writer {
                None => *node == origin.node,
                Some((writer, is_placed)) => {
                    let is_directory = matches!(sighting.found, Found::Directory { .. });
                    let is_there = self.seats.get(&writer).is_none_or(|it| it.contains(node));
                    self.is_kin(origin, writer)
                        && writer != member
                        && is_there
                        && (!is_placed || is_directory)
                }
            })
        })
    }

    /// What the job has written in the directory that is listed, on any node.
    pub(crate) fn written_in(&self, directory: &Path) -> HashMap<PathHash, RemoteEntry> {
        let written = self.reports.iter().flat_map(|(_, report)| &report.written).cloned();
        let entry = |entry: RemoteEntry| {
            let path = directory.join(&entry.name);
            (path.file_name() == Some(&entry.name)).then(|| (PathHash::of(&path), entry))
        };
        written.filter_map(entry).collect()
    }

    /// That of the file which a member has under the name. Nothing, while it is in two places or in none.
    pub(crate) fn status_with(&self, member: u32) -> Option<&RemoteStatus> {
        let [node] = self.seats.get(&member)?[..] else { return None };
        self.reports.iter().find(|(other, _)| *other == node)?.1.status.as_ref()
    }

    pub(crate) fn has_on(&self, node: NodeId, name: PathHash) -> bool {
        let has = |report: &Report| report.sightings.iter().any(|it| it.name == name);
        self.reports.iter().any(|(other, report)| *other == node && has(report))
    }

    pub(crate) fn is_whole_on(&self, node: NodeId) -> bool {
        self.reports.iter().any(|(other, report)| *other == node && report.is_whole)
    }

    /// Whether any of the nodes has the name, or may be getting it with a mover.
    pub(crate) fn may_have(&self, name: PathHash) -> bool {
        self.seats.values().any(|nodes| nodes.len() > 1)
            || self
                .reports
                .iter()
                .flat_map(|(_, report)| &report.sightings)
                .any(|it| it.name == name)
    }

    pub(crate) fn claimants(&self) -> impl Iterator<Item = u32> {
        self.reports.iter().flat_map(|(_, report)| report.claimants.iter().copied())
    }

    /// The strongest on any of the nodes.
    pub(crate) fn hold(&self) -> Option<Hold> {
        self.reports.iter().filter_map(|(_, report)| report.hold).max()
    }

    pub(crate) fn is_twinned(&self) -> bool {
        self.any(|report| report.is_twinned)
    }

    pub(crate) fn any(&self, holds: impl Fn(&Report) -> bool) -> bool {
        self.reports.iter().any(|(_, report)| holds(report))
    }

    pub(crate) fn is_unlike_on(&self, node: NodeId) -> bool {
        self.reports.iter().any(|(other, report)| *other == node && report.is_unlike)
    }

    /// What a member that has gone elsewhere has under a name. Nothing, if it has not gone or its node cannot tell.
    pub(crate) fn with_member(&self, member: u32, name: PathHash) -> Option<Option<Found>> {
        let node = self.seats.get(&member)?.first()?;
        let (_, report) = self.reports.iter().find(|(other, _)| other == node)?;
        let found = report.sightings.iter().find(|it| it.name == name).map(|it| it.found);
        (found.is_some() || report.is_whole).then_some(found)
    }
}

impl Sighting {
    pub(crate) fn writer(&self) -> Option<u32> {
        self.writer.map(|(member, _)| member)
    }

    pub(crate) fn is_written_file(&self) -> bool {
        !self.is_staged() && matches!(self.found, Found::File { .. })
    }

    /// Whether no rank has written it.
    pub(crate) fn is_staged(&self) -> bool {
        self.writer.is_none()
    }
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
            journal.report(
                &Topic { path: path.into(), lists: true, ..Topic::default() },
                &Intention::default(),
            )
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
