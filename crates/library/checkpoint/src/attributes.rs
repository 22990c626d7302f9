//! The process's limits and memory bounds.

use std::os::fd::{AsRawFd, BorrowedFd};

use rustix::fs::Mode;

use crate::identity::is_in_job;
use crate::mappings::original_path;
use crate::procfs;
use crate::scheduling::ProcessSettings;
use crate::shared::sys::{Attempt, Errno, File, syscall};
use crate::shared::text::{Failure, PathText, failure};

const LIMITS: usize = 16;
const STACK: usize = libc::RLIMIT_STACK as usize;

const ARCH_GET_XCOMP_PERM: usize = 0x1022;
const ARCH_REQ_XCOMP_PERM: usize = 0x1023;
const TILE_DATA: usize = 18;

/// The kernel's `prctl_mm_map`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Bounds {
    /// Code, data, the heap's start, the break, the stack, the arguments and the environment.
    addresses: [u64; 11],
    auxiliary_vector: usize,
    auxiliary_bytes: u32,
    executable: i32,
}

/// The field of /proc/self/stat that holds each address. The break has none.
const STAT_FIELDS: [usize; 11] = [26, 27, 45, 46, 47, 0, 28, 48, 49, 50, 51];
const BREAK: usize = 5;

pub struct Attributes {
    umask: Mode,
    /// Soft and hard.
    limits: [[u64; 2]; LIMITS],
    bounds: Bounds,
    executable: PathText,
    auxiliary_vector: [u8; 512],
    /// A process must ask its kernel before it uses AMX.
    may_use_tiles: bool,
    /// The `membarrier` commands with which it has registered.
    barriers: usize,
    settings: ProcessSettings,
}

impl Attributes {
    pub fn save() -> Result<Attributes, Failure> {
        let addresses = procfs::stat(std::process::id(), STAT_FIELDS);
        let addresses = addresses.ok_or_else(|| failure!("cannot read its memory's bounds"))?;
        let mut bounds = Bounds { addresses, ..Bounds::default() };
        // SAFETY: with zero the call only reports the break.
        bounds.addresses[BREAK] = unsafe { syscall!(libc::SYS_brk, 0) }.unwrap_or(0) as u64;
        let mut auxiliary_vector = [0; 512];
        bounds.auxiliary_bytes = File::open(c"/proc/self/auxv", File::READ_ONLY)
            .and_then(|file| file.fill(&mut auxiliary_vector))
            .or_cannot("read the auxiliary vector")? as u32;
        let mut permitted = 0u64;
        // SAFETY: the call writes eight bytes.
        let _ = unsafe { syscall!(libc::SYS_arch_prctl, ARCH_GET_XCOMP_PERM, &raw mut permitted) };
        Ok(Attributes {
            may_use_tiles: permitted >> TILE_DATA & 1 == 1,
            barriers: registered_barriers(),
            umask: Mode::from_raw_mode(
                procfs::status("Umask:", 8).ok_or_else(|| failure!("cannot read its umask"))?
                    as u32,
            ),
            limits: std::array::from_fn(limit),
            bounds,
            executable: procfs::link(format_args!("/proc/self/exe"))
                .or_cannot("name its program")?,
            settings: ProcessSettings::current(),
            auxiliary_vector,
        })
    }

    pub fn code_address(&self) -> usize {
        self.bounds.addresses[0] as usize
    }

    /// All but the limits, which are lifted until [`Self::restore_limits`].
    pub fn restore(&self) -> Result<(), Failure> {
        let ceiling = limit(STACK)[1];
        if self.limits[STACK][0] > ceiling {
            return Err(failure!(
                "the target limits stacks to {} KiB, less than it has; raise the agent's hard \
                 limit, or start the job with a lower `ulimit -s`",
                ceiling / 1024
            ));
        }
        // The program may have lowered a limit below what it already had, and a file stands for its shared memory.
        (0..LIMITS).try_for_each(|resource| set_limit(resource, [u64::MAX; 2]))?;
        for command in (0..usize::BITS).map(|bit| 1 << bit).filter(|bit| self.barriers & bit != 0) {
            // SAFETY: the call takes no pointer.
            unsafe { syscall!(libc::SYS_membarrier, command) }
                .or_cannot("use membarrier on the target")?;
        }
        if self.may_use_tiles {
            // SAFETY: the call takes no pointer.
            unsafe { syscall!(libc::SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, TILE_DATA) }
                .or_cannot("use AMX on the target")?;
        }
        rustix::process::umask(self.umask);
        self.settings.restore();

        // Without this the kernel's break is the restorer's, and the heap cannot grow.
        self.set_bounds(-1)
            .or_cannot("set the heap's bounds (the kernel needs CONFIG_CHECKPOINT_RESTORE)")
    }

    pub fn restore_limits(&self) -> Result<(), Failure> {
        (0..LIMITS).try_for_each(|resource| set_limit(resource, self.limits[resource]))
    }

    /// Makes /proc/self/exe right, if the process has the capability. This may ask a file server.
    pub fn name_executable(&self, executable: Option<BorrowedFd>) {
        let Some(executable) = executable else {
            let stand_in = crate::executable::stand_in(original_path(self.executable.bytes()));
            let _ = stand_in.and_then(|file| self.set_bounds(file.0));
            return;
        };
        // A program may look for its data beside itself, so a copy of one of the job's does not give its own name.
        let name = procfs::link(format_args!("/proc/self/fd/{}", executable.as_raw_fd()));
        let original = name.ok().and_then(|name| {
            let path = PathText::from_bytes(original_path(name.bytes()));
            let is_copy = path.bytes() != name.bytes() && is_in_job(path.bytes());
            is_copy.then(|| File::open(path.as_c_str(), File::READ_ONLY).ok())?
        });
        if original.is_none_or(|original| self.set_bounds(original.0).is_err()) {
            let _ = self.set_bounds(executable.as_raw_fd());
        }
    }

    fn set_bounds(&self, executable: i32) -> Result<(), Errno> {
        let set = |auxiliary_bytes| {
            let auxiliary_vector = self.auxiliary_vector.as_ptr() as usize;
            let bounds = Bounds { executable, auxiliary_vector, auxiliary_bytes, ..self.bounds };
            let (map, size) = (&raw const bounds, size_of::<Bounds>());
            // SAFETY: these are the bounds that the old kernel held, for the same memory.
            unsafe { syscall!(libc::SYS_prctl, libc::PR_SET_MM, libc::PR_SET_MM_MAP, map, size) }
        };
        // An older kernel has a shorter vector.
        set(self.bounds.auxiliary_bytes).or_else(|_| set(0)).map(drop)
    }
}

/// Before Linux 6.3 only trying a barrier tells. The command that registers for one is twice its number.
fn registered_barriers() -> usize {
    const GET_REGISTRATIONS: usize = 1 << 9;
    const PRIVATE_BARRIERS: [usize; 3] = [1 << 3, 1 << 5, 1 << 7];
    // SAFETY: the call takes no pointer.
    let ask = |command: usize| unsafe { syscall!(libc::SYS_membarrier, command) };
    ask(GET_REGISTRATIONS).unwrap_or_else(|_| {
        PRIVATE_BARRIERS.into_iter().filter(|&barrier| ask(barrier).is_ok()).sum::<usize>() * 2
    })
}

fn limit(resource: usize) -> [u64; 2] {
    let mut limit = [0; 2];
    // SAFETY: `limit` has the layout of an rlimit.
    let _ = unsafe { syscall!(libc::SYS_getrlimit, resource, limit.as_mut_ptr()) };
    limit
}

/// The target's hard limit stands.
fn set_limit(resource: usize, wanted: [u64; 2]) -> Result<(), Failure> {
    let ceiling = limit(resource)[1];
    let allowed = wanted.map(|value| value.min(ceiling));
    // SAFETY: `allowed` has the layout of an rlimit.
    unsafe { syscall!(libc::SYS_setrlimit, resource, allowed.as_ptr()) }
        .map(drop)
        .or_cannot(format_args!("set limit number {resource} on the target"))
}
