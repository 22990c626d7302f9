//! Files without a name, pipes and sockets.
//!
//! A pipe's or socket's name is home's, but what it carries stays in one node's kernel, as on NFS. The
//! other end of one that this node did not make may be on another host, so opening that fails the job. But if
//! the node has the directory itself, whoever opens it is shown a link to the real one. And a rank brings along
//! a pipe that it has made, and whose ends it has both opened.

use std::collections::HashSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fuser::{Generation, INodeNo, ReplyEntry};

use super::caller;
use super::inode_cache::InodeCache;
use super::replies::{attributes, waypoint};
use crate::protocol::{Request, Stat, Target};

const PIPE_CHECK_PERIOD: Duration = Duration::from_secs(2);

/// Decides who may open a pipe or a socket.
pub struct Specials {
    cache: Arc<InodeCache>,
    /// Where the volume's root can be read without the mount, if the node has that.
    beneath: Option<PathBuf>,
    /// The pipes and sockets that this node has made.
    made_here: Mutex<HashSet<INodeNo>>,
}

impl Specials {
    pub fn new(cache: Arc<InodeCache>, beneath: Option<PathBuf>) -> Arc<Self> {
        Arc::new(Self { cache, beneath, made_here: Mutex::default() })
    }

    pub fn note_made(&self, stat: &Stat) {
        self.made_here.lock().unwrap().insert(INodeNo(stat.number()));
    }

    /// The kernel opens a pipe or socket with no call to the mount, so the lookup before it must decide. It may
    /// give the path of another to open.
    pub async fn admit_to_special(
        &self,
        thread: u32,
        path: &Path,
        stat: Stat,
    ) -> Result<Option<PathBuf>, i32> {
        let is_own = self.made_here.lock().unwrap().contains(&INodeNo(stat.number()));
        let is_pipe = stat.mode & libc::S_IFMT == libc::S_IFIFO;
        if !caller::is_opening(thread).await.unwrap_or(self.beneath.is_some()) {
            return Ok(None);
        } else if is_own {
            if is_pipe {
                self.watch_opening(thread, path.into()).await;
            }
            return Ok(None);
        }
        let is_device = ![libc::S_IFIFO, libc::S_IFSOCK].contains(&(stat.mode & libc::S_IFMT));
        if let Some(beneath) = self.beneath.as_ref().filter(|_| !is_device)
            && let Ok(rest) = path.strip_prefix(&self.cache.state().inodes.get(INodeNo::ROOT).path)
        {
            return Ok(Some(beneath.join(rest)));
        }
        if is_pipe && caller::owns_pipe(thread, path.into()).await {
            self.watch_opening(thread, path.into()).await;
            return Ok(None);
        }
        let target = Target::Path(path.into());
        let handle = self.cache.session.new_handle();
        self.cache.session.ask(Request::Open { target, handle, flags: 0 }).await?;
        // An ordinary file has taken the name meanwhile.
        self.cache.session.call(Request::Close(handle), drop);
        Err(libc::ESTALE)
    }

    /// While a thread waits for a pipe's other end, home looks for a process that waits for it there.
    async fn watch_opening(&self, thread: u32, path: OsString) {
        let Some(opening) = caller::registers(thread).await else { return };
        let session = self.cache.session.clone();
        self.cache.runtime.spawn(async move {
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
        self.cache.state().inodes.found(path, &link).redirection = Some(real);
        reply.entry(&Duration::ZERO, &attributes(&link), Generation(0));
    }
}
