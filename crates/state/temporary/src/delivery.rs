//! Takes what a host's ranks have left in an instance to its first node, where a job script may collect it.

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Component, Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

use causeway_checkpoint::temporary::{Deed, JournalRecord, UNKNOWN};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde::{Deserialize, Serialize};

use crate::Journal;
use crate::counted::PathHash;
use crate::journal::{identity, is_users};
use crate::report::way;

/// A file travels in pieces of this size.
pub const PIECE_BYTES_MAX: u64 = 1 << 20;

/// Whose files they are.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sender {
    pub host: u32,
    pub timeline: u32,
    /// A small host has never had the node's own directories, so nothing there is an older version of its files.
    pub is_small: bool,
    /// See [`Origin::began`](crate::Origin::began).
    pub began: Option<SystemTime>,
}

/// Each may be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub path: OsString,
    content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Content {
    /// The first node's version is out of date, and has no successor.
    Nothing,
    Directory {
        mode: u32,
    },
    Link(OsString),
    /// The last piece has the file's mode and time.
    Bytes {
        offset: u64,
        bytes: Vec<u8>,
        last: Option<(u32, SystemTime)>,
    },
}

impl Piece {
    pub fn removal(path: &Path) -> Self {
        Self { path: path.into(), content: Content::Nothing }
    }

    /// About what it takes to send.
    pub fn bytes(&self) -> u64 {
        let content =
            if let Content::Bytes { bytes, .. } = &self.content { bytes.len() } else { 0 };
        (self.path.len() + content) as u64
    }
}

impl Journal {
    /// All names in the host's instances, outer ones first.
    pub fn names_in_instances(&self) -> Vec<PathBuf> {
        let mut found = Vec::new();
        for root in self.instances.roots() {
            let mut unopened = vec![root.to_owned()];
            while let Some(directory) = unopened.pop() {
                for entry in self.reach(&directory).read_dir().into_iter().flatten().flatten() {
                    let path = directory.join(entry.file_name());
                    if self.root_of(&path) == Some(root) && !self.instances.shows(root, &path) {
                        unopened.extend(
                            entry.file_type().is_ok_and(|it| it.is_dir()).then(|| path.clone()),
                        );
                        found.push(path);
                    }
                }
            }
        }
        found.sort();
        found
    }

    /// Nothing, if the name is free.
    pub fn size_of(&self, path: &Path) -> Option<u64> {
        self.reach(path).symlink_metadata().ok().map(|it| if it.is_file() { it.len() } else { 0 })
    }

    /// The piece at this offset, and the next offset if there is more.
    pub fn piece(&self, path: &Path, offset: u64) -> io::Result<(Piece, Option<u64>)> {
        let (file, mut next) = (self.reach(path), None);
        let status = file.symlink_metadata()?;
        let mode = status.mode() & 0o777;
        let content = if status.is_dir() {
            Content::Directory { mode }
        } else if status.is_symlink() {
            Content::Link(file.read_link()?.into())
        } else if status.is_file() {
            let mut bytes =
                vec![0; status.len().saturating_sub(offset).min(PIECE_BYTES_MAX) as usize];
            File::open(file)?.read_exact_at(&mut bytes, offset)?;
            next = Some(offset + bytes.len() as u64).filter(|&end| end < status.len());
            Content::Bytes {
                offset,
                bytes,
                last: Some((mode, status.modified()?)).filter(|_| next.is_none()),
            }
        } else {
            // A pipe or a socket holds nothing once its users have ended.
            Content::Nothing
        };
        Ok((Piece { path: path.into(), content }, next))
    }

    /// On the first node. Gives the paths that it could not take.
    pub fn receive(&self, sender: Sender, pieces: Vec<Piece>) -> Vec<OsString> {
        // A name's record and its file must be one host's.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap();
        let refused = pieces.into_iter().filter(|piece| self.receive_piece(sender, piece).is_err());
        refused.map(|piece| piece.path).collect()
    }

    /// Follows no link, and replaces only what the host's ranks would have.
    fn receive_piece(&self, sender: Sender, Piece { path, content }: &Piece) -> io::Result<()> {
        let (path, taken) = (Path::new(path), || io::Error::from(io::ErrorKind::AlreadyExists));
        let is_plain = path.components().all(|part| part != Component::ParentDir);
        let root = self.directories.checked_root_of(path).filter(|root| is_plain && *root != path);
        let (root, place) = (root.ok_or(io::ErrorKind::InvalidInput)?, self.reach(path));
        for step in way(root, path).into_iter().filter(|step| *step != path) {
            match (self.reach(step).symlink_metadata(), content) {
                (Ok(status), _) if status.is_dir() => {}
                (_, Content::Nothing) => return Ok(()),
                _ => self.make_directory(sender, step, 0o700)?,
            }
        }
        let found = place.symlink_metadata().ok();
        let may_replace = found.as_ref().is_none_or(|status| match self.author(path, status) {
            Some(_) if self.was_changed_while_kept(path) => false,
            Some(record) => !sender.is_small || record.member == sender.host,
            None => !sender.is_small && is_users(status) && self.is_untouched(path, sender.began),
        });
        let is_directory = found.as_ref().is_some_and(|status| status.is_dir());
        let draft = || -> io::Result<_> {
            let name = format!("delivery-{}-{:016x}", sender.host, PathHash::of(path).0);
            Ok(self.make_store(path)?.join(name))
        };
        if may_replace && found.is_some() && !is_directory {
            self.unseal(path, u32::MAX)?;
        }
        let draft = match content {
            Content::Nothing if found.is_none() || !may_replace => return Ok(()),
            // It stays if others have files in it.
            Content::Nothing if is_directory => return fs::remove_dir(place).or(Ok(())),
            Content::Nothing => return fs::remove_file(place),
            Content::Directory { .. } if is_directory => return Ok(()),
            Content::Directory { mode } => return self.make_directory(sender, path, *mode),
            _ if !may_replace => return Err(taken()),
            Content::Link(target) => {
                let draft = draft()?;
                let _ = fs::remove_file(&draft);
                symlink(target, &draft).map(|()| draft)?
            }
            Content::Bytes { offset, bytes, last } => {
                let draft = draft()?;
                if *offset == 0 {
                    let _ = fs::remove_file(&draft);
                }
                let is_sound = |status: fs::Metadata| status.is_file() && status.len() >= *offset;
                if *offset > 0 && !draft.symlink_metadata().is_ok_and(is_sound) {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                let file = File::options().write(true).create_new(*offset == 0).open(&draft)?;
                file.write_all_at(bytes, *offset)?;
                let Some((mode, modified)) = last else { return Ok(()) };
                file.set_permissions(Permissions::from_mode(mode & 0o777))?;
                file.set_modified(*modified).and_then(|()| file.sync_all()).map(|()| draft)?
            }
        };
        let displaced = found.as_ref().map_or(UNKNOWN, identity);
        self.note_delivered(sender, path, [identity(&draft.symlink_metadata()?), displaced])?;
        // Another host may just have taken a free name.
        let how = if found.is_some() { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
        let renamed = renameat_with(CWD, &draft, CWD, &place, how);
        // NFS lacks that flag, and a link does the same.
        renamed.or_else(|_| fs::hard_link(&draft, &place).and_then(|()| fs::remove_file(&draft)))
    }

    fn make_directory(&self, sender: Sender, path: &Path, mode: u32) -> io::Result<()> {
        let place = self.reach(path);
        // Another host may be delivering the same.
        match DirBuilder::new().mode(mode & 0o777 | 0o700).create(&place) {
            Err(_) if place.symlink_metadata().is_ok_and(|status| status.is_dir()) => Ok(()),
            made => made.and_then(|()| {
                self.note_delivered(sender, path, [identity(&place.metadata()?), UNKNOWN])
            }),
        }
    }

    /// It came after every snapshot, so any rollback removes it again.
    fn note_delivered(
        &self,
        sender: Sender,
        path: &Path,
        [identity, displaced]: [(u64, u64); 2],
    ) -> io::Result<()> {
        let deed = if self.reach(path).is_dir() { Deed::Placed } else { Deed::Made };
        let (Sender { host: member, timeline, .. }, path) = (sender, path.as_os_str().as_bytes());
        let since = u32::MAX;
        self.write(JournalRecord {
            deed,
            member,
            has_run: true,
            timeline,
            since,
            identity,
            displaced,
            path,
        })
    }

    /// Keeps the instance that holds a path past the job's end, and says where the file is.
    pub fn keep(&self, path: &Path) -> io::Result<PathBuf> {
        let instance = self.reach(self.root_of(path).ok_or(io::ErrorKind::InvalidInput)?);
        File::create(instance.with_extension(KEPT))?;
        Ok(self.reach(path))
    }
}

/// The ending of a mark beside an instance that holds the only copy of a file.
pub(crate) const KEPT: &str = "kept";
