//! One mount's open files, and the calls that it makes.

mod awaited;
mod caching;
mod dot_files;
mod files;
mod pipes;
mod screen;
mod searching;
mod sighting;

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;

use causeway_watch::mounted::link_text::unmarked;
use files::Files;
use rustix::fs::{Access, AtFlags, CWD, FallocateFlags, OFlags, RenameFlags};
use rustix::io::Errno;

use super::censuses::Allowance;
use super::leases::SessionId;
use super::locks::Locks;
use super::open_file::{OpenFile, error_number};
use super::outside::Refusal;
use super::searches::Names;
use super::tree::name_of;
use super::undoing::Admission;
use super::{Home, Trouble, budget, calls, links};
use crate::descriptors::{link_contents, path_of, reopen};
use crate::protocol::{Answer, Call, Handle, Reply, Request, Stat, Target};
use crate::watchlist::Touch;

#[derive(Default)]
pub struct Session {
    id: Option<SessionId>,
    pub has_ended: bool,
    next: u64,
    /// Replies that the mount may have missed.
    replies: VecDeque<Reply>,
    files: Files,
    /// The open files that lie behind links, outside the job's directories, or are dot files. They can only be read.
    link_targets: HashSet<Handle>,
    locks: Locks,
    census_allowance: Allowance,
    /// How many calls a rank has had to wait for, by file.
    awaited: HashMap<std::path::PathBuf, u64>,
    /// By the thread that asks, and the file's number.
    searches: HashMap<(u32, u64), Names>,
    /// Changes that ran while a lease was still in their way.
    pub unsettled: Vec<Touch>,
}

impl Session {
    pub fn named(id: SessionId) -> Self {
        Self { id: Some(id), ..Self::default() }
    }

    /// Closes its files, which drops its locks.
    pub fn end(&mut self) {
        for (&handle, file) in &self.files.open {
            self.locks.drop_handle(handle, file);
        }
        *self = Self { has_ended: true, ..Self::default() };
    }

    pub fn has_moving_locks(&self) -> bool {
        self.locks.has_moving()
    }

    pub fn drop_evicted_locks(&mut self) {
        for (&handle, file) in &self.files.open {
            self.locks.drop_if_evicted(handle, file);
        }
    }

    /// Runs a call, or repeats its reply. A call whose reply the mount has already gets none.
    pub fn answer(&mut self, home: &Home, admission: &Admission, call: Call) -> Option<Reply> {
        while self.replies.pop_front_if(|reply| reply.number < call.answered).is_some() {}
        if call.number < self.next {
            let first = self.replies.front()?.number;
            return self.replies.get(call.number.checked_sub(first)? as usize).cloned();
        }
        self.next = call.number + 1;
        if call.request.written_bytes() == 0 {
            tracing::trace!("{:?} calls {:?}", self.id, call.request.bare());
        }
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
        if let Some(answer) = self.read_dot_file(home, &request)? {
            return Ok(answer);
        }
        if let Some(answer) = self.screen(home, &request)? {
            return Ok(answer);
        }
        let Self { files, locks, .. } = self;
        let _recording = admission.before(home, &request, |target| files.find(home, target))?;
        match request {
            Request::Stat(target) => {
                return calls::stat(&*files.find(home, &target)?).map(Answer::Stat);
            }
            Request::Alter { target, mode, group, size, times } => {
                let found = files.find(home, &target)?;
                calls::alter(&found, (mode, group), size, times)?;
                return calls::stat(&found).map(Answer::Stat);
            }
            Request::ReadLink(target) => {
                let contents = link_contents(&*files.find(home, &target)?)?;
                let contents = unmarked(&contents).unwrap_or(contents);
                return Ok(Answer::Bytes(contents.into_encoded_bytes().into()));
            }
            Request::Locate(target) => {
                let found = files.find(home, &target)?;
                let path = name_of(&*found).into_os_string();
                if files.stat(home, &path)?.identity() != calls::stat(&found)?.identity() {
                    return Err(Errno::NOENT.into());
                }
                return Ok(Answer::Bytes(path.into_encoded_bytes().into()));
            }
            Request::FindName { file, thread } => return self.find_name(home, thread, file),
            Request::List { target, position } => {
                return calls::list(&*files.find(home, &target)?, position);
            }
            Request::Space(target) => return calls::space(&*files.find(home, &target)?),
            Request::Open { target, handle, flags } => {
                let flags = allowed(flags) - OFlags::EXCL;
                let found = files.find(home, &target)?;
                if Stat::from(&found.metadata()?).is_special() {
                    return Err(home.refuse(&name_of(&*found), Refusal::Special));
                }
                return files.add(home, handle, reopen(&found, flags)?, flags);
            }
            Request::AwaitsPipe(target) => {
                let found = files.find(home, &target)?;
                if pipes::is_in_use(&found)? {
                    return Err(home.refuse(&name_of(&*found), Refusal::PartedPipe));
                }
            }
            Request::OpenDirectory { target, handle } => {
                let directory = reopen(&*files.find(home, &target)?, OFlags::DIRECTORY)?;
                files.open.insert(handle, OpenFile::new(home, directory, false)?);
            }
            Request::Create { path, handle, flags, mode, .. } => {
                let flags = allowed(flags) | OFlags::CREATE;
                let file = calls::make(mode, |mode| files.open_path(home, &path, flags, mode))?;
                return files.add(home, handle, file.into(), flags);
            }
            Request::CreateUnnamed { directory, handle, flags, mode } => {
                let flags = allowed(flags) | OFlags::TMPFILE;
                let directory = files.find(home, &Target::Path(directory))?;
                let make =
                    |mode| rustix::fs::openat(&directory, ".", flags | OFlags::CLOEXEC, mode);
                let file = calls::make(mode, |mode| Ok(make(mode)?))?;
                return files.add(home, handle, file.into(), flags);
            }
            Request::Room(handle) => return Ok(files.get(handle)?.written(home, 0)),
            Request::Look(handle) => return files.get(handle)?.look(home),
            Request::Read { handle, offset, length } => {
                return files.get(handle)?.read(offset, length);
            }
            Request::Write { handle, position, bytes, deferred } => {
                return files.get(handle)?.write(home, &position, &bytes, deferred);
            }
            Request::Allocate { handle, offset, length, flags } => {
                let flags = FallocateFlags::from_bits_retain(flags);
                rustix::fs::fallocate(&files.get(handle)?.file, flags, offset, length)?;
            }
            Request::Lock { handle, lock, records } => {
                let open = files.get_own(home, handle)?;
                locks
                    .set(handle, open, lock, records)
                    .map_err(|error| refuse_lock(home, open, error))?
            }
            Request::Queue { handle, lock } => {
                locks.queue(handle, files.get_own(home, handle)?, lock)?
            }
            Request::AwaitRecords { handle, lock, records } => {
                let open = files.get_own(home, handle)?;
                let taken = locks.await_records(&home.lock_waiters, handle, open, lock, records);
                taken.map_err(|error| refuse_lock(home, open, error))?
            }
            Request::FindConflict { handle, lock, records } => {
                return locks.find_conflict(files.get(handle)?, lock, records);
            }
            Request::CountUsers(handle) => return locks.count_users(handle, files.get(handle)?),
            Request::DescribeLocks(handle) => return locks.describe(handle, files.get(handle)?),
            Request::Sync { target: Target::Open(handle), data_only } => {
                files.get(handle)?.sync(home, data_only)?
            }
            Request::Sync { target, .. } => {
                reopen(&*files.find(home, &target)?, OFlags::RDONLY)?.sync_all()?
            }
            Request::Flush { handle, owner, last } => {
                let file = files.get(handle)?;
                let flushed = file.flush(home);
                locks.drop_owner(file, owner);
                if last {
                    locks.drop_handle(handle, file);
                }
                flushed?;
            }
            Request::Close(handle) if files.held.remove(&handle).is_some() => {}
            Request::Close(handle) => {
                let mut file = files.open.remove(&handle).ok_or(Errno::STALE)?;
                let flushed = file.flush(home);
                locks.drop_handle(handle, &file);
                flushed?;
            }
            Request::FlushAll => files.open.values_mut().try_for_each(|file| file.flush(home))?,
            Request::SyncAll => {
                files.open.values_mut().try_for_each(|file| file.flush(home))?;
                home.tree.sync()?
            }
            Request::Access { target, mask } => {
                let found = files.find(home, &target)?;
                rustix::fs::access(path_of(&*found), Access::from_bits_truncate(mask))?;
            }
            Request::MakeDirectory { path, mode } => {
                let (parent, name) = files.parent(home, &path)?;
                calls::make(mode, |mode| Ok(rustix::fs::mkdirat(parent, name, mode)?))?;
                return files.stat_of_made(home, &path, libc::S_IFDIR).map(Answer::Stat);
            }
            Request::MakeNode { path, kind, mode } => {
                let (parent, name) = files.parent(home, &path)?;
                calls::make(mode, |mode| calls::make_node(&parent, name, kind, mode))?;
                return files.stat_of_made(home, &path, kind).map(Answer::Stat);
            }
            Request::Symlink { path, contents } => {
                let (parent, name) = files.parent(home, &path)?;
                links::make_marked(&home.text_for_link(path.as_ref(), &contents), &parent, name)?;
                return files.stat_of_made(home, &path, libc::S_IFLNK).map(Answer::Stat);
            }
            Request::Link { from, to } => {
                let (file, (parent, name)) = (files.find(home, &from)?, files.parent(home, &to)?);
                rustix::fs::linkat(CWD, path_of(&*file), parent, name, AtFlags::SYMLINK_FOLLOW)?;
                return calls::stat(&file).map(Answer::Stat);
            }
            Request::GetAttribute { target, name } => {
                return calls::get_attribute(&*files.find(home, &target)?, name);
            }
            Request::SetAttribute { target, name, value, flags } => {
                calls::set_attribute(&*files.find(home, &target)?, &name, value, flags)?
            }
            Request::Rename { from, to, flags } => {
                let (old, new) = (files.parent(home, &from)?, files.parent(home, &to)?);
                let flags = RenameFlags::from_bits_retain(flags)
                    & (RenameFlags::NOREPLACE | RenameFlags::EXCHANGE);
                rustix::fs::renameat_with(old.0, old.1, new.0, new.1, flags)?;
            }
            Request::Remove { path, directory } => {
                let ((parent, name), removed) =
                    (files.parent(home, &path)?, files.stat(home, &path)?);
                let flags = if directory { AtFlags::REMOVEDIR } else { AtFlags::empty() };
                rustix::fs::unlinkat(parent, name, flags)?;
                return Ok(Answer::Stat(removed));
            }
            Request::Outside(query) => return home.answer_query(query),
            Request::Seen { path, question, seen } => {
                admission.note_seen(home, path.as_ref(), question, seen)
            }
            Request::Making(path, member) => admission.note_maker(path.as_ref(), member),
            Request::MayTell(path) if admission.holds_back(path.as_ref()) => {
                return Err(Errno::BUSY.into());
            }
            Request::MayTell(_) | Request::Return(_) => {}
            // These are taken apart in `caching`, and none may lie inside another.
            Request::Anchored(..)
            | Request::Hold { .. }
            | Request::Deferred(_)
            | Request::LookUp { .. }
            | Request::Verify { .. }
            | Request::Lease(_)
            | Request::Postponed => return Err(Errno::INVAL.into()),
        }
        Ok(Answer::Done)
    }
}

/// At home a lock needs no more than the descriptor, so the job must not succeed without it.
fn refuse_lock(home: &Home, open: &OpenFile, error: io::Error) -> io::Error {
    if error.kind() != io::ErrorKind::PermissionDenied {
        return error;
    }
    (home.report)(Trouble::Refused(format!(
        "{}: the job fails, since two remote processes lock it through one descriptor, and its mode lets \
         home open it for only one; make it writable until they have closed it",
        name_of(&*open.file).display()
    )));
    Errno::NOLCK.into()
}

/// A node would take `EMFILE` for its own rank's limit, so it is told `ENFILE`, and the user why.
fn error_for_node(home: &Home, error: io::Error) -> i32 {
    static TOLD: std::sync::Once = std::sync::Once::new();
    let number = error_number(error);
    if number != libc::EMFILE {
        return number;
    }
    TOLD.call_once(|| {
        (home.report)(Trouble::Warning(format!(
            "the console has reached its limit of {} open files, and holds one for each file that ranks \
             outside home read, and for each rank that writes or locks one; start the job under a higher `ulimit -Hn`",
            budget::limit()
        )));
    });
    libc::ENFILE
}

/// The part of a rank's flags that matters at home. Opening never waits, as it would for a pipe.
fn allowed(flags: u32) -> OFlags {
    OFlags::from_bits_retain(flags) & (OFlags::RWMODE | OFlags::TRUNC | OFlags::EXCL)
        | OFlags::NONBLOCK
}

#[cfg(test)]
mod tests;
