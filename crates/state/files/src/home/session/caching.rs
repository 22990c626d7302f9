//! The requests by which a mount answers calls itself: what it may assume, and what it has already promised.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Access, Mode, OFlags};
use rustix::io::Errno;

use super::Session;
use crate::descriptors::path_of;
use crate::home::undoing::Admission;
use crate::home::{Home, calls, nfs};
use crate::protocol::{
    Absence, Answer, Call, Digest, LeaseKind, POSTPONED, Request, Stat, Target, VERIFIED_BYTES_MAX,
    inode_number,
};
use crate::watchlist::Touch;

/// With fewer free inodes than this, a mount waits for each file that it makes.
const FREE_FILES_MIN: u64 = 10_000;

impl Session {
    pub(super) fn perform(
        &mut self,
        home: &Home,
        admission: &Admission,
        request: Request,
    ) -> io::Result<Answer> {
        let looked_in = match &request {
            Request::Inside { directory, .. } => Some(Path::new(directory)),
            Request::LookUp { path, .. } | Request::Verify { target: Target::Path(path), .. } => {
                Path::new(path).parent()
            }
            _ => None,
        };
        looked_in.inspect(|directory| nfs::refresh_names(&home.tree, directory));
        let request = match request {
            Request::Inside { directory, number, request } => {
                home.directories.check(&home.tree, &directory, number)?;
                *request
            }
            request => request,
        };
        let is_deferred = request.is_deferred();
        let request = match request {
            Request::Deferred(request) => *request,
            request => request,
        };
        let promised = is_deferred.then(|| promised_path(&request)).flatten();
        let mut answer = match (self.dispatch(home, admission, request), promised) {
            (Err(error), Some(path)) => {
                home.lose(&path, &error);
                return Err(error);
            }
            (answer, _) => answer?,
        };
        self.use_provisional_numbers(&mut answer);
        Ok(answer)
    }

    fn dispatch(
        &mut self,
        home: &Home,
        admission: &Admission,
        request: Request,
    ) -> io::Result<Answer> {
        match request {
            Request::LookUp { path, wants_census } => {
                match self.run(home, admission, Request::Stat(Target::Path(path.clone()))) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {
                        absence(home, &path, wants_census).map(Answer::Absent).map_err(|_| error)
                    }
                    outcome => outcome,
                }
            }
            Request::Verify { target, digest } => verify(&*self.open.find(home, &target)?, digest),
            Request::Create { number: Some(provisional), .. } => {
                let answer = self.run(home, admission, request)?;
                if let Answer::Opened(opened) = &answer {
                    self.provisional.insert(opened.stat.number(), provisional);
                }
                Ok(answer)
            }
            Request::Lease { handle, kind } => {
                let inode = self.open.get(handle)?.inode;
                home.leases.seek(self.id.ok_or(Errno::INVAL)?, handle, inode, kind)?;
                Ok(Answer::Done)
            }
            Request::LeaseFamily { handle, directory, number, family } => {
                number.map_or(Ok(()), |number| {
                    home.directories.check(&home.tree, &directory, number)
                })?;
                let key =
                    family.key(self.open.find(home, &Target::Path(directory))?.metadata()?.ino());
                home.leases.seek(
                    self.id.ok_or(Errno::INVAL)?,
                    handle,
                    key,
                    LeaseKind::Exclusive,
                )?;
                Ok(Answer::Done)
            }
            Request::Return(handle) | Request::Close(handle) => {
                if let Some(id) = self.id.filter(|&id| home.leases.is_claimed(id, handle)) {
                    // The lease covered writes through all of the mount's handles.
                    self.run(home, admission, Request::FlushAll)?;
                    home.leases.release(id, handle);
                }
                self.run(home, admission, request)
            }
            Request::FlushAll => {
                self.unsettled.clear();
                self.run(home, admission, request)
            }
            Request::Postponed => Err(io::Error::from_raw_os_error(POSTPONED)),
            request => self.run(home, admission, request),
        }
    }

    /// A file keeps the number that its mount gave it, for as long as the mount lasts.
    fn use_provisional_numbers(&self, answer: &mut Answer) {
        let renumber = |stat: &mut Stat| {
            if let Some(&number) =
                self.provisional.get(&stat.number()).filter(|_| stat.is_regular())
            {
                stat.inode = inode_number(stat.device, number);
            }
        };
        match answer {
            Answer::Stat(stat) => renumber(stat),
            Answer::Opened(opened) => renumber(&mut opened.stat),
            Answer::Entries { entries, .. } => {
                for entry in
                    entries.iter_mut().filter(|entry| entry.kind & libc::S_IFMT == libc::S_IFREG)
                {
                    entry.number =
                        self.provisional.get(&entry.number).copied().unwrap_or(entry.number);
                }
            }
            _ => {}
        }
    }

    /// The files that a call is about to look at or change.
    pub fn touches(&mut self, home: &Home, call: &Call) -> Vec<Touch> {
        let request = match &call.request {
            _ if call.number < self.next => return Vec::new(),
            Request::Inside { request, .. } | Request::Deferred(request) => request,
            request => request,
        };
        let truncates = |flags: &u32| *flags as i32 & libc::O_TRUNC != 0;
        let named = |path: &OsStr| Target::Path(path.into());
        let (targets, changes) = match request {
            // A change that went ahead of a recall is not settled until the recall is.
            Request::FlushAll => return self.unsettled.clone(),
            Request::Stat(target)
            | Request::Verify { target, .. }
            | Request::Sync { target, .. } => (vec![target.clone()], false),
            Request::LookUp { path, .. } => (vec![named(path)], false),
            Request::Look(handle) | Request::Read { handle, .. } => {
                (vec![Target::Open(*handle)], false)
            }
            Request::Open { target, flags, .. } => (vec![target.clone()], truncates(flags)),
            Request::Create { path, flags, .. } => (vec![named(path)], truncates(flags)),
            Request::Alter { target, .. } | Request::SetAttribute { target, .. } => {
                (vec![target.clone()], true)
            }
            Request::Write { handle, .. } | Request::Allocate { handle, .. } => {
                (vec![Target::Open(*handle)], true)
            }
            Request::Remove { path, .. } => (vec![named(path)], true),
            Request::Link { from, to } | Request::Rename { from, to, .. } => {
                (vec![named(from), named(to)], true)
            }
            _ => (Vec::new(), false),
        };
        let names = match request {
            Request::Create { path, .. }
            | Request::MakeDirectory { path, .. }
            | Request::MakeNode { path, .. }
            | Request::LinkUnnamed { to: path, .. }
            | Request::Symlink { path, .. }
            | Request::Remove { path, .. }
            | Request::Link { to: path, .. } => vec![path],
            Request::Rename { from, to, .. } => vec![from, to],
            _ => Vec::new(),
        };
        let mut inode_of = |target| match target {
            Target::Open(handle) => self.open.get(handle).ok().map(|file| file.inode),
            target => Some(self.open.find(home, &target).ok()?.metadata().ok()?.ino()),
        };
        let files = targets.into_iter().filter_map(&mut inode_of);
        let mut touches: Vec<_> = files.map(|inode| Touch { inode, changes }).collect();
        let family_of = |path: &OsString| {
            Touch::of_name(path.as_ref(), |directory| inode_of(named(directory.as_ref())))
        };
        touches.extend(names.into_iter().filter_map(family_of));
        touches
    }
}

/// What to call the file, if the failure of this deferred request would lose something.
fn promised_path(request: &Request) -> Option<PathBuf> {
    match request {
        // It has gone already, or stays as if the rank had been refused. Neither loses data.
        Request::Remove { .. } => None,
        // The mount has the contents, and a write through the handle would fail in its turn.
        Request::Open { flags, .. } if *flags as i32 & libc::O_TRUNC == 0 => None,
        Request::Create { path, .. } | Request::Rename { to: path, .. } => Some(path.into()),
        _ => Some("a file that has been removed or has changed its mode".into()),
    }
}

fn absence(home: &Home, path: &OsStr, wants_census: bool) -> io::Result<Absence> {
    let (parent, name) =
        Path::new(path).parent().zip(Path::new(path).file_name()).ok_or(Errno::INVAL)?;
    let flags = OFlags::PATH | OFlags::DIRECTORY;
    let directory = File::from(home.tree.open(parent.as_os_str(), flags, Mode::empty())?);
    let metadata = directory.metadata()?;
    let room = home.rooms.share(&directory, metadata.dev(), 0);
    // In a sticky directory, a rename can fail for the owner of the file that it would replace.
    let is_plain = metadata.mode() & libc::S_ISVTX == 0;
    let may_change =
        rustix::fs::access(path_of(&directory), Access::WRITE_OK | Access::EXEC_OK).is_ok();
    let has_inodes = home.rooms.free_files(metadata.dev()) >= FREE_FILES_MIN;
    let census = wants_census.then(|| home.censuses.take(&directory, name, home.rooms.mounts()));
    Ok(Absence {
        writable_device: (is_plain && may_change && has_inodes).then_some(metadata.dev()),
        room,
        census: census.and_then(Result::ok).flatten(),
    })
}

/// Describes the file, if it has these contents.
fn verify(found: &File, digest: Digest) -> io::Result<Answer> {
    let file = nfs::reopen_afresh(found)?;
    let stat = calls::stat(&file)?;
    let mut contents = vec![0; stat.size.min(VERIFIED_BYTES_MAX) as usize];
    file.read_exact_at(&mut contents, 0)?;
    let is_same = contents.len() as u64 == stat.size && Digest::of(&contents) == digest;
    if is_same { Ok(Answer::Stat(stat)) } else { Err(Errno::STALE.into()) }
}
