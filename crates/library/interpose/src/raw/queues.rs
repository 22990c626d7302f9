//! Linux's asynchronous I/O, as libaio uses it, for a process from which its filter withholds the kernel's.
//!
//! A request is carried out as it is submitted, as the kernel does with all but `O_DIRECT` files. That takes plain
//! calls, which a keeper sees. A queue is only memory, so it is copied with its rank.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::c_long;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub const NUMBERS: [c_long; 5] = [
    libc::SYS_io_setup,
    libc::SYS_io_destroy,
    libc::SYS_io_submit,
    libc::SYS_io_getevents,
    SYS_IO_PGETEVENTS,
];
const SYS_IO_PGETEVENTS: c_long = 333;

/// By their addresses, which are their handles, as with the kernel's.
static QUEUES: Mutex<BTreeMap<usize, Arc<Queue>>> = Mutex::new(BTreeMap::new());

type Outcome = Result<usize, i32>;

/// The kernel's `iocb`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Request {
    data: usize,
    key: u32,
    transfer_flags: u32,
    operation: u16,
    priority: i16,
    descriptor: u32,
    buffer: [usize; 2],
    offset: isize,
    reserved: u64,
    flags: u32,
    bell: u32,
}

/// The kernel's `io_event`.
type Event = [usize; 4];

#[derive(Default)]
#[repr(C)]
struct Queue {
    /// Libraries read a ring here if it begins with the kernel's magic number, and make a call otherwise.
    no_ring: [u32; 8],
    events: Mutex<VecDeque<Event>>,
    /// The futex of those that wait for events.
    changes: AtomicU32,
    is_destroyed: AtomicBool,
}

/// # Safety
/// The arguments must suit the call, which is one of [`NUMBERS`].
pub unsafe extern "C" fn by_number(
    number: c_long,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> c_long {
    let number = c_long::from(number as i32);
    let queue = QUEUES.lock().unwrap().get(&first).cloned();
    // SAFETY: the caller vouches for each pointer.
    let outcome = unsafe {
        let ask_kernel = || call(number, [first, second, third, fourth, fifth, sixth]);
        match (number, queue) {
            (libc::SYS_io_setup, _) => match ask_kernel() {
                Err(libc::ENOSYS) => set_up(first as u32, (second as *mut usize).as_mut()),
                outcome => outcome,
            },
            (_, None) => ask_kernel(),
            (libc::SYS_io_destroy, Some(queue)) => {
                QUEUES.lock().unwrap().remove(&first);
                queue.is_destroyed.store(true, SeqCst);
                queue.wake()
            }
            (libc::SYS_io_submit, Some(queue)) => queue.submit(second as isize, third as _),
            (_, Some(queue)) => {
                let has_mask = number == SYS_IO_PGETEVENTS && sixth != 0;
                let mask = if has_mask { *(sixth as *const _) } else { std::ptr::null() };
                let patience = (fifth as *const libc::timespec).as_ref();
                with_mask(mask, || {
                    queue.collect(second as isize..=third as isize, fourth as _, patience)
                })
            }
        }
    };
    outcome.map_or_else(|error| super::fail((-error).into()), |result| result as c_long)
}

unsafe fn call(number: c_long, [a, b, c, d, e, f]: [usize; 6]) -> Outcome {
    // SAFETY: the caller vouches for the arguments, and `errno` is the thread's own.
    unsafe {
        usize::try_from(super::call(number, a, b, c, d, e, f))
            .map_err(|_| *libc::__errno_location())
    }
}

/// With null, the thread's mask stays as it is.
unsafe fn with_mask(mask: *const libc::sigset_t, work: impl FnOnce() -> Outcome) -> Outcome {
    if mask.is_null() {
        return work();
    }
    let (how, mut old) = (libc::SIG_SETMASK as usize, 0u64);
    // SAFETY: the kernel checks `mask`, and `old` has the size of one.
    unsafe {
        call(libc::SYS_rt_sigprocmask, [how, mask as usize, &raw mut old as usize, 8, 0, 0])?;
        let outcome = work();
        call(libc::SYS_rt_sigprocmask, [how, &raw const old as usize, 0, 8, 0, 0]).and(outcome)
    }
}

fn set_up(capacity: u32, handle: Option<&mut usize>) -> Outcome {
    let handle = handle.ok_or(libc::EFAULT)?;
    if capacity == 0 || *handle != 0 {
        return Err(libc::EINVAL);
    }
    let queue = Arc::<Queue>::default();
    *handle = Arc::as_ptr(&queue) as usize;
    QUEUES.lock().unwrap().insert(*handle, queue);
    Ok(0)
}

impl Queue {
    /// An error is told only if it is the first request's.
    unsafe fn submit(&self, count: isize, requests: *const *const Request) -> Outcome {
        let count = usize::try_from(count).map_err(|_| libc::EINVAL)?;
        for at in 0..count {
            // SAFETY: the caller vouches for so many.
            if let Err(error) = unsafe { self.carry_out(*requests.add(at)) } {
                return if at == 0 { Err(error) } else { Ok(at) };
            }
        }
        Ok(count)
    }

    unsafe fn carry_out(&self, place: *const Request) -> Outcome {
        const RINGS_BELL: u32 = 1;
        // SAFETY: the caller vouches for the request, and the kernel checks its buffers.
        unsafe {
            let request = *place.as_ref().ok_or(libc::EFAULT)?;
            let result = match request.perform() {
                Err(error @ (libc::EBADF | libc::EINVAL | libc::EOPNOTSUPP)) => return Err(error),
                outcome => outcome.unwrap_or_else(|error| -error as usize),
            };
            self.events.lock().unwrap().push_back([request.data, place as usize, result, 0]);
            if request.flags & RINGS_BELL != 0 {
                libc::eventfd_write(request.bell as i32, 1);
            }
        }
        self.wake()
    }

    fn wake(&self) -> Outcome {
        self.changes.fetch_add(1, SeqCst);
        self.futex(libc::FUTEX_WAKE, i32::MAX as u32, None).map(|_| 0)
    }

    fn futex(&self, operation: i32, value: u32, patience: Option<Duration>) -> Outcome {
        let time = patience.map(|it| [it.as_secs(), it.subsec_nanos().into()]);
        let time = time.as_ref().map_or(0, |it| it.as_ptr() as usize);
        let (word, operation) =
            (self.changes.as_ptr() as usize, operation | libc::FUTEX_PRIVATE_FLAG);
        // SAFETY: the word and the time outlive the call.
        unsafe { call(libc::SYS_futex, [word, operation as usize, value as usize, time, 0, 0]) }
    }

    /// There must be `room` for the most events that are `wanted`.
    unsafe fn collect(
        &self,
        wanted: std::ops::RangeInclusive<isize>,
        room: *mut Event,
        patience: Option<&libc::timespec>,
    ) -> Outcome {
        if wanted.is_empty() || *wanted.start() < 0 {
            return Err(libc::EINVAL);
        }
        let patience = patience.map(|it| Duration::new(it.tv_sec.max(0) as u64, it.tv_nsec as u32));
        let (began, mut waited) = (Instant::now(), Ok(0));
        loop {
            let (seen, mut events) = (self.changes.load(SeqCst), self.events.lock().unwrap());
            let left = patience.map(|it| it.saturating_sub(began.elapsed()));
            let is_interrupted = waited == Err(libc::EINTR);
            if self.is_destroyed.load(SeqCst) {
                return Err(libc::EINVAL);
            } else if is_interrupted && events.is_empty() {
                return waited;
            } else if is_interrupted
                || events.len() as isize >= *wanted.start()
                || left == Some(Duration::ZERO)
            {
                let count = events.len().min(*wanted.end() as usize);
                for (at, event) in events.drain(..count).enumerate() {
                    // SAFETY: the caller vouches for the room.
                    unsafe { room.add(at).write(event) };
                }
                return Ok(count);
            }
            drop(events);
            // Only a wait with a time ends at a handler that has `SA_RESTART`, as the kernel's call does.
            waited = self.futex(
                libc::FUTEX_WAIT,
                seen,
                left.or(Some(Duration::from_secs(u32::MAX.into()))),
            );
        }
    }
}

impl Request {
    /// Polling is refused, as before Linux 4.18.
    unsafe fn perform(&self) -> Outcome {
        let (one, many) = ([self.buffer.as_ptr() as usize, 1], self.buffer);
        let (number, [pieces, count]) = match self.operation {
            _ if self.offset < 0 || self.reserved != 0 => return Err(libc::EINVAL),
            0 => (libc::SYS_preadv2, one),
            1 => (libc::SYS_pwritev2, one),
            2 => (libc::SYS_fsync, [0; 2]),
            3 => (libc::SYS_fdatasync, [0; 2]),
            7 => (libc::SYS_preadv2, many),
            8 => (libc::SYS_pwritev2, many),
            _ => return Err(libc::EINVAL),
        };
        let (descriptor, flags, mut offset) =
            (self.descriptor as usize, self.transfer_flags as usize, self.offset);
        loop {
            // SAFETY: the caller vouches for the buffers.
            match unsafe { call(number, [descriptor, pieces, count, offset as usize, 0, flags]) } {
                Err(libc::EINTR) => {}
                // A pipe or socket has no offsets.
                Err(libc::ESPIPE) if offset >= 0 => offset = -1,
                outcome => return outcome,
            }
        }
    }
}
