//! Says what a move would carry and what would stop it, while the process runs.

mod lasting;
mod threads;

use std::arch::asm;
use std::ffi::{OsStr, OsString};
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;

use causeway_watch::Role;
use rustix::process::DumpableBehavior;
use serde::{Deserialize, Deserializer, Serialize};

use crate::descriptors::Lock;
use crate::inventory::{Files, Inventory, OpenFile, Usage};
use crate::segments::holdings::{self, Holding};
use crate::shared::sys::{Errno, PAGE, syscall};
use crate::shared::text::{Failure, failure};
use crate::temporary::TemporaryFiles;
use crate::timers::Timers;
use crate::tree::{self, Relative};
use crate::{
    Needs, birth, clock, commands, descriptors, landlock, mappings, procfs, replaced, stacks,
    tracer, usage,
};

/// More would not help the user.
const OBSTACLES_MAX: usize = 8;

/// What a move of this process would carry, and what would stop it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// The memory that an image would hold, before zero pages are dropped.
    pub bytes: u64,
    /// About what a move would send of those. Its agent fills this in for a command, and it is zero otherwise.
    pub coded_bytes: u64,
    pub needs: Needs,
    /// Why the process cannot move, each as a clause such as "descriptor 7 is a socket".
    pub obstacles: Vec<String>,
    /// The pid at the top of its tree, unless it has moved before. A restorer passes everything on to that process.
    pub first_pid: Option<u32>,
    pub files: Files,
    /// Its agent adds their bytes, and looks who else has them.
    pub segments: Vec<Holding>,
    /// The temporary files that it has used, and that still exist. An image holds those that it has written.
    /// The named pipes that it has used elsewhere are here too, and those that it has made count as written.
    pub temporary: Vec<OpenFile>,
    /// The members that it must stay on one node with. The caller fills this in.
    pub companions: Vec<u32>,
    /// Whether it can [`review_again`]. The library of release 6ecf0dcb cannot, and leaves this out.
    #[serde(deserialize_with = "or_false")]
    pub can_review_again: bool,
}

fn or_false<'de, D: Deserializer<'de>>(from: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(from).unwrap_or(false))
}

/// The slow part of a survey, which comes just before the rest.
pub struct Review {
    files: Result<(), Failure>,
    is_repeat: bool,
    _commands: commands::CommandBar,
}

/// Looks up the names of the mapped files, and of the view's open ones, and waits for a short command. That may take
/// seconds, so the caller should hold no lock that the program needs.
pub fn review() -> Review {
    let commands = commands::CommandBar::begin();
    commands.await_forks();
    let looked_up = replaced::review().and_then(|()| descriptors::look_up_viewed());
    let files = looked_up.and_then(|()| descriptors::check_mapped_locks());
    commands.await_commands();
    Review { files, is_repeat: false, _commands: commands }
}

/// For a snapshot that has had a [`review`], and is about to stop the process. This asks home nothing. The snapshot
/// fails if a name has changed in between.
pub fn review_again() -> Review {
    let commands = commands::CommandBar::begin();
    commands.await_forks();
    let files = while_saving(descriptors::check_mapped_locks);
    commands.await_commands();
    Review { files, is_repeat: true, _commands: commands }
}

/// A mount heeds the role only while its node takes a snapshot.
fn while_saving<T>(work: impl FnOnce() -> T) -> T {
    let usual_name = rustix::thread::name().unwrap_or_default();
    Role::Saving.assume();
    let outcome = work();
    let _ = rustix::thread::set_name(&usual_name);
    outcome
}

/// Looks at the calling process, which runs on. The descriptors and address ranges given are the
/// caller's own, which it will have dropped before a [`freeze`](crate::freeze).
pub fn survey(review: Review, our_descriptors: &[RawFd], our_ranges: &[Range<usize>]) -> Survey {
    while_saving(|| examine(review, our_descriptors, our_ranges))
}

fn examine(review: Review, our_descriptors: &[RawFd], our_ranges: &[Range<usize>]) -> Survey {
    let found = tree::relatives();
    let relatives = found.as_deref().unwrap_or_default();
    let mut survey = Survey {
        bytes: private_bytes(std::process::id()),
        needs: birth::needs(&Vec::from_iter(relatives.iter().map(|relative| relative.0))),
        first_pid: (!crate::has_moved()).then(tree::root),
        can_review_again: true,
        ..Survey::default()
    };
    // The other checks start children in a way for which Valgrind ends the program.
    if is_under_valgrind() {
        survey.add_obstacle(&failure!("it runs under Valgrind"));
        return survey;
    }
    let outcomes = [
        found.as_ref().map(drop).map_err(|failure| *failure),
        survey.add_relatives(relatives),
        check_process(),
        if review.is_repeat { Ok(()) } else { tracer::check() },
        stacks::check(),
        birth::filters::check(),
        birth::loader::check(),
        crate::identity::check_loader(),
        Timers::save().map(drop),
        review.files,
        survey.add_mappings(our_ranges),
        survey.add_files(our_descriptors, our_ranges, relatives),
    ];
    for failure in outcomes.into_iter().filter_map(Result::err) {
        survey.add_obstacle(&failure);
    }
    survey
}

/// The request `RUNNING_ON_VALGRIND` of `valgrind.h`.
fn is_under_valgrind() -> bool {
    let request = [0x1001_usize, 0, 0, 0, 0, 0];
    let mut layers = 0_usize;
    // SAFETY: the rotations add up to two whole turns, so a real processor changes only its flags. Valgrind
    // knows the sequence, reads the request, and answers in rdx.
    unsafe {
        asm!("rol rdi, 3", "rol rdi, 13", "rol rdi, 61", "rol rdi, 51", "xchg rbx, rbx",
            in("rax") request.as_ptr(), inout("rdx") layers, options(nostack, readonly));
    }
    layers > 0
}

fn private_bytes(pid: u32) -> u64 {
    let kilobytes = |name| procfs::field(format_args!("/proc/{pid}/status"), name, 10);
    ["RssAnon:", "VmSwap:"].into_iter().filter_map(kilobytes).sum::<u64>() * 1024
}

/// Looks at each relative, and passes over one that has ended meanwhile.
fn each_living(
    relatives: &[Relative],
    mut look: impl FnMut(Relative) -> Result<(), Failure>,
) -> Result<(), Failure> {
    relatives.iter().try_for_each(|&relative| match look(relative) {
        Err(cause) if private_bytes(relative.0) > 0 => Err(relative.blame(cause)),
        _ => Ok(()),
    })
}

/// Looks for the obstacles that are not descriptors, mappings or children. It needs no heap.
pub(crate) fn check_process() -> Result<(), Failure> {
    crate::system_v::check()?;
    crate::segments::check()?;
    let says = |name, value: &[u8]| {
        procfs::word(format_args!("/proc/self/status"), name)
            .is_some_and(|word| word.bytes() == value)
    };
    if says("State:", b"Z") {
        Err(failure!("its main thread has exited"))
    } else if says("x86_Thread_features:", b"shstk") {
        Err(failure!("it uses a shadow stack"))
    } else if has_tagged_addresses() {
        Err(failure!("it uses tagged addresses"))
    } else if procfs::status("Threads:", 10) > Some(usage::THREADS_MAX as u64) {
        Err(failure!("it has more than {} threads", usage::THREADS_MAX))
    } else if has_protection_key() {
        Err(failure!("it has a memory protection key"))
    } else if landlock::is_in_force() {
        Err(failure!("it is in a Landlock sandbox, which a copy would leave"))
    } else if rustix::process::dumpable_behavior() != Ok(DumpableBehavior::Dumpable) {
        Err(failure!("it may not be dumped, as after `PR_SET_DUMPABLE` or a change of its ids"))
    } else if crate::directory::is_deleted()? {
        Err(failure!("its working directory has been deleted"))
    } else {
        threads::check()
    }
}

fn has_tagged_addresses() -> bool {
    procfs::word(format_args!("/proc/self/status"), "untag_mask:")
        .is_some_and(|mask| mask.bytes() != b"0xffffffffffffffff")
}

/// The kernel rejects a key that the process lacks before it finds that nothing is mapped at zero.
fn has_protection_key() -> bool {
    const KEYS: usize = 16;
    // SAFETY: there is nothing at that address to change.
    let apply = |key| unsafe { syscall!(libc::SYS_pkey_mprotect, 0, PAGE, libc::PROT_NONE, key) };
    (1..KEYS).any(|key| apply(key) == Err(Errno(libc::ENOMEM)))
}

impl Survey {
    /// The obstacle, if its tree does not reach up to the process that its keeper has `started`.
    pub fn waiting_wrapper(&self, started: u32) -> Option<String> {
        let cause = "it has lost sight of its wrapper, as in a container or in the background; start it with `exec`";
        let started = causeway_watch::container::monitored(started).unwrap_or(started);
        self.first_pid.filter(|&pid| pid != started).map(|_| cause.into())
    }

    /// Those of [`Files::inputs`] that the rule on inputs may cover.
    pub fn lasting_inputs(&self) -> impl Iterator<Item = &OsString> {
        let is_temporary = |path: &OsString| self.temporary.iter().any(|file| file.path == *path);
        self.files
            .inputs()
            .filter(move |&path| self.files.readable.contains(path) || !is_temporary(path))
    }

    /// Drops the obstacle of each port for which `is_allowed` holds.
    pub fn allow_ports(&mut self, is_allowed: impl Fn(SocketAddr) -> bool) {
        self.obstacles.retain(|it| !descriptors::refused_port(it).is_some_and(&is_allowed));
    }

    fn add_obstacle(&mut self, failure: &Failure) {
        let text = failure.to_string();
        if self.obstacles.len() < OBSTACLES_MAX && !self.obstacles.contains(&text) {
            self.obstacles.push(text);
        }
    }

    fn add_relatives(&mut self, relatives: &[Relative]) -> Result<(), Failure> {
        self.bytes += relatives.iter().map(|relative| private_bytes(relative.0)).sum::<u64>();
        each_living(relatives, Relative::check)
    }

    fn add_files(
        &mut self,
        our_descriptors: &[RawFd],
        our_ranges: &[Range<usize>],
        relatives: &[Relative],
    ) -> Result<(), Failure> {
        let (all, obstacles) = lasting::judge(our_descriptors, relatives)?;
        obstacles.iter().for_each(|failure| self.add_obstacle(failure));
        let mut named = Vec::new();
        let deadline = clock::now() + descriptors::CREATION_PATIENCE;
        for descriptor in all.own() {
            let Some(path) = descriptor.path() else { continue };
            let lock = || Lock::once_created(descriptor.number, &path, deadline);
            let Ok(kind) = descriptor.classify(&path, &all.ends) else { continue };
            let noted = match kind {
                descriptors::Kind::Named => lock().map(|lock| named.push((descriptor, path, lock))),
                descriptors::Kind::Segment => lock().map(drop),
                descriptors::Kind::Deleted => {
                    self.bytes += descriptor.size().unwrap_or(0);
                    lock().map(drop)
                }
                _ => descriptor.port().map_or(Ok(()), |it| Err(descriptors::refuse_port(it))),
            };
            noted.unwrap_or_else(|failure| self.add_obstacle(&failure));
        }
        // These come second, so that they include each that the running process had open above.
        let temporary = TemporaryFiles::list()?;
        temporary.own_disk.allow_move().unwrap_or_else(|failure| self.add_obstacle(&failure));
        self.segments = holdings::list(our_descriptors, our_ranges, &temporary)?.to_vec();
        let named_segments = self.segments.iter().filter(|holding| holding.is_name());
        self.bytes +=
            temporary.carried_bytes() - named_segments.map(|it| it.resident_bytes).sum::<u64>();
        let mut add = |path: &[u8], is_written| {
            let usage = if is_written { Usage::Writes } else { Usage::Reads };
            self.temporary.push(OpenFile { path: OsStr::from_bytes(path).to_owned(), usage });
        };
        temporary.files().for_each(|(path, is_written)| add(path, is_written));
        temporary.each_pipe(add)?;
        let mut inventory =
            Inventory::begin(procfs::directory_place()?.bytes(), our_ranges, &temporary)?;
        for (descriptor, path, lock) in &named {
            // What may have been open for an instant is left to the list that the stopped process makes.
            let may_have_passed =
                descriptor.only_marks_directory() || temporary.misses(path.bytes());
            if !may_have_passed && !temporary.carries(path.bytes()) {
                descriptor.add_to(&mut inventory, path, *lock)?;
                if descriptor.reads() {
                    inventory.add_readable(path.bytes())?;
                }
            }
        }
        each_living(relatives, |relative| {
            relative.add_to(&mut inventory, &temporary)?;
            relative.add_open_files(&mut inventory, &temporary)
        })?;
        self.files = Files::decode(inventory.bytes()).expect("it has just been written");
        Ok(())
    }

    fn add_mappings(&mut self, ours: &[Range<usize>]) -> Result<(), Failure> {
        mappings::each(|region| {
            match region.classify() {
                _ if ours.iter().any(|range| range.contains(&region.span.start)) => {}
                Ok(mappings::Kind::Copied) => self.bytes += region.span.length() as u64,
                Ok(_) => {}
                Err(failure) => self.add_obstacle(&failure),
            }
            Ok(())
        })
    }
}
