//! Turns a system call's number and arguments into its effects on files.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use rustix::fs::{FileType, OFlags};

use crate::call::{Call, Edit, Found};
use crate::filter::{
    ARCHITECTURE, COMMANDS, FOREIGN_CALLS, SYS_REMOVEXATTRAT, SYS_SETXATTRAT, Watched,
};
use crate::naming::{Intent, Naming};
use crate::thread::{HERE, Thread, Unread, name, name_to_create};

/// Linux moves no more in one call.
const TRANSFER_BYTES_MAX: u64 = 0x7fff_f000;

/// Enough of a command line for its user to recognise it.
const ARGUMENTS_SHOWN_MAX: u64 = 8;

type Calls = Result<Vec<Call>, Unread>;

pub struct Decoder {
    watched: Watched,
    last_write: Option<LastWrite>,
}

/// The latest write at a descriptor's position. It may not have moved that position yet.
struct LastWrite {
    thread: u32,
    inode: u64,
    start: u64,
    end: u64,
}

impl Decoder {
    pub fn new(watched: Watched) -> Self {
        Self { watched, last_write: None }
    }

    pub fn decode(&mut self, thread: u32, data: &libc::seccomp_data) -> Vec<Call> {
        if data.arch != ARCHITECTURE || data.nr as u32 >= FOREIGN_CALLS {
            return vec![Call::Hidden("it ran a 32-bit program".into())];
        }
        let (thread, number) = (Thread(thread), data.nr.into());
        let naming = Naming::of(thread, number, data.args);
        let is_command = COMMANDS.contains(&number);
        let looked_at = naming.as_ref().filter(|it| it.intent == Intent::Look && !is_command);
        let look = looked_at.filter(|_| self.watched == Watched::Lookups).map(|it| it.path.clone());
        let mut calls = Vec::from_iter(naming.map(Call::Name));
        if let Some(path) = look {
            calls.push(Call::Look(path));
            return calls;
        } else if self.watched == Watched::Names && !is_command {
            return calls;
        }
        match self.effects(thread, number, data.args) {
            Ok(effects) => calls.extend(effects),
            Err(Unread::Futile) => {}
            Err(Unread::Forbidden) => {
                calls.push(Call::Hidden("it ran a program that its user may not examine".into()))
            }
        }
        calls
    }

    fn effects(&mut self, thread: Thread, number: libc::c_long, arguments: [u64; 6]) -> Calls {
        let [first, second, third, fourth, fifth, sixth] = arguments;
        let named = |directory, path| name(&thread.path(directory, path)?);
        let total = |vectors, count: u64| {
            let words = thread.words(vectors, 2 * count.min(libc::UIO_MAXIOV as u64) as usize)?;
            Ok::<_, Unread>(
                words.iter().skip(1).step_by(2).fold(0, |sum, &n| n.saturating_add(sum)),
            )
        };
        let pointed = |address| match address {
            0 => Ok::<_, Unread>(None),
            _ => Ok(Some(thread.words(address, 1)?[0])),
        };
        match number {
            libc::SYS_write => self.write(thread, first, None, third),
            libc::SYS_pwrite64 => self.write(thread, first, Some(fourth), third),
            libc::SYS_writev => self.write(thread, first, None, total(second, third)?),
            libc::SYS_pwritev2 if sixth as i32 & libc::RWF_APPEND != 0 => {
                edit(thread.descriptor(first), Edit::Append { length: total(second, third)? })
            }
            libc::SYS_pwritev | libc::SYS_pwritev2 => {
                let offset = Some(fourth).filter(|&offset| offset != u64::MAX);
                self.write(thread, first, offset, total(second, third)?)
            }
            libc::SYS_sendfile => self.write(thread, first, None, fourth),
            libc::SYS_splice | libc::SYS_copy_file_range => {
                self.write(thread, third, pointed(fourth)?, fifth)
            }
            libc::SYS_fallocate => {
                edit(thread.descriptor(first), Edit::of_fallocate(second as u32, third, fourth))
            }
            libc::SYS_mmap => {
                map(thread, fourth, fifth, Edit::Map { offset: sixth, length: second })
            }
            libc::SYS_mprotect => protect(thread, first..first.saturating_add(second)),
            libc::SYS_ioctl => {
                edit(thread.descriptor(first), Edit::Write { offset: 0, length: u64::MAX })
            }
            libc::SYS_truncate => edit(thread.path(HERE, first)?, Edit::Resize(second)),
            libc::SYS_ftruncate => edit(thread.descriptor(first), Edit::Resize(second)),
            libc::SYS_fchmod | libc::SYS_fchown | libc::SYS_fsetxattr | libc::SYS_fremovexattr => {
                edit(thread.descriptor(first), Edit::Attributes)
            }
            libc::SYS_chmod
            | libc::SYS_chown
            | libc::SYS_lchown
            | libc::SYS_setxattr
            | libc::SYS_lsetxattr
            | libc::SYS_removexattr
            | libc::SYS_lremovexattr
            | libc::SYS_utime
            | libc::SYS_utimes => edit(thread.path(HERE, first)?, Edit::Attributes),
            libc::SYS_fchmodat
            | libc::SYS_fchmodat2
            | libc::SYS_fchownat
            | SYS_SETXATTRAT
            | SYS_REMOVEXATTRAT
            | libc::SYS_futimesat
            | libc::SYS_utimensat => edit(thread.path(first, second)?, Edit::Attributes),
            libc::SYS_creat => {
                open(thread.path(HERE, first)?, (libc::O_CREAT | libc::O_TRUNC) as u64)
            }
            libc::SYS_open => open(thread.path(HERE, first)?, second),
            libc::SYS_openat => open(thread.path(first, second)?, third),
            libc::SYS_openat2 => open(thread.path(first, second)?, thread.words(third, 1)?[0]),
            libc::SYS_mkdir | libc::SYS_mknod => Ok(vec![Call::Create(named(HERE, first)?)]),
            libc::SYS_mkdirat | libc::SYS_mknodat => Ok(vec![Call::Create(named(first, second)?)]),
            libc::SYS_symlink => Ok(vec![Call::Create(named(HERE, second)?)]),
            libc::SYS_symlinkat => Ok(vec![Call::Create(named(second, third)?)]),
            libc::SYS_link => Ok(link(thread.path(HERE, first)?, named(HERE, second)?)),
            libc::SYS_linkat => Ok(link(thread.path(first, second)?, named(third, fourth)?)),
            libc::SYS_unlink | libc::SYS_rmdir => Ok(vec![Call::Remove(named(HERE, first)?)]),
            libc::SYS_unlinkat => Ok(vec![Call::Remove(named(first, second)?)]),
            libc::SYS_rename => Ok(rename(named(HERE, first)?, named(HERE, second)?, 0)),
            libc::SYS_renameat => Ok(rename(named(first, second)?, named(third, fourth)?, 0)),
            libc::SYS_renameat2 => Ok(rename(named(first, second)?, named(third, fourth)?, fifth)),
            libc::SYS_execve => execute(thread, thread.path(HERE, first)?, second),
            libc::SYS_execveat => execute(thread, thread.path(first, second)?, third),
            libc::SYS_stat
            | libc::SYS_lstat
            | libc::SYS_access
            | libc::SYS_readlink
            | libc::SYS_chdir => Ok(vec![Call::Look(thread.path(HERE, first)?)]),
            // These are shown only so that the watcher can answer them.
            libc::SYS_fstat | libc::SYS_getdents64 => Ok(Vec::new()),
            // The other lookups all take a directory and a path.
            _ => Ok(vec![Call::Look(thread.path(first, second)?)]),
        }
    }

    fn write(
        &mut self,
        thread: Thread,
        descriptor: u64,
        offset: Option<u64>,
        length: u64,
    ) -> Calls {
        let file = Found::at(thread.descriptor(descriptor)).map_err(Unread::of_thread)?;
        if file.kind() != FileType::RegularFile {
            return Ok(Vec::new());
        }
        let (opening, length) = (thread.opening(descriptor)?, length.min(TRANSFER_BYTES_MAX));
        let edit = match offset {
            _ if opening.flags.contains(OFlags::APPEND) => Edit::Append { length },
            Some(offset) => Edit::Write { offset, length },
            None => self.at_position(thread, file.stat.stx_ino, opening.position, length),
        };
        Ok(vec![Call::Edit(file, edit)])
    }

    /// Threads that share a position may be let through together. The later one then writes further on.
    fn at_position(&mut self, thread: Thread, inode: u64, start: u64, length: u64) -> Edit {
        let overlapping = self.last_write.take().filter(|last| {
            last.thread != thread.0
                && last.inode == inode
                && (last.start..last.end).contains(&start)
        });
        let end = overlapping.map_or(start, |last| last.end) + length;
        self.last_write = Some(LastWrite { thread: thread.0, inode, start, end });
        Edit::Write { offset: start, length: end - start }
    }
}

impl Edit {
    pub fn of_fallocate(mode: u32, offset: u64, length: u64) -> Self {
        let has = |flags: i32| mode & flags as u32 != 0;
        if has(libc::FALLOC_FL_COLLAPSE_RANGE | libc::FALLOC_FL_INSERT_RANGE) {
            Self::Write { offset, length: u64::MAX }
        } else if has(!libc::FALLOC_FL_KEEP_SIZE) {
            Self::Write { offset, length }
        } else {
            Self::Write { offset: offset.saturating_add(length), length: 0 }
        }
    }
}

fn edit(path: PathBuf, edit: Edit) -> Calls {
    Ok(vec![Call::Edit(Found::at(path)?, edit)])
}

/// A mapping that is made only for reading counts if its descriptor could write: a static program's `mprotect` is not shown.
fn map(thread: Thread, flags: u64, descriptor: u64, mapping: Edit) -> Calls {
    let is_anonymous = flags as i32 & libc::MAP_ANONYMOUS != 0;
    if is_anonymous || !thread.opening(descriptor)?.flags.contains(OFlags::RDWR) {
        return Ok(Vec::new());
    }
    edit(thread.descriptor(descriptor), mapping)
}

/// Making a shared mapping writable is as good as mapping it anew.
fn protect(thread: Thread, addresses: Range<u64>) -> Calls {
    let maps = std::fs::read(format!("/proc/{}/maps", thread.0)).map_err(Unread::of_thread)?;
    let effect = |line: &[u8]| {
        let (head, path) = line.split_at(line.iter().position(|&byte| byte == b'/')?);
        let words: Vec<_> = str::from_utf8(head).ok()?.split(['-', ' ']).collect();
        let number = |word: &str| u64::from_str_radix(word, 16).ok();
        let (start, end) = (number(words.first()?)?, number(words.get(1)?)?);
        // The access has dashes too, and is the only word that ends in this letter.
        let offset = number(words.get(words.iter().position(|word| word.ends_with('s'))? + 1)?)?;
        (start < addresses.end && addresses.start < end).then_some(())?;
        let file = Found::at(OsStr::from_bytes(path).into()).ok()?;
        Some(Call::Edit(file, Edit::Map { offset, length: end - start }))
    };
    Ok(maps.split(|&byte| byte == b'\n').filter_map(effect).collect())
}

fn open(path: PathBuf, flags: u64) -> Calls {
    let flags = OFlags::from_bits_retain(flags as u32);
    if flags.contains(OFlags::CREATE | OFlags::EXCL) {
        return Ok(vec![Call::Create(name(&path)?)]);
    }
    if !flags.intersects(OFlags::CREATE | OFlags::TRUNC) {
        return Ok(vec![Call::Look(path)]);
    }
    Ok(vec![match Found::at(path.clone()) {
        Ok(file) if flags.contains(OFlags::TRUNC) => Call::Edit(file, Edit::Resize(0)),
        Err(_) if flags.contains(OFlags::CREATE) => Call::Create(name_to_create(&path)?),
        _ => Call::Look(path),
    }])
}

/// `from` may itself be a symbolic link that leads nowhere.
fn link(from: PathBuf, to: PathBuf) -> Vec<Call> {
    vec![match Found::at(from) {
        Ok(file) => Call::Link { file, to },
        Err(_) => Call::Create(to),
    }]
}

fn rename(from: PathBuf, to: PathBuf, flags: u64) -> Vec<Call> {
    let is_exchange = flags as u32 & libc::RENAME_EXCHANGE != 0;
    let back = is_exchange.then(|| Call::Rename { from: to.clone(), to: from.clone() });
    [Call::Rename { from, to }].into_iter().chain(back).collect()
}

fn execute(thread: Thread, program: PathBuf, arguments: u64) -> Calls {
    let argument = |place: u64| {
        let address = thread.words(arguments + 8 * place, 1).ok()?[0];
        Some(thread.text(address).ok()?.to_string_lossy().into_owned())
    };
    let words: Vec<_> = (0..ARGUMENTS_SHOWN_MAX).map_while(argument).collect();
    Ok(vec![Call::Look(program), Call::Execute(words.join(" "))])
}
