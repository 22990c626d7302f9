//! Notes the temporary links through which a file was opened, so that they follow the process as its inputs do.

use std::ffi::CStr;
use std::os::fd::RawFd;

use super::ledger::{self, Entry};
use super::{path_of, roots, spell_out, split};
use crate::shared::sys::PAGE;
use crate::shared::text::PathText;

/// The kernel's limit for one path.
const LINKS_MAX: usize = 40;

/// Reports the name by which a descriptor has just been opened, relative to `directory` as for `openat`.
#[inline(never)]
pub fn note_links(descriptor: RawFd, directory: RawFd, name: &CStr) {
    if !roots::are_known() {
        return;
    }
    let Some(path) = &mut spell_out(directory, name.to_bytes()) else { return };
    if !has_path(descriptor, path) {
        (0..LINKS_MAX).take_while(|_| follow_first_link(path)).for_each(drop);
    }
}

/// A path takes a page of stack, and this may run in a signal handler.
#[inline(never)]
fn has_path(descriptor: RawFd, path: &PathText) -> bool {
    path_of(descriptor).is_some_and(|found| found.bytes() == path.bytes())
}

/// Says whether there was one. No name outside the temporary directories is looked at, since that may wait for home.
#[inline(never)]
fn follow_first_link(path: &mut PathText) -> bool {
    let (mut walked, mut text) = (PathText::EMPTY, [0; PAGE]);
    let mut parts = path.bytes().split(|&byte| byte == b'/');
    let length = loop {
        match parts.next() {
            None => return false,
            Some(b"" | b".") => continue,
            Some(b"..") => leave(&mut walked),
            Some(part) => enter(&mut walked, part),
        }
        if roots::contain(walked.bytes())
            && let Ok(length) = causeway_watch::read_link_unwatched(walked.as_c_str(), &mut text)
        {
            break length;
        }
    };
    ledger::note(Entry::Read, walked.bytes());
    if text[0] == b'/' {
        walked.truncate(0)
    } else {
        leave(&mut walked)
    }
    [&text[..length]].into_iter().chain(parts).for_each(|part| enter(&mut walked, part));
    *path = walked;
    true
}

fn enter(path: &mut PathText, name: &[u8]) {
    path.push(b"/");
    path.push(name);
}

fn leave(path: &mut PathText) {
    path.truncate(path.bytes().len().saturating_sub(split(path.bytes()).1.len() + 1));
}
