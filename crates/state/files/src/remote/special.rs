//! Files without a name, pipes and sockets.
//!
//! A pipe's or socket's name is home's, but what it carries stays in one node's kernel, as on NFS. The
//! other end of one that this node did not make may be on another host, so opening that fails the job.

use std::ffi::OsString;
use std::sync::Arc;

use fuser::{Generation, INodeNo};

use super::caller;
use super::volume::Volume;
use crate::protocol::{Answer, Handle, NewMode, Request, Stat, Target};

impl Volume {
    pub fn create_unnamed(
        self: &Arc<Self>,
        parent: INodeNo,
        flags: u32,
        mode: NewMode,
        then: impl FnOnce(Result<(Stat, Generation, Handle), i32>) + Send + 'static,
    ) {
        let (volume, handle, asked) = (self.clone(), self.session.new_handle(), self.asking());
        let path = self.state().inodes.get(parent).path.clone();
        let directory = OsString::from(&path);
        let request =
            move |_| Request::CreateUnnamed { directory: directory.clone(), handle, flags, mode };
        self.call_about(parent, request, move |outcome| {
            let Ok(Answer::Opened(opened)) = outcome else {
                return then(Err(outcome.err().unwrap_or(libc::EIO)));
            };
            let mut state = volume.state();
            // The kernel shows such a file under this name too.
            let name = format!("#{}", opened.stat.inode);
            let inode = state.inodes.found(path.join(name), &opened.stat);
            inode.knowledge = None;
            let generation = Generation(inode.generation);
            volume.opened(
                &mut state,
                INodeNo(opened.stat.number()),
                (handle, flags),
                opened,
                asked,
            );
            drop(state);
            then(Ok((opened.stat, generation, handle)));
        });
    }

    /// The kernel opens a pipe or socket with no call to the mount, so the lookup before it must decide.
    pub async fn admit_to_special(
        &self,
        thread: u32,
        target: Target,
        stat: Stat,
    ) -> Result<(), i32> {
        let is_own = self.state().own_specials.contains(&INodeNo(stat.number()));
        if is_own || !caller::is_opening(thread).await {
            return Ok(());
        }
        let handle = self.session.new_handle();
        self.session.ask(Request::Open { target, handle, flags: 0 }).await?;
        // An ordinary file has taken the name meanwhile.
        self.session.call(Request::Close(handle), drop);
        Err(libc::ESTALE)
    }
}
