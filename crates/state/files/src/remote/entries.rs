//! Tells the kernel which file has a name.

use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use causeway_fence::Stamp;
use causeway_undo::{Question, Seen};
use fuser::{Errno, Generation, INodeNo, ReplyEntry};

use super::describing::stat_in;
use super::following::Reach;
use super::lookup::Found;
use super::replies::{attributes, waypoint};
use super::seen::seen;
use super::state::knowledge::Asked;
use super::volume::Volume;
use super::{describing, following, lookup, mappings, naming, special, waits};
use crate::protocol::{Outcome, Request};

pub const FOREVER: Duration = Duration::from_secs(1 << 32);

/// Makes a call that gives a name to a new file, and whose answer describes it.
pub fn add_name(
    volume: &Arc<Volume>,
    thread: u32,
    (parent, name): (INodeNo, &OsStr),
    reply: ReplyEntry,
    request: impl FnOnce(OsString) -> Request,
) {
    describing::tell_making(volume, thread, parent, name);
    let path = volume.child(parent, name);
    let request =
        following::inside(volume, &mut volume.state(), &[parent], request(path.clone().into()));
    let enter = entering(volume, thread, parent, path, reply);
    let is_node = matches!(request.bare(), Request::MakeNode { .. });
    mappings::after_stores(volume, move |volume| {
        naming::change_names(volume, request, move |volume, asked, outcome| {
            let made = stat_in(outcome.clone()).ok().filter(|stat| is_node && stat.is_special());
            volume.state().own_specials.extend(made.map(|stat| INodeNo(stat.number())));
            enter(asked, outcome)
        })
    });
}

pub fn link(
    volume: &Arc<Volume>,
    thread: u32,
    number: INodeNo,
    (parent, name): (INodeNo, &OsStr),
    reply: ReplyEntry,
) {
    describing::tell_making(volume, thread, parent, name);
    let path = volume.child(parent, name);
    let place = following::anchor_in(volume, &mut volume.state(), parent);
    let (to, enter) = (OsString::from(&path), entering(volume, thread, parent, path, reply));
    let request = move |from, anchor| {
        Request::Anchored(vec![anchor, place], Request::Link { from, to: to.clone() }.into())
    };
    mappings::after_stores(volume, move |volume| {
        let fence = volume.session.fence.clone();
        following::call_anchored(volume, (number, Reach::Anyhow), request, move |asked, outcome| {
            fence.doubt_before(asked.stamp);
            enter(asked, outcome)
        })
    });
}

/// What takes home's description of the file that it has given this path.
fn entering(
    volume: &Arc<Volume>,
    thread: u32,
    parent: INodeNo,
    path: PathBuf,
    reply: ReplyEntry,
) -> impl FnOnce(Asked, Outcome) + Send + use<> {
    let (owned, stopwatch) = (volume.clone(), waits::stopwatch(volume, thread));
    move |asked, outcome| {
        stopwatch.stop();
        let made = stat_in(outcome);
        if let (Ok(stat), Some(name)) = (made, path.file_name()) {
            let (mut state, file) = (owned.state(), Some(INodeNo(stat.number())));
            state.inodes.get(parent).names.set(name, file, asked, &owned.session.fence);
        }
        let made = made.map(|stat| (stat, Some(asked)));
        enter(&owned, thread, Some(parent), path, made, reply)
    }
}

/// Answers a lookup. `parent` is the path's directory, if the volume has that.
pub fn find_entry(
    volume: &Arc<Volume>,
    thread: u32,
    parent: Option<INodeNo>,
    path: PathBuf,
    reply: ReplyEntry,
) {
    let owned = volume.clone();
    let own_path = path.clone();
    let answer = move |found: Found| match tell_found(&owned, thread, parent, &path, found) {
        Ok((stat, _)) if stat.is_special() => drop(owned.runtime.clone().spawn(async move {
            match special::admit_to_special(&owned, thread, &path, stat).await {
                Ok(Some(real)) => special::redirect(&owned, path, real, reply),
                admitted => enter(&owned, thread, parent, path, admitted.and(found), reply),
            }
        })),
        _ => enter(&owned, thread, parent, path, found, reply),
    };
    lookup::look_up(volume, thread, parent, own_path, waits::timed(volume, thread, answer));
}

/// The kernel does not say what a lookup is for, so it counts as a `stat`.
fn tell_found(
    volume: &Volume,
    thread: u32,
    parent: Option<INodeNo>,
    path: &Path,
    found: Found,
) -> Found {
    let mut state = volume.state();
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
    if !volume.leads_to_local(&path) {
        volume.session.tell_seen(thread, (&path, Question::Status), seen, number);
    }
    found
}

/// With a time, what was `found` is home's word and is kept.
fn enter(
    volume: &Arc<Volume>,
    thread: u32,
    parent: Option<INodeNo>,
    path: PathBuf,
    found: Found,
    reply: ReplyEntry,
) {
    // A rank must reach its agent's socket while home is cut off. The kernel asks about any other
    // name each time, since only the mount knows whether the caller has heard from others.
    let stays = volume.leads_to_local(&path);
    let trust = if stays { FOREVER } else { Duration::ZERO };
    let found = found.or_else(|error| stays.then(|| (waypoint(&path), None)).ok_or(error));
    let mut state = volume.state();
    let entry = found.map(|(stat, asked)| {
        let inode = state.inodes.found(path, &stat);
        inode.parent = parent;
        let generation = Generation(inode.generation);
        if let Some(asked) = asked {
            describing::learn(volume, &mut state, INodeNo(stat.number()), (stat, None), asked);
        }
        (attributes(&stat), generation)
    });
    if entry.is_err_and(|error| error == libc::ESTALE) {
        state.holds.retrying.insert(thread);
    }
    drop(state);
    mappings::with_fresh_pages(volume, move || match entry {
        Ok((file, generation)) => reply.entry_with_ttls(&Duration::ZERO, &trust, &file, generation),
        Err(error) => reply.error(Errno::from_i32(error)),
    });
}
