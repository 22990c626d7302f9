//! The rules that a process has laid on its memory. They would get in a restorer's way, so a new copy takes them last.

mod guards;

use std::ptr::null_mut;

use rustix::mm::{self, Advice, MapFlags, MlockAllFlags, ProtFlags};
use rustix::process::{Resource, getrlimit};

use self::guards::Guards;
use crate::list::List;
use crate::mappings::{self, Kind};
use crate::shared::image::{READ, Span};
use crate::shared::sys::{Attempt, Errno, PAGE, syscall};
use crate::shared::text::{Failure, failure};

pub struct Protections {
    guards: Guards,
    /// By `mseal`.
    sealed: List<Span>,
    /// The flags of `PR_SET_MDWE`, which forbid new code.
    code_rules: usize,
    future_locks: Option<FutureLocks>,
}

impl Protections {
    pub fn save() -> Result<Self, Failure> {
        let mut sealed = List::new();
        mappings::each(|region| {
            let is_kernels = region.name == b"[vdso]" || region.classify()? == Kind::Kernel;
            match !is_kernels && is_sealed(region.span.start) {
                true if region.protection & READ == 0 => {
                    Err(failure!("it has sealed memory that cannot be read"))
                }
                true => sealed.push(region.span),
                false => Ok(()),
            }
        })?;
        // SAFETY: the call takes no pointer. A kernel that does not know it has no such rules.
        let code_rules = unsafe { syscall!(libc::SYS_prctl, libc::PR_GET_MDWE) }.unwrap_or(0);
        let future_locks = FutureLocks::current().or_cannot("map a page")?;
        Ok(Self { guards: Guards::find()?, sealed, code_rules, future_locks })
    }

    /// In a new copy that has all its mappings.
    pub fn restore(&self) -> Result<(), Failure> {
        self.guards.install()?;
        for span in self.sealed.iter() {
            // SAFETY: the call changes no memory.
            unsafe { syscall!(libc::SYS_mseal, span.start, span.length()) }
                .or_cannot("seal its memory on the target (that needs Linux 6.10)")?;
        }
        if self.code_rules != 0 {
            // SAFETY: the call takes no pointer.
            unsafe { syscall!(libc::SYS_prctl, libc::PR_SET_MDWE, self.code_rules) }
                .or_cannot("use PR_SET_MDWE on the target (that needs Linux 6.3)")?;
        }
        Ok(())
    }

    /// In a new copy that has its own limits and capabilities. Where it may lock less than before, it does without,
    /// since its allocations would fail.
    pub fn lock_future_memory(&self) {
        if let Some(locks) = self.future_locks.filter(|it| lockable_bytes() >= it.lockable_bytes) {
            let _ = mm::mlockall(locks.flags);
        }
    }
}

/// Only a sealed mapping refuses to be given the size that it has.
fn is_sealed(address: usize) -> bool {
    // SAFETY: the call changes nothing.
    unsafe { syscall!(libc::SYS_mremap, address, PAGE, PAGE) == Err(Errno(libc::EPERM)) }
}

/// What `mlockall` has said of mappings yet to come.
#[derive(Clone, Copy)]
struct FutureLocks {
    flags: MlockAllFlags,
    lockable_bytes: u64,
}

impl FutureLocks {
    /// A new page shows it: a locked one cannot be dropped, and is there at once but for `MCL_ONFAULT`.
    fn current() -> Result<Option<Self>, Errno> {
        let mut residence = 0u8;
        // SAFETY: the page is this function's own, and `mincore` writes one byte for it.
        let is_locked = unsafe {
            let page = mm::mmap_anonymous(null_mut(), PAGE, ProtFlags::WRITE, MapFlags::PRIVATE)?;
            let _ = syscall!(libc::SYS_mincore, page, PAGE, &raw mut residence);
            let dropped = mm::madvise(page, PAGE, Advice::LinuxDontNeed);
            mm::munmap(page, PAGE)?;
            dropped == Err(rustix::io::Errno::INVAL)
        };
        let mut flags = MlockAllFlags::FUTURE;
        flags.set(MlockAllFlags::ONFAULT, residence & 1 == 0);
        Ok(is_locked.then(|| Self { flags, lockable_bytes: lockable_bytes() }))
    }
}

/// Only trying tells whether the limit binds the process, since a user namespace's capabilities do not lift it.
fn lockable_bytes() -> u64 {
    let Some(limit) = getrlimit(Resource::Memlock).current else { return u64::MAX };
    let (bytes, flags) =
        ((limit as usize).saturating_add(PAGE), MapFlags::PRIVATE | MapFlags::LOCKED);
    // SAFETY: the mapping is this function's own. With no access it takes no memory.
    let passed = unsafe {
        mm::mmap_anonymous(null_mut(), bytes, ProtFlags::empty(), flags)
            .and_then(|start| mm::munmap(start, bytes))
    };
    if passed.is_ok() { u64::MAX } else { limit }
}
