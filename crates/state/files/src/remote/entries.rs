//! Tells the kernel which file has a name.

use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use causeway_fence::Stamp;
use causeway_undo::{Question, Seen};
use fuser::{Errno, Generation, INodeNo, ReplyEntry};

use super::following::Reach;
use super::knowledge::Asked;
use super::lookup::{Found, stat_in};
use super::replies::{attributes, waypoint};
use super::seen::seen;
use super::volume::Volume;
use crate::protocol::{Outcome, Request};

pub const FOREVER: Duration = Duration::from_secs(1 << 32);

impl Volume {
    /// Makes a call that gives a name to a new file, and whose answer describes it.
    pub fn add_name(
        self: &Arc<Self>,
        thread: u32,
        (parent, name): (INodeNo, &OsStr),
        reply: ReplyEntry,
        request: impl FnOnce(OsString) -> Request,
    ) {
        self.tell_making(thread, parent, name);
        let path = self.child(parent, name);
        let request = self.inside(&mut self.state(), &[parent], request(path.clone().into()));
        let enter = self.entering(thread, parent, path, reply);
        let is_node = matches!(request.bare(), Request::MakeNode { .. });
        self.after_stores(move |volume| {
            volume.change_names(request, move |volume, asked, outcome| {
                let made =
                    stat_in(outcome.clone()).ok().filter(|stat| is_node && stat.is_special());
                volume.state().own_specials.extend(made.map(|stat| INodeNo(stat.number())));
                enter(asked, outcome)
            })
        });
    }

    pub fn link(
        self: &Arc<Self>,
        thread: u32,
        number: INodeNo,
        (parent, name): (INodeNo, &OsStr),
        reply: ReplyEntry,
    ) {
        let path = self.child(parent, name);
        let place = self.anchor_in(&mut self.state(), parent);
        let (to, enter) = (OsString::from(&path), self.entering(thread, parent, path, reply));
        let request = move |from, anchor| {
            Request::Anchored(vec![anchor, place], Request::Link { from, to: to.clone() }.into())
        };
        self.after_stores(move |volume| {
            let fence = volume.session.fence.clone();
            volume.call_anchored((number, Reach::Anyhow), request, move |asked, outcome| {
                fence.doubt_before(asked.stamp);
                enter(asked, outcome)
            })
        });
    }

    /// What takes home's description of the file that it has given this path.
    fn entering(
        self: &Arc<Self>,
        thread: u32,
        parent: INodeNo,
        path: PathBuf,
        reply: ReplyEntry,
    ) -> impl FnOnce(Asked, Outcome) + Send + use<> {
        let (volume, stopwatch) = (self.clone(), self.stopwatch(thread));
        move |asked, outcome| {
            stopwatch.stop();
            let made = stat_in(outcome);
            if let (Ok(stat), Some(name)) = (made, path.file_name()) {
                let (mut state, file) = (volume.state(), Some(INodeNo(stat.number())));
                state.inodes.get(parent).names.set(name, file, asked, &volume.session.fence);
            }
            let made = made.map(|stat| (stat, Some(asked)));
            volume.enter(thread, Some(parent), path, made, reply)
        }
    }

    /// Answers a lookup. `parent` is the path's directory, if the volume has that.
    pub fn find_entry(
        self: &Arc<Self>,
        thread: u32,
        parent: Option<INodeNo>,
        path: PathBuf,
        reply: ReplyEntry,
    ) {
        if let Some((stat, generation)) = self.find_made(thread, parent, &path) {
            return reply.entry(&Duration::ZERO, &attributes(&stat), generation);
        }
        let (volume, own_path) = (self.clone(), path.clone());
        let answer = move |found: Found| match found {
            Ok((stat, _)) if stat.is_special() => drop(volume.runtime.clone().spawn(async move {
                match volume.admit_to_special(thread, &path, stat).await {
                    Ok(Some(real)) => volume.redirect(path, real, reply),
                    admitted => volume.enter(thread, parent, path, admitted.and(found), reply),
                }
            })),
            _ => volume.enter(thread, parent, path, found, reply),
        };
        self.look_for(thread, parent, own_path, self.timed(thread, answer));
    }

    /// Finds a name for a thread, and has home note the answer.
    pub fn look_for(
        self: &Arc<Self>,
        thread: u32,
        parent: Option<INodeNo>,
        own_path: PathBuf,
        then: impl FnOnce(Found) + Send + 'static,
    ) {
        let (volume, path) = (self.clone(), own_path.clone());
        let answer = move |found| then(volume.tell_found(thread, parent, &path, found));
        let (volume, path) = (self.clone(), own_path.clone());
        let answer =
            move |found: Found| match volume.session.has_turned(thread, &path, found.is_ok()) {
                true => drop(volume.runtime.clone().spawn(async move {
                    volume.session.await_verdict(&path).await;
                    volume.look_up(thread, parent, path, answer)
                })),
                false => answer(found),
            };
        self.look_up(thread, parent, own_path, answer);
    }

    /// The kernel does not say what a lookup is for, so it counts as a `stat`.
    fn tell_found(&self, thread: u32, parent: Option<INodeNo>, path: &Path, found: Found) -> Found {
        let mut state = self.state();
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
        if !self.leads_to_local(&path) {
            self.session.tell_seen(thread, (&path, Question::Status), seen, number);
        }
        found
    }

    /// With a time, what was `found` is home's word and is kept.
    fn enter(
        self: &Arc<Self>,
        thread: u32,
        parent: Option<INodeNo>,
        path: PathBuf,
        found: Found,
        reply: ReplyEntry,
    ) {
        // A rank must reach its agent's socket while home is cut off. The kernel asks about any other
        // name each time, since only the mount knows whether the caller has heard from others.
        let stays = self.leads_to_local(&path);
        let trust = if stays { FOREVER } else { Duration::ZERO };
        let found = found.or_else(|error| stays.then(|| (waypoint(&path), None)).ok_or(error));
        let mut state = self.state();
        let entry = found.map(|(stat, asked)| {
            let inode = state.inodes.found(path, &stat);
            inode.parent = parent;
            let generation = Generation(inode.generation);
            if let Some(asked) = asked {
                self.learn(&mut state, INodeNo(stat.number()), (stat, None), asked);
            }
            (attributes(&stat), generation)
        });
        if entry.is_err_and(|error| error == libc::ESTALE) {
            state.holds.retrying.insert(thread);
        }
        drop(state);
        self.with_fresh_pages(move || match entry {
            Ok((file, generation)) => {
                reply.entry_with_ttls(&Duration::ZERO, &trust, &file, generation)
            }
            Err(error) => reply.error(Errno::from_i32(error)),
        });
    }
}
