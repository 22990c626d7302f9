//! Notes the temporary links through which a file was opened, so that they follow the process as its inputs do.

use std::convert::Infallible;
use std::ffi::CStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::fd::RawFd;

use super::ledger::{self, Entry};
use super::{path_of, roots, spell_out, with_path};

/// The kernel's limit for one path.
const LINKS_MAX: usize = 40;

/// Reports the name by which a descriptor has just been opened, relative to `directory` as for `openat`.
pub fn note_links(descriptor: RawFd, directory: RawFd, name: &CStr) {
    let hash = |path: &[u8]| BuildHasherDefault::<DefaultHasher>::default().hash_one(path);
    with_path(|path| {
        let found = path_of(path, descriptor).map(|()| hash(path.bytes()));
        spell_out(path, directory, name.to_bytes())?;
        (found != Some(hash(path.bytes()))).then(|| {
            let length = path.bytes().len();
            let Ok(()) = path.rewrite::<Infallible>(|room| {
                let mut walk = Walk::new(room, length);
                (0..LINKS_MAX).try_for_each(|_| walk.follow_next_link());
                Ok(0)
            });
        })
    });
}

/// A path that is resolved in place. Each part begins with its slash, and a link's text is read into the gap.
struct Walk<'a> {
    room: &'a mut [u8],
    /// The parts that have been walked lie before this.
    walked: usize,
    /// The others lie from here on.
    rest: usize,
}

impl<'a> Walk<'a> {
    /// `room` begins with an absolute path of this length.
    fn new(room: &'a mut [u8], length: usize) -> Self {
        let rest = room.len() - length;
        room.copy_within(..length, rest);
        Self { room, walked: 0, rest }
    }

    /// Nothing if there is none. No name outside the temporary directories is looked at, since that may wait for home.
    fn follow_next_link(&mut self) -> Option<()> {
        let length = loop {
            self.step()?;
            let (name, gap) = self.room[..self.rest].split_at_mut_checked(self.walked + 1)?;
            name[self.walked] = 0;
            let name = CStr::from_bytes_with_nul(name).ok()?;
            if roots::contain(name.to_bytes())
                && let Ok(length) = causeway_watch::read_link_unwatched(name, gap)
            {
                ledger::note(Entry::Read, name.to_bytes());
                break (length < gap.len()).then_some(length)?;
            }
        };
        let text = self.walked + 1;
        if self.room[text] == b'/' {
            self.walked = 0
        } else {
            self.leave()
        }
        self.rest -= 1 + length;
        self.room.copy_within(text..text + length, self.rest + 1);
        self.room[self.rest] = b'/';
        Some(())
    }

    fn step(&mut self) -> Option<()> {
        let name = self.room.get(self.rest + 1..)?.split(|&byte| byte == b'/').next()?;
        let part = self.rest..self.rest + 1 + name.len();
        self.rest = part.end;
        match name {
            b"" | b"." => {}
            b".." => self.leave(),
            _ => {
                self.room.copy_within(part.clone(), self.walked);
                self.walked += part.len();
            }
        }
        Some(())
    }

    fn leave(&mut self) {
        self.walked = self.room[..self.walked].iter().rposition(|&byte| byte == b'/').unwrap_or(0);
    }
}
