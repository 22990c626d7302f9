//! The watcher's end of a filter.

mod numbers;

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::AtFlags;
use rustix::io::Errno;

use crate::call::Call;
use crate::call::contact::Peer;
use crate::call::signalling::{Receiver, SignalCall};
use crate::caller::{Caller, Callers, Notice};
use crate::conceal::{self, Answer};
use crate::decode::Decoder;
use crate::filter::{ARCHITECTURE, Watched};
use crate::groups::Groups;
use crate::held::{Held, stays_inside};
use crate::kept::Stores;
use crate::listings::Listings;
use crate::lock_waiter::LockWaiter;
use crate::mounted::link_text::UnmarkedTexts;
use crate::mounted::{DirectoryLock, Mounts};
use crate::nfs::{Bypass, READS, Trust};
use crate::permit::{self, COVERS_PATHS, DOUBTS_CACHES, HIDES_LINKS, QUESTION, SHOWS_GROUPS};
use crate::returning;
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

    /// Present while the process runs ahead of a snapshot's mark: its agent's state directory. Only calls that stay
    /// inside the process, or go to that directory, are then shown and run. The others wait.
    fn holds_calls(&self) -> Option<&Path> {
        None
    }

    /// The inode numbers of the only files whose `stat` it needs to see for now. Nothing, if it needs every one.
    fn looks_wanted(&mut self) -> Option<Vec<u64>> {
        Some(Vec::new())
    }

    /// The kernel would get this thread's call wrong, and the watcher cannot hold the thread to make it. The call
    /// fails when this returns.
    fn cannot_hold(&mut self, _thread: u32, _cause: &io::Error) {}

    /// The kernel is about to refuse a shared mapping of this served file, which home's would allow.
    fn cannot_share(&mut self, _file: &Path) {}

    fn trust_in_nfs(&mut self) -> Trust {
        Trust::Always
    }

    /// Waits until no other process of the job appends to this file. None does until the descriptor is closed.
    fn turn_to_append(&mut self, _inode: u64) -> Option<OwnedFd> {
        None
    }

    /// The NFS client may answer the call from a stale cache when this returns.
    fn cannot_refresh(&mut self, _cause: &io::Error) {}

    /// Comes before a `mkdir`, which `make` does at any path. Says whether it has put a directory there instead.
    fn return_directory(&mut self, _name: &Path, _make: &dyn Fn(&Path) -> io::Result<()>) -> bool {
        false
    }

    /// Whether the watcher is to translate the device and inode numbers that this thread is given.
    fn renumbers(&mut self, _thread: u32) -> bool {
        false
    }

    /// What to show such a thread for the file that a path and flags lead to.
    fn renumber(
        &self,
        real: (u64, u64),
        _is_regular: bool,
        _place: (&Path, AtFlags),
    ) -> (u64, u64) {
        real
    }

    /// Whether the caller means a process outside its pid namespace by this pid, which the kernel takes for `receiver`.
    fn forwards_to(&mut self, _pid: u32, _receiver: Receiver) -> bool {
        false
    }

    /// Makes the call that signals such a process.
    fn forward(&mut self, _call: SignalCall) -> io::Result<()> {
        Err(Errno::SRCH.into())
    }
}

/// Nothing, if the call is left to the kernel.
fn forward_signal(
    observer: &mut impl Observer,
    caller: &Caller,
    calls: &[Call],
    data: &libc::seccomp_data,
) -> Option<Answer> {
    let [Call::Contact(Peer::Process(signal))] = calls else { return None };
    let call = SignalCall::of(caller.thread, data)?;
    observer.forwards_to(call.receiver(), signal.receiver).then(|| caller.hold())??;
    Some(Answer::of(observer.forward(call).map(|()| 0)))
}

fn grant_permit(
    observer: &mut impl Observer,
    watched: Watched,
    mounts: &Mounts,
    trust: Trust,
    address: u64,
) -> Answer {
    let wanted = observer.looks_wanted();
    let covers = if wanted.is_some() { COVERS_PATHS } else { 0 };
    let hides = if watched == Watched::Lookups { HIDES_LINKS } else { 0 };
    let shows = if mounts.is_empty() { 0 } else { SHOWS_GROUPS };
    let needs_all = trust != Trust::Always || observer.holds_calls().is_some();
    let doubts = if needs_all { DOUBTS_CACHES } else { 0 };
    Answer {
        bytes: permit::encode(&wanted.unwrap_or_default()),
        address,
        result: covers | hides | shows | doubts,
    }
}

/// Shows `observer` each call, and then lets it run, until no process has the filter.
#[allow(unsafe_code)]
pub fn listen(
    listener: OwnedFd,
    watched: Watched,
    stores: &Stores,
    mounts: &Mounts,
    mut bypass: Bypass,
    shared: &Mutex<(Decoder, impl Observer)>,
) -> io::Result<()> {
    let number = listener.as_raw_fd();
    let (groups, mut link_texts) = (Groups::of_this_process(), UnmarkedTexts::default());
    let (callers, mut listings) = (Callers::new(listener), Listings::default());
    // SAFETY: this request takes a plain number.
    unsafe { libc::ioctl(number, libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, ON_CALLERS_CORE) };
    let mut held = Held::default();
    loop {
        let due = held.next(&callers, || shared.lock().unwrap().1.holds_calls().is_some());
        // SAFETY: the notice is plain data, which the kernel wants zeroed and then fills.
        let (received, notice) = due.map(|notice| (0, notice)).unwrap_or_else(|| unsafe {
            let mut notice: libc::seccomp_notif = std::mem::zeroed();
            (libc::ioctl(number, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut notice), notice)
        });
        if received < 0 {
            let error = io::Error::last_os_error();
            if !matches!(error.raw_os_error(), Some(libc::EINTR | libc::ENOENT)) {
                return Err(error);
            }
            let mut polled = [PollFd::new(callers.listener(), PollFlags::IN)];
            if poll(&mut polled, None).is_ok() && polled[0].revents().contains(PollFlags::HUP) {
                return Ok(());
            }
            continue;
        }
        let (decoder, observer) = &mut *shared.lock().unwrap();
        observer.enter(notice.pid);
        let (thread, data) = (Thread(notice.pid), &notice.data);
        let [directory, _, address, ..] = data.args;
        let is_question =
            i64::from(data.nr) == libc::SYS_newfstatat && directory as i32 == QUESTION;
        if observer
            .holds_calls()
            .is_some_and(|state| !is_question && !stays_inside(thread, data, state))
        {
            held.add(notice);
            continue;
        }
        let trust = if bypass.is_needed() { observer.trust_in_nfs() } else { Trust::Always };
        let answer = bypass.prepare(trust, thread, data).unwrap_or_else(|cause| {
            observer.cannot_refresh(&cause);
            None
        });
        if data.arch == ARCHITECTURE && READS.contains(&data.nr.into()) {
            Caller::new(Notice::new(&callers, &notice)).release(answer);
            continue;
        }
        let calls = if is_question { Vec::new() } else { decoder.decode(notice.pid, &notice.data) };
        loop {
            let began = Instant::now();
            calls.iter().for_each(|call| observer.before(notice.pid, call));
            if began.elapsed() < VERDICT_AGE_MAX {
                break;
            }
        }
        let notice = Notice::new(&callers, &notice);
        if let Some(lock) = mounts.directory_lock(thread, data) {
            LockWaiter::start(notice, (lock, data.args[1]), DirectoryLock::take);
            continue;
        }
        // A store that keeps files is only where they are changed directly.
        let may_differ = watched == Watched::Lookups || i64::from(data.nr) == libc::SYS_getdents64;
        if callers.are_held_by_kernel()
            && let Some(change) = mounts.name_change(thread, data)
        {
            change.start(notice);
            continue;
        }
        let caller = Caller::new(notice);
        // A permit's table is used for nothing else, so it may be filled for a caller that has left.
        if is_question {
            caller.release(Some(grant_permit(observer, watched, mounts, trust, address)));
            continue;
        }
        // A filter that hides `fstat` would leave a file with two numbers.
        let is_renumbered = (watched == Watched::Lookups || !mounts.is_empty())
            && numbers::are_given_by(data)
            && observer.renumbers(thread.0);
        let conceal = || {
            conceal::answer((stores, &groups), &caller, data)
                .or_else(|| listings.answer(stores, &caller, data, is_renumbered))
                .or_else(|| groups.change_owner(&caller, data))
                .or_else(|| link_texts.answer(mounts, &caller, data))
        };
        let own = may_differ.then(conceal).flatten();
        let own = own.or_else(|| bypass.write(observer, &caller, &calls, data));
        let own = own.or_else(|| returning::answer(observer, &caller, &calls, data));
        let own = own.or_else(|| forward_signal(observer, &caller, &calls, data));
        let own =
            own.or(decoder.result.take().map(|it| Answer::of(it.map(|()| 0).map_err(Into::into))));
        let own = own.or_else(|| match mounts.prepare(thread, data, observer) {
            Ok(()) => (!mounts.is_empty()).then(|| mounts.perform(&caller, data))?,
            Err(error) => Some(Answer::of(Err(error))),
        });
        let own = match is_renumbered {
            true => numbers::translate(observer, &caller, data, own),
            false => own,
        };
        let mut own = own.and_then(|own| caller.hold_for(own));
        if let Some(cause) = caller.refusal() {
            observer.cannot_hold(thread.0, cause);
            own = Some(Answer::of(Err(Errno::PERM.into())));
        }
        caller.release(own);
    }
}
