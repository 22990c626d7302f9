//! Files without a name, pipes and sockets.
//!
//! A pipe's or socket's name is home's, but what it carries stays in one node's kernel, as on NFS. The
//! other end of one that this node did not make may be on another host, so opening that fails the job. But if
//! the node has the directory itself, whoever opens it is shown a link to the real one. And a rank brings along
//! a pipe that it has made, and whose ends it has both opened.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::{Generation, INodeNo, ReplyEntry};

use super::caller;
use super::replies::{attributes, waypoint};
use super::volume::Volume;
use crate::protocol::{Answer, Handle, NewMode, Request, Stat, Target};

const PIPE_CHECK_PERIOD: Duration = Duration::from_secs(2);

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

    /// The kernel opens a pipe or socket with no call to the mount, so the lookup before it must decide. It may
    /// give the path of another to open.
    pub async fn admit_to_special(
        &self,
        thread: u32,
        path: &Path,
        stat: Stat,
    ) -> Result<Option<PathBuf>, i32> {
        let is_own = self.state().own_specials.contains(&INodeNo(stat.number()));
        let is_pipe = stat.mode & libc::S_IFMT == libc::S_IFIFO;
        if !caller::is_opening(thread).await.unwrap_or(self.places.beneath.is_some()) {
            return Ok(None);
        } else if is_own {
            if is_pipe {
                self.watch_opening(thread, path.into()).await;
            }
            return Ok(None);
        }
        let is_device = ![libc::S_IFIFO, libc::S_IFSOCK].contains(&(stat.mode & libc::S_IFMT));
        if let Some(beneath) = self.places.beneath.as_ref().filter(|_| !is_device)
            && let Ok(rest) = path.strip_prefix(&self.state().inodes.get(INodeNo::ROOT).path)
        {
            return Ok(Some(beneath.join(rest)));
        }
        if is_pipe && caller::owns_pipe(thread, path.into()).await {
            self.watch_opening(thread, path.into()).await;
            return Ok(None);
        }
        let target = Target::Path(path.into());
        let handle = self.session.new_handle();
        self.session.ask(Request::Open { target, handle, flags: 0 }).await?;
        // An ordinary file has taken the name meanwhile.
        self.session.call(Request::Close(handle), drop);
        Err(libc::ESTALE)
    }

    /// While a thread waits for a pipe's other end, home looks for a process that waits for it there.
    async fn watch_opening(&self, thread: u32, path: OsString) {
        let Some(opening) = caller::registers(thread).await else { return };
        let session = self.session.clone();
        self.runtime.spawn(async move {
            loop {
                tokio::time::sleep(PIPE_CHECK_PERIOD).await;
                if !caller::still_waits(thread, &opening).await
                    || session.ask(Request::AwaitsPipe(Target::Path(path.clone()))).await.is_err()
                {
                    break;
                }
            }
        });
    }

    /// Answers a lookup with a link that home does not have.
    pub fn redirect(&self, path: PathBuf, real: PathBuf, reply: ReplyEntry) {
        let link = Stat { mode: libc::S_IFLNK | 0o777, ..waypoint(&real) };
        self.state().inodes.found(path, &link).redirection = Some(real);
        reply.entry(&Duration::ZERO, &attributes(&link), Generation(0));
    }
}
