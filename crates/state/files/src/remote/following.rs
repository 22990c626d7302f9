//! Names files and directories to home in a way that holds when another node has renamed or removed them.
//!
//! A path is only a hint. Home follows a directory by its identity. It reaches a file by a handle, or else
//! checks that the name is still that file's. If not, the kernel is told `ESTALE`, and walks the path once more.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use causeway_undo::is_store;
use causeway_watch::nfs::is_hidden_name;
use fuser::INodeNo;
use tokio::sync::watch;

use super::inode_cache::{InodeCache, State};
use super::inodes::Inode;
use super::knowledge::Asked;
use crate::protocol::{Anchor, Answer, Identity, Outcome, Request, Target};

/// A visit may need a lock that the waiting caller holds.
const VISIT_TIME_MAX: Duration = Duration::from_secs(3);

/// How a call comes to its file.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Anyhow,
    /// Only if the whole path under which it was last seen still leads to it.
    ByPath,
}

impl InodeCache {
    /// Nothing for a root, which home holds, or for a directory that home may lack.
    fn directory(&self, state: &mut State, number: INodeNo) -> Option<Identity> {
        let inode = state.inodes.find(number)?;
        (inode.is_directory && !self.leads_to_local(&inode.path)).then_some(inode.identity)
    }

    pub fn anchor_in(&self, state: &mut State, parent: INodeNo) -> Anchor {
        self.directory(state, parent).map_or(Anchor::None, Anchor::In)
    }

    /// For a request whose paths are names in these directories.
    pub fn inside(&self, state: &mut State, parents: &[INodeNo], request: Request) -> Request {
        let anchor = |&parent| self.anchor_in(state, parent);
        Request::Anchored(parents.iter().map(anchor).collect(), request.into())
    }

    /// Nothing if the kernel has forgotten it.
    pub fn target(&self, state: &mut State, number: INodeNo) -> Option<(Target, Anchor)> {
        if let Some(handle) = state.handle_for(number) {
            return Some((Target::Open(handle), Anchor::None));
        }
        let inode = state.inodes.find(number)?;
        let (target, file, parent) =
            (Target::Path(inode.path.clone().into()), inode.identity, inode.parent);
        let anchor = if inode.is_directory || number == INodeNo::ROOT {
            self.directory(state, number).map_or(Anchor::None, Anchor::Directory)
        } else {
            Anchor::File {
                directory: parent.and_then(|parent| self.directory(state, parent)),
                file,
            }
        };
        Some((target, anchor))
    }

    fn reach(&self, number: INodeNo, reach: Reach) -> Option<(Target, Anchor)> {
        let mut state = self.state();
        if reach == Reach::Anyhow {
            return self.target(&mut state, number);
        }
        let inode = state.inodes.find(number)?;
        Some((
            Target::Path(inode.path.clone().into()),
            Anchor::File { directory: None, file: inode.identity },
        ))
    }

    /// Answers for [`PATH_OF`](causeway_watch::mounted::PATH_OF).
    pub fn find_path(
        self: &Arc<Self>,
        thread: u32,
        file: INodeNo,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let cache = self.clone();
        self.call_about(file, Request::Stat, move |outcome| match outcome {
            Ok(Answer::Stat(stat)) if stat.links == 0 => then(Err(libc::ENODATA)),
            // Home's kernel follows a rename, which spares the search.
            _ => cache.clone().call_about(file, Request::Locate, move |outcome| match outcome {
                Ok(Answer::Bytes(path)) if is_plain(&path) => then(Ok(Answer::Bytes(path))),
                _ => cache.search(thread, file, then),
            }),
        });
    }

    fn search(&self, thread: u32, number: INodeNo, then: impl FnOnce(Outcome) + Send + 'static) {
        let at_home = self.state().inodes.find(number).map(|inode| Identity {
            number: inode.number_at_home.unwrap_or(inode.identity.number),
            ..inode.identity
        });
        match at_home {
            Some(file) => self.session.call(Request::FindName { file, thread }, then),
            None => then(Err(libc::ESTALE)),
        }
    }

    /// Makes a call about this very file or directory.
    pub fn call_about(
        self: &Arc<Self>,
        number: INodeNo,
        request: impl Fn(Target) -> Request + Send + 'static,
        then: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let request = move |target, anchor| request(target).anchored(anchor);
        self.call_anchored((number, Reach::Anyhow), request, |_, outcome| then(outcome));
    }

    /// As [`Self::call_about`], for a caller that places the anchor itself, and wants the time of the call.
    pub fn call_anchored(
        self: &Arc<Self>,
        (number, reach): (INodeNo, Reach),
        request: impl Fn(Target, Anchor) -> Request + Send + 'static,
        then: impl FnOnce(Asked, Outcome) + Send + 'static,
    ) {
        let Some(sent) = self.reach(number, reach) else {
            return then(self.asking(), Err(libc::ESTALE));
        };
        let cache = self.clone();
        self.session.call_stamped(request(sent.0.clone(), sent.1), move |asked, outcome| {
            if matches!(outcome, Err(libc::ESTALE | libc::ENOENT)) {
                cache.session.fence.doubt();
            }
            // The handle may have been closed, or the file renamed, by a call that overtook this one.
            let has_changed = || reach == Reach::Anyhow && cache.reach(number, reach) != Some(sent);
            match outcome {
                Err(libc::ESTALE) if has_changed() => {
                    cache.call_anchored((number, reach), request, then)
                }
                outcome => then(asked, outcome),
            }
        });
    }

    /// Shows the kernel a directory's new path, which `getcwd` asks nobody for.
    pub fn visit(&self, directory: &mut Inode) {
        let (done, end) = watch::channel(());
        directory.visit = Some(end);
        let visit = self.self_calls.clone().visit(directory.path.clone());
        self.runtime.spawn(async move {
            let _ = tokio::time::timeout(VISIT_TIME_MAX, visit).await;
            drop(done);
        });
    }

    /// Runs `then` once a visit has ended. The lookup that began it may have been another's, or nobody's.
    pub fn after_visit(
        &self,
        visit: Option<watch::Receiver<()>>,
        then: impl FnOnce() + Send + 'static,
    ) {
        let Some(mut end) = visit.filter(|it| it.has_changed().is_ok()) else { return then() };
        self.runtime.spawn(async move {
            let _closed = end.changed().await;
            then();
        });
    }
}

/// The names that NFS and the undo journal give a file do not count.
fn is_plain(path: &[u8]) -> bool {
    !is_hidden_name(path) && !Path::new(OsStr::from_bytes(path)).iter().any(is_store)
}
