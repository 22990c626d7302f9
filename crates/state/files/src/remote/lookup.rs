//! Finding a file by its name, and describing it, without a call to home where that is safe.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use causeway_fence::{Horizon, Stamp};
use fuser::INodeNo;

use super::caller::session_of;
use super::extents::Extents;
use super::knowledge::{Asked, Knowledge};
use super::names::Finding;
use super::volume::{State, Volume};
use crate::protocol::{Answer, BlobId, Outcome, Request, Stat, Target};

/// A change this old was known to any current answer, even if home's clocks disagree by seconds.
const NEWS_AGE_MAX: Duration = Duration::from_secs(10);

/// How many kept files one round trip checks: at first, and at most. Home has to read each.
pub const LOOKUPS_SAVED_FIRST: usize = 64 / VERIFIED_FILES_GROWTH;
const VERIFIED_FILES_MAX: usize = 1024;
/// Checking a small file costs home a thousandth of the round trip that it may save.
const VERIFIED_FILES_GROWTH: usize = 8;
const VERIFIED_BATCH_BYTES_MAX: u64 = 32 << 20;

impl Volume {
    /// Gives the file at this path, with the time of that knowledge. `parent` is its directory, if the
    /// volume has that.
    pub fn look_up(
        self: &Arc<Self>,
        horizon: Horizon,
        parent: Option<INodeNo>,
        path: PathBuf,
        then: impl FnOnce(Result<(Stat, Option<Asked>), i32>) + Send + 'static,
    ) {
        let mut state = self.state();
        let (Some(parent), Some(name)) = (parent, path.file_name()) else {
            let asked = self.asking();
            return self.session.call(Request::Stat(Target::Path(path.into())), move |outcome| {
                then(stat_in(outcome).map(|stat| (stat, Some(asked))))
            });
        };
        let names = &state.inodes.get(parent).names;
        let (finding, before) = (names.find(name, horizon), names.last_found(name));
        let is_kept = |&(number, found): &(INodeNo, Stamp)| {
            state
                .inodes
                .find(number)
                .is_some_and(|inode| inode.keeps_name(&self.session.fence, horizon, found))
        };
        match before.filter(is_kept).map_or(finding, |(number, _)| Finding::Present(number)) {
            Finding::Present(number) => {
                let inode = state.inodes.find(number).filter(|inode| !inode.is_detached);
                if let Some(stat) = inode.and_then(|inode| Some(inode.current(horizon)?.stat)) {
                    state.lookups_saved += 1;
                    drop(state);
                    return then(Ok((stat, None)));
                }
            }
            Finding::Absent(asked) => {
                let renews = state.inodes.get(parent).names.begin_renewal(asked);
                drop(state);
                if renews {
                    self.ask_for_name(parent, path, drop);
                }
                return then(Err(libc::ENOENT));
            }
            Finding::Unknown => {}
        }
        drop(state);
        self.ask_for_name(parent, path, then);
    }

    /// Asks which names are free, along with a path that is about to be.
    pub fn ask_for_census(
        self: &Arc<Self>,
        parent: INodeNo,
        path: PathBuf,
    ) -> impl Future<Output = ()> + use<> {
        let name = path.file_name().expect("it is in a directory");
        self.state().inodes.get(parent).names.expect(name, None);
        let (answered, answer) = tokio::sync::oneshot::channel();
        self.ask_for_name(parent, path, |_| _ = answered.send(()));
        async { answer.await.unwrap_or_default() }
    }

    fn ask_for_name(
        self: &Arc<Self>,
        parent: INodeNo,
        path: PathBuf,
        then: impl FnOnce(Result<(Stat, Option<Asked>), i32>) + Send + 'static,
    ) {
        let (volume, asked) = (self.clone(), self.asking());
        let name = path.file_name().expect("it is in a directory").to_owned();
        let mut state = self.state();
        let names = &state.inodes.get(parent).names;
        let (before, wants_census) = (names.last_known(&name), names.wants_census(&name));
        if let Some(number) = before {
            self.verify_from(&mut state, number, asked);
            state
                .inodes
                .find(number)
                .into_iter()
                .for_each(|inode| self.open_ahead(inode, number, asked));
            self.keep_open(&mut state, number, asked.stamp);
        }
        drop(state);
        let request = Request::LookUp { path: path.into(), wants_census };
        self.call_about(parent, request, move |outcome| {
            let (fence, mut state) = (&volume.session.fence, volume.state());
            let State { inodes, rooms, .. } = &mut *state;
            let names = inodes.find(parent).map(|parent| &mut parent.names);
            let found = match (outcome, names) {
                (Ok(Answer::Absent(absence)), Some(names)) => {
                    rooms.extend(absence.writable_device.map(|device| (device, absence.room)));
                    names.note_absence(&name, absence, asked, fence);
                    // Another has removed it, perhaps as a sign that other files are ready.
                    before.inspect(|_| fence.doubt_before(asked.stamp));
                    Err(libc::ENOENT)
                }
                (Ok(Answer::Stat(stat)), Some(names)) => {
                    names.set(&name, Some(INodeNo(stat.number())), asked, fence);
                    Ok((stat, Some(asked)))
                }
                (other, _) => Err(other.err().unwrap_or(libc::ENOENT)),
            };
            drop(state);
            then(found);
        });
    }

    /// Has home check this file's kept contents, and those of the files that were kept after it. A long one
    /// that was read through the caches is opened instead, since its times tell.
    fn verify_from(self: &Arc<Self>, state: &mut State, first: INodeNo, asked: Asked) {
        if state.inodes.kept_from(first).next().is_none() {
            return;
        }
        let horizon = self.session.fence.horizon(None);
        // As with reading ahead, a batch grows with what the last one turned out to save. If that one's
        // answers are still good, it was too small.
        let too_few = state.last_batch.filter(|(last, _)| last.is_current(horizon));
        let earned = std::mem::take(&mut state.lookups_saved).max(too_few.map_or(0, |last| last.1));
        let count = (VERIFIED_FILES_GROWTH * earned).clamp(2, VERIFIED_FILES_MAX);
        state.last_batch = Some((asked, count));
        let numbers: Vec<_> = state.inodes.kept_from(first).take(count).collect();
        let mut bytes = 0;
        for number in numbers {
            let inode = state.inodes.get(number);
            let is_doubted = number == first || inode.current(horizon).is_none();
            let known = inode.knowledge.as_ref().filter(|_| is_doubted && !inode.is_detached);
            let Some(known) = known else { continue };
            let Some(digest) = known.digest() else {
                if known.blob.is_some() && number != first {
                    self.open_early(inode, number, libc::O_RDONLY as u32, asked);
                }
                continue;
            };
            bytes += known.stat.size;
            let (volume, path) = (self.clone(), inode.path.clone());
            let request = Request::Verify { target: Target::Path(path.clone().into()), digest };
            let parent = inode.parent;
            self.session.call(request, move |outcome| {
                if volume.confirm_contents(number, outcome, asked) {
                    volume.confirm_name(parent, &path, number, asked);
                }
            });
            if bytes > VERIFIED_BATCH_BYTES_MAX {
                break;
            }
        }
    }

    pub fn confirm_name(
        &self,
        parent: Option<INodeNo>,
        path: &Path,
        number: INodeNo,
        asked: Asked,
    ) {
        let mut state = self.state();
        let parent = parent.and_then(|parent| state.inodes.find(parent));
        if let Some((parent, name)) = parent.zip(path.file_name())
            && Some(&*parent.path) == path.parent()
        {
            parent.names.set(name, Some(number), asked, &self.session.fence);
        }
    }

    /// Takes the answer to a `Request::Verify`, and says whether the file is as it is known here.
    fn confirm_contents(&self, number: INodeNo, outcome: Outcome, asked: Asked) -> bool {
        let mut state = self.state();
        let inode = state.inodes.find(number).filter(|inode| inode.changed < asked.stamp);
        let inode = inode.filter(|inode| !inode.is_detached && inode.unconfirmed_opens == 0);
        let Some(known) = inode.and_then(|inode| inode.knowledge.as_mut()) else { return false };
        let stat = stat_in(outcome).ok().filter(|stat| stat.number() == number.0);
        match stat {
            Some(stat) => known.confirm(stat, asked),
            None => known.extents = Extents::default(),
        }
        stat.is_some()
    }

    /// Goes before a question about a file, so that the answer need not cost its kept contents.
    pub fn verify(self: &Arc<Self>, number: INodeNo, asked: Asked) {
        let mut state = self.state();
        let volume = self.clone();
        if let Some(inode) = state.inodes.find(number)
            && let Some(digest) = inode.knowledge.as_ref().and_then(Knowledge::digest)
        {
            self.session.call(Request::Verify { target: inode.target(), digest }, move |outcome| {
                volume.confirm_contents(number, outcome, asked);
            });
        }
    }

    pub fn describe(
        self: &Arc<Self>,
        horizon: Horizon,
        number: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        inode.leasing.note_use();
        if let Some(known) = inode.current(horizon) {
            return then(Ok(Answer::Stat(known.stat)));
        }
        let (volume, asked, request) = (self.clone(), self.asking(), Request::Stat(inode.target()));
        drop(state);
        self.verify(number, asked);
        self.call_about(number, request, move |outcome| {
            if let Ok(Answer::Stat(stat)) = outcome {
                volume.learn(&mut volume.state(), number, (stat, None), asked);
            }
            then(outcome);
        });
    }

    /// Takes home's description of a file. If it shows a fresh change, a program may take that for a sign
    /// that other files are ready, so all older knowledge is then in doubt.
    pub fn learn(
        &self,
        state: &mut State,
        number: INodeNo,
        (stat, blob): (Stat, Option<BlobId>),
        asked: Asked,
    ) {
        let Some(inode) = state.inodes.find(number).filter(|inode| !inode.is_detached) else {
            return;
        };
        let is_outdated =
            inode.knowledge.as_ref().is_some_and(|known| known.asked.stamp > asked.stamp);
        if is_outdated || inode.changed > asked.stamp {
            return;
        }
        let is_as_known = match &mut inode.knowledge {
            // A directory's times change with every name in it, which is news only once it is looked up.
            Some(known) => {
                known.update(stat, blob, asked) || inode.is_directory || number == INodeNo::ROOT
            }
            unknown => unknown.replace(Knowledge::new(stat, blob, asked)).is_some(),
        };
        if !is_as_known && stat.changed + NEWS_AGE_MAX > self.session.time_at_home() {
            self.session.fence.doubt_before(asked.stamp);
        }
    }

    /// For `access`, which the kernel calls straight after a lookup.
    pub fn is_known_to_permit(&self, horizon: Horizon, number: INodeNo, access: u32) -> bool {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        let is_current = inode.current(horizon).is_some();
        is_current && (access == libc::F_OK as u32 || inode.permits(access))
    }

    pub fn read_link(
        self: &Arc<Self>,
        horizon: Horizon,
        number: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        let changed = inode.current(horizon).map(|known| known.stat.changed);
        if let Some((_, contents)) =
            inode.link_contents.clone().filter(|link| Some(link.0) == changed)
        {
            return then(Ok(Answer::Bytes(contents)));
        }
        let volume = self.clone();
        self.session.call(Request::ReadLink(inode.target()), move |outcome| {
            if let (Ok(Answer::Bytes(contents)), Some(changed)) = (&outcome, changed) {
                volume.state().inodes.get(number).link_contents = Some((changed, contents.clone()));
            }
            then(outcome);
        });
    }

    /// What this thread can have been told of.
    pub fn horizon(&self, thread: u32) -> Horizon {
        self.session.fence.horizon(session_of(thread))
    }

    pub fn child(&self, parent: INodeNo, name: &OsStr) -> PathBuf {
        self.state().inodes.get(parent).path.join(name)
    }
}

pub fn stat_in(outcome: Outcome) -> Result<Stat, i32> {
    match outcome? {
        Answer::Stat(stat) => Ok(stat),
        _ => Err(libc::EIO),
    }
}
