//! Where processes submit to being watched. That is seldom, so the main thread looks out for them, and a thread lives
//! only while one is answered.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::Shared;

pub struct Door {
    socket: OwnedFd,
    /// Answers one process, and says whether any is watched by then.
    answer: Mutex<Box<dyn FnMut() -> bool + Send>>,
    has_thread: AtomicBool,
}

impl Door {
    pub fn new(socket: OwnedFd, answer: impl FnMut() -> bool + Send + 'static) -> Self {
        Self { socket, answer: Mutex::new(Box::new(answer)), has_thread: false.into() }
    }

    /// What the main thread must poll. A thread that ends rings the bell, so that it asks again.
    pub fn unattended(&self) -> Option<BorrowedFd<'_>> {
        (!self.has_thread.load(Ordering::SeqCst)).then(|| self.socket.as_fd())
    }

    fn has_caller(&self) -> bool {
        let mut polled = [PollFd::new(&self.socket, PollFlags::IN)];
        self.unattended().is_some() && poll(&mut polled, Some(&Timespec::default())) == Ok(1)
    }
}

impl Shared {
    /// For a rank that submits before its `exec`, while the main thread waits for that.
    pub(super) fn admit_first(self: &Arc<Self>) -> io::Result<()> {
        std::thread::Builder::new().spawn(self.attend(|is_any_watched| is_any_watched)).map(drop)
    }

    pub(super) fn admit_caller(self: &Arc<Self>) {
        if self.door.get().is_some_and(Door::has_caller) {
            causeway_process::thread::spawn(self.attend(|_| true));
        }
    }

    fn attend(self: &Arc<Self>, is_done: fn(bool) -> bool) -> impl FnOnce() + Send + 'static {
        fn door(shared: &Shared) -> &Door {
            shared.door.get().expect("the watch has been started")
        }
        door(self).has_thread.store(true, Ordering::SeqCst);
        let shared = self.clone();
        move || {
            while !is_done(door(&shared).answer.lock().unwrap()()) {}
            door(&shared).has_thread.store(false, Ordering::SeqCst);
            shared.ring();
        }
    }
}
