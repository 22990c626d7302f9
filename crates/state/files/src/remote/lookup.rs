//! Finding a file by its name, and describing it, without a call to home where that is safe.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use causeway_fence::Stamp;
use causeway_undo::{Question, Seen};
use fuser::INodeNo;

use super::caller::is_younger_than;
use super::holds::Confirmation;
use super::inode_cache::{InodeCache, State};
use super::inodes::Inode;
use super::knowledge::Asked;
use super::names::Finding;
use super::seen::seen;
use crate::census::CensusWish;
use crate::protocol::{Answer, Outcome, Request, Sighting, Stat, Urgency};

/// How many kept files one round trip checks: at first, and at most. Home has to read each.
const LOOKUPS_SAVED_FIRST: usize = 64 / VERIFIED_FILES_GROWTH;
const VERIFIED_FILES_MAX: usize = 1024;
/// Checking a small file costs home a thousandth of the round trip that it may save.
const VERIFIED_FILES_GROWTH: usize = 8;
const VERIFIED_BATCH_BYTES_MAX: u64 = 32 << 20;

/// How many names below a directory are asked for along with it.
const NAMES_AHEAD_MAX: usize = 32;

/// A file, with the time at which home was asked if this is its answer.
pub type Found = Result<(Stat, Option<Asked>), i32>;

/// What decides how many kept files home checks in its next batch.
struct Batch {
    /// How many files were found here since home last checked a batch of them.
    lookups_saved: usize,
    /// When home last checked a batch, and how many files that could have had.
    last: Option<(Asked, usize)>,
}

/// Finds files by their names.
pub struct Lookups {
    cache: Arc<InodeCache>,
    batch: Mutex<Batch>,
}

impl Lookups {
    pub fn new(cache: Arc<InodeCache>) -> Arc<Self> {
        Arc::new(Self {
            cache,
            batch: Batch { lookups_saved: LOOKUPS_SAVED_FIRST, last: None }.into(),
        })
    }

    /// Gives the file at this path. `parent` is its directory, if the volume has that.
    pub fn look_up(
        self: &Arc<Self>,
        thread: u32,
        parent: Option<INodeNo>,
        path: PathBuf,
        then: impl FnOnce(Found) + Send + 'static,
    ) {
        let (this, place) = (self.clone(), path.clone());
        let then = move |found: Found| {
            let mut state = this.cache.state();
            // A path's directories come before its file.
            let is_end = !found.is_ok_and(|(stat, _)| !stat.is_regular());
            let is_retry = is_end && state.holds.retrying.remove(&thread);
            // If the directory turned out to have moved, the caller's path may lead elsewhere by now.
            let directory = parent.and_then(|parent| state.inodes.find(parent));
            let visit = directory.as_ref().and_then(|it| it.visit.clone());
            let is_in_place = directory.is_none_or(|it| Some(&*it.path) == place.parent());
            if let Some((stat, asked)) = found.ok().filter(|(stat, _)| stat.is_regular()) {
                let confirmation = match asked {
                    Some(_) if is_retry => Confirmation::Final,
                    Some(_) if is_in_place => Confirmation::Fresh,
                    _ => Confirmation::None,
                };
                state.holds.note_lookup(thread, INodeNo(stat.number()), confirmation);
            }
            drop(state);
            this.cache.after_visit(visit, move || then(found))
        };
        let (horizon, mut state) = (self.cache.horizon(thread), self.cache.state());
        let is_retrying = state.holds.retrying.contains(&thread);
        let (Some(parent), Some(name), false) = (parent, path.file_name(), is_retrying) else {
            let urgency = if is_retrying { Urgency::LastTry } else { Urgency::Awaited };
            return self.send_lookup(
                &mut state,
                parent,
                path,
                (self.cache.asking(), urgency),
                then,
            );
        };
        state.inodes.get(parent).names.note_use(name);
        match state.inodes.get(parent).names.find(name, horizon) {
            Finding::Present(number) => {
                let inode = state.inodes.find(number);
                let known = |inode: &mut Inode| {
                    Some((inode.stat_for_lookup(horizon)?, std::mem::take(&mut inode.was_batched)))
                };
                if let Some((stat, was_batched)) = inode.and_then(known) {
                    self.batch.lock().unwrap().lookups_saved += usize::from(was_batched);
                    // A new directory that is never entered is likely to be a lock, for whose removal the
                    // caller polls. Its holder sends no message when it lets go.
                    let is_lock = stat.mode & libc::S_IFMT == libc::S_IFDIR
                        && self.cache.is_fresh(&stat)
                        && !state.inodes.get(number).names.are_used();
                    let renews = is_lock && state.inodes.get(parent).names.begin_early_renewal();
                    drop(state);
                    if renews {
                        self.renew_name(parent, path);
                    }
                    return then(Ok((stat, None)));
                }
            }
            Finding::Absent(asked) => {
                let renews = state.inodes.get(parent).names.begin_renewal(asked);
                drop(state);
                if renews {
                    self.renew_name(parent, path);
                }
                return then(Err(libc::ENOENT));
            }
            Finding::Unknown => {}
        }
        drop(state);
        self.ask_for_name(parent, path, then);
    }

    /// Asks in the background.
    fn renew_name(self: &Arc<Self>, parent: INodeNo, path: PathBuf) {
        let this = self.clone();
        self.ask_for_name(parent, path, move |_| {
            if let Some(parent) = this.cache.state().inodes.find(parent) {
                parent.names.end_renewal()
            }
        });
    }

    /// Goes behind a change of this name, whose answer will put all older knowledge in doubt. It renews what
    /// the caller needs for its next file: the directories on the way, and which names are free.
    pub fn renew_way(
        self: &Arc<Self>,
        parent: INodeNo,
        path: PathBuf,
    ) -> impl Future<Output = ()> + use<> {
        let mut state = self.cache.state();
        let question = (self.cache.asking(), Urgency::Beside);
        let mut number = parent;
        for _ in 0..NAMES_AHEAD_MAX {
            let directory = state.inodes.find(number).filter(|_| number != INodeNo::ROOT);
            let Some((above, path)) = directory.and_then(|it| Some((it.parent?, it.path.clone())))
            else {
                break;
            };
            if state.inodes.find(above).is_some_and(|it| Some(&*it.path) == path.parent()) {
                self.send_lookup(&mut state, Some(above), path, question, drop);
            }
            number = above;
        }
        state.inodes.get(parent).names.expect_new_names();
        let (answered, answer) = tokio::sync::oneshot::channel();
        self.send_lookup(&mut state, Some(parent), path, question, |_| _ = answered.send(()));
        async { answer.await.unwrap_or_default() }
    }

    fn ask_for_name(
        self: &Arc<Self>,
        parent: INodeNo,
        path: PathBuf,
        then: impl FnOnce(Found) + Send + 'static,
    ) {
        let mut state = self.cache.state();
        let asked = self.cache.asking();
        let name = path.file_name().expect("it is in a directory");
        if let Some(number) = state.inodes.get(parent).names.last_known(name) {
            self.verify_from(&mut state, number, asked);
            self.renew_below(&mut state, number, asked);
        }
        self.send_lookup(&mut state, Some(parent), path, (asked, Urgency::Awaited), then);
    }

    /// A path is likely to go on from a directory as the last few did, and each part would cost a round trip.
    fn renew_below(self: &Arc<Self>, state: &mut State, top: INodeNo, asked: Asked) {
        let (mut pending, mut left) = (vec![top], NAMES_AHEAD_MAX);
        while let Some(number) = pending.pop() {
            let Some(directory) = state.inodes.find(number) else { continue };
            for (name, file) in directory.names.last_used().into_iter().take(left) {
                let path = state.inodes.get(number).path.join(name);
                self.cache.send_verify(state, file, asked);
                self.send_lookup(state, Some(number), path, (asked, Urgency::Beside), drop);
                pending.push(file);
                left -= 1;
            }
        }
    }

    /// Every answer about a name goes through here, whether or not somebody waits for it.
    fn send_lookup(
        self: &Arc<Self>,
        state: &mut State,
        parent: Option<INodeNo>,
        path: PathBuf,
        (asked, urgency): (Asked, Urgency),
        then: impl FnOnce(Found) + Send + 'static,
    ) {
        let name = path.file_name().unwrap_or_default().to_owned();
        let directory = parent.and_then(|parent| state.inodes.find(parent));
        let census = directory.map_or(CensusWish::Never, |it| it.names.take_census_wish(&name));
        let (this, hold) = (self.clone(), self.cache.session.new_handle());
        let request = Request::LookUp { path: path.into(), census, hold, urgency };
        self.cache.session.call(
            self.cache.inside(state, parent.as_slice(), request),
            move |outcome| {
                let Ok(Answer::Sighted(sighting)) = outcome else {
                    let error = outcome.err().unwrap_or(libc::EIO);
                    // The directory has gone.
                    if matches!(error, libc::ENOENT | libc::ESTALE) {
                        this.cache.session.fence.doubt_before(asked.stamp);
                    }
                    return then(Err(error));
                };
                let (file, moved_to) =
                    (sighting.file, sighting.moved_to.clone().map(PathBuf::from));
                let mut state = this.cache.state();
                state.rooms.extend(sighting.room);
                let root = &state.inodes.get(INodeNo::ROOT).path;
                let has_strayed = moved_to.as_ref().is_some_and(|path| !path.starts_with(root));
                state.has_strays |= has_strayed;
                if let Some(stat) = file.filter(|_| sighting.is_held) {
                    this.cache.take_hold(&mut state, &stat, hold);
                }
                if let Some(parent) = parent {
                    this.learn_name(&mut state, (parent, &name), sighting, asked);
                }
                file.inspect(|&stat| {
                    this.cache.learn(&mut state, INodeNo(stat.number()), (stat, None), asked)
                });
                drop(state);
                then(file.map(|stat| (stat, Some(asked))).ok_or(libc::ENOENT));
            },
        );
    }

    /// A name that has come, gone or passed to another file may be a sign that other files are ready, so
    /// all older knowledge is then in doubt.
    fn learn_name(
        &self,
        state: &mut State,
        (parent, name): (INodeNo, &OsStr),
        mut sighting: Sighting,
        asked: Asked,
    ) {
        let Some(directory) = state.inodes.find(parent) else { return };
        let (names, fence) = (&mut directory.names, &self.cache.session.fence);
        let file = sighting.file.map(|stat| INodeNo(stat.number()));
        let is_news = match names.last_seen(name) {
            Some((_, seen)) if seen > asked.stamp => false,
            Some((before, _)) => before != file,
            None => sighting.file.is_some_and(|stat| self.cache.is_fresh(&stat)),
        };
        names.set(name, file, asked, fence);
        names.note_prospects(&mut sighting, asked);
        let moved_to = sighting.moved_to.map(PathBuf::from).filter(|path| *path != directory.path);
        let has_moved = moved_to.map(|path| directory.path = path).is_some();
        if is_news || has_moved {
            fence.doubt_before(asked.stamp);
        }
        if has_moved {
            self.cache.visit(directory);
        }
    }

    /// Has home check this file's kept contents, and the names and contents of the files that were kept after
    /// it. For a long one that was read through the caches, its times tell.
    fn verify_from(self: &Arc<Self>, state: &mut State, first: INodeNo, asked: Asked) {
        if state.inodes.kept_from(first).next().is_none() {
            return;
        }
        let horizon = self.cache.session.fence.horizon(None);
        // As with reading ahead, a batch grows with what the last one turned out to save. If that one's
        // answers are still good, it was too small.
        let mut batch = self.batch.lock().unwrap();
        let too_few = batch.last.filter(|(last, _)| last.is_current(horizon));
        let earned = std::mem::take(&mut batch.lookups_saved).max(too_few.map_or(0, |last| last.1));
        let count = (VERIFIED_FILES_GROWTH * earned).clamp(2, VERIFIED_FILES_MAX);
        batch.last = Some((asked, count));
        drop(batch);
        let numbers: Vec<_> = state.inodes.kept_from(first).take(count).collect();
        let mut bytes = 0;
        for number in numbers {
            let inode = state.inodes.get(number);
            let is_doubted = number == first
                || inode.current(horizon).is_none_or(|it| it.stamped_here.is_some());
            let known = inode.knowledge.as_ref().filter(|_| is_doubted);
            let Some(known) = known.filter(|it| it.is_verifiable() || it.blob.is_some()) else {
                continue;
            };
            bytes += if known.is_verifiable() { known.stat.size } else { 0 };
            let (parent, path) = (inode.parent, inode.path.clone());
            inode.was_batched = number != first;
            self.cache.send_verify(state, number, asked);
            if number != first {
                self.send_lookup(state, parent, path, (asked, Urgency::Beside), drop);
            }
            if bytes > VERIFIED_BATCH_BYTES_MAX {
                break;
            }
        }
    }

    /// For `stat`, which waits for home's times of a file that this node has changed, so that they hold still. The
    /// maker of a file that is still empty and open does not, since C, Fortran and Python call `fstat` in each `open`.
    pub fn describe_to(
        self: &Arc<Self>,
        thread: u32,
        number: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let (horizon, mut state) = (self.cache.horizon(thread), self.cache.state());
        let inode = state.inodes.get(number);
        let is_open = !inode.handles.is_empty();
        let waits = inode.current(horizon).is_some_and(|known| {
            let is_new = is_open && known.stat.size == 0;
            known.stamped_here.is_some_and(|stamped| !is_new || is_younger_than(thread, stamped))
        });
        if waits {
            self.verify_from(&mut state, number, self.cache.asking());
        }
        drop(state);
        match waits {
            true => self.cache.ask_for_description(number, then),
            false => self.cache.describe(horizon, number, then),
        }
    }

    /// Finds a name for a thread, and has home note the answer.
    pub fn look_for(
        self: &Arc<Self>,
        thread: u32,
        parent: Option<INodeNo>,
        own_path: PathBuf,
        then: impl FnOnce(Found) + Send + 'static,
    ) {
        let (this, path) = (self.clone(), own_path.clone());
        let answer = move |found| then(this.tell_found(thread, parent, &path, found));
        let (this, path) = (self.clone(), own_path.clone());
        let answer =
            move |found: Found| match this.cache.session.has_turned(thread, &path, found.is_ok()) {
                true => drop(this.cache.runtime.clone().spawn(async move {
                    this.cache.session.await_verdict(&path).await;
                    this.look_up(thread, parent, path, answer)
                })),
                false => answer(found),
            };
        self.look_up(thread, parent, own_path, answer);
    }

    /// The kernel does not say what a lookup is for, so it counts as a `stat`.
    fn tell_found(&self, thread: u32, parent: Option<INodeNo>, path: &Path, found: Found) -> Found {
        let mut state = self.cache.state();
        let (seen, number) = match found {
            Ok((stat, asked)) => {
                let inode = state.inodes.find(INodeNo(stat.number()));
                let is_unchanged = inode.is_none_or(|inode| inode.changed == Stamp::default());
                (seen(&stat, is_unchanged || asked.is_some()), Some(stat.identity().number))
            }
            Err(libc::ENOENT) => (Seen::Absent, None),
            Err(_) => return found,
        };
        // The answer may have shown that the directory has moved.
        let place = parent.and_then(|parent| state.inodes.find(parent)).zip(path.file_name());
        let path = place.map_or_else(|| path.into(), |(directory, name)| directory.path.join(name));
        if !self.cache.leads_to_local(&path) {
            self.cache.session.tell_seen(thread, (&path, Question::Status), seen, number);
        }
        found
    }
}
