//! Opening a file that the kernel has looked up.

use std::sync::Arc;

use causeway_fence::Horizon;
use causeway_undo::{Question, Seen};
use fuser::INodeNo;

use super::following::Reach;
use super::holds::Confirmation;
use super::inode_cache::{InodeCache, State};
use super::leases::LeaseClient;
use super::mappings::Mappings;
use crate::protocol::{Answer, Handle, Request, Target};

/// The bits of `access` that an open with these flags needs.
pub fn access_for(flags: u32) -> u32 {
    let access = match flags as i32 & libc::O_ACCMODE {
        libc::O_RDONLY => libc::R_OK,
        libc::O_WRONLY => libc::W_OK,
        _ => libc::R_OK | libc::W_OK,
    };
    (access | if truncates(flags) { libc::W_OK } else { 0 }) as u32
}

pub fn truncates(flags: u32) -> bool {
    flags as i32 & libc::O_TRUNC != 0
}

/// Opens and closes files.
pub struct Opens {
    cache: Arc<InodeCache>,
    mappings: Arc<Mappings>,
    leases: Arc<LeaseClient>,
}

impl Opens {
    pub fn new(
        cache: Arc<InodeCache>,
        mappings: Arc<Mappings>,
        leases: Arc<LeaseClient>,
    ) -> Arc<Self> {
        Arc::new(Self { cache, mappings, leases })
    }

    pub fn open(
        self: &Arc<Self>,
        thread: u32,
        number: INodeNo,
        flags: u32,
        then: impl FnOnce(Result<Handle, i32>) + Send + 'static,
    ) {
        let (mut state, handle) = (self.cache.state(), self.cache.session.new_handle());
        let only_reads = access_for(flags) == libc::R_OK as u32;
        if access_for(flags) & libc::R_OK as u32 != 0 && !truncates(flags) {
            let path = &state.inodes.get(number).path;
            self.cache.session.tell_seen(
                thread,
                (path, Question::Contents),
                Seen::Unknown,
                number.0,
            );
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
            && self.open_at_once(&mut state, self.cache.horizon(thread), number, (handle, flags));
        if is_open {
            return then(Ok(handle));
        }
        if truncates(flags) {
            state.inodes.get(number).change_blindly(&self.cache.session.fence);
        }
        let (this, is_held) = (self.clone(), state.handle_for(number).is_some());
        drop(state);
        let request =
            move |target, anchor| Request::Open { target, handle, flags }.anchored(anchor);
        let reach = if is_meant { Reach::Anyhow } else { Reach::ByPath };
        self.cache.call_anchored((number, reach), request, move |asked, outcome| match outcome {
            Ok(Answer::Opened(opened)) => {
                this.cache.opened(&mut this.cache.state(), number, (handle, flags), opened, asked);
                then(Ok(handle));
            }
            other => then(Err(other.err().unwrap_or(libc::EIO))),
        });
        if !is_held && !truncates(flags) {
            self.cache.hold_open_file(handle);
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
        let target = state.handle_for(number).filter(|_| self.cache.session.has_spare_descriptor());
        let Some(target) = target.map(Target::Open) else { return false };
        let (inode, access) = (state.inodes.get(number), access_for(flags));
        let is_permitted = inode.permits(access);
        let Some(known) = inode.current(horizon).filter(|_| is_permitted) else { return false };
        // Home refuses to write to a program that is running.
        if access != libc::R_OK as u32 && known.stat.mode & 0o111 != 0 {
            return false;
        }
        self.cache.session.call(Request::Open { target, handle, flags }.deferred(), drop);
        state.add_file(number, handle, flags);
        true
    }

    pub fn close(&self, number: INodeNo, handle: Handle) {
        let mut state = self.cache.state();
        self.leases.end_lease(&mut state, number, handle);
        state.files.remove(&handle);
        let inode = state.inodes.get(number);
        inode.handles.retain(|&open| open != handle);
        if inode.handles.is_empty() {
            (inode.twin, inode.mapped_end) = (None, 0);
            self.mappings.forget(number);
        }
        self.cache.session.call(Request::Close(handle), drop);
    }
}
