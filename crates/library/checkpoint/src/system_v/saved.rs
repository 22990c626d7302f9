//! A segment or a semaphore set in its carrier's image. It returns with its key and its id.

use std::os::fd::AsFd;

use rustix::fs::{Mode, OFlags};

use super::SystemV;
use super::stamps::Loan;
use crate::descriptors::write_all;
use crate::list::List;
use crate::segments::window::Window;
use crate::shared::image::Span;
use crate::shared::sys::{Attempt, Errno, PAGE, syscall};
use crate::shared::text::{Failure, Text};

/// In a segment's mode once it has been removed. It lasts while it is attached.
const SHM_DEST: u16 = 0o1000;
const OWNER_MAY_ALL: i32 = 0o600;

/// The host's other ranks ask for their ids at the same time, and one may get another's.
const TRIES_MAX: u32 = 10_000;

/// The window is dropped before the loan, which so covers its detachment.
pub enum Saved {
    Segment { id: i32, status: libc::shmid_ds, window: Window, loan: Loan },
    Semaphores { id: i32, status: libc::semid_ds, values: List<u8>, loan: Loan },
}

fn segment_status(id: i32) -> Result<libc::shmid_ds, Errno> {
    // SAFETY: the status is plain data, which the kernel fills.
    unsafe {
        let mut status = std::mem::zeroed::<libc::shmid_ds>();
        syscall!(libc::SYS_shmctl, id, libc::IPC_STAT, &raw mut status).map(|_| status)
    }
}

/// Maps all of a segment where the kernel chooses.
pub fn attach(id: i32, flags: i32) -> Result<Span, Errno> {
    let length = segment_status(id)?.shm_segsz.next_multiple_of(PAGE);
    // SAFETY: nothing is replaced.
    let start = unsafe { syscall!(libc::SYS_shmat, id, 0, flags) }?;
    Ok(Span { start, end: start + length })
}

impl Saved {
    /// All who use it must stand still.
    pub fn of(kind: SystemV, id: i32) -> Result<Saved, Failure> {
        let what = "read its System V object";
        let loan = Loan::begin(kind, id).or_cannot(what)?;
        if kind == SystemV::Segment {
            let status = segment_status(id).or_cannot(what)?;
            let window = Window::of_attachment(attach(id, libc::SHM_RDONLY).or_cannot(what)?)?;
            return Ok(Saved::Segment { id, status, window, loan });
        }
        let mut values = List::new();
        // SAFETY: the status is plain data, and there is room for each semaphore's value.
        unsafe {
            let mut status = std::mem::zeroed::<libc::semid_ds>();
            syscall!(libc::SYS_semctl, id, 0, libc::IPC_STAT, &raw mut status).or_cannot(what)?;
            values.grow(status.sem_nsems as usize * size_of::<u16>())?;
            syscall!(libc::SYS_semctl, id, 0, libc::GETALL, values.as_mut_ptr()).or_cannot(what)?;
            Ok(Saved::Semaphores { id, status, values, loan })
        }
    }

    pub fn restore(&self) -> Result<(), Failure> {
        let made = match self {
            Saved::Segment { id, status, window, .. } => restore_segment(*id, status, window),
            Saved::Semaphores { id, status, values, .. } => restore_semaphores(*id, status, values),
        };
        let (Saved::Segment { loan, .. } | Saved::Semaphores { loan, .. }) = self;
        made.and_then(|()| loan.renew()).or_cannot(
            "give a System V object its id on the target (without root, that needs Linux 5.19)",
        )
    }
}

fn restore_segment(id: i32, old: &libc::shmid_ds, window: &Window) -> Result<(), Errno> {
    make(SystemV::Segment, id, old.shm_perm.__key, old.shm_segsz)?;
    let place = attach(id, 0)?;
    window.empty_into_memory(place)?;
    let mut status = segment_status(id)?;
    status.shm_perm.mode = old.shm_perm.mode;
    // SAFETY: the kernel only reads the status, and the attachment is this function's own.
    unsafe {
        syscall!(libc::SYS_shmctl, id, libc::IPC_SET, &raw const status)?;
        if old.shm_perm.mode & SHM_DEST == 0 {
            return syscall!(libc::SYS_shmdt, place.start).map(drop);
        }
        syscall!(libc::SYS_shmctl, id, libc::IPC_RMID)?;
    }
    window.keep_until_dropped(place)
}

fn restore_semaphores(id: i32, old: &libc::semid_ds, values: &[u8]) -> Result<(), Errno> {
    make(SystemV::Semaphores, id, old.sem_perm.__key, old.sem_nsems as usize)?;
    let (mut status, await_zero) = (*old, libc::sembuf { sem_num: 0, sem_op: 0, sem_flg: 0 });
    // SAFETY: each pointer is to what its request takes.
    unsafe {
        // Programs take a set that has had no operation to be uninitialised.
        if old.sem_otime != 0 {
            syscall!(libc::SYS_semop, id, &raw const await_zero, 1)?;
        }
        syscall!(libc::SYS_semctl, id, 0, libc::SETALL, values.as_ptr())?;
        syscall!(libc::SYS_semctl, id, 0, libc::IPC_STAT, &raw mut status)?;
        status.sem_perm.mode = old.sem_perm.mode;
        syscall!(libc::SYS_semctl, id, 0, libc::IPC_SET, &raw const status).map(drop)
    }
}

fn make(kind: SystemV, id: i32, key: i32, size: usize) -> Result<(), Errno> {
    let (call, setting, flags) = match kind {
        SystemV::Segment => {
            (libc::SYS_shmget, c"/proc/sys/kernel/shm_next_id", libc::SHM_NORESERVE)
        }
        _ => (libc::SYS_semget, c"/proc/sys/kernel/sem_next_id", 0),
    };
    let flags = flags | libc::IPC_CREAT | libc::IPC_EXCL | OWNER_MAY_ALL;
    for _ in 0..TRIES_MAX {
        let setting = rustix::fs::open(setting, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
        write_all(setting.as_fd(), Text::<16>::format(format_args!("{id}")).bytes())?;
        // SAFETY: the call takes no pointer.
        match unsafe { syscall!(call, key, size, flags) }? as i32 {
            made if made == id => return Ok(()),
            made => kind.remove(made),
        }
        rustix::thread::sched_yield();
    }
    Err(Errno(libc::EEXIST))
}
