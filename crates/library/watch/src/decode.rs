//! Turns a system call's number and arguments into its effects on files.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use rustix::fs::{FileType, OFlags};
use rustix::io::Errno;

use crate::call::contact::{Connection, Peer, read_address, socket_path};
use crate::call::payload::Payload;
use crate::call::signalling::{Handler, SIGNALFDS, Signal, Taken, read_set, sends_signal};
use crate::call::{Call, Edit, Found, is_unwritable, locking, sending};
use crate::container;
use crate::filter::{
    ARCHITECTURE, COMMANDS, DESCRIBING, FOREIGN_CALLS, QUEUES, SYS_REMOVEXATTRAT, SYS_SETXATTRAT,
    Watched,
};
use crate::naming::{Intent, Naming, may_store, open_flags};
use crate::status::is_fstat;
use crate::thread::{HERE, Thread, Unread, name, name_to_create};
use crate::turns::Turns;

/// Linux moves no more in one call.
pub const TRANSFER_BYTES_MAX: u64 = 0x7fff_f000;

/// Enough of a command line for its user to recognise it.
const ARGUMENTS_SHOWN_MAX: u64 = 8;

type Calls = Result<Vec<Call>, Unread>;

pub struct Decoder {
    watched: Watched,
    turns: Turns,
    /// The result of the last call, if it had to be made to learn its effects.
    pub result: Option<Result<(), Errno>>,
}

impl Decoder {
    pub fn new(watched: Watched) -> Self {
        Self { watched, turns: Turns::default(), result: None }
    }

    pub fn decode(&mut self, thread: u32, data: &libc::seccomp_data) -> Vec<Call> {
        self.turns.end(thread);
        if data.arch != ARCHITECTURE || data.nr as u32 >= FOREIGN_CALLS {
            return vec![Call::Hidden("it ran a 32-bit program".into())];
        }
        let (thread, number) = (Thread(thread), data.nr.into());
        if let Some(taken) = Taken::of(thread, number, data.args) {
            return vec![Call::Contact(Peer::Sender(taken))];
        } else if sends_signal(number) {
            let signal = Signal::of(thread, number, data.args);
            return Vec::from_iter(signal.map(|it| Call::Contact(Peer::Process(it))));
        } else if number == libc::SYS_rt_sigaction {
            return Vec::from_iter(
                Handler::of(thread, data).map(|it| Call::Contact(Peer::Handled(it))),
            );
        } else if SIGNALFDS.contains(&number) {
            return vec![Call::Contact(Peer::Senders(read_set(thread, data.args[1])))];
        } else if number == libc::SYS_rt_sigtimedwait {
            let (set, waiter) = (read_set(thread, data.args[0]), data.instruction_pointer);
            return vec![Call::Contact(Peer::Awaited { set, waiter })];
        } else if QUEUES.contains(&number) {
            let is_posix = matches!(number, libc::SYS_mq_timedsend | libc::SYS_mq_timedreceive);
            return vec![Call::Contact(Peer::Queue(is_posix.then_some(data.args[0] as u32)))];
        }
        // This is shown only for the sake of the rank's mounts.
        if self.watched == Watched::Names && (is_fstat(data) || DESCRIBING.contains(&number)) {
            return Vec::new();
        }
        let naming = Naming::of(thread, number, data.args);
        let is_command = COMMANDS.contains(&number);
        let only_looks = !is_command && number != libc::SYS_connect;
        let looked_at = naming.as_ref().filter(|it| it.intent == Intent::Look && only_looks);
        let look = looked_at.filter(|_| self.watched == Watched::Lookups).map(|it| it.path.clone());
        let looks_at_files = self.watched == Watched::Lookups;
        let flags = open_flags(thread, number, data.args);
        let input = naming.as_ref().filter(|_| looks_at_files);
        let opens = flags.filter(|flags| !flags.intersects(OFlags::PATH | OFlags::DIRECTORY));
        // If this fails, so does the call or the search for its other effects.
        let pipe = opens.and(input).and_then(|naming| Peer::special_file(&naming.path).ok()?);
        let unseen = input.and_then(container::unseen_change);
        let mut calls =
            Vec::from_iter(naming.map(Call::Name).into_iter().chain(pipe.map(Call::Contact)));
        if let Some(name) = unseen {
            calls.push(Call::Hidden(format!(
                "it changed {} in a container; bind that directory under its own path there",
                name.display()
            )));
            return calls;
        } else if let Some(path) = look {
            calls.push(Call::Look(path));
            return calls;
        } else if !looks_at_files
            && !is_command
            && !sending::uses_socket(thread, number, data.args[0])
        {
            return calls;
        }
        match self.effects(thread, number, data.args) {
            Ok(effects) => {
                calls.extend(effects.into_iter().filter(|it| !container::is_private(thread.0, it)));
            }
            Err(Unread::Futile) => {}
            Err(Unread::Forbidden) => {
                calls.push(Call::Hidden("it ran a program that its user may not examine".into()))
            }
            Err(Unread::Failed(error)) => {
                calls.push(Call::Hidden(format!("one of its calls could not be read: {error}")))
            }
        }
        calls
    }

    fn effects(&mut self, thread: Thread, number: libc::c_long, arguments: [u64; 6]) -> Calls {
        let [first, second, third, fourth, fifth, sixth] = arguments;
        let named = |directory, path| name(&thread.path(directory, path)?);
        let plain = || Payload::new(thread, &[[second, third]]);
        let gathered = || Payload::gathered(thread, second, third);
        let pointed = |address| match address {
            0 => Ok::<_, Unread>(None),
            _ => Ok(Some(thread.words(address, 1)?[0])),
        };
        let open_file = || Found::at(thread.descriptor(first));
        let file = |directory, address, flags: u64| {
            let path = thread.path(directory, address)?;
            // An empty path stands for a descriptor, which is reached through a link in `/proc`.
            let follows = flags as i32 & libc::AT_SYMLINK_NOFOLLOW == 0
                || path == thread.descriptor(directory);
            Ok::<_, Unread>(if follows { Found::at(path) } else { Found::named(path) }?)
        };
        match number {
            libc::SYS_write => self.write_from(plain(), thread, first, None, 0),
            libc::SYS_pwrite64 => self.write_from(plain(), thread, first, Some(fourth), 0),
            libc::SYS_writev => self.write_from(gathered()?, thread, first, None, 0),
            libc::SYS_pwritev => self.write_from(gathered()?, thread, first, Some(fourth), 0),
            libc::SYS_pwritev2 => {
                let offset = Some(fourth).filter(|&offset| offset != u64::MAX);
                self.write_from(gathered()?, thread, first, offset, sixth as i32)
            }
            libc::SYS_sendfile => {
                let from = pointed(third)?;
                let calls =
                    self.write(thread, first, None, fourth.min(supply(thread, second)), 0)?;
                carrying(calls, || Payload::copied(thread, second, from, fourth))
            }
            libc::SYS_splice | libc::SYS_copy_file_range => {
                let (from, length) = (pointed(second)?, fifth.min(supply(thread, first)));
                let calls = self.write(thread, third, pointed(fourth)?, length, 0)?;
                carrying(calls, || Payload::copied(thread, first, from, length))
            }
            libc::SYS_fallocate => {
                edit(open_file()?, Edit::of_fallocate(second as u32, third, fourth))
            }
            libc::SYS_mmap => map(thread, fourth, fifth, Edit::Map { offset: sixth }),
            libc::SYS_mprotect | libc::SYS_remap_file_pages => {
                protect(thread, first..first.saturating_add(second))
            }
            libc::SYS_flock => Ok(Vec::from_iter(locking::of_flock(open_file()?, second as i32))),
            libc::SYS_fcntl => {
                locking::of_fcntl(thread, open_file()?, [first, second, third]).map(Vec::from_iter)
            }
            libc::SYS_ioctl => {
                let calls = edit(open_file()?, Edit::Write { offset: 0, length: u64::MAX })?;
                let source = (second as libc::Ioctl == libc::FICLONE).then_some(third);
                carrying(calls, || Payload::copied(thread, source?, Some(0), u64::MAX))
            }
            libc::SYS_truncate => Ok(Vec::from_iter(cut(file(HERE, first, 0)?, second))),
            libc::SYS_ftruncate => edit(open_file()?, Edit::Resize(second)),
            libc::SYS_fchmod | libc::SYS_fchown | libc::SYS_fsetxattr | libc::SYS_fremovexattr => {
                edit(open_file()?, Edit::Attributes)
            }
            libc::SYS_chmod | libc::SYS_chown | libc::SYS_setxattr | libc::SYS_removexattr => {
                edit(file(HERE, first, 0)?, Edit::Attributes)
            }
            libc::SYS_lchown | libc::SYS_lsetxattr | libc::SYS_lremovexattr => {
                edit(file(HERE, first, libc::AT_SYMLINK_NOFOLLOW as u64)?, Edit::Attributes)
            }
            libc::SYS_fchmodat => edit(file(first, second, 0)?, Edit::Attributes),
            libc::SYS_fchmodat2 => edit(file(first, second, fourth)?, Edit::Attributes),
            libc::SYS_fchownat => edit(file(first, second, fifth)?, Edit::Attributes),
            SYS_SETXATTRAT | SYS_REMOVEXATTRAT => {
                edit(file(first, second, third)?, Edit::Attributes)
            }
            libc::SYS_utime | libc::SYS_utimes => edit(file(HERE, first, 0)?, Edit::Times),
            libc::SYS_futimesat => edit(file(first, second, 0)?, Edit::Times),
            libc::SYS_utimensat => edit(file(first, second, fourth)?, Edit::Times),
            libc::SYS_bind => bind(thread, first, (second, third), self.watched),
            libc::SYS_accept | libc::SYS_accept4 => contacts(Peer::accepting(thread, first)?),
            libc::SYS_connect => {
                let connection = Connection::of(thread, first, second, third)?;
                self.result = connection.result;
                contacts(connection.peer)
            }
            libc::SYS_sendto => {
                contacts(sending::peer(thread, first, (fifth, sixth), || Some(plain()))?)
            }
            libc::SYS_sendmsg => contacts(sending::peers(thread, first, second, 1)?),
            libc::SYS_sendmmsg => contacts(sending::peers(thread, first, second, third as u32)?),
            libc::SYS_creat => {
                open(thread, thread.path(HERE, first)?, (libc::O_CREAT | libc::O_TRUNC) as u64)
            }
            libc::SYS_open => open(thread, thread.path(HERE, first)?, second),
            libc::SYS_openat => open(thread, thread.path(first, second)?, third),
            libc::SYS_openat2 => {
                open(thread, thread.path(first, second)?, thread.words(third, 1)?[0])
            }
            libc::SYS_mkdir | libc::SYS_mknod => Ok(vec![Call::Create(named(HERE, first)?)]),
            libc::SYS_mkdirat | libc::SYS_mknodat => Ok(vec![Call::Create(named(first, second)?)]),
            libc::SYS_symlink => Ok(vec![Call::Create(named(HERE, second)?)]),
            libc::SYS_symlinkat => Ok(vec![Call::Create(named(second, third)?)]),
            libc::SYS_link => {
                let file = file(HERE, first, libc::AT_SYMLINK_NOFOLLOW as u64)?;
                Ok(vec![Call::Link { file, to: named(HERE, second)? }])
            }
            libc::SYS_linkat => {
                let follows = fifth as i32 & libc::AT_SYMLINK_FOLLOW != 0;
                let flags = if follows { 0 } else { libc::AT_SYMLINK_NOFOLLOW as u64 };
                Ok(vec![Call::Link {
                    file: file(first, second, flags)?,
                    to: named(third, fourth)?,
                }])
            }
            libc::SYS_unlink | libc::SYS_rmdir => Ok(vec![Call::Remove(named(HERE, first)?)]),
            libc::SYS_unlinkat => Ok(vec![Call::Remove(named(first, second)?)]),
            libc::SYS_rename => Ok(Call::of_rename(named(HERE, first)?, named(HERE, second)?, 0)),
            libc::SYS_renameat => {
                Ok(Call::of_rename(named(first, second)?, named(third, fourth)?, 0))
            }
            libc::SYS_renameat2 => {
                Ok(Call::of_rename(named(first, second)?, named(third, fourth)?, fifth as u32))
            }
            libc::SYS_execve => execute(thread, thread.path(HERE, first)?, second, self.watched),
            libc::SYS_execveat => execute(thread, thread.path(first, second)?, third, self.watched),
            libc::SYS_stat
            | libc::SYS_lstat
            | libc::SYS_access
            | libc::SYS_readlink
            | libc::SYS_chdir => Ok(vec![Call::Look(thread.path(HERE, first)?)]),
            libc::SYS_getdents64 => {
                let directory = open_file().ok().filter(|it| it.kind() == FileType::Directory);
                Ok(Vec::from_iter(directory.map(Call::List)))
            }
            // These are shown only for the sake of the rank's mounts, if they ask for no size.
            libc::SYS_lseek | libc::SYS_sync | libc::SYS_syncfs => Ok(Vec::new()),
            // The other lookups all take a directory and a path.
            _ => Ok(vec![Call::Look(thread.path(first, second)?)]),
        }
    }

    fn write_from(
        &mut self,
        payload: Payload,
        thread: Thread,
        descriptor: u64,
        offset: Option<u64>,
        flags: i32,
    ) -> Calls {
        carrying(self.write(thread, descriptor, offset, payload.length(), flags)?, || Some(payload))
    }

    fn write(
        &mut self,
        thread: Thread,
        descriptor: u64,
        offset: Option<u64>,
        length: u64,
        flags: i32,
    ) -> Calls {
        let file = Found::at(thread.descriptor(descriptor)).map_err(Unread::of_thread)?;
        match file.kind() {
            FileType::RegularFile => {}
            FileType::Socket => return contacts(sending::connected_peer(thread, descriptor)?),
            _ => return Ok(Vec::new()),
        }
        let inode = file.stat.stx_ino;
        if offset.is_none() {
            self.turns.wait(thread, descriptor, inode);
        }
        let (opening, length) = (thread.opening(descriptor)?, length.min(TRANSFER_BYTES_MAX));
        if !opening.flags.intersects(OFlags::WRONLY | OFlags::RDWR) {
            return Ok(Vec::new());
        }
        let appends = flags & libc::RWF_APPEND != 0
            || opening.flags.contains(OFlags::APPEND) && flags & libc::RWF_NOAPPEND == 0;
        let edit = match offset {
            _ if appends => Edit::Append { length },
            Some(offset) => Edit::Write { offset, length },
            None => self.turns.take(thread, (descriptor, inode), opening.position, length),
        };
        Ok(vec![Call::Edit(file, edit)])
    }
}

impl Call {
    pub fn of_rename(from: PathBuf, to: PathBuf, flags: u32) -> Vec<Self> {
        let is_exchange = flags & libc::RENAME_EXCHANGE != 0;
        let back = is_exchange.then(|| Self::Rename { from: to.clone(), to: from.clone() });
        [Self::Rename { from, to }].into_iter().chain(back).collect()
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

fn edit(file: Found, edit: Edit) -> Calls {
    Ok(vec![Call::Edit(file, edit)])
}

/// Adds its bytes to a call that writes to a regular file. A datagram's may show that it is no contact.
fn carrying(mut calls: Vec<Call>, payload: impl FnOnce() -> Option<Payload>) -> Calls {
    if matches!(calls[..], [Call::Edit(..)]) {
        calls.extend(payload().map(Call::Carry));
    } else if let [Call::Contact(peer)] = &calls[..]
        && sending::is_lookup(peer, payload)
    {
        calls.clear();
    }
    Ok(calls)
}

/// The most that a copy can take from a descriptor. `cp` asks for all that there could be.
fn supply(thread: Thread, source: u64) -> u64 {
    let file = Found::at(thread.descriptor(source)).ok();
    // Files such as those of `/proc` say that they are empty, and any may grow before the call runs.
    let file = file.filter(|file| file.kind() == FileType::RegularFile);
    file.map_or(u64::MAX, |file| file.stat.stx_size.saturating_add(1 << 20))
}

/// A cut by name, unlike one through a descriptor, goes by the file's present mode.
fn cut(file: Found, size: u64) -> Option<Call> {
    (!is_unwritable(&file.path)).then_some(Call::Edit(file, Edit::Resize(size)))
}

fn contacts(peers: impl IntoIterator<Item = Peer>) -> Calls {
    Ok(peers.into_iter().map(Call::Contact).collect())
}

/// A socket of the file system's is made by its address.
fn bind(thread: Thread, socket: u64, address: (u64, u64), watched: Watched) -> Calls {
    let address = read_address(thread, address)?;
    let mut calls = contacts(Peer::receiving(thread, socket, &address)?)?;
    if let Some(path) = socket_path(thread, &address).filter(|_| watched == Watched::Lookups) {
        calls.push(Call::Create(name(&path)?));
    }
    Ok(calls)
}

fn map(thread: Thread, flags: u64, descriptor: u64, mapping: Edit) -> Calls {
    if !may_store(thread, flags, descriptor)? {
        return Ok(Vec::new());
    }
    edit(Found::at(thread.descriptor(descriptor))?, mapping)
}

/// Making a shared mapping writable, or pointing it at other pages, is as good as mapping the file anew.
fn protect(thread: Thread, addresses: Range<u64>) -> Calls {
    let maps = std::fs::read(format!("/proc/{}/maps", thread.0)).map_err(Unread::of_thread)?;
    let effect = |line: &[u8]| {
        let (head, path) = line.split_at(line.iter().position(|&byte| byte == b'/')?);
        let words: Vec<_> = str::from_utf8(head).ok()?.split(['-', ' ']).collect();
        let number = |word: &str| u64::from_str_radix(word, 16).ok();
        let (start, end) = (number(words.first()?)?, number(words.get(1)?)?);
        // The access has dashes too, and is the only word that ends in this letter.
        words.iter().find(|word| word.ends_with('s'))?;
        (start < addresses.end && addresses.start < end).then_some(())?;
        let file = Found::at(OsStr::from_bytes(path).into()).ok()?;
        Some(Call::Edit(file, Edit::Map { offset: 0 }))
    };
    Ok(maps.split(|&byte| byte == b'\n').filter_map(effect).collect())
}

fn open(thread: Thread, path: PathBuf, flags: u64) -> Calls {
    let flags = OFlags::from_bits_retain(flags as u32);
    if flags.contains(OFlags::CREATE | OFlags::EXCL) {
        return Ok(vec![Call::Create(name(&path)?)]);
    }
    if !flags.intersects(OFlags::CREATE | OFlags::TRUNC) {
        return Ok(vec![Call::Look(path)]);
    }
    let path = thread.own_target(&path).unwrap_or(path);
    let file = match Found::at(path.clone()).map_err(Unread::from) {
        Err(Unread::Futile) if flags.contains(OFlags::CREATE) => {
            return Ok(vec![Call::Create(name_to_create(&path)?)]);
        }
        found => found?,
    };
    let may_create = flags.contains(OFlags::CREATE) && file.kind() == FileType::RegularFile;
    let reopening = may_create.then(|| name_to_create(&path)).transpose()?.map(Call::Reopen);
    let emptying = flags.contains(OFlags::TRUNC).then(|| cut(file, 0)).flatten();
    Ok([emptying.unwrap_or(Call::Look(path))].into_iter().chain(reopening).collect())
}

fn execute(thread: Thread, path: PathBuf, arguments: u64, watched: Watched) -> Calls {
    let argument = |place: u64| {
        let address = thread.words(arguments + 8 * place, 1).ok()?[0];
        Some(thread.text(address).ok()?.to_string_lossy().into_owned())
    };
    let words: Vec<_> = (0..ARGUMENTS_SHOWN_MAX).map_while(argument).collect();
    let program = Found::at(path.clone()).ok();
    let privileged = program.clone().filter(Found::grants_rights);
    let program = program.filter(|_| watched == Watched::Lookups);
    let disarming = privileged.map(|file| Call::Disarm(file.name().unwrap_or(file.path)));
    Ok([Call::Look(path)]
        .into_iter()
        .chain(disarming)
        .chain([Call::Execute { line: words.join(" "), program }])
        .collect())
}
