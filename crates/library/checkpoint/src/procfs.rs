//! Reads /proc without a heap.

use std::ffi::CStr;
use std::fmt;
use std::mem::{MaybeUninit, offset_of};
use std::os::fd::RawFd;

use rustix::fs::{AtFlags, Statx, StatxFlags};

use crate::list::List;
use crate::shared::sys::{Attempt, Errno, File, PAGE, each_line, each_line_in};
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
    for thread in numbered_entries(tasks.as_c_str(), false).unwrap_or(List::new()).iter() {
        add_children(pid, *thread as u32, &mut found)?;
    }
    Ok(found)
}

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
    let directory = File::open_in_proc(path).or_cannot("list /proc/self")?;
    let is_ours = |it| lists_itself && (it == directory.0 || crate::tree::is_channel(it));
    let (mut numbers, mut listed) = (List::new(), Ok(()));
    each_name(directory.0, |name| {
        let found = number(name, 10).map(|it| it as i32).filter(|&it| !is_ours(it));
        listed = listed.and(found.map_or(Ok(()), |it| numbers.push(it)));
    })
    .or_cannot("list /proc/self")?;
    listed.map(|()| numbers)
}

/// Lists a directory out of the keeper's sight, which would leave the stores out.
pub fn each_name(directory: RawFd, mut visit: impl FnMut(&[u8])) -> rustix::io::Result<()> {
    let mut buffer = [0u8; PAGE];
    loop {
        let arguments = [directory as usize, buffer.as_mut_ptr() as usize, PAGE, 0, 0];
        // SAFETY: the kernel writes only inside the buffer.
        let length = unsafe { causeway_watch::unwatched(libc::SYS_getdents64, arguments) }?;
        if length == 0 {
            return Ok(());
        }
        let mut entries = &buffer[..length];
        while !entries.is_empty() {
            let size_at = offset_of!(libc::dirent64, d_reclen);
            let size = u16::from_ne_bytes([entries[size_at], entries[size_at + 1]]);
            let name = CStr::from_bytes_until_nul(&entries[offset_of!(libc::dirent64, d_name)..]);
            visit(name.unwrap_or_default().to_bytes());
            entries = &entries[size.into()..];
        }
    }
}

pub fn statx_unwatched(at: RawFd, path: &CStr, how: AtFlags, wanted: StatxFlags) -> Option<Statx> {
    let mut status = MaybeUninit::<Statx>::uninit();
    let (path, place) = (path.as_ptr() as usize, status.as_mut_ptr() as usize);
    let arguments = [at as usize, path, how.bits() as usize, wanted.bits() as usize, place];
    // SAFETY: the kernel reads the path, and has filled the status if it succeeds.
    unsafe {
        causeway_watch::unwatched(libc::SYS_statx, arguments).ok().map(|_| status.assume_init())
    }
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
    let mut buffer = [0; PAGE];
    let path = Text::<64>::format(path);
    let length = causeway_watch::read_link_unwatched(path.as_c_str(), &mut buffer)?;
    Ok(Text::from_bytes(&buffer[..length]))
}

/// As [`link`], for a name by which a new copy finds the file.
pub fn place(path: fmt::Arguments) -> Result<PathText, Errno> {
    let (mut buffer, here) = ([0; PAGE], Text::<64>::format(path));
    let name = Text::<32>::from_bytes(causeway_watch::mounted::PATH.as_bytes());
    let [link_at, name_at] = [here.as_c_str(), name.as_c_str()].map(|it| it.as_ptr() as usize);
    let arguments = [link_at, name_at, buffer.as_mut_ptr() as usize, PAGE, 0];
    // SAFETY: the kernel reads two strings, and writes only inside the buffer.
    match unsafe { causeway_watch::unwatched(libc::SYS_getxattr, arguments) } {
        Ok(length) => Ok(Text::from_bytes(&buffer[..length])),
        Err(_) => link(path),
    }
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
    use std::os::fd::AsRawFd;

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
