//! Tells the kernel which file has a name.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, Generation, INodeNo, ReplyEntry};

use super::describing::stat_in;
use super::following::Reach;
use super::inode_cache::InodeCache;
use super::knowledge::Asked;
use super::lookup::{Found, Lookups};
use super::replies::{attributes, waypoint};
use super::special::Specials;
use super::unlocked::Unlocked;
use super::waits;
use crate::protocol::{Outcome, Request};

pub const FOREVER: Duration = Duration::from_secs(1 << 32);

/// Answers the calls whose reply is a directory entry.
pub struct Entries {
    cache: Arc<InodeCache>,
    lookups: Arc<Lookups>,
    unlocked: Arc<Unlocked>,
    specials: Arc<Specials>,
}

impl Entries {
    pub fn new(
        cache: Arc<InodeCache>,
        lookups: Arc<Lookups>,
        unlocked: Arc<Unlocked>,
        specials: Arc<Specials>,
    ) -> Arc<Self> {
        Arc::new(Self { cache, lookups, unlocked, specials })
    }

    /// Makes a call that gives a name to a new file, and whose answer describes it.
    pub fn add_name(
        self: &Arc<Self>,
        thread: u32,
        (parent, name): (INodeNo, &OsStr),
        reply: ReplyEntry,
        request: impl FnOnce(OsString) -> Request,
    ) {
        self.cache.tell_making(thread, parent, name);
        let path = self.cache.child(parent, name);
        let request =
            self.cache.inside(&mut self.cache.state(), &[parent], request(path.clone().into()));
        let enter = self.entering(thread, parent, path, reply);
        let is_node = matches!(request.bare(), Request::MakeNode { .. });
        let specials = self.specials.clone();
        self.cache.after_stores(move |cache| {
            cache.change_names(request, move |_, asked, outcome| {
                let made =
                    stat_in(outcome.clone()).ok().filter(|stat| is_node && stat.is_special());
                made.inspect(|stat| specials.note_made(stat));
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
        let path = self.cache.child(parent, name);
        let place = self.cache.anchor_in(&mut self.cache.state(), parent);
        let (to, enter) = (OsString::from(&path), self.entering(thread, parent, path, reply));
        let request = move |from, anchor| {
            Request::Anchored(vec![anchor, place], Request::Link { from, to: to.clone() }.into())
        };
        self.cache.after_stores(move |cache| {
            let fence = cache.session.fence.clone();
            cache.call_anchored((number, Reach::Anyhow), request, move |asked, outcome| {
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
        let (this, stopwatch) = (self.clone(), waits::stopwatch(&self.cache.session.fence, thread));
        move |asked, outcome| {
            stopwatch.stop();
            let made = stat_in(outcome);
            if let (Ok(stat), Some(name)) = (made, path.file_name()) {
                let (mut state, file) = (this.cache.state(), Some(INodeNo(stat.number())));
                state.inodes.get(parent).names.set(name, file, asked, &this.cache.session.fence);
            }
            let made = made.map(|stat| (stat, Some(asked)));
            this.enter(thread, Some(parent), path, made, reply)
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
        if let Some((stat, generation)) = self.unlocked.find_made(thread, parent, &path) {
            return reply.entry(&Duration::ZERO, &attributes(&stat), generation);
        }
        let (this, own_path) = (self.clone(), path.clone());
        let answer = move |found: Found| match found {
            Ok((stat, _)) if stat.is_special() => {
                drop(this.cache.runtime.clone().spawn(async move {
                    match this.specials.admit_to_special(thread, &path, stat).await {
                        Ok(Some(real)) => this.specials.redirect(path, real, reply),
                        admitted => this.enter(thread, parent, path, admitted.and(found), reply),
                    }
                }))
            }
            _ => this.enter(thread, parent, path, found, reply),
        };
        self.lookups.look_for(
            thread,
            parent,
            own_path,
            waits::timed(&self.cache.session.fence, thread, answer),
        );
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
        let stays = self.cache.leads_to_local(&path);
        let trust = if stays { FOREVER } else { Duration::ZERO };
        let found = found.or_else(|error| stays.then(|| (waypoint(&path), None)).ok_or(error));
        let mut state = self.cache.state();
        let entry = found.map(|(stat, asked)| {
            let inode = state.inodes.found(path, &stat);
            inode.parent = parent;
            let generation = Generation(inode.generation);
            if let Some(asked) = asked {
                self.cache.learn(&mut state, INodeNo(stat.number()), (stat, None), asked);
            }
            (attributes(&stat), generation)
        });
        if entry.is_err_and(|error| error == libc::ESTALE) {
            state.holds.retrying.insert(thread);
        }
        drop(state);
        self.cache.with_fresh_pages(move || match entry {
            Ok((file, generation)) => {
                reply.entry_with_ttls(&Duration::ZERO, &trust, &file, generation)
            }
            Err(error) => reply.error(Errno::from_i32(error)),
        });
    }
}
