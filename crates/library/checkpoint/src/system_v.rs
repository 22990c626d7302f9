//! The System V objects that a process has asked for. No descriptor shows them.

pub mod history;
mod queues;
pub mod saved;
pub mod stamps;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use serde::{Deserialize, Serialize};

use crate::birth::{self, Inode, NEW_IDS_VARIABLE};
use crate::shared::sys::{self, syscall};
use crate::shared::text::{Failure, failure, number};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SystemV {
    Semaphores = 1,
    Queue,
    Segment,
}

/// Which System V objects a new copy must find. With any, it gets an IPC namespace with its host's other arrivals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SystemVUse {
    #[default]
    None,
    Own,
    /// Its host's ranks are tied by them, and all come along.
    Hosts,
}

/// The process has made the object, which is then the job's to carry.
const MADE: u64 = 1 << 63;
/// It has used `SEM_UNDO` on it. No call tells what the kernel would undo.
const UNDOES: u64 = 1 << 62;
/// It has asked which process used it last. No call sets that, and a moved rank sees 0 for a neighbour.
const ASKS_PID: u64 = 1 << 61;
const MARKS: u64 = MADE | UNDOES | ASKS_PID;

/// A program that has had an object will again, perhaps between a survey and the stop.
static HAS_USED: AtomicBool = AtomicBool::new(false);
static HAS_DECLARED_USE: AtomicBool = AtomicBool::new(false);
static IS_WITH_HOST: AtomicBool = AtomicBool::new(false);

const OBJECTS_MAX: usize = 1024;

/// Each is zero, or marks above a kind above an id.
static OBJECTS: [AtomicU64; OBJECTS_MAX] = [const { AtomicU64::new(0) }; _];
/// One did not fit, and may still exist.
static HAS_OVERFLOWED: AtomicBool = AtomicBool::new(false);

/// The kind's name, if the object in a slot still exists.
fn living(object: u64) -> Option<&'static str> {
    let (kind, id) = split(object);
    kind?.status(id)?;
    kind.map(|kind| match kind {
        SystemV::Semaphores => "semaphore set",
        SystemV::Queue => "message queue",
        SystemV::Segment => "memory segment",
    })
}

impl SystemV {
    /// What `IPC_STAT` gives.
    fn status(self, id: i32) -> Option<[u64; 16]> {
        let mut status = [0; 16];
        let room = status.as_mut_ptr();
        // SAFETY: each kind's status fits.
        let found = unsafe {
            match self {
                Self::Semaphores => syscall!(libc::SYS_semctl, id, 0, libc::IPC_STAT, room),
                Self::Queue => syscall!(libc::SYS_msgctl, id, libc::IPC_STAT, room),
                Self::Segment => syscall!(libc::SYS_shmctl, id, libc::IPC_STAT, room),
            }
        };
        found.ok().map(|_| status)
    }

    pub fn from_number(number: u8) -> Option<Self> {
        [Self::Semaphores, Self::Queue, Self::Segment]
            .into_iter()
            .find(|&kind| kind as u8 == number)
    }

    /// Whether a moved process has the objects of all its host's ranks within reach.
    pub fn is_with_host() -> bool {
        IS_WITH_HOST.load(Ordering::Relaxed)
    }

    fn object(self, id: i32) -> u64 {
        (self as u64) << u32::BITS | id as u64
    }

    pub fn is_noted(self, id: i32) -> bool {
        OBJECTS.iter().any(|slot| slot.load(Ordering::Relaxed) & !MARKS == self.object(id))
    }

    pub fn exists(self, id: i32) -> bool {
        living(self.object(id)).is_some()
    }

    /// The id of the object that has this key.
    pub fn find(self, key: i32) -> Option<i32> {
        let call = match self {
            Self::Semaphores => libc::SYS_semget,
            Self::Queue => libc::SYS_msgget,
            Self::Segment => libc::SYS_shmget,
        };
        // SAFETY: the calls take no pointer.
        let find = || unsafe { syscall!(call, key, 0, 0) }.ok();
        (key != libc::IPC_PRIVATE).then(find)?.map(|id| id as i32)
    }

    /// For a process that may make its first object after a move. That must go with its copy, and be no stranger's.
    pub fn expect_use() {
        HAS_USED.store(true, Ordering::Relaxed);
    }

    /// Whether a moved process has an IPC namespace that ends with its copy.
    pub fn has_namespace() -> bool {
        crate::has_moved() && has_declared_use()
    }

    /// Reports a POSIX message queue that the process is about to open.
    pub fn note_queue(name: &std::ffi::CStr) {
        queues::note(name);
    }

    pub fn remove(self, id: i32) {
        // SAFETY: this request takes no pointer.
        let _ = unsafe {
            match self {
                Self::Semaphores => syscall!(libc::SYS_semctl, id, 0, libc::IPC_RMID),
                Self::Queue => syscall!(libc::SYS_msgctl, id, libc::IPC_RMID),
                Self::Segment => syscall!(libc::SYS_shmctl, id, libc::IPC_RMID),
            }
        };
    }

    /// Reports an object that the process has asked for or used.
    pub fn note(self, id: i32) {
        self.note_marked(id, 0);
    }

    /// Runs `get`, which gives an id and whether it has made the object. No stop comes before that is noted.
    pub fn obtain(self, get: impl FnOnce() -> (i32, bool)) -> (i32, bool) {
        let mask = sys::set_signal_mask(!0);
        let (id, is_made) = get();
        self.note_marked(id, if is_made { MADE } else { 0 });
        if is_made && id >= 0 {
            self.report_outcome(id, history::Event::Made, None);
        }
        sys::set_signal_mask(mask);
        (id, is_made)
    }

    /// The id of the segment that is attached at this address.
    pub fn attached_at(address: usize) -> Option<i32> {
        let mut id = None;
        let listed = crate::mappings::each(|region| {
            if region.span.start.wrapping_sub(region.offset) == address
                && is_attachment(region.name)
            {
                id = Some(region.inode.1 as i32);
            }
            Ok(())
        });
        listed.ok().and(id)
    }

    pub fn note_undoing(id: i32) {
        Self::Semaphores.note_marked(id, UNDOES);
    }

    /// For a process that is about to ask for a semaphore's last user. Fails if a move may have changed the answer.
    pub fn note_asking_pid(id: i32) -> Result<(), String> {
        if birth::allows_new_ids() {
            return Ok(());
        }
        Self::Semaphores.note_marked(id, ASKS_PID);
        if Self::is_away() { Err(refuse_asking().to_string()) } else { Ok(()) }
    }

    /// Whether this process, or the rank whose command it is, has been moved or rolled back.
    pub fn is_away() -> bool {
        crate::has_moved() || crate::is_among_moved()
    }

    fn note_marked(self, id: i32, marks: u64) {
        HAS_USED.store(true, Ordering::Relaxed);
        let is_it = |slot: &&AtomicU64| slot.load(Ordering::Relaxed) & !MARKS == self.object(id);
        if let Some(slot) = OBJECTS.iter().find(is_it) {
            slot.fetch_or(marks, Ordering::Relaxed);
            return;
        }
        let object = self.object(id) | marks;
        let takes = |slot: &AtomicU64| {
            let is_free = |old| living(old).is_none();
            slot.try_update(Ordering::Relaxed, Ordering::Relaxed, |old| {
                is_free(old).then_some(object)
            })
            .is_ok()
        };
        if id >= 0 && !OBJECTS.iter().any(takes) {
            HAS_OVERFLOWED.store(true, Ordering::Relaxed);
        }
    }
}

fn split(object: u64) -> (Option<SystemV>, i32) {
    (SystemV::from_number((object >> u32::BITS) as u8), object as i32)
}

/// Those that exist, and whether the process has made each.
pub fn objects() -> impl Iterator<Item = (SystemV, i32, bool)> {
    let all = OBJECTS.iter().map(|slot| slot.load(Ordering::Relaxed));
    all.filter(|&it| living(it).is_some())
        .filter_map(|it| Some((split(it).0?, split(it).1, it & MADE != 0)))
}

/// For a survey. A process that may go without namespaces asks for one only while it has an object.
pub fn declare_use(needs_namespaces: bool) -> SystemVUse {
    let is_used =
        needs_namespaces && HAS_USED.load(Ordering::Relaxed) || objects().next().is_some();
    HAS_DECLARED_USE.store(is_used, Ordering::Relaxed);
    if is_used { SystemVUse::Own } else { SystemVUse::None }
}

/// For the child of a `fork`, which has used none yet.
pub fn forget_all() {
    queues::forget_all();
    if HAS_USED.load(Ordering::Relaxed) {
        let used = OBJECTS.iter().filter(|slot| slot.load(Ordering::Relaxed) != 0);
        used.for_each(|slot| slot.store(0, Ordering::Relaxed));
    }
}

pub fn has_declared_use() -> bool {
    HAS_DECLARED_USE.load(Ordering::Relaxed)
}

pub fn note_arrival(is_with_host: bool) {
    IS_WITH_HOST.store(is_with_host, Ordering::Relaxed);
}

/// Whether a mapping with this name shows a segment. Its inode number is then the id.
pub fn is_attachment(name: &[u8]) -> bool {
    name.starts_with(b"/SYSV") && name.ends_with(crate::procfs::DELETED)
}

/// An object's name among all of a node's segments. Ids count within the IPC namespace of the process `pid`.
pub fn identity(pid: u32, kind: SystemV, id: u64) -> Inode {
    let link = crate::procfs::link(format_args!("/proc/{pid}/ns/ipc")).ok();
    let space =
        link.and_then(|it| number(it.bytes().strip_prefix(b"ipc:[")?.strip_suffix(b"]")?, 10));
    (1 << 63 | space.unwrap_or(0) << u8::BITS | kind as u64, id)
}

fn refuse_asking() -> Failure {
    failure!(
        "it uses GETPID on a System V semaphore, whose last user a move or rollback changes; if it \
         ignores that, start the job with {NEW_IDS_VARIABLE}=allow"
    )
}

pub fn check() -> Result<(), Failure> {
    for slot in &OBJECTS {
        let object = slot.load(Ordering::Relaxed);
        let (kind, id) = split(object);
        match living(object) {
            // On another node the id would mean something else.
            None => _ = slot.compare_exchange(object, 0, Ordering::Relaxed, Ordering::Relaxed),
            Some(name) if kind == Some(SystemV::Queue) => {
                return Err(failure!("it uses a System V {name} ({id})"));
            }
            Some(name) if object & UNDOES != 0 => {
                return Err(failure!("it uses SEM_UNDO on a System V {name} ({id})"));
            }
            Some(_) if object & ASKS_PID != 0 => return Err(refuse_asking()),
            Some(_) => {}
        }
    }
    if HAS_OVERFLOWED.load(Ordering::Relaxed) {
        return Err(failure!("it has used more than {} System V objects at once", OBJECTS.len()));
    }
    queues::check()
}
