//! One mount's open files, and the calls that it makes.

mod caching;
mod screen;

use std::collections::{HashMap, HashSet, VecDeque};
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::sync::Arc;

use rustix::fs::{Access, AtFlags, CWD, FallocateFlags, Mode, OFlags, RenameFlags};
use rustix::io::Errno;

use super::leases::SessionId;
use super::locks::Locks;
use super::open_file::{OpenFile, error_number};
use super::outside::Refusal;
use super::tree::name_of;
use super::undoing::Admission;
use super::{Home, Trouble, calls, links};
use crate::descriptors::{link_contents, path_of, reopen};
use crate::protocol::{Answer, Call, Handle, Reply, Request, Stat, Target};
use crate::watchlist::Touch;

#[derive(Default)]
pub struct Session {
    id: Option<SessionId>,
    next: u64,
    /// Replies that the mount may have missed.
    replies: VecDeque<Reply>,
    open: OpenFiles,
    /// The open files that lie behind links, outside the job's directories.
    link_targets: HashSet<Handle>,
    locks: Locks,
    /// The number that the mount gave each file that it made without waiting, by home's own.
    provisional: HashMap<u64, u64>,
    /// Changes that ran while a lease was still in their way.
    pub unsettled: Vec<Touch>,
}

#[derive(Default)]
struct OpenFiles(HashMap<Handle, OpenFile>);

impl Session {
    pub fn named(id: SessionId) -> Self {
        Self { id: Some(id), ..Self::default() }
    }

    /// Runs a call, or repeats its reply. A call whose reply the mount has already gets none.
    pub fn answer(&mut self, home: &Home, admission: &Admission, call: Call) -> Option<Reply> {
        while self.replies.pop_front_if(|reply| reply.number < call.answered).is_some() {}
        if call.number < self.next {
            let first = self.replies.front()?.number;
            return self.replies.get(call.number.checked_sub(first)? as usize).cloned();
        }
        self.next = call.number + 1;
        let reply = Reply {
            number: call.number,
            outcome: self
                .perform(home, admission, call.request)
                .map_err(|error| error_for_node(home, error)),
        };
        self.replies.push_back(reply.clone());
        Some(reply)
    }

    fn run(&mut self, home: &Home, admission: &Admission, request: Request) -> io::Result<Answer> {
        if let Some(&loss) = home.loss.get() {
            return Err(io::Error::from_raw_os_error(loss));
        }
        if let Some(answer) = self.screen(home, &request)? {
            return Ok(answer);
        }
        let (Self { open, locks, .. }, tree) = (self, &home.tree);
        admission.before(home, &request, |target| open.find(home, target).ok())?;
        match request {
            Request::Stat(target) => {
                return calls::stat(&*open.find(home, &target)?).map(Answer::Stat);
            }
            Request::Alter { target, mode, size, times } => {
                let found = open.find(home, &target)?;
                calls::alter(&found, mode, size, times)?;
                return calls::stat(&found).map(Answer::Stat);
            }
            Request::ReadLink(target) => {
                let contents = link_contents(&*open.find(home, &target)?)?;
                return Ok(Answer::Bytes(contents.into_encoded_bytes().into()));
            }
            Request::List { target, position } => {
                return calls::list(&*open.find(home, &target)?, position);
            }
            Request::Space(target) => return calls::space(&*open.find(home, &target)?),
            Request::Open { target, handle, flags } => {
                let flags = allowed(flags) - OFlags::EXCL;
                let found = open.find(home, &target)?;
                if Stat::from(&found.metadata()?).is_special() {
                    return Err(home.refuse(&name_of(&*found), Refusal::Special));
                }
                return open.add(home, handle, reopen(&found, flags)?, flags);
            }
            Request::Create { path, handle, flags, mode, .. } => {
                let flags = allowed(flags) | OFlags::CREATE;
                let file = calls::make(mode, |mode| tree.open(&path, flags, mode))?;
                return open.add(home, handle, file.into(), flags);
            }
            Request::CreateUnnamed { directory, handle, flags, mode } => {
                let flags = allowed(flags) | OFlags::TMPFILE;
                let file = calls::make(mode, |mode| tree.open(&directory, flags, mode))?;
                return open.add(home, handle, file.into(), flags);
            }
            Request::Look(handle) => return open.get(handle)?.look(home),
            Request::Read { handle, offset, length } => {
                return open.get(handle)?.read(offset, length);
            }
            Request::Write { handle, place, bytes, deferred } => {
                return open.get(handle)?.write(home, &place, &bytes, deferred);
            }
            Request::Allocate { handle, offset, length, flags } => {
                let flags = FallocateFlags::from_bits_retain(flags);
                rustix::fs::fallocate(&open.get(handle)?.file, flags, offset, length)?;
            }
            Request::Lock { handle, lock, records } => {
                locks.set(handle, open.get_own(home, handle)?, lock, records)?
            }
            Request::Queue { handle, lock } => {
                locks.queue(handle, open.get_own(home, handle)?, lock)?
            }
            Request::FindConflict { handle, lock, records } => {
                return locks.find_conflict(open.get(handle)?, lock, records);
            }
            Request::DescribeLocks(handle) => return locks.describe(handle, open.get(handle)?),
            Request::Sync { target: Target::Open(handle), data_only } => {
                open.get(handle)?.sync(home, data_only)?
            }
            Request::Sync { target, .. } => {
                reopen(&*open.find(home, &target)?, OFlags::RDONLY)?.sync_all()?
            }
            Request::Flush { handle, owner, last } => {
                let file = open.get(handle)?;
                let flushed = file.flush(home);
                locks.drop_owner(file, owner);
                if last {
                    locks.drop_handle(handle, file);
                }
                flushed?;
            }
            Request::Close(handle) => {
                let mut file = open.0.remove(&handle).ok_or(Errno::STALE)?;
                let flushed = file.flush(home);
                locks.drop_handle(handle, &file);
                flushed?;
            }
            Request::FlushAll => open.0.values_mut().try_for_each(|file| file.flush(home))?,
            Request::Access { target, mask } => {
                let found = open.find(home, &target)?;
                rustix::fs::access(path_of(&*found), Access::from_bits_truncate(mask))?;
            }
            Request::MakeDirectory { path, mode } => {
                let (parent, name) = tree.parent(&path)?;
                calls::make(mode, |mode| Ok(rustix::fs::mkdirat(parent, name, mode)?))?;
                return stat(home, &path).map(Answer::Stat);
            }
            Request::MakeNode { path, kind, mode } => {
                let (parent, name) = tree.parent(&path)?;
                calls::make(mode, |mode| calls::make_node(&parent, name, kind, mode))?;
                return stat(home, &path).map(Answer::Stat);
            }
            Request::Symlink { path, contents } => {
                let (parent, name) = tree.parent(&path)?;
                links::make_marked(&contents, &parent, name)?;
                return stat(home, &path).map(Answer::Stat);
            }
            Request::Link { from, to } => {
                let (old, new) = (tree.parent(&from)?, tree.parent(&to)?);
                rustix::fs::linkat(old.0, old.1, new.0, new.1, AtFlags::empty())?;
                return stat(home, &to).map(Answer::Stat);
            }
            Request::LinkUnnamed { handle, to } => {
                let (parent, name) = tree.parent(&to)?;
                let file = path_of(&*open.get(handle)?.file);
                rustix::fs::linkat(CWD, file, parent, name, AtFlags::SYMLINK_FOLLOW)?;
                return stat(home, &to).map(Answer::Stat);
            }
            Request::GetAttribute { target, name } => {
                return calls::get_attribute(&*open.find(home, &target)?, name);
            }
            Request::SetAttribute { target, name, value, flags } => {
                calls::set_attribute(&*open.find(home, &target)?, &name, value, flags)?
            }
            Request::Rename { from, to, flags } => {
                let (old, new) = (tree.parent(&from)?, tree.parent(&to)?);
                let flags = RenameFlags::from_bits_retain(flags) & RenameFlags::NOREPLACE;
                rustix::fs::renameat_with(old.0, old.1, new.0, new.1, flags)?;
            }
            Request::Remove { path, directory } => {
                let ((parent, name), removed) = (tree.parent(&path)?, stat(home, &path)?);
                let flags = if directory { AtFlags::REMOVEDIR } else { AtFlags::empty() };
                rustix::fs::unlinkat(parent, name, flags)?;
                return Ok(Answer::Stat(removed));
            }
            Request::Whereabouts => {
                return Ok(Answer::Whereabouts(home.directories.whereabouts(tree)));
            }
            Request::Outside(query) => return home.answer_query(query),
            Request::Return(_) => {}
            // These are taken apart in `caching`, and none may lie inside another.
            Request::Inside { .. }
            | Request::Deferred(_)
            | Request::LookUp { .. }
            | Request::Verify { .. }
            | Request::Lease { .. }
            | Request::LeaseFamily { .. }
            | Request::Postponed => return Err(Errno::INVAL.into()),
        }
        Ok(Answer::Done)
    }
}

impl OpenFiles {
    fn get(&mut self, handle: Handle) -> io::Result<&mut OpenFile> {
        Ok(self.0.get_mut(&handle).ok_or(Errno::STALE)?)
    }

    /// For taking a lock.
    fn get_own(&mut self, home: &Home, handle: Handle) -> io::Result<&mut OpenFile> {
        self.get(handle)?.leave_pool(home).map_err(|_| Errno::NOLCK.into())
    }

    fn find(&mut self, home: &Home, target: &Target) -> io::Result<Arc<File>> {
        match target {
            Target::Path(path) => {
                Ok(Arc::new(home.tree.open(path, OFlags::PATH, Mode::empty())?.into()))
            }
            Target::Open(handle) => Ok(self.get(*handle)?.file.clone()),
        }
    }

    fn add(
        &mut self,
        home: &Home,
        handle: Handle,
        file: File,
        flags: OFlags,
    ) -> io::Result<Answer> {
        let mut file = OpenFile::new(file, !flags.contains(OFlags::WRONLY))?;
        if !flags.intersects(OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC | OFlags::TMPFILE) {
            file.join_pool(home, flags)?;
        }
        let answer = file.look(home)?;
        self.0.insert(handle, file);
        Ok(answer)
    }
}

/// A node would take `EMFILE` for its own rank's limit, so it is told `ENFILE`, and the user why.
fn error_for_node(home: &Home, error: io::Error) -> i32 {
    static TOLD: std::sync::Once = std::sync::Once::new();
    let number = error_number(error);
    if number != libc::EMFILE {
        return number;
    }
    TOLD.call_once(|| {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        (home.report)(Trouble::Warning(format!(
            "the console has reached its limit of {} open files, and holds one for each file that ranks \
             outside home read, and for each rank that writes or locks one; start the job under a higher `ulimit -Hn`",
            limit.unwrap_or(u64::MAX)
        )));
    });
    libc::ENFILE
}

fn stat(home: &Home, path: &OsStr) -> io::Result<Stat> {
    calls::stat(&home.tree.open(path, OFlags::PATH, Mode::empty())?.into())
}

/// The part of a rank's flags that matters at home. Opening never waits, as it would for a pipe.
fn allowed(flags: u32) -> OFlags {
    OFlags::from_bits_retain(flags) & (OFlags::RWMODE | OFlags::TRUNC | OFlags::EXCL)
        | OFlags::NONBLOCK
}

#[cfg(test)]
mod tests;
