//! The requests that touch a link, a link's target or something hidden.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{Access, Mode, OFlags};
use rustix::io::Errno;

use super::Session;
use crate::descriptors::{link_contents, open_plain, path_of, reopen};
use crate::home::keys::{SEARCHED_BYTES_MAX, holds_key, is_slow_to_search, starts_with_key};
use crate::home::open_file::OpenFile;
use crate::home::outside::{Refusal, is_exhaustion};
use crate::home::tree::name_of;
use crate::home::{Home, calls};
use crate::protocol::{Answer, Request, Target, WritePosition};

impl Session {
    /// Answers or refuses a request, or leaves it to run in the job's directories.
    pub(super) fn screen(&mut self, home: &Home, request: &Request) -> io::Result<Option<Answer>> {
        match request {
            Request::Stat(Target::Path(path)) if home.tree.is_private(path.as_ref()) => {
                return stat_hidden(home, path.as_ref()).map(Some);
            }
            Request::Stat(target) => {
                if let Some(found) = self.link_target(home, target)? {
                    return Ok(Some(Answer::Stat(calls::stat(&found)?)));
                }
            }
            Request::Access { target, mask } => {
                if let Target::Path(path) = target {
                    guard(home, path, false)?;
                }
                if let Some(found) = self.link_target(home, target)? {
                    rustix::fs::access(path_of(&found), Access::from_bits_truncate(*mask))?;
                    return Ok(Some(Answer::Done));
                }
            }
            Request::Open { target, handle, flags } => {
                if let Some(found) = self.link_target(home, target)? {
                    // Whoever may open it for writing here can do so again at home, after a move.
                    if flags & libc::O_ACCMODE as u32 != 0 {
                        rustix::fs::access(path_of(&found), Access::WRITE_OK)?;
                    }
                    self.link_targets.insert(*handle);
                    let file = reopen(&found, OFlags::RDONLY)?;
                    return self.files.add(home, *handle, file, OFlags::RDONLY).map(Some);
                }
                let is_put_off = || is_slow_to_search(&*self.files.find(home, target)?);
                if flags & libc::O_TRUNC as u32 != 0
                    || flags & libc::O_ACCMODE as u32 != 0 && !is_put_off().unwrap_or(false)
                {
                    self.guard_change(home, target)?;
                } else if let Target::Path(path) = target {
                    guard(home, path, false)?;
                }
            }
            Request::GetAttribute { target, name } => {
                if let Some(found) = self.link_target(home, target)? {
                    return calls::get_attribute(&found, name.clone()).map(Some);
                }
            }
            Request::Link { from: from @ Target::Open(_), to } => {
                if self.link_target(home, from)?.is_some() {
                    return Err(Errno::XDEV.into());
                }
                self.guard_change(home, from)?;
                guard(home, to, true)?;
            }
            Request::Alter { target, .. } | Request::SetAttribute { target, .. } => {
                if self.link_target(home, target)?.is_some() {
                    return Err(Errno::ROFS.into());
                }
                self.guard_change(home, target)?;
            }
            Request::Close(handle) => drop(self.link_targets.remove(handle)),
            Request::Read { handle, .. } | Request::Allocate { handle, .. } => {
                home.keep_new_key(self.files.get(*handle)?.search(home)?)?
            }
            Request::Write { handle, position, deferred, .. } => {
                let open = self.files.get(*handle)?;
                guard_write(home, open, position).inspect_err(|error| {
                    deferred.then(|| home.lose(&name_of(&*open.file), error));
                })?
            }
            Request::ReadLink(link @ Target::Path(path)) if home.tree.holds(path.as_ref()) => {
                if let Some(target) = home.examine_served_link(path.as_ref())? {
                    let text = link_contents(&*self.files.find(home, link)?)?.into_encoded_bytes();
                    return Ok(Some(Answer::LinkToScratch(text.into(), target.into())));
                }
            }
            Request::List { target: Target::Path(path), .. }
            | Request::MakeDirectory { path, .. }
            | Request::MakeNode { path, .. }
            | Request::Symlink { path, .. }
            | Request::CreateUnnamed { directory: path, .. } => guard(home, path, false)?,
            Request::Create { path, .. } | Request::Remove { path, .. } => guard(home, path, true)?,
            Request::Link { from: Target::Path(from), to } | Request::Rename { from, to, .. } => {
                guard(home, from, true)?;
                guard(home, to, true)?;
                home.tree.parent(from)?;
                home.admit_move(from.as_ref(), to.as_ref())?;
                if matches!(request, Request::Rename { flags, .. } if flags & libc::RENAME_EXCHANGE != 0)
                {
                    home.tree.parent(to)?;
                    home.admit_move(to.as_ref(), from.as_ref())?;
                }
            }
            _ => {}
        }
        Ok(None)
    }

    fn guard_change(&self, home: &Home, target: &Target) -> io::Result<()> {
        match target {
            Target::Path(path) => guard(home, path, true),
            Target::Open(_) => home.keep_key(&*self.files.find(home, target)?),
        }
    }

    /// The file, if it lies outside the job's directories.
    pub(super) fn link_target(&mut self, home: &Home, target: &Target) -> io::Result<Option<File>> {
        match target {
            Target::Path(path) if !home.tree.holds(path.as_ref()) => {
                home.open_target(path.as_ref()).map(Some)
            }
            Target::Open(handle) if self.link_targets.contains(handle) => {
                self.files.find(home, target)?.try_clone().map(Some)
            }
            _ => Ok(None),
        }
    }
}

impl Home {
    /// Fails for a file that holds a private key.
    pub(in crate::home) fn keep_key(&self, file: &File) -> io::Result<()> {
        if holds_key(file)? { Err(self.refuse(&name_of(file), Refusal::Key)) } else { Ok(()) }
    }

    /// Fails if a key has been copied over a file that a node has open.
    fn keep_new_key(&self, file: &File) -> io::Result<()> {
        if starts_with_key(file)? { self.keep_key(file) } else { Ok(()) }
    }
}

fn guard_write(home: &Home, open: &mut OpenFile, position: &WritePosition) -> io::Result<()> {
    let file = open.search(home)?;
    match *position {
        WritePosition::At(offset) | WritePosition::Runs(offset, _)
            if offset < SEARCHED_BYTES_MAX && offset < file.metadata()?.len() =>
        {
            home.keep_new_key(file)
        }
        _ => Ok(()),
    }
}

/// Programs look for many dot files, and a hidden one that is not there is merely absent.
fn stat_hidden(home: &Home, path: &Path) -> io::Result<Answer> {
    if !home.tree.holds(path) {
        return Err(Errno::ACCESS.into());
    }
    let metadata = open_plain(path)?.metadata()?;
    match metadata.is_dir() {
        true => Ok(Answer::Stat((&metadata).into())),
        false => Err(home.refuse(path, Refusal::Unserved)),
    }
}

/// Refuses a hidden path aloud, and a key if the request `changes` the file that is there.
fn guard(home: &Home, path: &OsStr, changes: bool) -> io::Result<()> {
    if home.tree.is_private(path.as_ref()) {
        return Err(home.refuse(path.as_ref(), Refusal::Unserved));
    }
    match changes.then(|| home.tree.open(path, OFlags::PATH, Mode::empty())) {
        Some(Ok(found)) => home.keep_key(&found.into()),
        Some(Err(error)) if is_exhaustion(&error) => Err(error),
        _ => Ok(()),
    }
}
