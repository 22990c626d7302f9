//! A moved rank's rules as its keeper applies them, for the commands that have no library.

use std::ffi::CString;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::AtFlags;

use super::StatTarget;
use super::rules::Rules;
use crate::birth::Inode;
use crate::shared::address::RESTORER;

#[derive(Default)]
pub struct InheritedNumbers(Option<Rules>);

// SAFETY: the rules own their lists, and point to no older ones.
unsafe impl Send for InheritedNumbers {}

impl InheritedNumbers {
    /// Whether the numbers of this thread, which has no library, need translating.
    pub fn include(&mut self, thread: u32) -> bool {
        if has_ranks_paths(thread) != Some(true) {
            return false;
        }
        // A copy bequeaths its rules once, before it starts any command.
        if self.0.is_none() {
            self.0 = Rules::inherit_below(&format!("/proc/{thread}/root"));
        }
        self.0.is_some()
    }

    /// The numbers to show for the file that this path and these flags lead to.
    pub fn show(&self, real: Inode, is_regular: bool, (path, flags): (&Path, AtFlags)) -> Inode {
        let born = || {
            let path = CString::new(path.as_os_str().as_bytes()).ok()?;
            StatTarget(libc::AT_FDCWD, path.as_ptr(), flags.bits() as i32).birth()
        };
        self.0.as_ref().map_or(real, |rules| rules.show(real, is_regular, born))
    }
}

/// Two programs have no interpreter and load the library all the same: the loader itself, and the restorer, whose
/// vector a copy keeps if its own is too long for the kernel.
pub fn is_static(thread: u32) -> Option<bool> {
    let vector = std::fs::read(format!("/proc/{thread}/auxv")).ok()?;
    let words = Vec::from_iter(vector.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)));
    let value =
        |key| words.as_chunks().0.iter().find(|[it, _]| *it == key).map(|[_, value]| *value);
    if value(libc::AT_BASE)? != 0 || RESTORER.contains(&(value(libc::AT_ENTRY)? as usize)) {
        return Some(false);
    }
    let program = std::fs::read_link(format!("/proc/{thread}/exe")).ok()?;
    Some(!program.file_name()?.as_bytes().starts_with(b"ld-"))
}

/// In a container a path means another file than it does to the keeper.
fn has_ranks_paths(thread: u32) -> Option<bool> {
    let link = |name| std::fs::read_link(format!("/proc/{thread}/{name}")).ok();
    Some(link("root")? == Path::new("/") && link("ns/mnt")? == link("root/proc/1/ns/mnt")?)
}
