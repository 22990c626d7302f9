//! Opening a file, which another node may remove or replace between the kernel's lookup and its open.
//!
//! Told `ESTALE`, the kernel starts again, but only once. So the file that home opened instead is kept
//! for that thread, whose second try then needs no round trip and cannot lose the race again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::{Generation, INodeNo};

use super::inodes::{Asked, Snapshot};
use super::volume::Volume;
use crate::protocol::{Answer, Handle, Opened, Request, Stat};

/// How long a successor is kept for a thread that does not come back.
const SUCCESSOR_TIME: Duration = Duration::from_secs(10);

/// The file that had taken a path's place by the time that home opened it.
pub struct Successor {
    path: PathBuf,
    flags: u32,
    handle: Handle,
    stat: Stat,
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
                state.inodes.get(number).change();
                state.add_file(number, kept.handle, flags);
                return then(Ok(kept.handle));
            }
            Some(kept) => self.session.call(Request::Close(kept.handle), drop),
            None => {}
        }
        let (inode, handle) = (state.inodes.get(number), self.session.new_handle());
        let (volume, path, changes) = (self.clone(), inode.path.clone(), inode.changes);
        let request = Request::Open { target: inode.target(), handle, flags };
        let asked = self.asking();
        self.session.call(request, move |outcome| match outcome {
            Ok(Answer::Opened(opened)) if opened.stat.number() == number.0 => {
                let unchanged = volume.state().inodes.get(number).changes == changes;
                volume.opened(thread, (handle, flags), opened, unchanged.then_some(asked));
                then(Ok(handle));
            }
            Ok(Answer::Opened(Opened { stat, .. })) => {
                volume.keep(thread, Successor { path, flags, handle, stat });
                then(Err(libc::ESTALE));
            }
            // The second try finds the file missing, or creates it.
            Err(libc::ENOENT) => then(Err(libc::ESTALE)),
            other => then(Err(other.err().unwrap_or(libc::EIO))),
        });
    }

    /// Records a file that home has created or opened for a lookup that found nothing.
    pub fn created(
        &self,
        thread: u32,
        path: PathBuf,
        file: (Handle, u32),
        opened: Opened,
        asked: Asked,
    ) -> Generation {
        let generation = self.found(thread, path, opened.stat, asked);
        let unchanged = self.state().inodes.get(INodeNo(opened.stat.number())).handles.is_empty();
        self.opened(thread, file, opened, unchanged.then_some(asked));
        generation
    }

    /// The file at `path` that this thread is about to open.
    pub fn successor(&self, thread: u32, path: &Path) -> Option<Stat> {
        self.state().successors.get(&thread).filter(|kept| kept.path == path).map(|kept| kept.stat)
    }

    /// Home's answer describes the file only if this node has left it unchanged since it `asked`.
    fn opened(&self, thread: u32, file: (Handle, u32), opened: Opened, asked: Option<Asked>) {
        let (mut state, number) = (self.state(), INodeNo(opened.stat.number()));
        state.add_file(number, file.0, file.1);
        state.rooms.insert(opened.stat.device, opened.room);
        let inode = state.inodes.get(number);
        inode.snapshot = asked.and_then(|asked| Snapshot::new(opened, asked));
        let stamp = asked.map(|asked| asked.stamp).unwrap_or_default();
        inode.refresh(thread, Some(opened.stat), stamp);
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
