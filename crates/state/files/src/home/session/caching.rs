//! The requests by which a mount answers calls itself: what it may assume, and what it has already promised.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use super::Session;
use crate::home::outside::Refusal;
use crate::home::tree::name_of;
use crate::home::undoing::Admission;
use crate::home::{Home, calls, nfs};
use crate::protocol::{
    Anchor, Answer, Call, Digest, POSTPONED, Request, Sighting, Target, Urgency, VERIFIED_BYTES_MAX,
};
use crate::watchlist::Touch;

impl Session {
    pub(super) fn perform(
        &mut self,
        home: &Home,
        admission: &Admission,
        request: Request,
    ) -> io::Result<Answer> {
        let (anchors, mut request) = without_anchors(request);
        let (is_deferred, sent_to) = (request.is_deferred(), looked_in(&request));
        let anchored = check_roots(home, &mut request)
            .and_then(|()| self.files.anchor(home, &anchors, &mut request));
        let moved_to = looked_in(&request).filter(|now| Some(now) != sent_to.as_ref());
        let request = match request {
            Request::Deferred(request) => *request,
            request => request,
        };
        let promised = is_deferred.then(|| self.promised_path(home, &request)).flatten();
        let outcome = anchored.and_then(|()| {
            if request.opens() && !home.budget.take() && !is_deferred {
                return Err(Errno::MFILE.into());
            }
            self.dispatch(home, admission, request)
        });
        self.files.weigh_anchors();
        let mut answer = outcome.inspect_err(|error| {
            promised.inspect(|path| home.lose(path, error));
        })?;
        self.use_provisional_numbers(&mut answer);
        if let Answer::Sighted(sighting) = &mut answer {
            sighting.moved_to = moved_to.map(OsString::from);
        }
        Ok(answer)
    }

    /// What to call the file if this deferred request fails. A write through a handle tells that itself.
    fn promised_path(&self, home: &Home, request: &Request) -> Option<PathBuf> {
        let target = match request {
            Request::Create { path, .. } => return Some(path.into()),
            Request::Write { handle, .. } if self.files.open.contains_key(handle) => return None,
            Request::Open { target, .. } | Request::Alter { target, .. } => Some(target),
            _ => None,
        };
        let found = target.and_then(|target| self.files.find(home, target).ok());
        Some(found.map_or("a file that home does not have open".into(), |file| name_of(&*file)))
    }

    fn dispatch(
        &mut self,
        home: &Home,
        admission: &Admission,
        request: Request,
    ) -> io::Result<Answer> {
        match request {
            Request::LookUp { path, census, hold, urgency } => self
                .sight(home, admission, &path, census, (hold, urgency == Urgency::LastTry))
                .map(Answer::Sighted),
            Request::Hold { handle, hold } => {
                match self.hold(home, &Target::Open(handle), hold, false)? {
                    (stat, true) => Ok(Answer::Stat(stat)),
                    (_, false) => Err(Errno::BUSY.into()),
                }
            }
            Request::Verify { target, digest } => verify(&*self.files.find(home, &target)?, digest),
            Request::Create { number: Some(provisional), .. } => {
                let answer = self.run(home, admission, request)?;
                if let Answer::Opened(opened) = &answer {
                    self.files.provisional.insert(opened.stat.number(), provisional);
                }
                Ok(answer)
            }
            Request::Lease(handle) => {
                let (id, open) = (self.id.ok_or(Errno::INVAL)?, self.files.get(handle)?);
                home.leases.seek(id, handle, open.inode)?;
                Ok(Answer::Done)
            }
            Request::Return(handle) | Request::Close(handle) => {
                if let Some(id) = self.id.filter(|&id| home.leases.is_held_or_sought(id, handle)) {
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

    fn use_provisional_numbers(&self, answer: &mut Answer) {
        match answer {
            Answer::Stat(stat) | Answer::Sighted(Sighting { file: Some(stat), .. }) => {
                self.files.renumber(stat)
            }
            Answer::Opened(opened) => self.files.renumber(&mut opened.stat),
            Answer::Entries { entries, .. } => {
                for entry in
                    entries.iter_mut().filter(|entry| entry.kind & libc::S_IFMT == libc::S_IFREG)
                {
                    entry.number =
                        self.files.provisional.get(&entry.number).copied().unwrap_or(entry.number);
                }
            }
            _ => {}
        }
    }

    /// The files that a call is about to look at or change.
    pub fn touches(&mut self, home: &Home, call: &Call) -> Vec<Touch> {
        if call.number < self.next {
            return Vec::new();
        }
        let (anchors, mut request) = without_anchors(call.request.clone());
        let anchored = self.files.anchor(home, &anchors, &mut request);
        let touches = anchored.map(|()| self.touches_of(home, &request));
        self.files.weigh_anchors();
        touches.unwrap_or_default()
    }

    fn touches_of(&self, home: &Home, request: &Request) -> Vec<Touch> {
        let (is_deferred, request) = (request.is_deferred(), request.bare());
        let named = |path: &OsStr| Target::Path(path.into());
        let targets = match request {
            // A change that went ahead of a recall is not settled until the recall is.
            Request::FlushAll => return self.unsettled.clone(),
            // Nobody reads its answer. No message waits for it, so it must not hold up the writes behind it.
            Request::Open { .. } if is_deferred => Vec::new(),
            Request::Stat(target)
            | Request::Verify { target, .. }
            | Request::Sync { target, .. }
            | Request::Open { target, .. }
            | Request::Alter { target, .. }
            | Request::SetAttribute { target, .. } => vec![target.clone()],
            Request::LookUp { path, .. }
            | Request::Create { path, .. }
            | Request::Remove { path, .. } => vec![named(path)],
            Request::Look(handle)
            | Request::Read { handle, .. }
            | Request::Write { handle, .. }
            | Request::Allocate { handle, .. } => vec![Target::Open(*handle)],
            Request::Link { from, to } => vec![from.clone(), named(to)],
            Request::Rename { from, to, .. } => vec![named(from), named(to)],
            _ => Vec::new(),
        };
        let inode_of = |target| match target {
            Target::Open(handle) if let Some(open) = self.files.open.get(&handle) => {
                Some(open.inode)
            }
            target => Some(self.files.find(home, &target).ok()?.metadata().ok()?.ino()),
        };
        targets.into_iter().filter_map(inode_of).map(Touch).collect()
    }
}

/// A mount has one top for a root's path and for a working directory there, and so cannot follow both.
fn check_roots(home: &Home, request: &mut Request) -> io::Result<()> {
    let mut paths = request.paths_mut().into_iter().flatten();
    let replaced = paths.find_map(|path| home.tree.replaced_root(Path::new(path)));
    replaced.map_or(Ok(()), |root| Err(home.refuse(root, Refusal::Replaced)))
}

fn without_anchors(request: Request) -> (Vec<Anchor>, Request) {
    match request {
        Request::Anchored(anchors, request) => (anchors, *request),
        request => (Vec::new(), request),
    }
}

fn looked_in(request: &Request) -> Option<PathBuf> {
    let Request::LookUp { path, .. } = request else { return None };
    Path::new(path).parent().map(Path::to_owned)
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
