//! Reads /proc without a heap.

use std::ffi::CStr;
use std::fmt;
use std::mem::MaybeUninit;
use std::os::fd::AsRawFd;

use rustix::fs::{Mode, OFlags, RawDir};

use crate::identity::StatTarget;
use crate::list::List;
use crate::shared::sys::{Attempt, Errno, PAGE, each_line, each_line_in};
use crate::shared::text::{Failure, PathText, Text, number, words};

/// What the kernel appends to the path of a file that has none any more.
pub const DELETED: &[u8] = b" (deleted)";
/// How the path of a memfd begins.
pub const MEMFD: &[u8] = b"/memfd:";

impl From<rustix::io::Errno> for Errno {
    fn from(error: rustix::io::Errno) -> Self {
        Errno(error.raw_os_error())
    }
}

pub fn threads() -> Result<List<i32>, Failure> {
    numbered_entries(c"/proc/self/task", false)
}

pub fn descriptors() -> Result<List<i32>, Failure> {
    numbered_entries(c"/proc/self/fd", true)
}

pub fn descriptors_of(pid: u32) -> Result<List<i32>, Failure> {
    numbered_entries(Text::<32>::format(format_args!("/proc/{pid}/fd")).as_c_str(), false)
}

/// Those of all its threads. A process that has gone has none.
pub fn children(pid: u32) -> Result<List<u32>, Failure> {
    let (tasks, mut found) = (Text::<32>::format(format_args!("/proc/{pid}/task")), List::new());
    for &thread in numbered_entries(tasks.as_c_str(), false).unwrap_or(List::new()).iter() {
        add_children(pid, thread as u32, &mut found)?;
    }
    Ok(found)
}

/// Those of one of its threads.
pub fn add_children(pid: u32, thread: u32, found: &mut List<u32>) -> Result<(), Failure> {
    let mut listed = Ok(());
    let _ = each_line(format_args!("/proc/{pid}/task/{thread}/children"), |line| {
        listed =
            words(line).filter_map(|it| number(it, 10)).try_for_each(|it| found.push(it as u32));
        listed
    });
    listed
}

/// Fields of a process's `stat` file, by their numbers in proc(5). Any that is no number gives zero.
pub fn stat<const N: usize>(pid: u32, fields: [usize; N]) -> Option<[u64; N]> {
    let mut found = None;
    let read = each_line(format_args!("/proc/{pid}/stat"), |line| {
        // The second field is the name, in brackets, and may hold anything.
        let after_name = line.rsplit(|&byte| byte == b')').next().unwrap_or_default();
        let value = |field: usize| number(words(after_name).nth(field.checked_sub(3)?)?, 10);
        found = Some(fields.map(|field| value(field).unwrap_or(0)));
        Ok(())
    });
    read.ok().and(found)
}

fn numbered_entries(path: &CStr, lists_itself: bool) -> Result<List<i32>, Failure> {
    let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
    let directory = rustix::fs::open(path, flags, Mode::empty()).or_cannot("list /proc/self")?;
    let is_ours = |it| lists_itself && (it == directory.as_raw_fd() || crate::tree::is_channel(it));
    let mut buffer = [MaybeUninit::uninit(); PAGE];
    let mut entries = RawDir::new(&directory, &mut buffer);
    let mut numbers = List::new();
    while let Some(entry) = entries.next() {
        let entry = entry.or_cannot("list /proc/self")?;
        match number(entry.file_name().to_bytes(), 10) {
            Some(number) if !is_ours(number as i32) => numbers.push(number as i32)?,
            _ => {}
        }
    }
    Ok(numbers)
}

/// The first word after `name` at the start of a line, if there is such a line.
pub fn word(path: fmt::Arguments, name: &str) -> Option<Text<32>> {
    let mut found = None;
    // This also runs on the stacks of stopped threads, which may be small.
    let read = each_line_in(&mut [0; 256], path, |line| {
        if let Some(rest) = line.strip_prefix(name.as_bytes()) {
            found.get_or_insert(Text::from_bytes(words(rest).next().unwrap_or_default()));
        }
        Ok(())
    });
    read.ok().and(found)
}

pub fn field(path: fmt::Arguments, name: &str, radix: u32) -> Option<u64> {
    number(word(path, name)?.bytes(), radix)
}

pub fn status(name: &str, radix: u32) -> Option<u64> {
    field(format_args!("/proc/self/status"), name, radix)
}

pub fn link(path: fmt::Arguments) -> Result<PathText, Errno> {
    let mut text = PathText::EMPTY;
    link_into(&mut text, path).map(|()| text)
}

pub fn link_into(text: &mut PathText, path: fmt::Arguments) -> Result<(), Errno> {
    let path = Text::<64>::format(path);
    Ok(text.rewrite(|room| causeway_watch::read_link_unwatched(path.as_c_str(), room))?)
}

/// As [`link`], for a name by which a new copy finds the file.
pub fn place(path: fmt::Arguments) -> Result<PathText, Errno> {
    let (mut buffer, here) = ([0; PAGE], Text::<64>::format(path));
    match rustix::fs::getxattr(here.as_c_str(), causeway_watch::mounted::PATH, &mut buffer[..]) {
        Ok(length) => Ok(Text::from_bytes(&buffer[..length])),
        Err(_) => link(path).map(|shown| lasting_name(here.as_c_str(), &shown).unwrap_or(shown)),
    }
}

/// When two processes create a served file at once, the kernel may drop its entry for the name, and from then on
/// show the file as deleted. So it may a directory, if it follows a rename while another thread checks the old name.
fn lasting_name(link: &CStr, shown: &PathText) -> Option<PathText> {
    let name = PathText::from_bytes(shown.bytes().strip_suffix(DELETED)?);
    // Each look below asks home, and a move wants a descriptor's name many times. The kernel's own count is free.
    let known = StatTarget(libc::AT_FDCWD, link.as_ptr(), 0).unwatched_status();
    if known.is_some_and(|file| file.stx_nlink == 0) {
        return None;
    }
    rustix::fs::statfs(link).ok().filter(|system| system.f_type == libc::FUSE_SUPER_MAGIC)?;
    let file = rustix::fs::stat(link).ok().filter(|file| file.st_nlink > 0)?;
    let named = rustix::fs::lstat(name.as_c_str()).ok()?;
    let is_plain = matches!(file.st_mode & libc::S_IFMT, libc::S_IFREG | libc::S_IFDIR);
    (is_plain && (named.st_dev, named.st_ino) == (file.st_dev, file.st_ino)).then_some(name)
}

/// The working directory's [`place`].
pub fn directory_place() -> Result<PathText, Failure> {
    place(format_args!("/proc/self/cwd")).or_cannot("read the working directory")
}

pub fn directory() -> Result<PathText, Failure> {
    link(format_args!("/proc/self/cwd")).or_cannot("read the working directory")
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_long_line_is_cut_and_hides_no_other() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(b"one\n0123456789abcdefghij\n\n12345678\nlast").unwrap();
        drop(writer);
        let mut lines = Vec::new();
        let path = format_args!("/proc/self/fd/{}", reader.as_raw_fd());
        let keep = |line: &[u8]| {
            lines.push(String::from_utf8_lossy(line).into_owned());
            Ok(())
        };
        each_line_in(&mut [0; 8], path, keep).unwrap();
        assert_eq!(lines, ["one", "01234567", "", "12345678", "last"]);
    }
}
