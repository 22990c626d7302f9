//! Opening a file that the kernel has looked up.

use std::sync::Arc;

use causeway_fence::Horizon;
use causeway_undo::{Question, Seen};
use fuser::INodeNo;

use super::following::Reach;
use super::holds::Confirmation;
use super::knowledge::{Asked, Knowledge};
use super::volume::{State, Volume};
use crate::protocol::{Answer, Handle, Opened, Request, Target};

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
        if let Some(handle) = self.open_made(thread, number) {
            return then(Ok(handle));
        }
        let (mut state, handle) = (self.state(), self.session.new_handle());
        let only_reads = access_for(flags) == libc::R_OK as u32;
        if access_for(flags) & libc::R_OK as u32 != 0 && !truncates(flags) {
            let path = &state.inodes.get(number).path;
            self.session.tell_seen(thread, (path, Question::Contents), Seen::Unknown, number.0);
        }
        let is_meant = match state.holds.take_confirmation(thread, number) {
            Confirmation::Final => true,
            // Another may rename the file and rely on its contents before a call by its handle is home.
            _ if truncates(flags) => false,
            Confirmation::Fresh => true,
            Confirmation::None => only_reads,
        };
        let is_open = is_meant
            && !truncates(flags)
            && self.open_at_once(&mut state, self.horizon(thread), number, (handle, flags));
        if is_open {
            return then(Ok(handle));
        }
        if truncates(flags) {
            state.inodes.get(number).change_blindly(&self.session.fence);
        }
        let (volume, is_held) = (self.clone(), state.handle_for(number).is_some());
        drop(state);
        let request =
            move |target, anchor| Request::Open { target, handle, flags }.anchored(anchor);
        let reach = if is_meant { Reach::Anyhow } else { Reach::ByPath };
        self.call_anchored((number, reach), request, move |asked, outcome| match outcome {
            Ok(Answer::Opened(opened)) => {
                volume.opened(&mut volume.state(), number, (handle, flags), opened, asked);
                then(Ok(handle));
            }
            other => then(Err(other.err().unwrap_or(libc::EIO))),
        });
        if !is_held && !truncates(flags) {
            self.hold_open_file(handle);
        }
    }

    /// Opens a file without waiting, if home has it at hand and has allowed that before.
    fn open_at_once(
        &self,
        state: &mut State,
        horizon: Horizon,
        number: INodeNo,
        (handle, flags): (Handle, u32),
    ) -> bool {
        let target = state.handle_for(number).filter(|_| self.session.has_spare_descriptor());
        let Some(target) = target.map(Target::Open) else { return false };
        let (inode, access) = (state.inodes.get(number), access_for(flags));
        let is_permitted = inode.permits(access);
        let Some(known) = inode.current(horizon).filter(|_| is_permitted) else { return false };
        // Home refuses to write to a program that is running.
        if access != libc::R_OK as u32 && known.stat.mode & 0o111 != 0 {
            return false;
        }
        self.session.call(Request::Open { target, handle, flags }.deferred(), drop);
        state.add_file(number, handle, flags);
        true
    }

    pub fn opened(
        &self,
        state: &mut State,
        number: INodeNo,
        (handle, flags): (Handle, u32),
        opened: Opened,
        asked: Asked,
    ) {
        let Opened { stat, blob, room, .. } = opened;
        state.add_file(number, handle, flags);
        state.rooms.insert(stat.device, room);
        let inode = state.inodes.get(number);
        // The descriptor that makes a file can write to it, whatever its mode.
        let by_mode = if stat.size == 0 { stat.mode >> 6 } else { u32::MAX };
        let before = if inode.permitted.1 == stat.mode { inode.permitted.0 } else { 0 };
        inode.permitted = (before | access_for(flags) & by_mode, stat.mode);
        if truncates(flags) {
            // The change is this node's own, and so is no news.
            let is_last = inode.changed < asked.stamp;
            inode.knowledge = is_last.then(|| Knowledge::new(stat, blob, asked));
        }
        self.learn(state, number, (stat, blob), asked);
    }
}
