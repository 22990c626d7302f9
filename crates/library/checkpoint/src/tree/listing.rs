//! Finds a rank's relatives, and what would stop each, by reading /proc. They run on meanwhile. This needs no heap.

use std::os::fd::{AsFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use causeway_watch::container::is_monitors_name;
use rustix::fs::{FileType, OFlags};
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, WaitId, WaitIdOptions, pidfd_getfd, pidfd_open, waitid,
};

use crate::descriptors::{self, Descriptor};
use crate::inventory::{Inventory, Usage};
use crate::list::List;
use crate::mappings::{self, Kind};
use crate::shared::image::{KEEPER_NAME, PROCESSES_MAX, Process};
use crate::shared::sys::Attempt;
use crate::shared::text::{Failure, PathText, Text, failure};
use crate::temporary::TemporaryFiles;
use crate::{birth, procfs};

/// Where a keeper listens for stock MPICH. Only the rank closes it, and no copy needs it.
pub const PMI_DESCRIPTOR: i32 = 250;

// Fields of /proc/PID/stat.
const PARENT: usize = 4;
const GROUP: usize = 5;
const SESSION: usize = 6;
const THREADS: usize = 20;
const EXIT_SIGNAL: usize = 38;

/// Zero for the rank itself. Once the tree has moved, there is no keeper in sight.
static WRAPPER: AtomicU32 = AtomicU32::new(0);

/// The process that the rank's first keeper started, or that a container's monitor did for it.
pub fn root() -> u32 {
    let own = std::process::id();
    if !crate::has_moved() {
        let parent = |&pid: &u32| procfs::stat(pid, [PARENT]).map(|[parent]| parent as u32);
        let is_keeper = |pid| Relative(pid).is_keeper();
        let is_monitor = |pid| {
            is_monitors_name(Relative(pid).name().bytes())
                && parent(&pid).is_some_and(is_keeper)
                && Relative(pid).check_namespaces().is_err()
        };
        let is_top = |pid: &u32| parent(pid).is_some_and(|it| is_keeper(it) || is_monitor(it));
        let found = std::iter::successors(Some(own), parent).find(is_top);
        WRAPPER.store(found.filter(|&pid| pid != own).unwrap_or(0), Relaxed);
    }
    Some(WRAPPER.load(Relaxed)).filter(|&pid| pid != 0).unwrap_or(own)
}

/// For a process with a parent-death signal. The kernel sends that as the *thread* that forked ends, and in a new copy
/// every child is the main thread's.
pub fn check_parent_thread() -> Result<(), Failure> {
    let (own, mut mains) = (std::process::id(), List::new());
    let [parent] = procfs::stat(own, [PARENT]).unwrap_or_default().map(|pid| pid as u32);
    if parent == 0 || Relative(parent).is_keeper() || !birth::has_launcher() {
        return Ok(());
    }
    procfs::add_children(parent, parent, &mut mains)?;
    match mains.contains(&own) {
        true => Ok(()),
        false => Err(failure!("it has a parent-death signal, and no main thread started it")),
    }
}

/// Visits the rank and each relative. A process's children are listed after its visit.
pub fn walk(mut visit: impl FnMut(u32) -> Result<(), Failure>) -> Result<(), Failure> {
    let (mut found, mut next) = (List::new(), 0);
    found.push(root())?;
    while let Some(&pid) = found.get(next) {
        if next == PROCESSES_MAX {
            return Err(failure!("it has more than {PROCESSES_MAX} processes"));
        }
        visit(pid)?;
        procfs::children(pid)?.iter().try_for_each(|&child| found.push(child))?;
        next += 1;
    }
    Ok(())
}

/// Those that live.
pub fn relatives() -> Result<List<Relative>, Failure> {
    let mut all = List::new();
    walk(|pid| match pid != std::process::id() && Relative(pid).state() == State::Alive {
        true => all.push(Relative(pid)),
        false => Ok(()),
    })?;
    Ok(all)
}

/// A process's place in the tree. Its parent must stand still, and is asked for its `exit_status`.
pub fn describe(
    pid: u32,
    exit_status: impl Fn(u32) -> Result<i32, Failure>,
) -> Result<Process, Failure> {
    let read = |pid| procfs::stat(pid, [PARENT, GROUP, SESSION, EXIT_SIGNAL]);
    let gone = || failure!("one of its processes has just ended");
    if pid == root() {
        let parent = read(pid).ok_or_else(gone)?[0] as u32;
        return Ok(Process { pid, parent, leads: Process::GROUP, status: Process::ALIVE });
    }
    let [parent, group, session, exit_signal] = read(pid).ok_or_else(gone)?;
    let [_, parents_group, parents_session, ..] = read(parent as u32).ok_or_else(gone)?;
    let has_ended = Relative(pid).state() == State::Ended;
    let leads = match () {
        () if exit_signal != libc::SIGCHLD as u64 => Err(failure!("it was started by `clone`")),
        () if session == u64::from(pid) => Ok(Process::SESSION),
        () if (group, session) == (parents_group, parents_session) => Ok(0),
        () if (group, session) == (pid.into(), parents_session) => Ok(Process::GROUP),
        () => Err(failure!("its process group is neither its own nor its parent's")),
    };
    let leads = leads.map_err(|cause| Relative(pid).blame(cause))?;
    let status = if has_ended { exit_status(parent as u32)? } else { Process::ALIVE };
    Ok(Process { pid, parent: parent as u32, leads, status })
}

/// What `wait` will give for a child of the caller's that has ended. /proc shows zero to whoever may not trace it.
pub fn exit_status(child: u32) -> Result<i32, Failure> {
    let how = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let ending = Pid::from_raw(child as i32).and_then(|pid| waitid(WaitId::Pid(pid), how).ok()?);
    if ending.as_ref().is_some_and(|it| it.dumped()) {
        return Err(failure!("it has yet to wait for a child that has dumped core"));
    }
    let status =
        ending.and_then(|it| it.terminating_signal().or(it.exit_status().map(|code| code << 8)));
    status.ok_or_else(|| failure!("one of its processes is just ending"))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Alive,
    /// Its parent has yet to wait for it.
    Ended,
    Gone,
}

/// By its pid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Relative(pub u32);

impl Relative {
    fn letter(self) -> Option<u8> {
        let word = procfs::word(format_args!("/proc/{}/status", self.0), "State:")?;
        word.bytes().first().copied()
    }

    pub fn state(self) -> State {
        match (self.letter(), procfs::stat(self.0, [THREADS])) {
            (Some(b'Z'), Some([1])) => State::Ended,
            (None | Some(b'X'), _) | (_, None) => State::Gone,
            _ => State::Alive,
        }
    }

    fn name(self) -> Text<32> {
        procfs::word(format_args!("/proc/{}/comm", self.0), "").unwrap_or(Text::EMPTY)
    }

    fn is_keeper(self) -> bool {
        self.name().bytes() == KEEPER_NAME.to_bytes()
    }

    pub fn blame(self, cause: Failure) -> Failure {
        failure!("its wrapper or child process ({}) cannot be copied: {cause}", self.name())
    }

    /// Says why it cannot be copied, as far as that shows from outside.
    pub fn check(self) -> Result<(), Failure> {
        if self.letter() == Some(b'T') {
            return Err(failure!("a signal has stopped it"));
        }
        self.check_namespaces()?;
        // A watch reaches the rank first, so the keeper's filter never gives a relative more. One that has its own
        // in the place of that is found once it has stopped.
        let filters =
            procfs::field(format_args!("/proc/{}/status", self.0), "Seccomp_filters:", 10);
        if filters > Some(birth::seccomp_filters()) {
            return Err(birth::filters::refuse_relative());
        }
        super::injection::library_shift(self)?;
        mappings::each_of(self.0, |region| match region.classify()? {
            Kind::Segment => Err(failure!("it has shared memory, as after a `fork` of the rank")),
            _ => Ok(()),
        })?;
        self.each_descriptor(|descriptor, path| {
            let is_stream = birth::stream(descriptor.number, descriptor.inode).is_some();
            match is_stream || !descriptors::is_nodes_own(path.bytes()) {
                true => Ok(()),
                false => Err(failure!(
                    "descriptor {} is {path}, which belongs to its node",
                    descriptor.number
                )),
            }
        })
    }

    /// `all` are the ends that the whole tree has.
    pub fn each_foreign_socket(
        self,
        all: &[Descriptor],
        mut refuse: impl FnMut(&Descriptor, Failure),
    ) -> Result<(), Failure> {
        self.each_descriptor(|it, _| {
            let is_own =
                it.file_type == FileType::Socket && birth::stream(it.number, it.inode).is_none();
            if is_own && !descriptors::may_be_pair(&it, all) {
                match self.duplicate(it.number).filter(|it| descriptors::stands_alone(it.as_fd())) {
                    None => refuse(&it, failure!("descriptor {} is a socket", it.number)),
                    Some(socket) => descriptors::port(socket.as_fd())
                        .into_iter()
                        .for_each(|address| refuse(&it, descriptors::refuse_port(address))),
                }
            }
            Ok(())
        })
    }

    fn duplicate(self, number: RawFd) -> Option<OwnedFd> {
        let process = pidfd_open(Pid::from_raw(self.0 as i32)?, PidfdFlags::empty()).ok()?;
        pidfd_getfd(process, number, PidfdGetfdFlags::empty()).ok()
    }

    pub fn check_namespaces(self) -> Result<(), Failure> {
        for name in ["root", "ns/mnt", "ns/user", "ns/net", "ns/ipc", "ns/uts", "ns/pid"] {
            let link =
                |pid| procfs::link(format_args!("/proc/{pid}/{name}")).or_cannot("examine it");
            if link(self.0)?.bytes() != link(std::process::id())?.bytes() {
                return Err(failure!(
                    "it and the rank have different namespaces, so start the container with `exec`"
                ));
            }
        }
        Ok(())
    }

    /// Only a pipe's or socket's inode is looked up, since a file's may be on a server.
    fn each_descriptor(
        self,
        mut visit: impl FnMut(Descriptor, &PathText) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        for &number in procfs::descriptors_of(self.0)?.iter() {
            let link = Text::<64>::format(format_args!("/proc/{}/fd/{number}", self.0));
            let found = causeway_watch::lstat_unwatched(link.as_c_str());
            let (Ok(path), Ok(found)) = (procfs::place(format_args!("{link}")), found) else {
                continue;
            };
            let flags =
                if found.st_mode & libc::S_IWUSR == 0 { OFlags::RDONLY } else { OFlags::WRONLY };
            let (inode, file_type) = (!path.bytes().starts_with(b"/"))
                .then(|| causeway_watch::stat_unwatched(libc::AT_FDCWD, link.as_c_str(), 0).ok())
                .flatten()
                .map_or(((0, 0), FileType::Unknown), |it| {
                    ((it.st_dev, it.st_ino), FileType::from_raw_mode(it.st_mode))
                });
            let descriptor = Descriptor { number, inode, file_type, flags };
            if !is_launchers(&descriptor) {
                visit(descriptor, &path)?;
            }
        }
        Ok(())
    }

    /// Adds the ends of pipes and sockets that it has, under no number.
    pub fn add_ends(self, all: &mut List<Descriptor>) -> Result<(), Failure> {
        self.each_descriptor(|descriptor, _| match descriptor.file_type {
            FileType::Fifo | FileType::Socket => {
                all.push(Descriptor { number: i32::MAX, ..descriptor })
            }
            _ => Ok(()),
        })
    }

    /// For a survey. Once it has stopped, its open files are listed among the rank's.
    pub fn add_open_files(
        self,
        inventory: &mut Inventory,
        temporary: &TemporaryFiles,
    ) -> Result<(), Failure> {
        self.each_descriptor(|descriptor, path| {
            let path = path.bytes();
            let is_named = path.starts_with(b"/")
                && !path.starts_with(b"/dev/")
                && !descriptors::is_account_cache(path)
                && !path.ends_with(procfs::DELETED);
            let usage = if descriptor.writes() { Usage::Writes } else { Usage::Reads };
            match is_named && !temporary.carries(path) && !temporary.misses(path) {
                true if descriptor.reads() => {
                    inventory.add_open(path, usage, false).and(inventory.add_readable(path))
                }
                true => inventory.add_open(path, usage, false),
                false => Ok(()),
            }
        })
    }

    /// Adds the files that it maps, and its directory if that is not the rank's.
    pub fn add_to(
        self,
        inventory: &mut Inventory,
        temporary: &TemporaryFiles,
    ) -> Result<(), Failure> {
        let directory =
            procfs::place(format_args!("/proc/{}/cwd", self.0)).or_cannot("find a directory")?;
        if directory.bytes() != procfs::directory_place()?.bytes()
            && !temporary.carries(directory.bytes())
        {
            inventory.add_open(directory.bytes(), Usage::Reads, false)?;
            inventory.add_named(directory.bytes(), None, causeway_watch::OpenFor::Reading)?;
        }
        inventory.add_mappings(self.0, &[], temporary)
    }
}

pub fn is_launchers(descriptor: &Descriptor) -> bool {
    (descriptor.number, descriptor.file_type) == (PMI_DESCRIPTOR, FileType::Socket)
}
