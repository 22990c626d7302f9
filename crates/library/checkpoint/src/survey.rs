//! Says what a move would carry and what would stop it, while the process runs.

use std::ffi::{OsStr, OsString};
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::ffi::OsStrExt;

use rustix::process::{WaitId, WaitIdOptions};
use serde::{Deserialize, Serialize};

use crate::shared::text::{Failure, failure};
use crate::temporary::TemporaryFiles;
use crate::timers::Timers;
use crate::{Needs, birth, descriptors, mappings, procfs, replaced, stacks, tracer, usage};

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
    /// Empty if an image holds it.
    pub directory: OsString,
    /// Its pid, unless it has moved before. A restorer passes everything on to the process.
    pub first_pid: Option<u32>,
    pub mapped: Vec<MappedFile>,
    /// Without those that an image holds.
    pub open: Vec<OpenFile>,
    /// The temporary files that it has used, and that still exist. An image holds those that it has written.
    pub temporary: Vec<OpenFile>,
    /// The members that it must stay on one node with. The caller fills this in.
    pub companions: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MappedFile {
    /// The name that an image gives it.
    pub path: OsString,
    /// Where it is on this node, which differs if it was shipped here.
    pub local_path: OsString,
    /// Its number on this node.
    pub inode: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OpenFile {
    pub path: OsString,
    pub usage: Usage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Usage {
    /// An equal copy of the file would do.
    Reads,
    /// It may be agreeing on something with other processes.
    Locks,
    Writes,
}

/// The slow part of a survey, which comes just before the rest.
pub struct Review(Result<(), Failure>);

/// Looks up the names of the mapped files. That may cross the wide area, so the caller should hold no
/// lock that the program needs.
pub fn review() -> Review {
    Review(replaced::review())
}

/// Looks at the calling process, which runs on. The descriptors and address ranges given are the
/// caller's own, which it will have dropped before a [`freeze`](crate::freeze).
pub fn survey(review: Review, our_descriptors: &[RawFd], our_ranges: &[Range<usize>]) -> Survey {
    let kilobytes = ["RssAnon:", "VmSwap:"].map(|name| procfs::status(name, 10).unwrap_or(0));
    let mut survey = Survey {
        bytes: kilobytes.iter().sum::<u64>() * 1024,
        needs: birth::needs(),
        first_pid: (!crate::freeze::has_moved()).then(std::process::id),
        ..Survey::default()
    };
    let outcomes = [
        check_process(),
        tracer::check(),
        stacks::check(),
        birth::loader::check(),
        crate::identity::check_loader(),
        Timers::save().map(drop),
        survey.add_descriptors(our_descriptors),
        review.0,
        survey.add_mappings(our_ranges),
        procfs::directory().map(|directory| survey.directory = owned(directory.bytes())),
        survey.add_temporary_files(),
    ];
    for failure in outcomes.into_iter().filter_map(Result::err) {
        survey.add_obstacle(&failure);
    }
    survey
}

/// Looks for the obstacles that are neither descriptors nor mappings. It needs no heap.
pub(crate) fn check_process() -> Result<(), Failure> {
    crate::system_v::check()?;
    let any = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    if rustix::process::waitid(WaitId::All, any).is_ok() {
        let first = |id| procfs::field(format_args!("/proc/self/task/{id}/children"), "", 10);
        let child = procfs::threads()?.iter().copied().find_map(first);
        let name = child.and_then(|child| procfs::word(format_args!("/proc/{child}/comm"), ""));
        return Err(name.map_or(failure!("it has a child process"), |name| {
            failure!("it has a child process ({name})")
        }));
    }
    let says = |name, value: &[u8]| {
        procfs::word(format_args!("/proc/self/status"), name)
            .is_some_and(|word| word.bytes() == value)
    };
    if says("State:", b"Z") {
        Err(failure!("its main thread has exited"))
    } else if says("x86_Thread_features:", b"shstk") {
        Err(failure!("it uses a shadow stack"))
    } else if procfs::status("Threads:", 10) > Some(usage::THREADS_MAX as u64) {
        Err(failure!("it has more than {} threads", usage::THREADS_MAX))
    } else if birth::has_confined_itself() {
        Err(failure!("it has installed a seccomp filter"))
    } else if procfs::directory()?.bytes().ends_with(procfs::DELETED) {
        Err(failure!("its working directory has been deleted"))
    } else {
        Ok(())
    }
}

impl Survey {
    fn add_obstacle(&mut self, failure: &Failure) {
        let text = failure.to_string();
        if self.obstacles.len() < OBSTACLES_MAX && !self.obstacles.contains(&text) {
            self.obstacles.push(text);
        }
    }

    fn add_descriptors(&mut self, ours: &[RawFd]) -> Result<(), Failure> {
        let all = descriptors::list(ours)?;
        for descriptor in all.iter() {
            let Some(path) = descriptor.path() else { continue };
            match descriptor.classify(&path, &all) {
                Ok(descriptors::Kind::Named) => match descriptor.usage(&path) {
                    Ok(usage) => self.open.push(OpenFile { path: owned(path.bytes()), usage }),
                    Err(failure) => self.add_obstacle(&failure),
                },
                Ok(descriptors::Kind::Deleted) => self.bytes += descriptor.size().unwrap_or(0),
                Ok(_) => {}
                Err(failure) => self.add_obstacle(&failure),
            }
        }
        self.open.sort();
        self.open.dedup();
        Ok(())
    }

    fn add_temporary_files(&mut self) -> Result<(), Failure> {
        let files = TemporaryFiles::list()?;
        self.bytes += files.carried_bytes();
        self.open.retain(|file| !files.carries(file.path.as_bytes()));
        if files.carries(self.directory.as_bytes()) {
            self.directory.clear();
        }
        self.temporary.extend(files.files().map(|(path, is_written)| OpenFile {
            path: owned(path),
            usage: if is_written { Usage::Writes } else { Usage::Reads },
        }));
        Ok(())
    }

    fn add_mappings(&mut self, ours: &[Range<usize>]) -> Result<(), Failure> {
        mappings::each(|region| {
            if ours.iter().any(|range| range.contains(&region.span.start)) {
                return Ok(());
            }
            match region.classify() {
                Ok(mappings::Kind::File { .. }) => self.mapped.push(MappedFile {
                    path: owned(region.original_path()),
                    local_path: owned(region.name),
                    inode: region.inode.1,
                }),
                Ok(mappings::Kind::Copied) => self.bytes += region.span.length() as u64,
                Ok(_) => {}
                Err(failure) => self.add_obstacle(&failure),
            }
            Ok(())
        })?;
        self.mapped.sort();
        self.mapped.dedup();
        Ok(())
    }
}

fn owned(path: &[u8]) -> OsString {
    OsStr::from_bytes(path).to_owned()
}
