//! The watcher's end of a filter.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};

use crate::call::Call;
use crate::conceal::{self, Amendment, Answer};
use crate::decode::Decoder;
use crate::filter::{self, Watched};
use crate::groups::Groups;
use crate::kept::Stores;
use crate::lock_waiter::LockWaiter;
use crate::mounted::link_text::UnmarkedTexts;
use crate::mounted::{DirectoryLock, Mounts};
use crate::permit::{self, COVERS_PATHS, HIDES_LINKS, QUESTION, SHOWS_GROUPS};
use crate::status::StatCall;
use crate::thread::Thread;

/// `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, of Linux 6.6: the watcher runs on the core that the caller leaves.
const ON_CALLERS_CORE: usize = 1;

/// If this process has stood still for longer, its node may have been given up meanwhile, so the observer sees
/// the call again. No node is given up in less than 3 s.
const VERDICT_AGE_MAX: Duration = Duration::from_secs(2);

/// What a watcher shows the calls to.
pub trait Observer: Send + 'static {
    /// The call runs when this returns.
    fn before(&mut self, thread: u32, call: &Call);

    /// Comes before the effects of each call of a thread's, whose last one has therefore returned.
    fn enter(&mut self, thread: u32);

    /// The inode numbers of the only files whose `stat` it needs to see for now. Nothing, if it needs every one.
    fn looks_wanted(&mut self) -> Option<Vec<u64>> {
        Some(Vec::new())
    }

    /// For the call that it has just been shown.
    fn amendment(&mut self) -> Option<Amendment> {
        None
    }

    /// Whether an amended listing has this name, which the kernel has just given.
    fn shows(&self, _name: &OsStr) -> bool {
        true
    }

    /// A listing cannot be amended, and runs as it is when this returns.
    fn before_partial_listing(&mut self) {}
}

fn grant_permit(
    observer: &mut impl Observer,
    watched: Watched,
    mounts: &Mounts,
    address: u64,
) -> Answer {
    let wanted = observer.looks_wanted();
    let covers = if wanted.is_some() { COVERS_PATHS } else { 0 };
    let hides = if watched == Watched::Lookups { HIDES_LINKS } else { 0 };
    let shows = if mounts.is_empty() { 0 } else { SHOWS_GROUPS };
    Answer {
        bytes: permit::encode(&wanted.unwrap_or_default()),
        address,
        result: covers | hides | shows,
    }
}

/// A call that waits for the watcher.
#[derive(Clone)]
struct HeldCall {
    listener: Arc<OwnedFd>,
    id: u64,
    thread: Thread,
}

#[allow(unsafe_code)]
impl HeldCall {
    fn is_waiting(&self) -> bool {
        let listener = self.listener.as_raw_fd();
        // SAFETY: the kernel only reads the id. It fails if the caller has been killed.
        unsafe { libc::ioctl(listener, libc::SECCOMP_IOCTL_NOTIF_ID_VALID, &self.id) == 0 }
    }

    /// With no answer of the watcher's own, the kernel makes the call.
    fn release(&self, own: Option<Answer>) {
        let (val, error, flags) = match own {
            None => (0, 0, libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32),
            Some(own) if self.is_waiting() && self.thread.write(own.address, &own.bytes) => {
                (own.result, 0, 0)
            }
            Some(_) => (0, -libc::EFAULT, 0),
        };
        let answer = libc::seccomp_notif_resp { id: self.id, val, error, flags };
        // SAFETY: the kernel only reads the answer. It fails if the caller has given up, which is harmless.
        unsafe { libc::ioctl(self.listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    }

    /// Answers it on another thread, since the rank's other calls must go on meanwhile.
    fn lock_apart<T: Send + 'static>(
        &self,
        (file, operation): (io::Result<T>, u64),
        take: impl FnOnce(T, &LockWaiter) -> io::Result<()> + Send + 'static,
    ) {
        let (call, asked) = (self.clone(), self.clone());
        let answer = move |file| {
            let is_waiting = Box::new(move || asked.is_waiting());
            let waiter =
                LockWaiter { thread: call.thread, operation: operation as i32, is_waiting };
            call.release(Some(Answer::of(take(file, &waiter).map(|()| 0))))
        };
        let waiter = file.and_then(|file| std::thread::Builder::new().spawn(|| answer(file)));
        if waiter.is_err() {
            self.release(Some(Answer::of(Err(rustix::io::Errno::NOLCK.into()))));
        }
    }
}

/// Shows `observer` each call, and then lets it run, until no process has the filter.
#[allow(unsafe_code)]
pub fn listen(
    listener: &Arc<OwnedFd>,
    watched: Watched,
    stores: &Stores,
    mounts: &Mounts,
    mut observer: impl Observer,
) -> io::Result<()> {
    let (number, mut decoder) = (listener.as_raw_fd(), Decoder::new(watched));
    let (groups, mut link_texts) = (Groups::of_this_process(), UnmarkedTexts::default());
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
        observer.enter(notice.pid);
        let [directory, _, address, ..] = notice.data.args;
        let is_question =
            i64::from(notice.data.nr) == libc::SYS_newfstatat && directory as i32 == QUESTION;
        let calls = if is_question { Vec::new() } else { decoder.decode(notice.pid, &notice.data) };
        loop {
            let began = Instant::now();
            calls.iter().for_each(|call| observer.before(notice.pid, call));
            if began.elapsed() < VERDICT_AGE_MAX {
                break;
            }
        }
        let thread = Thread(notice.pid);
        let held = HeldCall { listener: listener.clone(), id: notice.id, thread };
        if let Some(lock) = mounts.directory_lock(thread, &notice.data).filter(|_| may_answer) {
            held.lock_apart((lock, notice.data.args[1]), DirectoryLock::take);
            continue;
        }
        // A store that keeps files is only where they are changed directly.
        let may_differ =
            watched == Watched::Lookups || i64::from(notice.data.nr) == libc::SYS_getdents64;
        let own = match (observer.amendment(), may_answer, is_question) {
            (Some(Amendment::Outcome(outcome)), ..) => Some(Answer::of(outcome.map(|()| 0))),
            (Some(Amendment::Lock(mut attempt)), ..) => {
                let [descriptor, operation, ..] = notice.data.args;
                let file = thread.duplicate(descriptor).map(File::from);
                held.lock_apart((file, operation), move |file, waiter| {
                    waiter.take(|| attempt(&file))
                });
                continue;
            }
            (Some(Amendment::Status { directory, file }), ..) => StatCall::of(thread, &notice.data)
                .map(|call| call.answer_as(&directory, &file))
                .map(|answer| answer.unwrap_or_else(|error| Answer::of(Err(error)))),
            (Some(Amendment::Listing { added, is_needed }), ..) => {
                let shows = |name: &OsStr| observer.shows(name);
                let listing = may_answer
                    .then(|| conceal::list_with((&added, shows), thread, notice.data.args));
                let listing = listing.and_then(Result::ok);
                if is_needed && listing.is_none() && held.is_waiting() {
                    observer.before_partial_listing();
                }
                listing
            }
            (None, true, true) => Some(grant_permit(&mut observer, watched, mounts, address)),
            (None, true, false) if may_differ => {
                conceal::answer((stores, &groups), thread, &notice.data)
                    .or_else(|| groups.change_owner(thread, &notice.data))
                    .or_else(|| link_texts.answer(mounts, thread, &notice.data))
            }
            _ => None,
        };
        let own =
            own.or(decoder.result.take().map(|it| Answer::of(it.map(|()| 0).map_err(Into::into))));
        let own = own.or_else(|| match mounts.prepare(thread, &notice.data) {
            Ok(()) => (may_answer && !mounts.is_empty() && held.is_waiting())
                .then(|| mounts.perform(thread, &notice.data))?,
            Err(error) => Some(Answer::of(Err(error))),
        });
        held.release(own);
    }
}
