//! The mark that home puts into the text of a remote rank's link, so that no copy of the link opens anything.
//!
//! No rank sees it. A mount takes it out, and so does the watcher of a rank that reaches the link directly. That
//! rank may be copying the link, so its watcher puts the mark back into any link that it makes with the same text.

use std::collections::HashSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;

use super::Mounts;
use crate::caller::Caller;
use crate::conceal::Answer;
use crate::filter::ARCHITECTURE;
use crate::thread::HERE;

/// It comes first in a link's text, after any slashes, and does not change where that leads.
const TEXT_MARK: &[u8] = b".//././/./";

fn split_slashes(contents: &OsStr) -> (&[u8], &[u8]) {
    let bytes = contents.as_bytes();
    bytes.split_at(bytes.iter().take_while(|&&byte| byte == b'/').count())
}

pub fn marked_text(contents: &OsStr) -> OsString {
    let (slashes, rest) = split_slashes(contents);
    OsString::from_vec([slashes, TEXT_MARK, rest].concat())
}

/// The text that a node gave a link, if home has marked it.
pub fn unmarked(contents: &OsStr) -> Option<OsString> {
    let (slashes, rest) = split_slashes(contents);
    let text = [slashes, rest.strip_prefix(TEXT_MARK)?].concat();
    (!text.is_empty()).then(|| OsString::from_vec(text))
}

/// The same, for the link at a path.
pub(crate) fn unmarked_at(link: &Path) -> Option<OsString> {
    unmarked(link.read_link().ok()?.as_os_str())
}

/// The texts that a rank and its commands have read without their mark.
#[derive(Default)]
pub(crate) struct UnmarkedTexts(HashSet<OsString>);

impl UnmarkedTexts {
    /// Nothing, if the kernel's own answer is right.
    pub fn answer(
        &mut self,
        mounts: &Mounts,
        caller: &Caller,
        data: &libc::seccomp_data,
    ) -> Option<Answer> {
        let [first, second, third, fourth, ..] = data.args;
        let thread = caller.thread;
        let copy = |text, link: &Path| self.copy(mounts, caller, &thread.text(text).ok()?, link);
        let path = |directory, address| thread.path(directory, address).ok();
        match data.nr.into() {
            _ if data.arch != ARCHITECTURE => None,
            libc::SYS_readlink => self.read(&path(HERE, first)?, second, third as i32),
            libc::SYS_readlinkat => self.read(&path(first, second)?, third, fourth as i32),
            libc::SYS_symlink => copy(first, &path(HERE, second)?),
            libc::SYS_symlinkat => copy(first, &path(second, third)?),
            _ => None,
        }
    }

    fn read(&mut self, link: &Path, address: u64, room: i32) -> Option<Answer> {
        let room = usize::try_from(room).ok().filter(|&room| room > 0)?;
        let text = unmarked_at(link)?;
        let bytes = Vec::from(&text.as_bytes()[..text.len().min(room)]);
        self.0.insert(text);
        Some(Answer { result: bytes.len() as i64, bytes, address })
    }

    fn copy(&self, mounts: &Mounts, caller: &Caller, text: &OsStr, link: &Path) -> Option<Answer> {
        // On a mount, home marks it.
        let needs_mark = self.0.contains(text) && !mounts.hold(link.parent()?);
        needs_mark.then(|| caller.hold())??;
        Some(Answer::of(std::os::unix::fs::symlink(marked_text(text), link).map(|()| 0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marked_text_leads_to_the_same_place_and_gives_the_first_back() {
        for text in ["..", "/", "//a/b/", "../a"].map(OsStr::new) {
            let marked = marked_text(text);
            assert_eq!(Path::new("/top").join(&marked), Path::new("/top").join(text));
            assert_eq!((unmarked(&marked).as_deref(), unmarked(text)), (Some(text), None));
        }
    }
}
