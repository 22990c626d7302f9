//! The watcher's end of a filter.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};

use crate::call::Call;
use crate::conceal;
use crate::decode::Decoder;
use crate::filter::{self, Watched};
use crate::kept::Stores;
use crate::thread::Thread;

/// `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, of Linux 6.6: the watcher runs on the core that the caller leaves.
const ON_CALLERS_CORE: usize = 1;

/// If this process has stood still for longer, its node may have been given up meanwhile, so `before` sees
/// the call again. No node is given up in less than 3 s.
const VERDICT_AGE_MAX: Duration = Duration::from_secs(2);

/// Shows `before` each call, and then lets it run, until no process has the filter.
#[allow(unsafe_code)]
pub fn listen(
    listener: &OwnedFd,
    watched: Watched,
    stores: &Stores,
    mut before: impl FnMut(&Call),
) -> io::Result<()> {
    let (number, mut decoder) = (listener.as_raw_fd(), Decoder::new(watched));
    // A caller that a signal has taken out of its call may be using its buffer for something else.
    let may_answer = filter::can_hold_callers();
    // SAFETY: this request takes a plain number.
    unsafe { libc::ioctl(number, libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, ON_CALLERS_CORE) };
    loop {
        // SAFETY: the notice is plain data, which the kernel wants zeroed and then fills.
        let (received, notice) = unsafe {
            let mut notice: libc::seccomp_notif = std::mem::zeroed();
            (libc::ioctl(number, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut notice), notice)
        };
        if received < 0 {
            let error = io::Error::last_os_error();
            if !matches!(error.raw_os_error(), Some(libc::EINTR | libc::ENOENT)) {
                return Err(error);
            }
            let mut polled = [PollFd::new(listener, PollFlags::IN)];
            if poll(&mut polled, None).is_ok() && polled[0].revents().contains(PollFlags::HUP) {
                return Ok(());
            }
            continue;
        }
        let calls = decoder.decode(notice.pid, &notice.data);
        loop {
            let began = Instant::now();
            calls.iter().for_each(&mut before);
            if began.elapsed() < VERDICT_AGE_MAX {
                break;
            }
        }
        let thread = Thread(notice.pid);
        // SAFETY: the kernel only reads the id. It fails if the caller has been killed.
        let is_waiting =
            || unsafe { libc::ioctl(number, libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &notice.id) } == 0;
        // A store that keeps files is only where they are changed directly.
        let may_differ =
            watched == Watched::Lookups || i64::from(notice.data.nr) == libc::SYS_getdents64;
        let own = (may_answer && may_differ)
            .then(|| conceal::answer(stores, thread, &notice.data))
            .flatten();
        let (val, error, flags) = match own {
            None => (0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            Some(own) if is_waiting() && thread.write(own.address, &own.bytes) => {
                (own.result, 0, 0)
            }
            Some(_) => (0, -libc::EFAULT, 0),
        };
        let answer = libc::seccomp_notif_resp { id: notice.id, val, error, flags };
        // SAFETY: the kernel only reads the answer. It fails if the caller has given up, which is harmless.
        unsafe { libc::ioctl(number, libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    }
}
