//! Tells the kernel which file has a name.

use std::ffi::OsStr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, FileType, Generation, INodeNo, ReplyEntry};

use super::knowledge::Asked;
use super::lookup::stat_in;
use super::replies::{attributes, kind, waypoint};
use super::volume::Volume;
use crate::protocol::{Request, Stat, Target};

/// How long the kernel may pass through a directory without asking. It asks about files every time.
pub const DIRECTORY_TRUST_TIME: Duration = Duration::from_secs(3);
const FOREVER: Duration = Duration::from_secs(1 << 32);

impl Volume {
    /// Makes a call that gives a name to a file, and whose answer describes it.
    pub fn add_name(
        self: &Arc<Self>,
        thread: u32,
        (parent, name): (INodeNo, &OsStr),
        reply: ReplyEntry,
        request: impl FnOnce(std::ffi::OsString) -> Request,
    ) {
        let path = self.child(parent, name);
        let request = request(path.clone().into());
        let is_node = matches!(request, Request::MakeNode { .. });
        let stopwatch = self.stopwatch(thread);
        self.change_names(request, move |volume, outcome| {
            stopwatch.stop();
            let made = stat_in(outcome);
            let special = made.ok().filter(|stat| is_node && stat.is_special());
            volume.state().own_specials.extend(special.map(|stat| INodeNo(stat.number())));
            volume.enter(Some(parent), path, made.map(|stat| (stat, Some(volume.asking()))), reply)
        });
    }

    pub fn link(
        self: &Arc<Self>,
        thread: u32,
        number: INodeNo,
        name: (INodeNo, &OsStr),
        reply: ReplyEntry,
    ) {
        let mut state = self.state();
        let inode = state.inodes.get(number);
        let unnamed = inode.handles.first().copied().filter(|_| inode.is_unnamed);
        let from = inode.path.clone().into();
        drop(state);
        self.add_name(thread, name, reply, |to| match unnamed {
            Some(handle) => Request::LinkUnnamed { handle, to },
            None => Request::Link { from, to },
        });
    }

    /// Answers a lookup. `parent` is the path's directory, if the volume has that.
    pub fn find_entry(
        self: &Arc<Self>,
        thread: u32,
        parent: Option<INodeNo>,
        path: PathBuf,
        reply: ReplyEntry,
    ) {
        if let Some(stat) = self.successor(thread, &path) {
            return self.enter(parent, path, Ok((stat, None)), reply);
        }
        let volume = self.clone();
        let own_path = path.clone();
        let answer = move |found: Result<(Stat, _), _>| match found {
            Ok((stat, _)) if stat.is_special() => drop(volume.runtime.clone().spawn(async move {
                let target = Target::Path(path.clone().into());
                let admitted = volume.admit_to_special(thread, target, stat).await;
                volume.enter(parent, path, admitted.and(found), reply)
            })),
            _ => volume.enter(parent, path, found, reply),
        };
        self.look_up(self.horizon(thread), parent, own_path, self.timed(thread, answer));
    }

    /// With a time, what was `found` is home's word and is kept.
    fn enter(
        &self,
        parent: Option<INodeNo>,
        path: PathBuf,
        found: Result<(Stat, Option<Asked>), i32>,
        reply: ReplyEntry,
    ) {
        // A rank must reach its agent's socket while home is cut off.
        let stays = self.leads_to_local(&path);
        let (stat, asked) = match found {
            Ok(found) => found,
            Err(_) if stays => (waypoint(&path), None),
            Err(number) => return reply.error(Errno::from_i32(number)),
        };
        let trust = match kind(stat.mode) {
            _ if stays => FOREVER,
            FileType::Directory => DIRECTORY_TRUST_TIME,
            _ => Duration::ZERO,
        };
        let mut state = self.state();
        let inode = state.inodes.found(path, &stat);
        inode.parent = parent;
        let generation = Generation(inode.generation);
        asked.inspect(|&asked| self.learn(&mut state, INodeNo(stat.number()), (stat, None), asked));
        reply.entry_with_ttls(&Duration::ZERO, &trust, &attributes(&stat), generation);
    }
}
