//! Opening a file, which another node may remove or replace between the kernel's lookup and its open.
//!
//! Told `ESTALE`, the kernel starts again, but only once. So the file that home opened instead is kept
//! for that thread, whose second try then needs no round trip and cannot lose the race again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use causeway_fence::Horizon;
use fuser::INodeNo;

use super::inodes::Inode;
use super::knowledge::{Asked, Knowledge, TRUST_TIME};
use super::volume::{State, Volume};
use crate::protocol::{Answer, Handle, NewMode, Opened, Request, Stat, Target};

/// How long a successor is kept for a thread that does not come back.
const SUCCESSOR_TIME: Duration = Duration::from_secs(10);

/// The file that had taken a path's place by the time that home opened it.
pub struct Successor {
    path: PathBuf,
    flags: u32,
    handle: Handle,
    stat: Stat,
}

/// For a file that a program opens again and again, such as its forcing.
#[derive(Default)]
pub struct Reopening {
    /// Those of its last open that waited for home, unless that has been repeated in vain.
    flags: Option<u32>,
    /// It has been opened for both reading and writing. Such a handle serves for either.
    is_updated: bool,
    /// A handle that was opened beside the lookup.
    ready: Option<(Handle, u32, Opened, Asked)>,
}

/// The bits of `access` that an open with these flags needs.
fn access_for(flags: u32) -> u32 {
    let access = match flags as i32 & libc::O_ACCMODE {
        libc::O_RDONLY => libc::R_OK,
        libc::O_WRONLY => libc::W_OK,
        _ => libc::R_OK | libc::W_OK,
    };
    (access | if truncates(flags) { libc::W_OK } else { 0 }) as u32
}

fn truncates(flags: u32) -> bool {
    flags as i32 & libc::O_TRUNC != 0
}

impl Volume {
    pub fn open(
        self: &Arc<Self>,
        thread: u32,
        number: INodeNo,
        flags: u32,
        then: impl FnOnce(Result<Handle, i32>) + Send + 'static,
    ) {
        let mut state = self.state();
        match state.successors.remove(&thread) {
            Some(kept) if (kept.stat.number(), kept.flags) == (number.0, flags) => {
                state.inodes.get(number).change_blindly(&self.session.fence);
                state.add_file(number, kept.handle, flags);
                return then(Ok(kept.handle));
            }
            Some(kept) => self.session.call(Request::Close(kept.handle), drop),
            None => {}
        }
        let (inode, handle) = (state.inodes.get(number), self.session.new_handle());
        if access_for(flags) == libc::R_OK as u32 {
            inode.note_reader(thread, handle);
        }
        let is_open = self.open_at_once(self.horizon(thread), inode, number, (handle, flags));
        if access_for(flags) != libc::R_OK as u32 {
            // It is no input after all, and its shared lease would be in a writer's way.
            self.let_go(&mut state, number);
        }
        let inode = state.inodes.get(number);
        if is_open {
            state.add_file(number, handle, flags);
            return then(Ok(handle));
        }
        let Reopening { flags: next, is_updated, .. } = &mut inode.reopening;
        *is_updated |= flags as i32 & libc::O_ACCMODE == libc::O_RDWR;
        *next =
            (!truncates(flags)).then_some(if *is_updated { libc::O_RDWR as u32 } else { flags });
        let fits = |&mut (_, ready, _, asked): &mut (Handle, u32, Opened, Asked)| {
            let is_enough = !truncates(flags) && access_for(flags) & !access_for(ready) == 0;
            is_enough && asked.is_current(self.horizon(thread))
        };
        if let Some((handle, _, opened, asked)) = inode.reopening.ready.take_if(fits) {
            self.opened(&mut state, (handle, flags), opened, asked);
            return then(Ok(handle));
        }
        if truncates(flags) {
            inode.change_blindly(&self.session.fence);
        }
        let (volume, path, asked) = (self.clone(), inode.path.clone(), self.asking());
        let request = Request::Open { target: inode.target(), handle, flags };
        self.session.call(request, move |outcome| match outcome {
            Ok(Answer::Opened(opened)) if opened.stat.number() == number.0 => {
                volume.opened(&mut volume.state(), (handle, flags), opened, asked);
                then(Ok(handle));
            }
            Ok(Answer::Opened(Opened { stat, .. })) => {
                volume.session.fence.doubt();
                volume.keep(thread, Successor { path, flags, handle, stat });
                then(Err(libc::ESTALE));
            }
            // The second try finds the file missing, or creates it.
            Err(libc::ENOENT) => {
                volume.session.fence.doubt();
                then(Err(libc::ESTALE))
            }
            other => then(Err(other.err().unwrap_or(libc::EIO))),
        });
    }

    /// Opens a file without waiting, if home has allowed that before and either the mount holds the file or no read will need home's descriptor.
    fn open_at_once(
        self: &Arc<Self>,
        horizon: Horizon,
        inode: &mut Inode,
        number: INodeNo,
        file: (Handle, u32),
    ) -> bool {
        let (fence, (handle, flags)) = (&self.session.fence, file);
        let only_writes = flags as i32 & libc::O_ACCMODE == libc::O_WRONLY;
        let (target, is_permitted) = (inode.target(), inode.permits(access_for(flags)));
        let standing = inode.standing_handle(horizon).map(Target::Open);
        let is_usable = is_permitted && !inode.is_detached;
        let Some(known) = inode.current(horizon).filter(|_| is_usable) else { return false };
        if truncates(flags) || only_writes {
            // If another has just removed the file, what is written must not go with it.
            let mode = NewMode { asked: known.stat.mode & 0o777, umask: 0 };
            let request = match target {
                Target::Path(path) => Request::Create { path, handle, flags, mode, number: None },
                target => Request::Open { target, handle, flags },
            };
            if truncates(flags) {
                known.resize(0);
                inode.changed = fence.stamp();
            }
            self.session.defer(Request::Deferred(request.into()), drop);
            return true;
        }
        let is_held = matches!(target, Target::Open(_));
        let Some(target) = standing.or((is_held || known.extents.is_whole()).then_some(target))
        else {
            return false;
        };
        inode.unconfirmed_opens += 1;
        let volume = self.clone();
        let request = Request::Deferred(Request::Open { target, handle, flags }.into());
        self.session.call(request, move |outcome| {
            let is_same =
                matches!(outcome, Ok(Answer::Opened(opened)) if opened.stat.number() == number.0);
            if let Some(inode) = volume.state().inodes.find(number) {
                inode.unconfirmed_opens = inode.unconfirmed_opens.saturating_sub(1);
                inode.is_detached |= !is_same && inode.handles.contains(&handle);
            }
            if !is_same {
                volume.session.fence.doubt();
            }
        });
        true
    }

    /// Goes beside a lookup of a file, so that the open which is likely to follow needs no round trip.
    pub fn open_ahead(self: &Arc<Self>, inode: &mut Inode, number: INodeNo, asked: Asked) {
        if let Some(flags) = inode.reopening.flags.take() {
            self.open_early(inode, number, flags, asked);
        }
    }

    /// Has a handle ready for a second. The answer also renews what is known of the file and its name.
    pub fn open_early(self: &Arc<Self>, inode: &Inode, number: INodeNo, flags: u32, asked: Asked) {
        let (volume, handle) = (self.clone(), self.session.new_handle());
        let (parent, path) = (inode.parent, inode.path.clone());
        let target = Target::Path(path.clone().into());
        self.session.call(Request::Open { target, handle, flags }, move |outcome| {
            let Ok(Answer::Opened(opened)) = outcome else { return };
            if opened.stat.number() == number.0 {
                volume.learn(&mut volume.state(), number, (opened.stat, opened.blob), asked);
                volume.confirm_name(parent, &path, number, asked);
            }
            let mut state = volume.state();
            let inode = state.inodes.find(number).filter(|_| opened.stat.number() == number.0);
            match inode {
                // One that it replaces is closed when its own second is up.
                Some(inode) => inode.reopening.ready = Some((handle, flags, opened, asked)),
                None => return volume.session.call(Request::Close(handle), drop),
            }
            drop(state);
            volume.runtime.clone().spawn(async move {
                tokio::time::sleep(TRUST_TIME).await;
                let mut state = volume.state();
                if let Some(inode) = state.inodes.find(number) {
                    inode.reopening.ready.take_if(|ready| ready.0 == handle);
                }
                // Home refuses to close a handle twice, which does no harm.
                if !state.files.contains_key(&handle) {
                    volume.session.call(Request::Close(handle), drop);
                }
            });
        });
    }

    /// The file at `path` that this thread is about to open.
    pub fn successor(&self, thread: u32, path: &Path) -> Option<Stat> {
        self.state().successors.get(&thread).filter(|kept| kept.path == path).map(|kept| kept.stat)
    }

    pub fn opened(
        &self,
        state: &mut State,
        (handle, flags): (Handle, u32),
        opened: Opened,
        asked: Asked,
    ) {
        let Opened { stat, blob, room, .. } = opened;
        let number = INodeNo(stat.number());
        state.add_file(number, handle, flags);
        state.rooms.insert(stat.device, room);
        let inode = state.inodes.get(number);
        // The descriptor that makes a file can write to it, whatever its mode.
        let by_mode = if stat.size == 0 { stat.mode >> 6 } else { u32::MAX };
        let before = if inode.permitted.1 == stat.mode { inode.permitted.0 } else { 0 };
        inode.permitted = (before | access_for(flags) & by_mode, stat.mode);
        if truncates(flags) && inode.changed < asked.stamp {
            // The change is this node's own, and so is no news.
            inode.knowledge = Some(Knowledge::new(stat, blob, asked));
        }
        self.learn(state, number, (stat, blob), asked);
    }

    fn keep(self: &Arc<Self>, thread: u32, successor: Successor) {
        let (volume, handle) = (self.clone(), successor.handle);
        self.state().successors.insert(thread, successor);
        self.runtime.spawn(async move {
            tokio::time::sleep(SUCCESSOR_TIME).await;
            let mut state = volume.state();
            if state.successors.get(&thread).is_some_and(|kept| kept.handle == handle) {
                state.successors.remove(&thread);
                volume.session.call(Request::Close(handle), drop);
            }
        });
    }
}
